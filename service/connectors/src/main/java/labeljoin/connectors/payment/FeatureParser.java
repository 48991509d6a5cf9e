package labeljoin.connectors.payment;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.NumberParser;
import labeljoin.connectors.table.TableException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.request.RequestRules;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of features, for every format of table. A plain cell goes straight into the
 * {@link FeatureValues}; any other takes the rules of {@link #parseCell}. Thread-safe.
 */
final class FeatureParser {
  /** The text of this many delimited rows stays in the first-level cache. */
  private static final int TILE_ROW_COUNT = 32;

  private record Tile(NamedRow[] rows, int start, int end, FeatureValues values) {}

  private final List<Schema.Feature> features;
  private final FeatureType[] types;
  private final int[] columnIndexes;
  private final NumberParser numbers;
  private final NumberParser typedNumbers = new NumberParser(NumberParser.DecimalMark.POINT);
  private final boolean acceptsPoint;
  private final boolean hasTypedNumbers;
  private final Predicate<String> acceptsInexactText;

  /**
   * Creates a parser for one pass.
   *
   * @param numbers it must observe no further cell during the pass
   * @param acceptsInexactText whether the column of that name may give a string as a floating-point
   *     number
   */
  FeatureParser(
      List<Schema.Feature> features,
      List<Integer> columnIndexes,
      NumberParser numbers,
      boolean hasTypedNumbers,
      Predicate<String> acceptsInexactText) {
    this.features = List.copyOf(features);
    types = features.stream().map(Schema.Feature::type).toArray(FeatureType[]::new);
    this.columnIndexes = columnIndexes.stream().mapToInt(Integer::intValue).toArray();
    this.numbers = numbers;
    acceptsPoint = numbers.acceptsPlainPoint();
    this.hasTypedNumbers = hasTypedNumbers;
    this.acceptsInexactText = acceptsInexactText;
  }

  /** Converts the plain cells, one column at a time. Call {@link #finishRow} for each row next. */
  FeatureValues copyPlainCells(NamedRow[] rows) {
    FeatureValues values = new FeatureValues(types, rows.length);
    for (int start = 0; start < rows.length; start += TILE_ROW_COUNT) {
      Tile tile = new Tile(rows, start, Math.min(rows.length, start + TILE_ROW_COUNT), values);
      for (int feature = 0; feature < types.length; feature++) {
        switch (types[feature]) {
          case FLOAT32 -> copyFloats(tile, columnIndexes[feature], feature);
          case FLOAT64 -> copyDoubles(tile, columnIndexes[feature], feature);
          case INT64 -> copyIntegers(tile, columnIndexes[feature], feature);
          case STRING -> copyStrings(tile, columnIndexes[feature], feature);
          case BOOL -> {}
        }
      }
    }
    return values;
  }

  /** Converts a row's other cells, and throws {@link TableException} for the first bad one. */
  void finishRow(NamedRow row, FeatureValues values, int rowIndex) {
    for (int feature = 0; feature < types.length && !values.isComplete(rowIndex); feature++) {
      int column = columnIndexes[feature];
      if (!values.isPresent(rowIndex, feature) && !row.isEmpty(column)) {
        values.setValue(rowIndex, feature, parseCell(row, column, features.get(feature)));
      }
    }
  }

  /** Adding 0 turns -0 into 0. */
  private void copyFloats(Tile tile, int column, int feature) {
    for (int row = tile.start; row < tile.end; row++) {
      float value = tile.rows[row].findPlainFloat(column, acceptsPoint);
      if (Float.isFinite(value)) {
        tile.values.setBits(row, feature, Float.floatToRawIntBits(value + 0f));
      }
    }
  }

  private void copyDoubles(Tile tile, int column, int feature) {
    for (int row = tile.start; row < tile.end; row++) {
      double value = tile.rows[row].findPlainDouble(column, acceptsPoint);
      if (Double.isFinite(value)) {
        tile.values.setBits(row, feature, Double.doubleToRawLongBits(value + 0d));
      }
    }
  }

  private void copyIntegers(Tile tile, int column, int feature) {
    for (int row = tile.start; row < tile.end; row++) {
      long value = tile.rows[row].findPlainInteger(column, acceptsPoint);
      if (value != NamedRow.NO_INTEGER) {
        tile.values.setBits(row, feature, value);
      }
    }
  }

  private static void copyStrings(Tile tile, int column, int feature) {
    for (int row = tile.start; row < tile.end; row++) {
      tile.values.copyPlainText(row, feature, tile.rows[row], column);
    }
  }

  /**
   * Applies every rule, and returns null for a missing value. It skips the conversion to text where
   * the file stores the feature's type, or a wider one.
   */
  @Nullable Object parseCell(NamedRow row, int columnIndex, Schema.Feature feature) {
    FeatureType type = feature.type();
    Number number = row.findFloatingPoint(columnIndex);
    if (number != null && type == FeatureType.FLOAT32 && Float.isFinite(number.floatValue())) {
      return number.floatValue() + 0f;
    } else if (number instanceof Double value && type == FeatureType.FLOAT64) {
      return value + 0d;
    } else if (number != null && type == FeatureType.INT64 && !isBelowRounding(number)) {
      throw createRoundingError(row.getCell(columnIndex));
    } else if (row.isEmpty(columnIndex)) {
      return null;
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
      } else if (!cell.isExact() && !acceptsInexactText.test(cell.column())) {
        // The number does not show its text, and a retired feature must not fail the import.
        if (cell.isMissing() || feature.retired()) {
          return null;
        }
        throw cell.createError(
            "is a floating-point number, but its feature is a string; export the column as text or as an integer");
      }
      // A typed file has a null of its own.
      return !hasTypedNumbers && (cell.text().isEmpty() || cell.isSqlNull())
          ? null
          : cell.applyRule(FeatureParser::checkString);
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
