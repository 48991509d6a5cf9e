package labeljoin.evaluation;

import static labeljoin.evaluation.SingleSourceStream.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A cluster without history, whose strongest feature is a count over a window that starts empty.
 */
class ColdAggregatesTest {
  /**
   * Each terminal has one payment a day. At any time 2% of them are compromised, each for 28 days.
   * The feature is the terminal's frauds of 30 days whose labels have arrived.
   */
  record TerminalStream(long seed) implements PaymentStream {
    private static final int TERMINAL_COUNT = 3000;
    private static final int DELAY_DAY_COUNT = 7;

    @Override
    public PipelineConfig getConfig() {
      return ConfigParser.parse(
          """
          clock: {origin: 1970-01-01T00:00:00Z, speed: 7200}
          features: [{name: fraud_count_30d, type: float32}]
          label_sources: [{name: issuer}]
          windows: [7d]
          retention: 180d
          """);
    }

    @Override
    public long getEventTime(int sequence) {
      return sequence * (DAY / TERMINAL_COUNT) + 1;
    }

    @Override
    public int countPaymentsUntil(long time) {
      return time < 1 ? 0 : (int) ((time - 1) / (DAY / TERMINAL_COUNT) + 1);
    }

    @Override
    public void fillRecord(int sequence, PredictionRecord record) {
      record.setMerchantId("m");
      record.setFloat32(
          0,
          (float)
              IntStream.range(DELAY_DAY_COUNT, DELAY_DAY_COUNT + 30)
                  .map(age -> sequence - age * TERMINAL_COUNT)
                  .filter(earlier -> earlier >= 0 && isFraud(earlier))
                  .count());
    }

    @Override
    public Truth getTruth(int sequence) {
      boolean fraud = isFraud(sequence);
      long labelTime = getEventTime(sequence) + DELAY_DAY_COUNT * DAY;
      LabelEvent label = new LabelEvent("", labelTime, 0, LabelValue.FRAUD, 0, 0);
      return new Truth(
          fraud ? 1 : 0,
          fraud,
          EnumSet.of(Group.ALL),
          fraud ? List.of(new Delivery(label, labelTime)) : List.of());
    }

    private boolean isFraud(int sequence) {
      int terminal = sequence % TERMINAL_COUNT;
      long period = ((long) sequence / TERMINAL_COUNT + terminal) / 28;
      return new SplittableRandom((seed << 40) + period * TERMINAL_COUNT + terminal).nextInt(50)
          == 0;
    }
  }

  @Test
  @ExpectedToFail(
      value = "learning-132: the features of the labeled rows come from windows that were emptier",
      withExceptions = AssertionError.class)
  void isCalibratedWhileTheWindowsFill() {
    assertThat(SingleSourceRun.playDays(new TerminalStream(1), 28).subList(10, 28))
        .allSatisfy(day -> assertThat(day.ratio()).isBetween(0.8, 1.25));
  }
}
