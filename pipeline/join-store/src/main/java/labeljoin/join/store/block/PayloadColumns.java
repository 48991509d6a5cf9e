package labeljoin.join.store.block;

import java.util.Arrays;
import java.util.BitSet;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.ExampleColumns.Field;
import labeljoin.core.join.ExampleColumnsWriter;
import labeljoin.core.join.ExampleColumnsWriter.ColumnBuffer;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.join.store.column.BytesColumn;
import labeljoin.join.store.column.ColumnReader;
import labeljoin.join.store.column.MiniblockRows;
import org.jspecify.annotations.Nullable;

/**
 * The decoders of a block's payload group; see {@link BlockEncoder}. They return one row as a
 * record, or the rows of a miniblock by column.
 */
final class PayloadColumns {
  private record FeatureColumn(int feature, int prefixBytes, BytesColumn values) {}

  /** The columns of {@code features}, and their bits in a presence bitmap. */
  private record Projection(BitSet features, FeatureColumn[] columns, byte[] mask) {}

  private static final int UNKNOWN_SIZE = -1;

  private static final int MAX_REMAINDER_BYTES = Schema.MAX_FEATURE_COUNT * Schema.MAX_STRING_BYTES;

  private final ColumnReader reader;
  private final BytesColumn attempt;
  private final BytesColumn modelVersion;
  private final BytesColumn score;
  private final BytesColumn derivedCount;
  private final BytesColumn[] derivedFeatures;
  private final BytesColumn merchantId;
  private final BytesColumn shape;
  private final FeatureColumn[] features;
  private final BytesColumn remainder;
  private int maxFeatureBytes = UNKNOWN_SIZE;
  private @Nullable Projection lastProjection;

  /** Reads the descriptors of the group that {@code reader} has opened. */
  PayloadColumns(ColumnReader reader) {
    this.reader = reader;
    attempt = BytesColumn.readDescriptor(reader);
    modelVersion = BytesColumn.readDescriptor(reader);
    score = BytesColumn.readDescriptor(reader);
    derivedCount = BytesColumn.readDescriptor(reader);
    derivedFeatures = new BytesColumn[reader.readParameter()];
    Arrays.setAll(derivedFeatures, _ -> BytesColumn.readDescriptor(reader));
    merchantId = BytesColumn.readDescriptor(reader);
    shape = BytesColumn.readDescriptor(reader);
    features = new FeatureColumn[reader.readParameter()];
    Arrays.setAll(
        features,
        _ ->
            new FeatureColumn(
                reader.readParameter(),
                reader.readParameter(),
                BytesColumn.readDescriptor(reader)));
    remainder = BytesColumn.readDescriptor(reader);
  }

  /**
   * Appends the part of a record that follows its event time. It may lack the features outside
   * {@code selectedFeatures}, unless that is null. The set must not change.
   */
  void writeRecord(int row, @Nullable BitSet selectedFeatures, ByteWriter output) {
    reader.selectRow(row);
    attempt.writeValue(reader, output);
    modelVersion.writeValue(reader, output);
    score.writeValue(reader, output);
    derivedCount.writeValue(reader, output);
    int count = output.getArray()[output.getSize() - 1] & 0xFF;
    for (int index = 0; index < count; index++) {
      derivedFeatures[index].writeValue(reader, output);
    }
    writePrefixed(merchantId, reader, 1, output);
    int shapeOffset = output.getSize();
    shape.writeValue(reader, output);
    FeatureColumn[] columns = features;
    // The remainder can only be parsed with the whole bitmap.
    if (selectedFeatures != null && remainder.getMaxLength() == 0) {
      Projection projection = getProjection(selectedFeatures);
      columns = projection.columns;
      for (int index = 0, offset = shapeOffset + Short.BYTES; offset < output.getSize(); index++) {
        output.getArray()[offset++] &= index < projection.mask.length ? projection.mask[index] : 0;
      }
    }
    for (FeatureColumn column : columns) {
      if (!BlockEncoder.isPresent(output.getArray(), shapeOffset, column.feature)) {
        continue;
      }
      // Separate call sites see few column classes each, so the compiler inlines them.
      if (column.prefixBytes == 0) {
        column.values.writeValue(reader, output);
      } else {
        writePrefixed(column.values, reader, column.prefixBytes, output);
      }
    }
    remainder.writeValue(reader, output);
  }

