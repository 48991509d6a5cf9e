package labeljoin.cli.deployment;

import static labeljoin.cli.deployment.Deployment.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.api.ApiCaller;
import org.junit.jupiter.api.Test;

/** Every data directory goes back to an older copy, and {@code recover-copy} marks it. */
class RecoveredCopyTest extends RollbackFixture {
  @Test
  void aCopyThatWasStartedWithItsPositionsIsRecoveredAfterADeclaredLoss() throws Exception {
    List<String> requestIds = new ArrayList<>(scorePayments("copied"));
    stopNodes(NODE_IDS);
    saveCopies(NODE_IDS, "data");
    startNodes(NODE_IDS);
    commitPayment("lost");
    stopNodes(NODE_IDS);
    restoreCopies(NODE_IDS, "data");
    startNodes(NODE_IDS);
    requestIds.addAll(scorePayments("waiting"));
    stopNodes(NODE_IDS);

    recoverCopies();
    startNodes(NODE_IDS);
    declareDataLost();

    for (String requestId : requestIds) {
      assertThat(admin.get("/v1/predictions/" + requestId).get("records")).hasSize(1);
    }
  }

  @Test
  void aCopyRefusesARevokedTokenThroughRestarts() throws Exception {
    revokeTokenAfterCopy();
    restoreCopies(NODE_IDS, "data");
    recoverCopies();
    ApiCaller revoked = deployment.createCaller(deployment.readToken("read"), List.of("n1"));
    // The copy's epoch must pass that of the revocation.
    for (int round = 0; round < 8; round++) {
      startNodes(NODE_IDS);
      commitPayment("new-" + round);
      assertThat(revoked.send("/v1/status?allow_stale=true", null).statusCode()).isEqualTo(401);
      stopNodes(NODE_IDS);
    }
  }

  private void recoverCopies() {
    for (String nodeId : NODE_IDS) {
      CommandRunner.runCommand(
          List.of(
              "recover-copy",
              "--identity=" + deployment.getIdentityDirectory(nodeId),
              "--data-dir=" + deployment.getDataDirectory(nodeId)));
    }
  }
}
