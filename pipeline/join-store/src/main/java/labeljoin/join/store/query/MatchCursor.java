package labeljoin.join.store.query;

import java.util.List;
import labeljoin.core.config.Times;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.OverflowLists;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;

/** The predictions of which any record has a value of a feature. */
public final class MatchCursor implements Cursor<PredictionKey> {
  private final StoreState state;
  private final FeatureMatch match;
  private final long cut;
  private final PredictionRecord record;
  private final RowScanner rows;
  private int byteCount;

  /** {@code types} must decode every record up to {@code cut}. */
  public MatchCursor(StoreState state, FeatureMatch match, long cut, FeatureType[] types) {
    this.state = state;
    this.match = match;
    this.cut = cut;
    record = new PredictionRecord(types);
    rows = new RowScanner(state, RowScanner.Mode.ALL_ROWS);
    rows.planLazily(
        extent -> extent.minCut() <= cut && extent.maxTime() >= getMinTime(), rows::planBlock);
  }

  @Override
  public boolean readPage(List<PredictionKey> output) {
    long minTime = getMinTime();
    return rows.scanPage(
        row -> {
          byteCount = 0;
          if (row.arrivalCut <= cut
              && row.eventTime >= minTime
              && row.isOwned()
              && !row.isPurged()
              && matchesRow(row)) {
            output.add(new PredictionKey(record.getRequestId(), row.eventTime));
          }
          return byteCount;
        });
  }

  /** An expired row may have an attempt that a look-up still shows. */
  private long getMinTime() {
    long expiryTime = state.getExpiryTime();
    return expiryTime == Times.NONE
        ? Long.MIN_VALUE
        : expiryTime - state.options.config().dedupeWindowMillis();
  }

  private boolean matchesRow(ScannedRow row) {
    if (matchesRecord(row.block.readRecord(row.getRowIndex()))) {
      return true;
    } else if (!row.hasDeltaAfter(0)
        || (row.eventTime < state.getExpiryTime() && row.eventTime <= state.getDroppedTime())) {
      return false;
    }
    RevisionHistory history = row.createRevisionHistory();
    if (!history.hasOverflowed(cut)) {
      return state.readAttemptRecords(history, 0, cut).stream().anyMatch(this::matchesRecord);
    }
    boolean[] matches = {false};
    OverflowLists.Scan scan =
        state
            .openOverflowLists(row.getRowId(), row.eventTime)
            .scanAttempts(0, cut, attempt -> matches[0] |= matchesRecord(attempt));
    boolean remaining = true;
    while (remaining && !matches[0]) {
      remaining = scan.readPage();
    }
    return matches[0];
  }

  private boolean matchesRecord(byte[] encoded) {
    byteCount = Math.min(byteCount + encoded.length, state.options.pageBytes());
    return match.matchesRecord(record.decode(encoded), state.options.hasher());
  }
}
