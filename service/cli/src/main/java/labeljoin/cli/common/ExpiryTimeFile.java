package labeljoin.cli.common;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import labeljoin.core.config.Times;

/**
 * The file beside the {@code --output} of {@code labeljoin erase}. An erasure by feature cannot
 * list the payments that have expired, but an earlier backup may have them. So each line has a
 * cluster's lineage id, which restores keep, and its expiry time at an erasure, and a restore
 * expires the earlier payments.
 */
public final class ExpiryTimeFile {
  private static final String SUFFIX = ".expiry";

  private ExpiryTimeFile() {}

  /** Returns the latest expiry time of {@code lineageId}, or {@link Times#NONE}. */
  public static long readExpiryTime(Path requestIdFile, String lineageId) throws IOException {
    Path file = getPath(requestIdFile);
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    long expiryTime = Times.NONE;
    for (int index = 0; index < lines.size(); index++) {
      String[] fields = lines.get(index).strip().split(" ", 2);
      if (fields[0].equals(lineageId)) {
        try {
          expiryTime =
              Math.max(expiryTime, Instant.parse(fields[fields.length - 1]).toEpochMilli());
        } catch (DateTimeParseException e) {
          throw new UsageException(
              file + ", line " + (index + 1) + ": expected a lineage id and an RFC 3339 time", e);
        }
      }
    }
    return expiryTime;
  }

  /** Durably appends {@code expiryTime}, unless the file has a later one of {@code lineageId}. */
  public static void addExpiryTime(Path requestIdFile, String lineageId, long expiryTime)
      throws IOException {
    if (expiryTime > readExpiryTime(requestIdFile, lineageId)) {
      Files.writeString(
          getPath(requestIdFile),
          lineageId + " " + Times.formatTime(expiryTime) + "\n",
          StandardCharsets.UTF_8,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND,
          StandardOpenOption.SYNC);
    }
  }

  private static Path getPath(Path requestIdFile) {
    return Path.of(requestIdFile + SUFFIX);
  }
}
