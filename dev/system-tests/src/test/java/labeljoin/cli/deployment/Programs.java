package labeljoin.cli.deployment;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Optional;
import java.util.regex.Pattern;

/** The programs that tests need besides a JDK. */
final class Programs {
  private Programs() {}

  /** Skips the test if the program is not on PATH, unless LABELJOIN_REQUIRE_PROGRAMS is set. */
  static File findProgram(String name) {
    Optional<File> program =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv("PATH"))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(
        program.isPresent() || System.getenv("LABELJOIN_REQUIRE_PROGRAMS") != null,
        name + " is not on PATH");
    return program.orElseThrow(() -> new AssertionError(name + " is not on PATH"));
  }
}
