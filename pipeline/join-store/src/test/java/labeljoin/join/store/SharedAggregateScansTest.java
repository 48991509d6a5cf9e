package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Aggregate.Function;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.partition.PartitionStore;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** A range of cuts is computed once for all copies, and gives what a scan of its own would. */
class SharedAggregateScansTest {
  private static final int COPY_COUNT = 3;
  private static final List<Declaration> DECLARATIONS =
      List.of(
          new Declaration(100, new Aggregate(Aggregate.MERCHANT_ID, Function.SUM, 0, "1d", DAY)),
          new Declaration(
              101,
              new Aggregate(
                  Aggregate.MERCHANT_ID, Function.FRAUD_COUNT, Aggregate.NO_INPUT, "1d", DAY)));

  private record Reader(
      PartitionStore store, AggregateQuery query, Cursor<byte[]> cursor, List<byte[]> pages) {}

  private final StoreFixture fixture = new StoreFixture();

  @Test
  void laterCopiesReadNoFileOfTheJoin() {
    applyRandomCuts(fixture, 33, new SplittableRandom(1));
    fixture.reopenStore(0);
    List<AggregateQuery> queries = createQueries(16, 32, 50);
    Map<Long, List<String>> expected = readUnshared(fixture, getStore(), queries.getFirst());
    readPages(queries.getFirst());

    fixture.getSimulatedDisk().setUnreadable(path -> !isSpillFile(path));
    for (AggregateQuery query : queries.subList(1, queries.size() - 1)) {
      assertThat(groupByPosition(readPages(query))).isEqualTo(selectPositions(expected, query));
    }

    assertThat(expected).isNotEmpty();
    assertThat(getStore().getFilesInUse()).noneMatch(SharedAggregateScansTest::isSpillFile);
  }

