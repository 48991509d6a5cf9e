package labeljoin.core.record;

import java.nio.charset.StandardCharsets;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import org.jspecify.annotations.Nullable;

/**
 * One label event. Two events that differ only in {@code partition} or {@code attributed} are the
 * same event, redelivered.
 *
 * <pre>
 * request id (u8 length, UTF-8) | label time (i64) | revision (i32) | flags and value (u8) | source (u8) | partition (u16)
 *   | label id (u8 length, UTF-8), if flagged | event time (i64), if flagged
 * </pre>
 *
 * <p>Releases before 0.4 set no flag but that of {@code aliased}.
 *
 * @param aliased whether {@code requestId} holds the name of an {@link Alias} instead
 * @param attributed whether {@code partition} is known; otherwise the event may belong to any
 *     partition of its source
 * @param labelId which of the source's labels of the prediction the event changes, or null for all
 * @param eventTime that of the prediction, or null if {@code labelTime} selects the prediction
 * @param dateOnly whether {@code labelTime} is the start of a day whose time of day is unknown
 */
public record LabelEvent(
    String requestId,
    long labelTime,
    int revision,
    LabelValue value,
    int sourceIndex,
    int partition,
    boolean aliased,
    boolean attributed,
    @Nullable String labelId,
    @Nullable Long eventTime,
    boolean dateOnly) {
  private static final LabelValue[] VALUES = LabelValue.values();
  private static final int VALUE_MASK = 0x07;
  private static final int DATE_ONLY_BIT = 0x08;
  private static final int EVENT_TIME_BIT = 0x10;
  private static final int LABEL_ID_BIT = 0x20;
  private static final int ATTRIBUTED_BIT = 0x40;
  private static final int ALIASED_BIT = 0x80;

  /** Creates an attributed event that names a request id and has no optional field. */
  public LabelEvent(
      String requestId,
      long labelTime,
      int revision,
      LabelValue value,
      int sourceIndex,
      int partition) {
    this(
        requestId,
        labelTime,
        revision,
        value,
        sourceIndex,
        partition,
        false,
        true,
        null,
        null,
        false);
  }

  /** Returns this event for the request id {@code name}, or if {@code isAlias} for that alias. */
  public LabelEvent withName(String name, boolean isAlias) {
    return new LabelEvent(
        name,
        labelTime,
        revision,
        value,
        sourceIndex,
        partition,
        isAlias,
        attributed,
        labelId,
        eventTime,
        dateOnly);
  }

  /** Returns what all deliveries of this event have in common. */
  public LabelEvent getKey() {
    return new LabelEvent(
        requestId,
        labelTime,
        revision,
        value,
        sourceIndex,
        0,
        false,
        false,
        labelId,
        eventTime,
        dateOnly);
  }

  public void encode(ByteWriter writer) {
    writeId(writer, requestId);
    writer.writeLong(labelTime);
    writer.writeInt(revision);
    writer.writeByte(
        value.ordinal()
            | (dateOnly ? DATE_ONLY_BIT : 0)
            | (eventTime != null ? EVENT_TIME_BIT : 0)
            | (labelId != null ? LABEL_ID_BIT : 0)
            | (attributed ? ATTRIBUTED_BIT : 0)
            | (aliased ? ALIASED_BIT : 0));
    writer.writeByte(sourceIndex);
    writer.writeShort(partition);
    if (labelId != null) {
      writeId(writer, labelId);
    }
    if (eventTime != null) {
      writer.writeLong(eventTime);
    }
  }

  public static LabelEvent decode(ByteReader reader) {
    String requestId = readId(reader);
    long labelTime = reader.readLong();
    int revision = reader.readInt();
    int flags = reader.readUnsignedByte();
    int value = flags & VALUE_MASK;
    if (value >= VALUES.length) {
      throw new CorruptDataException("label event has unknown value " + value);
    }
    return new LabelEvent(
        requestId,
        labelTime,
        revision,
        VALUES[value],
        reader.readUnsignedByte(),
        reader.readUnsignedShort(),
        (flags & ALIASED_BIT) != 0,
        (flags & ATTRIBUTED_BIT) != 0,
        (flags & LABEL_ID_BIT) != 0 ? readId(reader) : null,
        (flags & EVENT_TIME_BIT) != 0 ? reader.readLong() : null,
        (flags & DATE_ONLY_BIT) != 0);
  }

  /** Writes an id of at most 255 bytes. */
  public static void writeId(ByteWriter writer, String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    writer.writeByte(bytes.length);
    writer.writeBytes(bytes);
  }

  public static String readId(ByteReader reader) {
    int length = reader.readUnsignedByte();
    return new String(reader.getArray(), reader.skip(length), length, StandardCharsets.UTF_8);
  }
}
