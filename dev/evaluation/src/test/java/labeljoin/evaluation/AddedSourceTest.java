package labeljoin.evaluation;

import static labeljoin.evaluation.FeedChangeStream.CHANGE_DAY;
import static labeljoin.evaluation.FeedChangeStream.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.model.Model;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.evaluation.PaymentStream.Delivery;
import labeljoin.learning.trainer.TrainerDriver;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fourth source is added on day 110, to a trainer that has learned from three. */
class AddedSourceTest {
  /** What the new source reports, with a delay of 1 to 5 days. */
  private enum Reports {
    /** Half of the fraud, which another source reports too, mostly later. */
    DUPLICATES,
    /** A quarter of the fraud, which no source reported before. Its history is imported later. */
    NEW_FRAUD
  }

  private static final int ADDED_INDEX = 3;
  private static final int IMPORT_DAY = CHANGE_DAY + 10;

  private final FeedChangeStream stream =
      new FeedChangeStream(FeedChangeStream.Mix.THREE_SOURCES, FeedChangeStream.Change.NONE, 1);
  private final PipelineConfig initialConfig = stream.getConfig();
  private final PipelineConfig finalConfig =
      initialConfig.applyChange(
          ConfigChange.addSource(new LabelSource("added", 1, 0, CHANGE_DAY * DAY), null));
  private final OfflineJoin join = new OfflineJoin(stream, finalConfig);
  private final TrainerDriver trainer = new TrainerDriver(initialConfig);
  private final PredictionRecord record = new PredictionRecord(initialConfig.initialSchema());
  private int paymentCount;
  private Reports reports;

  /** The learner alone takes the sooner labels for 1.9 times the fraud. */
  @Test
  void theLevelStaysUntilTheSourcesLabelsAreMature() {
    addSource(Reports.DUPLICATES);
    for (int day : new int[] {114, 122, 130, 154}) {
      assertRound(day, 1, "source_added");
    }
    assertRound(178, 1);
  }

  @Test
  void theLevelIncludesNewFraudOnceTheHistoryIsImported() {
    addSource(Reports.NEW_FRAUD);
    assertRound(114, 0.75, "source_added");
    assertRound(IMPORT_DAY + 2, 1);
  }

  @Test
  @ExpectedToFail(
      value = "config-3: until its labels are mature, a new source may only report the same fraud",
      withExceptions = AssertionError.class)
  void theLevelIncludesNewFraudWithoutAnImport() {
    addSource(Reports.NEW_FRAUD);
    assertRound(114, 1, "source_added");
  }

  private void addSource(Reports newReports) {
    reports = newReports;
    runRound(GatedRun.HISTORY_DAY_COUNT, initialConfig);
    runRound(CHANGE_DAY - 1, initialConfig);
    trainer.setConfig(finalConfig);
  }

  private void assertRound(int day, double expectedRatio, String... expectedCodes) {
    TrainerDriver.Result result = runRound(day, finalConfig);
    assertThat(result.refusalReason()).as("day %d", day).isNull();
    assertThat(computeRatio(GatedRun.loadModel(result.verdict().candidate())))
        .as("day %d", day)
        .isBetween(0.85 * expectedRatio, 1.15 * expectedRatio);
    assertThat(result.verdict().warnings())
        .map(warning -> warning.substring(0, warning.indexOf(':')))
        .filteredOn(code -> !code.equals("level_held"))
        .as("day %d", day)
        .containsExactly(expectedCodes);
  }

  private TrainerDriver.Result runRound(int day, PipelineConfig config) {
    long time = day * DAY;
    for (; paymentCount < stream.countPaymentsUntil(time); paymentCount++) {
      join.addPayment(paymentCount, listDeliveries(paymentCount));
    }
    JoinActivity activity = join.makeCut(time);
    long[] watermarks = new long[config.getFeedCount()];
    Arrays.fill(watermarks, time);
    CutSummary joined = join.getCut();
    return trainer.runRound(
        new CutSummary(
            joined.number(), time, joined.frontiers(), joined.completeness(), watermarks),
        config.initialSchema(),
        activity,
        shift -> join.collectChanges(shift, this::encodeRecord));
  }

  private List<Delivery> listDeliveries(int sequence) {
    List<Delivery> deliveries = new ArrayList<>(stream.getTruth(sequence).deliveries());
    SplittableRandom random = new SplittableRandom(sequence);
    if (deliveries.isEmpty() || random.nextInt(reports == Reports.NEW_FRAUD ? 4 : 2) > 0) {

      return deliveries;
    } else if (reports == Reports.NEW_FRAUD) {
      deliveries.clear();
    }
    long labelTime = stream.getEventTime(sequence) + random.nextLong(DAY, 5 * DAY);
    if (labelTime >= CHANGE_DAY * DAY || reports == Reports.NEW_FRAUD) {
      deliveries.add(
          new Delivery(
              new LabelEvent("", labelTime, 0, LabelValue.FRAUD, ADDED_INDEX, 0),
              labelTime < CHANGE_DAY * DAY ? IMPORT_DAY * DAY : labelTime));
    }
    deliveries.sort(Comparator.comparingLong(Delivery::deliveryTime));
    return deliveries;
  }

  private byte[] encodeRecord(int sequence) {
    stream.fillRecord(sequence, record);
    record.eventTime = stream.getEventTime(sequence);
    Arrays.fill(record.derivedFeatures, Float.NaN);
    return record.encode();
  }

  /** Returns the mean score of the next day's payments over their true fraud rate. */
  private double computeRatio(Model model) {
    double scoreSum = 0;
    double probabilitySum = 0;
    for (int sequence = paymentCount;
        sequence < paymentCount + stream.mix().paymentsPerDay;
        sequence++) {
      stream.fillRecord(sequence, record);
      model.deriveFeatures(record);
      scoreSum += model.score(record);
      probabilitySum += stream.getTruth(sequence).probability();
    }
    return scoreSum / probabilitySum;
  }
}
