package labeljoin.connectors.payment;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.label.LabelValues;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.ColumnProfile;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.NumberParser;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.core.config.Times;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The payments of a table, each with its label if it has one. Construction reads the table for the
 * columns' types and spellings, and checks every row. Memory is bounded.
 */
public final class PaymentTable {
  private static final int CHUNK_ROW_COUNT = 1024;
  private static final int MAX_CHUNK_CELL_COUNT = 50_000;
  private static final int MAX_CHUNK_CHAR_COUNT = 1 << 20;
  private static final String DATE_ONLY_COLUMN = "date_only";

  private static final int MAX_PARSER_COUNT = 32;

  /** The spellings of a column are usually settled by this many chunks. */
  private static final int OBSERVED_CHUNK_COUNT = 64;

  /** A label time without a time of day can be this much before its payment. */
  static final long MAX_LABEL_LEAD_MILLIS = Duration.ofDays(1).toMillis();

  /** One that is rounded down to the minute can be this much before it. */
  private static final long MAX_ROUNDING_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * Where a payment's fields are.
   *
   * @param idColumn null to number the rows
   * @param merchantColumn null for one merchant
   * @param excluded further columns that are not features
   * @param strings the inferred features that are strings, whatever their values
   */
  public record Mapping(
      TimeColumns times,
      @Nullable String idColumn,
      @Nullable String merchantColumn,
      String labelColumn,
      @Nullable TimeColumns labelTimes,
      @Nullable String sourceColumn,
      List<String> excluded,
      List<String> strings,
      NumberParser.DecimalMark decimalMark) {
    /** Returns the columns that are not features. */
    List<String> listNamed() {
      List<String> names = new ArrayList<>(times.getNames());
      Stream.of(labelColumn, idColumn, merchantColumn, sourceColumn)
          .filter(Objects::nonNull)
          .forEach(names::add);
      if (labelTimes != null) {
        names.addAll(labelTimes.getNames());
      }
      names.addAll(excluded);
      return names;
    }
  }

  /**
   * One row.
   *
   * @param index its row in the {@link Chunk}
   * @param label null if the row has none, or says only that no fraud was reported
   * @param labelTime {@link Times#NONE} without a label, or a column of label times
   * @param dateOnly whether {@code labelTime} is the start of a day whose time of day is unknown
   */
  public record Payment(
      String id,
      long eventTime,
      String merchantId,
      int index,
      @Nullable LabelValue label,
      long labelTime,
      boolean dateOnly,
      NamedRow row) {}

  /**
   * Consecutive payments.
   *
   * @param firstRowIndex the number of earlier rows in the table
   * @param values by index in {@link #getFeatures}
   */
  public record Chunk(long firstRowIndex, List<Payment> payments, FeatureValues values) {}

  /** Follows the check of the rows. */
  public interface Observer {
    /** Precedes each pass. There is a second if a spelling turns out to be ambiguous. */
    default void startPass() {}

    /** May throw {@link TableException}. It is called on any thread. */
    default void checkChunk(Chunk chunk) {}

    /** Takes the checked chunks in order. */
    default void addChunk(Chunk chunk) {}
  }

  private record Rows(long firstRowIndex, List<NamedRow> rows) {}

  private final Table table;
  private final Mapping mapping;
  private final NumberParser numbers;
  private final List<Schema.Feature> features = new ArrayList<>();
  private final List<Integer> featureIndexes = new ArrayList<>();
  private final List<String> ignoredColumns;
  private final boolean infersTypes;

  /** The index of the column {@code date_only}, or -1 if there is none or it is a feature. */
  private final int dateOnlyIndex;

  private long rowCount;

  /**
   * Throws {@link TableException}, which names the row and the cause, for the first bad row.
   *
   * @param clusterFeatures null to infer the features from the table
   */
  public PaymentTable(
      Table table,
      Mapping mapping,
      @Nullable List<Schema.Feature> clusterFeatures,
      Observer observer)
      throws IOException {
    this.table = table;
    this.mapping = mapping;
    numbers = new NumberParser(mapping.decimalMark);
    try (RowReader reader = openReader()) {
      reader.checkTitles(this::mayBePayment);
      if (reader.usesSemicolons()) {
        numbers.requirePointEvidence();
      }
      List<Integer> namedIndexes = new ArrayList<>();
      mapping.listNamed().forEach(name -> namedIndexes.add(reader.findColumn(name)));
      dateOnlyIndex = findDateOnlyColumn(reader, namedIndexes, clusterFeatures);
      namedIndexes.add(dateOnlyIndex);
      selectFeatures(reader, namedIndexes, clusterFeatures);
      List<String> names = reader.getColumnNames();
      ignoredColumns =
          IntStream.range(0, names.size())
              .filter(index -> !featureIndexes.contains(index) && !namedIndexes.contains(index))
              .mapToObj(names::get)
              .toList();
    }
    infersTypes = clusterFeatures == null;
    observeRows(infersTypes ? Long.MAX_VALUE : OBSERVED_CHUNK_COUNT, infersTypes);
    try {
      checkRows(observer);
    } catch (TableException perhapsAmbiguous) {
      observeRows(Long.MAX_VALUE, false);
      checkRows(observer);
    }
    // A Parquet footer shows that the export was complete.
    if (rowCount == 0 && (infersTypes || !table.hasTypedNumbers())) {
      throw new TableException(table.getPath() + " has no rows");
    }
  }

