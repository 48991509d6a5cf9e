package labeljoin.learning.trainer.coordinator;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.SchemaProtocol;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.Threshold;
import labeljoin.core.runtime.Endpoint;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.ThresholdQuery;
import org.jspecify.annotations.Nullable;

/**
 * Gets the thresholds of a policy with a decline rate from the trainer, which has a sample of the
 * recent payments. Use it on the term's loop.
 */
final class DeclineThresholds {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long SCAN_TIMEOUT_MILLIS = 120_000;

  private final ControllerTerm term;
  private final ClusterState state;
  private final Supplier<@Nullable String> trainerNodeId;
  private boolean settingThreshold;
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
    return files == null
        ? CompletableFuture.completedFuture(Threshold.NONE)
        : callTrainer(
            TrainingProtocol.COMPUTE_THRESHOLD, new ThresholdQuery(policy, files), TIMEOUT_MILLIS);
  }

  /** See {@link TrainingProtocol#REVISE_THRESHOLD}. */
  CompletableFuture<Threshold> reviseThreshold(Policy policy, ModelFiles files) {
    return callTrainer(
        TrainingProtocol.REVISE_THRESHOLD, new ThresholdQuery(policy, files), SCAN_TIMEOUT_MILLIS);
  }

  private CompletableFuture<Threshold> callTrainer(
      Endpoint<ThresholdQuery, Threshold> endpoint, ThresholdQuery query, long timeoutMillis) {
    String nodeId = trainerNodeId.get();
    return nodeId == null
        ? CompletableFuture.failedFuture(
            ServiceException.unavailable("decline_rate needs a node with the trainer role"))
        : term.getContext()
            .getNetwork()
            .call(nodeId, endpoint, query, timeoutMillis, term.getLoop());
  }

  /** While it is true, the newest entry may be replaced, so no version may be committed for it. */
  boolean isSettingThreshold() {
    return settingThreshold;
  }

  /**
   * Gives {@code newest} a threshold after a round, if it has none. A pinned or held version has no
   * successor that would bring one. Call it between publications.
   */
  void setMissingThreshold(@Nullable PublishedVersion newest, long trainedCut) {
    if (newest == null || settingThreshold || trainedCut == lastAttemptCut) {
      return;
    }
    PolicySchedule.Entry entry = getNewestEntry();
    Policy policy = entry.resolvePolicy(newest.manifest().threshold());
    if (policy == null || !policy.hasDeclineRate() || policy.threshold() != Policy.NO_THRESHOLD) {
      return;
    }
    settingThreshold = true;
    lastAttemptCut = trainedCut;
    term.getLoop()
        .onComplete(
            findThreshold(policy, newest.files())
                .thenCompose(
                    threshold ->
                        threshold.equals(Threshold.NONE)
                            ? CompletableFuture.completedFuture(null)
                            : state.callController(
                                SchemaProtocol.SET_THRESHOLD,
                                new SchemaProtocol.SetThreshold(entry.number(), threshold),
                                TIMEOUT_MILLIS,
                                term.getLoop())),
            _ -> settingThreshold = false,
            _ -> settingThreshold = false);
  }
}
