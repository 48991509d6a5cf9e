package labeljoin.evaluation;

import static labeljoin.workload.api.Pipeline.DAY;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.model.Model;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Threshold;
import labeljoin.learning.learner.ThresholdFit;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.RetiredFeatures;
import labeljoin.learning.trainer.TrainerDriver;
import org.jspecify.annotations.Nullable;

/**
 * Serves a {@link PolicyStream} in a closed loop: the caller follows the policy's decisions, and
 * the learner, the monitors and the gate see the resulting labels.
 */
final class PolicyRun {
  private static final long THRESHOLD_CHECK_MILLIS = DAY / 8;

  /** The totals of one day. The last two are of the payments in the attack's region. */
  static final class Day {
    int paymentCount;
    int declinedCount;
    double scoreSum;
    double probabilitySum;
    double observedFraudRate;
    final List<String> warnings = new ArrayList<>();
    int regionCount;
    int regionDeclinedCount;

    double getScoreRatio() {
      return scoreSum / probabilitySum;
    }

    double getDeclineRate() {
      return (double) declinedCount / paymentCount;
    }

    double getRegionDeclineRate() {
      return (double) regionDeclinedCount / regionCount;
    }

    /** Returns the quotient that the alert {@code FraudRateMismatch} tests. */
    double getPredictedOverObserved() {
      return scoreSum / paymentCount / observedFraudRate;
    }
  }

  /** Null while the caller approves every payment. */
  @Nullable Policy policy;

  /** If false, the caller applies the policy itself, so that records have no decision. */
  boolean logsDecisions = true;

  /** Serves in place of the learner's models, unless null. */
  @Nullable Model pinnedModel;

  private final PolicyStream stream;
  private final PipelineConfig config;
  private final OfflineJoin join;
  private final TrainerDriver trainer;
  private final IdHasher drawHasher;
  private final PredictionRecord record;
  private final List<byte[]> servedRecords = new ArrayList<>();
  private Model model = Artifacts.load(Artifacts.createPrior(), List.of());
  private Schema trainingSchema;
  private Schema servingSchema;
  private long time;

  /** Trains the first model on {@code historyDayCount} days without declines. */
  PolicyRun(PolicyStream stream, int historyDayCount) {
    this.stream = stream;
    config = stream.getConfig();
    join = new OfflineJoin(stream, config);
    trainer = new TrainerDriver(config);
    drawHasher = Policy.createDrawHasher(stream.seed());
    trainingSchema = config.initialSchema();
    servingSchema = trainingSchema;
    record = new PredictionRecord(trainingSchema);
    playRound(historyDayCount * DAY, new Day());
  }

  /** The feature is served until a model that was trained without it is published. */
  void setRetired(String name, boolean retired) {
    trainingSchema =
        new Schema(
            trainingSchema.features().stream()
                .map(
                    feature ->
                        feature.name().equals(name)
                            ? new Schema.Feature(name, feature.type(), retired)
                            : feature)
                .toList());
    servingSchema = retired ? servingSchema : trainingSchema;
  }

  List<Day> playDays(int dayCount) {
    return Stream.generate(this::playDay).limit(dayCount).toList();
  }

  private Day playDay() {
    Day day = new Day();
    for (long endTime = time + DAY; time < endTime; ) {
      playRound(time + config.trainingIntervalMillis(), day);
    }
    return day;
  }

  private void playRound(long endTime, Day day) {
    model = pinnedModel == null ? model : pinnedModel;
    Policy servedPolicy = policy;
    if (servedPolicy != null
        && servedPolicy.hasDeclineRate()
        && (pinnedModel == null || servedPolicy.threshold() == Policy.NO_THRESHOLD)) {
      servedPolicy =
          servedPolicy.withThreshold(
              trainer.getRecentPayments().findThreshold(servedPolicy, model, servingSchema));
      policy = servedPolicy;
    }
    for (long checkTime = time + THRESHOLD_CHECK_MILLIS;
        time < endTime;
        checkTime += THRESHOLD_CHECK_MILLIS) {
      time = Math.min(checkTime, endTime);
      while (servedRecords.size() < stream.countPaymentsUntil(time)) {
        servePayment(servedRecords.size(), servedPolicy, day);
      }
      if (pinnedModel != null && servedPolicy != null && servedPolicy.hasDeclineRate()) {
        servedPolicy = servedPolicy.withThreshold(reviseThreshold(servedPolicy));
        policy = servedPolicy;
      }
    }
    JoinActivity activity = join.makeCut(time);
    CutSummary cut = join.getCut();
    long[] watermarks = {time, time, time};
    TrainerDriver.Result result =
        trainer.runRound(
            new CutSummary(cut.number(), time, cut.frontiers(), cut.completeness(), watermarks),
            trainingSchema,
            activity,
            sampleShift -> join.collectChanges(sampleShift, servedRecords::get));
    day.observedFraudRate = result.learned().observedFraudRate();
    day.warnings.addAll(result.verdict().warnings());
    if (result.refusalReason() == null) {
      model = GatedRun.loadModel(Objects.requireNonNull(result.verdict().candidate()));
      servingSchema = trainingSchema;
    } else {
      day.warnings.add(result.refusalReason());
    }
  }

  private Threshold reviseThreshold(Policy servedPolicy) {
    ThresholdFit fit = new ThresholdFit(servedPolicy, model, servingSchema);
    do {
      long toTime = time - fit.getDayIndex() * DAY;
      servedRecords
          .subList(stream.countPaymentsUntil(toTime - DAY), stream.countPaymentsUntil(toTime))
          .forEach(served -> fit.addPayment(served, 1));
    } while (fit.finishRevisionDay());
    return fit.reviseThreshold();
  }

  private void servePayment(int sequence, @Nullable Policy servedPolicy, Day day) {
    stream.fillRecord(sequence, record);
    record.setRequestId(Integer.toString(sequence));
    record.eventTime = stream.getEventTime(sequence);
    RetiredFeatures.decodeWithoutRetired(record, record.encode(), servingSchema);
    model.deriveFeatures(record);
    record.score = model.score(record);
    float decision =
        servedPolicy == null ? Decisions.NONE : servedPolicy.decidePayment(record, drawHasher);
    record.decision = logsDecisions ? decision : Decisions.NONE;
    servedRecords.add(record.encode());
    boolean declined = Decisions.isPresent(decision) && !Decisions.isApproval(decision);
    PaymentStream.Truth truth = stream.getTruth(sequence);
    join.addPayment(
        sequence,
        declined
            ? List.of(PolicyStream.createDelivery(0, record.eventTime, LabelValue.DECLINED))
            : truth.deliveries());
    day.paymentCount++;
    day.declinedCount += declined ? 1 : 0;
    day.scoreSum += record.score;
    day.probabilitySum += truth.probability();
    if (truth.groups().contains(PaymentStream.Group.NEW_PATTERN)) {
      day.regionCount++;
      day.regionDeclinedCount += declined ? 1 : 0;
    }
  }
}
