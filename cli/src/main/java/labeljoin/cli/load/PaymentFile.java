package labeljoin.cli.load;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.cli.TimeOptions;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.NumberParser;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TimeParser;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.replay.PastPayment;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The payments of a table, in event-time order. The file is read twice: first for the columns'
 * types and spellings, then for the values.
 */
final class PaymentFile {
  private static final int MAX_ID_BYTES = 128;
  private static final int MAX_STRING_BYTES = 1024;

  /** Which columns hold what, and how they are spelled. */
  static final class Columns {
    @Option(
        names = "--time-column",
        required = true,
        paramLabel = "NAME",
        description = "The payment's time.")
    String time;

    @Option(
        names = "--label-column",
        required = true,
        paramLabel = "NAME",
        description = "1 for fraud, otherwise 0.")
    String label;

    @Option(
        names = "--id-column",
        paramLabel = "NAME",
        description = "A unique request id. Default: the row's number.")
    @Nullable String id;

    @Option(
        names = "--merchant-column",
        paramLabel = "NAME",
        description = "The merchant's id. Default: one merchant.")
    @Nullable String merchant;

    @Option(
        names = "--exclude",
        split = ",",
        paramLabel = "NAME",
        description =
            "Columns that are not features. All others are, or with --url those that the cluster has.")
    @Nullable List<String> excluded;

    @Option(
        names = "--string-columns",
        split = ",",
        paramLabel = "NAME",
        description = "Features that are strings although they look like numbers, such as codes.")
    @Nullable List<String> strings;

    @Mixin final TimeOptions times = new TimeOptions();

    @Option(
        names = "--decimal-mark",
        paramLabel = "MARK",
        description = "For ambiguous numbers: point or comma.")
    NumberParser.DecimalMark decimalMark = NumberParser.DecimalMark.AUTO;

    private List<String> listStrings() {
      return strings == null ? List.of() : strings;
    }

    private List<String> listRequired() {
      return Stream.concat(listNamed().stream(), listStrings().stream()).toList();
    }

    /** Returns the columns that are not features. */
    private List<String> listNamed() {
      return Stream.concat(
              Stream.of(time, label, id, merchant),
              excluded == null ? Stream.empty() : excluded.stream())
          .filter(Objects::nonNull)
          .toList();
    }
  }

  private final Path file;
  private final Columns columns;
  private final TimeParser times;
  private final NumberParser numbers;
  private final List<Pipeline.Feature> features = new ArrayList<>();
  private final List<Integer> featureIndexes = new ArrayList<>();
  private final List<PastPayment> payments = new ArrayList<>();

  /** Infers the features from the file if {@code clusterFeatures} is null. */
  PaymentFile(Path file, Columns columns, @Nullable List<Pipeline.Feature> clusterFeatures)
      throws IOException {
    this.file = file;
    this.columns = columns;
    times = columns.times.createParser();
    numbers = new NumberParser(columns.decimalMark);
    try (TableReader reader = TableReader.open(file, columns.listRequired())) {
      selectFeatures(reader, clusterFeatures);
      observeRows(reader, clusterFeatures == null);
    }
    try (TableReader reader = TableReader.open(file, columns.listRequired())) {
      readRows(reader);
    }
    if (payments.isEmpty()) {
      throw new TableException(file + " has no rows");
    }
    payments.sort(Comparator.comparingLong(PastPayment::getEventTime));
  }

  List<Pipeline.Feature> getFeatures() {
    return features;
  }

  List<PastPayment> getPayments() {
    return payments;
  }

  private void selectFeatures(
      TableReader reader, @Nullable List<Pipeline.Feature> clusterFeatures) {
    List<Integer> namedIndexes = columns.listNamed().stream().map(reader::findColumn).toList();
    List<Integer> stringIndexes = columns.listStrings().stream().map(reader::findColumn).toList();
    List<Pipeline.Feature> candidates =
        clusterFeatures != null
            ? clusterFeatures
            : reader.getColumnNames().stream()
                .filter(name -> !name.isEmpty())
                .map(
                    name ->
                        new Pipeline.Feature(
                            name,
                            stringIndexes.contains(reader.findColumn(name)) ? "string" : "float32"))
                .toList();
    for (Pipeline.Feature feature : candidates) {
      int index = reader.findColumn(feature.name());
      if (index >= 0 && !namedIndexes.contains(index)) {
        features.add(feature);
        featureIndexes.add(index);
      }
    }
    if (features.isEmpty()) {
      throw new TableException(
          file
              + " has no feature column"
              + (clusterFeatures == null ? "" : " that the cluster knows; see --print-config"));
    }
  }

