package labeljoin.control.agent;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import labeljoin.control.agent.AgentProtocol.StateEntry;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.PositionFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the durable state entries, the metadata history and the clock's reference in {@code
 * cluster/}. The highest metadata position, the tokens and the removed nodes are in the identity
 * directory: there they outlast a rollback of the data directory. It writes on a loop of its own,
 * so that a slow or full disk delays neither heartbeats nor state entries.
 */
public final class AgentStorage {
  private static final Logger LOG = LoggerFactory.getLogger(AgentStorage.class);
  private static final String DIRECTORY = "cluster";

  /**
   * It is written only once {@link #POSITION_PATH} exists, and earlier releases wrote it after
   * that.
   */
  private static final String STATE_ENTRIES_PATH = DIRECTORY + "/sections";

  private static final String CLOCK_PATH = DIRECTORY + "/clock";

  /** It is written only once {@link #POSITION_PATH} exists. */
  private static final String HISTORY_PATH = DIRECTORY + "/history";

  /** Its copy in a separate log directory, which may outlast the data directory. */
  private static final String LOG_HISTORY_PATH = "log-history";

  /**
   * The history from before peers extended it, until a controller replies. Those peers may be newer
   * than the metadata.
   */
  private static final String OWN_HISTORY_PATH = DIRECTORY + "/own-history";

  /** The same for a separate log directory, which may be restored without the data directory. */
  private static final String LOG_OWN_HISTORY_PATH = "log-own-history";

  /** The state entries of those peers, which a copy's controller may ask for after a restart. */
  private static final String DISCARDED_ENTRIES_PATH = DIRECTORY + "/discarded-entries";

  /** In the identity directory. It is written only once {@link #POSITION_PATH} exists. */
  private static final String ACCESS_PATH = "access-state";

  private static final Set<String> ACCESS_ENTRY_NAMES =
      Set.of(StateKeys.TOKENS.name(), StateKeys.REMOVED_NODES.name());

  /** In the identity directory. It exists once the node has heard of a controller. */
  public static final String POSITION_PATH = "metadata-position";

  private static final Envelope STATE_ENTRIES_ENVELOPE = new Envelope("LJSE", 1);
  private static final Envelope POSITION_ENVELOPE = new Envelope("LJPO", 2);
  private static final Envelope CLOCK_ENVELOPE = new Envelope("LJCR", 2, 1);
  private static final Envelope HISTORY_ENVELOPE = new Envelope("LJHN", 1);
  private static final Envelope ACCESS_ENVELOPE = new Envelope("LJAS", 1);
  private static final long WRITE_INTERVAL_MILLIS = 200;

  private record StoredEntries(List<StateEntry> values) {}

  /**
   * The highest position.
   *
   * @param keepsAccess false if an earlier release wrote it, which leaves {@link #ACCESS_PATH}
   *     stale
   */
  private record StoredPosition(long value, boolean keepsAccess) {}

  /**
   * A node's verified time.
   *
   * @param offsetMillis that time less this machine's monotonic time; arbitrary after a reboot
   * @param wallMillis that time when it was stored; 0 in format version 1
   */
  public record StoredClock(long offsetMillis, long wallMillis) {}

  private record StoredAccess(String clusterId, List<StateEntry> values) {}

  private final Disk disk;
  private final Disk identityDisk;
  private final String clusterId;

  /** Whether this is a copy that had heard of no controller since {@code recover-copy}. */
  private final boolean startedAsNewCopy;

  private final EventLoop loop;
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private final AtomicReference<List<StateEntry>> unwrittenStateEntries = new AtomicReference<>();
  private final AtomicReference<StoredClock> unwrittenClock = new AtomicReference<>();
  private final AtomicLong position = new AtomicLong();
  private final PositionFile<StoredPosition> positionFile;
  private final List<PositionFile<MetadataHistory>> historyFiles;
  private final AtomicReference<List<StateEntry>> unwrittenAccess = new AtomicReference<>();
  private final MetadataHistory startHistory;
  private final Disk logDisk;
  private final MetadataHistory logStartHistory;
  private final boolean discardedPeerState;
  private final List<StateEntry> discardedEntries;
  private volatile boolean hasReachedController;
  private volatile MetadataHistory history;
  private byte[] writtenAccess = {};
  private boolean failing;

