package labeljoin.server.identity;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import labeljoin.server.runtime.FileDisk;

/** Reads and writes records as JSON files with snake_case names. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .build();

  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return MAPPER.readValue(Files.readAllBytes(file), type);
  }

  public static <T> T parse(String text, Class<T> type) throws IOException {
    return MAPPER.readValue(text, type);
  }

  public static String format(Object value) throws IOException {
    return MAPPER.writeValueAsString(value);
  }

  /** Replaces {@code file} atomically and durably. */
  public static void write(Path file, Object value) throws IOException {
    writeBytes(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
  }

  public static void writeBytes(Path file, byte[] content) {
    new FileDisk(Objects.requireNonNull(file.toAbsolutePath().getParent()), failure -> {})
        .writeAtomically(String.valueOf(file.getFileName()), content);
  }
}
