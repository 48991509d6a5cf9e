package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of aggregates that were deleted for lack of disk space delay no erasure. */
class EvictedCopyTest {
  private AggregateCluster fixture;

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 2"})
  void erasuresCompleteAndTheRebuiltCopiesOmitTheirPayments(long seed, int fullDiskCount) {
    fixture = new AggregateCluster(seed, 3);
    List.of("r0", "r1", "r2").forEach(this::scorePayment);
    fixture.applyCuts();
    List<SimulatedMachine> machines =
        fixture.simulator.getMachines().stream().limit(fullDiskCount).toList();
    for (SimulatedMachine machine : machines) {
      long minBytes = machine.getProcess().getLimits().join().minUsableBytes();
      SimulatedDisk disk = machine.getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + minBytes / 10 * 9);
    }
    fixture.cluster.waitForStatus(
        "each full disk has lost its copies",
        status ->
            status.health().waitReasons().stream()
                    .filter(reason -> reason.code() == WaitReason.Code.AGGREGATES_DISK_FULL)
                    .count()
                == fullDiskCount,
        TIMEOUT_MILLIS);

    erasePrediction("r0");
    erasePrediction("r1");

    machines.forEach(machine -> machine.getDisk().setCapacityBytes(Long.MAX_VALUE));
    fixture.waitUntilReplicated();
    scorePayment("r3");
    fixture.cluster.flush();
    assertThat(fixture.readAggregates("r3").getFirst()).containsEntry("card_count", 1.0);
  }

  private void scorePayment(String requestId) {
    var request =
        AggregateCluster.createRequest(
            requestId, fixture.simulator.getEventTime(), "m", "card", 1, 0);
    fixture.simulator.await(
        fixture.cluster.score(fixture.cluster.chooseScorer(), request, TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
  }

  private void erasePrediction(String requestId) {
    var selection = new ErasureProtocol.Selection(null, List.of(requestId));
    var jobId = new ErasureProtocol.JobId(callController(ErasureProtocol.START, selection).jobId());
    long deadlineMillis = fixture.simulator.getNowMillis() + 15_000;
    while (callController(ErasureProtocol.GET_STATUS, jobId).state()
        != ErasureProtocol.State.DONE) {
      assertThat(fixture.simulator.getNowMillis())
          .as("the erasure of %s is done", requestId)
          .isLessThan(deadlineMillis);
      fixture.simulator.runForMillis(200);
    }
  }

  private <Q, R> R callController(Endpoint<Q, R> endpoint, Q request) {
    return fixture.cluster.callUntilAvailable(
        scorer ->
            scorer
                .services()
                .state()
                .callController(endpoint, request, TIMEOUT_MILLIS, scorer.loop()));
  }
}
