package labeljoin.storage;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import labeljoin.core.format.FileVersion;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One directory of immutable, checksummed files, which other nodes can copy. A name is never reused
 * for other content, so copies cannot conflict, and any node that has a file is as good a source as
 * any other. The user of this class decides which files the node should hold. Of a {@link
 * FileVersion}, only the bytes after the longest local version are copied.
 *
 * <p>A damaged file is renamed, not deleted, since it may be the last copy. One that cannot be read
 * is left as it is, and counts as absent until it is readable again or replaced. Used on one loop,
 * where its futures complete; they fail with {@code UNAVAILABLE}.
 */
public final class FileStore {
  static final String PARTIAL_SUFFIX = "~partial";
  static final String CORRUPT_SUFFIX = "~corrupt";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
  private static final Logger LOGGER = LoggerFactory.getLogger(FileStore.class);

  private final NodeContext context;
  private final Disk disk;

  private final String directory;
  private final Consumer<FileRef> onLost;
  private final FileTransfer transfer;
  private final FileFetcher fetcher;
  private final FileVerifier verifier;
  private final VersionedFiles versions;
  private final LongConsumer corruptFileCount;
  private final Set<FileRef> unreadableFiles = new HashSet<>();
  private Consumer<FileRef> onReadable = _ -> {};

  /** {@code onLost} gets each file that a verification found damaged, unreadable or absent. */
  public FileStore(
      NodeContext context, EventLoop loop, String directory, Consumer<FileRef> onLost) {
    this.context = context;
    this.disk = context.getDisk();

    this.directory = directory;
    this.onLost = onLost;
    transfer = new FileTransfer(context, loop, directory);
    versions = new VersionedFiles(disk, directory, this::contains);
    fetcher = new FileFetcher(context, loop, directory, transfer, versions);
    verifier =
        new FileVerifier(
            context, loop, directory, this::handleVerdict, versions::findCurrentVersion);
    corruptFileCount =
        context
            .getMetrics()
            .addCounter(
                "corrupt_files_total", "Files that failed their checksum.", "directory", directory);
  }

  /** Lets other nodes copy this store's files. */
  public void startServing() {
    transfer.serve(file -> getPath(versions.findCurrentVersion(file).name()), this::verify);
  }

  /** Sets what gets each file that was reported as lost, and has proved intact after all. */
  void setReadableListener(Consumer<FileRef> listener) {
    onReadable = listener;
  }

  /** Verifies the files that {@code listFiles} returns, in throttled passes. */
  public void startScrubbing(Supplier<List<FileRef>> listFiles) {
    verifier.startScrubbing(listFiles);
  }

  /** Returns the size up to which content travels in one message. */
  public int getPieceBytes() {
    return transfer.getPieceBytes();
  }

  /** Returns the names in the directory, including those of partial and damaged files. */
  public List<String> listNames() {
    return disk.list(directory);
  }

