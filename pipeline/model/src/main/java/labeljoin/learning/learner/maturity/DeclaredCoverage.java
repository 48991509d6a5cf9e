package labeljoin.learning.learner.maturity;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.learner.sample.SampledRow;

/**
 * The exposures of merchants that the operator has declared other sources to report than usual.
 *
 * <p>Merchants with the same sources are a group. The {@link MaturityModel} is fitted to the main
 * group, which has the most sources among those with much fraud. Each other group develops as the
 * frauds of its sources do wherever all of those report, so a new merchant's exposures are known
 * from its first payment.
 */
public final class DeclaredCoverage {
  private static final int MIN_STEP_COUNT = 20;
  private static final double MIN_MAIN_SHARE = 0.05;

  private final List<SampledRow> rows;

  /** By group: the indexes of its sources. */
  private final List<BitSet> sourceSets = new ArrayList<>();

  /** By row. */
  private final int[] groups;

  private final int[] flaggedRows;
  private final int mainGroup;

  public DeclaredCoverage(
      PipelineConfig config,
      Declarations declarations,
      Schema schema,
      List<SampledRow> rows,
      int[] flaggedRows) {
    this.rows = rows;
    this.flaggedRows = flaggedRows;
    groups = new int[rows.size()];
    PredictionRecord record = new PredictionRecord(schema);
    Map<String, Integer> groupsByMerchant = new HashMap<>();
    for (int row = 0; row < groups.length && !declarations.coverages().isEmpty(); row++) {
      record.decodeHeader(rows.get(row).record());
      groups[row] =
          groupsByMerchant.computeIfAbsent(
              new String(record.merchantId, 0, record.merchantIdLength, StandardCharsets.UTF_8),
              merchantId -> findGroup(config, declarations, merchantId));
    }
    int[] counts = new int[sourceSets.size()];
    Arrays.stream(flaggedRows).filter(_ -> counts.length > 0).forEach(row -> counts[groups[row]]++);
    mainGroup =
        IntStream.range(0, counts.length)
            .filter(group -> counts[group] >= MIN_MAIN_SHARE * flaggedRows.length)
            .boxed()
            .max(
                Comparator.<Integer>comparingInt(group -> sourceSets.get(group).cardinality())
                    .thenComparingInt(group -> counts[group]))
            .orElse(0);
  }

  /** Returns the flagged rows of the main group. */
  public int[] selectMainRows() {
    return Arrays.stream(flaggedRows).filter(row -> groups[row] == mainGroup).toArray();
  }

  /** Replaces the other groups' {@code exposures}; {@code factors} are those of the main group. */
  public void replaceExposures(DevelopmentFactors factors, double[] exposures) {
    List<double[]> byGroup =
        sourceSets.stream().map(sources -> computeStageExposures(sources, factors)).toList();
    for (int row = 0; row < groups.length; row++) {
      if (groups[row] != mainGroup) {
        exposures[row] = byGroup.get(groups[row])[rows.get(row).getStage()];
      }
    }
  }

  /**
   * A step that too few frauds have completed has the main group's growth, in the proportion of the
   * last step that enough have.
   */
  private double[] computeStageExposures(BitSet sources, DevelopmentFactors factors) {
    List<SampledRow> frauds =
        Arrays.stream(flaggedRows)
            .filter(row -> sources.stream().allMatch(sourceSets.get(groups[row])::get))
            .mapToObj(rows::get)
            .filter(row -> row.firstSourceNumber() > 0 && sources.get(row.firstSourceNumber() - 1))
            .toList();
    double[] exposures = new double[factors.earlyShares.length + 1];
    exposures[0] = 1;
    double proportion = 1;
    for (int index = 0; index < factors.earlyShares.length; index++) {
      int step = index;
      List<SampledRow> completed =
          frauds.stream().filter(row -> DevelopmentFactors.hasStep(row, step)).toList();
      double mainGrowth = 1 / factors.earlyShares[step] - 1;
      double growth = proportion * mainGrowth;
      if (completed.size() >= MIN_STEP_COUNT) {
        long earlyCount =
            completed.stream()
                .filter(row -> row.wasFraudAt(step) && row.wasFraudAt(step + 1))
                .count();
        growth =
            (completed.stream().filter(row -> row.wasFraudAt(step + 1)).count() - earlyCount)
                / (earlyCount + 0.5);
        proportion = mainGrowth > 0 ? growth / mainGrowth : proportion;
      }
      exposures[step + 1] = exposures[step] * (1 + growth) * factors.confirmedShares[step];
    }
    return Arrays.stream(exposures)
        .map(exposure -> exposure / exposures[exposures.length - 1])
        .toArray();
  }

  private int findGroup(PipelineConfig config, Declarations declarations, String merchantId) {
    BitSet sources = new BitSet();
    for (int index = 0; index < config.labelSources().size(); index++) {
      sources.set(
          index, declarations.coversMerchant(config.labelSources().get(index).name(), merchantId));
    }
    if (!sourceSets.contains(sources)) {
      sourceSets.add(sources);
    }
    return sourceSets.indexOf(sources);
  }
}
