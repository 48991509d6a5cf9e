package labeljoin.core.format;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code size} bytes of the append-only file {@code baseName}. A version is a hard link
 * that is created once those bytes are durable, so it is immutable like any other file, except that
 * the file may continue after it. Only one writer ever appends to a base name, so each version is a
 * prefix of all longer ones, on every node.
 *
 * @param checksum the CRC-32C of those bytes
 */
public record FileVersion(String baseName, long size, int checksum) {
  private static final String MARKER = "_v";
  private static final Pattern NAME = Pattern.compile("(.+)_v(\\d{1,18})_([0-9a-f]{8})(\\.[a-z]+)");

  /** Returns null unless {@code name} is that of a version. */
  public static @Nullable FileVersion parseName(String name) {
    if (!name.contains(MARKER)) {
      return null;
    }
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? new FileVersion(
            matcher.group(1) + matcher.group(4),
            Long.parseLong(matcher.group(2)),
            HexFormat.fromHexDigits(matcher.group(3)))
        : null;
  }

  /** Returns the base name of a version, and any other {@code name} unchanged. */
  public static String getBaseName(String name) {
    FileVersion version = parseName(name);
    return version == null ? name : version.baseName;
  }

  /** Returns whether a file of {@code actualSize} can be {@code name} with {@code expectedSize}. */
  public static boolean isValidSize(String name, long expectedSize, long actualSize) {
    return actualSize == expectedSize || (actualSize > expectedSize && parseName(name) != null);
  }

  /** Returns the version's file name, which keeps the extension of {@code baseName}. */
  public String formatName() {
    int extensionIndex = baseName.lastIndexOf('.');
    return baseName.substring(0, extensionIndex)
        + (MARKER + size + "_" + HexFormat.of().toHexDigits(checksum))
        + baseName.substring(extensionIndex);
  }
}
