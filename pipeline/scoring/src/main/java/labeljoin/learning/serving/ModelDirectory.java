package labeljoin.learning.serving;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.format.Sha256;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scorer's copy of its schedule and model files, from which it restarts while the rest of the
 * cluster is down. All of it can be fetched again, so a damaged file is ignored, and a failed write
 * is repeated.
 *
 * <pre>
 * models/schedule        an {@link Envelope} of {@link Contents}
 * models/files/SHA-256   an artifact or a table; the name is its checksum
 * </pre>
 */
final class ModelDirectory {
  /**
   * What a scorer restarts from.
   *
   * @param fallback an older version that serves while the schedule's first is not loaded
   */
  record Contents(ModelSchedule schedule, @Nullable PublishedVersion fallback) {}

  private record Update(Contents contents, Map<String, byte[]> files) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ModelDirectory.class);
  private static final Envelope ENVELOPE = new Envelope("LJMS", 1);
  private static final String SCHEDULE_PATH = "models/schedule";
  private static final String FILE_DIRECTORY = "models/files";

  /** One sync of a whole merchant table would stall the log, which shares the disk. */
  static final int MAX_UNSYNCED_BYTES = 1 << 20;

  /** An attempt may write a whole merchant table. */
  static final RetryPolicy RETRY_POLICY = new RetryPolicy(250, 2000);

  private final Disk disk;
  private final EventLoop writerLoop;
  private final AtomicReference<@Nullable Update> pendingUpdate = new AtomicReference<>();
  private final Set<String> intactHashes = new HashSet<>();
  private volatile @Nullable Contents writtenContents;
  private int failureCount;

  ModelDirectory(NodeContext context) {
    disk = context.getDisk();
    writerLoop = context.createLoop(Loop.MODEL_WRITER);
  }

  Contents readContents() {
    try {
      if (disk.exists(SCHEDULE_PATH)) {
        return ENVELOPE.decode(disk.readAll(SCHEDULE_PATH), Contents.class);
      }
    } catch (CorruptDataException | UncheckedIOException e) {
      LOGGER.warn("ignoring {}: {}", SCHEDULE_PATH, e.getMessage());
    }
    return new Contents(ModelSchedule.EMPTY, null);
  }

  /**
   * Returns the file with SHA-256 {@code hash}, or null if it is absent or damaged. Call it before
   * any {@link #save}.
   */
  byte @Nullable [] readFile(String hash) {
    byte[] content = readVerifiedFile(disk, FILE_DIRECTORY, hash);
    if (content != null) {
      intactHashes.add(hash);
    }
    return content;
  }

  /** Returns the file {@code hash} of {@code directory}, or null if it is absent or damaged. */
  static byte @Nullable [] readVerifiedFile(Disk disk, String directory, String hash) {
    String path = directory + "/" + hash;
    try {
      if (!disk.exists(path)) {
        return null;
      }
      byte[] content = disk.readAll(path);
      if (Sha256.computeHash(content).equals(hash)) {
        return content;
      }
      LOGGER.warn("ignoring {}: its SHA-256 differs from its name", path);
    } catch (UncheckedIOException e) {
      LOGGER.warn("ignoring {}: {}", path, e.getMessage());
    }
    return null;
  }

  /**
   * Stores {@code contents} and {@code files}, by hash, in the background. Only the newest update
   * is queued.
   */
  void save(Contents contents, Map<String, byte[]> files) {
    if (pendingUpdate.getAndSet(new Update(contents, files)) == null) {
      writerLoop.execute(this::writePendingUpdate);
    }
  }

  /** Returns the schedule that this process has stored last. Thread-safe. */
  ModelSchedule getStoredSchedule() {
    Contents contents = writtenContents;
    return contents == null ? ModelSchedule.EMPTY : contents.schedule();
  }

  private void writePendingUpdate() {
    Update update = Objects.requireNonNull(pendingUpdate.getAndSet(null));
    try {
      write(update);
      failureCount = 0;
    } catch (UncheckedIOException e) {
      if (++failureCount == 1) {
        LOGGER.warn("cannot store the models; serving them from memory: {}", e.getMessage());
      }
      if (pendingUpdate.compareAndSet(null, update)) {
        writerLoop.scheduleMillis(
            RETRY_POLICY.getDelayMillis(failureCount), this::writePendingUpdate);
      }
    }
  }

  /** Writes the files before the schedule that names them, and deletes others after it. */
  private void write(Update update) {
    if (update.contents().schedule().versions().isEmpty()) {
      // The stored schedule may merely have been unreadable at the start.
      return;
    }
    List<String> existingNames = disk.list(FILE_DIRECTORY);
    intactHashes.retainAll(existingNames);
    update
        .files()
        .forEach(
            (hash, content) -> {
              if (!intactHashes.contains(hash)) {
                disk.writeAtomically(FILE_DIRECTORY + "/" + hash, content, MAX_UNSYNCED_BYTES);
                intactHashes.add(hash);
              }
            });
    if (!update.contents().equals(writtenContents) || !disk.exists(SCHEDULE_PATH)) {
      disk.writeAtomically(SCHEDULE_PATH, ENVELOPE.encode(update.contents()));
      writtenContents = update.contents();
    }
    Set<String> requiredHashes = new HashSet<>(update.files().keySet());
    update
        .contents()
        .schedule()
        .versions()
        .forEach(version -> requiredHashes.addAll(version.files().getHashes()));
    for (String name : existingNames) {
      if (!requiredHashes.contains(name)) {
        disk.delete(FILE_DIRECTORY + "/" + name);
      }
    }
  }
}
