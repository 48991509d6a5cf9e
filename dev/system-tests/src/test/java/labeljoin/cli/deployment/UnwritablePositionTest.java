package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A coordinator cannot write the position that would expose an older copy of its disk. */
class UnwritablePositionTest extends RollbackFixture {
  @Test
  void cutsContinueAndThePositionIsWrittenOnceThatIsPossible() throws Exception {
    Path position = deployment.getIdentityDirectory("n2").resolve("metadata-position");
    Path savedPosition = Files.createLink(root.resolve("saved-position"), position);
    // Opening a directory for writing fails, also for root.
    Path link = Files.createSymbolicLink(root.resolve("directory-link"), root);
    Files.move(link, position, StandardCopyOption.ATOMIC_MOVE);
    waitUntil("n2 logs the error", () -> readLog("n2").contains("cannot write metadata-position"));
    commitPayment("unwritable");
    Path oldPosition = Files.copy(savedPosition, root.resolve("old-position"));

    Files.move(savedPosition, position, StandardCopyOption.ATOMIC_MOVE);

    waitUntil("n2 writes its position", () -> filesDiffer(position, oldPosition));
    waitUntil(
        "n2 has caught up",
        () -> admin.get("/v1/status").get("under_replicated_count").asInt() == 0);
    stopNodes(List.of("n3"));
    commitPayment("without-n3");
    assertThat(admin.get("/v1/predictions/unwritable").get("records")).hasSize(1);
  }

  private static boolean filesDiffer(Path first, Path second) {
    try {
      return Files.mismatch(first, second) >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
