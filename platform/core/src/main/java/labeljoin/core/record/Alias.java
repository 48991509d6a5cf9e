package labeljoin.core.record;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * Says that the key {@code name} stands for {@code requestId}. Aliases and request ids are separate
 * namespaces.
 *
 * <pre>
 * name (u8 length, UTF-8) | request id (u8 length, UTF-8)
 * </pre>
 */
public record Alias(String name, String requestId) {
  public void encode(ByteWriter writer) {
    LabelEvent.writeId(writer, name);
    LabelEvent.writeId(writer, requestId);
  }

  public static Alias decode(ByteReader reader) {
    return new Alias(LabelEvent.readId(reader), LabelEvent.readId(reader));
  }
}