  public List<Schema.Feature> getFeatures() {
    return features;
  }

  /** Returns the columns that were not named, and are no feature of the cluster. */
  public List<String> getIgnoredColumns() {
    return ignoredColumns;
  }

  public long getRowCount() {
    return rowCount;
  }

  /**
   * Applies {@code processor} to chunks of payments, several at a time, and passes its results to
   * {@code consumer} in file order.
   */
  public <T> void readPayments(int concurrency, Function<Chunk, T> processor, Consumer<T> consumer)
      throws IOException {
    readPaymentsInStages(concurrency, _ -> processor, consumer);
  }

  /**
   * Like {@link #readPayments}, but each chunk has its own processor. {@code createProcessor} takes
   * the chunks' row counts in file order.
   */
  <T> void readPaymentsInStages(
      int concurrency, IntFunction<Function<Chunk, T>> createProcessor, Consumer<T> consumer)
      throws IOException {
    FeatureParser parser =
        new FeatureParser(
            features,
            featureIndexes,
            numbers,
            table.hasTypedNumbers(),
            column -> infersTypes || TableReader.findColumns(mapping.strings, column).length > 0);
    try (RowReader reader = openSelectedColumns()) {
      readChunks(reader)
          .map(rows -> Map.entry(rows, createProcessor.apply(rows.rows.size())))
          .gather(
              Gatherers.mapConcurrent(
                  concurrency, task -> task.getValue().apply(parseChunk(task.getKey(), parser))))
          .forEachOrdered(consumer);
    }
  }

  /** Returns a concurrency for {@link #readPayments} that keeps the cores busy. */
  public static int getParserCount() {
    return Math.min(MAX_PARSER_COUNT, 4 * Runtime.getRuntime().availableProcessors());
  }

  /** Sets a feature to a boxed value, unless that is null. */
  public static void setValue(PredictionRecord record, int index, @Nullable Object value) {
    switch (value) {
      case null -> {}
      case Float number -> record.setFloat32(index, number);
      case Double number -> record.setFloat64(index, number);
      case Long number -> record.setBits(index, number);
      case Boolean flag -> record.setBits(index, flag ? 1 : 0);
      case Object text -> record.setString(index, text.toString());
    }
  }

  /** The inverse of {@link #setValue}. */
  public static @Nullable Object getValue(PredictionRecord record, int index) {
    if (!record.isPresent(index)) {
      return null;
    }
    return switch (record.getType(index)) {
      case FLOAT32 -> Float.valueOf((float) record.getNumber(index));
      case FLOAT64 -> Double.valueOf(record.getNumber(index));
      case INT64 -> Long.valueOf(record.getBits(index));
      case BOOL -> Boolean.valueOf(record.getBits(index) != 0);
      case STRING -> record.getString(index);
    };
  }

  private boolean mayBePayment(NamedRow row) {
    Cell label = row.getCell(mapping.labelColumn);
    return mapping.times.mayHaveTime(row)
        && (label.isMissing() || LabelValues.findValue(label).isPresent())
        && Stream.of(mapping.idColumn, mapping.merchantColumn)
            .allMatch(column -> column == null || !row.getCell(column).text().isEmpty());
  }

  private void checkRows(Observer observer) throws IOException {
    observer.startPass();
    rowCount = 0;
    readPayments(
        getParserCount(),
        chunk -> {
          observer.checkChunk(chunk);
          return chunk;
        },
        chunk -> {
          rowCount += chunk.payments.size();
          observer.addChunk(chunk);
        });
  }

  private RowReader openSelectedColumns() throws IOException {
    RowReader reader = openReader();
    Set<Integer> indexes = new HashSet<>(featureIndexes);
    indexes.add(dateOnlyIndex);
    mapping.listNamed().forEach(name -> indexes.add(reader.findColumn(name)));
    Stream.of(mapping.times, mapping.labelTimes)
        .filter(Objects::nonNull)
        .flatMapToInt(times -> times.listOtherColumns(reader.getColumnNames(), reader::findColumn))
        .forEach(indexes::add);
    reader.selectColumns(indexes);
    return reader;
  }

