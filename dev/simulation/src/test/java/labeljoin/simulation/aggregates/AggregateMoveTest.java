package labeljoin.simulation.aggregates;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementProtocol;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.cluster.AggregateStatus;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedNetwork;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slots follow the scorers, and no value is wrong or missing while they move. */
class AggregateMoveTest {
  private AggregateCluster fixture;
  private Simulator simulator;
  private AggregateTraffic traffic;
  private List<SimulatedMachine> scorers;

  @Test
  void everyScorerIsReplaced() {
    startCluster(1);
    for (SimulatedMachine scorer : scorers) {
      fixture.addScorer("new-" + scorer.getId(), scorer.getSpec().zone());
      fixture.removeScorer(scorer.getId());
    }
    fixture.waitUntilReplicated();
    simulator.getMachine("new-" + scorers.getFirst().getId()).kill();
    simulator.runForMillis(3000);
    fixture.cluster.start("new-" + scorers.getFirst().getId());

    assertThat(traffic.checkRecords()).isEmpty();
    AggregateStatus status = fixture.getAggregateStatus();
    assertThat(status.missingShare()).isZero();
    assertThat(status.copies())
        .hasSize(3)
        .allMatch(copy -> copy.nodeId().startsWith("new-"))
        .allMatch(copy -> copy.state() == AggregateStatus.State.IN_SYNC);
  }

  /** What release 0.4.0 stored besides the rows of a shard. */
  private record LegacyProgress(
      long appliedCut, long targetCut, long targetTime, long minRequestTime) {}

  /** One copy is of release 0.4.0, so the first move follows its restart. */
  @Test
  void aSlotWithAnOutdatedCopyIsReplacedOnce() {
    startCluster(3);
    simulator.runForMillis(35_000);
    assertThat(fixture.getAggregateStatus().copies()).allMatch(copy -> copy.slot().equals("0-0"));
    SimulatedMachine scorer = scorers.getFirst();
    scorer.kill();
    Map<String, byte[]> files = new TreeMap<>(scorer.getDisk().takeSnapshot());
    files.replaceAll(
        (path, content) ->
            path.matches("aggregates/.*/manifest") ? downgradeManifest(content) : content);
    scorer.getDisk().restoreSnapshot(files);
    fixture.cluster.start(scorer.getId());

    fixture.waitForPlacement(placement -> placement.epoch() == 3 && placement.next() == null);
    simulator.runForMillis(3000);

    assertThat(traffic.checkRecords()).isEmpty();
    assertThat(fixture.getAggregateStatus().copies())
        .hasSize(3)
        .allMatch(copy -> copy.slot().equals("1-0"));
  }

  private static byte[] downgradeManifest(byte[] content) {
    Envelope manifestEnvelope = new Envelope("LJAM", 1);
    Envelope progressEnvelope = new Envelope("LJAG", 1);
    ObjectNode manifest = manifestEnvelope.decode(content, ObjectNode.class);
    byte[] metadata = ((BinaryNode) manifest.get("metadata")).binaryValue();
    manifest.put(
        "metadata",
        progressEnvelope.encode(progressEnvelope.decode(metadata, LegacyProgress.class)));
    return manifestEnvelope.encode(manifest);
  }

  @Test
  void anAddedScorerTakesItsShareAndTheOldStoresAreDeleted() {
    startCluster(2);
    fixture.addScorer("added", "a");
    fixture.waitForPlacement(placement -> placement.serving().slots().size() == 2);

    assertThat(traffic.checkRecords()).isEmpty();
    assertThat(fixture.getAggregateStatus().copies())
        .filteredOn(copy -> copy.nodeId().equals("added"))
        .extracting(AggregateStatus.Copy::keyShare)
        .containsExactly(0.5);
    for (SimulatedMachine scorer : scorers) {
      assertThat(scorer.getDisk().listPaths()).noneMatch(path -> path.startsWith("aggregates/0-"));
    }
  }

  @Test
  void theSlotsOfAScorerThatStaysDownGoToAnotherOfItsZone() {
    startCluster(3);
    SimulatedMachine lost = scorers.getFirst();
    fixture.addScorer("added", lost.getSpec().zone());
    fixture.waitForPlacement(placement -> placement.serving().slots().size() == 2);
    lost.kill();
    fixture.waitForPlacement(placement -> placement.serving().listSlots("added").size() == 2);
    scorers.getLast().kill();
    simulator.runForMillis(3000);
    fixture.cluster.start(scorers.getLast().getId());
    fixture.cluster.start(lost.getId());

    assertThat(traffic.checkRecords()).isEmpty();
  }

