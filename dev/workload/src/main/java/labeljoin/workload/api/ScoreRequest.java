package labeljoin.workload.api;

import java.util.Map;

/**
 * The body of {@code POST /v1/score}.
 *
 * @param features values are Float, Double, Long, Boolean or String, as the feature's type
 *     requires; a missing feature has no entry
 */
public record ScoreRequest(
    String requestId,
    long eventTime,
    String merchantId,
    Map<String, Object> features,
    int attempt) {
  public ScoreRequest withAttempt(int newAttempt) {
    return new ScoreRequest(requestId, eventTime, merchantId, features, newAttempt);
  }
}
