package labeljoin.server.backup;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import labeljoin.core.ServiceException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.NodeContext;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.FileDisk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that a node of a restored cluster copies from the backup before its first start. */
public final class RestoreDownload {
  private static final String FILE_NAME = IdentityDirectory.RESTORE_LIST_FILE;
  private static final Envelope ENVELOPE = new Envelope("LJBR", 1);
  private static final Logger LOG = LoggerFactory.getLogger(RestoreDownload.class);

  private static final String FIRST_START_FILE = "first-start";
  private static final String AGENT_DIRECTORY = "cluster";

  /** What a running node writes to its identity directory. None of them names its cluster. */
  private static final List<String> EARLIER_RUN_FILES =
      List.of(
          "metadata-position",
          "log-position",
          "log-peer-positions",
          "highest-version",
          "first-start-honored",
          NodeContext.COPY_MARKER);

  private record FileList(BackupLocation location, List<StoredFile> files) {}

  private RestoreDownload() {}

  static void writeFileList(
      IdentityDirectory directory, BackupLocation location, List<StoredFile> files) {
    JsonFiles.writeBytes(
        directory.path().resolve(FILE_NAME), ENVELOPE.encode(new FileList(location, files)));
  }

  /**
   * Blocks until the listed files, if any, are durable in {@code dataDirectory}. An interrupted
   * download resumes with the next file. The list stays, since a first start that forms no cluster
   * may be repeated on an empty directory.
   *
   * @param canPeersRefill tests, after a failed download, whether the cluster no longer needs the
   *     backup. This is then no first start, but one on an empty disk
   */
  public static void downloadFiles(
      IdentityDirectory directory, Path dataDirectory, BooleanSupplier canPeersRefill) {
    Disk identityDisk = new FileDisk(directory.statePath(), ProcessContext::halt);
    if (!identityDisk.exists(FILE_NAME)) {
      return;
    }
    Disk disk = new FileDisk(dataDirectory, ProcessContext::halt);
    if (!identityDisk.exists(FIRST_START_FILE) || disk.exists(AGENT_DIRECTORY)) {
      // The node has run before, so its peers refill it. The backup may have expired since.
      return;
    }
    List<String> staleFiles = EARLIER_RUN_FILES.stream().filter(identityDisk::exists).toList();
    if (!staleFiles.isEmpty()) {
      throw ServiceException.invalid(
          "%s holds a restored cluster's new identity, and the files %s of an earlier run. If the old cluster wrote them, delete them. If this node has run in the restored cluster, delete %s instead"
              .formatted(directory.statePath(), staleFiles, FIRST_START_FILE));
    }
    FileList list = ENVELOPE.decode(identityDisk.readAll(FILE_NAME), FileList.class);
    LOG.info("copying {} files from the backup in {}", list.files.size(), list.location);
    try (BlockingBlobStore store = new BlockingBlobStore(list.location)) {
      ParallelTasks.runForEach(list.files, file -> downloadFile(store, file, disk));
    } catch (ServiceException failure) {
      if (canPeersRefill.getAsBoolean()) {
        LOG.warn("the peers refill this node, since its download failed: {}", failure.getMessage());
        identityDisk.delete(FIRST_START_FILE);
        identityDisk.syncDirectory("");
        return;
      }
      throw ServiceException.invalid(
          "cannot copy this node's files from the backup in "
              + list.location
              + ": "
              + failure.getMessage());
    }
    list.files.stream()
        .map(file -> Disk.getParent(file.path()))
        .distinct()
        .forEach(disk::syncDirectory);
  }

  private static void downloadFile(BlockingBlobStore store, StoredFile file, Disk disk) {
    if (disk.exists(file.path())) {
      return;
    }
    String temporaryPath = file.path() + ".tmp";
    try (DiskFile output = disk.create(temporaryPath)) {
      file.readParts(store, (_, part) -> output.write(output.getSize(), ByteBuffer.wrap(part)));
      output.sync();
    }
    disk.rename(temporaryPath, file.path());
  }
}
