package labeljoin.evaluation;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Policy;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.Disturbance;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.TrafficGenerator;

/** The product's learner on a disturbed stream with 1.5% fraud, and the scores that it served. */
final class DisturbedRun {
  private static final double FRAUD_RATE = 0.015;

  private final TrafficGenerator generator;
  private final PaymentStream stream;
  private final OfflineRun run;
  private int playedDayCount;

  DisturbedRun(long seed, int paymentsPerDay, DelayPrior prior, Disturbance... disturbances) {
    TrafficGenerator.Builder builder =
        TrafficGenerator.builder(seed, ArrivalSchedule.of(Scenario.START_TIME, paymentsPerDay))
            .setFraudRate(FRAUD_RATE);
    List.of(disturbances).forEach(builder::addDisturbance);
    generator = builder.build();
    stream = new GeneratedStream(generator, prior, 0, 0);
    run = new OfflineRun(stream, Method.PRODUCT);
  }

  DisturbedRun setPolicy(Policy policy) {
    run.setPolicy(policy);
    return this;
  }

  /** Plays rounds of {@code roundHours} up to {@code endDay}. */
  DisturbedRun playUntil(int endDay, int roundHours) {
    run.playRounds(
        Scenario.getTime(playedDayCount), Scenario.getTime(endDay), roundHours * Pipeline.HOUR);
    playedDayCount = endDay;
    return this;
  }

  /**
   * Returns the range of the predicted over the true fraud rate, in periods of {@code dayCount}.
   */
  DoubleSummaryStatistics summarizeRatios(
      int fromDay, int toDay, int dayCount, Predicate<Payment> condition) {
    return IntStream.iterate(fromDay, day -> day + dayCount <= toDay, day -> day + dayCount)
        .mapToDouble(
            day ->
                selectPayments(day, dayCount, condition).mapToDouble(this::getScore).sum()
                    / selectPayments(day, dayCount, condition)
                        .mapToDouble(Payment::trueProbability)
                        .sum())
        .summaryStatistics();
  }

  /** Returns the range of the share of scores up to {@code threshold}, in any two days. */
  DoubleSummaryStatistics summarizeApprovals(
      int fromDay, int toDay, double threshold, Predicate<Payment> condition) {
    return IntStream.range(fromDay, toDay - 1)
        .mapToDouble(
            day ->
                selectPayments(day, 2, condition)
                    .mapToInt(payment -> getScore(payment) <= threshold ? 1 : 0)
                    .average()
                    .orElseThrow())
        .summaryStatistics();
  }

  private double getScore(Payment payment) {
    return run.getServedScore((int) payment.sequence());
  }

  private Stream<Payment> selectPayments(int day, int dayCount, Predicate<Payment> condition) {
    return IntStream.range(
            stream.countPaymentsUntil(Scenario.getTime(day)),
            stream.countPaymentsUntil(Scenario.getTime(day + dayCount)))
        .mapToObj(generator::getPayment)
        .filter(condition);
  }
}
