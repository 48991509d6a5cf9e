package labeljoin.join.checkpoint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.UploadOrigin;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.HashRange;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/** The join's part in a backup and a restore. */
public final class JoinBackup {
  public static final String DIRECTORY = CheckpointReplica.DIRECTORY;

  /**
   * The cut of the running backup, or 0. It is published before that cut exists. Every owner then
   * writes a {@link PartitionSnapshot} at it, and neither those files nor their objects in the
   * bucket are deleted until it changes.
   */
  public static final StateKey<Long> BACKUP_CUT =
      new StateKey<>("backup-cut", Long.class, false).withReceiverRoles(Role.JOINER);

  /** A joiner's snapshots. They may overlap with another's, after a failover or a split. */
  public record Snapshots(List<PartitionSnapshot> snapshots) {}

  public static final Endpoint<Endpoint.Empty, Snapshots> LIST_SNAPSHOTS =
      new Endpoint<>(
          "join.list-snapshots",
          1,
          Endpoint.Empty.class,
          Snapshots.class,
          Endpoint.TrafficClass.BULK);

  private JoinBackup() {}

  public static long getBackupCut(ClusterState state) {
    return Objects.requireNonNullElse(state.get(BACKUP_CUT), 0L);
  }

  /**
   * Returns snapshots at {@code cut} that cover each slot once, in order, or null if there are
   * none.
   */
  public static @Nullable List<PartitionSnapshot> selectSnapshots(
      List<PartitionSnapshot> candidates, long cut) {
    Map<Integer, PartitionSnapshot> widestByStartSlot = new HashMap<>();
    for (PartitionSnapshot candidate : candidates) {
      if (candidate.cut() == cut) {
        widestByStartSlot.merge(
            candidate.startSlot(),
            candidate,
            (first, second) -> first.endSlot() >= second.endSlot() ? first : second);
      }
    }
    List<PartitionSnapshot> selected = new ArrayList<>();
    for (int slot = 0; slot < HashRange.SLOT_COUNT; slot = selected.getLast().endSlot()) {
      PartitionSnapshot next = widestByStartSlot.get(slot);
      if (next == null) {
        return null;
      }
      selected.add(next);
    }
    return selected;
  }

  /**
   * Returns, by each snapshot's start slot, the joiners that keep that slot's committed checkpoint.
   */
  public static Map<Integer, List<String>> listReplicaIds(
      Map<String, byte[]> metadata, List<PartitionSnapshot> snapshots) {
    NavigableMap<Integer, List<String>> nodeIdsBySlot = new TreeMap<>(Map.of(0, List.of()));
    JoinMetadata.decodeRecords(metadata)
        .forEach(record -> nodeIdsBySlot.put(record.range().startSlot(), record.listNodeIds()));
    return snapshots.stream()
        .collect(
            Collectors.toMap(
                PartitionSnapshot::startSlot,
                snapshot -> nodeIdsBySlot.floorEntry(snapshot.startSlot()).getValue()));
  }

  public static @Nullable ColdStorage findColdStorage(Map<String, byte[]> metadata) {
    return JoinMetadata.findColdStorage(metadata);
  }

  /**
   * Returns the joiners that hold a restored partition, one for each of up to three zones, the
   * owner first.
   */
  public static List<String> chooseReplicas(List<NodeSpec> nodes, int partitionIndex) {
    Map<String, List<String>> joinerIdsByZone = new TreeMap<>();
    nodes.stream()
        .filter(node -> node.hasRole(Role.JOINER))
        .forEach(
            node ->
                joinerIdsByZone
                    .computeIfAbsent(node.zone(), _ -> new ArrayList<>())
                    .add(node.id()));
    List<List<String>> zones = List.copyOf(joinerIdsByZone.values());
    return IntStream.range(0, Math.min(3, zones.size()))
        .mapToObj(offset -> zones.get((partitionIndex + offset) % zones.size()))
        .map(joinerIds -> joinerIds.get(partitionIndex / zones.size() % joinerIds.size()))
        .toList();
  }

  /**
   * Replaces the partitions and the progress in {@code metadata} by those of {@code snapshots}, on
   * {@code nodes}.
   */
  public static void restorePartitions(
      Map<String, byte[]> metadata, List<PartitionSnapshot> snapshots, List<NodeSpec> nodes) {
    List<PartitionRecord> records = new ArrayList<>();
    for (PartitionSnapshot snapshot : snapshots) {
      // The metadata may be older than the snapshot.
      snapshot.coldFiles().stream()
          .map(file -> Objects.requireNonNull(ColdFileId.parseKey(file.keyPrefix() + 0)))
          .map(UploadOrigin::parseId)
          .filter(Objects::nonNull)
          .forEach(origin -> origin.addTo(metadata));
      List<String> replicaIds = chooseReplicas(nodes, records.size());
      records.add(
          new PartitionRecord(
              new HashRange(snapshot.startSlot(), snapshot.endSlot()),
              replicaIds.getFirst(),
              1,
              replicaIds.getFirst(),
              replicaIds,
              List.of(),
              new CheckpointPointer(
                  snapshot.cut(),
                  snapshot.cutHash(),
                  snapshot.catalog(),
                  snapshot.files().stream().mapToLong(FileRef::size).sum(),
                  snapshot.coldFiles().stream().mapToLong(file -> file.content().size()).sum())));
    }
    long cut = snapshots.getFirst().cut();
    JoinMetadata.replacePartitions(
        metadata,
        records,
        new JoinProgress(
            cut,
            cut,
            snapshots.stream().mapToLong(PartitionSnapshot::heldLabelCount).sum(),
            snapshots.stream().mapToLong(PartitionSnapshot::predictionCount).sum(),
            records.stream().mapToLong(record -> record.checkpoint().byteCount()).sum()));
  }
}
