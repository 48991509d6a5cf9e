package labeljoin.core.aggregate;

import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;

/** Encodes the {@link KeyRows} of single payments, and allocates nothing. Not thread-safe. */
public final class RequestEncoder {
  private final Rows row = new Rows(0);
  private int seriesIndex;
  private long high;
  private long low;

  /** Returns the {@link SeriesKey#getPosition} of the record's key, or -1 if it lacks that key. */
  public long prepareRequest(Series series, PredictionRecord record) {
    return prepareRow(series, record, record.eventTime, record.attempt, 0);
  }

  /** Like {@link #prepareRequest}, for a row of the join. */
  public long prepareRow(Series series, PredictionRecord record, long time, int attempt, long cut) {
    if (!series.hasKey(record)) {
      return -1;
    }
    seriesIndex = series.getIndex();
    high = series.hashKeyHigh(record);
    low = series.hashKeyLow(record);
    row.clear(series.getValueCount());
    series.addPayment(row, record, time, attempt, cut);
    return SeriesKey.getPosition(high);
  }

  /** Writes the row that was last prepared. */
  public void writeRequest(ByteWriter writer) {
    KeyRows.encode(seriesIndex, high, low, row, writer);
  }
}
