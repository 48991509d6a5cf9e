package labeljoin.aggregates.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import labeljoin.aggregates.copy.ManualLoop;
import labeljoin.aggregates.store.HashStore;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Disk;
import labeljoin.testkit.SimulatedDisk;
import org.jspecify.annotations.Nullable;

/** An index on a simulated disk, some of whose reads are cold. */
final class IndexFixture {
  static final long DEDUPE_WINDOW_MILLIS = 100;

  final ManualLoop loop = new ManualLoop();
  final Series series;
  HashStore store;
  SeriesIndex index;

  final Disk disk = SimulatedDisk.createStandalone();
  private final SeriesIndex.Shape shape;
  private final long slackMillis;
  private final AnswerMerger merger;

  /** The schema must have one series. */
  IndexFixture(Schema schema, SeriesIndex.Shape shape, long slackMillis, long memoryBytes) {
    this.shape = shape;
    this.slackMillis = slackMillis;
    series =
        Series.listSeries(Declaration.listDeclarations(schema), new IdHasher(1), schema::features)
            .getFirst();
    merger = new AnswerMerger(List.of(series), DEDUPE_WINDOW_MILLIS);
    store = new HashStore(disk, "a", loop);
    index =
        new SeriesIndex(
            store, List.of(series), shape, memoryBytes, DEDUPE_WINDOW_MILLIS, slackMillis);
  }

  static byte[] encodeBatch(List<KeyRows> requests) {
    ByteWriter writer = new ByteWriter(64);
    requests.forEach(request -> request.encode(writer));
    return writer.toByteArray();
  }

  /** Stores the requests, and returns the values of each. */
  List<double[]> answerRequests(List<KeyRows> requests) {
    byte[] answers = writeAnswers(requests, null);
    return mergeAnswers(requests, answers, answers, 0, 0);
  }

  /** Stores the requests, and returns this copy's answers: as a witness, if any are selected. */
  byte[] writeAnswers(List<KeyRows> requests, @Nullable BitSet selected) {
    List<byte[]> answers = new ArrayList<>();
    index.answerBatch(encodeBatch(requests), selected, loop, answers::add);
    while (answers.isEmpty()) {
      loop.runForMillis(1);
    }
    return answers.getFirst();
  }

  List<double[]> mergeAnswers(
      List<KeyRows> requests,
      byte[] newerAnswers,
      byte[] olderAnswers,
      long newerCut,
      long olderCut) {
    ByteReader reader = new ByteReader(encodeBatch(requests));
    ByteReader newer = new ByteReader(newerAnswers);
    ByteReader older = new ByteReader(olderAnswers);
    return requests.stream()
        .map(_ -> merger.mergeNext(reader, newer, older, newerCut, olderCut).clone())
        .toList();
  }

  double[] answerRequest(KeyRows request) {
    return answerRequests(List.of(request)).getFirst();
  }

  void flushStore(boolean mergesAllRuns) {
    loop.runForMillis(0);
    store.startFlush(mergesAllRuns);
    loop.runForMillis(0);
    store.adoptCompactions();
  }

  /** Merges all runs, and rewrites the trees that the merge reports. */
  void sweepStore() {
    flushStore(true);
    while (index.visitReportedKey()) {}
  }

  void reopenIndex(long memoryBytes) {
    long minRequestTime = index.getMinRequestTime();
    flushStore(false);
    store.close();
    store = new HashStore(disk, "a", loop);
    index =
        new SeriesIndex(
            store, List.of(series), shape, memoryBytes, DEDUPE_WINDOW_MILLIS, slackMillis);
    index.raiseMinRequestTime(minRequestTime);
  }
}
