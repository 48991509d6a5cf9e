package labeljoin.learning.serving;

import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.storage.FileRef;
import labeljoin.storage.FileTransfer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The artifacts and merchant tables of a {@link VersionHistory}, in {@code models/history/files}
 * under their SHA-256. Absent and damaged files are copied, one at a time, from the scorer's
 * memory, its peers or the archive. Use it on its loop, where its futures complete.
 */
final class HistoryFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryFiles.class);
  private static final String DIRECTORY = "models/history/files";
  private static final long CALL_TIMEOUT_MILLIS = 2000;

  private final NodeContext context;
  private final Disk disk;
  private final EventLoop loop;
  private final Archive archive;
  private final Supplier<List<String>> peerIds;
  private final ModelFileCache residentFiles;
  private final FileTransfer transfer;
  private final Set<String> storedNames = new TreeSet<>();

  /**
   * The archive period of each file that is still to be copied, by hash, in the order of copying.
   */
  private final SequencedMap<String, Long> missingFiles = new LinkedHashMap<>();

  private Map<String, Long> periodsByHash = Map.of();
  private volatile int missingCount;
  private boolean copying;
  private int failureCount;

  HistoryFiles(
      NodeContext context,
      EventLoop loop,
      Archive archive,
      Supplier<List<String>> peerIds,
      ModelFileCache residentFiles) {
    this.context = context;
    this.loop = loop;
    this.archive = archive;
    this.peerIds = peerIds;
    this.residentFiles = residentFiles;
    disk = context.getDisk();
    transfer = new FileTransfer(context, loop, "model-history", CALL_TIMEOUT_MILLIS);
  }

  void start() {
    try {
      storedNames.addAll(disk.list(DIRECTORY));
    } catch (UncheckedIOException e) {
      LOGGER.warn("ignoring {}: {}", DIRECTORY, e.getMessage());
    }
    transfer.serveDirectory(DIRECTORY);
    context
        .getNetwork()
        .serve(
            ServingProtocol.FIND_HISTORY_FILE,
            loop,
            (_, request) -> {
              byte[] content = readStoredFile(request.hash());
              if (content == null) {
                throw ServiceException.unavailable("this scorer lacks file " + request.hash());
              }
              return CompletableFuture.completedFuture(FileRef.of(request.hash(), content));
            });
  }

  /** Returns the number of files that are still to be copied. Thread-safe. */
  int getMissingCount() {
    return missingCount;
  }

  /** Copies the files of the ascending {@code versions}, newest first. */
  void setVersions(Collection<PublishedVersion> versions, boolean deletesOthers) {
    periodsByHash = new HashMap<>();
    missingFiles.clear();
    for (PublishedVersion version : versions) {
      for (String hash : version.files().getHashes()) {
        periodsByHash.put(hash, version.files().period());
        if (!storedNames.contains(hash)) {
          missingFiles.putFirst(hash, version.files().period());
        }
      }
    }
    if (deletesOthers) {
      storedNames.removeIf(name -> !periodsByHash.containsKey(name) && tryDelete(name));
    }
    startCopy();
  }

  /** Returns the verified file. The future is complete at once if this scorer has the file. */
  CompletableFuture<byte[]> readFile(long period, String hash) {
    byte[] content = residentFiles.findLocalFile(hash);
    if (content == null) {
      content = readStoredFile(hash);
    }
    if (content != null) {
      return CompletableFuture.completedFuture(content);
    }
    return ModelFileCache.fetchFromAny(
        peerIds.get(),
        nodeId ->
            context
                .getNetwork()
                .call(
                    nodeId,
                    ServingProtocol.FIND_HISTORY_FILE,
                    new ServingProtocol.FileRequest(period, hash, /* relay= */ false),
                    CALL_TIMEOUT_MILLIS,
                    loop)
                .thenCompose(file -> transfer.downloadToMemory(nodeId, file, /* offered= */ false))
                .thenApply(downloaded -> ModelFileCache.verify(hash, downloaded)),
        () -> ModelFileCache.readArchive(archive, period, hash, loop),
        loop);
  }

  private byte @Nullable [] readStoredFile(String hash) {
    if (!storedNames.contains(hash)) {
      return null;
    }
    byte[] content = ModelDirectory.readVerifiedFile(disk, DIRECTORY, hash);
    if (content == null) {
      storedNames.remove(hash);
      Long period = periodsByHash.get(hash);
      if (period != null) {
        missingFiles.putFirst(hash, period);
        loop.execute(this::startCopy);
      }
    }
    return content;
  }

  private void startCopy() {
    missingCount = missingFiles.size();
    if (copying || missingFiles.isEmpty()) {
      return;
    }
    copying = true;
    String hash = missingFiles.firstEntry().getKey();
    long period = missingFiles.firstEntry().getValue();
    // A file that no source has must not block the others.
    missingFiles.putLast(hash, period);
    loop.onComplete(
        readFile(period, hash),
        content -> storeFile(hash, content),
        failure -> scheduleRetry(hash, failure.getMessage()));
  }

  private void storeFile(String hash, byte[] content) {
    try {
      if (disk.getUsableBytes() - content.length
          < context.getDiskBudget().getReserveBytes(DiskBudget.Use.DERIVED_DATA)) {
        scheduleRetry(hash, "the remaining disk space is left to the log");
        return;
      }
      disk.writeAtomically(DIRECTORY + "/" + hash, content, ModelDirectory.MAX_UNSYNCED_BYTES);
    } catch (UncheckedIOException e) {
      tryDelete(hash + ".tmp");
      scheduleRetry(hash, e.getMessage());
      return;
    }
    storedNames.add(hash);
    missingFiles.remove(hash);
    failureCount = 0;
    copying = false;
    startCopy();
  }

  private void scheduleRetry(String hash, @Nullable String cause) {
    if (++failureCount == 1) {
      LOGGER.warn("cannot copy model file {}; retrying: {}", hash, cause);
    }
    loop.scheduleMillis(
        ModelDirectory.RETRY_POLICY.getDelayMillis(failureCount),
        () -> {
          copying = false;
          startCopy();
        });
  }

  private boolean tryDelete(String name) {
    try {
      disk.delete(DIRECTORY + "/" + name);
      return true;
    } catch (UncheckedIOException e) {
      return false;
    }
  }
}
