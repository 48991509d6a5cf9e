package labeljoin.connectors.payment;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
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
import labeljoin.core.request.RequestRules;
import org.jspecify.annotations.Nullable;

/**
 * The payments of a table, each with its label if it has one. Construction reads the table for the
 * columns' types and spellings, and checks every row. Memory is bounded.
 */
public final class PaymentTable {
  private static final int CHUNK_ROW_COUNT = 2048;
  private static final int MAX_CHUNK_CELL_COUNT = 100_000;

  /** The spellings of a column are usually settled by this many chunks. */
  private static final int OBSERVED_CHUNK_COUNT = 32;

  /** A label time without a time of day can be this much before its payment. */
  private static final long MAX_LABEL_LEAD_MILLIS = Duration.ofDays(1).toMillis();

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
   * @param values by index in {@link #getFeatures}; null if missing
   * @param label null if the row has none, or says only that no fraud was reported
   * @param labelTime {@link Times#NONE} without a label, or a column of label times
   * @param dateOnly whether the file gives the label's time as a date alone
   */
  public record Payment(
      String id,
      long eventTime,
      String merchantId,
      @Nullable Object[] values,
      @Nullable LabelValue label,
      long labelTime,
      boolean dateOnly,
      NamedRow row) {}

  private record Chunk(long firstRowNumber, List<NamedRow> rows) {}

  private final Table table;
  private final Mapping mapping;
  private final NumberParser numbers;
  private final NumberParser typedNumbers = new NumberParser(NumberParser.DecimalMark.POINT);
  private final List<Schema.Feature> features = new ArrayList<>();
  private final List<Integer> featureIndexes = new ArrayList<>();
  private final List<String> ignoredColumns;
  private final boolean infersTypes;
  private long rowCount;

  /**
   * Throws {@link TableException}, which names the row and the cause, for the first bad row.
   *
   * @param clusterFeatures null to infer the features from the table
   * @param check a further check of each payment, on any thread
   */
  public PaymentTable(
      Table table,
      Mapping mapping,
      @Nullable List<Schema.Feature> clusterFeatures,
      Consumer<Payment> check)
      throws IOException {
    this.table = table;
    this.mapping = mapping;
    numbers = new NumberParser(mapping.decimalMark);
    try (RowReader reader = openReader()) {
      reader.checkTitles(this::mayBePayment);
      if (reader.usesSemicolons()) {
        numbers.requirePointEvidence();
      }
      selectFeatures(reader, clusterFeatures);
      List<String> names = reader.getColumnNames();
      List<Integer> namedIndexes = mapping.listNamed().stream().map(reader::findColumn).toList();
      ignoredColumns =
          IntStream.range(0, names.size())
              .filter(index -> !featureIndexes.contains(index) && !namedIndexes.contains(index))
              .mapToObj(names::get)
              .toList();
    }
    infersTypes = clusterFeatures == null;
    observeRows(infersTypes ? Long.MAX_VALUE : OBSERVED_CHUNK_COUNT, infersTypes);
    try {
      checkRows(check);
    } catch (TableException perhapsAmbiguous) {
      observeRows(Long.MAX_VALUE, false);
      checkRows(check);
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
  public <T> void readPayments(
      int concurrency, Function<List<Payment>, T> processor, Consumer<T> consumer)
      throws IOException {
    try (RowReader reader = openReader()) {
      readChunks(reader)
          .gather(Gatherers.mapConcurrent(concurrency, chunk -> processor.apply(parseChunk(chunk))))
          .forEachOrdered(consumer);
    }
  }

  /** Sets a feature to one of a {@link Payment}'s values, unless that is null. */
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

  private void checkRows(Consumer<Payment> check) throws IOException {
    rowCount = 0;
    readPayments(
        Math.min(8, Runtime.getRuntime().availableProcessors()),
        payments -> {
          payments.forEach(check);
          return payments.size();
        },
        count -> rowCount += count);
  }

  private RowReader openReader() throws IOException {
    return table.openRows(
        Stream.concat(mapping.listNamed().stream(), mapping.strings.stream()).toList());
  }

  private static Stream<Chunk> readChunks(RowReader reader) {
    int maxRowCount =
        Math.clamp(MAX_CHUNK_CELL_COUNT / reader.getColumnNames().size(), 1, CHUNK_ROW_COUNT);
    AtomicLong nextRowNumber = new AtomicLong(1);
    return Stream.<@Nullable NamedRow>generate(reader::readRow)
        .takeWhile(Objects::nonNull)
        .gather(Gatherers.<NamedRow>windowFixed(maxRowCount))
        .map(rows -> new Chunk(nextRowNumber.getAndAdd(rows.size()), rows));
  }

  private void selectFeatures(RowReader reader, @Nullable List<Schema.Feature> clusterFeatures) {
    List<Integer> namedIndexes = mapping.listNamed().stream().map(reader::findColumn).toList();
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
    try (RowReader reader = openReader()) {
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
      if (isString(index) || (!infersTypes && !row.isText(featureIndexes.get(index)))) {
        continue;
      }
      Cell cell = row.getCell(featureIndexes.get(index));
      if (infersTypes) {
        profiles.get(index).observe(cell);
      } else {
        numbers.observe(cell);
      }
    }
  }

  private static boolean hasLabelTime(TimeColumns labelTimes, NamedRow row) {
    return !labelTimes.getCell(row).isMissing();
  }

  private boolean isString(int featureIndex) {
    return features.get(featureIndex).type() == FeatureType.STRING;
  }

  private List<Payment> parseChunk(Chunk chunk) {
    return IntStream.range(0, chunk.rows.size())
        .mapToObj(index -> parsePayment(chunk.rows.get(index), chunk.firstRowNumber + index))
        .toList();
  }

  private Payment parsePayment(NamedRow row, long rowNumber) {
    long eventTime = mapping.times.parse(row);
    String id =
        mapping.idColumn == null
            ? "row-" + rowNumber
            : parseId(row.getStringCell(mapping.idColumn));
    String merchant =
        mapping.merchantColumn == null
            ? "unknown"
            : parseId(row.getStringCell(mapping.merchantColumn));
    @Nullable Object[] values = new Object[features.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readValue(row, featureIndexes.get(index), features.get(index));
    }
    Cell labelCell = row.getCell(mapping.labelColumn);
    LabelValue label = labelCell.isMissing() ? null : LabelValues.parseCell(labelCell);
    long labelTime = label == null ? Times.NONE : parseLabelTime(row, label, eventTime);
    boolean isUnreported =
        (label == LabelValue.LABEL_VALUE_LEGIT || label == LabelValue.LABEL_VALUE_WITHDRAWN)
            && labelTime == Times.NONE;
    boolean dateOnly =
        label != null && mapping.labelTimes != null && mapping.labelTimes.isDateOnly(row);
    return new Payment(
        id, eventTime, merchant, values, isUnreported ? null : label, labelTime, dateOnly, row);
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
    return Math.max(labelTime, eventTime);
  }

  /** Skips the conversion to text where the file stores the feature's type, or a wider one. */
  private @Nullable Object readValue(NamedRow row, int columnIndex, Schema.Feature feature) {
    FeatureType type = feature.type();
    Number number = row.findFloatingPoint(columnIndex);
    if (number != null && type == FeatureType.FLOAT32 && Float.isFinite(number.floatValue())) {
      return number.floatValue() + 0f;
    } else if (number instanceof Double value && type == FeatureType.FLOAT64) {
      return value + 0d;
    } else if (number != null && type == FeatureType.INT64 && !isBelowRounding(number)) {
      throw createRoundingError(row.getCell(columnIndex));
    }
    return parseValue(
        type == FeatureType.STRING ? row.getStringCell(columnIndex) : row.getCell(columnIndex),
        feature,
        row.isText(columnIndex) ? numbers : typedNumbers);
  }

  private static boolean isBelowRounding(Number number) {
    return Double.isNaN(number.doubleValue())
        || (number instanceof Float value ? Math.ulp(value) : Math.ulp(number.doubleValue())) <= 1;
  }

  private @Nullable Object parseValue(Cell cell, Schema.Feature feature, NumberParser parser) {
    FeatureType type = feature.type();
    if (type == FeatureType.STRING) {
      if (!cell.isExact() && cell.text().indexOf('\ufffd') >= 0) {
        throw cell.createError("is not UTF-8");
      } else if (!cell.isExact()
          && !infersTypes
          && TableReader.findColumns(mapping.strings, cell.column()).length == 0) {
        // The number does not show its text, and a retired feature must not fail the import.
        if (cell.isMissing() || feature.retired()) {
          return null;
        }
        throw cell.createError(
            "is a floating-point number, but its feature is a string; export the column as text or as an integer");
      }
      return cell.text().isEmpty() || (!table.hasTypedNumbers() && cell.isSqlNull())
          ? null
          : cell.applyRule(PaymentTable::checkString);
    } else if (cell.isMissing()) {
      return null;
    } else if (type == FeatureType.BOOL) {
      return cell.parseBoolean();
    }
    try {
      Number value =
          switch (type) {
            case INT64 -> parseInt64(cell, parser);
            case FLOAT64 -> parser.parseDouble(cell);
            default -> parser.parseFloat(cell);
          };
      if (Double.isInfinite(value.doubleValue())) {
        throw cell.createError("is out of the range of " + type.getPublicName());
      }
      return value;
    } catch (ArithmeticException e) {
      throw cell.createError("is not an int64");
    }
  }

  /** A spreadsheet abbreviates numbers from 12 digits on, and a double is exact up to 2^53. */
  private long parseInt64(Cell cell, NumberParser parser) {
    BigDecimal number = parser.parse(cell);
    long value = number.longValueExact();
    if (!parser.equals(typedNumbers)
        && (number.scale() < 0
            ? number.precision() - number.scale() >= 12
            : (number.scale() > 0 || cell.text().contains("e") || cell.text().contains("E"))
                && !isBelowRounding(number))) {
      throw createRoundingError(cell);
    }
    return value;
  }

  private static TableException createRoundingError(Cell cell) {
    return cell.createError(
        "is a floating-point number that may have lost digits; export the column as an integer");
  }

  private static String checkString(String text) {
    RequestRules.checkStringLength("a string", RequestRules.encodeUtf8("a string", text).length);
    return text;
  }
}
