package labeljoin.join.partition;

import java.util.List;
import java.util.Objects;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * The one exchange between a joiner and the {@code JoinCoordinator}. Both messages state the
 * sender's whole view, so a lost one is replaced by the next, and a new controller learns
 * everything from one report per joiner.
 */
public final class JoinerProtocol {
  public static final Endpoint<Report, Instructions> REPORT =
      new Endpoint<>(
          "join.report", 1, Report.class, Instructions.class, Endpoint.TrafficClass.CONTROL);

  /** The outcome of a joiner's last few probes of the bucket. */
  public enum BucketAccess {
    UNKNOWN,
    WORKING,
    FAILING
  }

  /**
   * A joiner's state.
   *
   * @param controllerEpoch the epoch of the last instructions; 0 before the first
   * @param sessionId that of the last instructions
   * @param sequence orders the reports of one {@code incarnation}
   * @param heldCatalogs the checkpoints of the last instructions whose files are all durable here
   * @param incompleteCatalogs those that are known to lack a file here
   * @param problem why this node should own nothing, or null
   * @param blockedStreamId a log stream that no holder delivers, or null
   * @param usableBytes the free space of its disk
   */
  public record Report(
      long controllerEpoch,
      long sessionId,
      long incarnation,
      long sequence,
      List<String> heldCatalogs,
      List<String> incompleteCatalogs,
      List<OwnerReport> ownedPartitions,
      @Nullable String problem,
      @Nullable String blockedStreamId,
      BucketAccess bucketAccess,
      long usableBytes) {}

  /**
   * The state of an open store.
   *
   * @param heldLabelCounts at the last few cuts, ending with {@code appliedCut}
   * @param newestCheckpoint the last one that the store wrote or opened. If it is ahead of the
   *     committed one, it is a proposal
   * @param parentCatalogName the checkpoint that the store wrote or opened before that one
   */
  public record OwnerReport(
      HashRange range,
      long epoch,
      long appliedCut,
      long[] heldLabelCounts,
      long predictionCount,
      CheckpointPointer newestCheckpoint,
      @Nullable String parentCatalogName) {
    /**
     * Returns whether the newest checkpoint may be committed after {@code committed}. {@code
     * ColdReferences} relies on this.
     */
    public boolean isSuccessorOf(CheckpointPointer committed) {
      return newestCheckpoint.cut() > committed.cut()
          && Objects.equals(parentCatalogName, committed.getCatalogName());
    }

    public long getHeldLabelCount(long cut) {
      return heldLabelCounts[
          Math.clamp(
              heldLabelCounts.length - 1 - (appliedCut - cut), 0, heldLabelCounts.length - 1)];
    }
  }

  /**
   * All that a joiner must hold and run. It may delete any other file.
   *
   * @param uploadOrigin null without cold storage
   */
  public record Instructions(
      long controllerEpoch,
      long sessionId,
      List<Assignment> assignments,
      @Nullable ColdStorage coldStorage,
      @Nullable UploadOrigin uploadOrigin) {}

  /**
   * A partition of which the joiner keeps a copy.
   *
   * @param proposal the checkpoint that will be committed once two zones hold it
   * @param nodeIds the nodes that keep a copy, the owner first
   */
  public record Assignment(
      HashRange range,
      long epoch,
      List<String> nodeIds,
      CheckpointPointer checkpoint,
      @Nullable CheckpointPointer proposal) {
    public String getOwnerId() {
      return nodeIds.getFirst();
    }
  }

  private JoinerProtocol() {}
}
