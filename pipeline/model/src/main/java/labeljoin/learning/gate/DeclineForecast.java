package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.StoppedPayments;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Decisions;
import org.jspecify.annotations.Nullable;

/**
 * Predicts each source's labels from the served scores and decisions. A caller declines high
 * scores, so its {@code declined} labels rightly stop when an attack ends.
 */
final class DeclineForecast {
  /** One source's decayed counts. The fields are the saved state. */
  static final class Source {
    private double[] declinedCounts = new double[BIN_COUNT];
    private double otherLabelCount;

    /** The labels of the recent payments, as their scores predict and at the usual rate. */
    private double predictedCount;

    private double usualCount;

    /** The labels that those payments got. */
    private double recentLabelCount;

    /** Those of the other labels that replaced a label 1. */
    private double overrideCount;

    /** Its most recent labels, and how many the usual rate gave in the same rounds. */
    private double lastLabelCount;

    private double lastUsualCount;

    /** By score bin, the payments before its first label, which would dilute its rates. */
    private double[] earlierPaymentCounts = new double[BIN_COUNT];
  }

  /** The saved form; {@code paymentCounts} are by score bin. */
  record State(double[] paymentCounts, List<Source> sources, int today) {}

  private static final int BIN_COUNT = 64;
  private static final int BINS_PER_LOG_UNIT = 6;
  private static final double DECAY_DAY_COUNT = 28;

  /** The recent payments are those that would usually have this many labels. */
  private static final double RECENT_LABEL_COUNT = 50;

  private static final double MAX_IDLE_SHARE = 0.25;
  private static final double MIN_EFFECTIVE_LABEL_COUNT = 10;

  private final double[] paymentCounts;
  private final double[] roundCounts = new double[BIN_COUNT];
  private final List<Source> sources;
  private final double[] roundLabelCounts;
  private int today;

  /** {@code state} is null for a new gate, and for that of release 0.3.0. */
  DeclineForecast(PipelineConfig config, @Nullable State state) {
    paymentCounts = state == null ? new double[BIN_COUNT] : state.paymentCounts();
    sources = state == null ? new ArrayList<>() : state.sources();
    today = state == null ? 0 : state.today();
    while (sources.size() < config.labelSources().size()) {
      sources.add(new Source());
    }
    roundLabelCounts = new double[sources.size()];
  }

  State getState() {
    return new State(paymentCounts, sources, today);
  }

  /** {@code decision} is packed by {@link Decisions}. */
  void addChange(TrainingChange change, float score, float decision) {
    // Bin 0 has a policy's declines, which end with the policy, whatever the scores.
    int bin =
        StoppedPayments.isStopped(decision, false)
            ? 0
            : Math.clamp((long) (-BINS_PER_LOG_UNIT * StrictMath.log(score)), 1, BIN_COUNT - 1);
    Outcome before = getNewestOutcome(change.before());
    Outcome after = getNewestOutcome(change.after());
    roundCounts[bin] += before == null ? change.sampleWeight() : 0;
    if (after != null && after.sourceIndex() != Outcome.NO_SOURCE && !after.equals(before)) {
      Source source = sources.get(after.sourceIndex());
      roundLabelCounts[after.sourceIndex()] += change.sampleWeight();
      if (after.weight() == 0
          && after.label() == 0
          && (before == null
              || before.weight() == 1
              || before.sourceIndex() == Outcome.NO_SOURCE)) {
        source.declinedCounts[bin] += change.sampleWeight();
      } else {
        source.otherLabelCount += change.sampleWeight();
        source.overrideCount +=
            before != null && before.label() > after.label() ? change.sampleWeight() : 0;
      }
    }
  }

  /**
   * Returns the indexes of the sources whose recent payments give them little to send, or fewer
   * declines, which they did send.
   */
  List<Integer> finishRound(int today) {
    double decay =
        StrictMath.exp(Math.clamp(((double) this.today - today) / DECAY_DAY_COUNT, -1, 0));
    this.today = today;
    Arrays.setAll(paymentCounts, bin -> paymentCounts[bin] + roundCounts[bin]);
    List<Integer> idleIndexes = new ArrayList<>();
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      double labelCount = source.otherLabelCount + Arrays.stream(source.declinedCounts).sum();
      if (labelCount == 0) {
        source.earlierPaymentCounts = paymentCounts.clone();
      }
      double[] laterCounts = new double[BIN_COUNT];
      Arrays.setAll(laterCounts, bin -> paymentCounts[bin] - source.earlierPaymentCounts[bin]);
      double roundShare = Arrays.stream(roundCounts).sum() / (1 + Arrays.stream(laterCounts).sum());
      if (roundLabelCounts[index] > 0) {
        double lastDecay = StrictMath.exp(-roundLabelCounts[index] / RECENT_LABEL_COUNT);
        source.lastLabelCount = lastDecay * source.lastLabelCount + roundLabelCounts[index];
        source.lastUsualCount = lastDecay * source.lastUsualCount + roundShare * labelCount;
      }
      // The feed monitor follows a rise sooner than the average of weeks does.
      double riseFactor = Math.max(1, source.lastLabelCount / (1 + source.lastUsualCount));
      double usualCount = riseFactor * roundShare * labelCount;
      double predictedCount = roundShare * source.otherLabelCount;
      for (int bin = 0; bin < BIN_COUNT; bin++) {
        predictedCount += source.declinedCounts[bin] * roundCounts[bin] / (1 + laterCounts[bin]);
        source.declinedCounts[bin] *= decay;
        source.earlierPaymentCounts[bin] *= decay;
      }
      source.otherLabelCount *= decay;
      source.overrideCount *= decay;
      double recentDecay = StrictMath.exp(-usualCount / RECENT_LABEL_COUNT);
      source.usualCount = recentDecay * source.usualCount + usualCount;
      source.predictedCount = recentDecay * source.predictedCount + predictedCount;
      source.recentLabelCount = recentDecay * source.recentLabelCount + roundLabelCounts[index];
      boolean declinesLess =
          2 * source.otherLabelCount < labelCount
              && Discrepancy.MIN_FACTOR * source.predictedCount < source.usualCount
              && Discrepancy.MIN_FACTOR * source.recentLabelCount >= source.predictedCount;
      if (declinesLess || source.predictedCount < MAX_IDLE_SHARE * source.usualCount) {
        idleIndexes.add(index);
      }
    }
    Arrays.setAll(paymentCounts, bin -> decay * paymentCounts[bin]);
    Arrays.fill(roundCounts, 0);
    Arrays.fill(roundLabelCounts, 0);
    return idleIndexes;
  }

  /** Returns the sources that have sent labels, but hardly any that declined or overrode one. */
  List<Integer> listAdditiveSources() {
    return IntStream.range(0, sources.size())
        .filter(
            index -> {
              Source source = sources.get(index);
              return source.overrideCount + Arrays.stream(source.declinedCounts).sum()
                  < Math.min(MIN_EFFECTIVE_LABEL_COUNT, source.otherLabelCount);
            })
        .boxed()
        .toList();
  }

  private static @Nullable Outcome getNewestOutcome(@Nullable Outcome[] outcomes) {
    Outcome newest = null;
    for (Outcome outcome : outcomes) {
      newest = outcome == null ? newest : outcome;
    }
    return newest;
  }
}
