package labeljoin.core.cluster;

import labeljoin.core.record.Policy;
import labeljoin.core.record.Threshold;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * The changes of {@link StateKeys#SCHEMA} that follow from model versions. The controller serves
 * them. Each does nothing if a later command of the operator has made it obsolete.
 */
public final class SchemaProtocol {
  /** Drops a feature that is retiring. */
  public record FinishRetirement(int featureIndex) {}

  /** Repeats the newest policy with another threshold. */
  public record SetThreshold(int policyNumber, Threshold threshold) {}

  /** Sets the policy, or clears it. */
  public record PolicyChange(@Nullable Policy policy) {}

  /**
   * The operator's own command, a {@link TimedCommand}. It replies once the policy is in effect.
   */
  public static final Endpoint<PolicyChange, Empty> SET_POLICY =
      new Endpoint<>("admin.set-policy", 1, PolicyChange.class, Empty.class, TrafficClass.CONTROL);

  public static final Endpoint<FinishRetirement, Empty> FINISH_RETIREMENT =
      new Endpoint<>(
          "schema.finish-retirement", 1, FinishRetirement.class, Empty.class, TrafficClass.CONTROL);

  public static final Endpoint<SetThreshold, Empty> SET_THRESHOLD =
      new Endpoint<>(
          "schema.set-threshold", 1, SetThreshold.class, Empty.class, TrafficClass.CONTROL);

  private SchemaProtocol() {}
}
