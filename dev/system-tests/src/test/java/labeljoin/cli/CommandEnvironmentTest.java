package labeljoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs commands as processes whose locale or output would lose text. */
class CommandEnvironmentTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start("features: []\nlabel_sources: [{name: issuer}]\n", 3);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void aCommandFailsIfItsOutputCannotBeWritten() throws Exception {
    assertFails("sources list >/dev/full", "its output could not be written");
  }

  @Test
  void anArgumentThatTheLocaleCannotDecodeIsRefused() throws Exception {
    assertFails("features add $'l\\xc3\\xa4nge' float32", "LC_ALL=C.UTF-8");
  }

  private static void assertFails(String shellArguments, String expectedMessage) throws Exception {
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "LC_ALL=C \"$0\" -cp \"$1\" labeljoin.cli.Main " + shellArguments + " --url \"$2\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"),
                String.valueOf(cluster.get().getScorerUrls().getFirst()))
            .start();
    assertThat(process.errorReader().readAllAsString()).contains(expectedMessage);
    assertThat(process.waitFor()).isOne();
  }
}
