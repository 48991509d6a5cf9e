package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import labeljoin.core.join.DailyCount;
import labeljoin.core.model.Model;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Threshold;
import labeljoin.learning.model.RetiredFeatures;

/** A weighted sample of the payments of the newest week, declined ones included. Immutable. */
public final class RecentPayments {
  public static final RecentPayments EMPTY = new RecentPayments(List.of());

  private static final int MAX_DAY_COUNT = 7;

  /** The standard error, as a share of the rate, from which no older day is added. */
  private static final double SUFFICIENT_ERROR = 0.02;

  /** In standard errors. */
  private static final double MAX_NEWEST_DAY_DEVIATION = 2.5;

  /** With fewer, there is no threshold, and every payment is approved. */
  private static final int MIN_DECLINED_ROW_COUNT = 10;

  /**
   * A row that stands for {@code weight} payments.
   *
   * @param dayIndex the number of whole days between it and the newest row
   */
  private record Payment(SampledRow row, double weight, long dayIndex) {}

  private record ScoredPayment(float score, double weight, double declineProbability) {}

  /** The declines beyond the rate, as a share of it. */
  private record Deviation(double value, double standardError) {}

  /** Newest first. */
  private final List<Payment> payments;

  private final List<String> undecidedDeclinesWarnings;

  private RecentPayments(List<Payment> payments) {
    this.payments = payments;
    undecidedDeclinesWarnings = describeUndecidedDeclines(payments);
  }

  static RecentPayments collectPayments(TrainingSample sample) {
    List<SampledRow> rows = sample.listRows();
    List<Payment> payments = new ArrayList<>();
    for (SampledRow row : rows.reversed()) {
      long dayIndex = (rows.getLast().eventTime() - row.eventTime()) / DailyCount.DAY_MILLIS;
      if (dayIndex >= MAX_DAY_COUNT) {
        break;
      }
      payments.add(new Payment(row, sample.getWeight(row), dayIndex));
    }
    return new RecentPayments(payments);
  }

  /**
   * Returns the threshold at which {@code policy} would have declined the share of these payments
   * that is its rate, had {@code model} scored them. It uses whole days, since traffic varies by
   * the hour, and as few as give a stable result. It adds no day that the newest contradicts, so
   * that it follows an attack.
   *
   * @param schema decodes every record, and has the features as they are served now
   */
  public Threshold findThreshold(Policy policy, Model model, Schema schema) {
    PredictionRecord record = new PredictionRecord(schema);
    List<ScoredPayment> scored = new ArrayList<>();
    List<ScoredPayment> newestDay = List.of();
    Threshold threshold = Threshold.NONE;
    double lowestError = Double.POSITIVE_INFINITY;
    for (int day = 0; day < MAX_DAY_COUNT && lowestError > SUFFICIENT_ERROR; day++) {
      while (scored.size() < payments.size() && payments.get(scored.size()).dayIndex() == day) {
        Payment payment = payments.get(scored.size());
        RetiredFeatures.decodeWithoutRetired(record, payment.row().record(), schema);
        scored.add(
            new ScoredPayment(
                model.score(record), payment.weight(), 1 - policy.getExploreProbability(record)));
      }
      scored.sort(Comparator.comparingDouble(ScoredPayment::score).reversed());
      Threshold candidate = fitThreshold(scored, policy.declineRate());
      long declinedRowCount =
          scored.stream().filter(payment -> candidate.isReachedBy(payment.score())).count();
      newestDay = day == 0 ? List.copyOf(scored) : newestDay;
      if (declinedRowCount < MIN_DECLINED_ROW_COUNT) {
        continue;
      }
      Deviation newest = measureDeviation(newestDay, candidate, policy.declineRate());
      if (!threshold.equals(Threshold.NONE)
          && Math.abs(newest.value()) > MAX_NEWEST_DAY_DEVIATION * newest.standardError()) {
        break;
      }
      // A day that was sampled more thinly than the newer ones can raise the error.
      double error = measureDeviation(scored, candidate, policy.declineRate()).standardError();
      if (error < lowestError) {
        lowestError = error;
        threshold = candidate;
      }
    }
    return threshold;
  }

  private static Deviation measureDeviation(
      List<ScoredPayment> scored, Threshold threshold, double declineRate) {
    double expected = 0;
    double excess = 0;
    double variance = 0;
    for (ScoredPayment payment : scored) {
      double declineProbability =
          threshold.isReachedBy(payment.score()) ? payment.declineProbability() : 0;
      double term = payment.weight() * (declineProbability - declineRate);
      expected += payment.weight() * declineRate;
      excess += term;
      variance += term * term;
    }
    return new Deviation(excess / expected, Math.sqrt(variance) / expected);
  }

  /** Returns the threshold that comes closest to {@code declineRate}. {@code scored} descends. */
  private static Threshold fitThreshold(List<ScoredPayment> scored, double declineRate) {
    double target = declineRate * scored.stream().mapToDouble(ScoredPayment::weight).sum();
    double declined = 0;
    double declinedAboveTie = 0;
    for (int count = 1; count <= scored.size(); count++) {
      ScoredPayment payment = scored.get(count - 1);
      declined += payment.weight() * payment.declineProbability();
      if (count < scored.size() && scored.get(count).score() == payment.score()) {
        continue;
      }
      if (declined >= target || count == scored.size()) {
        boolean excludesTie = declined - target > target - declinedAboveTie;
        return new Threshold(excludesTie ? Math.nextUp(payment.score()) : payment.score());
      }
      declinedAboveTie = declined;
    }
    return Threshold.NONE;
  }

  /** Returns a warning if payments of the newest day were declined without a decision. */
  public List<String> getUndecidedDeclinesWarnings() {
    return undecidedDeclinesWarnings;
  }

  private static List<String> describeUndecidedDeclines(List<Payment> payments) {
    double scoreSum = 0;
    double unmeasuredScoreSum = 0;
    for (Payment payment : payments) {
      SampledRow row = payment.row();
      if (payment.dayIndex() == 0) {
        double expectedCount = payment.weight() * row.servedScore();
        scoreSum += expectedCount;
        unmeasuredScoreSum +=
            row.isDeclined() && !Decisions.isPresent(row.getDecision()) ? expectedCount : 0;
      }
    }
    return unmeasuredScoreSum == 0
        ? List.of()
        : List.of(
            String.format(
                Locale.ROOT,
                "declines_without_policy: %.1f%% of the predicted fraud is in declined payments, which no label can confirm, so a blocked attack stays blocked after its end; run `labeljoin policy set`, and follow each reply's `decision`",
                100 * unmeasuredScoreSum / scoreSum));
  }
}
