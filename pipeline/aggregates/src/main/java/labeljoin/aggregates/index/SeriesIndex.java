package labeljoin.aggregates.index;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import labeljoin.aggregates.index.RowPositions.Position;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The rows of many keys, in a store and a bounded cache. Not thread-safe. */
public final class SeriesIndex {
  /** The sizes at which a key changes its form. Tests use small ones. */
  public record Shape(int maxSmallKeyRowCount, int maxRowCount, int maxChildCount) {
    public static final Shape DEFAULT = new Shape(256, 64, 32);
  }

  /** Its prefix is neither that of a page nor of {@link RowPositions}. */
  private static final byte[] METADATA_KEY = {2};

  public static final SeriesKey FIRST_KEY = new SeriesKey(0, 0);

  private final KeyValueStore store;
  private final List<Series> allSeries;
  private final Shape shape;
  private final PageCache cache;
  private final long dedupeWindowMillis;
  private final long slackMillis;

  /** Requests before this time have no values, since rows of their windows may be deleted. */
  private long minRequestTime = Long.MIN_VALUE / 2;

  /** Predictions before this time have expired, and count in no value. */
  private long minEventTime = Long.MIN_VALUE;

  private long createdKeyCount;

  /** A large key's distinct count may include rows up to {@code slackMillis} after a request. */
  public SeriesIndex(
      KeyValueStore store,
      List<Series> allSeries,
      Shape shape,
      long cacheBytes,
      long dedupeWindowMillis,
      long slackMillis) {
    this.store = store;
    this.allSeries = allSeries;
    this.shape = shape;
    this.dedupeWindowMillis = dedupeWindowMillis;
    this.slackMillis = slackMillis;
    cache = new PageCache(store, allSeries, cacheBytes);
  }

  /** Does {@link #answerAndCount} for each encoded request, and returns the encoded answers. */
  public byte[] answerBatch(byte[] requests) {
    ByteWriter answers = new ByteWriter(2 * requests.length);
    for (ByteReader reader = new ByteReader(requests); reader.getRemaining() > 0; ) {
      answerAndCount(KeyRows.decode(reader)).encode(answers);
    }
    return answers.toByteArray();
  }

  /** Answers the request whose row {@code request} has, and stores that row. */
  public Answer answerAndCount(KeyRows request) {
    SeriesTree tree = openTree(request.seriesIndex(), request.key());
    Answer answer = computeAnswer(tree, new Query(tree.series, request.rows(), dedupeWindowMillis));
    countRequest(tree, request);
    return answer;
  }

  /** Returns the values of the request whose row {@code request} has, by this index alone. */
  public double[] computeValues(KeyRows request) {
    SeriesTree tree = openTree(request.seriesIndex(), request.key());
    Query query = new Query(tree.series, request.rows(), dedupeWindowMillis);
    Answer answer = computeAnswer(tree, query);
    cache.enforceLimits();
    return Answer.mergeAnswers(query, answer, answer);
  }

  /** Stores the row of a request that needs no answer. */
  public void countRequest(KeyRows request) {
    countRequest(openTree(request.seriesIndex(), request.key()), request);
  }

  private void countRequest(SeriesTree tree, KeyRows request) {
    if (!tree.series.isFraud()) {
      putRows(tree, request.rows());
    }
    cache.enforceLimits();
  }

  /** Stores rows from the join. Repeating it changes nothing. */
  public void applyChange(KeyRows change) {
    putRows(openTree(change.seriesIndex(), change.key()), change.rows());
    cache.enforceLimits();
  }

  private void putRows(SeriesTree tree, Rows rows) {
    ExpiryBounds bounds = getExpiryBounds(tree.series);
    createdKeyCount += tree.root.getSize() == 0 ? 1 : 0;
    for (int row = 0; row < rows.getCount(); row++) {
      if (bounds.isExpired(tree.series, rows, row)) {
        continue;
      }
      if (tree.series.isFraud() || rows.isRemoved(row)) {
        tree.putRow(rows, row);
      } else {
        putPayment(tree, rows, row);
      }
    }
  }

