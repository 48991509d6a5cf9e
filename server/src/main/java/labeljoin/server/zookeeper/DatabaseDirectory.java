package labeljoin.server.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.format.Envelope;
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

  private static final String EPOCH_BOUND_FILE = "acceptedEpochBound";
  private static final Envelope EPOCH_BOUND_ENVELOPE = new Envelope("LJZE", 1);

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
      Files.write(root.resolve("initialize"), new byte[0]);
    }
    syncPath(root);
    syncPath(root.resolve(".."));
  }

  /**
   * Makes the database loadable. A damaged one moves to {@code damaged/}, where it replaces any
   * earlier one, and the server goes on as after the loss of its disk.
   *
   * @throws IOException if the disk has no space for the server; a later call may succeed
   */
  void verifyDatabase() throws IOException {
    checkFreeSpace();
    try {
      loadDatabase();
    } catch (IOException | RuntimeException e) {
      // Loading writes too, and a disk that has just filled up is no damage.
      checkFreeSpace();
      Path damaged = root.resolve("damaged");
      LOG.error("moving ZooKeeper's damaged database to {}; the peers will refill it", damaged, e);
      for (Path file : listFiles(damaged)) {
        Files.delete(file);
      }
      Files.deleteIfExists(damaged);
      Files.move(database, damaged);
      createDirectory(false);
    }
    syncFiles();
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
   * Loading does not sync the first snapshot, without which no log is usable, nor a log's tail that
   * the last server had not synced.
   */
  private void syncFiles() throws IOException {
    for (Path file : listFiles(database)) {
      syncPath(file);
    }
    syncDirectory();
  }

  private void loadDatabase() throws IOException {
    TransactionLogCheck logs =
        new TransactionLogCheck(
            Util.sortDataDir(database.toFile().listFiles(), "log", true).stream()
                .filter(file -> Util.isLogFileName(file.getName()))
                .map(File::toPath)
                .toList());
    FileTxnSnapLog files = new FileTxnSnapLog(root.toFile(), root.toFile());
    try {
      QuorumPeer peer = new QuorumPeer();
      peer.setTxnFactory(files);
      ZKDatabase tree = new ZKDatabase(files);
      peer.setZKDatabase(tree);
      loadWithEpochs(peer, tree);
      LOG.info("ZooKeeper's last zxid is 0x{}", Long.toHexString(peer.getLastLoggedZxid()));
      checkEpochBound(peer.getAcceptedEpoch());
      SnapshotInfo snapshot = files.getLastSnapshotInfo();
      logs.checkContinuity(snapshot == null ? 0 : snapshot.zxid);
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
    if (Files.exists(file)
        && acceptedEpoch > EPOCH_BOUND_ENVELOPE.decode(Files.readAllBytes(file), Long.class)) {
      throw new IOException("acceptedEpoch " + acceptedEpoch + " is above the bound in " + file);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
