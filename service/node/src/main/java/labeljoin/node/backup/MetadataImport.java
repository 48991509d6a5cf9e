package labeljoin.node.backup;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.placement.SlotMover;
import labeljoin.control.admin.ProtocolRegistry;
import labeljoin.control.admin.SchemaRegistry;
import labeljoin.control.admin.TokenRegistry;
import labeljoin.control.agent.StoredHistory;
import labeljoin.control.cut.CutStore;
import labeljoin.control.membership.MemberRegistry;
import labeljoin.control.source.SourceStorage;
import labeljoin.control.term.ElectionResult;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.learning.trainer.coordinator.TrainingRestore;
import labeljoin.log.collector.CollectorMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the metadata store of a restored cluster from the {@link ClusterSnapshot} in a
 * coordinator's identity directory.
 *
 * <p>Nothing says which cut and version numbers were used after the backup, by the source cluster
 * or by an earlier restore. So the new ones follow from the wall time since the first {@code init},
 * at rates that no cluster reaches.
 */
public final class MetadataImport {
  public static final String SNAPSHOT_FILE = "restore-snapshot";

  /**
   * It keeps version numbers below 2^31, and cut numbers below 2^40, which the join's keys hold.
   */
  public static final Duration MAX_CLUSTER_AGE = Duration.ofDays(16 * 365);

  /** It is written last, so an interrupted import is repeated whole. */
  private static final String COMPLETION_KEY = "restore.complete";

  private static final List<String> OMITTED_KEY_PREFIXES =
      List.of(
          COMPLETION_KEY,
          ElectionResult.EPOCH_KEY,
          StoredHistory.KEY_PREFIX,
          MemberRegistry.KEY_PREFIX,
          TokenRegistry.KEY,
          SlotMover.KEY,
          CollectorMetadata.KEY_PREFIX);

  /** Rounds of the cut loop are at least 2 ms apart. */
  private static final long MILLIS_PER_CUT = 1;

  /** Training rounds are at least 900 ms apart. */
  private static final long MILLIS_PER_VERSION = 250;

  private static final Logger LOG = LoggerFactory.getLogger(MetadataImport.class);

  private MetadataImport() {}

  /**
   * Returns what a backup keeps of {@code values}. The connectors' positions are those of {@code
   * earlierSourceValues}.
   */
  static Map<String, byte[]> selectValues(
      Map<String, byte[]> values, Map<String, byte[]> earlierSourceValues) {
    Map<String, byte[]> selected = new TreeMap<>(values);
    selected
        .keySet()
        .removeIf(
            key ->
                SourceStorage.isProgressKey(key)
                    || OMITTED_KEY_PREFIXES.stream().anyMatch(key::startsWith));
    earlierSourceValues.forEach(
        (key, value) -> {
          if (SourceStorage.isProgressKey(key)) {
            selected.put(key, value);
          }
        });
    return selected;
  }

  /** Completes once the metadata is there. It runs before any module of {@code term} reads. */
  public static CompletableFuture<?> importIfRestored(ControllerTerm term) {
    RestorePoint point = term.getContext().getCluster().restorePoint();
    return point == null
        ? CompletableFuture.completedFuture(true)
        : term.read(COMPLETION_KEY)
            .thenCompose(
                values ->
                    values.isEmpty()
                        ? writeValues(term, point).thenApply(_ -> true)
                        : CompletableFuture.completedFuture(true));
  }

  /**
   * Skips the cut and version numbers that may have been used since a copy of the data directories
   * was made.
   */
  public static CompletableFuture<?> skipCutsOfCopy(ControllerTerm term) {
    NodeContext context = term.getContext();
    long clusterAgeMillis =
        context.getClock().getWallMillis() - context.getCluster().clockAnchorWallMillis();
    long boundedAgeMillis = Math.clamp(clusterAgeMillis, 0, MAX_CLUSTER_AGE.toMillis());
    return CutStore.skipCutsBefore(term, boundedAgeMillis / MILLIS_PER_CUT)
        .thenCompose(
            _ ->
                TrainingRestore.skipVersions(
                    term, Math.toIntExact(boundedAgeMillis / MILLIS_PER_VERSION)));
  }

  private static CompletableFuture<?> writeValues(ControllerTerm term, RestorePoint point) {
    NodeContext context = term.getContext();
    ClusterSpec cluster = context.getCluster();
    ClusterSnapshot snapshot =
        ClusterSnapshot.decode(context.getIdentityDisk().readAll(SNAPSHOT_FILE));
    long nowMillis = Math.max(point.wallMillis(), context.getClock().getWallMillis());
    long clusterAgeMillis = nowMillis - cluster.clockAnchorWallMillis();
    // These bounds are higher only if an earlier restore ran with a clock that was ahead.
    long backupAgeMillis = Math.max(0, nowMillis - snapshot.wallMillis());
    long nextCut =
        Math.max(
            clusterAgeMillis / MILLIS_PER_CUT,
            snapshot.cut() + 2 + backupAgeMillis / MILLIS_PER_CUT);
    long highestVersion =
        Math.max(
            clusterAgeMillis / MILLIS_PER_VERSION,
            snapshot.modelVersion() + backupAgeMillis / MILLIS_PER_VERSION);
    if (clusterAgeMillis > MAX_CLUSTER_AGE.toMillis()) {
      throw ServiceException.unavailable(
          "the clock of node "
              + context.getSelf().id()
              + " is too far ahead to number the restored cluster's cuts");
    }
    Map<String, byte[]> values = new TreeMap<>(snapshot.metadata());
    CutStore.skipCuts(values, context, snapshot.cut(), nextCut);
    TrainingRestore.skipVersions(values, Math.toIntExact(highestVersion));
    // An earlier version cannot suspend expiry until the sources are resumed.
    ProtocolRegistry.raiseRestoredVersion(values);
    SourceStorage.requireResend(values, SchemaRegistry.decodeConfig(cluster.config(), values));
    JoinBackup.restorePartitions(values, snapshot.partitions(), cluster.initialNodes());
    LOG.info("restoring the metadata of cut {}; the next cut is {}", snapshot.cut(), nextCut);
    // Writes are committed in order, and a failed one ends the term.
    values.forEach((key, value) -> term.write(Map.of(key, value), Set.of()));
    return term.write(Map.of(COMPLETION_KEY, new byte[] {1}), Set.of());
  }
}
