package labeljoin.server.runtime;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.RuntimeStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's {@link RuntimeStore} on tmpfs: below {@code $RUNTIME_DIRECTORY}, which systemd sets, or
 * else below {@code /dev/shm}.
 *
 * <pre>
 * labeljoin-UID/HASH/identity   a link to the identity directory, whose real path HASH is from
 * labeljoin-UID/HASH/NAME       length (i32) | {@link Envelope} of a value
 * </pre>
 */
public final class RuntimeDirectory implements RuntimeStore {
  private static final Logger LOG = LoggerFactory.getLogger(RuntimeDirectory.class);
  private static final Envelope ENVELOPE = new Envelope("LJRV", 1);
  private static final String IDENTITY_LINK = "identity";
  private static final String OWNER_NAME = "owner";

  /** The name of a value, and of its copy in the identity directory. */
  private static final String STOP_ID_NAME = "stop-id";

  private final Path path;

  /** Unlike a channel, such a file is not closed by an interrupt of the writing thread. */
  private final Map<String, RandomAccessFile> filesByName = new HashMap<>();

  private RuntimeDirectory(Path path) {
    this.path = path;
  }

  /**
   * Opens the store of the node in {@code identityDirectory}, without the values of any other
   * {@code owner}, or of another {@link #markStopped} call than the directory's last. It also
   * deletes the stores whose identity directory no longer exists. Without a usable tmpfs, the store
   * lasts as long as the process.
   */
  public static RuntimeStore open(Path identityDirectory, String owner) {
    try {
      Path path = findPath(identityDirectory);
      deleteOrphans(Objects.requireNonNull(path.getParent()));
      RuntimeDirectory directory = new RuntimeDirectory(path);
      if (!owner.equals(directory.readValue(OWNER_NAME, String.class))
          || !directory.hasSameStopId(identityDirectory)) {
        deleteDirectory(path);
        Files.createDirectory(path);
        Files.createSymbolicLink(path.resolve(IDENTITY_LINK), identityDirectory.toRealPath());
        directory.writeValue(STOP_ID_NAME, readStopId(identityDirectory));
        directory.writeValue(OWNER_NAME, owner);
      }
      return directory;
    } catch (IOException e) {
      LOG.warn(
          "each restart of this node counts as a reboot; set RUNTIME_DIRECTORY to a directory on tmpfs: {}",
          e.toString());
      return RuntimeStore.createInMemory();
    }
  }

  /**
   * Binds the store of a stopped node to the present contents of {@code identityDirectory}. Its
   * next start keeps the values, unless an earlier copy has replaced that directory: that counts as
   * a reboot, so a local cluster's whole directory can be restored.
   */
  public static void markStopped(Path identityDirectory) {
    try {
      RuntimeDirectory directory = new RuntimeDirectory(findPath(identityDirectory));
      if (directory.hasSameStopId(identityDirectory)) {
        String stopId = UUID.randomUUID().toString();
        // An incomplete or lost file equals no value, so it needs no sync.
        Files.writeString(identityDirectory.resolve(STOP_ID_NAME), stopId);
        directory.writeValue(STOP_ID_NAME, stopId);
        for (RandomAccessFile file : directory.filesByName.values()) {
          file.close();
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot write {} of {}: {}", STOP_ID_NAME, identityDirectory, e.toString());
    }
  }

  private boolean hasSameStopId(Path identityDirectory) throws IOException {
    return readStopId(identityDirectory).equals(readValue(STOP_ID_NAME, String.class));
  }

  private static String readStopId(Path identityDirectory) throws IOException {
    Path file = identityDirectory.resolve(STOP_ID_NAME);
    return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
  }

  /** Deletes the store of a node that is not running, as a reboot does. */
  public static void delete(Path identityDirectory) {
    try {
      deleteDirectory(findPath(identityDirectory));
    } catch (IOException e) {
      LOG.debug("no runtime directory of {} was deleted: {}", identityDirectory, e.toString());
    }
  }

  @Override
  public synchronized <T> @Nullable T readValue(String name, Class<T> type) {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(path.resolve(name)))) {
      return ENVELOPE.decode(input.readNBytes(Math.max(0, input.readInt())), type);
    } catch (IOException | CorruptDataException e) {
      return null;
    }
  }

  @Override
  public synchronized void writeValue(String name, Object value) {
    byte[] content = ENVELOPE.encode(value);
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + content.length);
    try {
      RandomAccessFile file = filesByName.get(name);
      if (file == null) {
        file = new RandomAccessFile(path.resolve(name).toFile(), "rw");
        filesByName.put(name, file);
      }
      file.seek(0);
      file.write(bytes.putInt(content.length).put(content).array());
    } catch (IOException e) {
      discardValue(name, e);
    }
  }

  /** An outdated value would vouch for an older disk, so a failure to delete it is thrown. */
  private void discardValue(String name, IOException cause) {
    LOG.debug("cannot write {}: {}", path.resolve(name), cause.toString());
    try (RandomAccessFile _ = filesByName.remove(name)) {
      Files.deleteIfExists(path.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the node's directory, whose parent exists and belongs to this process's user. */
  private static Path findPath(Path identityDirectory) throws IOException {
    String configured = System.getenv("RUNTIME_DIRECTORY");
    Path base = Path.of(configured == null ? "/dev/shm" : configured.split(":", 2)[0]);
    if (!Files.getFileStore(base).type().equals("tmpfs")) {
      throw new IOException(base + " is not on tmpfs");
    }
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path root =
        Files.createDirectories(
            base.resolve("labeljoin-" + userId),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!userId.equals(Files.getAttribute(root, "unix:uid", LinkOption.NOFOLLOW_LINKS))) {
      throw new IOException(root + " belongs to another user than " + userId);
    }
    byte[] key = identityDirectory.toRealPath().toString().getBytes(StandardCharsets.UTF_8);
    return root.resolve(UUID.nameUUIDFromBytes(key).toString());
  }

  /** A failure must not keep a node from its own store, whose values would then be outdated. */
  private static void deleteOrphans(Path root) {
    try {
      for (Path directory : listFiles(root)) {
        Path link = directory.resolve(IDENTITY_LINK);
        if (Files.isSymbolicLink(link) && Files.notExists(link)) {
          deleteDirectory(directory);
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot delete the unused directories of {}: {}", root, e.toString());
    }
  }

  /** Another process may delete {@code directory} at the same time. */
  private static void deleteDirectory(Path directory) throws IOException {
    for (Path file : listFiles(directory)) {
      Files.deleteIfExists(file);
    }
    Files.deleteIfExists(directory);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    }
  }
}
