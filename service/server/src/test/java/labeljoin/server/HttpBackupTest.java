package labeljoin.server;

import java.lang.reflect.Proxy;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.Network;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.node.backup.BackupProtocol;
import labeljoin.storage.FileRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpBackupTest {
  /** After a 503 the command asks another scorer. After a 404 it takes a new snapshot. */
  @ParameterizedTest
  @CsvSource({"true, false, 503", "false, false, 404", "true, true, 404"})
  void aFailedReadIsRetriableOnlyIfAnotherScorerMayReachTheOwner(
      boolean isOwnerUp, boolean isOwnerReachable, int expectedStatus) {
    try (FakeScorer scorer = new FakeScorer(createNetwork(isOwnerReachable))) {
      NodeSpec owner = new NodeSpec("owner", "b", List.of(Role.JOINER), "127.0.0.1", 1);
      scorer.state.setValue(
          StateKeys.MEMBERSHIP,
          new Membership(
              List.of(
                  new Membership.Member(scorer.self, true, false, 1),
                  new Membership.Member(owner, isOwnerUp, false, 1))));
      byte[] body =
          Codec.encode(
              new BackupProtocol.FileRead(
                  List.of("owner"), JoinBackup.DIRECTORY, FileRef.of("file", new byte[1]), 0));

      FakeScorer.send(
              scorer
                  .createRequest("/v1/admin/backup/file")
                  .POST(HttpRequest.BodyPublishers.ofByteArray(body)))
          .assertError(expectedStatus, "cannot read file from the nodes [owner]");
    }
  }

  /** Returns a mock on which every call fails, except a probe if {@code answersProbes}. */
  private static Network createNetwork(boolean answersProbes) {
    return (Network)
        Proxy.newProxyInstance(
            Network.class.getClassLoader(),
            new Class<?>[] {Network.class},
            (_, method, arguments) ->
                answersProbes
                        && method.getName().equals("call")
                        && AgentProtocol.PROBE.equals(arguments[1])
                    ? CompletableFuture.completedFuture(new AgentProtocol.Probe(0, 1))
                    : CompletableFuture.failedFuture(
                        ServiceException.unavailable("injected failure")));
  }
}
