package labeljoin.server.identity;

import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a release out of a cluster whose protocol version it does not support. The version is in a
 * file of its own, so that such a release refuses to start before it reads any other, also while
 * every peer is down.
 */
final class ProtocolGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ProtocolGuard.class);
  private static final String FILE_NAME = "protocol-version";
  private static final Envelope ENVELOPE = new Envelope("LJDV", 1);

  private final Disk dataDisk;
  private volatile @Nullable Integer version;

  /** Throws {@link ServiceException} if this release does not support the stored version. */
  ProtocolGuard(Disk dataDisk) {
    this.dataDisk = dataDisk;
    Integer stored = readVersion(dataDisk);
    if (stored != null && !ProtocolVersions.SUPPORTED.containsVersion(stored)) {
      throw new ServiceException(
          ErrorCode.CONFLICT, ProtocolVersions.SUPPORTED.describeMismatch(stored));
    }
    version = stored;
  }

  /** Returns the supported versions, without those that the cluster has left behind. */
  ProtocolVersions getUsableVersions() {
    Integer known = version;
    return known == null
        ? ProtocolVersions.SUPPORTED
        : new ProtocolVersions(known, ProtocolVersions.SUPPORTED.max());
  }

  /** Stores the cluster's version, or completes {@code exitReason} if it is not supported. */
  void acceptVersion(int clusterVersion, CompletableFuture<String> exitReason) {
    Integer known = version;
    if (!ProtocolVersions.SUPPORTED.containsVersion(clusterVersion)) {
      exitReason.complete(ProtocolVersions.SUPPORTED.describeMismatch(clusterVersion));
    } else if (known == null || clusterVersion > known) {
      version = clusterVersion;
      try {
        dataDisk.writeAtomically(FILE_NAME, ENVELOPE.encode(clusterVersion));
      } catch (UncheckedIOException e) {
        LOG.warn("cannot write {}; the next start tries again: {}", FILE_NAME, e.getMessage());
      }
    }
  }

  /** A damaged file counts as absent: the peers check the version too. */
  private static @Nullable Integer readVersion(Disk dataDisk) {
    try {
      return dataDisk.exists(FILE_NAME)
          ? ENVELOPE.decode(dataDisk.readAll(FILE_NAME), Integer.class)
          : null;
    } catch (CorruptDataException | UncheckedIOException e) {
      return null;
    }
  }
}
