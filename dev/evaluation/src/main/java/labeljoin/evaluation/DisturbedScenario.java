package labeljoin.evaluation;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.HOUR;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Policy;
import labeljoin.workload.traffic.Disturbance;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.Region;
import labeljoin.workload.traffic.Segment;

/** A disturbance, and the targets for the learner alone: without the trainer's gate. */
public enum DisturbedScenario {
  COLD_START,
  FASTER_ISSUERS,
  SLOWER_ISSUERS,
  SLOW_REVERSALS,
  BLOCKED_ATTACK;

  private static final int ISSUER = 1;
  private static final int EVENT_DAY = 70;
  private static final int ATTACK_END_DAY = 100;
  private static final int WARM_UP_ROUND_HOURS = 240;
  private static final double DECLINE_THRESHOLD = 0.15;
  private static final int PERIOD_DAYS = 5;

  /** The delays of the generator's fraud, measured on 20,000 frauds. */
  private static final DelayPrior GENERATOR_DELAYS =
      new DelayPrior(
          List.of(
              new DelayPrior.Point(HOUR, 0.14),
              new DelayPrior.Point(DAY, 0.38),
              new DelayPrior.Point(7 * DAY, 0.67),
              new DelayPrior.Point(30 * DAY, 0.92),
              new DelayPrior.Point(45 * DAY, 1)));

  /**
   * The stream and the rounds.
   *
   * @param roundDayCount 1 or 5; the first days of a cluster or of an attack have shorter rounds
   */
  public record Options(long seed, int paymentsPerDay, int roundDayCount) {}

  /** Plays the scenario, and returns its results. */
  public List<Evaluation.Check> runChecks(Options options) {
    long eventTime = Scenario.getTime(EVENT_DAY);
    int roundHours = 24 * options.roundDayCount();
    return switch (this) {
      case COLD_START -> {
        DisturbedRun run =
            new DisturbedRun(options.seed(), options.paymentsPerDay(), GENERATOR_DELAYS)
                .playUntil(5, 12)
                .playUntil(60, roundHours);
        yield List.of(checkRatios("Cold start with a correct prior", run, 2, 57, _ -> true));
      }
      case FASTER_ISSUERS -> {
        DisturbedRun run =
            startRun(
                    options,
                    new Disturbance.ScaledDelays(ISSUER, eventTime, 0.25),
                    new Disturbance.ReportShare(ISSUER, eventTime, 0.9))
                .playUntil(110, WARM_UP_ROUND_HOURS)
                .playUntil(135, roundHours);
        yield List.of(checkRatios("Issuers report more, 4 times sooner", run, 110, 135, _ -> true));
      }
      case SLOWER_ISSUERS -> {
        DisturbedRun run =
            startRun(options, new Disturbance.ScaledDelays(ISSUER, eventTime, 4))
                .playUntil(110, WARM_UP_ROUND_HOURS)
                .playUntil(135, roundHours);
        yield List.of(checkRatios("Issuers report 4 times later", run, 110, 135, _ -> true));
      }
      case SLOW_REVERSALS -> {
        DisturbedRun run =
            startRun(options, new Disturbance.SlowReversals(Segment.FAST, 0.5, 30 * DAY, 75 * DAY))
                .playUntil(120, roundHours);
        yield List.of(
            checkRatios(
                "Segment with slow reversals",
                run,
                90,
                120,
                payment -> payment.getSegment() == Segment.FAST));
      }
      case BLOCKED_ATTACK -> checkBlockedAttack(options);
    };
  }

  private static List<Evaluation.Check> checkBlockedAttack(Options options) {
    Region region = Region.ONE_ISSUER;
    DisturbedRun run =
        startRun(
                options,
                new Disturbance.Attack(
                    region,
                    Scenario.getTime(EVENT_DAY),
                    Scenario.getTime(ATTACK_END_DAY),
                    Disturbance.Attack.Form.CONSTANT,
                    0.4),
                new Disturbance.Declines(DECLINE_THRESHOLD, true))
            .setPolicy(new Policy((float) DECLINE_THRESHOLD, 0, Policy.DEFAULT_EXPLORE_SHARE, null))
            .playUntil(EVENT_DAY + 5, 24)
            .playUntil(ATTACK_END_DAY + 55, 24 * options.roundDayCount());
    return List.of(
        checkRange(
            "Blocked attack, approved in any two days",
            run.summarizeApprovals(
                EVENT_DAY + 4, ATTACK_END_DAY, DECLINE_THRESHOLD, region::containsPayment),
            0,
            0.25),
        checkRange(
            "  its segment, approved 50 days after its end",
            run.summarizeApprovals(
                ATTACK_END_DAY + 50,
                ATTACK_END_DAY + 55,
                DECLINE_THRESHOLD,
                region::containsPayment),
            0.9,
            1));
  }

  private static DisturbedRun startRun(Options options, Disturbance... disturbances) {
    return new DisturbedRun(
            options.seed(), options.paymentsPerDay(), DelayPrior.CARD_PAYMENTS, disturbances)
        .playUntil(EVENT_DAY, WARM_UP_ROUND_HOURS);
  }

  private static Evaluation.Check checkRatios(
      String name, DisturbedRun run, int fromDay, int toDay, Predicate<Payment> condition) {
    return checkRange(
        name + ", days " + fromDay + " to " + toDay,
        run.summarizeRatios(fromDay, toDay, PERIOD_DAYS, condition),
        0.8,
        1.25);
  }

  private static Evaluation.Check checkRange(
      String name, DoubleSummaryStatistics values, double minimum, double maximum) {
    return new Evaluation.Check(
        name,
        formatRange(values.getMin(), values.getMax()),
        formatRange(minimum, maximum),
        values.getMin() >= minimum && values.getMax() <= maximum);
  }

  private static String formatRange(double minimum, double maximum) {
    return String.format(Locale.ROOT, "%.2f to %.2f", minimum, maximum);
  }
}
