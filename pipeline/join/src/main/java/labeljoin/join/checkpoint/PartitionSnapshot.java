package labeljoin.join.checkpoint;

import java.util.List;
import java.util.stream.Stream;
import labeljoin.storage.FileRef;

/**
 * A checkpoint of one partition at the cut of a backup. It need not be a committed one.
 *
 * @param nodeId the joiner that keeps the files until the backup ends
 * @param files the local files, apart from {@code catalog}
 */
public record PartitionSnapshot(
    int startSlot,
    int endSlot,
    String nodeId,
    long cut,
    long cutHash,
    FileRef catalog,
    List<FileRef> files,
    List<ColdObjects> coldFiles,
    long heldLabelCount,
    long predictionCount) {
  /**
   * A block file in the bucket.
   *
   * @param keyPrefix followed by its index, it is a part's key
   * @param content the concatenation of the parts
   */
  public record ColdObjects(String keyPrefix, int partCount, FileRef content) {}

  public List<FileRef> listLocalFiles() {
    return Stream.concat(files.stream(), Stream.of(catalog)).toList();
  }
}
