package labeljoin.connectors.table;

import com.fasterxml.jackson.core.io.NumberInput;

/**
 * Converts numbers such as "12" and "-0.5" without creating objects, to the values that {@link
 * NumberParser} gives. Unless {@code acceptsPoint}, only digits are plain.
 */
public final class PlainNumbers {
  private static final int MAX_DIGIT_COUNT = 18;

  /** These are exact, so a division of an exact number by one of them is rounded once. */
  private static final float[] FLOAT_POWERS = {
    1f, 1e1f, 1e2f, 1e3f, 1e4f, 1e5f, 1e6f, 1e7f, 1e8f, 1e9f, 1e10f
  };

  private static final long MAX_EXACT_FLOAT = 1 << 24;

  private PlainNumbers() {}

  /**
   * Returns the nearest float of {@code digits} / 10^{@code scale}, or NaN if that is not cheap.
   */
  public static float scaleToFloat(long digits, int scale) {
    if (scale == 0) {
      return (float) digits;
    }
    return scale > 0
            && scale < FLOAT_POWERS.length
            && digits >= -MAX_EXACT_FLOAT
            && digits <= MAX_EXACT_FLOAT
        ? (float) digits / FLOAT_POWERS[scale]
        : Float.NaN;
  }

  /** Returns NaN unless the range is plain. */
  static float parseFloat(char[] text, int start, int end, boolean acceptsPoint) {
    boolean isNegative = acceptsPoint && start < end && text[start] == '-';
    int first = isNegative ? start + 1 : start;
    int point = end;
    long digits = 0;
    for (int index = first; index < end; index++) {
      int digit = text[index] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = 10 * digits + digit;
      } else if (text[index] == '.' && point == end && acceptsPoint) {
        point = index;
      } else {
        return Float.NaN;
      }
    }
    if (point == first) {
      return Float.NaN;
    }
    float value =
        end - first > MAX_DIGIT_COUNT
            ? Float.NaN
            : scaleToFloat(isNegative ? -digits : digits, Math.max(0, end - point - 1));
    return Float.isNaN(value)
        ? NumberInput.parseFloat(text, start, end - start, /* useFastParser= */ true)
        : value;
  }

  /** Returns NaN unless the range is plain. */
  static double parseDouble(char[] text, int start, int end, boolean acceptsPoint) {
    int first = acceptsPoint && start < end && text[start] == '-' ? start + 1 : start;
    int point = skipDigits(text, first, end);
    boolean isPlain =
        point > first
            && (point == end
                || (acceptsPoint && text[point] == '.' && skipDigits(text, point + 1, end) == end));
    return isPlain
        ? NumberInput.parseDouble(text, start, end - start, /* useFastParser= */ true)
        : Double.NaN;
  }

  /** Returns {@link NamedRow#NO_INTEGER} unless the range is plain, and has no point. */
  static long parseInteger(char[] text, int start, int end, boolean acceptsPoint) {
    int first = acceptsPoint && start < end && text[start] == '-' ? start + 1 : start;
    if (first == end || end - first > MAX_DIGIT_COUNT || skipDigits(text, first, end) < end) {
      return NamedRow.NO_INTEGER;
    }
    long digits = 0;
    for (int index = first; index < end; index++) {
      digits = 10 * digits + (text[index] - '0');
    }
    return first == start ? digits : -digits;
  }

  private static int skipDigits(char[] text, int start, int end) {
    int index = start;
    while (index < end && text[index] >= '0' && text[index] <= '9') {
      index++;
    }
    return index;
  }
}
