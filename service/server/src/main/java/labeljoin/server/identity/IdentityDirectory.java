package labeljoin.server.identity;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import labeljoin.node.backup.MetadataImport;
import labeljoin.server.runtime.RuntimeDirectory;
import labeljoin.server.security.Authorizer;
import labeljoin.server.security.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * The files that make a machine one node of one cluster. They live outside the data directory, so
 * they outlast its loss.
 *
 * @param path what {@code init} has written; a node only reads it, unless it is {@code statePath}
 * @param statePath where the node keeps the small files that expose an older data directory
 */
public record IdentityDirectory(Path path, Path statePath) {
  private static final String IDENTITY_FILE = "identity.json";
  private static final String REMOVED_FILE = "removed";
  private static final String RECOVERY_TOKEN_FILE = "recovery.token";
  static final String FIRST_START_FILE = "first-start";
  public static final String RESTORE_LIST_FILE = "restore-files";

  public IdentityDirectory(Path path) {
    this(path, path);
  }

  /**
   * Returns this identity with its state below {@code stateDirectory}, or for null below {@link
   * #path}. Each generation has its own, so a replacement can be installed over its predecessor.
   */
  public IdentityDirectory locateState(@Nullable Path stateDirectory) throws IOException {
    Path base = Objects.requireNonNullElse(stateDirectory, path);
    int generation = read().self().generation();
    return new IdentityDirectory(
        path, generation == 0 ? base : base.resolve("generation-" + generation));
  }

  /** Creates {@link #statePath}, and before a first start copies the files that it consumes. */
  public void prepareState() throws IOException {
    try {
      Files.createDirectories(statePath);
    } catch (FileSystemException e) {
      throw ServiceException.invalid(
          "cannot create " + statePath + "; pass a writable --state-dir");
    }
    if (!Files.isWritable(statePath)
        && !Files.exists(statePath.resolve(AgentStorage.POSITION_PATH))) {
      throw ServiceException.invalid(statePath + " is read-only; pass a writable --state-dir");
    }
    boolean hasRun =
        Files.exists(statePath.resolve(FirstStartCheck.HONORED_FILE))
            || Files.exists(statePath.resolve(AgentStorage.POSITION_PATH));
    if (statePath.equals(path)
        || read().self().generation() > 0
        || (hasRun && !hasNewRestoreList())) {
      return;
    }
    for (String name : List.of(MetadataImport.SNAPSHOT_FILE, RESTORE_LIST_FILE, FIRST_START_FILE)) {
      if (Files.exists(path.resolve(name))) {
        JsonFiles.writeBytes(statePath.resolve(name), Files.readAllBytes(path.resolve(name)));
      }
    }
  }

  /** Returns whether the state is from before a restore; its first start then names those files. */
  private boolean hasNewRestoreList() throws IOException {
    Path list = path.resolve(RESTORE_LIST_FILE);
    Path copy = statePath.resolve(RESTORE_LIST_FILE);
    return Files.exists(list) && (!Files.exists(copy) || Files.mismatch(list, copy) >= 0);
  }

  public NodeIdentity read() throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (!Files.exists(file)) {
      throw ServiceException.invalid(
          path + " has no " + IDENTITY_FILE + "; `labeljoin init` creates one directory per node");
    }
    NodeIdentity identity = JsonFiles.read(file, NodeIdentity.class);
    if (identity.formatVersion() != NodeIdentity.FORMAT_VERSION) {
      throw ServiceException.invalid(
          file
              + " has format version "
              + identity.formatVersion()
              + "; expected "
              + NodeIdentity.FORMAT_VERSION);
    }
    return identity;
  }

  public void write(NodeIdentity identity) throws IOException {
    JsonFiles.write(path.resolve(IDENTITY_FILE), identity);
  }

  public TlsFiles getTlsFiles() {
    return new TlsFiles(
        path.resolve("ca.pem"),
        path.resolve("certificate.pem"),
        path.resolve("key.pem"),
        path.resolve("key-and-certificate.pem"));
  }

  /** Returns the SHA-256 of the admin token that an operator has put here, or null. */
  public @Nullable String readRecoveryTokenHash() throws IOException {
    Path file = path.resolve(RECOVERY_TOKEN_FILE);
    if (!Files.exists(file)) {
      return null;
    }
    String token = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    if (!token.matches("\\p{Graph}{32,}")) {
      throw ServiceException.invalid(file + " must hold one token of at least 32 characters");
    }
    return Authorizer.hashToken(token);
  }

  /** Opens the node's store on tmpfs, which another identity or a {@code recover-copy} empties. */
  public RuntimeStore openRuntimeStore() throws IOException {
    NodeIdentity identity = read();
    Path copyMarker = statePath.resolve(NodeContext.COPY_MARKER);
    String copyId = Files.exists(copyMarker) ? Files.readString(copyMarker) : "";
    return RuntimeDirectory.open(
        statePath, String.join("/", identity.clusterId(), identity.self().id(), copyId));
  }

  /** Returns whether the node has learned that it was removed from its cluster, or replaced. */
  public boolean isRemoved() {
    return Files.exists(statePath.resolve(REMOVED_FILE));
  }

  void markRemoved() {
    JsonFiles.writeBytes(statePath.resolve(REMOVED_FILE), new byte[0]);
  }

  public void createFirstStartMarker() {
    JsonFiles.writeBytes(path.resolve(FIRST_START_FILE), new byte[0]);
  }
}
