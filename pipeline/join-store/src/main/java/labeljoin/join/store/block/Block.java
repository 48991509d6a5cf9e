package labeljoin.join.store.block;

import java.util.BitSet;
import labeljoin.core.format.ByteReader;
import labeljoin.core.join.ExampleColumnsWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.column.MiniblockRows;

/** The first records of up to 4,096 predictions, in arrival order. */
public interface Block {
  BlockInfo getInfo();

  long getEventTime(int rowIndex);

  long getArrivalCut(int rowIndex);

  /** Reads the event time and the arrival cut of each row of a miniblock, by index within it. */
  void readMiniblockKeys(int miniblock, long[] eventTimes, long[] arrivalCuts);

  long getIdHash(int rowIndex);

  boolean hasId(int rowIndex, byte[] requestId);

  /** Returns the encoded {@link PredictionRecord}, byte for byte as it was logged. */
  byte[] readRecord(int rowIndex);

  /**
   * Like {@link #readRecord(int)}, but the record may lack any feature outside {@code features}.
   */
  default byte[] readRecord(int rowIndex, BitSet features) {
    return readRecord(rowIndex);
  }

  /** Like {@link #readRecord(int, BitSet)}, maybe without a copy. Read it before any append. */
  default ByteReader openRecord(int rowIndex, BitSet features) {
    return new ByteReader(readRecord(rowIndex, features));
  }

  /** Returns about an upper bound on the size of the row's record. */
  int getMaxRecordBytes(int rowIndex);

  /** Appends the records of {@code rows} to {@code writer}. */
  default void copyRecords(MiniblockRows rows, ExampleColumnsWriter writer) {
    for (int index = 0; index < rows.getCount(); index++) {
      writer.addRecord(readRecord(rows.getRow(index)));
    }
  }
}
