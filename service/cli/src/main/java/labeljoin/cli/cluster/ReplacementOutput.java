package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.cli.common.UsageException;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.server.runtime.Posix;
import labeljoin.server.security.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * Where {@code nodes replace} writes: the cluster's directory, or a directory that becomes the new
 * machine's identity. It is validated before the cluster changes.
 */
public final class ReplacementOutput {
  private final Path path;

  /** Issues the certificate, and keeps every identity current; null for a cluster without TLS. */
  private final @Nullable ClusterDirectory issuer;

  private final @Nullable String clusterId;

  /** Unless {@code path} is the cluster's directory, that is the one with {@code authorityFile}. */
  public ReplacementOutput(Path path, String nodeId, @Nullable Path authorityFile)
      throws IOException {
    this.path = path;
    if (new ClusterDirectory(path).exists()) {
      issuer = new ClusterDirectory(path);
    } else {
      checkIsUnused(path, nodeId);
      issuer =
          authorityFile == null
              ? null
              : new ClusterDirectory(
                  Objects.requireNonNull(authorityFile.toAbsolutePath().getParent()));
      if (issuer != null && !issuer.exists()) {
        throw createMissingIssuerFailure();
      }
    }
    clusterId = issuer == null ? null : issuer.checkCanIssue();
    Path existing =
        Stream.iterate(path.toAbsolutePath(), Path::getParent)
            .filter(Files::exists)
            .findFirst()
            .orElseThrow();
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      throw new UsageException("--output " + path + " is not writable");
    }
  }

  /** Returns the cluster that the directories belong to, or null if any will do. */
  public @Nullable String getClusterId() {
    return clusterId;
  }

  /** Returns the directory to install on the new machine. */
  public Path writeIdentity(NodeIdentity identity) throws IOException {
    Posix.restrictFileCreation();
    Files.createDirectories(path);
    IdentityDirectory target = new IdentityDirectory(path);
    if (issuer != null) {
      IdentityDirectory issued = issuer.recordReplacement(identity);
      if (issuer.path().equals(path)) {
        return issued.path();
      }
      TlsFiles files = issued.getTlsFiles();
      for (Path file :
          List.of(
              files.authorityCertificate(),
              files.certificate(),
              files.privateKey(),
              files.keyAndCertificate())) {
        if (identity.usesTls()) {
          JsonFiles.writeBytes(path.resolve(file.getFileName()), Files.readAllBytes(file));
        }
      }
    } else if (identity.usesTls()) {
      throw createMissingIssuerFailure();
    }
    target.write(identity);
    return path;
  }

  public static UsageException createMissingIssuerFailure() {
    return new UsageException(
        "a certificate needs the directory that `labeljoin init` wrote; pass it as --output, or its ca.pem as --ca-file");
  }

  /** An earlier try may have left certificates, or the whole identity. */
  private static void checkIsUnused(Path path, String nodeId) throws IOException {
    if (!Files.exists(path)) {
      return;
    }
    try (Stream<Path> files = Files.list(path)) {
      if (Files.exists(path.resolve("identity.json"))
          ? !new IdentityDirectory(path).read().self().id().equals(nodeId)
          : files.anyMatch(file -> !file.toString().matches(".*\\.(pem|tmp)"))) {
        throw new UsageException(
            "--output %s must be the cluster's directory, an empty one, or the identity of node %s"
                .formatted(path, nodeId));
      }
    }
  }
}
