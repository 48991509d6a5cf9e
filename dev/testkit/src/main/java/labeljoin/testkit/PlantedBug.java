package labeljoin.testkit;

import java.io.Serializable;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Bugs that the simulator's invariants must detect. Each is a patch to one source file, which is
 * compiled for the test, so that the product holds no trace of it. If the patched text has changed,
 * the test fails, and the patch must follow.
 */
public enum PlantedBug {
  REPLY_BEFORE_FSYNC(
      "pipeline/log/src/main/java/labeljoin/log/replica/Replica.java",
      Map.of(
          "return durable.thenApply(_ -> acknowledgeStream(last.streamId(), last.groupId()));",
          "return CompletableFuture.completedFuture(new AppendReply(last.getEndOffset()));")),
  NO_BARRIER(
      "pipeline/log/src/main/java/labeljoin/log/LogCoordinator.java",
      Map.of(
          "gate.copyReleased()", "gate.getSeen().clone()",
          "Math.min(barrierRound, gate.getReleasedRound())", "round")),
  TRUST_WIPED_REPLICA(
      "pipeline/log/src/main/java/labeljoin/log/replica/RecoveryTracker.java",
      Map.of(
          "boolean isUpToDate(long groupId) {",
          "boolean isUpToDate(long groupId) { if (true) return true;")),
  IGNORE_LOST_SEAL(
      "pipeline/log/src/main/java/labeljoin/log/replica/SealGuard.java",
      Map.of(
          "boolean knowsSeal(long groupId) {",
          "boolean knowsSeal(long groupId) { if (true) return true;")),
  STALE_CHECKPOINT_OWNER(
      "pipeline/join/src/main/java/labeljoin/join/coordinator/CoordinatorTerm.java",
      Map.of(
          "if (record.ownerId().equals(nodeId)) {",
          """
          if (!record.ownerId().equals(nodeId) && owned.isPresent() && !partition.writing) {
            commitRecords(List.of(record.withCheckpoint(owned.get().newestCheckpoint())));
          } else if (record.ownerId().equals(nodeId)) {""")),
  REPEATED_TRAINING_ROUND(
      "pipeline/training/src/main/java/labeljoin/learning/trainer/TrainerSession.java",
      Map.of(
          ".thenCompose(_ -> finishRecovery(",
          """
          .thenCompose(_ -> lastReplayedRound == null
              ? CompletableFuture.completedFuture(null)
              : runner.runRound(lastReplayedRound.round()))
          .thenCompose(_ -> finishRecovery(""")),
  IGNORE_COVERED_POSITION(
      "pipeline/aggregates/src/main/java/labeljoin/aggregates/copy/AggregateProtocol.java",
      Map.of("&& position >= required.position", "")),
  EARLY_COVERED_POSITION(
      "pipeline/aggregates/src/main/java/labeljoin/aggregates/copy/PeerLink.java",
      Map.of("position = reply.position();", "coveredPosition = position = reply.position();"));

  /** A lambda that captures serializable values alone, and returns a type of the JDK. */
  public interface Task<T> extends Supplier<T>, Serializable {}

  private final String sourceFile;

  @SuppressWarnings("ImmutableEnumChecker") // Map.of
  private final Map<String, String> replacements;

  PlantedBug(String sourceFile, Map<String, String> replacements) {
    this.sourceFile = sourceFile;
    this.replacements = replacements;
  }

  /** Runs {@code task} on a copy of the project's classes that has this bug. */
  public <T> T call(Task<T> task) {
    return new PatchedClassLoader(sourceFile, replacements).copyTask(task).get();
  }
}
