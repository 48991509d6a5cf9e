package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import labeljoin.aggregates.store.ColdReadException;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;

/** Tests the memory accounting and the cold reads of a tree whose pages are on disk. */
class TreeCacheTest {
  private static final int STORED_ROW_COUNT = 3000;
  private static final int PARTITION_COUNT = 6;
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: [{name: card, type: int64}]
              aggregates:
                - {name: cards, key: merchant_id, function: distinct_count, feature: card, window: 1h}
              label_sources: [{name: issuer}]
              """)
          .initialSchema();

  private final IndexFixture fixture =
      new IndexFixture(SCHEMA, new SeriesIndex.Shape(8, 4, 8), 0, 64 << 20);

  @Test
  void thePageByteCountEqualsARecountAfterEachChange() {
    TreeStorage storage = createStorage(new SeriesIndex.Shape(8, 4, 8));
    TreeCache cache = new TreeCache(storage);
    CachedTree cached = storeAndOpenTree(storage, cache);

    for (int partition = 1; partition < PARTITION_COUNT; partition++) {
      for (int row = 0; row < STORED_ROW_COUNT; row++) {
        applyRow(cached, getTime(row, partition));
        assertThat(cached.tree.getPageByteCount())
            .isEqualTo(cached.tree.getRoot().computeByteCount());
        cache.finishOperation(cached);
      }
    }
  }

  @Test
  void oneOperationThatLoadsManyPagesOfALargeTreeIsChargedAtOnce() {
    TreeStorage storage = createStorage(new SeriesIndex.Shape(8, 4, 8));
    TreeCache cache = new TreeCache(storage);
    CachedTree cached = storeAndOpenTree(storage, cache);
    storage.mayBlock = true;

    for (int rowCount = 100; rowCount <= STORED_ROW_COUNT; rowCount += 100) {
      cached.tree.collectRows(0, Long.MAX_VALUE, rowCount, fixture.series.createRows());
      cache.finishOperation(cached);
      assertThat(cache.getByteCount()).isEqualTo(cached.computeByteCount());
    }
    assertThat(cache.getByteCount()).isGreaterThan(256 << 10);
  }

  @Test
  void aQueuedPartPrefetchesItsLeaf() {
    TreeStorage storage = createStorage(new SeriesIndex.Shape(8, 4, STORED_ROW_COUNT));
    CachedTree cached = storeAndOpenTree(storage, new TreeCache(storage));
    for (int row = 0; row < STORED_ROW_COUNT - 300; row++) {
      byte[] part = encodePart(getTime(row, 1));
      cached.addPendingParts(part, 0, part.length);
    }

    for (int row = STORED_ROW_COUNT - 200; row < STORED_ROW_COUNT; row += 5) {
      applyRow(cached, getTime(row, 1));
      // A cold read would throw. The row itself is still queued.
      KeyRows queued = createChange(getTime(row, 1));
      assertThat(cached.tree.hasLiveRow(getTime(row, 1), queued.rows().getId(0))).isFalse();
    }
    assertThatThrownBy(cached::applyPendingParts).isInstanceOf(ColdReadException.class);
  }

  @Test
  void aDistinctCountCachesNoPage() {
    TreeStorage storage = createStorage(new SeriesIndex.Shape(8, 4, 8));
    CachedTree cached = storeAndOpenTree(storage, new TreeCache(storage));
    storage.mayBlock = true;
    DistinctCounter counter = new DistinctCounter();

    cached.tree.addValues(0, getTime(1000, 0), getTime(1250, 0), counter);

    assertThat(counter.countOthers(Series.MISSING)).isEqualTo(250);
    assertThat(cached.tree.getRoot().children).containsOnlyNulls();
  }

  private TreeStorage createStorage(SeriesIndex.Shape shape) {
    return new TreeStorage(
        new IndexRules(List.of(fixture.series), shape, IndexFixture.DEDUPE_WINDOW_MILLIS, 0),
        fixture.store);
  }

  /** Flushes the rows of partition 0, and returns their tree with only its root in memory. */
  private CachedTree storeAndOpenTree(TreeStorage storage, TreeCache cache) {
    SeriesKey key = createChange(1).key();
    Page root = new Page(0, 0, fixture.series.createRows());
    CachedTree written =
        new CachedTree(storage, new SeriesTree(storage, fixture.series, key, root));
    for (int row = 0; row < STORED_ROW_COUNT; row++) {
      applyRow(written, getTime(row, 0));
    }
    written.writePages();
    fixture.flushStore(false);
    return cache.addTree(fixture.series, key, fixture.store.readValue(key.high(), key.low(), true));
  }

  private static long getTime(int row, int partition) {
    return 1 + (long) row * PARTITION_COUNT + partition;
  }

  private void applyRow(CachedTree cached, long time) {
    byte[] part = encodePart(time);
    cached.applyPart(part, 0, part.length);
  }

  private byte[] encodePart(long time) {
    byte[] change = IndexFixture.encodeBatch(List.of(createChange(time)));
    return Arrays.copyOfRange(change, KeyRows.KEY_BYTES, change.length);
  }

  private KeyRows createChange(long time) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId("r" + time);
    record.setMerchantId("m");
    record.setBits(0, time);
    KeyRows change = Objects.requireNonNull(fixture.series.createChange(record));
    fixture.series.addPayment(change.rows(), record, time, /* attempt= */ 0, /* cut= */ 1);
    return change;
  }
}
