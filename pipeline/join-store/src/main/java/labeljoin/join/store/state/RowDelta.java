package labeljoin.join.store.state;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Varints;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;

/**
 * Something that a cut added to a prediction after its row was written.
 *
 * <pre>
 * length of the rest (varint) | kind (u8) | cut (varint) | content
 * </pre>
 */
sealed interface RowDelta {
  int LABEL = 0;

  /** Scans find the predictions that have had a fraud label by this kind alone. */
  int FRAUD_LABEL = 1;

  int MOVED_LABEL = 2;
  int ATTEMPT = 3;
  int HIGHEST_ATTEMPT = 4;
  int OVERFLOW = 5;

  /** A label event that belongs to the prediction from {@code cut} on. */
  record Label(long cut, long arrivalCut, LabelEvent event) implements RowDelta {}

  /** A label event that now belongs to another use of the id. */
  record MovedLabel(long cut, LabelEvent event) implements RowDelta {}

  /**
   * Refers to a further record in {@link AttemptRecords}; if {@code highest}, the examples carry
   * it.
   */
  record Attempt(
      long cut, long recordKey, int recordHash, long eventTime, int number, boolean highest)
      implements RowDelta {}

  /** The last delta of a row whose later ones are elsewhere; see {@link RowDeltaTable}. */
  record Overflow(long cut) implements RowDelta {}

  long cut();

  default void encode(ByteWriter output, long eventTime, ByteWriter scratch) {
    scratch.truncate(0);
    scratch.writeByte(getKind());
    Varints.writeUnsigned(scratch, cut());
    switch (this) {
      case Label label -> {
        Varints.writeUnsigned(scratch, label.cut - label.arrivalCut);
        LabelCodec.writeEvent(scratch, label.event, eventTime);
      }
      case MovedLabel moved -> LabelCodec.writeEvent(scratch, moved.event, eventTime);
      case Attempt attempt -> {
        Varints.writeUnsigned(scratch, attempt.recordKey);
        scratch.writeInt(attempt.recordHash);
        Varints.writeSigned(scratch, attempt.eventTime - eventTime);
        Varints.writeUnsigned(scratch, attempt.number);
      }
      case Overflow _ -> {}
    }
    Varints.writeUnsigned(output, scratch.getSize());
    output.writeBytes(scratch.getArray(), 0, scratch.getSize());
  }

  static RowDelta decode(ByteReader reader, long eventTime) {
    Varints.readUnsigned(reader); // Only scans that skip deltas need the length.
    int kind = reader.readUnsignedByte();
    long cut = Varints.readUnsigned(reader);
    return switch (kind) {
      case LABEL, FRAUD_LABEL ->
          new Label(
              cut, cut - Varints.readUnsigned(reader), LabelCodec.readEvent(reader, eventTime));
      case MOVED_LABEL -> new MovedLabel(cut, LabelCodec.readEvent(reader, eventTime));
      case ATTEMPT, HIGHEST_ATTEMPT ->
          new Attempt(
              cut,
              Varints.readUnsigned(reader),
              reader.readInt(),
              eventTime + Varints.readSigned(reader),
              Varints.readUnsignedInt(reader),
              kind == HIGHEST_ATTEMPT);
      case OVERFLOW -> new Overflow(cut);
      default -> throw new CorruptDataException("row delta has unknown kind " + kind);
    };
  }

  private int getKind() {
    return switch (this) {
      case Label label -> label.event.value() == LabelValue.FRAUD ? FRAUD_LABEL : LABEL;
      case MovedLabel _ -> MOVED_LABEL;
      case Overflow _ -> OVERFLOW;
      case Attempt attempt -> attempt.highest ? HIGHEST_ATTEMPT : ATTEMPT;
    };
  }
}