  private RowReader openReader() throws IOException {
    return table.openRows(
        Stream.concat(mapping.listNamed().stream(), mapping.strings.stream()).toList());
  }

  private static Stream<Rows> readChunks(RowReader reader) {
    int maxRowCount =
        Math.clamp(MAX_CHUNK_CELL_COUNT / reader.getColumnNames().size(), 1, CHUNK_ROW_COUNT);
    AtomicLong nextRowIndex = new AtomicLong();
    Iterator<NamedRow> unread = reader.streamRows().iterator();
    return Stream.generate(() -> readChunkRows(unread, maxRowCount))
        .takeWhile(rows -> !rows.isEmpty())
        .map(rows -> new Rows(nextRowIndex.getAndAdd(rows.size()), rows));
  }

  private static List<NamedRow> readChunkRows(Iterator<NamedRow> unread, int maxRowCount) {
    List<NamedRow> rows = new ArrayList<>(maxRowCount);
    int charCount = 0;
    while (rows.size() < maxRowCount && charCount < MAX_CHUNK_CHAR_COUNT && unread.hasNext()) {
      rows.add(unread.next());
      charCount += rows.getLast().getCharCount();
    }
    return rows;
  }

  private int findDateOnlyColumn(
      RowReader reader,
      List<Integer> namedIndexes,
      @Nullable List<Schema.Feature> clusterFeatures) {
    boolean isFeature =
        clusterFeatures != null
            && clusterFeatures.stream()
                .anyMatch(feature -> TableReader.isSameName(feature.name(), DATE_ONLY_COLUMN));
    int index = mapping.labelTimes == null || isFeature ? -1 : reader.findColumn(DATE_ONLY_COLUMN);
    return namedIndexes.contains(index) ? -1 : index;
  }

  private void selectFeatures(
      RowReader reader,
      List<Integer> namedIndexes,
      @Nullable List<Schema.Feature> clusterFeatures) {
    List<Integer> stringIndexes = mapping.strings.stream().map(reader::findColumn).toList();
    List<String> names = reader.getColumnNames();
    List<Schema.Feature> candidates =
        clusterFeatures != null
            ? clusterFeatures
            : IntStream.range(0, names.size())
                .filter(index -> !names.get(index).isEmpty())
                .mapToObj(
                    index ->
                        new Schema.Feature(
                            names.get(index),
                            stringIndexes.contains(index)
                                ? FeatureType.STRING
                                : FeatureType.FLOAT32,
                            false))
                .toList();
    Set<String> candidateNames =
        candidates.stream().map(Schema.Feature::name).collect(Collectors.toSet());
    for (Schema.Feature feature : candidates) {
      // Features whose names differ only in case are different, so an exact match has precedence.
      boolean isExact = Collections.frequency(names, feature.name()) == 1;
      int index = isExact ? names.indexOf(feature.name()) : reader.findColumn(feature.name());
      if (index >= 0
          && !namedIndexes.contains(index)
          && (isExact || !candidateNames.contains(names.get(index)))) {
        features.add(feature);
        featureIndexes.add(index);
      }
    }
    if (features.isEmpty()) {
      throw new TableException(
          table.getPath()
              + " has no feature column"
              + (clusterFeatures == null
                  ? ""
                  : " that the cluster knows; see `labeljoin features list`"));
    }
  }

  private void observeRows(long chunkCount, boolean infersTypes) throws IOException {
    List<ColumnProfile> profiles =
        Stream.generate(ColumnProfile::new).limit(features.size()).toList();
    try (RowReader reader = openSelectedColumns()) {
      readChunks(reader)
          .limit(chunkCount)
          .forEachOrdered(
              chunk -> chunk.rows.forEach(row -> observeRow(row, profiles, infersTypes)));
    }
    for (int index = 0; index < features.size(); index++) {
      ColumnProfile profile = profiles.get(index);
      if (infersTypes && !isString(index)) {
        features.set(
            index, new Schema.Feature(features.get(index).name(), profile.inferType(), false));
      }
      if (!isString(index)) {
        numbers.includeEvidence(profile.getNumbers());
      }
    }
  }