  /**
   * Keeps one row for a prediction whose attempts have different times: at the time of the join's
   * row, or else at that of the first attempt to arrive.
   */
  private void putPayment(SeriesTree tree, Rows rows, int row) {
    long time = rows.getTime(row);
    for (Position other : tree.listPositions(rows.getId(row))) {
      if (other.time() == time || Math.abs(other.time() - time) > dedupeWindowMillis) {
        continue;
      } else if (rows.getCut(row) == 0) {
        tree.putRow(rows.copyRow(row, other.time()), 0);
        return;
      }
      Rows stored = Objects.requireNonNull(tree.findLiveRow(other));
      if (stored.getCut(0) == 0) {
        Rows tombstone = tree.series.createRows();
        tombstone.addRow(other.time(), other.id(), stored.getAttempt(0), rows.getCut(row), true);
        tree.putRow(tombstone, 0);
        tree.putRow(stored.copyRow(0, time), 0);
      }
    }
    tree.putRow(rows, row);
  }

  private ExpiryBounds getExpiryBounds(Series series) {
    return new ExpiryBounds(series.getExpiryTime(minRequestTime), minEventTime);
  }

  private Answer computeAnswer(SeriesTree tree, Query query) {
    long time = query.getTime();
    if (time < minRequestTime
        || (tree.series.isFraud() && time < tree.root.computeTotals().unresolvedTime)) {
      double[] missing = new double[tree.series.getOutputs().size()];
      Arrays.fill(missing, Double.NaN);
      return new Answer.Values(missing);
    }
    TreeWindow window = new TreeWindow(tree, query, slackMillis, minEventTime);
    long longestMillis = tree.series.getLongestWindowMillis();
    if (tree.series.isFraud()
        || (!tree.root.isLeaf()
            && window.computeTotals(longestMillis).rowCount > shape.maxSmallKeyRowCount)) {
      Answer answer = new Answer.Values(query.computeValues(window));
      cache.chargePage(tree.root);
      return answer;
    }
    Rows listed = tree.series.createRows();
    tree.visitRange(
        time - longestMillis,
        time,
        new SeriesTree.Visitor() {
          @Override
          public boolean takeChild(Page parent, int index) {
            return false;
          }

          @Override
          public void visitRow(Rows rows, int row) {
            if (rows.getTime(row) >= minEventTime) {
              listed.insertRow(listed.getCount(), rows, row);
            }
          }
        });
    return new Answer.RowList(listed);
  }

  /** Lets the rows go that no request from {@code time} on needs. It never goes back. */
  public void raiseMinRequestTime(long time) {
    minRequestTime = Math.max(minRequestTime, time);
  }

  /** Lets the predictions before {@code time} go, as the join does. It never goes back. */
  public void raiseMinEventTime(long time) {
    minEventTime = Math.max(minEventTime, time);
  }

  public long getMinRequestTime() {
    return minRequestTime;
  }

  /**
   * Deletes expired rows of the keys from {@code fromKey} on, in at most {@code maxPageCount} keys
   * and as many further leaves.
   *
   * @return the key to go on from, or null after the last
   */
  public @Nullable SeriesKey deleteExpiredRows(SeriesKey fromKey, int maxPageCount) {
    List<Page> roots = cache.listRoots(fromKey, maxPageCount + 1);
    int leafCount = 0;
    for (Page root : roots.subList(0, Math.min(roots.size(), maxPageCount))) {
      ExpiryBounds bounds = getExpiryBounds(root.series);
      if (bounds.hasExpiredRows(root.computeTotals())) {
        SeriesTree tree = openTree(root.series.getIndex(), root.id.key());
        while (leafCount < maxPageCount && tree.deleteExpiredRows(bounds)) {
          leafCount++;
        }
        cache.enforceLimits();
        if (leafCount == maxPageCount) {
          return root.id.key();
        }
      }
    }
    return roots.size() > maxPageCount ? roots.getLast().id.key() : null;
  }

  /** Writes {@code metadata} together with every earlier change. */
  public void writeMetadata(byte[] metadata) {
    cache.writePages(List.of(new KeyValueStore.Entry(METADATA_KEY, metadata)));
  }

  public byte @Nullable [] readMetadata() {
    return store.get(METADATA_KEY);
  }

  public void setMaxCacheBytes(long maxBytes) {
    cache.setMaxBytes(maxBytes);
    cache.enforceLimits();
  }

  /** Returns how often a key without rows has been written. */
  public long getCreatedKeyCount() {
    return createdKeyCount;
  }

  public long getCacheBytes() {
    return cache.getByteCount();
  }

  private SeriesTree openTree(int seriesIndex, SeriesKey key) {
    return new SeriesTree(cache, shape, allSeries.get(seriesIndex), key);
  }
}
