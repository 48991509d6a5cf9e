package labeljoin.server.http.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.NumberInput;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import labeljoin.core.ServiceException;
import labeljoin.core.config.TimeParser;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.request.RequestRules;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON request body in one pass, by the API's value rules. Each {@code read} method
 * converts the current value or throws {@code INVALID_ARGUMENT}, naming {@code field}.
 */
public final class JsonInput {
  /** Converts the members of a body's object. */
  public interface BodyReader<T> {
    T read(JsonInput input) throws IOException;
  }

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(16)
                  .maxStringLength(64 << 10)
                  .maxNameLength(4096)
                  .maxNumberLength(4096)
                  .build())
          .build();

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final JsonParser parser;

  private JsonInput(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads a body that must be exactly one JSON object in UTF-8. */
  public static <T> T readBody(ByteWriter body, BodyReader<T> reader) {
    byte[] bytes = body.getArray();
    int size = body.getSize();
    // Jackson accepts overlong sequences, which would change a string's bytes.
    if (!UnsafeByteOperations.unsafeWrap(bytes, 0, size).isValidUtf8()) {
      throw ServiceException.invalid(
          "the body is not valid UTF-8, or encodes a lone surrogate" + locateInvalidUtf8(body));
    }
    int start = size >= 3 && Arrays.equals(bytes, 0, 3, BYTE_ORDER_MARK, 0, 3) ? 3 : 0;
    try (JsonParser parser = FACTORY.createParser(bytes, start, size - start)) {
      return readObject(parser, reader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T readObject(JsonParser parser, BodyReader<T> reader) throws IOException {
    try {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw ServiceException.invalid("the body must be a JSON object");
      }
      T result = reader.read(new JsonInput(parser));
      if (parser.nextToken() != null) {
        throw ServiceException.invalid("the body has content after its JSON object");
      }
      return result;
    } catch (JsonProcessingException e) {
      throw ServiceException.invalid(
          "the body is not acceptable JSON"
              + formatLocation(parser)
              + ": "
              + e.getOriginalMessage());
    }
  }

  /** Finds the field by parsing the valid prefix of the body. */
  private static String locateInvalidUtf8(ByteWriter body) {
    ByteBuffer remaining = ByteBuffer.wrap(body.getArray(), 0, body.getSize());
    var decoder = StandardCharsets.UTF_8.newDecoder();
    java.nio.CharBuffer discarded = java.nio.CharBuffer.allocate(4096);
    while (decoder.decode(remaining, discarded, true).isOverflow()) {
      discarded.clear();
    }
    try (JsonParser parser = FACTORY.createParser(body.getArray(), 0, remaining.position())) {
      try {
        parser.nextToken();
        parser.skipChildren();
        return "";
      } catch (JsonProcessingException endOfPrefix) {
        return formatLocation(parser);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatLocation(JsonParser parser) {
    String pointer = parser.getParsingContext().pathAsPointer().toString();
    return pointer.isEmpty() ? "" : " at " + ServiceException.quoteName(pointer);
  }

  /** Moves to the value of the object's next member and returns its name, or null at the end. */
  public @Nullable String nextMember() throws IOException {
    String name = parser.nextFieldName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  /** Moves to the array's next element, and returns whether there is one. */
  public boolean nextElement() throws IOException {
    return parser.nextToken() != JsonToken.END_ARRAY;
  }

  public void skipValue() throws IOException {
    parser.skipChildren();
  }

  public boolean isNull() {
    return parser.currentToken() == JsonToken.VALUE_NULL;
  }

  void checkObject(String field) {
    checkType(parser.currentToken() == JsonToken.START_OBJECT, field, "an object");
  }

  public void checkArray(String field) {
    checkType(parser.currentToken() == JsonToken.START_ARRAY, field, "an array");
  }

  public String readString(String field) throws IOException {
    checkType(parser.currentToken() == JsonToken.VALUE_STRING, field, "a string");
    return parser.getText();
  }

  /**
   * Encodes a string into {@code target} and returns its length in bytes. If it does not fit, the
   * result is greater than {@code target.length}.
   */
  int readUtf8(String field, byte[] target) throws IOException {
    checkType(parser.currentToken() == JsonToken.VALUE_STRING, field, "a string");
    char[] text = parser.getTextCharacters();
    int offset = parser.getTextOffset();
    int length = parser.getTextLength();
    if (length > target.length) {
      return length;
    }
    int allBits = 0;
    for (int index = 0; index < length; index++) {
      allBits |= text[offset + index];
      target[index] = (byte) text[offset + index];
    }
    if (allBits < 0x80) {
      return length;
    }
    byte[] utf8 = RequestRules.encodeUtf8(field, parser.getText());
    System.arraycopy(utf8, 0, target, 0, Math.min(utf8.length, target.length));
    return utf8.length;
  }

  public long readTime(String field) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw TimeParser.refuseTime(field);
    }
    return TimeParser.parseTime(
        field, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
  }

  public boolean readBool(String field) {
    checkType(parser.currentToken().isBoolean(), field, "true or false");
    return parser.currentToken() == JsonToken.VALUE_TRUE;
  }

  /** Rounds the decimal text once. Rounding through a double differs for some values. */
  float readFloat32(String field) throws IOException {
    checkType(parser.currentToken().isNumeric(), field, "a number");
    float value =
        NumberInput.parseFloat(
            parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength(), true);
    checkType(Float.isFinite(value), field, "within the range of a float32");
    return value;
  }

  double readFloat64(String field) throws IOException {
    checkType(parser.currentToken().isNumeric(), field, "a number");
    double value =
        NumberInput.parseDouble(
            parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength(), true);
    checkType(Double.isFinite(value), field, "within the range of a float64");
    return value;
  }

  /** Accepts any number whose exact value is an int64, such as {@code 1.0} and {@code 1e3}. */
  long readInt64(String field) throws IOException {
    return readInteger(field, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Reads an integer from 0 to 2^31 - 1. Null is 0, the default of every such field. */
  public int readOptionalCount(String field) throws IOException {
    return isNull() ? 0 : (int) readInteger(field, 0, Integer.MAX_VALUE);
  }

  private long readInteger(String field, long min, long max) throws IOException {
    checkType(parser.currentToken().isNumeric(), field, "an integer");
    if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
        && parser.getLongValue() >= min
        && parser.getLongValue() <= max) {
      return parser.getLongValue();
    }
    return RequestRules.parseInteger(field, parser.getText(), min, max);
  }

  private static void checkType(boolean valid, String field, String expected) {
    if (!valid) {
      throw ServiceException.invalid(field + " must be " + expected);
    }
  }
}
