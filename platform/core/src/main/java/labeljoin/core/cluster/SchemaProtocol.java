package labeljoin.core.cluster;

import labeljoin.core.record.Threshold;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;

/**
 * The changes of {@link StateKeys#SCHEMA} that follow from model versions. The controller serves
 * them. Each does nothing if a later command of the operator has made it obsolete.
 */
public final class SchemaProtocol {
  /** Drops a feature that is retiring. */
  public record FinishRetirement(int featureIndex) {}

  /** Repeats the newest policy with another threshold. */
  public record SetThreshold(int policyNumber, Threshold threshold) {}

  public static final Endpoint<FinishRetirement, Empty> FINISH_RETIREMENT =
      new Endpoint<>(
          "schema.finish-retirement", 1, FinishRetirement.class, Empty.class, TrafficClass.CONTROL);

  public static final Endpoint<SetThreshold, Empty> SET_THRESHOLD =
      new Endpoint<>(
          "schema.set-threshold", 1, SetThreshold.class, Empty.class, TrafficClass.CONTROL);

  private SchemaProtocol() {}
}
