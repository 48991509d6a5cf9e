package labeljoin.join.store.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Objects;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;

/**
 * The stored form of a label event, without its request id. Numbers are varints.
 *
 * <pre>
 * label time | revision | flags (4 bits), source (8 bits), value (2 bits) | partition | label id, if flagged | event time, if flagged
 * </pre>
 *
 * <p>The flags are 0 before format version 8 of the {@link StoreManifest}.
 */
final class LabelCodec {
  /** The request id of an event whose prediction is known. */
  static final String NO_ID = "";

  private static final LabelValue[] VALUES = LabelValue.values();
  private static final int VALUE_BITS = 2;
  private static final int SOURCE_MASK = 0xFF;
  private static final int ATTRIBUTED = 1 << 10;
  private static final int LABEL_ID = 1 << 11;
  private static final int EVENT_TIME = 1 << 12;
  private static final int DATE_ONLY = 1 << 13;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private LabelCodec() {}

  static void writeEvent(ByteWriter writer, LabelEvent event, long baseTime) {
    Varints.writeSigned(writer, event.labelTime() - baseTime);
    Varints.writeUnsigned(writer, event.revision());
    Varints.writeUnsigned(writer, packFields(event) | (event.attributed() ? ATTRIBUTED : 0));
    Varints.writeUnsigned(writer, event.partition());
    if (event.labelId() != null) {
      LabelEvent.writeId(writer, event.labelId());
    }
    if (event.eventTime() != null) {
      Varints.writeSigned(writer, event.eventTime() - baseTime);
    }
  }

  static LabelEvent readEvent(ByteReader reader, long baseTime) {
    long labelTime = baseTime + Varints.readSigned(reader);
    int revision = Varints.readUnsignedInt(reader);
    int fields = Varints.readUnsignedInt(reader);
    return new LabelEvent(
        NO_ID,
        labelTime,
        revision,
        VALUES[fields & ((1 << VALUE_BITS) - 1)],
        (fields >> VALUE_BITS) & SOURCE_MASK,
        Varints.readUnsignedInt(reader),
        false,
        (fields & ATTRIBUTED) != 0,
        (fields & LABEL_ID) != 0 ? LabelEvent.readId(reader) : null,
        (fields & EVENT_TIME) != 0 ? baseTime + Varints.readSigned(reader) : null,
        (fields & DATE_ONLY) != 0);
  }

  /** Returns a hash that all deliveries of {@code event} to one owner have in common. */
  static long hashEvent(long ownerHash, LabelEvent event) {
    long subjectHash =
        (event.labelId() == null ? 0 : HASHER.hashCharsToLong(event.labelId()))
            + Objects.requireNonNullElse(event.eventTime(), 0L);
    return HASHER.hashLongLongLongToLong(
        ownerHash + subjectHash,
        event.labelTime(),
        (long) packFields(event) << Integer.SIZE | event.revision());
  }

  private static int packFields(LabelEvent event) {
    return (event.labelId() != null ? LABEL_ID : 0)
        | (event.eventTime() != null ? EVENT_TIME : 0)
        | (event.dateOnly() ? DATE_ONLY : 0)
        | event.sourceIndex() << VALUE_BITS
        | event.value().ordinal();
  }
}
