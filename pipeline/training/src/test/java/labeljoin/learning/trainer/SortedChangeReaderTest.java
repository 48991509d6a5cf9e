package labeljoin.learning.trainer;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.Pages;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.EventLoop;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.trainer.protocol.TrainingRound;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SortedChangeReaderTest {
  private static final int PAGE_SIZE = 7;

  private long returnedChangeCount;

  @Property(tries = 100, seed = "1")
  void returnsEachChangeOnceInOrderForAnyBufferSizeArrivalOrderAndFailure(
      @ForAll long seed,
      @ForAll @IntRange(max = 400) int changeCount,
      @ForAll @IntRange(min = 1, max = 500) int distinctTimeCount,
      @ForAll @IntRange(min = 1, max = 50_000) int bufferBytes) {
    Random random = new Random(seed);
    List<TrainingChange> changes = createChanges(random, changeCount, distinctTimeCount);

    List<List<TrainingChange>> chunks = readChunks(changes, random, bufferBytes, 0.01);

    assertThat(chunks.stream().flatMap(List::stream).toList()).isEqualTo(changes);
    assertThat(chunks).hasSize(Math.min(1, changeCount));
  }

  @Test
  void cutsTheSameChunksWhateverTheBufferSize() {
    Random random = new Random(1);
    List<TrainingChange> changes = createChanges(random, Learner.CHUNK_SIZE + 100, 1000);
    for (int bufferBytes : new int[] {3 << 20, 1 << 30}) {
      List<List<TrainingChange>> chunks = readChunks(changes, random, bufferBytes, 0);
      assertThat(
              chunks.equals(
                  List.of(
                      changes.subList(0, Learner.CHUNK_SIZE),
                      changes.subList(Learner.CHUNK_SIZE, changes.size()))))
          .isTrue();
    }
  }

  @Test
  void readsALongBacklogAboutOnce() {
    Random random = new Random(1);
    List<TrainingChange> changes = createChanges(random, 50_000, 1000);

    assertThat(readChunks(changes, random, 200_000, 0).equals(List.of(changes))).isTrue();
    assertThat(returnedChangeCount).isLessThan(60_000);
  }

  private static List<TrainingChange> createChanges(
      Random random, int count, int distinctTimeCount) {
    return Stream.generate(
            () ->
                new TrainingChange(
                    random.nextLong(),
                    random.nextInt(distinctTimeCount) - 100,
                    1,
                    new byte[8],
                    null,
                    new Outcome[1],
                    new Outcome[1]))
        .limit(count)
        .sorted(
            Comparator.comparingLong(TrainingChange::eventTime)
                .thenComparingLong(TrainingChange::idHash))
        .toList();
  }

  private List<List<TrainingChange>> readChunks(
      List<TrainingChange> changes, Random random, int bufferBytes, double failureProbability) {
    Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
    SimulatedProcess process = simulator.getMachine("n1").start();
    EventLoop loop = process.createLoop("test");
    JoinReader join =
        (JoinReader)
            Proxy.newProxyInstance(
                JoinReader.class.getClassLoader(),
                new Class<?>[] {JoinReader.class},
                (_, _, arguments) ->
                    createPages(changes, (TrainingQuery) arguments[0], random, failureProbability));
    TrainingRound round =
        TrainingRound.create(
            1,
            0,
            new CutSummary(1, 0, new long[] {1000}, new double[1], new long[1]),
            new Schema(List.of()),
            0,
            false);
    SortedChangeReader reader =
        new SortedChangeReader(
            new TaskScope(process.getClock(), null, loop, loop, Long.MAX_VALUE),
            join,
            round,
            0,
            bufferBytes);
    return Stream.generate(() -> simulator.await(reader.readChunk(), 600_000))
        .takeWhile(chunk -> !chunk.isEmpty())
        .toList();
  }

  private Pages<TrainingChange> createPages(
      List<TrainingChange> changes, TrainingQuery query, Random random, double failureProbability) {
    List<TrainingChange> selected =
        changes.stream()
            .filter(
                change ->
                    change.eventTime() >= query.fromTime() && change.eventTime() < query.toTime())
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(selected, random);
    return new Pages<>() {
      private int offset;

      @Override
      public CompletableFuture<List<TrainingChange>> readNext() {
        if (random.nextDouble() < failureProbability) {
          return CompletableFuture.failedFuture(ServiceException.unavailable("injected failure"));
        }
        int start = offset;
        offset = Math.min(selected.size(), offset + PAGE_SIZE);
        returnedChangeCount += offset - start;
        return CompletableFuture.completedFuture(selected.subList(start, offset));
      }

      @Override
      public void close() {}
    };
  }
}
