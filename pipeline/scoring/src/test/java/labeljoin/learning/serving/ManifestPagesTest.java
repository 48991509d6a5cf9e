package labeljoin.learning.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.model.Manifest;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.testkit.FakeClusterState;
import org.junit.jupiter.api.Test;

class ManifestPagesTest {
  private List<PublishedVersion> nextPage = List.of();

  private final FakeClusterState state =
      new FakeClusterState() {
        @Override
        public <Q, R> CompletableFuture<R> callController(
            Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop) {
          @SuppressWarnings("unchecked") // Only the versions are read.
          R reply = (R) new ServingProtocol.VersionPage(nextPage);
          return CompletableFuture.completedFuture(reply);
        }
      };
  private final ManifestPages pages =
      new ManifestPages(new VersionReader(state, null, null), CompletableFuture::new, 0);

  @Test
  void failsIfAVersionExpiresBetweenTwoPages() {
    assertThat(readPage(32, 31)).hasSize(1);

    assertThatThrownBy(() -> readPage(34, 33)).hasMessageContaining("version 33 expired");
  }

  @Test
  void passesTheNumbersThatARestoreHasSkipped() {
    assertThat(readPage(32, 31)).hasSize(1);

    assertThat(readPage(1000, 32)).hasSize(1);
  }

  private List<Manifest> readPage(int version, int parentVersion) {
    var manifest = new Manifest(version, parentVersion, 0, 0, "", 1, List.of(), Map.of(), null);
    nextPage = List.of(new PublishedVersion(manifest, null, 0, 0));
    return pages.readNext().join();
  }
}
