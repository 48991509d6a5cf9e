package labeljoin.join.store.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import labeljoin.core.format.Envelope;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.block.BlockStore;
import labeljoin.join.store.index.HashIndex;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The root of a checkpoint. Its size follows the number of files, not of predictions.
 *
 * @param overflow null in format version 2
 * @param aliases null before format version 6
 * @param labeledUses null before format version 7
 * @param lateLabels null before format version 7
 * @param minRetainedTime see {@link ExpiryTable#minRetainedTime}; null before format version 7
 * @param expiry null before format version 8
 * @param configVersions null before format version 8
 * @param erasures null until the cluster's first erasure
 * @param recordDelays null while there is none
 */
record StoreManifest(
    HashRange range,
    CutTable.State cuts,
    BlockStore.State blocks,
    HashIndex.State ids,
    HashIndex.State movableLabels,
    @JsonProperty("annotations") SortedTable.State deltas,
    AttemptRecords.State attempts,
    @JsonProperty("droppedAnnotationTime") long droppedDeltaTime,
    HeldLabels.State held,
    @JsonProperty("journal") SortedTable.State changelog,
    @Nullable Overflow overflow,
    @Nullable Aliases aliases,
    SortedTable.@Nullable State labeledUses,
    OverflowTable.@Nullable State lateLabels,
    @Nullable Long minRetainedTime,
    ExpiryTable.@Nullable State expiry,
    @Nullable List<ConfigHistory.Version> configVersions,
    @JsonInclude(JsonInclude.Include.NON_NULL) ErasureTable.@Nullable State erasures,
    @JsonInclude(JsonInclude.Include.NON_NULL) SortedTable.@Nullable State recordDelays) {
  /**
   * The aliases, and the label events that they have resolved.
   *
   * @param excessTable null before format version 7
   */
  record Aliases(
      SortedTable.State table, Outbox.State outbox, SortedTable.@Nullable State excessTable) {
    static final Aliases EMPTY = new Aliases(SortedTable.State.EMPTY, Outbox.State.EMPTY, null);
  }

  /** The tables of the ids that have more than {@link StoreOptions#getMaxInlineCount} entries. */
  record Overflow(RowDeltaTable.OverflowState predictions, OverflowTable.State heldEvents) {
    static final Overflow EMPTY =
        new Overflow(RowDeltaTable.OverflowState.EMPTY, OverflowTable.State.EMPTY);
  }

  private static final Envelope ENVELOPE = new Envelope("LJJM", 8, 2);

  static StoreManifest decode(byte[] bytes) {
    return ENVELOPE.decode(bytes, StoreManifest.class);
  }

  byte[] encode() {
    return ENVELOPE.encode(this);
  }

  static StoreManifest createEmpty(HashRange range, long cut) {
    return new StoreManifest(
        range,
        new CutTable.State(SortedTable.State.EMPTY, new byte[0], 0, cut, null, null),
        BlockStore.State.EMPTY,
        HashIndex.State.EMPTY,
        HashIndex.State.EMPTY,
        SortedTable.State.EMPTY,
        AttemptRecords.State.EMPTY,
        Long.MIN_VALUE,
        HeldLabels.State.EMPTY,
        SortedTable.State.EMPTY,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }
}
