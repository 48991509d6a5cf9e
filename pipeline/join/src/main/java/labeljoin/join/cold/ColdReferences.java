package labeljoin.join.cold;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import labeljoin.join.checkpoint.CheckpointCatalog;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.UploadOrigin;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;
import org.jspecify.annotations.Nullable;

/**
 * Decides from committed checkpoints which uploads no checkpoint will ever name.
 *
 * <p>Each committed checkpoint of a range is written by a store that opened or wrote the one
 * before. So a later one can name only what this one names, its pending upload, and uploads that
 * begin at or after its cut. Whatever else is garbage stays garbage, so the checkpoints may be of
 * any age, and a former owner decides as correctly as the current one.
 *
 * <p>That holds within one history. The checkpoints say nothing of a <b>foreign</b> upload, which
 * another copy of the cluster made.
 */
final class ColdReferences {
  private final List<PartitionRecord> records = new ArrayList<>();
  private final Set<ColdFile> namedFiles = new HashSet<>();
  private final Map<Long, Long> lastSequencesByTerm = new HashMap<>();
  private final Set<ColdFileId> neededIds = new HashSet<>();

  /** Adds a committed record, whose range overlaps no other. An empty state has no catalog. */
  void addCheckpoint(PartitionRecord record, @Nullable CheckpointCatalog catalog) {
    records.add(record);
    if (catalog != null) {
      namedFiles.addAll(catalog.listColdFiles());
      catalog.listColdFiles().forEach(file -> neededIds.add(file.id()));
      neededIds.addAll(Objects.requireNonNullElse(catalog.replacedUploads(), List.of()));
      if (catalog.pendingUpload() != null) {
        neededIds.add(catalog.pendingUpload());
      }
    }
  }

  void addOrigin(UploadOrigin origin) {
    lastSequencesByTerm.put(origin.termId(), origin.sequence());
  }

  boolean isForeign(ColdFileId id) {
    UploadOrigin origin = UploadOrigin.parseId(id);
    return origin == null
        ? id.startCut()
            > lastSequencesByTerm.getOrDefault(UploadOrigin.LEGACY_TERM_ID, Long.MAX_VALUE)
        : origin.sequence() > lastSequencesByTerm.getOrDefault(origin.termId(), -1L);
  }

  Set<ColdFile> getNamedFiles() {
    return namedFiles;
  }

  /** Returns false also if the checkpoints do not cover the upload's whole range. */
  boolean isGarbage(ColdFileId id) {
    int passedSlotCount = 0;
    for (PartitionRecord record : records) {
      if (record.checkpoint().cut() > id.startCut()) {
        passedSlotCount += record.range().countCommonSlots(id.range());
      }
    }
    return passedSlotCount == id.range().getSlotCount() && !neededIds.contains(id);
  }
}