  public AgentStorage(NodeContext context) {
    identityDisk = context.getIdentityDisk();
    clusterId = context.getCluster().clusterId();
    disk = context.getDisk();
    loop = context.createLoop(Loop.CLUSTER_STORAGE);
    positionFile = openPositionFile(identityDisk);
    position.set(getWrittenPosition());
    startedAsNewCopy = context.isCopy() && position.get() == 0;
    logDisk = context.getLogDisk();
    if (startedAsNewCopy && logDisk.exists(LOG_OWN_HISTORY_PATH) && disk.exists(HISTORY_PATH)) {
      // The data directory may have been restored again since peers extended the log's history.
      saveIfAbsent(disk, OWN_HISTORY_PATH, getWrittenHistory(openHistoryFile(disk, HISTORY_PATH)));
    }
    MetadataHistory ownHistory =
        startedAsNewCopy ? openHistoryFile(disk, OWN_HISTORY_PATH).getSaved() : null;
    discardedPeerState = ownHistory != null;
    discardedEntries = loadDiscardedEntries();
    if (discardedPeerState) {
      tryWrite(
          DISCARDED_ENTRIES_PATH,
          () ->
              disk.writeAtomically(
                  DISCARDED_ENTRIES_PATH,
                  STATE_ENTRIES_ENVELOPE.encode(new StoredEntries(discardedEntries))));
      disk.delete(HISTORY_PATH);
      logDisk.delete(LOG_HISTORY_PATH);
    }
    historyFiles =
        logDisk.equals(disk)
            ? List.of(openHistoryFile(disk, HISTORY_PATH))
            : List.of(
                openHistoryFile(disk, HISTORY_PATH), openHistoryFile(logDisk, LOG_HISTORY_PATH));
    history = ownHistory != null ? ownHistory : findLongestHistory(historyFiles.stream());
    MetadataHistory dataHistory = getWrittenHistory(historyFiles.getFirst());
    startHistory = dataHistory.commitCount() > 0 ? dataHistory : history;
    logStartHistory = getWrittenHistory(historyFiles.getLast());
  }

  /**
   * Returns whether the data directory {@code disk} is a new copy, and the separate {@code logDisk}
   * is from a later time.
   */
  public static boolean isLogNewerThanCopy(Disk disk, Disk logDisk, Disk identityDisk) {
    return identityDisk.exists(NodeContext.COPY_MARKER)
        && openPositionFile(identityDisk).getSaved() == null
        && isLogHistoryLonger(disk, logDisk);
  }

  /** Call it once the log for which {@link #isLogNewerThanCopy} holds has been set aside. */
  public static void forgetNewerLog(Disk logDisk) {
    logDisk.delete(LOG_HISTORY_PATH);
    logDisk.delete(LOG_OWN_HISTORY_PATH);
    logDisk.syncDirectory("");
  }

  /**
   * Compares the own histories if a start has saved the log's, since that start has written the
   * same history to both directories. An empty data directory has no history to compare with.
   */
  private static boolean isLogHistoryLonger(Disk disk, Disk logDisk) {
    if (logDisk.equals(disk)) {
      return false;
    }
    MetadataHistory logHistory = openHistoryFile(logDisk, LOG_OWN_HISTORY_PATH).getSaved();
    MetadataHistory dataHistory =
        logHistory == null ? null : openHistoryFile(disk, OWN_HISTORY_PATH).getSaved();
    if (logHistory == null) {
      logHistory = getWrittenHistory(openHistoryFile(logDisk, LOG_HISTORY_PATH));
    }
    if (dataHistory == null) {
      dataHistory = getWrittenHistory(openHistoryFile(disk, HISTORY_PATH));
    }
    return dataHistory.commitCount() > 0 && logHistory.commitCount() > dataHistory.commitCount();
  }

  private static void saveIfAbsent(Disk disk, String path, MetadataHistory history) {
    PositionFile<MetadataHistory> file = openHistoryFile(disk, path);
    if (file.getSaved() == null) {
      file.save(history);
    }
  }

  private static PositionFile<StoredPosition> openPositionFile(Disk identityDisk) {
    return new PositionFile<>(
        identityDisk,
        POSITION_PATH,
        POSITION_ENVELOPE,
        StoredPosition.class,
        Comparator.comparingLong(StoredPosition::value).thenComparing(StoredPosition::keepsAccess));
  }

  /** Returns the history that the files of a node's data and log directories belong to. */
  public static MetadataHistory loadHistory(Disk... disks) {
    return findLongestHistory(
        Stream.of(disks)
            .flatMap(
                disk ->
                    Stream.of(
                        openHistoryFile(disk, HISTORY_PATH),
                        openHistoryFile(disk, LOG_HISTORY_PATH))));
  }

  private static MetadataHistory findLongestHistory(Stream<PositionFile<MetadataHistory>> files) {
    return files
        .map(AgentStorage::getWrittenHistory)
        .max(Comparator.comparingLong(MetadataHistory::commitCount))
        .orElseThrow();
  }

  /**
   * Returns whether the data directory {@code disk} is from a run whose position {@code
   * identityDisk} no longer has. Nothing then exposes an older copy of that directory.
   */
  public static boolean isPositionMissing(Disk disk, Disk identityDisk) {
    return (!identityDisk.exists(POSITION_PATH) || identityDisk.readAll(POSITION_PATH).length == 0)
        && hasRun(disk);
  }

