package labeljoin.join.store.query;

import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import labeljoin.core.join.JoinReader.SampleQuery;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.LabelResolver;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.Extent;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;

/**
 * A weighted sample of a period's predictions. A first pass over the blocks' extents sets two
 * rates. Blocks are then selected at regular intervals of rows, which bounds the reads. Within
 * them, every row that has had a fraud label is returned, and the others are sampled by id hash.
 */
public final class SampleCursor implements Cursor<SampledPrediction> {
  private static final int COUNTED_BLOCKS_PER_PAGE = 16_384;
  private static final long[] NO_TIMES = {};

  private final StoreState state;
  private final SampleQuery query;
  private final ScanExpiry expiry;
  private final RowScanner rows;

  /** The first block id that the first pass has not counted. */
  private long uncountedId;

  /** The rows of the blocks that overlap the period, and an estimate of those within it. */
  private double overlappingRowCount;

  private double periodRowCount;

  private double blockWeight = 1;
  private double unflaggedWeight = 1;

  /** The rows that the selected blocks lack of their share. It starts at 0 and stays near it. */
  private double rowDeficit;

  public SampleCursor(StoreState state, SampleQuery query) {
    CutRange.checkCutIsKept(state, query.cut());
    this.state = state;
    this.query = query;
    expiry = new ScanExpiry(state);
    rows = new RowScanner(state, RowScanner.Mode.ALL_ROWS);
    rows.planLazily(this::overlapsPeriod, this::planBlock);
  }

  @Override
  public boolean readPage(List<SampledPrediction> output) {
    if (uncountedId != Long.MAX_VALUE) {
      uncountedId =
          state.blocks.visitNextBlocks(
              uncountedId, COUNTED_BLOCKS_PER_PAGE, this::overlapsPeriod, this::countBlock);
      double share = (double) state.options.range().getSlotCount() / HashRange.SLOT_COUNT;
      blockWeight = Math.max(1, overlappingRowCount / (share * query.maxScannedCount()));
      unflaggedWeight = Math.max(1, periodRowCount / blockWeight / (share * query.sampleSize()));
      return true;
    }
    long minTime = Math.max(query.fromTime(), expiry.getMinTime());
    return rows.scanPage(
        row ->
            row.eventTime >= minTime
                    && row.eventTime < query.toTime()
                    && row.arrivalCut <= query.cut()
                    && row.isOwned()
                    && !row.isErased()
                ? addRow(row, output)
                : 0);
  }

  private boolean overlapsPeriod(Extent extent) {
    return extent.minCut() <= query.cut()
        && extent.minTime() < query.toTime()
        && extent.maxTime() >= query.fromTime();
  }

  private void countBlock(BlockInfo block) {
    Extent extent = block.extent();
    double rowCount = estimateOwnedRowCount(block);
    overlappingRowCount += rowCount;
    periodRowCount +=
        rowCount
            * (extent.estimateShareFrom(query.fromTime())
                - extent.estimateShareFrom(query.toTime()));
  }

  private double estimateOwnedRowCount(BlockInfo block) {
    return (double) block.rowCount()
        * block.range().countCommonSlots(state.options.range())
        / block.range().getSlotCount();
  }

  private void planBlock(BlockInfo block) {
    double rowCount = estimateOwnedRowCount(block);
    rowDeficit += rowCount / blockWeight;
    if (rowDeficit >= rowCount / 2) {
      rowDeficit -= rowCount;
      rows.planBlock(block);
    }
  }

  private int addRow(ScannedRow row, List<SampledPrediction> output) {
    boolean flagged = state.blockDeltas.isFlagged(row.getRowIndex());
    // The lowest bits of the hash choose a row's block, and the highest its partition.
    long hashBits = (row.getIdHash() >>> 8) & 0xFFFF_FFFFL;
    if (!flagged && hashBits * unflaggedWeight >= 0x1p32) {
      return 0;
    }
    RevisionHistory history = row.createRevisionHistory();
    List<LabelEvent> events = flagged ? history.listLabelEvents(query.cut()) : List.of();
    RevisionHistory.Snapshot snapshot = history.getSnapshot(query.cut());
    byte[] record = row.readRecord(snapshot);
    Outcome[] outcomes = snapshot.outcomes().clone();
    history.removeStoppedWeights(outcomes, query.cut());
    output.add(
        new SampledPrediction(
            row.getIdHash(),
            row.eventTime,
            flagged ? blockWeight : blockWeight * unflaggedWeight,
            record,
            outcomes[query.windowIndex()].weight() == 0
                || row.hasVaryingProbability(record, history, query.cut()),
            flagged ? listLabelChangeTimes(row.eventTime, events) : NO_TIMES,
            events.stream()
                .filter(event -> event.value() == LabelValue.FRAUD)
                .mapToLong(this::getLagMillis)
                .max()
                .orElse(0)));
    return record.length;
  }

  /** Replays the events in the order in which their sources' lags would deliver them. */
  private long[] listLabelChangeTimes(long eventTime, List<LabelEvent> events) {
    LongStream.Builder times = LongStream.builder();
    LabelResolver resolver = new LabelResolver();
    int label = 0;
    for (LabelEvent event :
        events.stream().sorted(Comparator.comparingLong(this::getDeliveryTime)).toList()) {
      resolver.addEvent(event);
      if (resolver
              .getOutcome(
                  eventTime, query.windowMillis(), state.options.config().sourcePrecedence())
              .label()
          != label) {
        label = 1 - label;
        times.add(getDeliveryTime(event));
      }
    }
    return times.build().toArray();
  }

  private long getDeliveryTime(LabelEvent event) {
    return event.labelTime() + getLagMillis(event);
  }

  private long getLagMillis(LabelEvent event) {
    List<Long> lags = query.sourceLagsMillis();
    return event.sourceIndex() < lags.size() ? lags.get(event.sourceIndex()) : 0;
  }
}
