package labeljoin.cli;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import labeljoin.core.ServiceException;
import labeljoin.core.request.RequestRules;

/** A UTF-8 file with one request id a line. */
public final class RequestIdFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private RequestIdFile() {}

  /** Returns the distinct ids in their order. It skips empty lines, and trims none. */
  public static Set<String> readIds(Path file) throws IOException {
    String text;
    try {
      text = Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new UsageException(file + " is not UTF-8 text", e);
    }
    List<String> lines = text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0).lines().toList();
    Set<String> requestIds = new LinkedHashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      if (!lines.get(index).isEmpty()) {
        try {
          RequestRules.checkId("request_id", lines.get(index));
        } catch (ServiceException refusal) {
          throw new UsageException(
              file + ", line " + (index + 1) + ": " + refusal.getMessage(), refusal);
        }
        requestIds.add(lines.get(index));
      }
    }
    return requestIds;
  }

  /** Throws if {@link #addIds} would, and leaves no new file. */
  public static void checkWritable(Path file) throws IOException {
    boolean existed = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    addIds(file, List.of());
    if (!existed) {
      Files.delete(file);
    }
  }

  /** Creates {@code file} if it is missing, and durably appends the ids that it lacks. */
  public static void addIds(Path file, Collection<String> requestIds) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      if (!Files.isRegularFile(file)) {
        throw new UsageException(file + " is not a regular file");
      }
      Set<String> presentIds = readIds(file);
      boolean endsLine = channel.size() == 0 || Files.readString(file).endsWith("\n");
      String lines =
          requestIds.stream()
              .filter(requestId -> fitsLine(requestId) && !presentIds.contains(requestId))
              .map(requestId -> requestId + "\n")
              .collect(Collectors.joining("", endsLine ? "" : "\n", ""));
      Channels.newOutputStream(channel).write(lines.getBytes(StandardCharsets.UTF_8));
      channel.force(true);
    }
  }

  /** Returns false for an id with a line break, which {@link #addIds} omits. */
  public static boolean fitsLine(String requestId) {
    return requestId.indexOf('\n') < 0 && requestId.indexOf('\r') < 0;
  }
}
