package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import labeljoin.core.join.DailyCount;
import labeljoin.core.model.Model;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Threshold;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;

/** A weighted sample of the payments of the newest week, declined ones included. Immutable. */
public final class RecentPayments {
  public static final RecentPayments EMPTY = new RecentPayments(List.of());

  /**
   * A row that stands for {@code weight} payments.
   *
   * @param dayIndex the number of whole days between it and the newest row
   */
  private record Payment(SampledRow row, double weight, long dayIndex) {}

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
      if (dayIndex >= ThresholdFit.MAX_DAY_COUNT) {
        break;
      }
      payments.add(new Payment(row, sample.getWeight(row), dayIndex));
    }
    return new RecentPayments(payments);
  }

  /** Returns the threshold of a {@link ThresholdFit} to these payments. */
  public Threshold findThreshold(Policy policy, Model model, Schema schema) {
    ThresholdFit fit = new ThresholdFit(policy, model, schema);
    int index = 0;
    do {
      for (;
          index < payments.size() && payments.get(index).dayIndex() == fit.getDayIndex();
          index++) {
        fit.addPayment(payments.get(index).row().record(), payments.get(index).weight());
      }
    } while (fit.finishDay());
    return fit.getThreshold();
  }

  /** Returns whether a payment has an event time of at least {@code time}. */
  public boolean hasPaymentSince(long time) {
    return !payments.isEmpty() && payments.getFirst().row().eventTime() >= time;
  }

  /** Returns whether over 1% of the payments were logged without derived features. */
  public boolean lacksDerivedFeatures(Schema schema) {
    PredictionRecord record = new PredictionRecord(schema);
    return payments.stream()
            .filter(payment -> DerivedFeatures.areMissing(record.decode(payment.row().record())))
            .mapToDouble(Payment::weight)
            .sum()
        > 0.01 * payments.stream().mapToDouble(Payment::weight).sum();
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
