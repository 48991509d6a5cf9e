package labeljoin.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import labeljoin.core.ServiceException;
import labeljoin.core.format.FileVersion;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies files from other nodes into a directory. A file gets its name only once it is verified and
 * synced. Urgent copies run at full speed; the others run one at a time at {@link
 * #REPAIR_BYTES_PER_SECOND}. Used on one loop.
 *
 * <p>The copy of a {@link FileVersion} starts as a link to the longest local version, and writes
 * only after its end. So the copies of one base name run one at a time.
 */
final class FileFetcher {
  private static final long REPAIR_BYTES_PER_SECOND = 64L << 20;

  /** Bounds the dirty data that a sync of the log, on the same disk, may have to wait for. */
  private static final long SYNC_INTERVAL_BYTES = 1 << 20;

  private static final int MAX_URGENT_COPY_COUNT = 4;
  private static final long MAX_DIRECTORY_SYNC_DELAY_MILLIS = 50;
  private static final Logger LOGGER = LoggerFactory.getLogger(FileFetcher.class);

  private static final class Fetch {
    final FileRef file;
    final String baseName;
    final CompletableFuture<FileRef> result = new CompletableFuture<>();
    final List<String> triedSourceIds = new ArrayList<>();
    List<String> sourceIds = List.of();
    boolean urgent;
    boolean offered;
    boolean started;
    boolean cancelled;

    /** The copies of the same base name that wait for this one. */
    final List<Fetch> successors = new ArrayList<>(0);

    @Nullable DiskFile output;

    /** The local version to which the partial file is linked. */
    @Nullable FileRef linkedVersion;

    Fetch(FileRef file) {
      this.file = file;
      baseName = FileVersion.getBaseName(file.name());
    }
  }

  private final Disk disk;
  private final EventLoop loop;
  private final String directory;
  private final FileTransfer transfer;
  private final VersionedFiles versions;
  private final LongConsumer copiedBytes;
  private final Map<String, Fetch> fetches = new LinkedHashMap<>();
  private final Map<String, Integer> fetchCountsByBaseName = new HashMap<>();
  private final Queue<Fetch> urgentQueue = new ArrayDeque<>();
  private final Queue<Fetch> repairQueue = new ArrayDeque<>();
  private final List<Fetch> running = new ArrayList<>();

  /** Files that have their name, which is not durable yet. They still count as being fetched. */
  private final List<Fetch> renamed = new ArrayList<>();

  FileFetcher(
      NodeContext context,
      EventLoop loop,
      String directory,
      FileTransfer transfer,
      VersionedFiles versions) {
    this.versions = versions;
    this.disk = context.getDisk();
    this.loop = loop;
    this.directory = directory;
    this.transfer = transfer;
    copiedBytes =
        context
            .getMetrics()
            .addCounter(
                "file_copied_bytes_total",
                "Bytes of files copied from other nodes.",
                "directory",
                directory);
  }

  CompletableFuture<FileRef> fetch(
      FileRef file, List<String> sourceIds, boolean urgent, boolean offered) {
    Fetch fetch = fetches.get(file.name());
    if (fetch == null) {
      fetch = new Fetch(file);
      fetches.put(file.name(), fetch);
      fetchCountsByBaseName.merge(fetch.baseName, 1, Integer::sum);
      if (!urgent) {
        repairQueue.add(fetch);
      }
    }
    fetch.sourceIds = sourceIds;
    fetch.offered = offered;
    fetch.cancelled = false;
    if (urgent && !fetch.urgent) {
      fetch.urgent = true;
      urgentQueue.add(fetch);
    }
    startQueuedFetches();
    return fetch.result;
  }

  boolean isFetching(String name) {
    return fetches.containsKey(name);
  }

  boolean isFetchingBase(String baseName) {
    return fetchCountsByBaseName.containsKey(baseName);
  }

  /** Returns whether {@code name} is a version of a file of which a copy is pending. */
  boolean mayExtendVersion(String name) {
    FileVersion version = FileVersion.parseName(name);
    return version != null && isFetchingBase(version.baseName());
  }

  /**
   * The copy of a replaced version continues, since the next one extends it. Otherwise a file that
   * takes longer to copy than its versions last would start again for each.
   */
  void cancelUnless(Predicate<String> isRequired) {
    Set<String> requiredBaseNames =
        fetches.values().stream()
            .filter(fetch -> isRequired.test(fetch.file.name()))
            .map(fetch -> fetch.baseName)
            .collect(Collectors.toSet());
    fetches
        .values()
        .forEach(fetch -> fetch.cancelled = !requiredBaseNames.contains(fetch.baseName));
  }

  /** A file that cannot be deleted now is deleted with the other unreferenced ones. */
  void deleteTemporaryFile(String path) {
    try {
      disk.delete(path);
    } catch (UncheckedIOException e) {
      LOGGER.debug("cannot delete {}", path, e);
    }
  }

  private void startQueuedFetches() {
    while (!urgentQueue.isEmpty() && countRunning(true) < MAX_URGENT_COPY_COUNT) {
      start(urgentQueue.remove());
    }
    while (!repairQueue.isEmpty() && countRunning(false) == 0) {
      start(repairQueue.remove());
    }
  }

  private long countRunning(boolean urgent) {
    return running.stream().filter(fetch -> fetch.urgent == urgent).count();
  }

  private void start(Fetch fetch) {
    if (!fetch.started) {
      fetch.started = true;
      Fetch predecessor =
          running.stream()
              .filter(other -> other.baseName.equals(fetch.baseName))
              .findAny()
              .orElse(null);
      if (predecessor == null) {
        running.add(fetch);
        loop.execute(() -> beginCopy(fetch));
      } else {
        predecessor.successors.add(fetch);
        predecessor.urgent |= fetch.urgent;
      }
    }
  }

  private void stopRunning(Fetch fetch) {
    running.remove(fetch);
    for (Fetch successor : fetch.successors) {
      successor.started = false;
      (successor.urgent ? urgentQueue : repairQueue).add(successor);
    }
    fetch.successors.clear();
    startQueuedFetches();
  }

  private void beginCopy(Fetch fetch) {
    try {
      FileRef version = versions.findExtensibleVersion(fetch.file.name());
      if (version != null && !version.equals(fetch.file)) {
        disk.delete(getPartialPath(fetch));
        disk.link(directory + "/" + version.name(), getPartialPath(fetch));
        fetch.linkedVersion = version;
        fetch.output = disk.open(getPartialPath(fetch));
        if (version.size() >= fetch.file.size()) {
          commit(fetch);
          return;
        }
      }
    } catch (UncheckedIOException e) {
      fail(fetch, String.valueOf(e.getMessage()));
      return;
    }
    tryNextSource(fetch, "no node holds it");
  }

  private void tryNextSource(Fetch fetch, String lastError) {
    List<String> candidates = transfer.sortSources(fetch.sourceIds);
    candidates.removeAll(fetch.triedSourceIds);
    if (fetch.cancelled || candidates.isEmpty()) {
      fail(fetch, fetch.cancelled ? "cancelled" : lastError);
      return;
    }
    String sourceId = candidates.getFirst();
    fetch.triedSourceIds.add(sourceId);
    loop.onComplete(
        transfer.download(
            sourceId,
            fetch.file,
            fetch.linkedVersion,
            fetch.offered,
            (position, piece) -> writePiece(fetch, position, piece)),
        _ -> commit(fetch),
        failure -> tryNextSource(fetch, failure.getMessage()));
  }

  private long writePiece(Fetch fetch, long position, ByteBuffer piece) {
    int length = piece.remaining();
    if (fetch.cancelled) {
      throw ServiceException.unavailable("cancelled");
    }
    try {
      if (fetch.output == null) {
        fetch.output = disk.createForOverwrite(getPartialPath(fetch), fetch.file.size());
      }
      fetch.output.write(position, piece);
      if ((position + length) / SYNC_INTERVAL_BYTES > position / SYNC_INTERVAL_BYTES) {
        fetch.output.sync();
      }
    } catch (UncheckedIOException e) {
      throw ServiceException.unavailable(String.valueOf(e.getMessage()));
    }
    copiedBytes.accept(length);
    return fetch.urgent ? 0 : length * 1_000_000L / REPAIR_BYTES_PER_SECOND;
  }

  private void commit(Fetch fetch) {
    FileRef linked = fetch.linkedVersion;
    try {
      if (linked != null && !versions.isTrusted(linked)) {
        fail(fetch, "the version that it extends may be damaged");
        return;
      }
      Objects.requireNonNull(fetch.output).sync();
      disk.rename(getPartialPath(fetch), directory + "/" + fetch.file.name());
    } catch (UncheckedIOException e) {
      fail(fetch, String.valueOf(e.getMessage()));
      return;
    }
    versions.recordCopy(fetch.file);
    renamed.add(fetch);
    stopRunning(fetch);
    if (countRunning(true) == 0) {
      completeRenamedFetches();
    } else if (renamed.size() == 1) {
      loop.scheduleMillis(MAX_DIRECTORY_SYNC_DELAY_MILLIS, this::completeRenamedFetches);
    }
  }

  /** The copies of one checkpoint share a directory sync, since each sync flushes the device. */
  private void completeRenamedFetches() {
    if (renamed.isEmpty()) {
      return;
    }
    List<Fetch> batch = List.copyOf(renamed);
    renamed.clear();
    try {
      disk.syncDirectory(directory);
      for (Fetch fetch : batch) {
        disk.delete(directory + "/" + fetch.file.name() + FileStore.CORRUPT_SUFFIX);
      }
    } catch (UncheckedIOException e) {
      batch.forEach(fetch -> fail(fetch, String.valueOf(e.getMessage())));
      return;
    }
    batch.forEach(this::remove);
    batch.forEach(fetch -> fetch.result.complete(fetch.file));
  }

  private void fail(Fetch fetch, String reason) {
    remove(fetch);
    versions.recordRemoval(fetch.file.name());
    deleteTemporaryFile(getPartialPath(fetch));
    fetch.result.completeExceptionally(
        ServiceException.unavailable(
            "cannot copy " + directory + "/" + fetch.file.name() + ": " + reason));
  }

  private void remove(Fetch fetch) {
    if (fetch.output != null) {
      fetch.output.close();
    }
    fetches.remove(fetch.file.name());
    fetchCountsByBaseName.computeIfPresent(
        fetch.baseName, (_, count) -> count == 1 ? null : count - 1);
    stopRunning(fetch);
  }

  private String getPartialPath(Fetch fetch) {
    return directory + "/" + fetch.file.name() + FileStore.PARTIAL_SUFFIX;
  }
}
