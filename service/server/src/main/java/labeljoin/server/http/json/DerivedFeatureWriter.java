package labeljoin.server.http.json;

import java.util.Arrays;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/** Appends a record's merchant features and aggregates. Missing ones are omitted. Immutable. */
public final class DerivedFeatureWriter {
  private static final byte[][] MERCHANT_NAMES =
      DerivedFeatures.NAMES.stream().map(JsonValues::encodeName).toArray(byte[][]::new);

  private final int[] aggregateIndexes;
  private final byte[][] aggregateNames;

  public DerivedFeatureWriter(Schema schema) {
    aggregateIndexes = schema.listAggregateIndexes();
    aggregateNames =
        Arrays.stream(aggregateIndexes)
            .mapToObj(index -> JsonValues.encodeName(schema.features().get(index).name()))
            .toArray(byte[][]::new);
  }

  /** Appends {@code derived_features} to an open object that has a member. */
  public void writeMember(ByteWriter output, PredictionRecord record) {
    JsonValues.writeAscii(output, ",\"derived_features\":{");
    int start = output.getSize();
    for (int index = 0; index < MERCHANT_NAMES.length; index++) {
      if (!Float.isNaN(record.derivedFeatures[index])) {
        RecordWriter.writeName(output, start, MERCHANT_NAMES[index]);
        JsonValues.writeFloat32(output, record.derivedFeatures[index]);
      }
    }
    for (int position = 0; position < aggregateIndexes.length; position++) {
      int index = aggregateIndexes[position];
      if (index < record.getFeatureCount() && record.isPresent(index)) {
        RecordWriter.writeName(output, start, aggregateNames[position]);
        RecordWriter.writeFeatureValue(output, record, index);
      }
    }
    output.writeByte('}');
  }
}
