package labeljoin.join.checkpoint;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.format.FileVersion;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.storage.FileRef;
import labeljoin.storage.FileStore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the files of the checkpoints that a joiner must hold: it copies missing ones, scrubs them,
 * and deletes unreferenced ones. It trusts nothing but the disk, so an empty or older one needs no
 * special case. Used on the file loop.
 */
public final class CheckpointReplica {
  public static final String DIRECTORY = "join";

  /**
   * A checkpoint to hold.
   *
   * @param urgent whether this node needs it to open a store
   * @param base for a proposal, the committed checkpoint; the files that it lacks are new, and are
   *     copied unthrottled
   */
  public record Requirement(
      CheckpointCopy copy, List<String> sourceIds, boolean urgent, @Nullable CheckpointCopy base) {}

  private final EventLoop loop;
  private final FileStore files;
  private final Runnable onStatusChange;
  private final Map<String, FileRef> presentFiles = new LinkedHashMap<>();
  private final Set<FileRef> downloadingCatalogs = new HashSet<>();
  private List<Requirement> requirements = List.of();
  private boolean reconcileScheduled;

  public CheckpointReplica(NodeContext context, EventLoop loop, Runnable onStatusChange) {
    this.loop = loop;
    this.onStatusChange = onStatusChange;
    files = new FileStore(context, loop, DIRECTORY, this::handleLostFile);
    loop.execute(
        () -> {
          // A killed process may have renamed a file without syncing the directory.
          if (!files.listNames().isEmpty()) {
            context.getDisk().syncDirectory(DIRECTORY);
          }
          files.startServing();
          files.startScrubbing(() -> List.copyOf(presentFiles.values()));
        });
  }

  public void setRequirements(List<Requirement> newRequirements) {
    requirements = newRequirements;
    reconcileAll();
  }

  /** Verifies a file that a store could not read. */
  public void verifyFile(String name) {
    String baseName = FileVersion.getBaseName(name);
    presentFiles.values().stream()
        .filter(file -> FileVersion.getBaseName(file.name()).equals(baseName))
        .forEach(files::verify);
  }

  /** Reads a catalog from this disk, or from the first of {@code nodeIds} that delivers it. */
  public CompletableFuture<CheckpointCatalog> readCatalog(FileRef file, List<String> nodeIds) {
    CompletableFuture<byte[]> content =
        files.contains(file)
            ? loop.submit(() -> files.read(file))
            : CompletableFuture.failedFuture(
                ServiceException.unavailable(file.name() + " is not on this node"));
    for (String nodeId : files.sortSources(nodeIds)) {
      content = content.exceptionallyCompose(_ -> files.download(file, nodeId));
    }
    return content.thenApply(CheckpointCatalog::decode);
  }

  public List<String> listNames() {
    return files.listNames();
  }

  /**
   * Deletes those of {@code names} that no required checkpoint lists and no store uses. List the
   * names before asking the stores, so that a file created in between is not among them.
   */
  public void deleteUnreferenced(List<String> names, Set<String> namesInUse) {
    Set<String> referenced = new HashSet<>(namesInUse);
    for (Requirement requirement : requirements) {
      if (requirement.copy().catalog == null) {
        return;
      }
      listFiles(requirement.copy()).forEach(file -> referenced.add(file.name()));
    }
    presentFiles.keySet().retainAll(referenced);
    files.cancelFetchesUnless(referenced::contains);
    files.deleteUnreferenced(names, referenced::contains);
  }

  private void reconcileAll() {
    for (Requirement requirement : requirements) {
      if (requirement.copy().status != CheckpointCopy.Status.HELD) {
        reconcile(requirement);
      }
    }
  }

  private void scheduleReconcile(long delayMillis) {
    if (delayMillis == 0) {
      reconcileAll();
    } else if (!reconcileScheduled) {
      reconcileScheduled = true;
      loop.scheduleMillis(
          delayMillis,
          () -> {
            reconcileScheduled = false;
            reconcileAll();
          });
    }
  }

