package labeljoin.core.join;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LogEntries;

/** Names an entry of a partition's input by its cut, and the keyed hash of its bytes. */
public record EntryId(long cut, long hash) {
  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18})-([0-9a-f]{16})");

  public static EntryId identifyEntry(long cut, byte[] entries, int offset, IdHasher hasher) {
    return new EntryId(
        cut, hasher.hash(entries, offset, LogEntries.getEntryLength(entries, offset)));
  }

  /** Reads the result of {@link #formatId}, or throws {@code INVALID_ARGUMENT}. */
  public static EntryId parseId(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw ServiceException.invalid(
          "entry must be a cut, a hyphen and 16 hexadecimal digits, as in the status");
    }
    return new EntryId(
        Long.parseLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2)));
  }

  public String formatId() {
    return cut + "-" + HexFormat.of().toHexDigits(hash);
  }
}
