package labeljoin.server.backup;

import java.nio.file.Path;
import labeljoin.core.ServiceException;
import labeljoin.core.config.BucketLocation;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's backups are. Exactly one component is set.
 *
 * @param directory an absolute path
 */
public record BackupLocation(@Nullable BucketLocation bucket, @Nullable String directory) {
  /** {@code text} is an {@code s3://} URL or a path. */
  public static BackupLocation parse(
      String text, @Nullable String endpoint, @Nullable String region) {
    if (text.contains("://") || text.startsWith("s3:")) {
      return new BackupLocation(
          BucketLocation.parse("the backup's ", text, endpoint, region), null);
    } else if (endpoint != null || region != null) {
      throw ServiceException.invalid(
          "--endpoint and --region need an s3:// location, not the directory " + text);
    }
    return new BackupLocation(null, Path.of(text).toAbsolutePath().normalize().toString());
  }

  @Override
  public String toString() {
    return bucket == null ? String.valueOf(directory) : bucket.url();
  }
}
