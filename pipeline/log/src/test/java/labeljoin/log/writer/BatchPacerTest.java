package labeljoin.log.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.LogWriter;
import labeljoin.core.runtime.Clock;
import labeljoin.log.protocol.StreamKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchPacerTest {
  private long nowMillis;
  private final Clock clock =
      new Clock() {
        @Override
        public long getMonotonicNanos() {
          return nowMillis * 1_000_000;
        }

        @Override
        public long getWallMillis() {
          return nowMillis;
        }
      };
  private final BatchPacer pacer = new BatchPacer(clock, new LogLimits.Pacing(4000, 1000));
  private final List<Integer> releasingIndexes = new ArrayList<>();
  private final List<LogWriter.Producer> producers =
      IntStream.range(0, 3)
          .mapToObj(index -> pacer.createProducer(() -> releasingIndexes.add(index)))
          .toList();

  @ParameterizedTest
  @CsvSource({"1, 0, false", "8, 1, false", "4, 1, false", "2, 1, true", "4, 10, true"})
  void lingersOnlyIfThatMergesCalls(int gapMillis, int overlappingCallCount, boolean isBusy) {
    recordFlushes(gapMillis, overlappingCallCount);
    assertThat(pacer.getTickMicros() > 0).isEqualTo(isBusy);
  }

  @Test
  void theLastProducerOfATickReleasesItsBatch() {
    recordFlushes(4, 10);
    assertThat(runTick(0, 1, 2)).containsExactly(0, 1, 2);

    assertThat(runTick(0, 1, 2)).containsExactly(2);
    assertThat(runTick(2, 0, 0, 1, 1, 2)).containsExactly(1);
  }

  @Test
  void waitsOnlyOnceForAProducerThatStops() {
    recordFlushes(4, 10);
    runTick(0, 1, 2);

    assertThat(runTick(0, 1)).isEmpty();
    assertThat(pacer.getDelayMicros(StreamKind.PREDICTIONS)).isEqualTo(1000);
    assertThat(runTick(0, 1)).containsExactly(1);
    assertThat(runTick(0, 1, 2)).containsExactly(1, 2);
  }

  @Test
  void anAppendAfterTheBatchOfItsTickWaitsForTheNext() {
    recordFlushes(4, 10);
    nowMillis++;

    assertThat(pacer.getDelayMicros(StreamKind.PREDICTIONS)).isEqualTo(3000 + 1000);
  }

  private void recordFlushes(int gapMillis, int overlappingCallCount) {
    while (nowMillis < 1000) {
      nowMillis += gapMillis;
      pacer.recordFlush(overlappingCallCount);
    }
  }

  /** Returns the indexes of the producers that released a batch. */
  private List<Integer> runTick(int... producerIndexes) {
    nowMillis += 4;
    releasingIndexes.clear();
    IntStream.of(producerIndexes).forEach(index -> producers.get(index).finishTick());
    return releasingIndexes;
  }
}
