package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the snapshots and the sketches of large keys' distinct counts. */
class DistinctViewsTest {
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: [{name: card, type: int64}]
              aggregates:
                - {name: cards, key: merchant_id, function: distinct_count, feature: card, window: 3s}
              label_sources: [{name: issuer}]
              """)
          .initialSchema();

  /**
   * Each request has a new card, so the count of a window is that of its requests. A retry may get
   * a snapshot from a view that has since been replaced.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aLateRetryOfAVeryLargeKeyIsWithinTheTolerances(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    IndexFixture copy = new IndexFixture(SCHEMA, SeriesIndex.Shape.DEFAULT, 20, 64 << 20);
    int requestsPerMillisecond = 3;
    for (int index = 0; index < 6000 * requestsPerMillisecond; index++) {
      copy.answerRequest(createRequest(copy, index, index / requestsPerMillisecond));
      if (index % 7 == 0) {
        int retried = random.nextInt(index + 1);
        int time = retried / requestsPerMillisecond;
        assertThat(copy.answerRequest(createRequest(copy, retried, time))[0])
            .as("at time %d", time)
            .isBetween(
                0.96 * (Math.min(time, 3000) * requestsPerMillisecond - 1),
                1.04 * (Math.min(time + 1, 3100) + 20) * requestsPerMillisecond);
      }
    }
  }

  private static KeyRows createRequest(IndexFixture copy, int card, long time) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId("r" + card);
    record.setMerchantId("m");
    record.setBits(0, card);
    KeyRows request = Objects.requireNonNull(copy.series.createChange(record));
    copy.series.addPayment(request.rows(), record, time, 0, 0);
    return request;
  }

  /** Requests come every 3 ms, and a step of the window has 100 ms. */
  @Test
  void everyRetryFindsASnapshotOfItsStep() {
    IndexFixture copy = new IndexFixture(SCHEMA, SeriesIndex.Shape.DEFAULT, 20, 64 << 20);
    DistinctView view =
        new DistinctView(copy.series.getOutputs().getFirst(), new DistinctCounter());
    CountSnapshots snapshots = new CountSnapshots(view.output, 20);
    for (int time = 3000; time < 6000; time += 3) {
      view.fromTime = (time - 3000) / 100 * 100L;
      view.toTime = time;
      snapshots.recordCount(view, time);
    }

    for (int time = 3000; time < 6000; time += 3) {
      assertThat(snapshots.findCount((time - 3000) / 100 * 100L, time))
          .isBetween((long) time, time + 20L);
    }
    assertThat(snapshots.getByteCount()).isLessThan(20_000);
  }

  /** The counts cross the limits at which a sketch starts, is packed and is unpacked. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPackedCounterCountsAndMergesAsAnyOther(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    DistinctCounter packed = new DistinctCounter();
    DistinctCounter expected = new DistinctCounter();
    for (int count = 1; count <= 20_000; count++) {
      long hash = 1L + random.nextInt(30_000);
      expected.addHash(hash);
      packed.addHash(hash);
      assertThat(packed.countOthers(Series.MISSING))
          .isEqualTo(expected.countOthers(Series.MISSING));
      packed.packRegisters();
      if (count == 1000) {
        assertThat(packed.getByteCount()).isLessThan(expected.getByteCount() / 3);
      }
      if (count % 500 == 0) {
        DistinctCounter merged = new DistinctCounter();
        merged.addCounter(packed);
        assertThat(merged.countOthers(Series.MISSING))
            .isEqualTo(expected.countOthers(Series.MISSING));
        packed.addCounter(merged);
      }
    }
  }

  @Test
  void aRegisterGetsAHashAsInTheLibrary() {
    SplittableRandom random = new SplittableRandom(1);
    UltraLogLog sketch = UltraLogLog.create(13);
    for (int count = 0; count < 100_000; count++) {
      long hash =
          random.nextLong() & ~((1L << 51) - (1L << (51 - random.nextInt(1 + count / 2000))));
      int index = (int) (hash >>> 51);
      byte register = SketchRegisters.addHash(sketch.getState()[index], hash, 13);
      assertThat(register).isEqualTo(sketch.add(hash).getState()[index]);
    }
  }

  @Test
  void everyPairOfRegistersIsMergedAsByTheLibrary() {
    // An empty register, and those of ranks 0 to 40 with each possible pair of lower ranks.
    int[] registers =
        IntStream.concat(IntStream.of(0, 48, 52, 54), IntStream.range(56, 212)).toArray();
    SplittableRandom random = new SplittableRandom(1);
    for (int register : registers) {
      byte[] first = new byte[1 << 13];
      byte[] second = new byte[first.length];
      for (int index = 0; index < first.length; index++) {
        first[index] = (byte) registers[index % registers.length];
        second[index] =
            (byte)
                (index < first.length / 2 ? register : registers[random.nextInt(registers.length)]);
      }
      byte[] expected = UltraLogLog.wrap(first.clone()).add(UltraLogLog.wrap(second)).getState();

      SketchRegisters.mergeRegisters(second, 0, first);

      assertThat(first).isEqualTo(expected);
    }
  }
}
