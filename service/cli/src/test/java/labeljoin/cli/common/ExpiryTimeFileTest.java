package labeljoin.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import labeljoin.core.config.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiryTimeFileTest {
  @TempDir private Path directory;

  @Test
  void keepsTheLatestTimeOfEachCluster() throws IOException {
    Path file = directory.resolve("erasures.txt");
    assertThat(ExpiryTimeFile.readExpiryTime(file, "a")).isEqualTo(Times.NONE);

    ExpiryTimeFile.addExpiryTime(file, "a", 2001);
    ExpiryTimeFile.addExpiryTime(file, "b", 9000);
    ExpiryTimeFile.addExpiryTime(file, "a", 1000);

    assertThat(ExpiryTimeFile.readExpiryTime(file, "a")).isEqualTo(2001);
    assertThat(ExpiryTimeFile.readExpiryTime(file, "c")).isEqualTo(Times.NONE);
  }

  @Test
  void refusesATruncatedTime() throws IOException {
    Files.writeString(directory.resolve("erasures.txt.expiry"), "\na 2026-01-0");

    assertThatThrownBy(() -> ExpiryTimeFile.readExpiryTime(directory.resolve("erasures.txt"), "a"))
        .hasMessageContaining("erasures.txt.expiry, line 2");
  }
}
