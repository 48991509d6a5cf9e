package labeljoin.server.http.json;

import com.fasterxml.jackson.core.io.NumberInput;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.config.TimeParser;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.scoring.FeatureIndex;
import labeljoin.server.api.BytePatterns;

/**
 * Decodes the usual body of {@code /v1/score} at a fraction of Jackson's cost: known members, ASCII
 * strings without escapes, and valid values. It gives up on everything else, which {@link
 * RecordParser} then decodes or refuses, so the API's rules and error messages stay there.
 *
 * <p>A caller sends its features in the same order each time. The parser remembers which feature
 * followed each, and confirms that by one comparison instead of a look-up. Not thread-safe.
 */
final class PlainScoreParser {
  private static final byte[][] MEMBERS =
      Stream.of(
              "request_id",
              "event_time",
              "merchant_id",
              "features",
              "attempt",
              "return_derived_features")
          .map(JsonValues::encodeString)
          .toArray(byte[][]::new);
  private static final int REQUIRED_MEMBER_MASK = 0b111;
  private static final byte[] NULL = "null".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] TRUE = "true".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.US_ASCII);

  private static final int MAX_TEXT_BYTES = 64;
  private static final int LOWER_CASE_BIT = 0x20;
  private static final int MAX_LONG_DIGITS = 18;

  /** Integers of this many digits, and their powers of ten, are exact doubles. */
  private static final int MAX_EXACT_DIGITS = 15;

  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, power -> 10 * power).limit(MAX_EXACT_DIGITS + 1).toArray();

  /** The bits of a double that a float32 lacks, and their value halfway between two float32s. */
  private static final long FLOAT32_REMAINDER_MASK = (1L << 29) - 1;

  private static final long FLOAT32_MIDPOINT = 1L << 28;

  final FeatureIndex features;

  /** Of the last body that was parsed. */
  boolean returnsDerivedFeatures;

  /** By feature, its name in quotes and a colon. One more element matches nothing. */
  private final BytePatterns names;

  /** By the previous feature plus 1, the feature that last followed it, or none. */
  private final int[] successors;

  private final boolean[] seenFeatures;
  private final char[] text = new char[MAX_TEXT_BYTES];
  private byte[] array = new byte[0];
  private int position;
  private int end;

  /** The last number: its digits as an integer, their count, and how many follow the point. */
  private long mantissa;

  private int digitCount;
  private int fractionDigitCount;
  private boolean hasExponent;

  PlainScoreParser(FeatureIndex features) {
    this.features = features;
    int count = features.getSchema().features().size();
    byte[][] patterns = new byte[count + 1][];
    for (int index = 0; index < count; index++) {
      patterns[index] = JsonValues.encodeName(features.getSchema().features().get(index).name());
    }
    names = new BytePatterns(patterns);
    seenFeatures = new boolean[count];
    successors = new int[count + 1];
    Arrays.fill(successors, count);
  }

  /** Fills the empty {@code record} and returns true, or returns false and may have changed it. */
  boolean tryParse(ByteWriter body, PredictionRecord record) {
    array = body.getArray();
    position = 0;
    end = body.getSize();
    returnsDerivedFeatures = false;
    try {
      return skipToken('{') && readMembers(record) && skipToken('}') && peekToken() < 0;
    } catch (ServiceException invalidValue) {
      return false;
    } finally {
      array = NULL;
    }
  }

  private boolean readMembers(PredictionRecord record) {
    int seenMask = 0;
    do {
      peekToken();
      int member = 0;
      while (member < MEMBERS.length && !skipBytes(MEMBERS[member])) {
        member++;
      }
      if (member == MEMBERS.length
          || (seenMask >> member & 1) != 0
          || !skipToken(':')
          || !readMember(member, record)) {
        return false;
      }
      seenMask |= 1 << member;
    } while (skipToken(','));
    return (seenMask & REQUIRED_MEMBER_MASK) == REQUIRED_MEMBER_MASK;
  }

  /** {@code member} is an index into {@link #MEMBERS}. */
  private boolean readMember(int member, PredictionRecord record) {
    return switch (member) {
      case 0 -> (record.requestIdLength = readId(record.requestId)) > 0;
      case 1 -> readEventTime(record);
      case 2 -> (record.merchantIdLength = readId(record.merchantId)) > 0;
      case 3 -> skipToken('{') && (skipToken('}') || (readFeatures(record) && skipToken('}')));
      case 4 -> readAttempt(record);
      default -> {
        returnsDerivedFeatures = peekToken() == 't';
        yield skipBytes(returnsDerivedFeatures ? TRUE : FALSE);
      }
    };
  }

  /** Returns the length, or 0. */
  private int readId(byte[] target) {
    int length = skipString(target.length);
    if (length > 0) {
      System.arraycopy(array, position - 1 - length, target, 0, length);
    }
    return Math.max(0, length);
  }

  private boolean readEventTime(PredictionRecord record) {
    int length = skipString(MAX_TEXT_BYTES);
    if (length < 0) {
      return false;
    }
    record.eventTime =
        TimeParser.parseTime("event_time", copyText(position - 1 - length, length), 0, length);
    return true;
  }

  private boolean readAttempt(PredictionRecord record) {
    if (peekToken() == '-' || !skipInteger() || mantissa > Integer.MAX_VALUE) {
      return false;
    }
    record.attempt = (int) mantissa;
    return true;
  }

  private boolean readFeatures(PredictionRecord record) {
    Arrays.fill(seenFeatures, false);
    int feature = -1;
    do {
      feature = readFeatureName(feature);
      if (feature < 0 || seenFeatures[feature] || !readFeature(feature, record)) {
        return false;
      }
      seenFeatures[feature] = true;
    } while (skipToken(','));
    return true;
  }

  /** Moves past a name and its colon, and returns the feature's index, or -1. */
  private int readFeatureName(int previousFeature) {
    int expected = successors[previousFeature + 1];
    peekToken();
    int length = names.matchPattern(expected, array, position, end);
    if (length < 0) {
      return readUnexpectedName(previousFeature);
    }
    position += length;
    return expected;
  }

  private int readUnexpectedName(int previousFeature) {
    int length = skipString(Schema.MAX_STRING_BYTES);
    if (length < 0) {
      return -1;
    }
    successors[previousFeature + 1] = features.getIndex(array, position - 1 - length, length);
    return skipToken(':') ? successors[previousFeature + 1] : -1;
  }

  private boolean readFeature(int feature, PredictionRecord record) {
    int first = peekToken();
    if (first == 'n') {
      return skipBytes(NULL);
    }
    int start = position;
    if (record.getType(feature) != FeatureType.FLOAT32) {
      return readOtherType(feature, first, record);
    }
    float value = skipNumber() ? convertToFloat32(start) : Float.NaN;
    record.setFloat32(feature, value);
    return Float.isFinite(value);
  }

  /** Is apart from {@link #readFeature}, so that the compiler inlines that. */
  private boolean readOtherType(int feature, int first, PredictionRecord record) {
    int start = position;
    return switch (record.getType(feature)) {
      case FLOAT32 -> throw new IllegalArgumentException("feature " + feature + " is a float32");
      case FLOAT64 -> {
        double value = skipNumber() ? convertToFloat64(start) : Double.NaN;
        record.setFloat64(feature, value);
        yield Double.isFinite(value);
      }
      case INT64 -> {
        boolean valid = skipInteger();
        record.setBits(feature, first == '-' ? -mantissa : mantissa);
        yield valid;
      }
      case BOOL -> {
        record.setBits(feature, first == 't' ? 1 : 0);
        yield skipBytes(first == 't' ? TRUE : FALSE);
      }
      case STRING -> {
        int length = skipString(Schema.MAX_STRING_BYTES);
        record.setString(feature, array, start + (length < 0 ? 0 : 1), Math.max(0, length));
        yield length >= 0;
      }
    };
  }

  /** A correctly rounded double narrows to the right float32, unless it is halfway between two. */
  private float convertToFloat32(int start) {
    if (isExactNumber()) {
      double value = convertToFloat64(start);
      if ((Double.doubleToRawLongBits(value) & FLOAT32_REMAINDER_MASK) != FLOAT32_MIDPOINT) {
        return (float) value;
      }
    }
    return NumberInput.parseFloat(copyText(start, position - start), 0, position - start, true);
  }

  private double convertToFloat64(int start) {
    if (!isExactNumber()) {
      return NumberInput.parseDouble(copyText(start, position - start), 0, position - start, true);
    }
    double magnitude = (double) mantissa / POWERS_OF_TEN[fractionDigitCount];
    return array[start] == '-' ? -magnitude : magnitude;
  }

  private boolean isExactNumber() {
    return digitCount <= MAX_EXACT_DIGITS && !hasExponent;
  }

  private boolean skipInteger() {
    return skipNumber() && fractionDigitCount == 0 && !hasExponent && digitCount <= MAX_LONG_DIGITS;
  }

  /** Reads the {@code number} production of JSON at the current position. */
  private boolean skipNumber() {
    byte[] bytes = array;
    int start = position;
    int digitsStart = start < end && bytes[start] == '-' ? start + 1 : start;
    int pointIndex = -1;
    int index = digitsStart;
    // It may overflow, which the number of digits tells.
    long digits = 0;
    for (; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = 10 * digits + digit;
      } else if (digit == '.' - '0' && pointIndex < 0) {
        pointIndex = index;
      } else {
        break;
      }
    }
    int integerDigitCount = (pointIndex < 0 ? index : pointIndex) - digitsStart;
    mantissa = digits;
    fractionDigitCount = pointIndex < 0 ? 0 : index - pointIndex - 1;
    digitCount = integerDigitCount + fractionDigitCount;
    position = index;
    hasExponent = index < end && (bytes[index] | LOWER_CASE_BIT) == 'e';
    return integerDigitCount > 0
        && (integerDigitCount == 1 || bytes[digitsStart] != '0')
        && pointIndex != index - 1
        && (!hasExponent || skipExponent())
        && position - start <= MAX_TEXT_BYTES;
  }

  private boolean skipExponent() {
    position++;
    if (!skipByte('-')) {
      skipByte('+');
    }
    int start = position;
    while (position < end && array[position] >= '0' && array[position] <= '9') {
      position++;
    }
    return position > start;
  }

  /** Moves past a plain string and returns its length, or returns -1. */
  private int skipString(int maxLength) {
    if (!skipToken('"')) {
      return -1;
    }
    int index = position;
    // A byte outside ASCII is negative.
    while (index < end && array[index] >= ' ' && array[index] != '"' && array[index] != '\\') {
      index++;
    }
    int length = index - position;
    position = index;
    return length <= maxLength && skipByte('"') ? length : -1;
  }

  private char[] copyText(int start, int length) {
    for (int index = 0; index < length; index++) {
      text[index] = (char) array[start + index];
    }
    return text;
  }

  /** Skips whitespace, and returns the next byte from 0 to 255, or -1 at the end. */
  private int peekToken() {
    return position < end && array[position] > ' ' ? array[position] : skipWhitespace();
  }

  private int skipWhitespace() {
    for (; position < end; position++) {
      int value = array[position] & 0xFF;
      if (value > ' ' || (value != ' ' && value != '\n' && value != '\r' && value != '\t')) {
        return value;
      }
    }
    return -1;
  }

  private boolean skipToken(char expected) {
    return skipByte(expected) || (skipWhitespace() == expected && skipByte(expected));
  }

  private boolean skipByte(char expected) {
    if (position < end && array[position] == expected) {
      position++;
      return true;
    }
    return false;
  }

  private boolean skipBytes(byte[] expected) {
    int next = position + expected.length;
    if (next <= end && Arrays.equals(array, position, next, expected, 0, expected.length)) {
      position = next;
      return true;
    }
    return false;
  }
}
