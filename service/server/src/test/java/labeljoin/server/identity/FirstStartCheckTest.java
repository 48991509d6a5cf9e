package labeljoin.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;
import labeljoin.testkit.FakeClusterState;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of three coordinators, connected by direct calls. */
class FirstStartCheckTest {
  private final ClusterSpec cluster = TestClusters.createSpec(3);
  private final Map<String, Endpoint.Handler<Object, Object>> handlersByNode =
      new ConcurrentHashMap<>();

  private final Map<String, FirstStartCheck> checksByNode = new ConcurrentHashMap<>();

  @TempDir Path directory;

  @Test
  void honorsTheMarkersOfANewClusterOnceEveryCoordinatorIsUp() throws Exception {
    CompletableFuture<Boolean> first = startNode("n1", true);
    CompletableFuture<Boolean> second = startNode("n2", true);
    assertWaits(first);

    assertThat(startNode("n3", true).get()).isTrue();
    assertThat(first.get()).isTrue();
    assertThat(second.get()).isTrue();
    checksByNode.get("n1").setState(new FakeClusterState());
    assertThat(startNode("n1", false).get()).isFalse();
  }

  @Test
  void waitsWithACopiedMarkerUntilACoordinatorRemembersTheNode() throws Exception {
    CompletableFuture<Boolean> rebuilt = startNode("n2", true);
    assertWaits(rebuilt);
    assertThat(directory.resolve("n2/first-start")).exists();

    FirstStartCheck check = createCheck("n3");
    check.confirmFirstStart(directory.resolve("data"));
    FakeClusterState state = new FakeClusterState();
    state.setValue(
        StateKeys.MEMBERSHIP,
        new Membership(
            cluster.initialNodes().stream()
                .map(node -> new Membership.Member(node, false, false, 7))
                .toList()));
    check.setState(state);

    assertThat(rebuilt.get()).isFalse();
    assertThat(directory.resolve("n2/first-start")).doesNotExist();
  }

  @Test
  void takesNoAnswerFromCoordinatorsThatHaveLostTheirDisks() throws Exception {
    startNode("n1", false).get();
    startNode("n3", false).get();

    CompletableFuture<Boolean> rebuilt = startNode("n2", true);
    assertWaits(rebuilt);
    handlersByNode.put(
        "n1", (_, _) -> CompletableFuture.completedFuture(new FirstStartCheck.Answer(true, 0)));
    assertThat(rebuilt.get()).isFalse();
  }

  @Test
  void formsAClusterWithACoordinatorThatRestartedRightAfterItsCheck() throws Exception {
    Stream.of("n2", "n3")
        .forEach(
            id ->
                handlersByNode.put(
                    id,
                    (_, _) ->
                        CompletableFuture.completedFuture(new FirstStartCheck.Answer(false, 0))));
    assertThat(startNode("n1", true).get()).isTrue();
    assertThat(startNode("n1", false).get()).isTrue();
    Files.move(directory.resolve("data-n1"), directory.resolve("lost"));
    assertThat(startNode("n1", false).get()).isFalse();

    assertThat(startNode("n2", true).get()).isTrue();
  }

  private static void assertWaits(CompletableFuture<Boolean> check) {
    assertThatThrownBy(() -> check.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  private CompletableFuture<Boolean> startNode(String nodeId, boolean createsMarker)
      throws IOException {
    FirstStartCheck check = createCheck(nodeId);
    checksByNode.put(nodeId, check);
    Path dataDirectory = Files.createDirectories(directory.resolve("data-" + nodeId));
    if (createsMarker) {
      new IdentityDirectory(directory.resolve(nodeId)).createFirstStartMarker();
    }
    return CompletableFuture.supplyAsync(
            () -> check.confirmFirstStart(dataDirectory), Thread::startVirtualThread)
        .orTimeout(60, TimeUnit.SECONDS);
  }

  private FirstStartCheck createCheck(String nodeId) throws IOException {
    NodeSpec self =
        cluster.initialNodes().stream()
            .filter(node -> node.id().equals(nodeId))
            .findFirst()
            .orElseThrow();
    return new FirstStartCheck(
        new IdentityDirectory(Files.createDirectories(directory.resolve(nodeId))),
        cluster,
        self,
        new DirectNetwork(nodeId));
  }

  @SuppressWarnings("unchecked")
  private final class DirectNetwork implements Network {
    private final String selfId;

    DirectNetwork(String selfId) {
      this.selfId = selfId;
    }

    @Override
    public <Q, R> void serve(
        Endpoint<Q, R> endpoint, EventLoop loop, Endpoint.Handler<Q, R> handler) {
      handlersByNode.put(selfId, (Endpoint.Handler<Object, Object>) handler);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String nodeId,
        Endpoint<Q, R> endpoint,
        Q request,
        long timeoutMillis,
        EventLoop replyLoop) {
      return replyLoop.submit(
          () -> {
            if (!handlersByNode.containsKey(nodeId)) {
              throw ServiceException.unavailable(nodeId + " is down");
            }
            return (R) handlersByNode.get(nodeId).handle(selfId, request).join();
          });
    }

    @Override
    public void addNode(NodeSpec node) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int getGeneration(String nodeId) {
      return 0;
    }
  }
}
