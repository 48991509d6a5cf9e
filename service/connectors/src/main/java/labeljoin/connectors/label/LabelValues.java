package labeljoin.connectors.label;

import java.util.Locale;
import java.util.Optional;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.table.Cell;
import labeljoin.core.ServiceException;
import labeljoin.core.request.RequestRules;

/**
 * Converts the fields of a label by the API's {@link RequestRules}, whose refusals it passes on.
 */
public final class LabelValues {
  private LabelValues() {}

  /** Accepts a name in any letter case, as other systems export it. */
  public static LabelValue parseValue(String name) {
    return LabelValue.valueOf(
        "LABEL_VALUE_" + RequestRules.parseLabelValue(name.toLowerCase(Locale.ROOT)).name());
  }

  /** Accepts a name, or a boolean that says whether it is fraud. */
  public static LabelValue parseCell(Cell cell) {
    if (cell.text().equals("F")) {
      throw cell.createError("may mean fraud or false; write fraud or legit, or true or false");
    }
    return findValue(cell)
        .orElseThrow(
            () ->
                cell.createError(
                    "must be fraud, legit, declined or withdrawn; or 1 or true for fraud, and 0 or false for legit"));
  }

  public static Optional<LabelValue> findValue(Cell cell) {
    Optional<Boolean> isFraud = cell.findBoolean();
    try {
      return Optional.of(
          isFraud.isEmpty()
              ? parseValue(cell.text())
              : isFraud.get() ? LabelValue.LABEL_VALUE_FRAUD : LabelValue.LABEL_VALUE_LEGIT);
    } catch (ServiceException notAName) {
      return Optional.empty();
    }
  }

  public static int parseRevision(String text) {
    return (int) RequestRules.parseInteger("revision", text, 0, Integer.MAX_VALUE);
  }
}
