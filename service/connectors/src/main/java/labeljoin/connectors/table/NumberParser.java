package labeljoin.connectors.table;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the numbers of one file, with a decimal point or a decimal comma and optional digit
 * grouping. Pass every numeric cell to {@link #observe} first: "1,234" can only be read once
 * another value has shown the decimal mark. Without such a value, a point is decimal.
 */
public final class NumberParser {
  /** What separates a number's fraction. */
  public enum DecimalMark {
    AUTO,
    POINT,
    COMMA
  }

  private static final Pattern WITH_POINT = createPattern("\\.", ",");
  private static final Pattern WITH_COMMA = createPattern(",", ".");

  /** Such as "$5", "(5)", "5-" or "5 EUR": refused, but not to be mistaken for a category. */
  private static final Pattern DECORATED =
      Pattern.compile("[\\p{Sc}(+\\- ]*\\p{Nd}[\\p{Nd}.,\uff0e ]*(?:[\\p{Sc}%)-]| [A-Z]{3})?");

  /** An IPv4 address, or a version or date with points. Digit grouping has the same characters. */
  private static final Pattern DOTTED_CODE =
      Pattern.compile(
          "(?:%1$s\\.){3}%1$s|(?!\\d{1,3}(?:\\.\\d{3})+$)\\d+(?:\\.\\d+){2,}"
              .formatted("(?:25[0-5]|2[0-4]\\d|1?\\d?\\d)"));

  private final DecimalMark givenMark;
  private @Nullable Cell pointEvidence;
  private @Nullable Cell commaEvidence;

  private boolean requiresPointEvidence;

  public NumberParser(DecimalMark givenMark) {
    this.givenMark = givenMark;
  }

  /**
   * Notes the decimal mark that {@code cell} implies, and returns whether it is meant as a number.
   */
  public boolean observe(Cell cell) {
    if (pointEvidence != null && isPlain(cell.text())) {
      return true;
    }
    boolean fitsPoint = WITH_POINT.matcher(cell.text()).matches();
    if (fitsPoint && (pointEvidence != null || isDigits(cell.text()))) {
      return true;
    }
    if (DOTTED_CODE.matcher(cell.text()).matches()) {
      return false;
    }
    boolean fitsComma = WITH_COMMA.matcher(cell.text()).matches();
    if (fitsPoint && !fitsComma) {
      pointEvidence = cell;
    } else if (fitsComma && !fitsPoint && commaEvidence == null) {
      commaEvidence = cell;
    }
    return fitsPoint || fitsComma || DECORATED.matcher(cell.text()).matches();
  }

  /** Adopts the decimal marks that {@code other} has observed. */
  public void includeEvidence(NumberParser other) {
    pointEvidence = pointEvidence == null ? other.pointEvidence : pointEvidence;
    commaEvidence = commaEvidence == null ? other.commaEvidence : commaEvidence;
  }

  /** Makes "1.234" as ambiguous as "1,234". */
  public void requirePointEvidence() {
    requiresPointEvidence = true;
  }

  /** Returns whether "-1.234" is certain to be read with a decimal point. */
  public boolean acceptsPlainPoint() {
    return givenMark == DecimalMark.AUTO
        ? commaEvidence == null && (pointEvidence != null || !requiresPointEvidence)
        : givenMark == DecimalMark.POINT;
  }

  /** Returns whether {@link #observe} can learn nothing from a further plain number. */
  public boolean hasPointEvidence() {
    return pointEvidence != null;
  }

  public BigDecimal parse(Cell cell) {
    return new BigDecimal(normalizeText(cell));
  }

  /** Returns the nearest float, which is infinite if out of range, and never -0. */
  public float parseFloat(Cell cell) {
    return NumberInput.parseFloat(normalizeText(cell), /* useFastParser= */ true) + 0f;
  }

  /** Returns the nearest double, which is infinite if out of range, and never -0. */
  public double parseDouble(Cell cell) {
    return NumberInput.parseDouble(normalizeText(cell), /* useFastParser= */ true) + 0d;
  }

  /** Returns the number with a decimal point and without grouping. */
  private String normalizeText(Cell cell) {
    String text = cell.text();
    if (isPlain(text) && (isDigits(text) || resolveMark(cell) == DecimalMark.POINT)) {
      return text;
    }
    boolean usesComma = !isDigits(text) && resolveMark(cell) == DecimalMark.COMMA;
    if (!(usesComma ? WITH_COMMA : WITH_POINT).matcher(text).matches()) {
      throw cell.createError(
          "is not a number with a decimal "
              + (usesComma ? "comma" : "point")
              + ". A column of text needs a string feature, or --string-columns for `replay`");
    }
    StringBuilder plain = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == (usesComma ? ',' : '.')) {
        plain.append('.');
      } else if (character == '\u2212') {
        plain.append('-');
      } else if (Character.isLetterOrDigit(character) || character == '-') {
        plain.append(character);
      }
    }
    return plain.toString();
  }

  private DecimalMark resolveMark(Cell cell) {
    if (givenMark != DecimalMark.AUTO) {
      return givenMark;
    } else if (pointEvidence != null && commaEvidence != null) {
      throw commaEvidence.createError(
          "has a decimal comma, but line "
              + pointEvidence.lineNumber()
              + " has \""
              + pointEvidence.text()
              + "\"");
    } else if (commaEvidence != null) {
      return DecimalMark.COMMA;
    } else if (pointEvidence == null
        && (cell.text().contains(",")
            || (requiresPointEvidence && WITH_COMMA.matcher(cell.text()).matches()))) {
      throw cell.createError("is ambiguous; pass --decimal-mark point or comma");
    }
    return DecimalMark.POINT;
  }

  private static boolean isDigits(String text) {
    return skipDigits(text, 0) == text.length();
  }

  /** Returns whether {@code text} is like "12" or "-0.5", which spares most cells the patterns. */
  private static boolean isPlain(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    int end = skipDigits(text, start);
    return end > start
        && (end == text.length()
            || (text.charAt(end) == '.' && skipDigits(text, end + 1) == text.length()));
  }

  private static int skipDigits(String text, int start) {
    int index = start;
    while (index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
      index++;
    }
    return index;
  }

  private static Pattern createPattern(String decimalMark, String groupingMark) {
    String grouped = "[1-9]\\d{0,2}(?:[" + groupingMark + " '\u00a0\u202f\u2019]\\d{3})+";
    String fraction = decimalMark + "\\d";
    return Pattern.compile(
        "[-+\u2212]?(?:(?:\\d+|%s)(?:%s*)?|%s+)(?:[eE][-+]?\\d{1,3})?"
            .formatted(grouped, fraction, fraction));
  }
}
