package labeljoin.join.store.block;

import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;

/** Reads the leading fields of an encoded {@link PredictionRecord} without decoding it. */
public final class RecordFields {
  private RecordFields() {}

  public static int getIdLength(byte[] array, int recordOffset) {
    return array[recordOffset] & 0xFF;
  }

  public static long getEventTime(byte[] array, int recordOffset) {
    return ByteReader.getLong(array, recordOffset + 1 + getIdLength(array, recordOffset));
  }

  public static int getAttempt(byte[] record) {
    return ByteReader.getInt(record, 1 + getIdLength(record, 0) + Long.BYTES);
  }

  /** Returns the request id. An encoded {@link LabelEvent} starts in the same way. */
  public static byte[] copyId(byte[] array, int recordOffset) {
    return Arrays.copyOfRange(
        array, recordOffset + 1, recordOffset + 1 + getIdLength(array, recordOffset));
  }

  /** Returns a record that has only the request id and event time of {@code record}. */
  public static byte[] createKeyRecord(byte[] record) {
    PredictionRecord key = new PredictionRecord(new FeatureType[0]);
    key.requestIdLength = getIdLength(record, 0);
    System.arraycopy(record, 1, key.requestId, 0, key.requestIdLength);
    key.eventTime = getEventTime(record, 0);
    key.setMerchantId("-");
    return key.encode();
  }
}
