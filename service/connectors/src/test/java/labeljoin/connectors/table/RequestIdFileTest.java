package labeljoin.connectors.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestIdFileTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a1\nb2",
        "\ufeffa1\r\n\ufeffb2\r\n",
        "\"a1\"\n\ufeff\"b2\"\n\"\"\n",
        " a1\u00a0\r\t\rb2\t\na1"
      })
  void readsIdsWithoutMarksQuotesAndPadding(String text) throws IOException {
    assertThat(readIds(text, StandardCharsets.UTF_8)).containsExactly("a1", "b2");
  }

  @Test
  void readsUtf16OnlyWithAByteOrderMark() throws IOException {
    assertThat(readIds("\ufeffa1\r\nb2", StandardCharsets.UTF_16LE)).containsExactly("a1", "b2");
    assertThatThrownBy(() -> readIds("a1\r\nb2", StandardCharsets.UTF_16LE))
        .hasMessageContaining("line 1: is not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b2\ufeffc3",
        "b2,fraud",
        "b2;",
        "b2\tfraud",
        "\"b2\",\"c3\"",
        "\"b2",
        "=\"007\"",
        "b2\032"
      })
  void refusesAnAmbiguousLine(String line) {
    assertThatThrownBy(() -> readIds("a1\n" + line, StandardCharsets.UTF_8))
        .isInstanceOf(TableException.class)
        .hasMessageContaining("line 2: expected one request id");
  }

  @Test
  void readsEveryIdThatItHasWritten() throws IOException {
    List<String> requestIds =
        List.of("\ufeffa", "a", " a", "a\t", "\"a\"", "\"", "a,b", "a b", " ");
    Path file = directory.resolve("erasures.txt");
    RequestIdFile.addIds(file, requestIds);
    RequestIdFile.addIds(file, requestIds);

    assertThat(RequestIdFile.readIds(file, StandardCharsets.UTF_8).keySet())
        .containsExactlyElementsOf(requestIds);
    assertThat(Files.readAllLines(file)).hasSameSizeAs(requestIds);
  }

  private Set<String> readIds(String text, Charset encoding) throws IOException {
    Path file = Files.writeString(directory.resolve("ids.txt"), text, encoding);
    return RequestIdFile.readIds(file, StandardCharsets.UTF_8).keySet();
  }
}