  @Test
  void purgeDropsTheSpillFilesAndFailsTheirReaders() {
    applyRandomCuts(fixture, 8, new SplittableRandom(2));
    List<AggregateQuery> queries = createQueries(1, 8, 4);
    readPages(queries.getFirst());
    assertThat(getStore().getFilesInUse()).anyMatch(SharedAggregateScansTest::isSpillFile);

    fixture.advanceTime(ORIGIN + 20 * DAY);
    fixture.advanceTime(ORIGIN + 40 * DAY);
    fixture.finishMaintenance(fixture.cut);

    assertThat(getStore().getFilesInUse()).noneMatch(SharedAggregateScansTest::isSpillFile);
    assertThatThrownBy(() -> readPages(queries.getLast()))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.EXPIRED));
  }

  /** A reader that starts again repeats rows, so each key's changes end with the expected ones. */
  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void copiesGetEachKeysChangesInOrderDespiteFaults(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    StoreFixture stores = new StoreFixture(StoreFixture.CONFIG, 16 << random.nextInt(10, 14), 32);
    applyRandomCuts(stores, 6, random);
    stores.splitStore(0, random);
    applyRandomCuts(stores, 6, random);
    List<Reader> readers = new ArrayList<>();
    for (int rangeCount = 0; rangeCount < 6; rangeCount++) {
      long afterCut = random.nextInt(12);
      for (AggregateQuery query :
          createQueries(afterCut, random.nextLong(afterCut, 12) + 1, random.nextInt(1, 8))) {
        for (PartitionStore store : stores.stores) {
          Cursor<byte[]> cursor = store.readAggregateChanges(query, stores.schema.getTypes());
          readers.add(new Reader(store, query, cursor, new ArrayList<>()));
        }
      }
    }

    boolean hasFaults = random.nextBoolean();
    for (List<Reader> unfinished = new ArrayList<>(readers); !unfinished.isEmpty(); ) {
      // The readers at the start of the list run ahead of the others.
      int index = random.nextInt(Math.min(unfinished.size(), 1 << random.nextInt(8)));
      if (!unfinished.get(index).cursor.readPage(unfinished.get(index).pages)) {
        unfinished.remove(index);
      }
      if (hasFaults && random.nextInt(100) == 0) {
        injectFault(stores, random);
      }
    }

    for (Reader reader : readers) {
      Map<Long, List<String>> expected =
          selectPositions(readUnshared(stores, reader.store, reader.query), reader.query);
      Map<Long, List<String>> actual = groupByPosition(reader.pages);
      if (hasFaults) {
        actual.forEach((position, rows) -> assertThat(expected.get(position)).containsAll(rows));
        actual.replaceAll(
            (position, rows) ->
                rows.subList(
                    Math.max(0, rows.size() - expected.get(position).size()), rows.size()));
      }
      assertThat(actual).isEqualTo(expected);
    }
  }

  private static void injectFault(StoreFixture stores, RandomGenerator random) {
    stores.deleteUnusedFiles();
    List<String> paths =
        stores.getSimulatedDisk().listPaths().stream()
            .filter(SharedAggregateScansTest::isSpillFile)
            .toList();
    switch (paths.isEmpty() ? 0 : random.nextInt(4)) {
      case 0 -> stores.getSimulatedDisk().setUsableBytes(1L << random.nextInt(16, 26));
      case 1 -> stores.getSimulatedDisk().setFull(random.nextBoolean());
      case 2 -> stores.disk.delete(paths.get(random.nextInt(paths.size())));
      default -> stores.getSimulatedDisk().flipBit(paths.get(random.nextInt(paths.size())));
    }
  }

  /** The ids repeat, which gives further attempts, labels, reversals and erasures of a row. */
  private static void applyRandomCuts(StoreFixture stores, int cutCount, RandomGenerator random) {
    for (int count = 0; count < cutCount; count++) {
      List<Object> entries = new ArrayList<>();
      for (int entryCount = 0; entryCount < 150; entryCount++) {
        int number = random.nextInt(1500);
        String id = "id" + number;
        int choice = random.nextInt(20);
        if (choice == 0) {
          entries.add(new StoreFixture.Erasure(id));
        } else if (choice < 5) {
          LabelValue value = LabelValue.values()[random.nextInt(2)];
          entries.add(new LabelEvent(id, ORIGIN + stores.cut, (int) stores.cut, value, 0, 0));
        } else {
          PredictionRecord record =
              stores.createRecord(id, ORIGIN - number, random.nextInt(3), random.nextInt(100));
          record.setMerchantId("m" + random.nextInt(200));
          entries.add(record);
        }
      }
      stores.applyCut(entries);
    }
  }

  /** Returns a query for each copy of each slot. */
  private static List<AggregateQuery> createQueries(long afterCut, long cut, int slotCount) {
    return IntStream.range(0, slotCount)
        .mapToObj(
            slot ->
                new AggregateQuery(
                    DECLARATIONS,
                    afterCut,
                    cut,
                    SeriesKey.POSITION_COUNT * slot / slotCount,
                    SeriesKey.POSITION_COUNT * (slot + 1) / slotCount,
                    ORIGIN,
                    COPY_COUNT))
        .flatMap(query -> Collections.nCopies(COPY_COUNT, query).stream())
        .toList();
  }

  /** The only copy of all keys gets a cursor of its own. */
  private static Map<Long, List<String>> readUnshared(
      StoreFixture stores, PartitionStore store, AggregateQuery range) {
    AggregateQuery query =
        new AggregateQuery(
            DECLARATIONS, range.afterCut(), range.cut(), 0, SeriesKey.POSITION_COUNT, ORIGIN, 1);
    return groupByPosition(
        StoreFixture.drainCursor(store.readAggregateChanges(query, stores.schema.getTypes())));
  }

  private PartitionStore getStore() {
    return fixture.stores.getFirst();
  }

  private List<byte[]> readPages(AggregateQuery query) {
    return fixture.readAll(store -> store.readAggregateChanges(query, fixture.schema.getTypes()));
  }

  private static boolean isSpillFile(String path) {
    return path.endsWith(".changes");
  }

  private static Map<Long, List<String>> selectPositions(
      Map<Long, List<String>> rowsByPosition, AggregateQuery query) {
    Map<Long, List<String>> selected = new HashMap<>(rowsByPosition);
    selected.keySet().removeIf(position -> !query.containsPosition(position));
    return selected;
  }

  private static Map<Long, List<String>> groupByPosition(List<byte[]> pages) {
    Map<Long, List<String>> rowsByPosition = new HashMap<>();
    for (byte[] page : pages) {
      for (ByteReader reader = new ByteReader(page); reader.getRemaining() > 0; ) {
        int start = reader.getPosition();
        rowsByPosition
            .computeIfAbsent(KeyRows.skip(reader), _ -> new ArrayList<>())
            .add(HexFormat.of().formatHex(page, start, reader.getPosition()));
      }
    }
    return rowsByPosition;
  }
}
