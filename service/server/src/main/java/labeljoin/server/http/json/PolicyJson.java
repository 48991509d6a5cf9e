package labeljoin.server.http.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.Schema;
import labeljoin.core.request.FieldNames;
import org.jspecify.annotations.Nullable;

/** Reads and writes a policy. */
public final class PolicyJson {
  private static final FieldNames FIELDS =
      new FieldNames(0, "threshold", "decline_rate", "explore", "explore_limit");
  private static final FieldNames LIMIT_FIELDS = new FieldNames(2, "feature", "value");

  private PolicyJson() {}

  /** A policy with a decline rate is returned without a threshold. */
  public static Policy readPolicy(JsonInput input, Schema schema) throws IOException {
    float threshold = Policy.NO_THRESHOLD;
    double declineRate = Double.NaN;
    float exploreShare = Policy.DEFAULT_EXPLORE_SHARE;
    Policy.ExploreLimit limit = null;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = FIELDS.markSeen(seenMask, name);
      switch (input.isNull() ? "" : name) {
        case "threshold" -> threshold = (float) readProbability(input, name);
        case "decline_rate" -> declineRate = readProbability(input, name);
        case "explore" -> exploreShare = (float) readProbability(input, name);
        case "explore_limit" -> limit = readLimit(input, schema);
        default -> input.skipValue();
      }
    }
    if (Double.isNaN(declineRate) == (threshold == Policy.NO_THRESHOLD)) {
      throw ServiceException.invalid("exactly one of threshold and decline_rate is required");
    }
    if (declineRate == 0 || declineRate >= 1 - exploreShare) {
      throw ServiceException.invalid(
          "decline_rate must be above 0 and below 1 - explore, but is " + declineRate);
    }
    return new Policy(threshold, Double.isNaN(declineRate) ? 0 : declineRate, exploreShare, limit);
  }

  /** Writes the member {@code policy}, for a version that has {@code threshold}. */
  public static void writePolicy(
      JsonGenerator json, Schema schema, PolicySchedule.@Nullable VersionThreshold threshold)
      throws IOException {
    PolicySchedule.Entry entry = schema.policies().getNewest();
    Policy policy = entry.resolvePolicy(threshold);
    if (policy == null) {
      json.writeNullField("policy");
      return;
    }
    json.writeObjectFieldStart("policy");
    JsonOutput.writeTime(json, "effective_from", entry.effectiveFrom());
    writeThreshold(json, policy.threshold());
    JsonOutput.writeOptionalNumber(
        json, "decline_rate", policy.hasDeclineRate() ? policy.declineRate() : Double.NaN);
    json.writeNumberField("explore", policy.exploreShare());
    Policy.ExploreLimit limit = policy.exploreLimit();
    if (limit == null) {
      json.writeNullField("explore_limit");
    } else {
      json.writeObjectFieldStart("explore_limit");
      json.writeStringField("feature", schema.features().get(limit.featureIndex()).name());
      json.writeNumberField("value", limit.maxValue());
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  static void writeThreshold(JsonGenerator json, float threshold) throws IOException {
    if (threshold == Policy.NO_THRESHOLD) {
      json.writeNullField("threshold");
    } else {
      json.writeNumberField("threshold", threshold);
    }
  }

  private static double readProbability(JsonInput input, String field) throws IOException {
    double value = input.readFloat64(field);
    if (value < 0 || value > 1) {
      throw ServiceException.invalid(field + " must be from 0 to 1, but is " + value);
    }
    // Maps -0.0 to 0.0, since a decision's sign bit has a meaning.
    return Math.abs(value);
  }

  private static Policy.ExploreLimit readLimit(JsonInput input, Schema schema) throws IOException {
    input.checkObject("explore_limit");
    String featureName = "";
    double maxValue = 0;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = LIMIT_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "feature" -> featureName = input.readString("explore_limit.feature");
        case "value" -> maxValue = input.readFloat64("explore_limit.value");
        default -> input.skipValue();
      }
    }
    LIMIT_FIELDS.checkRequired(seenMask);
    int index = schema.features().stream().map(Schema.Feature::name).toList().indexOf(featureName);
    FeatureType type = index < 0 ? null : schema.features().get(index).type();
    if (type == null || type == FeatureType.STRING || type == FeatureType.BOOL) {
      throw ServiceException.invalid(
          "explore_limit.feature must name a numeric feature, but is "
              + ServiceException.quoteName(featureName));
    }
    return new Policy.ExploreLimit(index, maxValue);
  }
}
