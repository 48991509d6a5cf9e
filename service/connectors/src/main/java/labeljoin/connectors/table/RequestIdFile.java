package labeljoin.connectors.table;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import labeljoin.core.ServiceException;
import labeljoin.core.request.RequestRules;

/**
 * A text file with one request id a line, as a CSV file of one column has them: padding is removed,
 * and double quotes keep an id as it is.
 */
public final class RequestIdFile {
  /** Without quotes, these show further columns, or files that were concatenated or damaged. */
  private static final Pattern AMBIGUOUS_CHARACTER = Pattern.compile("[\",;\\p{Cc}\\p{Cf}]");

  private RequestIdFile() {}

  /**
   * Returns the distinct ids in their order, each with its first line number. It skips empty lines,
   * and throws a {@link TableException} that names a line with no single reading.
   */
  public static SequencedMap<String, Long> readIds(Path path, Charset encoding) throws IOException {
    SequencedMap<String, Long> lineNumbersById = new LinkedHashMap<>();
    try (TextFile file = TextFile.open(path, encoding);
        LineReader lines = file.openLines()) {
      long lineNumber = 0;
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        lineNumber++;
        try {
          String requestId = parseId(RecordReader.stripPadding(line));
          if (!requestId.isEmpty()) {
            RequestRules.checkId("request_id", requestId);
            lineNumbersById.putIfAbsent(requestId, lineNumber);
          }
        } catch (ServiceException refusal) {
          throw new TableException(
              file.getPath() + ", line " + lineNumber + ": " + refusal.getMessage(), refusal);
        }
      }
    }
    return lineNumbersById;
  }

  /** Throws if {@link #addIds} would, and leaves no new file. */
  public static void checkWritable(Path file) throws IOException {
    boolean existed = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    addIds(file, List.of());
    if (!existed) {
      Files.delete(file);
    }
  }

  /** Creates {@code file} if it is missing, and durably appends the ids that it lacks, in UTF-8. */
  public static void addIds(Path file, Collection<String> requestIds) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      if (!Files.isRegularFile(file)) {
        throw new TableException(file + " is not a regular file");
      }
      boolean endsLine = channel.size() == 0 || Files.readString(file).endsWith("\n");
      Map<String, Long> presentIds = readIds(file.toAbsolutePath(), StandardCharsets.UTF_8);
      String lines =
          requestIds.stream()
              .filter(requestId -> fitsLine(requestId) && !presentIds.containsKey(requestId))
              .map(requestId -> formatId(requestId) + "\n")
              .collect(Collectors.joining("", endsLine ? "" : "\n", ""));
      Channels.newOutputStream(channel).write(lines.getBytes(StandardCharsets.UTF_8));
      channel.force(true);
    } catch (CharacterCodingException e) {
      throw new TableException(file + " is not UTF-8 text", e);
    }
  }

  /** Returns false for an id with a line break, U+0000 or U+FFFF, which {@link #addIds} omits. */
  public static boolean fitsLine(String requestId) {
    return requestId
        .chars()
        .noneMatch(
            code -> code == '\n' || code == '\r' || code == 0 || code == LineReader.UNDECODABLE);
  }

  private static String formatId(String requestId) {
    return AMBIGUOUS_CHARACTER.matcher(requestId).find()
            || !RecordReader.stripPadding(requestId).equals(requestId)
        ? quoteId(requestId)
        : requestId;
  }

  private static String quoteId(String requestId) {
    return '"' + requestId.replace("\"", "\"\"") + '"';
  }

  private static String parseId(String text) {
    if (text.length() >= 2) {
      String unquoted = text.substring(1, text.length() - 1).replace("\"\"", "\"");
      if (quoteId(unquoted).equals(text)) {
        return unquoted;
      }
    }
    var ambiguous = AMBIGUOUS_CHARACTER.matcher(text);
    if (ambiguous.find()) {
      int code = text.codePointAt(ambiguous.start());
      throw ServiceException.invalid(
          "expected one request id, but found U+%04X (%s); keep only the column of ids, or enclose an id with that character in double quotes"
              .formatted(code, Character.getName(code)));
    }
    return text;
  }
}