  private Projection getProjection(BitSet selectedFeatures) {
    if (lastProjection == null || !lastProjection.features.equals(selectedFeatures)) {
      lastProjection =
          new Projection(
              selectedFeatures,
              Arrays.stream(features)
                  .filter(column -> selectedFeatures.get(column.feature))
                  .toArray(FeatureColumn[]::new),
              selectedFeatures.toByteArray());
    }
    return lastProjection;
  }

  static void writePrefixed(
      BytesColumn column, ColumnReader reader, int prefixBytes, ByteWriter output) {
    int prefixOffset = output.reserve(prefixBytes);
    column.writeValue(reader, output);
    int length = output.getSize() - prefixOffset - prefixBytes;
    for (int index = 0; index < prefixBytes; index++) {
      output.getArray()[prefixOffset + index] = (byte) (length >> (Byte.SIZE * index));
    }
  }

  /** Returns an upper bound on the size of a row's features. */
  int getMaxFeatureBytes() {
    if (maxFeatureBytes == UNKNOWN_SIZE) {
      maxFeatureBytes =
          remainder.getMaxLength() > 0
              ? MAX_REMAINDER_BYTES
              : Arrays.stream(features).mapToInt(column -> column.values.getMaxLength()).sum();
    }
    return maxFeatureBytes;
  }

  /** Returns whether {@link #copyRows} yields every column of {@code layout} for {@code rows}. */
  boolean canCopyRows(MiniblockRows rows, ExampleColumns.Layout layout, ByteWriter scratch) {
    if (layout.omitFeatures()) {
      return true;
    }
    if (remainder.getMaxLength() > 0
        || (features.length > 0
            && features[features.length - 1].feature >= layout.getFeatureCount())) {
      return false;
    }
    reader.selectRow(rows.getRow(0));
    scratch.truncate(0);
    derivedCount.writeValues(reader, rows, scratch, null);
    for (int index = 0; index < rows.getCount(); index++) {
      if (scratch.getArray()[index] < layout.getDerivedCount()) {
        return false;
      }
    }
    return true;
  }

  /** Appends the rows' values to every column of {@code writer} that this group has. */
  void copyRows(MiniblockRows rows, ExampleColumnsWriter writer, RowShapes shapes) {
    reader.selectRow(rows.getRow(0));
    copyColumn(attempt, reader, rows, writer.getField(Field.ATTEMPT));
    copyColumn(modelVersion, reader, rows, writer.getField(Field.MODEL_VERSION));
    copyColumn(score, reader, rows, writer.getField(Field.SCORE));
    copyColumn(merchantId, reader, rows, writer.getField(Field.MERCHANT_ID));
    int firstRow = writer.getRecordCount();
    ColumnBuffer decisions = writer.getField(Field.DECISION);
    if (derivedFeatures.length > PredictionRecord.DECISION_INDEX) {
      copyColumn(
          derivedFeatures[PredictionRecord.DECISION_INDEX],
          reader,
          shapes.selectRowsWithDecision(derivedCount, reader, rows, decisions, firstRow),
          decisions);
    } else {
      decisions.markAbsent(firstRow, firstRow + rows.getCount());
    }
    if (writer.getLayout().omitFeatures()) {
      return;
    }
    for (int index = 0; index < writer.getLayout().getDerivedCount(); index++) {
      copyColumn(derivedFeatures[index], reader, rows, writer.getDerivedFeature(index));
    }
    shapes.readShapes(shape, reader, rows);
    int next = 0;
    for (int feature = 0; feature < writer.getLayout().getFeatureCount(); feature++) {
      ColumnBuffer target = writer.getFeature(feature);
      if (next < features.length && features[next].feature == feature) {
        MiniblockRows presentRows = shapes.selectPresentRows(feature, rows, target, firstRow);
        copyColumn(features[next++].values, reader, presentRows, target);
      } else {
        target.markAbsent(firstRow, firstRow + rows.getCount());
      }
    }
  }

  static void copyColumn(
      BytesColumn column, ColumnReader reader, MiniblockRows rows, ColumnBuffer target) {
    column.writeValues(reader, rows, target.values, target.holdsStrings() ? target.lengths : null);
  }
}