  /** Returns whether a node that had heard of a controller has run in the data directory. */
  public static boolean hasRun(Disk disk) {
    return disk.exists(HISTORY_PATH) || disk.exists(STATE_ENTRIES_PATH);
  }

  private static PositionFile<MetadataHistory> openHistoryFile(Disk disk, String path) {
    return new PositionFile<>(
        disk,
        path,
        HISTORY_ENVELOPE,
        MetadataHistory.class,
        Comparator.comparingLong(MetadataHistory::commitCount));
  }

  /**
   * Returns the stored state entries, some in two versions; none of a file that is absent or
   * damaged.
   */
  public List<StateEntry> loadStateEntries() {
    // A start before `recover-copy` has saved the identity's removed nodes in the copy.
    Stream<StateEntry> dataEntries =
        loadEntries(STATE_ENTRIES_PATH).stream()
            .filter(_ -> !discardedPeerState)
            .filter(
                value -> !startedAsNewCopy || !value.name().equals(StateKeys.REMOVED_NODES.name()));
    return Stream.concat(dataEntries, loadAccessEntries().stream()).toList();
  }

  /** Returns the newest version of each entry that this start or an earlier one has discarded. */
  private List<StateEntry> loadDiscardedEntries() {
    Map<String, StateEntry> entriesByName = new TreeMap<>();
    loadEntries(DISCARDED_ENTRIES_PATH).forEach(entry -> entriesByName.put(entry.name(), entry));
    if (discardedPeerState) {
      for (StateEntry entry : loadEntries(STATE_ENTRIES_PATH)) {
        entriesByName.merge(entry.name(), entry, StateEntry::selectNewer);
      }
    }
    return List.copyOf(entriesByName.values());
  }

  private List<StateEntry> loadEntries(String path) {
    try {
      return disk.exists(path)
          ? STATE_ENTRIES_ENVELOPE.decode(disk.readAll(path), StoredEntries.class).values()
          : List.of();
    } catch (CorruptDataException | UncheckedIOException e) {
      LOG.warn("ignoring {}: {}", path, e.getMessage());
      return List.of();
    }
  }

  private List<StateEntry> loadAccessEntries() {
    if (!identityDisk.exists(ACCESS_PATH)) {
      return List.of();
    }
    StoredPosition saved = positionFile.getSaved();
    if (saved != null && !saved.keepsAccess()) {
      identityDisk.delete(ACCESS_PATH);
      identityDisk.syncDirectory("");
      return List.of();
    }
    try {
      StoredAccess stored =
          ACCESS_ENVELOPE.decode(identityDisk.readAll(ACCESS_PATH), StoredAccess.class);
      // A new copy may need nodes that were removed since.
      return stored.clusterId().equals(clusterId)
          ? stored.values().stream()
              .filter(value -> saved != null || value.name().equals(StateKeys.TOKENS.name()))
              .toList()
          : List.of();
    } catch (CorruptDataException e) {
      LOG.warn("ignoring {}: {}", ACCESS_PATH, e.getMessage());
      return List.of();
    }
  }

  /** Returns the last value of {@link #saveClock}; null if the file is absent or damaged. */
  public @Nullable StoredClock loadClock() {
    try {
      return disk.exists(CLOCK_PATH)
          ? CLOCK_ENVELOPE.decode(disk.readAll(CLOCK_PATH), StoredClock.class)
          : null;
    } catch (CorruptDataException | UncheckedIOException e) {
      LOG.warn("ignoring {}: {}", CLOCK_PATH, e.getMessage());
      return null;
    }
  }

  public void saveClock(StoredClock clock) {
    unwrittenClock.set(clock);
    scheduleWrite();
  }

  /** Returns whether this is a copy that has heard of no controller since {@code recover-copy}. */
  public boolean isNewCopy() {
    return startedAsNewCopy && position.get() == 0;
  }

  /** Returns whether this start, as a new copy, has undone what only peers had reported. */
  public boolean hasDiscardedPeerState() {
    return discardedPeerState;
  }

  /** Returns the state entries that this start, or an earlier one, has discarded. */
  public List<StateEntry> getDiscardedEntries() {
    return discardedEntries;
  }

  /** Call it before a controller's update is applied. */
  public void recordControllerReply() {
    hasReachedController = true;
  }

  public long getPosition() {
    return position.get();
  }

  public void raisePosition(long newPosition) {
    if (position.getAndAccumulate(newPosition, Math::max) < newPosition) {
      scheduleWrite();
    }
  }

  public MetadataHistory getHistory() {
    return history;
  }

  /**
   * Merges {@code other}, which must not conflict, and returns whether it was longer. Call it on
   * one loop.
   */
  public boolean extendHistory(MetadataHistory other) {
    if (other.commitCount() <= history.commitCount()) {
      return false;
    }
    history = history.mergeWith(other);
    scheduleWrite();
    return true;
  }

