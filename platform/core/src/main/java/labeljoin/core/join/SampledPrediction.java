package labeljoin.core.join;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * One prediction of a {@link JoinReader.SampleQuery}, with the development of its label in the
 * query's window. Frontiers do not limit it.
 *
 * @param weight the inverse of its probability of being sampled
 * @param record the encoded record that its examples carry
 * @param stopped whether it has a {@code declined} label, overridden or not, or its records differ
 *     in {@code approve_probability}
 * @param labelChangeTimes the ascending times at which its label became 1, then 0, and so on. Each
 *     is a {@code label_time} plus its source's lag. Empty unless it has had a fraud label
 * @param lagMillis the longest lag among the sources of its fraud events
 */
public record SampledPrediction(
    long idHash,
    long eventTime,
    double weight,
    byte[] record,
    boolean stopped,
    long[] labelChangeTimes,
    long lagMillis) {
  public void encode(ByteWriter writer) {
    writer.writeLong(idHash);
    writer.writeLong(eventTime);
    writer.writeLong(Double.doubleToRawLongBits(weight));
    writer.writeInt(record.length);
    writer.writeBytes(record);
    writer.writeByte(stopped ? 1 : 0);
    writer.writeInt(labelChangeTimes.length);
    for (long time : labelChangeTimes) {
      writer.writeLong(time);
    }
    writer.writeLong(lagMillis);
  }

  public static SampledPrediction decode(ByteReader reader) {
    return new SampledPrediction(
        reader.readLong(),
        reader.readLong(),
        Double.longBitsToDouble(reader.readLong()),
        reader.readBytes(reader.readInt()),
        reader.readUnsignedByte() == 1,
        readTimes(reader),
        reader.readLong());
  }

  private static long[] readTimes(ByteReader reader) {
    long[] times = new long[reader.readInt()];
    for (int index = 0; index < times.length; index++) {
      times[index] = reader.readLong();
    }
    return times;
  }
}
