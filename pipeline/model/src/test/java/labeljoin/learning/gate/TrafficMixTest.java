package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;
import org.junit.jupiter.api.Test;

class TrafficMixTest {
  private static final Schema SCHEMA = GateDriver.CONFIG.initialSchema();
  private static final int FEATURE_DAY = 10;

  /** Scores a payment higher if it lacks the feature. */
  private static final byte[] ARTIFACT =
      Artifacts.encode(
          new Forest(
              -4,
              List.of(new Input(Input.Kind.FEATURE, 0, null)),
              new int[] {0},
              new int[] {0, Forest.LEAF, Forest.LEAF},
              new long[] {0, 0, 0},
              new long[] {1, 0, 0},
              new int[] {1, 0, 0},
              new float[] {0, -1, 0}),
          List.of());

  @Test
  void anAddedFeatureIsNoChangeOfTheMixButLaterDeclinesAre() {
    TrafficMix mix = new TrafficMix(GateDriver.CONFIG, null);
    List<RecordSample.Row> frauds =
        Stream.concat(
                createRows(FEATURE_DAY - 5, 300, GateDriver.ISSUER, _ -> false),
                createRows(FEATURE_DAY, 100, 0, _ -> false))
            .toList();
    List<RecordSample.Row> payments =
        Stream.concat(
                createRows(FEATURE_DAY - 1, 400, Outcome.NO_SOURCE, _ -> false),
                createRows(FEATURE_DAY, 1600, Outcome.NO_SOURCE, _ -> false))
            .toList();
    mix.offerReference(ARTIFACT, new LevelGuard.Samples(payments, frauds, List.of()), SCHEMA);

    payments = createRows(FEATURE_DAY + 1, 2000, Outcome.NO_SOURCE, _ -> false).toList();
    mix.observeSamples(new LevelGuard.Samples(payments, frauds, List.of()), SCHEMA);
    assertThat(mix.getFactor(GateDriver.ISSUER, FEATURE_DAY + 1)).isEqualTo(1);

    payments = createRows(FEATURE_DAY + 2, 2000, Outcome.NO_SOURCE, row -> row % 2 == 0).toList();
    mix.observeSamples(new LevelGuard.Samples(payments, frauds, List.of()), SCHEMA);
    assertThat(mix.getFactor(GateDriver.ISSUER, FEATURE_DAY + 2)).isBetween(0.45, 0.55);
  }

  private static Stream<RecordSample.Row> createRows(
      int day, int rowCount, int sourceIndex, IntPredicate isDeclined) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    if (day >= FEATURE_DAY) {
      record.setBits(0, 0);
    }
    return IntStream.range(0, rowCount)
        .mapToObj(
            row -> {
              record.setMerchantId("m" + row);
              return new RecordSample.Row(
                  0,
                  row,
                  day * DailyCount.DAY_MILLIS,
                  isDeclined.test(row),
                  sourceIndex,
                  record.encode());
            });
  }
}