  public void saveStateEntries(List<StateEntry> values) {
    unwrittenAccess.set(
        values.stream().filter(value -> ACCESS_ENTRY_NAMES.contains(value.name())).toList());
    unwrittenStateEntries.set(values);
    scheduleWrite();
  }

  /** Returns whether the values of the last {@link #saveStateEntries} are on disk. */
  public boolean areStateEntriesStored() {
    return unwrittenStateEntries.get() == null && unwrittenAccess.get() == null;
  }

  private void scheduleWrite() {
    if (writeScheduled.compareAndSet(false, true)) {
      loop.execute(this::writeChanges);
    }
  }

  private void writeChanges() {
    boolean wrotePosition = tryWrite(POSITION_PATH, this::writePosition);
    boolean wroteHistory = tryWrite(HISTORY_PATH, this::writeHistory);
    boolean wroteAccess = tryWrite(ACCESS_PATH, this::writeAccess);
    boolean wroteStateEntries = tryWrite(STATE_ENTRIES_PATH, this::writeStateEntries);
    boolean wroteClock = tryWrite(CLOCK_PATH, this::writeClock);
    failing = !wrotePosition || !wroteHistory || !wroteAccess || !wroteStateEntries || !wroteClock;
    loop.scheduleMillis(
        WRITE_INTERVAL_MILLIS,
        () -> {
          writeScheduled.set(false);
          if (unwrittenStateEntries.get() != null
              || unwrittenClock.get() != null
              || unwrittenAccess.get() != null
              || historyFiles.stream()
                  .anyMatch(file -> history.commitCount() > getWrittenHistory(file).commitCount())
              || position.get() > getWrittenPosition()) {
            scheduleWrite();
          }
        });
  }

  private boolean tryWrite(String path, Runnable write) {
    try {
      write.run();
      return true;
    } catch (UncheckedIOException e) {
      if (!failing) {
        LOG.warn("cannot write {}; retrying: {}", path, e.getMessage());
      }
      return false;
    }
  }

  private void writePosition() {
    if (position.get() > 0) {
      positionFile.save(new StoredPosition(position.get(), true));
    }
  }

  private void writeHistory() {
    MetadataHistory current = history;
    if (current.commitCount() > 0 && getWrittenPosition() > 0) {
      boolean confirmed = hasReachedController;
      boolean isExtended = !current.equals(startHistory);
      if (!confirmed && !logDisk.equals(disk) && (isExtended || !current.equals(logStartHistory))) {
        saveIfAbsent(logDisk, LOG_OWN_HISTORY_PATH, logStartHistory);
      }
      if (!confirmed && isExtended) {
        saveIfAbsent(disk, OWN_HISTORY_PATH, startHistory);
      }
      historyFiles.forEach(file -> file.save(current));
      if (confirmed && logDisk.exists(LOG_OWN_HISTORY_PATH)) {
        logDisk.delete(LOG_OWN_HISTORY_PATH);
        logDisk.syncDirectory("");
      }
      if (confirmed && disk.exists(OWN_HISTORY_PATH)) {
        disk.delete(OWN_HISTORY_PATH);
        disk.syncDirectory(DIRECTORY);
      }
    }
  }

  private void writeAccess() {
    List<StateEntry> values = unwrittenAccess.get();
    if (values != null && getWrittenPosition() > 0) {
      byte[] content = ACCESS_ENVELOPE.encode(new StoredAccess(clusterId, values));
      if (!Arrays.equals(content, writtenAccess)) {
        identityDisk.writeAtomically(ACCESS_PATH, content);
        writtenAccess = content;
      }
      unwrittenAccess.compareAndSet(values, null);
    }
  }

  private void writeStateEntries() {
    List<StateEntry> stateEntries = unwrittenStateEntries.get();
    if (stateEntries != null && identityDisk.exists(POSITION_PATH)) {
      disk.writeAtomically(
          STATE_ENTRIES_PATH, STATE_ENTRIES_ENVELOPE.encode(new StoredEntries(stateEntries)));
      unwrittenStateEntries.compareAndSet(stateEntries, null);
    }
  }

  private void writeClock() {
    StoredClock clock = unwrittenClock.get();
    if (clock != null) {
      disk.writeAtomically(CLOCK_PATH, CLOCK_ENVELOPE.encode(clock));
      unwrittenClock.compareAndSet(clock, null);
    }
  }

  private static MetadataHistory getWrittenHistory(PositionFile<MetadataHistory> file) {
    return Objects.requireNonNullElse(file.getSaved(), MetadataHistory.NONE);
  }

  private long getWrittenPosition() {
    StoredPosition saved = positionFile.getSaved();
    return saved == null ? 0 : saved.value();
  }
}
