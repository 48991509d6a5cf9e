package labeljoin.server.identity;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.ServiceException;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.storage.PositionFile;
import labeljoin.log.wal.WalFileId;
import labeljoin.node.backup.CopyRecovery;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.FileDisk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The claim of one process of one node on its data directory, and on its log directory if that is
 * separate. It must stay reachable.
 *
 * <p>A node would refill an empty log from its peers. But if only an option or a mount is missing,
 * that would fill the wrong device and abandon a copy of acknowledged records, so it is refused.
 */
public final class DataDirectory implements AutoCloseable {
  private static final String LOCK_FILE = "lock";
  private static final String PROBE_FILE = "link-probe";
  private static final String OWNER_FILE = "owner";
  private static final String LOG_OWNER_FILE = "log-owner";

  /**
   * In a data directory, it means that the log is in a separate directory. An emptied one gets it
   * back from the identity directory.
   */
  private static final String SEPARATE_LOG_FILE = "separate-log";

  private static final Envelope ENVELOPE = new Envelope("LJDD", 1);

  /**
   * Follows the node id in an owner file once this release has run there. Every earlier release
   * then refuses the directory as another node's, where it would take newer formats for damage.
   */
  private static final String RELEASE_SUFFIX = " (release 0.4 or later)";

  private static final String RELEASE_031_SUFFIX = " (release 0.3.1 or later)";

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private record Owner(String clusterId, String nodeId) {}

  private final Path path;
  private final Disk disk;
  private final Path identityPath;
  private final Disk identityDisk;
  private final Owner owner;
  private final Owner markedOwner;
  private final Map<String, Disk> unmarkedDisksByFile = new TreeMap<>();
  private final List<FileLock> locks = new ArrayList<>();
  private boolean isUpgrade;

  private DataDirectory(Path path, Path identityPath, Owner owner) {
    this.identityPath = identityPath;
    identityDisk = new FileDisk(identityPath, ProcessContext::halt);
    this.path = path;
    this.owner = owner;
    markedOwner = new Owner(owner.clusterId, owner.nodeId + RELEASE_SUFFIX);
    disk = new FileDisk(path, ProcessContext::halt);
  }

