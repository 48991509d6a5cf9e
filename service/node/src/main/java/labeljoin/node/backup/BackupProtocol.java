package labeljoin.node.backup;

import java.util.List;
import java.util.Objects;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.runtime.Endpoint;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code labeljoin backup}. A scorer passes them on; each may be repeated. {@code
 * NOT_FOUND} means that this backup cannot complete, but a new one may.
 */
public final class BackupProtocol {
  /** A backup ends if it is not renewed for this long. */
  public static final long LEASE_MILLIS = 60_000;

  /** What a call of {@link #UPDATE} asks for. */
  public enum Step {
    BEGIN,
    RENEW,
    /** Renews, and lets the archive delete files again. */
    RELEASE_ARCHIVE,
    END
  }

  /** The caller chooses {@code backupId}. */
  public record Update(String backupId, Step step) {
    public Update {
      Objects.requireNonNull(backupId);
      Objects.requireNonNull(step);
    }
  }

  /**
   * {@code snapshotBytes} is the size of the encoded {@link ClusterSnapshot}, or 0 until that is
   * complete.
   */
  public record Status(int snapshotBytes) {}

  /** Asks for a piece of the encoded snapshot. */
  public record SnapshotRead(String backupId, int position) {}

  /** Asks for a piece of a file in {@code directory} of any of {@code nodeIds}. */
  public record FileRead(List<String> nodeIds, String directory, FileRef file, long position) {
    public FileRead {
      nodeIds = List.copyOf(nodeIds);
      Objects.requireNonNull(directory);
      Objects.requireNonNull(file.name());
    }
  }

  /** At least one byte from the requested position on. */
  public record Piece(byte[] bytes) {}

  /**
   * What {@code init} fixed, as far as the data depends on it.
   *
   * @param restorePoint null unless {@code labeljoin restore} created the cluster, and in a backup
   *     of release 0.3.0
   * @param retentionMillis the present one; null in a backup before release 0.4
   */
  public record Constants(
      String clusterId,
      long idHashKey,
      long clockAnchorWallMillis,
      String configYaml,
      @Nullable RestorePoint restorePoint,
      @Nullable Long retentionMillis) {}

  public static final Endpoint<Update, Status> UPDATE =
      new Endpoint<>("backup.update", 1, Update.class, Status.class, Endpoint.TrafficClass.CONTROL);
  public static final Endpoint<SnapshotRead, Piece> READ_SNAPSHOT =
      new Endpoint<>(
          "backup.read-snapshot", 1, SnapshotRead.class, Piece.class, Endpoint.TrafficClass.BULK);

  private BackupProtocol() {}
}
