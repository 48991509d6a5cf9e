package labeljoin.simulation.training;

import static labeljoin.simulation.training.PinTest.CONSTANT_MODEL;
import static labeljoin.simulation.training.PinTest.assertTrainsWhileServing;
import static labeljoin.simulation.training.PinTest.createConstantModel;
import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.control.admin.AdminService;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.model.Manifest;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.learning.trainer.protocol.CandidateReader.Summary;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.Test;

/** What an operator has set outlives the machines, the retention and a declared loss. */
class OperatorStateTest {
  @Test
  void pinsCandidatesDeclarationsAndTheProtocolVersionOutliveEveryMachineAndTheRetention() {
    TrainingFixture fixture =
        TrainingFixture.createUnfinalized(
            1, 3, SteadyTraffic.CONFIG_YAML.replace("retention: 20d", "retention: 1d"));
    Coverage coverage = new Coverage(false, List.of("large"));
    fixture.runAdminCommand(admin -> admin.declareCoverage("customer", coverage));
    Summary staged =
        fixture.runAdminCommand(admin -> admin.stageModel("own", createConstantModel(1)));
    Manifest pinned = fixture.runAdminCommand(admin -> admin.importModel(CONSTANT_MODEL));
    fixture.simulator.runForMillis(10_000);

    for (NodeSpec node : fixture.simulator.getCluster().initialNodes()) {
      fixture.simulator.getMachine(node.id()).kill();
      fixture.simulator.runForMillis(5000);
      var command = new AdminService.Replacement(node.id(), node.id() + "-new", null);
      fixture.cluster.callUntilAvailable(scorer -> scorer.admin().replaceNode(command));
      fixture.simulator.replaceMachine(node.createReplacement(command.host(), node.basePort()));
      fixture.cluster.start(node.id());
      fixture.simulator.runForMillis(10_000);
      fixture.cluster.waitForStatus(
          "the node is refilled",
          status -> status.health().underReplicatedCount() == 0,
          TIMEOUT_MILLIS);
    }

    assertTrainsWhileServing(fixture, pinned);
    assertThat(fixture.traffic.getScored().getLast().reply().score()).isEqualTo(0.5f);
    assertThat(fixture.runAdminCommand(ModelAdmin::readDeclarations))
        .isEqualTo(Declarations.NONE.withCoverage("customer", coverage));
    Manifest promoted =
        fixture.runAdminCommand(admin -> admin.loadCandidate("own").thenCompose(admin::promote));
    assertThat(promoted.sha256()).isEqualTo(staged.sha256());
    assertThat(fixture.cluster.getNode("n1").state().getProtocolVersion())
        .isEqualTo(ProtocolVersions.RELEASE_0_4);
  }

  @Test
  void theSourcesFactsOutliveADeclaredLoss() {
    TrainingFixture fixture = new TrainingFixture(2, 3);
    fixture.simulator.runForMillis(15_000);
    fixture.traffic.stopFeeds();
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().resizeSource(0, 3).thenApply(_ -> true));
    CutSummary earlierCut = fixture.cluster.flush();
    SourceStates expected = fixture.cluster.getNode("n1").state().get(StateKeys.SOURCES);

    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      machine.kill();
      machine.getDisk().wipe("join/");
    }
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.simulator.runForMillis(10_000);
    List<String> losses =
        fixture.cluster.callUntilAvailable(scorer -> scorer.admin().declareDataLost());

    assertThat(losses).isNotEmpty();
    assertThat(fixture.cluster.flush().watermarks()).isEqualTo(earlierCut.watermarks());
    assertThat(fixture.cluster.getNode("n1").state().get(StateKeys.SOURCES)).isEqualTo(expected);
  }
}
