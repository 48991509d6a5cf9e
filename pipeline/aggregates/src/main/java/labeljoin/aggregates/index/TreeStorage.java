package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import labeljoin.aggregates.store.ColdReadException;
import labeljoin.aggregates.store.DamagedStoreException;
import labeljoin.aggregates.store.HashStore;
import labeljoin.aggregates.store.KeyPrefetch;
import labeljoin.aggregates.store.ValueBuffer;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Varints;

/** Reads and writes the pages and positions of an index's trees, and has their shared buffers. */
final class TreeStorage {
  private static final int MAX_TREE_HEIGHT = 64;
  private static final byte[] NO_PARTS = {};

  final IndexRules rules;
  final HashStore store;
  ExpiryBounds bounds = ExpiryBounds.NONE;

  /**
   * No row from a scorer has had an earlier time. It saves older rows of the join, as of an import
   * or a rebuild, the look-up of their positions. It is not stored, so a reopened store has none.
   */
  long minRequestRowTime;

  BooleanSupplier requiresLegacyFormats = () -> false;

  /** Unless it is set, a read may throw {@link ColdReadException}. */
  boolean mayBlock;

  /** By level, the index of the child on the way to the leaf that a tree has last looked for. */
  final int[] pathIndexes = new int[MAX_TREE_HEIGHT];

  final Rows changeRows = new Rows(0);
  final Rows foundRows = new Rows(0);
  final RowPositions position = new RowPositions();

  final KeyPrefetch keyPrefetch;
  final TreePool pool;

  private final Totals[] totalsBySeries;
  private final Rows pageRows = new Rows(0);
  private final Rows scannedRows = new Rows(0);
  private final ByteWriter buffer = new ByteWriter(1 << 10);

  /** A request looks for its positions twice: for its answer, and to store its row. */
  private long absentPositionKey;

  TreeStorage(IndexRules rules, HashStore store) {
    this.rules = rules;
    this.store = store;
    keyPrefetch = new KeyPrefetch(store);
    pool = new TreePool(rules);
    minRequestRowTime = store.getEntryCount() == 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    totalsBySeries = rules.allSeries().stream().map(Totals::new).toArray(Totals[]::new);
  }

  Totals getScratchTotals(Series series) {
    return totalsBySeries[series.getIndex()];
  }

  Rows createInnerRows(Series series) {
    return new Rows(Totals.getColumnCount(series, !requiresLegacyFormats.getAsBoolean()));
  }

  Page readRoot(Series series, ByteReader value) {
    return Page.readPart(value, series, pageRows, pool);
  }

  Page readChild(SeriesKey key, Series series, long number) {
    return Page.readPart(Parts.openValue(readChildValue(key, number)), series, pageRows, pool);
  }

  /** Prefetches the stored children of {@code parent} in {@code [fromIndex, toIndex)}. */
  void prefetchChildren(SeriesKey key, Page parent, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      if (parent.children[index] == null) {
        keyPrefetch.addKey(key.high(), getChildLow(key, parent.getChildNumber(index)), true);
      }
    }
    keyPrefetch.prefetchKeys();
  }

  /** Returns the rows of a page, which are valid until the next call. */
  Rows scanRows(SeriesKey key, long number) {
    ByteReader reader = Parts.openValue(readChildValue(key, number));
    Page.skipHeader(reader);
    RowCodec.readRows(reader, scannedRows);
    return scannedRows;
  }

  /** Returns an inner page without its counters, which the caller does not cache. */
  Page scanInnerPage(SeriesKey key, long number, int level) {
    Rows rows = scanRows(key, number);
    return new Page(number, level, rows.copyRows(0, rows.getCount()));
  }

  /** Adds a stored page's counter of {@code input} to {@code target}, or returns false if none. */
  boolean addStoredCounter(SeriesKey key, long number, int input, DistinctCounter target) {
    ByteReader reader = Parts.openValue(readChildValue(key, number));
    Page.skipHeader(reader);
    RowCodec.skipRows(reader);
    if (Varints.readUnsignedInt(reader) == 0) {
      return false;
    }
    for (int skipped = 0; skipped < input; skipped++) {
      DistinctCounter.skipEncoded(reader);
    }
    target.addEncoded(reader);
    return true;
  }

  private ValueBuffer readChildValue(SeriesKey key, long number) {
    ValueBuffer value = store.readValue(key.high(), getChildLow(key, number), mayBlock);
    if (value.getLength() == 0) {
      throw new DamagedStoreException(
          new CorruptDataException("page " + number + " of " + key + " is missing"));
    }
    return value;
  }

  /** It replaces the changes that were appended to the key. */
  void writeRoot(SeriesKey key, Series series, Page root) {
    buffer.truncate(0);
    if (root.getSize() > 0) {
      root.writePart(Parts.ROOT, series, buffer);
    }
    store.replaceValue(key.high(), key.low(), buffer.getArray(), 0, buffer.getSize());
  }

  void writeList(long high, long low, RowList list) {
    buffer.truncate(0);
    list.writeValue(buffer);
    store.replaceValue(high, low, buffer.getArray(), 0, buffer.getSize());
  }

  void writeChild(SeriesKey key, Series series, Page page) {
    buffer.truncate(0);
    page.writePart(Parts.CHILD, series, buffer);
    store.replaceValue(
        key.high(), getChildLow(key, page.number), buffer.getArray(), 0, buffer.getSize());
  }

  void deleteChild(SeriesKey key, long number) {
    store.replaceValue(key.high(), getChildLow(key, number), buffer.getArray(), 0, 0);
  }

  void addPosition(SeriesKey key, Series series, Rows rows, int row) {
    buffer.truncate(0);
    position.setPosition(series, rows, row);
    position.writePart(series, buffer);
    long positionKey = RowPositions.getKey(key.low(), series.getIdHash(rows, row));
    if (rows.getCut(row) == 0 && !series.isFraud()) {
      store.appendProvisionalBytes(0, positionKey, buffer.getArray(), 0, buffer.getSize());
    } else {
      store.appendConfirmedBytes(
          0, positionKey, buffer.getArray(), 0, buffer.getSize(), RowPositions::confirmsPart);
    }
    absentPositionKey = 0;
  }

  /** Returns the parts of the id's positions. */
  byte[] readPositions(SeriesKey key, long idHash) {
    long positionKey = RowPositions.getKey(key.low(), idHash);
    if (positionKey == absentPositionKey && positionKey != 0) {
      return NO_PARTS;
    }
    ValueBuffer value = store.readValue(0, positionKey, mayBlock);
    if (value.getLength() == 0) {
      absentPositionKey = positionKey;
      return NO_PARTS;
    }
    return Arrays.copyOfRange(
        value.getArray(), value.getOffset(), value.getOffset() + value.getLength());
  }

  /** The hash is a bijection, and 0 only for 0, which is no child's number. */
  private static long getChildLow(SeriesKey key, long number) {
    return key.low() ^ HashCommon.murmurHash3(number);
  }
}
