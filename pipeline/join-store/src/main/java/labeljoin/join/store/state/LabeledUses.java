package labeljoin.join.store.state;

import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;

/**
 * The event times of the predictions that have had a label, by id hash. An entry outlives its
 * prediction, so that a later use of the id does not take that prediction's events for early ones
 * of its own.
 *
 * <pre>
 * value: (event time (varint))...
 * </pre>
 */
final class LabeledUses {
  /** An entry applies to the events up to this many retentions after it. */
  private static final int RETENTION_COUNT = 2;

  final SortedTable table;

  private final HashRange range;

  /** That of configuration version 0, since the stored values are compacted by it. */
  private final long retentionMillis;

  private final ByteWriter value = new ByteWriter(16);
  private long lastRowId = -1;

  LabeledUses(
      StoreDirectory directory,
      StoreOptions options,
      long retentionMillis,
      SortedTable.State state) {
    range = options.range();
    this.retentionMillis = retentionMillis;
    table = new SortedTable(directory, options, "uses", 4096, this::compactValue, state);
  }

  void addUse(Row row) {
    if (row.id() != lastRowId) {
      lastRowId = row.id();
      value.truncate(0);
      Varints.writeSigned(value, row.eventTime());
      table.appendPart(row.idHash(), value, row.eventTime());
    }
  }

  /**
   * Returns the label time below which an event belongs to an earlier use than {@code row}. The
   * limit of an entry applies to the event's time, so that every later use refuses the same events.
   */
  long findMinLabelTime(Row row, long expiryTime) {
    long rangeMillis = RETENTION_COUNT * retentionMillis;
    long minLabelTime = Long.MIN_VALUE;
    table.readValue(row.idHash(), value);
    for (ByteReader reader = openValue(value); reader.getRemaining() > 0; ) {
      long eventTime = Varints.readSigned(reader);
      if (eventTime >= expiryTime - rangeMillis && eventTime < row.eventTime()) {
        minLabelTime =
            Math.max(
                minLabelTime,
                eventTime >= expiryTime ? row.eventTime() : eventTime + rangeMillis + 1);
      }
    }
    return Math.min(minLabelTime, row.eventTime());
  }

  void expireUses(long expiryTime) {
    table.getRuns().expireRuns(expiryTime - RETENTION_COUNT * retentionMillis);
  }

  /** Keeps the first and the last time of each retention, which decide every query. */
  private void compactValue(long idHash, ByteWriter encoded) {
    Map<Long, LongSummaryStatistics> timesByPeriod = new TreeMap<>();
    for (ByteReader reader = openValue(encoded); reader.getRemaining() > 0; ) {
      long eventTime = Varints.readSigned(reader);
      timesByPeriod
          .computeIfAbsent(
              Math.floorDiv(eventTime, retentionMillis), _ -> new LongSummaryStatistics())
          .accept(eventTime);
    }
    encoded.truncate(0);
    if (range.containsHash(idHash)) {
      for (LongSummaryStatistics times : timesByPeriod.values()) {
        Varints.writeSigned(encoded, times.getMin());
        if (times.getMax() > times.getMin()) {
          Varints.writeSigned(encoded, times.getMax());
        }
      }
    }
  }

  private static ByteReader openValue(ByteWriter encoded) {
    return new ByteReader(encoded.getArray(), 0, encoded.getSize());
  }
}
