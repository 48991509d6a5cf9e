package labeljoin.join.store.query;

import java.util.List;
import java.util.function.Predicate;
import labeljoin.core.config.Times;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.OverflowLists;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;

/**
 * The predictions of which any record has a value of a feature. Two payments that use one id within
 * the dedupe window are one prediction. So a record without the value may be another cardholder's,
 * unless it is a retry of the match: another attempt, with the same event time or with the same
 * merchant and without the feature.
 */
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
              && hasRecord(row, this::matchesRecord)) {
            String requestId = record.getRequestId();
            output.add(
                new PredictionKey(requestId, hasOtherPayment(row) ? Times.NONE : row.eventTime));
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

  /** {@link #record} must be the row's match. */
  private boolean hasOtherPayment(ScannedRow row) {
    long eventTime = record.eventTime;
    int attempt = record.attempt;
    String merchantId = record.getMerchantId();
    return hasRecord(
        row,
        other ->
            !matchesRecord(other)
                && (record.attempt == attempt
                    || (record.eventTime != eventTime
                        && (match.hasFeature(record)
                            || !record.getMerchantId().equals(merchantId)))));
  }

  /** Tests no further record after one has passed. */
  private boolean hasRecord(ScannedRow row, Predicate<byte[]> condition) {
    if (condition.test(row.block.readRecord(row.getRowIndex()))) {
      return true;
    } else if (!row.hasDeltaAfter(0)
        || (row.eventTime < state.getExpiryTime() && row.eventTime <= state.getDroppedTime())) {
      return false;
    }
    RevisionHistory history = row.createRevisionHistory();
    if (!history.hasOverflowed(cut)) {
      return state.readAttemptRecords(history, 0, cut).stream().anyMatch(condition);
    }
    boolean[] matches = {false};
    OverflowLists.Scan scan =
        state
            .openOverflowLists(row.getRowId(), row.eventTime)
            .scanAttempts(0, cut, attempt -> matches[0] = matches[0] || condition.test(attempt));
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
