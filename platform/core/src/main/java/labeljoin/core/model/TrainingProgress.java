package labeljoin.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far training has come.
 *
 * @param checkpointCut a standby would resume from this cut, so the join keeps what later cuts
 *     changed, expired or not
 * @param pinned whether {@code modelVersion} serves until the operator publishes another or unpins
 * @param refusalReason why the newest round was held or its candidate was refused, or null
 * @param predictedFraudRate the recent mean of served scores, or NaN
 * @param observedFraudRate the recent fraud rate by labels, corrected for maturity, or NaN
 * @param warnings why the served fraud rate may be wrong, each a code, a colon and details
 * @param matchRates by source: the share of its recent label events that matched a prediction
 * @param suggestions the declarations that the labels point to, in the form of {@code warnings}
 * @param interval null while there are too few labels
 */
public record TrainingProgress(
    @Nullable String trainerNodeId,
    int modelVersion,
    long trainedCut,
    long checkpointCut,
    boolean paused,
    boolean pinned,
    @Nullable String refusalReason,
    double predictedFraudRate,
    double observedFraudRate,
    List<String> warnings,
    List<Double> matchRates,
    List<String> suggestions,
    @Nullable RateInterval interval) {
  /** The progress before the controller has published any. */
  public static final TrainingProgress NONE =
      new TrainingProgress(
          null,
          0,
          0,
          0,
          false,
          false,
          null,
          Double.NaN,
          Double.NaN,
          List.of(),
          List.of(),
          List.of(),
          null);

  /** Returns NaN if the source has no recent label, or no round has run. */
  public double getMatchRate(int sourceIndex) {
    return sourceIndex < matchRates.size() ? matchRates.get(sourceIndex) : Double.NaN;
  }
}
