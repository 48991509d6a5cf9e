package labeljoin.log.replica;

import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.LogProtocol.DiskPosition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the peers' positions in the identity directory. While the third member of a group is away,
 * this replica alone can expose the other one's snapshot, and that evidence must outlast the loss
 * of its own log. Use it on the log's loop.
 */
final class PeerPositionFile {
  private record StoredPositions(Map<String, DiskPosition> positionsByNode) {}

  private static final Logger LOG = LoggerFactory.getLogger(PeerPositionFile.class);
  private static final String PATH = Replica.PEER_POSITIONS_NAME;
  private static final Envelope ENVELOPE = new Envelope("LJPP", 1);

  private final Disk disk;
  private final ClusterState clusterState;
  private final EventLoop loop;
  private final EventLoop saveLoop;
  private final Map<String, DiskPosition> positionsByNode;
  private Map<String, DiskPosition> savedPositions;
  private boolean saving;

  /** Reads the file, which blocks on the disk. */
  PeerPositionFile(
      NodeContext context, ClusterState clusterState, EventLoop loop, EventLoop saveLoop) {
    this.disk = context.getIdentityDisk();
    this.clusterState = clusterState;
    this.loop = loop;
    this.saveLoop = saveLoop;
    savedPositions = loadPositions();
    positionsByNode = new TreeMap<>(savedPositions);
  }

  @Nullable DiskPosition findPosition(String nodeId) {
    return positionsByNode.get(nodeId);
  }

  void raisePosition(String nodeId, DiskPosition position) {
    positionsByNode.merge(nodeId, position, BinaryOperator.maxBy(DiskPosition.ORDER));
  }

  void removePositions(Collection<String> nodeIds) {
    positionsByNode.keySet().removeAll(nodeIds);
  }

  /** Call it periodically. A failed save is repeated by the next call. */
  void saveIfChanged() {
    if (saving
        || positionsByNode.equals(savedPositions)
        || clusterState.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      return;
    }
    saving = true;
    Map<String, DiskPosition> positions = new TreeMap<>(positionsByNode);
    saveLoop.execute(
        () -> {
          boolean isSaved = trySavePositions(positions);
          loop.execute(
              () -> {
                savedPositions = isSaved ? positions : savedPositions;
                saving = false;
              });
        });
  }

  /** Runs on the save loop. {@link RollbackDetector} warns of a directory that fails. */
  private boolean trySavePositions(Map<String, DiskPosition> positions) {
    try {
      disk.writeAtomically(PATH, ENVELOPE.encode(new StoredPositions(positions)));
      return true;
    } catch (UncheckedIOException e) {
      LOG.debug("cannot write {} in the identity directory: {}", PATH, e.getMessage());
      return false;
    }
  }

  private Map<String, DiskPosition> loadPositions() {
    try {
      return disk.exists(PATH)
          ? ENVELOPE.decode(disk.readAll(PATH), StoredPositions.class).positionsByNode()
          : Map.of();
    } catch (CorruptDataException e) {
      LOG.warn("ignoring {} in the identity directory: {}", PATH, e.getMessage());
      return Map.of();
    }
  }
}
