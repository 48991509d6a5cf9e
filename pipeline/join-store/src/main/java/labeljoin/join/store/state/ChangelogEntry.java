package labeljoin.join.store.state;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;

/**
 * One thing that a cut did. The flags say which, and so which fields have a meaning.
 *
 * @param slot of the id hash, by which the halves of a split divide an inherited changelog
 */
public record ChangelogEntry(
    int slot,
    int flags,
    int feedIndex,
    long labelTime,
    long eventTime,
    int windowMask,
    long rowId) {
  /** A distinct event arrived. */
  public static final int NEW_EVENT = 1;

  /** The event changed the labels or weights in {@code windowMask}. */
  public static final int EFFECT = 2;

  public static final int FRAUD_EVENT = 4;

  /** An emitted example of {@code rowId} may have changed, or its prediction became flagged. */
  public static final int REVISION = 8;

  /** The revised prediction is flagged or is in the training sample. */
  public static final int TRAINING = 16;

  /** A fraud label is now, or is no longer, attributed to {@code labelTime}. */
  public static final int FRAUD_ADDED = 32;

  public static final int FRAUD_REMOVED = 64;

  /**
   * The labels in {@code windowMask}, emitted or not, became 1 if {@code FRAUD_EVENT} is set, and
   * otherwise 0.
   */
  public static final int WINDOW_LABELS = 128;

  /** The new event found no prediction. */
  public static final int HELD = 256;

  /** A held event found its prediction. */
  public static final int CLAIMED = 512;

  /** The added or removed fraud label's {@code eventTime} is known, as it is from release 0.3.0. */
  public static final int DATED = 1024;

  /** The new, held or claimed event is {@code withdrawn}, so the daily counts omit it. */
  public static final int WITHDRAWAL = 2048;

  /**
   * A held event found its alias. It no longer counts here, since it arrives again under its
   * request id.
   */
  public static final int FORWARDED = 4096;

  /**
   * The sender of the event that had the effect named its partition, as it can from release 0.4.
   */
  public static final int ATTRIBUTED = 8192;

  /** The earlier row {@code rowId} got a further record, or a change that may affect its fraud. */
  public static final int UPDATED = 16384;

  /**
   * No entry has these flags, so in the flags' byte it says that wider flags follow as a varint.
   */
  private static final int WIDE_FLAGS_MARKER = 0;

  private static final int ROW_ID_FLAGS = REVISION | UPDATED;
  private static final int EVENT_TIME_FLAGS = EFFECT | REVISION | WINDOW_LABELS | DATED;

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  void encode(ByteWriter writer) {
    writer.writeShort(slot);
    if (flags < HELD) {
      writer.writeByte(flags);
    } else {
      writer.writeByte(WIDE_FLAGS_MARKER);
      Varints.writeUnsigned(writer, flags);
    }
    Varints.writeUnsigned(writer, feedIndex);
    Varints.writeSigned(writer, labelTime);
    if (hasFlag(EVENT_TIME_FLAGS)) {
      Varints.writeSigned(writer, labelTime - eventTime);
      Varints.writeUnsigned(writer, windowMask);
    }
    if (hasFlag(ROW_ID_FLAGS)) {
      Varints.writeUnsigned(writer, rowId);
    }
  }

  static ChangelogEntry decode(ByteReader reader) {
    int slot = reader.readUnsignedShort();
    int flagByte = reader.readUnsignedByte();
    int flags = flagByte == WIDE_FLAGS_MARKER ? Varints.readUnsignedInt(reader) : flagByte;
    int feedIndex = Varints.readUnsignedInt(reader);
    long labelTime = Varints.readSigned(reader);
    boolean matched = (flags & EVENT_TIME_FLAGS) != 0;
    long eventTime = matched ? labelTime - Varints.readSigned(reader) : 0;
    int windowMask = matched ? Varints.readUnsignedInt(reader) : 0;
    long rowId = (flags & ROW_ID_FLAGS) != 0 ? Varints.readUnsigned(reader) : 0;
    return new ChangelogEntry(slot, flags, feedIndex, labelTime, eventTime, windowMask, rowId);
  }
}
