package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import labeljoin.aggregates.store.ColdReadException;
import labeljoin.aggregates.store.HashStore;
import labeljoin.aggregates.store.KeyPrefetch;
import labeljoin.aggregates.store.ValueBuffer;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * The rows of many keys, in a store and a bounded cache. Not thread-safe.
 *
 * <p>A change is appended to its key's value without a read. A small key's changes are applied when
 * it is read or compacted, and a large key's to its tree in the cache. A batch is a sequence of
 * encoded {@link KeyRows}.
 */
public final class SeriesIndex {
  /** The sizes at which a key changes its form. Tests use small ones. */
  public record Shape(int maxSmallKeyRowCount, int maxRowCount, int maxChildCount) {
    public static final Shape DEFAULT = new Shape(256, 96, 48);
  }

  /** A read writes a list in place of more parts than this. */
  private static final int MAX_PART_COUNT = 16;

  private static final int POOL_MEMORY_DIVISOR = 64;
  private static final int MIN_ROW_BYTES = 8;
  private static final int TYPICAL_ROW_BYTES = 24;
  private static final int EXPIRED_LEAVES_PER_VISIT = 32;
  private static final int MAX_RETAINED_ANSWER_BYTES = 1 << 20;

  /** A batch's further requests get no values. Only rows of very many inputs reach this. */
  private static final int MAX_ANSWER_BYTES = Codec.MAX_MESSAGE_BYTES / 8;

  private final IndexRules rules;
  private final HashStore store;
  private final TreeStorage storage;
  private final TreeCache trees;
  private final RowList[] lists;
  private final Query[] queries;
  private final AnswerWriter[] answerWriters;
  private final AnswerMerger merger;
  private final ByteWriter answers = new ByteWriter(1 << 10);

  /** The large keys that compactions have found to need {@link #visitReportedKey}. */
  private final Queue<SeriesKey> reportedKeys = new ConcurrentLinkedQueue<>();

  private long maxMemoryBytes;

  /** A large key's distinct count may include rows up to {@code slackMillis} after a request. */
  public SeriesIndex(
      HashStore store,
      List<Series> allSeries,
      Shape shape,
      long maxMemoryBytes,
      long dedupeWindowMillis,
      long slackMillis) {
    this.store = store;
    rules = new IndexRules(allSeries, shape, dedupeWindowMillis, slackMillis);
    storage = new TreeStorage(rules, store);
    trees = new TreeCache(storage);
    lists = RowList.createLists(rules);
    queries = Query.createQueries(allSeries, dedupeWindowMillis);
    answerWriters =
        Arrays.stream(queries)
            .map(query -> new AnswerWriter(query, storage))
            .toArray(AnswerWriter[]::new);
    merger = new AnswerMerger(allSeries, dedupeWindowMillis);
    store.setReducerFactory(() -> new ValueReducer(rules, storage.bounds, reportedKeys));
    setMaxMemoryBytes(maxMemoryBytes);
  }

  /**
   * Stores the rows of the requests before it returns, and answers each as {@link AnswerMerger}
   * reads it. It calls {@code onAnswers} at once, unless a read has missed the page cache. Those
   * requests are then tried again on {@code loop}, which is this index's.
   */
  public void answerBatch(byte[] requests, EventLoop loop, Consumer<byte[]> onAnswers) {
    answerBatch(requests, null, loop, onAnswers);
  }

