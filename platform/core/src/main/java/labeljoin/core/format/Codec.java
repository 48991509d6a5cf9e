package labeljoin.core.format;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.util.Objects;

/**
 * Encodes records as CBOR, by component name. Components may be primitives, strings, enums, arrays,
 * lists, maps and other records. Unknown components are ignored, so that a later release can add
 * some. A {@link PackedMessage} has its own layout.
 */
public final class Codec {
  /** The limit on an encoded request or reply. Bulk data should travel in pieces of about 1 MiB. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private static final ClassValue<Method> PACKED_READERS =
      new ClassValue<>() {
        @Override
        protected Method computeValue(Class<?> type) {
          try {
            Method reader = type.getMethod("readFrom", DataInput.class);
            reader.setAccessible(true);
            return reader;
          } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(type.getName() + " lacks readFrom(DataInput)", e);
          }
        }
      };

  private Codec() {}

  /**
   * Builds the serializers of {@code type}, which its first use would do in tens of milliseconds.
   */
  public static void prepareType(Class<?> type) {
    MAPPER.readerFor(type);
    MAPPER.writerFor(type);
  }

  public static byte[] encode(Object value) {
    if (value instanceof PackedMessage message) {
      ByteArrayOutputStream output = new ByteArrayOutputStream(message.estimateSize());
      encode(message, output);
      return output.toByteArray();
    }
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot encode " + value.getClass().getName(), e);
    }
  }

  /** Writes {@code value} to {@code output}, and may close it. */
  public static void encode(Object value, OutputStream output) {
    try {
      if (value instanceof PackedMessage message) {
        message.writeTo(output instanceof DataOutput data ? data : new DataOutputStream(output));
      } else {
        MAPPER.writeValue(output, value);
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot encode " + value.getClass().getName(), e);
    }
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, bytes.length, type);
  }

  public static <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
    return PackedMessage.class.isAssignableFrom(type)
        ? decode(new ByteArrayInputStream(bytes, offset, length), type)
        : decode(() -> MAPPER.readValue(bytes, offset, length, type), type);
  }

  public static <T> T decode(InputStream input, Class<T> type) {
    return PackedMessage.class.isAssignableFrom(type)
        ? readPacked(input instanceof DataInput data ? data : new DataInputStream(input), type)
        : decode(() -> MAPPER.readValue(input, type), type);
  }

  private static <T> T readPacked(DataInput input, Class<T> type) {
    try {
      return type.cast(Objects.requireNonNull(PACKED_READERS.get(type).invoke(null, input)));
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new CorruptDataException("cannot decode " + type.getSimpleName(), e);
    }
  }

  private static <T> T decode(Source<T> source, Class<T> type) {
    T value;
    try {
      value = source.read();
    } catch (IOException e) {
      throw new CorruptDataException("cannot decode " + type.getSimpleName(), e);
    }
    if (value == null) {
      throw new CorruptDataException(
          "cannot decode " + type.getSimpleName() + ": the value is null");
    }
    return value;
  }

  private interface Source<T> {
    T read() throws IOException;
  }
}