  /** A column is a string feature if most of its values are text. Otherwise text is an error. */
  private void observeRows(TableReader reader, boolean infersTypes) {
    int timeIndex = reader.findColumn(columns.time);
    long[] numberCounts = new long[features.size()];
    long[] textCounts = new long[features.size()];
    for (TableReader.Row row; (row = reader.readRow()) != null; ) {
      times.observe(row.getCell(timeIndex));
      for (int index = 0; index < features.size(); index++) {
        Cell cell = row.getCell(featureIndexes.get(index));
        if (!cell.isMissing() && !features.get(index).type().equals("string")) {
          (numbers.observe(cell) ? numberCounts : textCounts)[index]++;
        }
      }
    }
    for (int index = 0; infersTypes && index < features.size(); index++) {
      if (textCounts[index] > numberCounts[index]) {
        features.set(index, new Pipeline.Feature(features.get(index).name(), "string"));
      }
    }
  }

  private void readRows(TableReader reader) {
    int timeIndex = reader.findColumn(columns.time);
    int labelIndex = reader.findColumn(columns.label);
    int idIndex = columns.id == null ? -1 : reader.findColumn(columns.id);
    int merchantIndex = columns.merchant == null ? -1 : reader.findColumn(columns.merchant);
    Map<String, Long> linesById = new HashMap<>();
    for (TableReader.Row row; (row = reader.readRow()) != null; ) {
      long eventTime = times.parse(row.getCell(timeIndex));
      String id = idIndex < 0 ? "row-" + (payments.size() + 1) : readId(row.getCell(idIndex));
      Long earlierLine = idIndex < 0 ? null : linesById.put(id, row.getLineNumber());
      if (earlierLine != null) {
        throw row.getCell(idIndex).createError("is also the id on line " + earlierLine);
      }
      String merchant = merchantIndex < 0 ? "unknown" : readId(row.getCell(merchantIndex));
      @Nullable Object[] values = new Object[features.size()];
      for (int index = 0; index < values.length; index++) {
        values[index] =
            parseValue(row.getCell(featureIndexes.get(index)), features.get(index).type());
      }
      ScoreRequest request =
          new ScoreRequest(
              id, eventTime, merchant, new FeatureMap(features, index -> values[index]), 0);
      payments.add(new PastPayment(request, row.getCell(labelIndex).parseBoolean()));
    }
  }

  private @Nullable Object parseValue(Cell cell, String type) {
    if (type.equals("string")) {
      return cell.text().isEmpty() ? null : checkLength(cell, MAX_STRING_BYTES);
    } else if (cell.isMissing()) {
      return null;
    } else if (type.equals("bool")) {
      return cell.parseBoolean();
    }
    BigDecimal number = numbers.parse(cell);
    try {
      Number value =
          switch (type) {
            case "int64" -> number.longValueExact();
            case "float64" -> number.doubleValue();
            default -> number.floatValue();
          };
      if (Double.isInfinite(value.doubleValue())) {
        throw cell.createError("is out of the range of " + type);
      }
      return value;
    } catch (ArithmeticException e) {
      throw cell.createError("is not an int64");
    }
  }

  private static String readId(Cell cell) {
    return cell.text().isEmpty() ? cell.getRequiredText() : checkLength(cell, MAX_ID_BYTES);
  }

  private static String checkLength(Cell cell, int maxBytes) {
    if (cell.text().getBytes(StandardCharsets.UTF_8).length > maxBytes) {
      throw cell.createError("is longer than " + maxBytes + " bytes");
    }
    return cell.text();
  }
}
