package labeljoin.evaluation;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.ArrayList;
import java.util.List;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.model.Model;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.model.Artifacts;
import org.jspecify.annotations.Nullable;

/**
 * Plays a stream through one method: each round scores its payments with the model of the round
 * before, and then trains.
 */
public final class OfflineRun {
  private static final int SERVED_VALUE_COUNT = 1 + DerivedFeatures.NAMES.size();

  private final PaymentStream stream;
  private final Method method;
  private final OfflineJoin join;
  private final OnlineLearner learner;
  private final PredictionRecord record;

  /** For each payment, its score and then its derived features, as served. */
  private final FloatArrayList servedValues = new FloatArrayList();

  private Model model = Artifacts.load(Artifacts.createPrior(), List.of());
  private final IdHasher drawHasher = Policy.createDrawHasher(0);
  private final FloatArrayList decisions = new FloatArrayList();
  private @Nullable Policy policy;
  private int scoredCount;

  public OfflineRun(PaymentStream stream, Method method) {
    this(stream, method, method.createLearner(method.selectWindows(stream.getConfig())));
  }

  OfflineRun(PaymentStream stream, Method method, OnlineLearner learner) {
    this.stream = stream;
    this.method = method;
    PipelineConfig config = method.selectWindows(stream.getConfig());
    join = new OfflineJoin(stream, config);
    this.learner = learner;
    record = new PredictionRecord(config.initialSchema());
  }

  /** Plays rounds of {@code roundMillis} from {@code startTime} to {@code endTime}. */
  public Timeline playRounds(long startTime, long endTime, long roundMillis) {
    List<Timeline.Round> rounds = new ArrayList<>();
    for (long time = startTime + roundMillis; time <= endTime; time += roundMillis) {
      rounds.add(scorePayments(time));
      JoinActivity activity = join.makeCut(time);
      model =
          learner.trainRound(
              join.getCut(), activity, shift -> join.collectChanges(shift, this::encodeRecord));
    }
    return new Timeline(rounds);
  }

  /** From now on, the caller declines none of the payments that {@code newPolicy} approves. */
  void setPolicy(Policy newPolicy) {
    policy = newPolicy;
  }

  public float getServedScore(int sequence) {
    return servedValues.getFloat(sequence * SERVED_VALUE_COUNT);
  }

  private Timeline.Round scorePayments(long time) {
    RoundTotals totals = new RoundTotals();
    for (int endCount = stream.countPaymentsUntil(time); scoredCount < endCount; scoredCount++) {
      stream.fillRecord(scoredCount, record);
      model.deriveFeatures(record);
      float score = model.score(record);
      servedValues.add(score);
      servedValues.addElements(servedValues.size(), record.derivedFeatures);
      float decision = decidePayment(score);
      decisions.add(decision);
      PaymentStream.Truth truth =
          Decisions.isApproval(decision)
              ? stream.getTruth(scoredCount)
              : stream.getTruth(scoredCount, score);
      totals.addPayment(truth, score);
      join.addPayment(
          scoredCount,
          method.adaptDeliveries(truth.deliveries(), stream.getEventTime(scoredCount)));
    }
    return totals.createRound(time);
  }

  private float decidePayment(float score) {
    if (policy == null) {
      return Decisions.NONE;
    }
    record.setRequestId(Integer.toString(scoredCount));
    record.score = score;
    return policy.decidePayment(record, drawHasher);
  }

  private byte[] encodeRecord(int sequence) {
    stream.fillRecord(sequence, record);
    record.eventTime = stream.getEventTime(sequence);
    record.score = getServedScore(sequence);
    record.requestIdLength = 0;
    record.decision = decisions.getFloat(sequence);
    servedValues.getElements(
        sequence * SERVED_VALUE_COUNT + 1, record.derivedFeatures, 0, SERVED_VALUE_COUNT - 1);
    return record.encode();
  }
}
