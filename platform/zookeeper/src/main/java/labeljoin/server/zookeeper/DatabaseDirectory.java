package labeljoin.server.zookeeper;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import labeljoin.core.format.Envelope;
import labeljoin.server.runtime.DiskWatchdog;
import labeljoin.server.runtime.FileDisk;
import labeljoin.server.runtime.Posix;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** ZooKeeper's files: their creation, verification, durability and deletion. */
final class DatabaseDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseDirectory.class);
  private static final int RETAINED_SNAPSHOT_COUNT = 3;
  private static final long MIN_FREE_BYTES = 4 << 20;

  private static final String FIRST_START_FILE = "initialize";
  private static final String TRUNCATED_DIRECTORY = "truncated";
  private static final String EPOCH_BOUND_FILE = "acceptedEpochBound";
  private static final Envelope EPOCH_BOUND_ENVELOPE = new Envelope("LJZE", 1);

  /**
   * What a load of the files must reach. ZooKeeper takes a file or directory that it cannot open
   * for an absent one, and then loads less, or resets an epoch file.
   *
   * @param epochsByFile the values of the epoch files that exist
   */
  record Contents(long zxid, Map<Path, Long> epochsByFile) {}

  /** A file could be opened, and not read. */
  static final class UnreadableFileException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableFileException(Path file, IOException cause) {
      super("cannot read " + file + ": " + cause.getMessage(), cause);
    }
  }

  private final Path root;
  private final Path database;

  DatabaseDirectory(Path root) {
    this.root = root;
    database = root.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
  }

  Path getRoot() {
    return root;
  }

  /** Returns the path at which a snapshot is written before it gets its name. */
  Path getTemporaryFile() {
    return root.resolve("temporary");
  }

  /** Durably renames the temporary file to {@code target}. */
  void installTemporaryFile(Path target) throws IOException {
    syncPath(getTemporaryFile());
    Files.move(getTemporaryFile(), target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory();
  }

  /**
   * Creates the directory, with the marker that lets an empty database vote if {@code firstStart}.
   */
  void createDirectory(boolean firstStart) throws IOException {
    Files.createDirectories(database);
    if (firstStart) {
      Files.write(root.resolve(FIRST_START_FILE), new byte[0]);
    }
    syncPath(root);
    syncPath(root.resolve(".."));
  }

  /**
   * Loads the database from the device, and returns what it holds.
   *
   * @throws DamagedDatabaseException if every file can be read, and their content cannot be loaded
   * @throws IOException if the disk is full or a call has failed; a later call may succeed
   */
  Contents verifyDatabase() throws IOException {
    checkFreeSpace();
    syncAndEvictFiles();
    TransactionLogCheck logs = new TransactionLogCheck(listLogs(), this::truncateLog);
    logs.truncateAtGap(
        listFiles(database).stream()
            .mapToLong(file -> Util.getZxidFromName(file.getFileName().toString(), "snapshot"))
            .max()
            .orElse(-1));
    Contents expected = new Contents(logs.getLastZxid(), readEpochs());
    long zxid;
    try {
      zxid = loadDatabase(logs, expected);
    } catch (IOException | RuntimeException e) {
      restoreEpochs(expected);
      if (isSystemCallFailure(e)) {
        throw new IOException(e);
      }
      // ZooKeeper reports a failed read or write as it does damage, so the disk must pass again.
      checkFreeSpace();
      for (Path file : listFiles(database)) {
        readFile(file);
      }
      throw new DamagedDatabaseException(
          String.valueOf(e.getCause() == null ? e : e.getCause()), e);
    }
    // Loading does not sync the first snapshot, without which no log is usable.
    syncAndEvictFiles();
    return new Contents(zxid, readEpochs());
  }

  /**
   * Replaces {@code log} by its first {@code validBytes}, since a truncation in place would write a
   * block that has synced records. The original stays until {@link #deleteTruncatedLogs}.
   */
  void truncateLog(Path log, int validBytes) throws IOException {
    LOG.warn("truncating the torn end of {} at byte {}", log, validBytes);
    byte[] content = readFile(log);
    Path originals = Files.createDirectories(root.resolve(TRUNCATED_DIRECTORY));
    Files.write(getTemporaryFile(), content);
    installTemporaryFile(originals.resolve(log.getFileName()));
    if (validBytes <= TransactionLogCheck.FILE_HEADER_BYTES) {
      Files.delete(log);
      syncDirectory();
    } else {
      Files.write(getTemporaryFile(), Arrays.copyOf(content, validBytes));
      installTemporaryFile(log);
    }
  }

  /** Call it once the server has a quorum's history. */
  void deleteTruncatedLogs() throws IOException {
    for (Path file : listFiles(root.resolve(TRUNCATED_DIRECTORY))) {
      Files.delete(file);
    }
  }

  void syncLogs() throws IOException {
    for (Path log : listLogs()) {
      syncPath(log);
    }
    syncDirectory();
  }

  /** Throws {@link UnreadableFileException} for a failed read, and not for a failed open. */
  static byte[] readFile(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      throw new UnreadableFileException(file, e);
    }
  }

  /** Throws unless {@code peer} has loaded all of {@code expected}. */
  static void checkLoaded(QuorumPeer peer, Contents expected) throws IOException {
    if (peer.getLastLoggedZxid() < expected.zxid()) {
      throw new IOException(
          "loaded zxid 0x%x; expected 0x%x".formatted(peer.getLastLoggedZxid(), expected.zxid()));
    }
    for (Map.Entry<Path, Long> epoch : expected.epochsByFile().entrySet()) {
      boolean isCurrent = epoch.getKey().endsWith(QuorumPeer.CURRENT_EPOCH_FILENAME);
      if ((isCurrent ? peer.getCurrentEpoch() : peer.getAcceptedEpoch()) < epoch.getValue()) {
        throw new FileNotFoundException("ZooKeeper could not open " + epoch.getKey());
      }
    }
  }

  /** Undoes the reset of an epoch file by a load that could not open it. */
  void restoreEpochs(Contents expected) throws IOException {
    for (Map.Entry<Path, Long> epoch : expected.epochsByFile().entrySet()) {
      if (readEpoch(epoch.getKey()) < epoch.getValue()) {
        Files.writeString(getTemporaryFile(), String.valueOf(epoch.getValue()));
        installTemporaryFile(epoch.getKey());
      }
    }
  }

  /**
   * Moves the database to {@code damaged/}, where it replaces any earlier one but the first: the
   * later ones came from the peers. The server then goes on as after the loss of its disk.
   */
  void quarantineDatabase() throws IOException {
    Path damaged = root.resolve("damaged");
    Path first = root.resolve("damaged-first");
    if (FileDisk.isPresent(damaged) && !FileDisk.isPresent(first)) {
      Files.move(damaged, first);
    }
    for (Path file : listFiles(damaged)) {
      Files.delete(file);
    }
    Files.deleteIfExists(damaged);
    Files.deleteIfExists(root.resolve(FIRST_START_FILE));
    Files.move(database, damaged);
    createDirectory(false);
  }

  /** Deletes all but the newest snapshots, and the logs that only the deleted ones need. */
  void purgeFiles() throws IOException {
    PurgeTxnLog.purge(root.toFile(), root.toFile(), RETAINED_SNAPSHOT_COUNT);
  }

  /**
   * Records, with a checksum, an epoch that the server is about to accept. ZooKeeper's own file has
   * none, and a server whose epoch was raised by damage would refuse every leader.
   */
  void writeEpochBound(long epoch) throws IOException {
    Path temporary =
        Files.write(
            database.resolve(EPOCH_BOUND_FILE + ".tmp"), EPOCH_BOUND_ENVELOPE.encode(epoch));
    syncPath(temporary);
    Files.move(temporary, database.resolve(EPOCH_BOUND_FILE), StandardCopyOption.ATOMIC_MOVE);
    syncDirectory();
  }

  /** Makes renames durable; ZooKeeper replaces its epoch files without doing so. */
  void syncDirectory() throws IOException {
    syncPath(database);
  }

  /** Writes what a snapshot and a new log would take, which also covers quotas. */
  private void checkFreeSpace() throws IOException {
    long snapshotBytes =
        listFiles(database).stream()
            .filter(file -> Util.isSnapshotFileName(file.getFileName().toString()))
            .mapToLong(file -> file.toFile().length())
            .max()
            .orElse(0);
    byte[] block = new byte[64 << 10];
    try (OutputStream output = Files.newOutputStream(getTemporaryFile())) {
      for (long size = 0; size < snapshotBytes + MIN_FREE_BYTES; size += block.length) {
        output.write(block);
      }
    } finally {
      Files.deleteIfExists(getTemporaryFile());
    }
  }

  /**
   * The last server may have left a log's tail in the page cache alone: unsynced, or marked as
   * clean by a failed fsync.
   */
  private void syncAndEvictFiles() throws IOException {
    List<Path> logs = listLogs();
    for (Path file : listFiles(database)) {
      syncPath(file);
      if (!logs.isEmpty() && file.equals(logs.getLast())) {
        evictLog(file, () -> Posix.evictFile(file));
      } else {
        Posix.evictFile(file);
      }
    }
    syncDirectory();
  }

  /**
   * Replaces {@code log} durably by its cached content if {@code eviction} makes it unreadable.
   * That happens on ext4 to a block whose first write has failed, until the next mount.
   */
  void evictLog(Path log, FailStopFiles.Write eviction) throws IOException {
    byte[] cached;
    try {
      cached = readFile(log);
    } finally {
      eviction.run();
    }
    try {
      readFile(log);
    } catch (UnreadableFileException e) {
      LOG.warn("{}; writing it again from the page cache", e.getMessage());
      Files.write(getTemporaryFile(), cached);
      installTemporaryFile(log);
    }
  }

  private List<Path> listLogs() throws IOException {
    return Util.sortDataDir(
            listFiles(database).stream().map(Path::toFile).toArray(File[]::new), "log", true)
        .stream()
        .filter(file -> Util.isLogFileName(file.getName()))
        .map(File::toPath)
        .toList();
  }

  private Map<Path, Long> readEpochs() throws IOException {
    Map<Path, Long> epochsByFile = new HashMap<>();
    for (String name :
        List.of(QuorumPeer.CURRENT_EPOCH_FILENAME, QuorumPeer.ACCEPTED_EPOCH_FILENAME)) {
      Path file = database.resolve(name);
      if (FileDisk.isPresent(file)) {
        epochsByFile.put(file, readEpoch(file));
      }
    }
    return epochsByFile;
  }

  private static long readEpoch(Path file) throws IOException {
    try {
      return Long.parseLong(new String(readFile(file), StandardCharsets.ISO_8859_1).strip());
    } catch (NumberFormatException e) {
      throw new DamagedDatabaseException(file + " holds no number", e);
    }
  }

  private static boolean isSystemCallFailure(Throwable failure) {
    return failure instanceof FileNotFoundException
        || failure instanceof FileSystemException
        || (failure.getCause() != null && isSystemCallFailure(failure.getCause()));
  }

  /** Returns the last zxid. */
  private long loadDatabase(TransactionLogCheck logs, Contents expected) throws IOException {
    FileTxnSnapLog files = new FileTxnSnapLog(root.toFile(), root.toFile());
    try {
      QuorumPeer peer = new QuorumPeer();
      peer.setTxnFactory(files);
      ZKDatabase tree = new CheckedDatabase(files);
      peer.setZKDatabase(tree);
      loadWithEpochs(peer, tree);
      LOG.info("ZooKeeper's last zxid is 0x{}", Long.toHexString(peer.getLastLoggedZxid()));
      checkLoaded(peer, expected);
      checkEpochBound(peer.getAcceptedEpoch());
      SnapshotInfo snapshot = files.getLastSnapshotInfo();
      logs.checkContinuity(snapshot == null ? 0 : snapshot.zxid);

      return peer.getLastLoggedZxid();
    } finally {
      files.close();
    }
  }

  /**
   * Loads the snapshot, the logs and the epoch files, and checks them against each other. A
   * follower stores its leader's history before that leader's epoch, so a failure between the two
   * leaves the current epoch too low. The history is then complete, and the epoch is raised to
   * match it.
   */
  private static void loadWithEpochs(QuorumPeer peer, ZKDatabase tree) throws IOException {
    try {
      peer.getLastLoggedZxid();
    } catch (RuntimeException e) {
      long epoch = ZxidUtils.getEpochFromZxid(tree.getDataTreeLastProcessedZxid());
      if (!tree.isInitialized()
          || epoch <= peer.getCurrentEpoch()
          || epoch > peer.getAcceptedEpoch()) {
        throw e;
      }
      LOG.warn("raising currentEpoch from {} to {}", peer.getCurrentEpoch(), epoch);
      peer.setCurrentEpoch(epoch);
    }
  }

  private void checkEpochBound(long acceptedEpoch) throws IOException {
    Path file = database.resolve(EPOCH_BOUND_FILE);
    if (FileDisk.isPresent(file)
        && acceptedEpoch > EPOCH_BOUND_ENVELOPE.decode(Files.readAllBytes(file), Long.class)) {
      throw new IOException("acceptedEpoch " + acceptedEpoch + " is above the bound in " + file);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (!FileDisk.isPresent(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      DiskWatchdog.runCall(
          () -> {
            channel.force(true);
            return true;
          });
    }
  }
}
