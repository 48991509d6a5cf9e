package labeljoin.join.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Aggregate.Function;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Each copy gets the rows of its keys, whichever columns are read and however a scan is shared. */
class AggregateChangesPropertyTest {
  private static final int FEATURE_COUNT = 20;

  private static final class Reader {
    final AggregateQuery query;
    final Cursor<byte[]> cursor;
    final List<byte[]> pages = new ArrayList<>();

    Reader(AggregateQuery query, Cursor<byte[]> cursor) {
      this.query = query;
      this.cursor = cursor;
    }
  }

  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void interleavedReadersGetTheRowsOfTheirRecords(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    StoreFixture fixture =
        new StoreFixture(StoreFixture.CONFIG, 16 << random.nextInt(10, 16), 1 << random.nextInt(9));
    List<Schema.Feature> features = new ArrayList<>(fixture.schema.features());
    while (features.size() < FEATURE_COUNT) {
      FeatureType type = features.size() % 2 == 0 ? FeatureType.FLOAT32 : FeatureType.STRING;
      features.add(new Schema.Feature("f" + features.size(), type, false));
    }
    fixture.schema = new Schema(features);
    List<Declaration> declarations = createDeclarations(random);
    List<List<PredictionRecord>> recordsByCut = new ArrayList<>();
    List<Reader> readers = new ArrayList<>();
    List<Reader> unfinished = new ArrayList<>();
    for (int cut = 1; cut <= 12; cut++) {
      recordsByCut.add(createRecords(fixture, random));
      fixture.applyCut(recordsByCut.getLast());
      for (int count = 0; count < 4; count++) {
        long fromPosition = count == 0 ? 0 : random.nextLong(SeriesKey.POSITION_COUNT / 2);
        AggregateQuery query =
            new AggregateQuery(
                declarations,
                count == 3 ? random.nextInt(cut) : cut - 1,
                cut,
                fromPosition,
                SeriesKey.POSITION_COUNT - fromPosition,
                StoreFixture.ORIGIN,
                3);
        readers.add(
            new Reader(
                query,
                fixture.stores.getFirst().readAggregateChanges(query, fixture.schema.getTypes())));
        unfinished.add(readers.getLast());
      }
      readPages(unfinished, random.nextInt(40), random);
    }
    readPages(unfinished, Integer.MAX_VALUE, random);

    for (Reader reader : readers) {
      List<PredictionRecord> records =
          recordsByCut.subList((int) reader.query.afterCut(), (int) reader.query.cut()).stream()
              .flatMap(List::stream)
              .toList();
      assertThat(listRows(reader.pages))
          .isEqualTo(listRows(List.of(encodeRows(records, reader.query))));
    }
  }

  private static List<Declaration> createDeclarations(RandomGenerator random) {
    int keyIndex = 2 * random.nextInt(FEATURE_COUNT / 2) + 1;
    int numberIndex = 2 * random.nextInt(FEATURE_COUNT / 2);
    int valueIndex = random.nextInt(FEATURE_COUNT);
    return List.of(
        new Declaration(
            100, new Aggregate(keyIndex, Function.SUM, numberIndex, "1d", StoreFixture.DAY)),
        new Declaration(
            101,
            new Aggregate(
                Aggregate.MERCHANT_ID,
                Function.DISTINCT_COUNT,
                valueIndex,
                "1d",
                StoreFixture.DAY)));
  }

  /** A block of sparse records has no columns. */
  private static List<PredictionRecord> createRecords(
      StoreFixture fixture, RandomGenerator random) {
    int presentPercent = new int[] {100, 70, 10}[random.nextInt(3)];
    return IntStream.range(0, random.nextInt(300))
        .mapToObj(
            row -> {
              PredictionRecord record =
                  fixture.createRecord(
                      fixture.cut + "-" + row, StoreFixture.ORIGIN - row, random.nextInt(2), row);
              record.setMerchantId("m" + random.nextInt(50));
              for (int index = 1; index < FEATURE_COUNT; index++) {
                if (random.nextInt(100) >= presentPercent) {
                  record.setMissing(index);
                } else if (record.getType(index) == FeatureType.STRING) {
                  record.setString(index, "s" + random.nextInt(1000));
                } else {
                  record.setFloat32(index, random.nextFloat());
                }
              }
              return record;
            })
        .toList();
  }

  private static void readPages(List<Reader> readers, int pageCount, RandomGenerator random) {
    for (int count = 0; count < pageCount && !readers.isEmpty(); count++) {
      Reader reader = readers.get(random.nextInt(readers.size()));
      if (!reader.cursor.readPage(reader.pages)) {
        readers.remove(reader);
      }
    }
  }

  private static byte[] encodeRows(List<PredictionRecord> records, AggregateQuery query) {
    ByteWriter writer = new ByteWriter(0);
    for (Series series : Series.listSeries(query.declarations(), StoreFixture.HASHER)) {
      for (PredictionRecord record : records) {
        KeyRows change = series.createChange(record);
        if (change != null && query.containsPosition(change.key().getPosition())) {
          series.addPayment(change.rows(), record, record.eventTime, record.attempt, query.cut());
          change.encode(writer);
        }
      }
    }
    return writer.toByteArray();
  }

  private static Set<String> listRows(List<byte[]> pages) {
    Set<String> rows = new HashSet<>();
    for (byte[] page : pages) {
      for (ByteReader reader = new ByteReader(page); reader.getRemaining() > 0; ) {
        int start = reader.getPosition();
        KeyRows.skip(reader);
        rows.add(HexFormat.of().formatHex(page, start, reader.getPosition()));
      }
    }
    return rows;
  }
}