  /**
   * Does the same for a batch that another copy answers in full, unless {@code selected} is null.
   * It then omits all answers but the rows of the small keys of the requests at those indexes.
   */
  public void answerBatch(
      byte[] requests, @Nullable BitSet selected, EventLoop loop, Consumer<byte[]> onAnswers) {
    store.adoptCompactions();
    answers.clear(MAX_RETAINED_ANSWER_BYTES);
    IntArrayList coldOffsets = null;
    int prefetchedEnd = 0;
    ByteReader reader = new ByteReader(requests);
    for (int count = 0; reader.getRemaining() > 0; count++) {
      int start = reader.getPosition();
      if (start >= prefetchedEnd) {
        prefetchedEnd =
            prefetchKeys(requests, start, reader.getRemaining(), selected == null, true);
      }
      KeyRows.skip(reader);
      if (selected != null && (!selected.get(count) || needsOnlyOneCopy(requests, start))) {
        answers.writeByte(AnswerMerger.OMITTED);
      } else if (!tryWriteAnswer(requests, start, answers)) {
        coldOffsets = coldOffsets == null ? new IntArrayList() : coldOffsets;
        coldOffsets.add(start);
        coldOffsets.add(answers.getSize());
      }
      storeChange(requests, start, reader.getPosition(), false);
    }
    if (coldOffsets == null) {
      onAnswers.accept(answers.toByteArray());
    } else {
      new ColdBatch(this, loop, requests, answers.toByteArray(), coldOffsets, onAnswers)
          .scheduleAttempt();
    }
  }

  /** Requests with later times may have made a key large while this one was on its way. */
  private boolean needsOnlyOneCopy(byte[] requests, int start) {
    int offset = start + KeyRows.KEY_BYTES;
    CachedTree cached =
        trees.findTree(
            ByteReader.getLong(requests, start), ByteReader.getLong(requests, start + Long.BYTES));
    return queries[requests[offset]].series.isFraud()
        || (cached != null
            && cached.tree.firstLargeTime <= RowCodec.readFirstTime(requests, offset + 1));
  }

  /** Stores requests that need no answer. */
  public void storeRequests(byte[] requests) {
    storeBatch(requests, 0, requests.length, false);
  }

  /** Stores rows from the join. Repeating them changes nothing. */
  public void storeChanges(byte[] changes, int offset, int length) {
    storeBatch(changes, offset, length, true);
  }

  private void storeBatch(byte[] batch, int offset, int length, boolean isFromJoin) {
    store.adoptCompactions();
    ByteReader reader = new ByteReader(batch, offset, length);
    for (int prefetchedEnd = 0; reader.getRemaining() > 0; ) {
      int start = reader.getPosition();
      if (start >= prefetchedEnd) {
        prefetchedEnd = prefetchKeys(batch, start, reader.getRemaining(), false, !isFromJoin);
      }
      KeyRows.skip(reader);
      storeChange(batch, start, reader.getPosition(), isFromJoin);
    }
  }

  /** Like {@link #storeChanges}, for one change. */
  public void applyChange(KeyRows change) {
    byte[] encoded = encodeRows(change);
    storeChanges(encoded, 0, encoded.length);
  }

  /** Returns the values of the request whose row {@code request} has, by this index alone. */
  public double[] computeValues(KeyRows request) {
    byte[] encoded = encodeRows(request);
    answers.clear(MAX_RETAINED_ANSWER_BYTES);
    writeAnswer(encoded, 0, answers);
    return merger
        .mergeNext(
            new ByteReader(encoded),
            new ByteReader(answers.getArray()),
            new ByteReader(answers.getArray()),
            /* newerCut= */ 0,
            /* olderCut= */ 0)
        .clone();
  }

  private static byte[] encodeRows(KeyRows rows) {
    ByteWriter writer = new ByteWriter(64);
    rows.encode(writer);
    return writer.toByteArray();
  }

  /** Prefetches the first keys of that range, and returns the offset after them. */
  private int prefetchKeys(
      byte[] batch, int offset, int length, boolean readsValues, boolean readsPositions) {
    ByteReader reader = new ByteReader(batch, offset, length);
    KeyPrefetch keys = storage.keyPrefetch;
    while (!keys.isFull() && reader.getRemaining() > 0) {
      int start = reader.getPosition();
      long high = ByteReader.getLong(batch, start);
      long low = ByteReader.getLong(batch, start + Long.BYTES);
      KeyRows.skip(reader);
      int rowsOffset = start + KeyRows.KEY_BYTES + 1;
      int rowsLength = reader.getPosition() - rowsOffset;
      boolean isCached = trees.findTree(high, low) != null;
      keys.addKey(high, low, readsValues && !isCached);
      // Of a cached tree, only the positions of the request's id are read from the store.
      if (isCached && rowsLength > MIN_ROW_BYTES) {
        long id = RowCodec.readFirstId(new ByteReader(batch, rowsOffset, rowsLength));
        keys.addKey(0, RowPositions.getKey(low, id), readsPositions);
      }
    }
    keys.prefetchKeys();
    return reader.getPosition();
  }

