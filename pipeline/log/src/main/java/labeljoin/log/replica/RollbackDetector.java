package labeljoin.log.replica;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import labeljoin.core.storage.PositionFile;
import labeljoin.log.protocol.LogProtocol.DiskPosition;
import labeljoin.log.wal.WalFileId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers this replica's own position outside the data directory. That exposes an older disk even
 * while the only peer that saw the newer one is unreachable. Use it on the log's loop.
 *
 * <ul>
 *   <li>The {@link RuntimeStore} gets the end of each commit before its acknowledgements, without a
 *       sync. Until a reboot, it exposes every older disk.
 *   <li>The identity directory gets the position in the background. After a reboot, it exposes most
 *       older disks, but proves no disk current.
 * </ul>
 *
 * <p>The runtime store also has the version of the groups that {@link SealGuard} requires.
 */
final class RollbackDetector {
  /**
   * The value in the runtime store.
   *
   * @param positions a current disk reaches each of them; empty before the first commit
   * @param verifiedGroupIds the groups in which such a disk holds all that it has acknowledged
   * @param groupsVersion groups of this version have every seal that the replica has reported since
   *     the boot, and those of the verified groups; null if release 0.4.0 wrote the value
   * @param groupsConfirmed whether such groups have every seal from before the boot too
   */
  private record BootState(
      List<DiskPosition> positions,
      List<Long> verifiedGroupIds,
      @Nullable Long groupsVersion,
      boolean groupsConfirmed) {}

  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);
  private static final String NAME = Replica.POSITION_NAME;
  private static final Envelope ENVELOPE = new Envelope("LJLP", 1);
  private static final long SAVE_INTERVAL_MILLIS = 250;

  private final Clock clock;
  private final EventLoop loop;
  private final EventLoop saveLoop;
  private final RuntimeStore runtimeStore;
  private final PositionFile<DiskPosition> file;
  private final List<DiskPosition> rememberedPositions;

  // The commit loop uses these six too, under this object's lock.
  private List<DiskPosition> uncheckedPositions;
  private @Nullable DiskPosition newestPosition;
  private List<Long> verifiedGroupIds;
  private long generation;
  private long groupsVersion;
  private boolean groupsConfirmed;

  /** Whether no earlier process of this node has acknowledged a commit. */
  private final boolean startsWithoutCommit;

  private long nextSaveMillis;
  private boolean saving;
  private boolean failing;

  /** Reads the file, which blocks on the disk. */
  RollbackDetector(
      NodeContext context, EventLoop loop, EventLoop saveLoop, StateStore.State saved) {
    this.clock = context.getClock();
    this.loop = loop;
    this.saveLoop = saveLoop;
    this.runtimeStore = context.getRuntimeStore();
    this.file =
        new PositionFile<>(
            context.getIdentityDisk(), NAME, ENVELOPE, DiskPosition.class, DiskPosition.ORDER);
    BootState stored =
        context.isFirstStart() ? null : runtimeStore.readValue(NAME, BootState.class);
    BootState inherited =
        Objects.requireNonNullElse(
            stored, new BootState(List.of(), List.of(), 0L, context.isFirstStart()));
    this.startsWithoutCommit =
        context.isFirstStart() || (stored != null && stored.positions().isEmpty());
    this.uncheckedPositions = inherited.positions();
    this.verifiedGroupIds = inherited.verifiedGroupIds();
    this.rememberedPositions = appendPosition(uncheckedPositions, file.getSaved());
    this.generation = saved.diskGeneration();
    // A value without a version vouches for the groups of any disk that has a state file.
    this.groupsVersion =
        Objects.requireNonNullElse(
            inherited.groupsVersion(), saved.trustedGroupIds().isEmpty() ? Long.MAX_VALUE : 0);
    this.groupsConfirmed = inherited.groupsConfirmed();
    this.nextSaveMillis = clock.getMonotonicMillis();
  }

  /** Returns the positions that earlier processes have reached. */
  List<DiskPosition> getRememberedPositions() {
    return rememberedPositions;
  }

  /** Returns the last value of {@link #setVerifiedGroupIds} since the machine has booted. */
  synchronized List<Long> getVerifiedGroupIds() {
    return verifiedGroupIds;
  }

  synchronized void setVerifiedGroupIds(List<Long> groupIds) {
    if (!groupIds.equals(verifiedGroupIds)) {
      verifiedGroupIds = groupIds;
      writeBootState();
    }
  }

  synchronized long getGroupsVersion() {
    return groupsVersion;
  }

  synchronized boolean areGroupsConfirmed() {
    return groupsConfirmed;
  }

  synchronized void raiseGroupsVersion(long version) {
    if (version > groupsVersion) {
      groupsVersion = version;
      writeBootState();
    }
  }

  /** Records that a controller's groups are no newer than {@code version}. */
  synchronized void confirmGroupsVersion(long version) {
    groupsVersion = version;
    groupsConfirmed = true;
    writeBootState();
  }

  /**
   * Replaces the remembered positions by {@code position}. Call it periodically, once the verdict
   * on them is durable.
   */
  void offerPosition(DiskPosition position) {
    synchronized (this) {
      generation = position.generation();
      uncheckedPositions = List.of();
      raisePosition(position);
    }
    if (saving || clock.getMonotonicMillis() < nextSaveMillis) {
      return;
    }
    saving = true;
    nextSaveMillis = clock.getMonotonicMillis() + SAVE_INTERVAL_MILLIS;
    saveLoop.execute(
        () -> {
          trySavePosition(position);
          loop.execute(() -> saving = false);
        });
  }

  /** Call it on the commit loop, between a commit's fsync and its acknowledgements. */
  synchronized void recordCommit(WalFileId fileId, long length) {
    raisePosition(new DiskPosition(generation, fileId.sequence(), fileId.salt(), length));
  }

  private void raisePosition(DiskPosition position) {
    if (newestPosition == null || DiskPosition.ORDER.compare(position, newestPosition) > 0) {
      newestPosition = position;
      writeBootState();
    }
  }

  /**
   * Without a position, the verified groups apply to any disk. That is right only for a replica
   * that has acknowledged nothing yet.
   */
  private void writeBootState() {
    List<DiskPosition> positions = appendPosition(uncheckedPositions, newestPosition);
    if (!positions.isEmpty() || startsWithoutCommit) {
      runtimeStore.writeValue(
          NAME, new BootState(positions, verifiedGroupIds, groupsVersion, groupsConfirmed));
    }
  }

  private static List<DiskPosition> appendPosition(
      List<DiskPosition> positions, @Nullable DiskPosition position) {
    return Stream.concat(positions.stream(), Stream.ofNullable(position)).toList();
  }

  /** Runs on the save loop. */
  private void trySavePosition(DiskPosition position) {
    DiskPosition saved = file.getSaved();
    try {
      if (saved == null || DiskPosition.ORDER.compare(position, saved) > 0) {
        file.save(position);
      }
      failing = false;
    } catch (UncheckedIOException e) {
      if (!failing) {
        LOG.warn("cannot write {} in the identity directory; retrying: {}", NAME, e.getMessage());
      }
      failing = true;
    }
  }
}
