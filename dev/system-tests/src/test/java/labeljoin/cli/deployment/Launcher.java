package labeljoin.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import labeljoin.cli.Main;

/** Runs the {@code labeljoin} command as a process of its own. */
final class Launcher {
  static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 3600}
      features:
        - {name: amount, type: float32}
        - {name: account, type: int64}
        - {name: note, type: string}
      label_sources: [{name: customer, partitions: 1}, {name: issuer, partitions: 2}]
      windows: [10m, 30m]
      retention: 300d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;
  static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  private static final String JAVA_OPTIONS =
      "-Xmx384m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Dlabeljoin.warmup=false";

  record Result(int exitCode, String output) {
    void assertSuccess() {
      assertThat(exitCode).as(output).isZero();
    }

    /** A refusal names its cause, and has no stack trace. */
    void assertRefusal(String... messageParts) {
      assertThat(output).contains(messageParts).doesNotContain("\tat ");
      assertThat(exitCode).as(output).isNotZero();
    }
  }

  private Launcher() {}

  static Result runCommand(Path workingDirectory, Object... arguments)
      throws IOException, InterruptedException {
    Path logFile = Files.createTempFile(workingDirectory, "command", ".log");
    Process process = startCommand(logFile, arguments);
    try {
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).as("%s exits", List.of(arguments)).isTrue();
      return new Result(process.exitValue(), Files.readString(logFile));
    } finally {
      process.destroyForcibly();
    }
  }

  /** Starts the command in the directory of {@code logFile}, which gets its output. */
  static Process startCommand(Path logFile, Object... arguments) throws IOException {
    Path home = Path.of(System.getProperty("labeljoin.home"));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + home.resolve("bin/node.options"));
    command.addAll(List.of(JAVA_OPTIONS.split(" ")));
    command.addAll(
        List.of(
            "-Dlabeljoin.home=" + home,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    return startProcess(logFile, command);
  }

  static Process startProcess(Path logFile, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(logFile.getParent().toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("LABELJOIN_JAVA_OPTIONS", JAVA_OPTIONS);
    return builder.start();
  }
}
