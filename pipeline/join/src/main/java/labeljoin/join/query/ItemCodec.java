package labeljoin.join.query;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import org.jspecify.annotations.Nullable;

/**
 * The compact encodings of query results. Integers are little-endian, and byte strings have an i32
 * length.
 */
final class ItemCodec {
  private static final int NO_OUTCOME = 0xFF;
  private static final List<Outcome> OUTCOMES =
      IntStream.range(0, NO_OUTCOME)
          .mapToObj(code -> new Outcome(code & 1, (code >> 1) & 1, (code >> 2) - 1))
          .toList();

  private ItemCodec() {}

  static void writeBytes(byte[] bytes, ByteWriter writer) {
    writer.writeInt(bytes.length);
    writer.writeBytes(bytes);
  }

  static byte[] readBytes(ByteReader reader) {
    return reader.readBytes(reader.readInt());
  }

  static void writeTrainingChange(TrainingChange change, ByteWriter writer) {
    writer.writeLong(change.idHash());
    writer.writeLong(change.eventTime());
    writer.writeInt(change.sampleWeight());
    writeBytes(change.record(), writer);
    byte[] previousRecord = change.previousRecord();
    writer.writeByte(previousRecord == null ? 0 : 1);
    if (previousRecord != null) {
      writeBytes(previousRecord, writer);
    }
    writeOutcomes(change.before(), writer);
    writeOutcomes(change.after(), writer);
  }

  static TrainingChange readTrainingChange(ByteReader reader) {
    return new TrainingChange(
        reader.readLong(),
        reader.readLong(),
        reader.readInt(),
        readBytes(reader),
        reader.readUnsignedByte() == 0 ? null : readBytes(reader),
        readOutcomes(reader),
        readOutcomes(reader));
  }

  static void writeLabelEffect(LabelEffect effect, ByteWriter writer) {
    writer.writeInt(effect.feedIndex());
    writer.writeByte(effect.fraud() ? 1 : 0);
    writer.writeLong(effect.eventTime());
    writer.writeLong(effect.labelTime());
    writer.writeInt(effect.windowMask());
    writer.writeByte(effect.attributed() ? 1 : 0);
  }

  static LabelEffect readLabelEffect(ByteReader reader) {
    return new LabelEffect(
        reader.readInt(),
        reader.readUnsignedByte() == 1,
        reader.readLong(),
        reader.readLong(),
        reader.readInt(),
        reader.readUnsignedByte() == 1);
  }

  private static int encodeOutcome(@Nullable Outcome outcome) {
    return outcome == null
        ? NO_OUTCOME
        : outcome.label() | (outcome.weight() << 1) | ((outcome.sourceIndex() + 1) << 2);
  }

  private static void writeOutcomes(@Nullable Outcome[] outcomes, ByteWriter writer) {
    writer.writeByte(outcomes.length);
    for (Outcome outcome : outcomes) {
      writer.writeByte(encodeOutcome(outcome));
    }
  }

  private static @Nullable Outcome[] readOutcomes(ByteReader reader) {
    @Nullable Outcome[] outcomes = new Outcome[reader.readUnsignedByte()];
    for (int index = 0; index < outcomes.length; index++) {
      int code = reader.readUnsignedByte();
      outcomes[index] = code == NO_OUTCOME ? null : OUTCOMES.get(code);
    }
    return outcomes;
  }
}
