package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DistinctCountTest {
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
   * Each copy reads only some requests, so their views have different ages. The counts cross 256,
   * where a set becomes a sketch, and the window moves by twice its length.
   */
  @ParameterizedTest
  @ValueSource(ints = {270, 1000, 100_000})
  void aRetryOfALargeKeyGetsTheSameCountFromEveryCopy(int cardCount) {
    SplittableRandom random = new SplittableRandom(cardCount);
    List<IndexFixture> copies =
        Stream.generate(() -> new IndexFixture(SCHEMA, SeriesIndex.Shape.DEFAULT, 20, 64 << 20))
            .limit(3)
            .toList();
    for (int time = 0; time < 9000; time += 1 + random.nextInt(6)) {
      PredictionRecord record = new PredictionRecord(SCHEMA);
      record.setRequestId("r" + time);
      record.setMerchantId("m");
      record.setBits(0, random.nextInt(cardCount));
      KeyRows request = Objects.requireNonNull(copies.getFirst().series.createChange(record));
      copies.getFirst().series.addPayment(request.rows(), record, time, 0, 0);

      double[] first = copies.get(random.nextInt(20) / 19).answerRequest(request);
      copies.forEach(copy -> copy.index.storeRequests(IndexFixture.encodeBatch(List.of(request))));

      if (random.nextInt(4) == 0) {
        assertThat(copies.get(random.nextInt(3)).answerRequest(request))
            .as("at time %d", time)
            .isEqualTo(first);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "check3-1: a late request gets an earlier answer's count, which only one copy has",
      withExceptions = AssertionError.class)
  void aLateRetryOfAKeyWithOver4096ValuesGetsTheSameCountFromEveryCopy() {
    IndexFixture answering = new IndexFixture(SCHEMA, SeriesIndex.Shape.DEFAULT, 20, 64 << 20);
    IndexFixture other = new IndexFixture(SCHEMA, SeriesIndex.Shape.DEFAULT, 20, 64 << 20);
    for (int card = 0; card < 6100; card++) {
      boolean isLate = card >= 6000;
      PredictionRecord record = new PredictionRecord(SCHEMA);
      record.setRequestId("r" + card);
      record.setMerchantId("m");
      record.setBits(0, card);
      KeyRows request = Objects.requireNonNull(answering.series.createChange(record));
      answering.series.addPayment(request.rows(), record, isLate ? 950 : card / 6, 0, 0);

      double[] first = answering.answerRequest(request);
      for (IndexFixture copy : List.of(answering, other)) {
        copy.index.storeRequests(IndexFixture.encodeBatch(List.of(request)));
      }

      if (isLate) {
        assertThat(other.answerRequest(request)).as("card %d", card).isEqualTo(first);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theIncrementalEstimateIsTheLibrarysMaximumLikelihoodEstimate(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    UltraLogLog sketch = UltraLogLog.create(13).add(random.nextLong());
    SketchEstimator estimator = new SketchEstimator(sketch);
    for (int count = 1, checkedCount = 256; count < 2_000_000; count++) {
      if (count == checkedCount) {
        checkedCount += checkedCount / 8;
        double expected = sketch.getDistinctCountEstimate(UltraLogLog.MAXIMUM_LIKELIHOOD_ESTIMATOR);
        assertThat((double) estimator.getCount())
            .isCloseTo(expected, within(0.51 + expected * 1e-4))
            .isCloseTo(count, within(count * 0.04))
            .isEqualTo((double) new SketchEstimator(sketch).getCount());
      }
      estimator.addHash(random.nextLong());
    }
  }
}
