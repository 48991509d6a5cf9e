package labeljoin.client;

import labeljoin.api.v1.Decision;

/**
 * The answer for one payment, whose record is durable in two zones.
 *
 * @param score the probability of fraud within the longest window
 * @param decision {@code DECISION_UNSPECIFIED} if no policy applies
 * @param approveProbability the probability with which the policy approves such a payment, or NaN
 */
public record ScoreResult(
    float score, int modelVersion, Decision decision, float approveProbability) {
  /** Creates an answer without a decision. */
  public ScoreResult(float score, int modelVersion) {
    this(score, modelVersion, Decision.DECISION_UNSPECIFIED, Float.NaN);
  }
}
