package labeljoin.client;

import java.util.Map;
import labeljoin.api.v1.Decision;

/**
 * The answer for one payment, whose record is durable in two zones.
 *
 * @param score the probability of fraud within the longest window
 * @param decision {@code DECISION_UNSPECIFIED} if no policy applies
 * @param approveProbability the probability with which the policy approves such a payment, or NaN
 * @param derivedFeatures with {@link ScoreRequest#setReturnDerivedFeatures}, those that are not
 *     missing, by name. A value is a Float, a Double or a Long. Otherwise it is empty
 */
public record ScoreResult(
    float score,
    int modelVersion,
    Decision decision,
    float approveProbability,
    Map<String, Number> derivedFeatures) {
  /** Creates an answer without a decision. */
  public ScoreResult(float score, int modelVersion) {
    this(score, modelVersion, Decision.DECISION_UNSPECIFIED, Float.NaN, Map.of());
  }
}
