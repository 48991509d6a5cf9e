package labeljoin.core.join;

import java.util.Arrays;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.join.ExampleColumns.Column;
import labeljoin.core.join.ExampleColumns.Field;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;

/** Reads {@link ExampleColumns} row by row, into one reused record. Not thread-safe. */
public final class ExampleRowReader {
  private final ExampleColumns examples;
  private final PredictionRecord record;

  /** By feature, how many values have been read, and the total length of those that are strings. */
  private final int[] readCounts;

  private final int[] readBytes;
  private int requestIdBytes;
  private int merchantIdBytes;
  private int decisionCount;
  private int row = -1;

  public ExampleRowReader(ExampleColumns examples) {
    this.examples = examples;
    record = new PredictionRecord(examples.getLayout().featureTypes().toArray(FeatureType[]::new));
    Arrays.fill(record.derivedFeatures, Float.NaN);
    readCounts = new int[examples.getLayout().getFeatureCount()];
    readBytes = new int[readCounts.length];
  }

  /** Moves to the next row, and returns whether there is one. */
  public boolean readNextRow() {
    if (row + 1 == examples.getRowCount()) {
      return false;
    }
    row++;
    record.requestIdLength = copyId(Field.REQUEST_ID, requestIdBytes, record.requestId);
    requestIdBytes += record.requestIdLength;
    record.merchantIdLength = copyId(Field.MERCHANT_ID, merchantIdBytes, record.merchantId);
    merchantIdBytes += record.merchantIdLength;
    record.eventTime = examples.getField(Field.EVENT_TIME).getBits(row);
    record.attempt = getInt(Field.ATTEMPT);
    record.modelVersion = getInt(Field.MODEL_VERSION);
    record.score = Float.intBitsToFloat(getInt(Field.SCORE));
    Column decisions = examples.getField(Field.DECISION);
    record.decision =
        decisions.isPresent(row)
            ? Float.intBitsToFloat((int) decisions.getBits(decisionCount++))
            : Decisions.NONE;
    for (int index = 0; index < examples.getLayout().getDerivedCount(); index++) {
      record.derivedFeatures[index] =
          Float.intBitsToFloat((int) examples.getDerivedFeature(index).getBits(row));
    }
    readFeatures();
    return true;
  }

  /** Returns the row's record, with the event time of its prediction. */
  public PredictionRecord getRecord() {
    return record;
  }

  public int getWindowIndex() {
    return getInt(Field.WINDOW_INDEX);
  }

  public Outcome getOutcome() {
    return new Outcome(getInt(Field.LABEL), getInt(Field.WEIGHT), getInt(Field.SOURCE_INDEX));
  }

  public int getRevision() {
    return getInt(Field.REVISION);
  }

  public long getCut() {
    return examples.getCut(row);
  }

  private int getInt(Field field) {
    return (int) examples.getField(field).getBits(row);
  }

  private int copyId(Field field, int offset, byte[] target) {
    Column column = examples.getField(field);
    int length = column.getLength(row);
    if (length > target.length) {
      throw new CorruptDataException(
          field + " has " + length + " bytes; the limit is " + target.length);
    }
    System.arraycopy(column.array(), column.valuesOffset() + offset, target, 0, length);
    return length;
  }

  private void readFeatures() {
    record.clearFeatures();
    for (int index = 0; index < readCounts.length; index++) {
      Column column = examples.getFeature(index);
      if (!column.isPresent(row)) {
        continue;
      }
      if (column.width() == 0) {
        int length = column.getLength(readCounts[index]++);
        record.setString(index, column.array(), column.valuesOffset() + readBytes[index], length);
        readBytes[index] += length;
      } else {
        record.setBits(index, column.getBits(readCounts[index]++));
      }
    }
  }
}