  private void observeRow(NamedRow row, List<ColumnProfile> profiles, boolean infersTypes) {
    mapping.times.observe(row);
    if (mapping.labelTimes != null && hasLabelTime(mapping.labelTimes, row)) {
      mapping.labelTimes.observe(row);
    }
    for (int index = 0; index < features.size(); index++) {
      int column = featureIndexes.get(index);
      if (isString(index) || (!infersTypes && !mayShowDecimalMark(row, column))) {
        continue;
      }
      Cell cell = row.getCell(column);
      if (infersTypes) {
        profiles.get(index).observe(cell);
      } else {
        numbers.observe(cell);
      }
    }
  }

  private boolean mayShowDecimalMark(NamedRow row, int column) {
    return row.isText(column)
        && Float.isNaN(row.findPlainFloat(column, numbers.hasPointEvidence()));
  }

  private static boolean hasLabelTime(TimeColumns labelTimes, NamedRow row) {
    return !labelTimes.getCell(row).isMissing();
  }

  private boolean isString(int featureIndex) {
    return features.get(featureIndex).type() == FeatureType.STRING;
  }

  private Chunk parseChunk(Rows rows, FeatureParser parser) {
    int count = rows.rows.size();
    Chunk chunk =
        new Chunk(
            rows.firstRowIndex,
            new ArrayList<>(count),
            parser.copyPlainCells(rows.rows.toArray(NamedRow[]::new)));
    for (NamedRow row : rows.rows) {
      chunk.payments.add(parsePayment(row, chunk, parser));
    }
    return chunk;
  }

  private Payment parsePayment(NamedRow row, Chunk chunk, FeatureParser parser) {
    int index = chunk.payments.size();
    long eventTime = mapping.times.parse(row);
    String id =
        mapping.idColumn == null
            ? "row-" + (chunk.firstRowIndex + index + 1)
            : parseId(row.getStringCell(mapping.idColumn));
    String merchant =
        mapping.merchantColumn == null
            ? "unknown"
            : parseId(row.getStringCell(mapping.merchantColumn));
    parser.finishRow(row, chunk.values, index);
    Cell labelCell = row.getCell(mapping.labelColumn);
    LabelValue label = labelCell.isMissing() ? null : LabelValues.parseCell(labelCell);
    long labelTime = label == null ? Times.NONE : parseLabelTime(row, label, eventTime);
    boolean isUnreported =
        (label == LabelValue.LABEL_VALUE_LEGIT || label == LabelValue.LABEL_VALUE_WITHDRAWN)
            && labelTime == Times.NONE;
    boolean dateOnly =
        label != null
            && !isUnreported
            && mapping.labelTimes != null
            && hasLabelTime(mapping.labelTimes, row)
            && parseDateOnly(mapping.labelTimes, row, labelTime, eventTime);
    return new Payment(
        id, eventTime, merchant, index, isUnreported ? null : label, labelTime, dateOnly, row);
  }

  private String parseId(Cell cell) {
    String id = cell.parseId();
    if (!table.hasTypedNumbers() && cell.isMissing()) {
      throw cell.createError(
          "is the marker of a missing value. If the id is exact, import it from Parquet");
    }
    return id;
  }

  private long parseLabelTime(NamedRow row, LabelValue label, long eventTime) {
    TimeColumns labelTimes = mapping.labelTimes;
    if (labelTimes == null) {
      return Times.NONE;
    } else if (!hasLabelTime(labelTimes, row)) {
      if (label == LabelValue.LABEL_VALUE_FRAUD) {
        throw labelTimes
            .getCell(row)
            .createError("is empty, but a fraud label needs the time at which it became known");
      }
      return label == LabelValue.LABEL_VALUE_DECLINED ? eventTime : Times.NONE;
    }
    long labelTime = labelTimes.parse(row);
    if (labelTime < eventTime - MAX_LABEL_LEAD_MILLIS) {
      throw labelTimes
          .getCell(row)
          .createError("is before the payment's time, " + Times.formatTime(eventTime));
    }
    return labelTime;
  }

  private boolean parseDateOnly(
      TimeColumns labelTimes, NamedRow row, long labelTime, long eventTime) {
    if (labelTimes.isDateOnly(row)) {
      return true;
    } else if (dateOnlyIndex >= 0 && !row.getCell(dateOnlyIndex).isMissing()) {
      return row.getCell(dateOnlyIndex).parseBoolean();
    } else if (labelTime < eventTime - MAX_ROUNDING_MILLIS
        && labelTimes.isMidnight(row, labelTime)) {
      throw labelTimes
          .getCell(row)
          .createError(
              "is the midnight before the payment's time, %s, so it seems to be a date. Write it without a time of day, or add a column %s with true or false"
                  .formatted(Times.formatTime(eventTime), DATE_ONLY_COLUMN));
    }
    return false;
  }
}
