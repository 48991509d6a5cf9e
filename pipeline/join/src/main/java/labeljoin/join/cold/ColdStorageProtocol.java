package labeljoin.join.cold;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.join.LostRange;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.UploadOrigin;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/** The endpoints for cold storage. All but one are the controller's. */
public final class ColdStorageProtocol {
  public static final Endpoint<Endpoint.Empty, Status> GET_STATUS =
      new Endpoint<>(
          "join.cold-storage.get",
          1,
          Endpoint.Empty.class,
          Status.class,
          Endpoint.TrafficClass.CONTROL);

  /** Fails with {@code CONFLICT} if it would change the location of existing cold files. */
  public static final Endpoint<ColdStorage, Status> UPDATE =
      new Endpoint<>(
          "join.cold-storage.update",
          1,
          ColdStorage.class,
          Status.class,
          Endpoint.TrafficClass.CONTROL);

  /** Returns the committed records of the partitions that cover a range. */
  public static final Endpoint<HashRange, Partitions> LIST_PARTITIONS =
      new Endpoint<>(
          "join.list-partitions",
          2,
          HashRange.class,
          Partitions.class,
          Endpoint.TrafficClass.CONTROL);

  /**
   * Asks a joiner for objects of its partitions' committed checkpoints that the bucket has lost.
   */
  public static final Endpoint<Endpoint.Empty, LostObjects> FIND_LOST_OBJECTS =
      new Endpoint<>(
          "join.find-lost-objects",
          1,
          Endpoint.Empty.class,
          LostObjects.class,
          Endpoint.TrafficClass.CONTROL);

  /**
   * The keys by each partition's start slot.
   *
   * @param rangesByKey the predictions of the object's file, if an open store has that; empty
   *     before {@code ProtocolVersions.RELEASE_0_4_1}
   */
  public record LostObjects(
      Map<Integer, List<String>> keysByStartSlot,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, LostRange> rangesByKey) {
    public LostObjects {
      rangesByKey = Objects.requireNonNullElse(rangesByKey, Map.of());
    }
  }

  /**
   * The settings, and the size of one copy of the committed checkpoints. A file that the halves of
   * a split share counts twice.
   *
   * @param settings null without cold storage
   */
  public record Status(@Nullable ColdStorage settings, long localByteCount, long coldByteCount) {}

  /**
   * Committed records.
   *
   * @param origins the last one of each term
   * @param backupCut {@code JoinBackup.BACKUP_CUT} when {@code records} were read
   * @param formerSettings those of each earlier location; release 0.4.0 sends none
   */
  public record Partitions(
      List<PartitionRecord> records,
      List<UploadOrigin> origins,
      long backupCut,
      List<ColdStorage> formerSettings) {
    public Partitions {
      formerSettings = Objects.requireNonNullElse(formerSettings, List.of());
    }
  }

  private ColdStorageProtocol() {}
}