  private void reconcile(Requirement requirement) {
    CheckpointCopy copy = requirement.copy();
    if (copy.catalog == null && !loadCatalog(copy)) {
      setStatus(copy, CheckpointCopy.Status.INCOMPLETE);
      if (downloadingCatalogs.add(getCatalogFile(copy))) {
        downloadCatalog(copy, files.sortSources(requirement.sourceIds()).iterator());
      }
      return;
    }
    List<FileRef> missing = listFiles(copy).stream().filter(file -> !isPresent(file)).toList();
    setStatus(
        copy, missing.isEmpty() ? CheckpointCopy.Status.HELD : CheckpointCopy.Status.INCOMPLETE);
    if (!missing.isEmpty()) {
      fetchFiles(requirement, missing);
    }
  }

  private void fetchFiles(Requirement requirement, List<FileRef> missing) {
    CheckpointCopy base = requirement.base();
    boolean baseKnown = base != null && (base.catalog != null || base.pointer.catalog() == null);
    Set<FileRef> baseFiles =
        base == null || base.catalog == null ? Set.of() : new HashSet<>(listFiles(base));
    List<CompletableFuture<?>> started = new ArrayList<>();
    for (FileRef file : missing) {
      boolean pending = files.isFetching(file);
      CompletableFuture<?> fetch =
          files.fetch(
              file,
              requirement.sourceIds(),
              requirement.urgent() || (baseKnown && !baseFiles.contains(file)));
      if (!pending) {
        started.add(fetch);
        loop.onComplete(
            fetch,
            _ -> scheduleReconcile(RetryPolicy.FILE_COPY.firstDelayMillis()),
            _ -> scheduleReconcile(RetryPolicy.FILE_COPY.firstDelayMillis()));
      }
    }
    if (!started.isEmpty()) {
      loop.onComplete(
          CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new)),
          _ -> reconcileAll(),
          _ -> {});
    }
  }

  private boolean loadCatalog(CheckpointCopy copy) {
    FileRef file = getCatalogFile(copy);
    try {
      if (files.contains(file)) {
        copy.catalog = CheckpointCatalog.decode(files.read(file));
      }
    } catch (ServiceException damaged) {
      return false;
    }
    return copy.catalog != null;
  }

  /**
   * Reads the catalog into memory, so that a node with a full disk still learns what it may delete.
   */
  private void downloadCatalog(CheckpointCopy copy, Iterator<String> sourceIds) {
    FileRef file = getCatalogFile(copy);
    if (!sourceIds.hasNext()) {
      downloadingCatalogs.remove(file);
      scheduleReconcile(RetryPolicy.FILE_COPY.firstDelayMillis());
      return;
    }
    loop.onComplete(
        files.download(file, sourceIds.next()),
        content -> {
          downloadingCatalogs.remove(file);
          copy.catalog = CheckpointCatalog.decode(content);
          scheduleReconcile(0);
        },
        _ -> downloadCatalog(copy, sourceIds));
  }

  private boolean isPresent(FileRef file) {
    if (!presentFiles.containsKey(file.name()) && !files.isFetching(file) && files.contains(file)) {
      presentFiles.put(file.name(), file);
    }
    return presentFiles.containsKey(file.name());
  }

  private void handleLostFile(FileRef file) {
    if (presentFiles.remove(file.name()) != null) {
      for (Requirement requirement : requirements) {
        if (requirement.copy().catalog != null && listFiles(requirement.copy()).contains(file)) {
          setStatus(requirement.copy(), CheckpointCopy.Status.INCOMPLETE);
        }
      }
      loop.execute(this::reconcileAll);
    }
  }

  private void setStatus(CheckpointCopy copy, CheckpointCopy.Status status) {
    if (copy.status != status) {
      copy.status = status;
      onStatusChange.run();
    }
  }

  private static FileRef getCatalogFile(CheckpointCopy copy) {
    return Objects.requireNonNull(copy.pointer.catalog());
  }

  private static List<FileRef> listFiles(CheckpointCopy copy) {
    List<FileRef> all = new ArrayList<>(Objects.requireNonNull(copy.catalog).files());
    all.add(getCatalogFile(copy));
    return all;
  }
}
