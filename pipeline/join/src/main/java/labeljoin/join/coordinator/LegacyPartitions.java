package labeljoin.join.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.partition.UploadOrigin;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
