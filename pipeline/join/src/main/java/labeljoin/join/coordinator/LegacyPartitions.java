package labeljoin.join.coordinator;

import java.util.List;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.UploadOrigin;

/** Converts the partition records of format version 1, which releases before 0.3.1 wrote. */
final class LegacyPartitions {
  private LegacyPartitions() {}

  /**
   * Gives each record a new epoch, and makes its store replay the cuts up to {@code joinedCut} by
   * the rules of that release.
   */
  static List<PartitionRecord> convertRecords(List<PartitionRecord> records, long joinedCut) {
    return records.stream()
        .map(
            record ->
                record
                    .withOwner(record.ownerId())
                    .withCheckpoint(record.checkpoint().withLastLegacyCut(joinedCut)))
        .toList();
  }

  /** Returns the origin of the uploads of that release, whose keys name none. */
  static UploadOrigin createOrigin(long newestCut) {
    return new UploadOrigin(UploadOrigin.LEGACY_TERM_ID, newestCut);
  }
}
