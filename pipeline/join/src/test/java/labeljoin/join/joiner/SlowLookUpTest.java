package labeljoin.join.joiner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.join.query.QueryProtocol;
import labeljoin.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class SlowLookUpTest {
  /** The simulated transfer of {@link JoinReader#MAX_HISTORY_BYTES} at 20 Mbit/s. */
  private static final long TRANSFER_MILLIS = JoinReader.MAX_HISTORY_BYTES * 8L / 20_000;

  @Test
  void waitsForTheTransferOfALargeHistory() {
    JoinFixture cluster = new JoinFixture(1, 3);
    cluster.waitUntilSettled();
    for (String nodeId : cluster.listNodeIds(Role.JOINER)) {
      SimulatedProcess process = cluster.simulator.getMachine(nodeId).getProcess();
      EventLoop loop = process.createLoop(Loop.JOIN_LOOK_UP);
      process
          .getNetwork()
          .serve(
              QueryProtocol.LOOK_UP,
              loop,
              (_, _) -> {
                CompletableFuture<JoinReader.History> reply = new CompletableFuture<>();
                loop.scheduleMillis(
                    TRANSFER_MILLIS,
                    () -> reply.complete(new JoinReader.History(List.of(), List.of(), List.of())));
                return reply;
              });
    }

    CompletableFuture<JoinReader.History> history =
        cluster.client.lookUp("large", cluster.getJoinedCut(), JoinReader.MAX_HISTORY_BYTES);
    cluster.simulator.runUntil(history::isDone, JoinFixture.TIMEOUT_MILLIS);

    assertThat(history).isCompleted();
  }
}
