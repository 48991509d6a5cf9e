package labeljoin.core.join;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/**
 * Consecutive examples, by column. A joiner fills the columns from its blocks, and a scorer sends
 * them to a gRPC client without visiting each row. Immutable; it is a view of its encoding:
 *
 * <pre>
 * row count (i32) | column count (i32) | each {@link Field} | derived features | features
 * column: present count (i32) | if it is not 0: value bytes (i32)
 *         | presence bitmap, if a row is absent | lengths (u16 each), for strings | values
 * </pre>
 *
 * <p>Only present rows have a length and a value, so a sparse schema takes little space. A value is
 * little-endian, as in a {@link PredictionRecord}. A missing derived feature is a present NaN.
 */
public final class ExampleColumns {
  /** The columns that every layout has. All but {@link #DECISION} have a value in every row. */
  public enum Field {
    REQUEST_ID(0),
    MERCHANT_ID(0),
    ATTEMPT(Integer.BYTES),
    MODEL_VERSION(Integer.BYTES),
    SCORE(Float.BYTES),
    /** The prediction's, which the record of a later attempt may differ from. */
    EVENT_TIME(Long.BYTES),
    WINDOW_INDEX(1),
    LABEL(1),
    WEIGHT(1),
    SOURCE_INDEX(1),
    REVISION(Integer.BYTES),
    CUT(Long.BYTES),
    /** {@link PredictionRecord#decision}, absent or NaN in a row without one. */
    DECISION(Float.BYTES);

    private final int width;

    Field(int width) {
      this.width = width;
    }
  }

  /**
   * Which columns a read returns.
   *
   * @param featureTypes of a schema that decodes every record
   * @param omitFeatures whether the columns of features and derived features are left out
   */
  public record Layout(List<FeatureType> featureTypes, boolean omitFeatures) {
    public static Layout of(Schema schema, boolean omitFeatures) {
      return new Layout(List.of(schema.getTypes()), omitFeatures);
    }

    public int getDerivedCount() {
      return omitFeatures ? 0 : DerivedFeatures.NAMES.size();
    }

    public int getFeatureCount() {
      return omitFeatures ? 0 : featureTypes.size();
    }

    /** Returns the size of each column's values, or 0 for strings. */
    int[] getWidths() {
      int[] widths = new int[FIELD_COUNT + getDerivedCount() + getFeatureCount()];
      int index = 0;
      for (Field field : Field.values()) {
        widths[index++] = field.width;
      }
      Arrays.fill(widths, index, index + getDerivedCount(), Float.BYTES);
      index += getDerivedCount();
      for (int feature = 0; feature < getFeatureCount(); feature++) {
        widths[index++] = featureTypes.get(feature).getValueBytes();
      }
      return widths;
    }
  }

  /**
   * One column, as offsets into {@code array}.
   *
   * @param width the size of a value, or 0 if each has a length
   */
  public record Column(
      byte[] array,
      int width,
      int rowCount,
      int presentCount,
      int bitmapOffset,
      int lengthsOffset,
      int valuesOffset,
      int valueBytes) {
    /** Returns a column in which every row is absent. */
    public static Column createAbsent(int width, int rowCount) {
      return new Column(new byte[0], width, rowCount, 0, 0, 0, 0, 0);
    }

    public boolean isPresent(int row) {
      return presentCount == rowCount
          || (presentCount > 0 && (array[bitmapOffset + (row >> 3)] >> (row & 7) & 1) != 0);
    }

    /** Returns the length of a string; {@code index} counts the present rows. */
    public int getLength(int index) {
      return ByteReader.getUnsignedShort(array, lengthsOffset + Short.BYTES * index);
    }

    /** Returns a value of fixed width, sign-extended; {@code index} counts the present rows. */
    public long getBits(int index) {
      return switch (width) {
        case 1 -> array[valuesOffset + index];
        case Integer.BYTES -> ByteReader.getInt(array, valuesOffset + Integer.BYTES * index);
        default -> ByteReader.getLong(array, valuesOffset + Long.BYTES * index);
      };
    }

    private boolean isConsistent() {
      if (presentCount < 0
          || presentCount > rowCount
          || (width == 0 && presentCount > array.length / Short.BYTES)) {
        return false;
      }
      if (presentCount > 0
          && presentCount < rowCount
          && IntStream.range(0, rowCount).filter(this::isPresent).count() != presentCount) {
        return false;
      }
      long byteCount = (long) width * presentCount;
      for (int index = 0; width == 0 && index < presentCount; index++) {
        byteCount += getLength(index);
      }
      return byteCount == valueBytes;
    }
  }

  static final int FIELD_COUNT = Field.values().length;

  private final byte[] encoded;
  private final Layout layout;
  private final int rowCount;
  private final Column[] columns;

  /** Does not copy {@code encoded}. Throws {@link CorruptDataException} if it is malformed. */
  public ExampleColumns(byte[] encoded, Layout layout) {
    this.encoded = encoded;
    this.layout = layout;
    ByteReader reader = new ByteReader(encoded);
    rowCount = reader.readInt();
    int[] widths = layout.getWidths();
    int columnCount = reader.readInt();
    if (columnCount != widths.length) {
      throw new CorruptDataException(
          "examples have " + columnCount + " columns; expected " + widths.length);
    }
    columns = new Column[columnCount];
    for (int index = 0; index < columnCount; index++) {
      columns[index] = readColumn(reader, widths[index]);
      boolean required =
          index != Field.DECISION.ordinal() && index < FIELD_COUNT + layout.getDerivedCount();
      if (!columns[index].isConsistent() || (required && columns[index].presentCount != rowCount)) {
        throw new CorruptDataException(
            "column " + index + " does not fit " + rowCount + " examples");
      }
    }
  }

  public byte[] getEncoded() {
    return encoded;
  }

  public Layout getLayout() {
    return layout;
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getCut(int row) {
    return getField(Field.CUT).getBits(row);
  }

  public Column getField(Field field) {
    return columns[field.ordinal()];
  }

  public Column getDerivedFeature(int index) {
    return columns[FIELD_COUNT + index];
  }

  /** {@code index} must be below the layout's feature count. */
  public Column getFeature(int index) {
    return columns[FIELD_COUNT + layout.getDerivedCount() + index];
  }

  /** Returns about the size of these examples in a format that gives an absent row a value. */
  public long estimateDenseBytes() {
    long absentCount = 0;
    for (Column column : columns) {
      absentCount += rowCount - column.presentCount;
    }
    return encoded.length + Long.BYTES * absentCount;
  }

  private Column readColumn(ByteReader reader, int width) {
    int presentCount = reader.readInt();
    if (presentCount == 0) {
      return Column.createAbsent(width, rowCount);
    }
    int valueBytes = reader.readInt();
    return new Column(
        encoded,
        width,
        rowCount,
        presentCount,
        reader.skip(presentCount == rowCount ? 0 : Math.ceilDiv(rowCount, Byte.SIZE)),
        reader.skip(width == 0 ? Short.BYTES * presentCount : 0),
        reader.skip(valueBytes),
        valueBytes);
  }
}
