package labeljoin.join.checkpoint;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;

/** The snapshots that this joiner keeps for the running backup. Thread-safe. */
public final class BackupSnapshots {
  private final ClusterState state;
  private final List<PartitionSnapshot> snapshots = new CopyOnWriteArrayList<>();

  public BackupSnapshots(ClusterState state) {
    this.state = state;
  }

  public void startServing(Network network, EventLoop loop) {
    network.serve(
        JoinBackup.LIST_SNAPSHOTS,
        loop,
        (_, _) -> CompletableFuture.completedFuture(new JoinBackup.Snapshots(listSnapshots())));
  }

  public void addSnapshot(PartitionSnapshot snapshot) {
    snapshots.add(snapshot);
  }

  /**
   * Returns {@code storeNames}, which must have been listed before this call, and the snapshots'
   * files.
   */
  public Set<String> addFileNames(Set<String> storeNames) {
    Set<String> names = new HashSet<>(storeNames);
    listSnapshots()
        .forEach(snapshot -> snapshot.listLocalFiles().forEach(file -> names.add(file.name())));
    return names;
  }

  private List<PartitionSnapshot> listSnapshots() {
    snapshots.removeIf(snapshot -> snapshot.cut() != JoinBackup.getBackupCut(state));
    return List.copyOf(snapshots);
  }
}
