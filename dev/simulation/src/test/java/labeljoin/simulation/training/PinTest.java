package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import labeljoin.core.config.Role;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.workload.api.ModelManifest;
import org.junit.jupiter.api.Test;

class PinTest {
  /** It scores every payment 0.5. */
  static final ImportedModel CONSTANT_MODEL = createConstantModel(0);

  static ImportedModel createConstantModel(int logOdds) {
    return ImportedModel.compileFile(
        """
          tree
          objective=binary sigmoid:1
          feature_names=amount
          Tree=0
          num_leaves=1
          leaf_value=%d
          end of trees
          """
            .formatted(logOdds)
            .getBytes(StandardCharsets.UTF_8),
        new Schema(List.of(new Schema.Feature("amount", FeatureType.FLOAT32, false))));
  }

  @Test
  void aPinSurvivesFailoversAndARestartWhileRoundsGoOn() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    ModelManifest source = fixture.reader.getManifests(0).get(1);

    Manifest pinned = fixture.runAdminCommand(admin -> admin.pin(source.version()));
    assertThat(pinned.sha256()).isEqualTo(source.sha256());
    assertThat(pinned.notes()).containsEntry("pin_of", "2");
    assertThat(fixture.<Manifest>runAdminCommand(admin -> admin.pin(source.version())))
        .isEqualTo(pinned);

    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      machine.kill();
      assertTrainsWhileServing(fixture, pinned);
      fixture.cluster.start(machine.getId());
      fixture.simulator.runForMillis(3000);
    }
    fixture.simulator.getMachines().forEach(SimulatedMachine::losePower);
    fixture.getNodeIds(Role.SCORER).forEach(fixture.cluster::start);
    assertTrainsWhileServing(fixture, pinned);

    fixture.runAdminCommand(admin -> admin.unpin());
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    assertThat(fixture.getProgress().pinned()).isFalse();
    fixture.assertExactCounts(fixture.reader.getManifests(0).getLast());
    fixture.assertVersionRule();
  }

  @Test
  void anImportedFirstVersionOutlivesTheRetentionUntilItIsUnpinned() {
    TrainingFixture fixture =
        new TrainingFixture(
            2, 3, SteadyTraffic.CONFIG_YAML.replace("retention: 20d", "retention: 1d"));
    Manifest imported = fixture.runAdminCommand(admin -> admin.importModel(CONSTANT_MODEL));
    assertThat(imported.version()).isEqualTo(1);
    assertThat(imported.notes()).containsEntry("imported_from", "lightgbm");
    assertThat(fixture.<Manifest>runAdminCommand(admin -> admin.importModel(CONSTANT_MODEL)))
        .isEqualTo(imported);

    fixture.simulator.runForMillis(40_000);
    assertTrainsWhileServing(fixture, imported);
    assertThat(fixture.traffic.getScored().getLast().reply().score()).isEqualTo(0.5f);
    assertThat(fixture.reader.getArtifact(1)).isEqualTo(CONSTANT_MODEL.artifact());
    assertThatThrownBy(() -> fixture.runAdminCommand(admin -> admin.reproduce(1)))
        .hasMessageContaining("it was imported");

    fixture.runAdminCommand(admin -> admin.unpin());
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    assertThat(fixture.traffic.getScored().getLast().reply().score()).isLessThan(0.5f);

    Manifest pinned = fixture.runAdminCommand(admin -> admin.pin(1));
    assertThat(pinned.sha256()).isEqualTo(imported.sha256());
    assertTrainsWhileServing(fixture, pinned);
    fixture.assertVersionRule();
  }

  @Test
  void aResumeAfterARollbackKeepsThePin() {
    TrainingFixture fixture = new TrainingFixture(3, 3);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    assertTrainsWhileServing(
        fixture, fixture.runAdminCommand(admin -> admin.importModel(CONSTANT_MODEL)));

    Manifest rollback = fixture.runAdminCommand(admin -> admin.rollback(2));
    fixture.runAdminCommand(ModelAdmin::resume);
    assertTrainsWhileServing(fixture, rollback);
    fixture.assertVersionRule();
  }

  @Test
  void aRollbackDuringAFullDiskSurvivesALaterRestartOfTheScorersAlone() {
    TrainingFixture fixture = new TrainingFixture(1, 9);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    List<SimulatedMachine> scorers =
        fixture.getNodeIds(Role.SCORER).stream().map(fixture.simulator::getMachine).toList();
    scorers.forEach(scorer -> scorer.getDisk().setFull(true));
    Manifest rollback = fixture.runAdminCommand(admin -> admin.rollback(1));
    fixture.simulator.runForMillis(3000);
    scorers.forEach(scorer -> scorer.getDisk().setFull(false));
    fixture.simulator.runForMillis(6000);

    fixture.simulator.getMachines().forEach(SimulatedMachine::kill);
    fixture.getNodeIds(Role.SCORER).forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(3000);

    assertThat(scorers)
        .map(
            scorer ->
                fixture.cluster.getScorer(scorer.getId()).services().models().getNewest().number())
        .containsOnly(rollback.version());
  }

  static void assertTrainsWhileServing(TrainingFixture fixture, Manifest pinned) {
    fixture.simulator.runForMillis(5000);
    long cut = fixture.cluster.flush().number();
    fixture.waitForProgress(
        "cut " + cut + " is trained", progress -> progress.trainedCut() > cut, TIMEOUT_MILLIS);
    fixture.simulator.runForMillis(3000);
    assertThat(fixture.getProgress().pinned()).isTrue();
    assertThat(fixture.getProgress().modelVersion()).isEqualTo(pinned.version());
    assertThat(fixture.traffic.getScored().getLast().reply().modelVersion())
        .isEqualTo(pinned.version());
  }
}
