package labeljoin.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ClusterSpec;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityGuardTest {
  @Test
  void aRefusalByAnotherReleaseAfterTheStartNamesTheUpgradeSteps(@TempDir Path directory)
      throws Exception {
    IdentityGuard guard = startGuard(directory);
    guard.onOtherRelease("n2");
    assertThat(guard.getExitReason().get(1, TimeUnit.MINUTES))
        .contains("node n2 runs another release", "Stop every node")
        .doesNotContain("restore the file");
  }

  @Test
  void aRefusalForOtherConstantsNamesTheChangedFile(@TempDir Path directory) throws Exception {
    IdentityGuard guard = startGuard(directory);
    guard.onAnswer("n2", new ServiceException(ErrorCode.CONFLICT, "retention differs"));
    assertThat(guard.getExitReason().get(1, TimeUnit.MINUTES))
        .startsWith("retention differs; restore the file");
  }

  private static IdentityGuard startGuard(Path directory) {
    ClusterSpec cluster = TestClusters.createSpec(3);
    IdentityGuard guard =
        new IdentityGuard(
            new IdentityDirectory(directory),
            cluster.initialNodes().getFirst(),
            cluster,
            directory,
            directory);
    guard.startJudging();
    return guard;
  }
}
