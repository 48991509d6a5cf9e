package labeljoin.evaluation;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/** Measures each day's decline rate. The arguments are PAYMENTS_PER_DAY RATE SEED_COUNT. */
final class DeclineRateRuns {
  private static final int HISTORY_DAY_COUNT = 8;
  private static final int DAY_COUNT = 10;

  /** What serves from the first day of the policy on. */
  enum Served {
    LEARNER(null),
    /** Three rules, which give four distinct scores. */
    TIED(
        record ->
            (record.getNumber(0) > 100 ? 1 : 0)
                + (record.getNumber(1) > 1 ? 1 : 0)
                + (record.getNumber(4) > 0.5 ? 1 : 0)),
    /** It is unrelated to the scores by which the sample was drawn. */
    UNRELATED(record -> record.getNumber(4)),
    /** At a fixed threshold, its rate rises by about a tenth a day. */
    DRIFTING(record -> record.getNumber(1) + 0.05 * record.eventTime / 86_400_000);

    @SuppressWarnings("ImmutableEnumChecker") // Each formula is a pure function.
    final @Nullable Model model;

    Served(@Nullable ToDoubleFunction<PredictionRecord> computeMargin) {
      model = computeMargin == null ? null : new FormulaModel(computeMargin);
    }
  }

  record FormulaModel(ToDoubleFunction<PredictionRecord> computeMargin) implements Model {
    @Override
    public void deriveFeatures(PredictionRecord record) {
      Arrays.fill(record.derivedFeatures, Float.NaN);
    }

    @Override
    public float score(PredictionRecord record) {
      return (float) (1 / (1 + Math.exp(5 - computeMargin.applyAsDouble(record))));
    }
  }

  private DeclineRateRuns() {}

  public static void main(String[] arguments) {
    for (Served served : Served.values()) {
      List<List<Double>> runs =
          LongStream.range(0, Long.parseLong(arguments[2]))
              .parallel()
              .mapToObj(
                  seed ->
                      measureRatios(
                          served,
                          new PolicyStream(100 + seed, Integer.parseInt(arguments[0]), 0, 0),
                          Double.parseDouble(arguments[1]),
                          DAY_COUNT))
              .toList();
      List<Double> ratios = runs.stream().flatMap(List::stream).toList();
      DoubleSummaryStatistics range = ratios.stream().mapToDouble(x -> x).summaryStatistics();
      System.out.printf(
          "%s: %d of %d days within 10%%, from %.3f to %.3f of the rate; first days %s%n",
          served,
          ratios.stream().filter(ratio -> Math.abs(ratio - 1) <= 0.1).count(),
          ratios.size(),
          range.getMin(),
          range.getMax(),
          runs.stream().map(run -> "%.2f".formatted(run.getFirst())).toList());
    }
  }

  /** Returns each day's decline rate over {@code rate}. */
  static List<Double> measureRatios(Served served, PolicyStream stream, double rate, int dayCount) {
    PolicyRun run = new PolicyRun(stream, HISTORY_DAY_COUNT);
    run.pinnedModel = served.model;
    run.policy = new Policy(Policy.NO_THRESHOLD, rate, Policy.DEFAULT_EXPLORE_SHARE, null);
    return run.playDays(dayCount).stream().map(day -> day.getDeclineRate() / rate).toList();
  }
}
