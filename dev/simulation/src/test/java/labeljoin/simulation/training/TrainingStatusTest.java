package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import labeljoin.control.AdminClient;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Role;
import labeljoin.node.api.Stages;
import labeljoin.simulation.SimulatedCluster;
import org.junit.jupiter.api.Test;

class TrainingStatusTest {
  private final TrainingFixture fixture = new TrainingFixture(1, 3);

  @Test
  void pinnedTrainingWaitsWhileEveryWindowLags() {
    fixture.waitForVersions(2, TrainingFixture.TIMEOUT_MILLIS);
    fixture.runAdminCommand(admin -> admin.pin(1));
    fixture.simulator.runForMillis(2000);
    assertThat(readTrainingState()).isEqualTo(Stages.State.RUNNING);

    fixture.traffic.stopFeeds();
    fixture.simulator.runForMillis(15_000);

    assertThat(readTrainingState()).isEqualTo(Stages.State.WAITING);
  }

  @Test
  void namesOnlyTheAddedPartitionsThatHoldBackAWindow() {
    fixture.simulator.runForMillis(3000);
    fixture.cluster.callUntilAvailable(
        scorer ->
            new AdminClient(scorer.services().context(), scorer.services().state())
                .resizeSource(0, 4));
    fixture.simulator.runForMillis(15_000);

    assertThat(WaitReason.formatTexts(fixture.cluster.readStatus().waitReasons()))
        .filteredOn(reason -> reason.startsWith("Source customer"))
        .map(reason -> reason.substring(0, reason.indexOf(" holds back")))
        .containsExactlyInAnyOrder("Source customer partition 2", "Source customer partition 3");
  }

  @Test
  void aDeclarationThatLosesNothingMarksNoManifest() {
    fixture.waitForVersions(2, TrainingFixture.TIMEOUT_MILLIS);

    assertThat(declareDataLost(fixture)).isEmpty();

    fixture.waitForVersions(3, TrainingFixture.TIMEOUT_MILLIS);
    assertThat(readNewestNotes(fixture)).doesNotContainKey("data_lost_until_cut");
  }

  @Test
  void everyManifestAfterADeclaredLossSaysThatItsCountsAreInexact() {
    TrainingFixture fixture = new TrainingFixture(1, 9);
    fixture.waitForVersions(2, TrainingFixture.TIMEOUT_MILLIS);
    assertThat(readNewestNotes(fixture)).doesNotContainKey("data_lost_until_cut");
    long cut = fixture.cluster.flush().number();

    fixture.simulator.runForMillis(20_000);
    List<String> joinerIds = fixture.getNodeIds(Role.JOINER);
    joinerIds.forEach(nodeId -> fixture.simulator.getMachine(nodeId).kill());
    joinerIds.forEach(
        nodeId -> fixture.simulator.getMachine(nodeId).getDisk().restoreSnapshot(Map.of()));
    joinerIds.forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(10_000);

    assertThat(declareDataLost(fixture)).isNotEmpty();

    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.simulator.runForMillis(5000);
    fixture.waitForVersions(3, TrainingFixture.TIMEOUT_MILLIS);
    assertThat(Long.parseLong(readNewestNotes(fixture).get("data_lost_until_cut")))
        .isGreaterThanOrEqualTo(cut);
  }

  private static List<String> declareDataLost(TrainingFixture fixture) {
    return fixture.cluster.callUntilAvailable(scorer -> scorer.admin().declareDataLost());
  }

  private static Map<String, String> readNewestNotes(TrainingFixture fixture) {
    return fixture
        .cluster
        .callUntilAvailable(
            scorer -> SimulatedCluster.readAll(scorer.services().models().readManifests(0)))
        .getLast()
        .notes();
  }

  private Stages.State readTrainingState() {
    return fixture
        .cluster
        .getScorer("n1")
        .status()
        .listStages(fixture.cluster.readStatus())
        .getLast()
        .state();
  }
}
