package labeljoin.connectors.table;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import labeljoin.core.request.RequestRules;

/**
 * One value of a table, and where it came from.
 *
 * @param isExact false for a floating-point number, and for bytes that are not UTF-8
 */
public record Cell(String text, Path file, long lineNumber, String column, boolean isExact) {
  private static final int MAX_QUOTED_LENGTH = 60;

  /** What a spreadsheet makes of a long number, whose last digits are then lost. */
  private static final Pattern ROUNDED_ID =
      Pattern.compile("\\d(?:[.,]\\d+)?[eE]\\+\\d+|\\d\\.\\d+E\\d+");

  /** What a spreadsheet or a data frame makes of an id that consists of digits. */
  private static final Pattern REFORMATTED_ID =
      Pattern.compile("\\d+[.,]0+|\\d{1,3}(?:,\\d{3})+(?:\\.0+)?|'\\d+");

  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
  private static final Set<String> MISSING_MARKERS =
      Set.of("", "na", "n/a", "#n/a", "nan", "null", "\\n");
  private static final Set<String> TRUE_SPELLINGS = Set.of("1", "true", "t", "yes", "y");
  private static final Set<String> FALSE_SPELLINGS = Set.of("0", "false", "f", "no", "n");
  private static final Optional<Boolean> TRUE = Optional.of(true);
  private static final Optional<Boolean> FALSE = Optional.of(false);
  private static final Pattern FLOATING_POINT_BIT =
      Pattern.compile("[01](?:[.,]0+)?(?:[eE][-+]?0+)?");

  /** Creates a cell whose text is exact. */
  public Cell(String text, Path file, long lineNumber, String column) {
    this(text, file, lineNumber, column, true);
  }

  /** Returns whether the cell is empty or has a usual marker of a missing number, such as NA. */
  public boolean isMissing() {
    return text.length() <= 4
        && (text.isEmpty() || !Character.isDigit(text.charAt(0)))
        && MISSING_MARKERS.contains(text.toLowerCase(Locale.ROOT));
  }

  /** Returns whether the cell is how databases export NULL. Unlike NA, no real string equals it. */
  public boolean isSqlNull() {
    return text.equals("\\N");
  }

  /** Returns the text of a request or merchant id. */
  public String parseId() {
    if (text.isEmpty()) {
      throw createError("is empty");
    } else if (!isExact) {
      throw createError(
          "must be a string or an integer, not a floating-point number or binary data");
    } else if (isSqlNull()) {
      throw createError("is the marker of a missing value");
    }
    checkIsNotRounded();
    return applyRule(
        id -> {
          RequestRules.checkId("an id", id);
          return id;
        });
  }

  private void checkIsNotRounded() {
    if ((text.indexOf('+') >= 0 || text.indexOf('.') == 1) && ROUNDED_ID.matcher(text).matches()) {
      throw createError("is an id that a spreadsheet has rounded; export the column as text");
    }
  }

  /** Refuses an id that an export has probably damaged, so that it would match no other. */
  public void checkExportedId(String remedy) {
    if (isMissing()) {
      throw createError("is the marker of a missing value. If the id is exact, " + remedy);
    }
    checkIsNotReformatted(remedy);
  }

  /** Does the same for the key of an aggregate, which may be missing. */
  public void checkExportedKey(String remedy) {
    checkIsNotRounded();
    checkIsNotReformatted(remedy);
  }

  private void checkIsNotReformatted(String remedy) {
    if ((text.indexOf('.') >= 0 || text.indexOf(',') >= 0 || text.startsWith("'"))
        && REFORMATTED_ID.matcher(text).matches()) {
      throw createError(
          "is an id that was formatted as a number; export the column as text. If the id is exact, "
              + remedy);
    }
  }

  /** Converts the text by one of the API's {@link RequestRules}, and locates its refusal. */
  public <T> T applyRule(Function<String, T> rule) {
    try {
      return rule.apply(text);
    } catch (ServiceException refusal) {
      throw createError("is invalid: " + refusal.getMessage());
    }
  }

  public boolean parseBoolean() {
    return findBoolean().orElseThrow(() -> createError("must be 1, 0, true, false, yes or no"));
  }

  /** Returns the boolean that the cell spells, if any. */
  public Optional<Boolean> findBoolean() {
    if (text.equals("0") || text.equals("1")) {
      return text.equals("1") ? TRUE : FALSE;
    }
    String spelling =
        text.length() > 1 && text.charAt(0) <= '1' && FLOATING_POINT_BIT.matcher(text).matches()
            ? text.substring(0, 1)
            : text.toLowerCase(Locale.ROOT);
    return TRUE_SPELLINGS.contains(spelling) || FALSE_SPELLINGS.contains(spelling)
        ? Optional.of(TRUE_SPELLINGS.contains(spelling))
        : Optional.empty();
  }

  /** Returns an error whose message continues "column C: "value" ...". */
  public TableException createError(String cause) {
    return new TableException(
        "%s, line %s, column %s: %s %s"
            .formatted(file, lineNumber, column, quoteText(text), cause));
  }

  /** Shortens {@code text}, and escapes its control characters. */
  static String quoteText(String text) {
    String shown =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return CONTROL_CHARACTER
        .matcher('"' + shown + '"')
        .replaceAll(match -> "<U+%04X>".formatted((int) match.group().charAt(0)));
  }
}