  /** The joiners are down from the switch on, so no cut repairs a row that the move has lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScorerWithoutTheControllerFollowsTheMove(boolean hasCopy) {
    startCluster(4);
    SimulatedMachine isolated = hasCopy ? scorers.getLast() : fixture.addScorer("drained", "c");
    if (!hasCopy) {
      fixture.drainScorer("drained");
      simulator.runForMillis(3000);
    }
    for (SimulatedMachine coordinator : listMachines(Role.COORDINATOR)) {
      simulator.getNetwork().block(isolated.getId(), coordinator.getId());
      simulator.getNetwork().block(coordinator.getId(), isolated.getId());
    }
    simulator
        .getNetwork()
        .setFilter(
            (senderId, _, endpoint, _) ->
                senderId.equals(isolated.getId())
                    && endpoint.equals(AgentProtocol.FETCH_STATE_ENTRIES));
    fixture.addScorer("added", "a");
    fixture.waitForPlacement(placement -> placement.serving().slots().size() == 2);
    List<SimulatedMachine> joiners = listMachines(Role.JOINER);
    joiners.forEach(SimulatedMachine::kill);
    simulator.runForMillis(4000);
    assertThat(
            fixture.cluster.getScorer(isolated.getId()).services().state().get(Placement.STATE_KEY))
        .matches(known -> known == null || known.serving().slots().size() == 1);
    simulator.getNetwork().heal();
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    joiners.forEach(machine -> fixture.cluster.start(machine.getId()));

    assertThat(traffic.checkRecords()).isEmpty();
  }

  /** The new copies are in sync, but only a cut can give them the payments of the last 3 s. */
  @Test
  void theNewCopiesServeOnlyOnceTheyHaveWhatTheOldOnesAloneStored() {
    startCluster(6);
    fixture.addScorer("added", "a");
    fixture.waitForPlacement(placement -> placement.next() != null);
    SimulatedNetwork network = simulator.getNetwork();
    network.setFilter((_, _, endpoint, _) -> endpoint.equals(PlacementProtocol.POLL));
    simulator.runForMillis(6000);
    network.setFilter(
        (_, _, endpoint, _) ->
            endpoint.equals(PlacementProtocol.POLL) || endpoint.name().equals("join.scan"));
    simulator.runForMillis(3000);
    network.setFilter((_, _, endpoint, _) -> endpoint.name().equals("join.scan"));
    fixture.waitForPlacement(Placement::writesNext);
    simulator.runForMillis(8000);
    network.setFilter((_, _, _, _) -> false);
    fixture.waitForPlacement(placement -> placement.next() == null);

    assertThat(traffic.checkRecords()).isEmpty();
  }

  @Test
  void noValueIsMissingIfTheControllerAndAZoneAreLostWhileBothLayoutsAreWritten() {
    startCluster(5);
    fixture.addScorer("added", "a");
    fixture.waitForPlacement(Placement::writesNext);
    List<SimulatedMachine> lost =
        simulator.getMachines().stream()
            .filter(
                machine ->
                    machine.getSpec().zone().equals("b")
                        || machine.getSpec().hasRole(Role.COORDINATOR))
            .toList();
    lost.forEach(SimulatedMachine::kill);
    simulator.runForMillis(8000);
    lost.forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.waitForPlacement(placement -> placement.serving().slots().size() == 2);

    assertThat(traffic.checkRecords()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("labeljoin.simulation.aggregates.AggregateFaultTest#listFewSeeds")
  void noValueIsWrongUnderFaultsInEachStepOfAMove(long seed) {
    startCluster(seed);
    SplittableRandom random = simulator.getRandom();
    fixture.addScorer("added", "a");
    fixture.drainScorer(scorers.getFirst().getId());
    List<Predicate<Placement>> steps =
        List.of(
            placement -> placement.epoch() > 0,
            placement -> placement.writesNext() || placement.minCut() > 0,
            placement -> placement.minCut() > 0);
    for (Predicate<Placement> step : steps) {
      fixture.waitForPlacement(step);
      for (int count = 0; count < 3; count++) {
        fixture.injectFault(listMachines(Role.SCORER));
        simulator.runForMillis(random.nextInt(1500));
      }
      simulator.runForMillis(6000);
      simulator.getNetwork().heal();
      simulator.getNetwork().setFaults(0, 0, 0, 0);
    }
    traffic.settle();
    long settledMillis = simulator.getNowMillis();
    simulator.runForMillis(2000);

    assertThat(traffic.checkRecords()).allMatch(sentMillis -> sentMillis < settledMillis);
  }

  private void startCluster(long seed) {
    fixture = new AggregateCluster(seed, 9);
    simulator = fixture.simulator;
    traffic = new AggregateTraffic(fixture);
    scorers = listMachines(Role.SCORER);
    simulator.runForMillis(3000);
  }

  private List<SimulatedMachine> listMachines(Role role) {
    return simulator.getMachines().stream()
        .filter(machine -> machine.getSpec().hasRole(role))
        .toList();
  }
}
