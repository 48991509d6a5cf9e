package labeljoin.storage;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.PositionFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether a coordinator may lack archive files whose write it acknowledged. The key of the
 * last such file is in the identity directory, where it exposes an empty or older data directory.
 * That directory may have gone back too, so the runtime store has the same position. A coordinator
 * without it, as after a reboot, is unverified until every peer's files are copied, or until {@code
 * nodes confirm}. Not thread-safe, and its calls block on the disk.
 */
final class ArchiveLossTracker {
  private static final String PATH = "archive-position";
  private static final Envelope ENVELOPE = new Envelope("LJAP", 1);
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveLossTracker.class);

  /** {@code lastKey} is empty before the first write. */
  private record Position(long sequence, String lastKey, boolean suspect) {}

  private final NodeContext context;
  private final ArchiveIndex index;
  private final PositionFile<Position> file;

  /** The files that this process found damaged or unreadable. */
  private final Set<String> lostKeys = new HashSet<>();

  /** The coordinators whose files have not all been copied since the last loss. */
  private final Set<String> pendingPeerIds = new HashSet<>();

  private String lastKey = "";
  private boolean hasUnknownLoss;
  private boolean isVerified;
  private long lossCount;

  ArchiveLossTracker(NodeContext context, ArchiveIndex index) {
    this.context = context;
    this.index = index;
    file = openFile(context.getIdentityDisk());
  }

  static void resetPosition(Disk identityDisk, boolean isIntact) {
    PositionFile.clearFile(identityDisk, PATH);
    openFile(identityDisk).save(new Position(1, "", !isIntact));
  }

  private static PositionFile<Position> openFile(Disk identityDisk) {
    return new PositionFile<>(
        identityDisk, PATH, ENVELOPE, Position.class, Comparator.comparingLong(Position::sequence));
  }

  /** Compares the position with the index. Call it once the index is loaded. */
  void checkPosition() {
    Position current = context.getRuntimeStore().readValue(PATH, Position.class);
    isVerified = current != null || context.isFirstStart();
    Position saved = current == null ? file.getSaved() : current;
    if (context.isFirstStart()) {
      hasUnknownLoss = false;
    } else if (saved == null) {
      // Releases up to 0.3.0 wrote files and no position.
      hasUnknownLoss = index.getFileCount() == 0;
    } else {
      lastKey = saved.lastKey();
      hasUnknownLoss = saved.suspect() || (!lastKey.isEmpty() && lacksFile(lastKey));
    }
    requireAllPeers();
    savePosition();
  }

  boolean mayLackFiles() {
    return !isVerified || isSuspect();
  }

  /** Applies an operator's statement that the disk has not gone back. It ends no suspicion. */
  void confirmDisk() {
    isVerified = true;
    savePosition();
  }

  private boolean isSuspect() {
    lostKeys.removeIf(key -> !lacksFile(key));
    return hasUnknownLoss || !lostKeys.isEmpty();
  }

  long getLossCount() {
    return lossCount;
  }

  /**
   * Call it once the file of {@code key} is durable, before any acknowledgement. It throws if the
   * position cannot be saved.
   */
  void recordWrite(String key) {
    if (!index.isDeleted(key)) {
      lastKey = key;
      if (!savePosition()) {
        throw ServiceException.unavailable(
            "node %s cannot write %s in its identity directory"
                .formatted(context.getSelf().id(), PATH));
      }
    }
  }

  void recordLoss(String key) {
    lostKeys.add(key);
    lossCount++;
    requireAllPeers();
    savePosition();
  }

  /**
   * Records that every file of {@code peerId} has been copied.
   *
   * @param startLossCount the result of {@link #getLossCount} before the comparison began
   */
  void recordRefill(String peerId, long startLossCount) {
    if (startLossCount == lossCount && pendingPeerIds.remove(peerId) && pendingPeerIds.isEmpty()) {
      hasUnknownLoss = false;
      isVerified = true;
      lostKeys.clear();
      if (!lastKey.isEmpty() && lacksFile(lastKey)) {
        lastKey = "";
      }
    }
    savePosition();
  }

  private void requireAllPeers() {
    context
        .getCluster()
        .getInitialNodes(Role.COORDINATOR)
        .forEach(node -> pendingPeerIds.add(node.id()));
    pendingPeerIds.remove(context.getSelf().id());
  }

  private boolean lacksFile(String key) {
    return index.findFile(key) == null && !index.isDeleted(key);
  }

  /** Returns false after a failure. The next call saves again. */
  private boolean savePosition() {
    Position saved = file.getSaved();
    long sequence = saved == null ? 0 : saved.sequence();
    Position position = new Position(sequence, lastKey, isSuspect());
    if (isVerified) {
      context.getRuntimeStore().writeValue(PATH, position);
    }
    if (!position.equals(saved)) {
      try {
        file.save(new Position(sequence + 1, lastKey, isSuspect()));
      } catch (UncheckedIOException e) {
        LOGGER.debug("cannot write {} in the identity directory: {}", PATH, e.getMessage());
        return false;
      }
    }
    return true;
  }
}
