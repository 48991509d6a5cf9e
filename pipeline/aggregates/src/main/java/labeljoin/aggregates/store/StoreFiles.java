package labeljoin.aggregates.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of a store: its runs, and the manifest that lists them.
 *
 * @param maxRecycledBytes freeing blocks occupies the device, and the log's syncs wait. The disk
 *     reuses deleted files or frees them slowly, up to a limit that larger runs would exceed. So
 *     the store frees those in steps itself. See journal/decisions/disk-contention.md
 */
record StoreFiles(Disk disk, String directory, long maxRecycledBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);
  private static final Envelope ENVELOPE = new Envelope("LJAM", 1);
  private static final String MANIFEST = "manifest";

  /**
   * The durable content of a store.
   *
   * @param runs the newest first. It is immutable
   * @param fullMergeTime the {@link Reducer#getTime} of the last merge of all runs
   */
  record Content(List<Run> runs, byte[] metadata, long fullMergeTime) {
    static final Content EMPTY = new Content(List.of(), new byte[0], Long.MIN_VALUE / 2);
  }

  private record Manifest(List<Run.Summary> runs, byte[] metadata, long fullMergeTime) {}

  /** Deletes the files that the manifest does not list, or all if any is damaged. */
  Content openContent() {
    List<String> names = disk.list(directory);
    Content content = names.contains(MANIFEST) ? readContent() : Content.EMPTY;
    if (content.equals(Content.EMPTY)) {
      deleteFiles();
      return content;
    }
    Set<String> runNames =
        content.runs.stream()
            .map(run -> Run.formatName(run.summary.number()))
            .collect(Collectors.toSet());
    names.stream()
        .filter(name -> !name.equals(MANIFEST) && !runNames.contains(name))
        .forEach(this::deleteFile);
    return content;
  }

  private Content readContent() {
    List<Run> runs = new ArrayList<>();
    try {
      Manifest manifest = ENVELOPE.decode(disk.readAll(getPath(MANIFEST)), Manifest.class);
      manifest.runs.forEach(summary -> runs.add(Run.openRun(disk, directory, summary)));
      return new Content(List.copyOf(runs), manifest.metadata, manifest.fullMergeTime);
    } catch (CorruptDataException | UncheckedIOException e) {
      LOG.warn("discarding the unreadable store {}: {}", directory, e.getMessage());
      runs.forEach(Run::close);
      return Content.EMPTY;
    }
  }

  void writeManifest(Content content) {
    List<Run.Summary> runs = content.runs.stream().map(run -> run.summary).toList();
    disk.writeAtomically(
        getPath(MANIFEST),
        ENVELOPE.encode(new Manifest(runs, content.metadata, content.fullMergeTime)));
  }

  /** The manifest goes first and durably, so that it never names a later run of the same number. */
  void deleteFiles() {
    if (disk.exists(getPath(MANIFEST))) {
      deleteFile(MANIFEST);
      disk.syncDirectory(directory);
    }
    disk.list(directory).forEach(this::deleteFile);
  }

  /**
   * Frees the last {@code byteCount} bytes of a file, and returns whether it has deleted the rest.
   */
  boolean shrinkFile(String name, long byteCount) {
    try (DiskFile file = disk.open(getPath(name))) {
      if (file.getSize() > byteCount) {
        file.truncate(file.getSize() - byteCount);
        return false;
      }
    }
    deleteFile(name);
    return true;
  }

  void deleteFile(String name) {
    disk.delete(getPath(name));
  }

  String getPath(String name) {
    return directory + "/" + name;
  }
}
