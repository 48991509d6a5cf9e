package labeljoin.workload.api;

import java.util.Map;

/**
 * A logged prediction record. A missing derived feature has no entry; the others are Float, Double
 * or Long.
 */
public record ServedRecord(
    ScoreRequest request, ScoreReply reply, Map<String, Number> derivedFeatures) {}
