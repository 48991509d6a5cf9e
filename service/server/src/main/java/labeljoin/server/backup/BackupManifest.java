package labeljoin.server.backup;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.format.Envelope;
import labeljoin.node.backup.BackupProtocol;
import labeljoin.node.backup.ClusterSnapshot;

/**
 * The root of one backup. It is written after all that it names.
 *
 * @param encodedSnapshot a {@link ClusterSnapshot}
 */
record BackupManifest(
    BackupProtocol.Constants constants,
    byte[] encodedSnapshot,
    List<StoredFile> localFiles,
    List<StoredFile> coldFiles) {
  static final Envelope ENVELOPE = new Envelope("LJBM", 1);

  List<StoredFile> listFiles() {
    return Stream.concat(localFiles.stream(), coldFiles.stream()).toList();
  }

  /** Returns the wall time after which every prediction in a backup has expired. */
  static long getRetentionWallMillis(BackupProtocol.Constants constants) {
    PipelineConfig config = ConfigParser.parse(constants.configYaml());
    return (long)
        (Objects.requireNonNullElse(constants.retentionMillis(), config.retentionMillis())
            / config.clockSpeed());
  }
}
