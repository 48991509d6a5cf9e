package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.record.LabelEvent;

/**
 * A label event that found no live prediction, or no alias, when it arrived.
 *
 * @param arrivalTime the retained time at its arrival plus the initial retention; the deletion
 *     time, unless the retention has changed
 */
public record HeldEvent(LabelEvent event, long arrivalCut, long arrivalTime) {
  private static final int CLAIMED = 1;
  private static final int ALIASED = 2;

  /** Only release 0.3.1 set it, and wrote an unused event time after the event. */
  private static final int MATCHED = 4;

  /** Returns the retained time at which it becomes unmatched, plus twice the initial retention. */
  long getExpiryTime(long initialRetentionMillis) {
    return Math.max(event.labelTime() + initialRetentionMillis, arrivalTime)
        + initialRetentionMillis;
  }

  void encode(ByteWriter writer, boolean claimed) {

    writer.writeByte((claimed ? CLAIMED : 0) | (event.aliased() ? ALIASED : 0));
    LabelEvent.writeId(writer, event.requestId());
    Varints.writeUnsigned(writer, arrivalCut);
    Varints.writeSigned(writer, arrivalTime);
    LabelCodec.writeEvent(writer, event, arrivalTime);
  }

  /**
   * Decodes holds and claims. Returns the unclaimed events by {@link LabelEvent#getKey}, and passes
   * on each claim whose hold is not in {@code value}.
   */
  static Map<LabelEvent, HeldEvent> decodeAll(ByteWriter value, Consumer<HeldEvent> otherClaims) {
    Map<LabelEvent, HeldEvent> events = new LinkedHashMap<>();
    ByteReader reader = new ByteReader(value.getArray(), 0, value.getSize());
    while (reader.getRemaining() > 0) {
      int flags = reader.readUnsignedByte();
      String requestId = LabelEvent.readId(reader);
      long arrivalCut = Varints.readUnsigned(reader);
      long arrivalTime = Varints.readSigned(reader);
      LabelEvent event =
          LabelCodec.readEvent(reader, arrivalTime).withName(requestId, (flags & ALIASED) != 0);
      if ((flags & MATCHED) != 0) {
        Varints.readSigned(reader);
      }
      var held = new HeldEvent(event, arrivalCut, arrivalTime);
      LabelEvent key = held.event.getKey();
      if ((flags & CLAIMED) == 0) {
        events.put(key, held);
      } else if (events.remove(key) == null) {
        otherClaims.accept(held);
      }
    }
    return events;
  }

  /** Returns an event of {@code value}, all of which name the same request id or alias. */
  static LabelEvent decodeAnyEvent(ByteWriter value) {
    List<HeldEvent> events = new ArrayList<>();
    Collection<HeldEvent> unclaimed = decodeAll(value, events::add).values();
    events.addAll(unclaimed);
    return events.getFirst().event;
  }
}