  /**
   * Creates {@code path} if needed, and refuses a directory that is in use, lacks hard links,
   * belongs to another node, is not where the node's log is, or may be an older copy that nothing
   * exposes.
   *
   * @param logPath an existing directory, or null if the log is in {@code path}
   */
  public static DataDirectory claim(
      Path path, @Nullable Path logPath, Path identityPath, String clusterId, String nodeId)
      throws IOException {
    Files.createDirectories(path);
    DataDirectory directory = new DataDirectory(path, identityPath, new Owner(clusterId, nodeId));
    try {
      directory.claimDirectories(logPath);
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
    return directory;
  }

  /**
   * Lets the stopped node of {@code identity} start on {@code path}.
   *
   * @param isNewest whether only the node's identity directory was lost; otherwise it is marked as
   *     a copy
   */
  public static void recoverCopy(Path path, IdentityDirectory identity, boolean isNewest)
      throws IOException {
    NodeIdentity node = identity.read();
    try (DataDirectory directory =
        new DataDirectory(
            path, identity.statePath(), new Owner(node.clusterId(), node.self().id()))) {
      directory.lockDirectory(path, "data");
      directory.claimOwnerFile(path, OWNER_FILE, "data");
      if (!isNewest) {
        CopyRecovery.markCopy(directory.disk, directory.identityDisk, UUID.randomUUID().toString());
      } else if (AgentStorage.isPositionMissing(directory.disk, directory.identityDisk)) {
        PositionFile.clearFile(directory.identityDisk, AgentStorage.POSITION_PATH);
      } else {
        throw ServiceException.invalid(
            "nothing was changed, since " + identity.statePath() + " lacks no position");
      }
    }
  }

  /** Returns whether a directory had an owner, but not the mark of {@link #markRelease}. */
  public boolean isUpgrade() {
    return isUpgrade;
  }

  /** Locks earlier releases out. Call it before any component writes. */
  public void markRelease() {
    unmarkedDisksByFile.forEach(
        (name, ownedDisk) -> {
          try {
            ownedDisk.writeAtomically(name, ENVELOPE.encode(markedOwner));
          } catch (UncheckedIOException e) {
            // A node must be able to start on a full disk.
            LOG.warn("cannot write {}; the next start tries again: {}", name, e.getMessage());
          }
        });
  }

  @Override
  public void close() throws IOException {
    for (FileLock lock : locks) {
      lock.channel().close();
    }
  }

  private void claimDirectories(@Nullable Path logPath) throws IOException {
    if (disk.exists(LOG_OWNER_FILE)) {
      throw ServiceException.invalid("--data-dir " + path + " is a node's --log-dir");
    }
    lockDirectory(path, "data");
    checkHardLinks(path);
    boolean hadSeparateLog = owner.equals(readOwner(identityDisk, SEPARATE_LOG_FILE));
    if (hadSeparateLog && !disk.exists(OWNER_FILE)) {
      disk.writeAtomically(SEPARATE_LOG_FILE, ENVELOPE.encode(owner));
    }
    claimOwnerFile(path, OWNER_FILE, "data");
    checkPositionIsKept();
    if (logPath == null) {
      checkLogIsInside();
      if (hadSeparateLog) {
        identityDisk.delete(SEPARATE_LOG_FILE);
        identityDisk.syncDirectory("");
      }
    } else {
      claimLogDirectory(logPath);
      if (!hadSeparateLog) {
        identityDisk.writeAtomically(SEPARATE_LOG_FILE, ENVELOPE.encode(owner));
      }
    }
  }

  /**
   * Refuses a locked {@code directory} that takes a new file but no hard link. One that takes
   * neither passes, since a node must be able to start on a full disk.
   */
  static void checkHardLinks(Path directory) {
    Path probe = directory.resolve(PROBE_FILE);
    try {
      Files.deleteIfExists(probe);
      Files.delete(Files.createFile(probe));
    } catch (IOException e) {
      LOG.warn("cannot check whether {} supports hard links: {}", directory, e.toString());
      return;
    }
    try {
      Files.delete(Files.createLink(probe, directory.resolve(LOCK_FILE)));
    } catch (IOException | UnsupportedOperationException e) {
      throw ServiceException.invalid(
          "--data-dir %s must be on a file system with hard links, such as ext4 or XFS, but creating one failed: %s"
              .formatted(directory, e));
    }
  }

  private void checkPositionIsKept() {
    if (AgentStorage.isPositionMissing(disk, identityDisk)) {
      throw ServiceException.invalid(
          "the identity directory %s lacks %s, so the data in %s may be an older copy, on which the cluster would reuse cut numbers and accept revoked tokens. If the other nodes have their data, empty this data directory. Otherwise run `labeljoin recover-copy`; see \"Copies and snapshots\" in docs/runbook.md"
              .formatted(identityPath, AgentStorage.POSITION_PATH, path));
    }
  }

  private void checkLogIsInside() {
    if (!disk.exists(SEPARATE_LOG_FILE)) {
      return;
    }
    if (!hasLog(disk)) {
      throw ServiceException.invalid(
          "the node last ran with --log-dir; pass it again, or move that directory's log/ to "
              + path
              + ". "
              + describeRefill());
    }
    disk.delete(SEPARATE_LOG_FILE);
    disk.syncDirectory("");
  }

  private void claimLogDirectory(Path logPath) throws IOException {
    if (!Files.isDirectory(logPath)) {
      throw ServiceException.invalid(
          "--log-dir " + logPath + " is not a directory; mount its device, or create it");
    }
    if (logPath.toRealPath().startsWith(path.toRealPath())
        || path.toRealPath().startsWith(logPath.toRealPath())) {
      throw ServiceException.invalid(
          "--log-dir " + logPath + " and --data-dir " + path + " must not contain each other");
    }
    Disk logDisk = new FileDisk(logPath, ProcessContext::halt);
    if (logDisk.exists(OWNER_FILE)) {
      throw ServiceException.invalid("--log-dir " + logPath + " is a node's --data-dir");
    }
    if (hasLog(disk)) {
      throw ServiceException.invalid(
          "the node's log is in %s; move that directory into --log-dir %s, and run sync"
              .formatted(path.resolve(WalFileId.DIRECTORY), logPath));
    }
    if (disk.exists(SEPARATE_LOG_FILE) && !logDisk.exists(LOG_OWNER_FILE) && !hasLog(logDisk)) {
      throw ServiceException.invalid(
          "--log-dir " + logPath + " lacks the node's log; mount its device. " + describeRefill());
    }
    lockDirectory(logPath, "log");
    claimOwnerFile(logPath, LOG_OWNER_FILE, "log");
    if (!disk.exists(SEPARATE_LOG_FILE)) {
      disk.writeAtomically(SEPARATE_LOG_FILE, ENVELOPE.encode(owner));
    }
    if (AgentStorage.isLogNewerThanCopy(disk, logDisk, identityDisk)) {
      setLogAside(logPath, logDisk);
    }
  }

  /**
   * A later log may lack what the copy's cuts cover, and have groups and features that the copy
   * does not know. The node then starts as after the loss of its log.
   */
  private void setLogAside(Path logPath, Disk logDisk) throws IOException {
    if (hasLog(logDisk)) {
      Path target = Files.createTempDirectory(logPath, "newer-than-copy-");
      LOG.warn(
          "the log in {} is newer than the copy in {}; moving it to {}", logPath, path, target);
      Files.move(logPath.resolve(WalFileId.DIRECTORY), target, StandardCopyOption.ATOMIC_MOVE);
      logDisk.syncDirectory("");
    }
    AgentStorage.forgetNewerLog(logDisk);
  }

  private String describeRefill() {
    return "If the log is lost, delete "
        + path.resolve(SEPARATE_LOG_FILE)
        + ", and the node refills it from its peers";
  }

  private static boolean hasLog(Disk disk) {
    return !disk.list(WalFileId.DIRECTORY).isEmpty();
  }

  private void lockDirectory(Path directory, String kind) throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    FileLock lock = channel.tryLock();
    if (lock == null) {
      channel.close();
      throw ServiceException.invalid(
          "the " + kind + " directory " + directory + " is in use by another process");
    }
    locks.add(lock);
  }