  /** Answers the request at {@code start}, and waits for the disk if it must. */
  void writeAnswer(byte[] requests, int start, ByteWriter output) {
    storage.mayBlock = true;
    tryWriteAnswer(requests, start, output);
    storage.mayBlock = false;
    finishOperation();
  }

  /** Answers the request at {@code start}, or returns false if it needs a cold read. */
  boolean tryWriteAnswer(byte[] requests, int start, ByteWriter output) {
    ByteReader reader = new ByteReader(requests, start, requests.length - start);
    long high = reader.readLong();
    long low = reader.readLong();
    Query query = Query.readQuery(queries, reader);
    AnswerWriter writer = answerWriters[query.series.getIndex()];
    if (query.getTime() < storage.bounds.minRequestTime() || output.getSize() > MAX_ANSWER_BYTES) {
      writer.writeMissingValues(output);
      return true;
    }
    CachedTree cached = trees.findTree(high, low);
    try {
      if (cached == null) {
        ValueBuffer value = store.readValue(high, low, storage.mayBlock);
        if (isShortList(value) && writer.tryWriteParts(value, output)) {
          return true;
        }
        cached = decodeValue(query.series, high, low, value);
      }
      if (cached == null) {
        writer.writeAnswer(lists[query.series.getIndex()], output);
      } else {
        cached.applyPendingParts();
        writer.writeAnswer(cached.tree, output);
      }
      return true;
    } catch (ColdReadException cold) {
      return false;
    } finally {
      if (cached != null) {
        trees.finishOperation(cached);
      }
    }
  }

  /**
   * Returns the tree of a key that is not cached, or else null and leaves it in its series' list.
   */
  private @Nullable CachedTree decodeValue(Series series, long high, long low, ValueBuffer value) {
    RowList list = lists[series.getIndex()];
    if (Parts.hasRoot(value) || !list.readValue(Parts.openValue(value), storage.bounds)) {
      return trees.addTree(series, new SeriesKey(high, low), value);
    }
    if (Parts.countParts(value) > MAX_PART_COUNT) {
      storage.writeList(high, low, list);
    }
    return null;
  }

  /** Returns whether the value needs neither a tree nor {@link #decodeValue}'s rewriting yet. */
  private boolean isShortList(ValueBuffer value) {
    return value.getLength() <= TYPICAL_ROW_BYTES * rules.shape().maxSmallKeyRowCount()
        && !Parts.hasRoot(value)
        && Parts.countParts(value) <= MAX_PART_COUNT;
  }

  private void storeChange(byte[] batch, int start, int end, boolean isFromJoin) {
    int offset = start + KeyRows.KEY_BYTES;
    Series series = queries[batch[offset]].series;
    // A request is no row of a series of frauds.
    if (isFromJoin || !series.isFraud()) {
      long high = ByteReader.getLong(batch, start);
      long low = ByteReader.getLong(batch, start + Long.BYTES);
      if (!isFromJoin) {
        long time = RowCodec.readFirstTime(batch, offset + 1);
        storage.minRequestRowTime = Math.min(storage.minRequestRowTime, time);
      }
      CachedTree cached = trees.findTree(high, low);
      int length = end - offset;
      int partCount =
          isFromJoin
              ? store.appendConfirmedBytes(high, low, batch, offset, length, Parts::confirmsChange)
              : store.appendProvisionalBytes(high, low, batch, offset, length);
      if (cached != null) {
        cached.applyPart(batch, offset, length);
        trees.finishOperation(cached);
      } else if (partCount % rules.shape().maxSmallKeyRowCount() == 0) {
        shortenValue(series, high, low);
      }
    }
    finishOperation();
  }

