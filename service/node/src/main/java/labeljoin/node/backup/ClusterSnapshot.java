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
 * @param modelVersion the newest version
 * @param metadata the metadata store's values, without those of the source cluster's nodes, log and
 *     tokens
 */
public record ClusterSnapshot(
    long cut,
    long cutTime,
    long wallMillis,
    int modelVersion,
    List<NodeSpec> members,
    Map<String, byte[]> metadata,
    List<FileRef> archiveFiles,
    List<PartitionSnapshot> partitions) {
  private static final Envelope ENVELOPE = new Envelope("LJBS", 1);

  public static ClusterSnapshot decode(byte[] bytes) {
    return ENVELOPE.decode(bytes, ClusterSnapshot.class);
  }

  public byte[] encode() {
    return ENVELOPE.encode(this);
  }
}
