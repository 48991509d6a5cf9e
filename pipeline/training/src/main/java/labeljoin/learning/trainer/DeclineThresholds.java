package labeljoin.learning.trainer;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.SchemaProtocol;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.Threshold;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.trainer.TrainingProtocol.ThresholdQuery;
import org.jspecify.annotations.Nullable;

/**
 * Gets the thresholds of a policy with a decline rate from the trainer, which has a sample of the
 * recent payments. Use it on the term's loop.
 */
final class DeclineThresholds {
  private static final long TIMEOUT_MILLIS = 10_000;

  /** Each is an entry of the schema for the retention. */
  private static final int RENEWALS_PER_RETENTION = 512;

  private final ControllerTerm term;
  private final ClusterState state;
  private final Supplier<@Nullable String> trainerNodeId;
  private boolean renewing;
  private long lastAttemptCut;

  DeclineThresholds(
      ControllerTerm term, ClusterState state, Supplier<@Nullable String> trainerNodeId) {
    this.term = term;
    this.state = state;
    this.trainerNodeId = trainerNodeId;
  }

  /** Returns the entry for which the next version needs a threshold, if its policy has a rate. */
  PolicySchedule.Entry getNewestEntry() {
    return Objects.requireNonNull(term.get(StateKeys.SCHEMA)).policies().getNewest();
  }

  /** Version 0, which has no files, gives every payment the same score, and so declines none. */
  CompletableFuture<Threshold> findThreshold(Policy policy, @Nullable ModelFiles files) {
    if (files == null) {
      return CompletableFuture.completedFuture(Threshold.NONE);
    }
    String nodeId = trainerNodeId.get();
    return nodeId == null
        ? CompletableFuture.failedFuture(
            ServiceException.unavailable("decline_rate needs a node with the trainer role"))
        : term.getContext()
            .getNetwork()
            .call(
                nodeId,
                TrainingProtocol.COMPUTE_THRESHOLD,
                new ThresholdQuery(policy, files),
                TIMEOUT_MILLIS,
                term.getLoop());
  }

  /** While it is true, the newest entry may be replaced, so no version may be committed for it. */
  boolean isRenewing() {
    return renewing;
  }

  /**
   * Gives {@code newest} another threshold after a round, if it has none or an old one. A pinned or
   * held version has no successor that would follow the traffic. Call it between publications.
   */
  void renewThreshold(@Nullable PublishedVersion newest, long trainedCut) {
    if (newest == null || renewing || trainedCut == lastAttemptCut) {
      return;
    }
    PolicySchedule.Entry entry = getNewestEntry();
    Policy policy = entry.resolvePolicy(newest.manifest().threshold());
    long ageMillis =
        term.getEventTime() - Math.max(entry.effectiveFrom(), newest.getEffectiveFrom());
    long maxAgeMillis = PipelineConfig.getCurrent(term).retentionMillis() / RENEWALS_PER_RETENTION;
    if (policy == null
        || !policy.hasDeclineRate()
        || (policy.threshold() != Policy.NO_THRESHOLD && ageMillis < maxAgeMillis)) {
      return;
    }
    renewing = true;
    lastAttemptCut = trainedCut;
    term.getLoop()
        .onComplete(
            findThreshold(policy, newest.files())
                .thenCompose(
                    threshold ->
                        threshold.equals(Threshold.NONE)
                                || policy.withThreshold(threshold).equals(policy)
                            ? CompletableFuture.completedFuture(null)
                            : state.callController(
                                SchemaProtocol.SET_THRESHOLD,
                                new SchemaProtocol.SetThreshold(entry.number(), threshold),
                                TIMEOUT_MILLIS,
                                term.getLoop())),
            _ -> renewing = false,
            _ -> renewing = false);
  }
}