  private void claimOwnerFile(Path directory, String name, String kind) {
    Disk ownedDisk = new FileDisk(directory, ProcessContext::halt);
    Owner actual = readOwner(ownedDisk, name);
    if (markedOwner.equals(actual)) {
      return;
    }
    unmarkedDisksByFile.put(name, ownedDisk);
    if (actual == null) {
      ownedDisk.writeAtomically(name, ENVELOPE.encode(owner));
      return;
    }
    isUpgrade = true;
    String actualNodeId = actual.nodeId.replace(RELEASE_SUFFIX, "").replace(RELEASE_031_SUFFIX, "");
    if (!owner.equals(new Owner(actual.clusterId, actualNodeId))) {
      throw ServiceException.invalid(
          "the %s directory %s belongs to node %s of %s cluster"
              .formatted(
                  kind,
                  directory,
                  actualNodeId,
                  actual.clusterId.equals(owner.clusterId) ? "this" : "another"));
    }
  }

  /** A damaged owner file counts as absent: each component verifies its own files. */
  private static @Nullable Owner readOwner(Disk disk, String name) {
    if (!disk.exists(name)) {
      return null;
    }
    byte[] content = disk.readAll(name);
    if (ENVELOPE.isLaterFormat(content)) {
      throw ServiceException.invalid("a later release has written the node's file " + name);
    }
    try {
      return ENVELOPE.decode(content, Owner.class);
    } catch (CorruptDataException e) {
      return null;
    }
  }
}
