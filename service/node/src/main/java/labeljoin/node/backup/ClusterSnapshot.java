package labeljoin.node.backup;

import java.util.List;
import java.util.Map;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.Envelope;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.storage.FileRef;

/**
 * The state of a cluster at one cut: its metadata, and the names of its files.
 *
 * @param cutTime in event time
 * @param wallMillis the wall time of the cut, as the zones agree on it
 * @param clockLagMillis how much later the cut was made if the cluster clock was held, and the step
 *     that held it was real; 0 before release 0.4.1
 * @param modelVersion the newest version
 * @param metadata the metadata store's values, without those of the source cluster's nodes, log and
 *     tokens
 */
public record ClusterSnapshot(
    long cut,
    long cutTime,
    long wallMillis,
    long clockLagMillis,
    int modelVersion,
    List<NodeSpec> members,
    Map<String, byte[]> metadata,
    List<FileRef> archiveFiles,
    List<PartitionSnapshot> partitions) {
  private static final Envelope ENVELOPE = new Envelope("LJBS", 1);

  /** Creates one whose age counts from {@code wallMillis}. */
  public ClusterSnapshot(
      long cut,
      long cutTime,
      long wallMillis,
      int modelVersion,
      List<NodeSpec> members,
      Map<String, byte[]> metadata,
      List<FileRef> archiveFiles,
      List<PartitionSnapshot> partitions) {
    this(cut, cutTime, wallMillis, 0, modelVersion, members, metadata, archiveFiles, partitions);
  }

  public static ClusterSnapshot decode(byte[] bytes) {
    return ENVELOPE.decode(bytes, ClusterSnapshot.class);
  }

  /** Returns the time from which the backup's age counts. */
  public long getLatestWallMillis() {
    return wallMillis + clockLagMillis;
  }

  public ClusterSnapshot withMetadata(Map<String, byte[]> newMetadata) {
    return new ClusterSnapshot(
        cut,
        cutTime,
        wallMillis,
        clockLagMillis,
        modelVersion,
        members,
        newMetadata,
        archiveFiles,
        partitions);
  }

  public byte[] encode() {
    return ENVELOPE.encode(this);
  }
}