  /** Returns whether the file exists and has the expected size. */
  public boolean contains(FileRef file) {
    try {
      if (unreadableFiles.contains(file) || !disk.exists(getPath(file.name()))) {
        return false;
      }
      try (DiskFile input = disk.open(getPath(file.name()))) {
        return FileVersion.isValidSize(file.name(), file.size(), input.getSize());
      }
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  /** Returns the verified content, or throws {@code UNAVAILABLE}. */
  public byte[] read(FileRef file) {
    try {
      byte[] content = disk.readAll(getPath(file.name()));
      if (file.matches(content)) {
        return content;
      }
    } catch (UncheckedIOException e) {
      LOGGER.debug("cannot read {}", getPath(file.name()), e);
    }
    verify(file);
    throw ServiceException.unavailable(
        getPath(file.name()) + " is damaged or absent on node " + context.getSelf().id());
  }

  /** Writes the file durably and atomically, or throws {@code UNAVAILABLE}. */
  public void write(String name, byte[] content) {
    try {
      disk.writeAtomically(getPath(name), content);
    } catch (UncheckedIOException e) {
      fetcher.deleteTemporaryFile(getPath(name) + ".tmp");
      throw ServiceException.unavailable(
          "cannot write "
              + getPath(name)
              + " on node "
              + context.getSelf().id()
              + ": "
              + e.getMessage());
    }
  }

  /**
   * Copies {@code file} from the first of {@code sourceIds} that delivers it intact, and completes
   * once it is durable. A repeated call joins the pending copy, replaces its sources and may make
   * it urgent.
   *
   * @param urgent whether progress waits for the file; other copies are throttled
   */
  public CompletableFuture<FileRef> fetch(FileRef file, List<String> sourceIds, boolean urgent) {
    checkName(file.name());
    return startFetch(file, sourceIds, urgent, false);
  }

  /** Like an urgent {@link #fetch}, of a file that {@code sourceId} offers from its memory. */
  CompletableFuture<FileRef> fetchOffered(FileRef file, String sourceId) {
    checkName(file.name());
    return startFetch(file, List.of(sourceId), true, true);
  }

  private CompletableFuture<FileRef> startFetch(
      FileRef file, List<String> sourceIds, boolean urgent, boolean offered) {
    CompletableFuture<FileRef> result = fetcher.fetch(file, sourceIds, urgent, offered);
    return unreadableFiles.contains(file)
        ? result.whenComplete((copied, _) -> unreadableFiles.remove(copied))
        : result;
  }

  public boolean isFetching(FileRef file) {
    return fetcher.isFetching(file.name());
  }

  /** Returns {@code sourceIds} with those last whose transfer failed recently. */
  public List<String> sortSources(List<String> sourceIds) {
    return transfer.sortSources(sourceIds);
  }

  /** Fails the pending copies whose name {@code isRequired} rejects. */
  public void cancelFetchesUnless(Predicate<String> isRequired) {
    fetcher.cancelUnless(isRequired);
  }

  /** Copies {@code file} from {@code sourceId} into memory. */
  public CompletableFuture<byte[]> download(FileRef file, String sourceId) {
    return transfer.downloadToMemory(sourceId, file, false);
  }

  /** Verifies {@code file} at full speed. */
  public void verify(FileRef file) {
    checkName(file.name());
    verifier.verify(file);
  }

  public void delete(String name) {
    disk.delete(getPath(name));
  }

  /** Deletes those of the files that count as absent, being unreadable, that are obsolete. */
  void deleteUnreadable(Predicate<FileRef> isObsolete) {
    for (FileRef file :
        unreadableFiles.stream()
            .filter(isObsolete)
            .sorted(Comparator.comparing(FileRef::name))
            .toList()) {
      delete(file.name());
      unreadableFiles.remove(file);
    }
  }

  /**
   * Deletes the unreferenced files among {@code names}, a result of {@link #listNames}. A damaged
   * file stays while it is referenced and has not been replaced, and a version while a copy may
   * extend it.
   */
  public void deleteUnreferenced(List<String> names, Predicate<String> isReferenced) {
    for (String name : names) {
      int suffixIndex = name.indexOf('~');
      String baseName = suffixIndex < 0 ? name : name.substring(0, suffixIndex);
      boolean required;
      if (name.endsWith(PARTIAL_SUFFIX)) {
        required = fetcher.isFetching(baseName);
      } else if (name.endsWith(CORRUPT_SUFFIX)) {
        required = isReferenced.test(baseName) && !disk.exists(getPath(baseName));
      } else {
        required = isReferenced.test(name) || fetcher.mayExtendVersion(name);
      }
      if (!required) {
        versions.recordRemoval(name);
        disk.delete(directory + "/" + name);
      }
    }
    versions.trimFiles(names, fetcher::isFetchingBase);
  }

  private void handleVerdict(FileRef file, FileVerifier.Verdict verdict) {
    switch (verdict) {
      case INTACT -> {
        versions.recordIntact(file);
        if (unreadableFiles.remove(file)) {
          onReadable.accept(file);
        }
      }
      case UNREADABLE -> {
        if (unreadableFiles.add(file)) {
          LOGGER.warn("cannot read {}; it will be copied from another node", getPath(file.name()));
          versions.markSuspects(file.name()).forEach(verifier::verify);
          onLost.accept(file);
        }
      }
      case ABSENT -> {
        unreadableFiles.remove(file);
        onLost.accept(file);
      }
      case DAMAGED -> {
        unreadableFiles.remove(file);
        quarantine(file);
      }
    }
  }

  private void quarantine(FileRef file) {
    String path = getPath(file.name());
    if (disk.exists(path)) {
      LOGGER.warn("{} is damaged; it will be copied from another node", path);
      corruptFileCount.accept(1);
      disk.rename(path, path + CORRUPT_SUFFIX);
    }
    versions.stopWriter(file.name());
    versions.markSuspects(file.name()).forEach(verifier::verify);
    onLost.accept(file);
  }

  private String getPath(String name) {
    checkName(name);
    return directory + "/" + name;
  }

  private static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw ServiceException.invalid("file name \"" + name + "\" must match " + NAME);
    }
  }
}
