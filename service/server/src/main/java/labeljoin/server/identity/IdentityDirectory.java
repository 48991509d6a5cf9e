package labeljoin.server.identity;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import labeljoin.server.runtime.RuntimeDirectory;
import labeljoin.server.security.Authorizer;
import labeljoin.server.security.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * The files that make a machine one node of one cluster. They live outside the data directory, so
 * they outlast its loss.
 */
public record IdentityDirectory(Path path) {
  private static final String IDENTITY_FILE = "identity.json";
  private static final String REMOVED_FILE = "removed";
  private static final String RECOVERY_TOKEN_FILE = "recovery.token";
  static final String FIRST_START_FILE = "first-start";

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
    Path copyMarker = path.resolve(NodeContext.COPY_MARKER);
    String copyId = Files.exists(copyMarker) ? Files.readString(copyMarker) : "";
    return RuntimeDirectory.open(
        path, String.join("/", identity.clusterId(), identity.self().id(), copyId));
  }

  /** Returns whether the node has learned that it was removed from its cluster. */
  public boolean isRemoved() {
    return Files.exists(path.resolve(REMOVED_FILE));
  }

  void markRemoved() {
    JsonFiles.writeBytes(path.resolve(REMOVED_FILE), new byte[0]);
  }

  public void createFirstStartMarker() {
    JsonFiles.writeBytes(path.resolve(FIRST_START_FILE), new byte[0]);
  }
}