  /** Keeps the changes of a key that nobody reads from accumulating. */
  private void shortenValue(Series series, long high, long low) {
    try {
      CachedTree cached =
          decodeValue(series, high, low, store.readValue(high, low, storage.mayBlock));
      if (cached != null) {
        cached.applyPendingParts();
        trees.finishOperation(cached);
      }
    } catch (ColdReadException cold) {
      // A later change or a compaction finds the key again.
    }
  }

  void finishOperation() {
    long treeBytes = Math.max(maxMemoryBytes - store.getMemoryBytes(), maxMemoryBytes / 4);
    trees.enforceLimit(treeBytes - maxMemoryBytes / POOL_MEMORY_DIVISOR);
    store.endWriteGroup();
  }

  /**
   * Deletes some expired rows of a large key that a compaction has reported, and writes its tree.
   *
   * @return false if no key was waiting
   */
  public boolean visitReportedKey() {
    SeriesKey key = reportedKeys.poll();
    if (key == null) {
      return false;
    }
    try {
      CachedTree cached = trees.findTree(key.high(), key.low());
      cached = cached == null ? readReportedKey(key) : cached;
      if (cached != null) {
        rewriteTree(cached);
      }
    } catch (ColdReadException cold) {
      reportedKeys.add(key);
    }
    finishOperation();
    return true;
  }

  private @Nullable CachedTree readReportedKey(SeriesKey key) {
    ValueBuffer value = store.readValue(key.high(), key.low(), storage.mayBlock);
    if (value.getLength() == 0) {
      return null;
    }
    int seriesIndex = Parts.getSeriesIndex(value.getArray()[value.getOffset()]);
    return decodeValue(queries[seriesIndex].series, key.high(), key.low(), value);
  }

  private void rewriteTree(CachedTree cached) {
    cached.applyPendingParts();
    int leafCount = 0;
    while (leafCount < EXPIRED_LEAVES_PER_VISIT && cached.tree.deleteExpiredRows()) {
      leafCount++;
    }
    if (leafCount == EXPIRED_LEAVES_PER_VISIT) {
      reportedKeys.add(cached.tree.key);
    }
    if (cached.unwrittenRowCount > 0 || cached.tree.getDirtyPageCount() > 0) {
      cached.writePages();
    }
    trees.finishOperation(cached);
  }

  /** Lets the rows go that no request from {@code time} on needs. It never goes back. */
  public void raiseMinRequestTime(long time) {
    ExpiryBounds bounds = storage.bounds;
    storage.bounds =
        new ExpiryBounds(Math.max(bounds.minRequestTime(), time), bounds.minEventTime());
  }

  /** Lets the predictions before {@code time} go, as the join does. It never goes back. */
  public void raiseMinEventTime(long time) {
    ExpiryBounds bounds = storage.bounds;
    storage.bounds =
        new ExpiryBounds(bounds.minRequestTime(), Math.max(bounds.minEventTime(), time));
  }

  /** Requests before this time have no values, since rows of their windows may be deleted. */
  public long getMinRequestTime() {
    return storage.bounds.minRequestTime();
  }

  /**
   * While {@code isRequired} is true, new trees get the pages of release 0.4.0, which lack the
   * {@linkplain Totals#getColumnCount precise totals}, and answers have all their tombstones.
   */
  public void setLegacyFormatsCondition(BooleanSupplier isRequired) {
    storage.requiresLegacyFormats = isRequired;
  }

  /** {@code metadata} becomes durable together with every earlier change. */
  public void writeMetadata(byte[] metadata) {
    store.writeMetadata(metadata);
  }

  public byte @Nullable [] readMetadata() {
    return store.readMetadata().length == 0 ? null : store.readMetadata();
  }

  /** The store may take up to 3/5, and the trees get the rest. */
  public void setMaxMemoryBytes(long byteCount) {
    maxMemoryBytes = byteCount;
    storage.pool.setMaxBytes(byteCount / POOL_MEMORY_DIVISOR);
    store.setMaxMemoryBytes(byteCount / 5 * 3);
    finishOperation();
  }

  public long getMemoryBytes() {
    return trees.getByteCount() + storage.pool.getByteCount() + store.getMemoryBytes();
  }
}
