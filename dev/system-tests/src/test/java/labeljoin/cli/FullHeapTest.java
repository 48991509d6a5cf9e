package labeljoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Command;

class FullHeapTest {
  @Command(name = "allocate")
  static final class AllocateCommand implements Callable<Integer> {
    public static void main(String[] arguments) {
      Main.runAndExit(List.of(AllocateCommand.class), arguments);
    }

    @Override
    public Integer call() {
      return new byte[1 << 30].length;
    }
  }

  @Test
  void aCommandThatFillsTheHeapPrintsNoStackTrace() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                AllocateCommand.class.getName(),
                "allocate")
            .start();
    assertThat(process.errorReader().readAllAsString())
        .contains("labeljoin: out of memory")
        .doesNotContain("\tat ");
    assertThat(process.waitFor()).isOne();
  }
}
