package labeljoin.simulation.training;

import static labeljoin.simulation.training.PinTest.CONSTANT_MODEL;
import static labeljoin.simulation.training.PinTest.assertTrainsWhileServing;
import static labeljoin.simulation.training.PinTest.createConstantModel;
import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.config.Role;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.Model;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.learning.trainer.protocol.CandidateReader.Summary;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.Test;

class CandidateTest {
  @Test
  void aStagedModelOutlivesAPowerLossAndTheRetentionAndIsPinnedByItsPromotion() {
    TrainingFixture fixture =
        new TrainingFixture(
            1, 3, SteadyTraffic.CONFIG_YAML.replace("retention: 20d", "retention: 1d"));
    Summary staged = fixture.runAdminCommand(admin -> admin.stageModel("own", CONSTANT_MODEL));
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    fixture.simulator.getMachines().forEach(SimulatedMachine::losePower);
    fixture.getNodeIds(Role.SCORER).forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(40_000);
    assertThat(fixture.reader.getManifests(0).getFirst().version()).isGreaterThan(2);
    assertThat(fixture.traffic.getScored()).noneMatch(scored -> scored.reply().score() == 0.5f);
    assertThat(listCandidates(fixture)).map(Summary::name).containsExactly("learner", "own");

    Manifest promoted = promoteCandidate(fixture, "own");
    assertThat(promoted.sha256()).isEqualTo(staged.sha256());
    assertThat(promoteCandidate(fixture, "own")).isEqualTo(promoted);
    fixture.runAdminCommand(admin -> admin.deleteCandidate("own"));
    assertTrainsWhileServing(fixture, promoted);
    assertThat(fixture.traffic.getScored().getLast().reply().score()).isEqualTo(0.5f);
    assertThatThrownBy(() -> promoteCandidate(fixture, "own")).hasMessageContaining("no candidate");
  }

  @Test
  void theLearnersCandidateAdvancesDuringAPinAndItsPromotionEndsThePin() {
    TrainingFixture fixture = new TrainingFixture(2, 3);
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    Manifest pinned = fixture.runAdminCommand(admin -> admin.importModel(CONSTANT_MODEL));
    Summary copy =
        fixture.runAdminCommand(
            admin ->
                admin
                    .loadCandidate("learner")
                    .thenCompose(learner -> admin.stageCopy("older", learner)));
    long firstCut = copy.cut();
    fixture.simulator.getMachine(fixture.getProgress().trainerNodeId()).kill();
    assertTrainsWhileServing(fixture, pinned);
    assertThat(listCandidates(fixture).getFirst().cut()).isGreaterThan(firstCut);

    Manifest promoted = promoteCandidate(fixture, "learner");
    assertThat(promoted.version()).isEqualTo(pinned.version() + 1);
    assertThat(promoted.cut()).isGreaterThan(firstCut);
    fixture.assertExactCounts(fixture.reader.getManifests(pinned.version()).getFirst());
    fixture.assertReproducible(promoted.version());
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    assertThat(fixture.getProgress().pinned()).isFalse();

    Manifest promotedCopy = promoteCandidate(fixture, "older");
    assertThat(promotedCopy.sha256()).isEqualTo(copy.sha256());
    assertTrainsWhileServing(fixture, promotedCopy);
    fixture.assertVersionRule();
  }

  @Test
  void concurrentCommandsKeepEveryCandidateUpToTheLimitAndReplacedFilesAreDeleted() {
    TrainingFixture fixture = new TrainingFixture(3, 3);
    fixture.waitForVersions(1, TIMEOUT_MILLIS);
    List<CompletableFuture<Summary>> commands =
        IntStream.range(0, 16)
            .mapToObj(
                index ->
                    fixture.startAdminCommand(
                        admin -> admin.stageModel("m" + index, createConstantModel(index))))
            .toList();
    commands.forEach(command -> fixture.simulator.await(command, TIMEOUT_MILLIS));
    assertThat(listCandidates(fixture))
        .containsAll(commands.stream().map(CompletableFuture::resultNow).toList());
    assertThatThrownBy(
            () -> fixture.runAdminCommand(admin -> admin.stageModel("more", CONSTANT_MODEL)))
        .hasMessageContaining("16 candidates are staged");

    Summary replacement =
        fixture.runAdminCommand(admin -> admin.stageModel("m1", createConstantModel(-1)));
    for (int index : IntStream.range(0, 16).filter(index -> index != 1).toArray()) {
      fixture.runAdminCommand(admin -> admin.deleteCandidate("m" + index));
    }
    fixture.simulator.runForMillis(3000);
    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      assertThat(machine.getDisk().listPaths())
          .filteredOn(path -> path.contains("candidate-"))
          .singleElement()
          .asString()
          .contains(replacement.sha256());
    }
    assertThat(promoteCandidate(fixture, "m1").sha256()).isEqualTo(replacement.sha256());
  }

  @Test
  void anImportedModelThatReadsMerchantFeaturesFollowsTheLearnersTables() {
    ImportedModel model =
        ImportedModel.compileFile(
            """
            tree
            objective=binary sigmoid:1
            feature_names=merchant_volume
            Tree=0
            num_leaves=2
            split_feature=0
            decision_type=2
            threshold=0.5
            left_child=-1
            right_child=-2
            leaf_value=-9 0
            end of trees
            """
                .getBytes(StandardCharsets.UTF_8),
            new Schema(List.of()));
    TrainingFixture fixture = new TrainingFixture(4, 3);
    Manifest first = fixture.runAdminCommand(admin -> admin.importModel(model));
    assertThat(first.cut()).isZero();

    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    fixture.simulator.runForMillis(3000);
    assertThat(fixture.reader.getManifests(0))
        .allMatch(manifest -> manifest.sha256().equals(first.sha256()));
    assertThat(fixture.traffic.getScored().getLast().reply().score()).isEqualTo(0.5f);
    assertThat(fixture.cluster.getNode("n1").scorer().models().getResidentNodeCount())
        .isEqualTo(model.loadModel().getNodeCount());

    assertTrainsWhileServing(
        fixture, fixture.runAdminCommand(admin -> admin.importModel(CONSTANT_MODEL)));
    Model reviewed = fixture.runAdminCommand(admin -> admin.addLearnerTables(model.loadModel()));
    PredictionRecord record = new PredictionRecord(new Schema(List.of()));
    reviewed.deriveFeatures(record);
    assertThat(DerivedFeatures.areMissing(record)).isFalse();
    assertThat(fixture.<Manifest>runAdminCommand(admin -> admin.importModel(model)).cut())
        .isPositive();
    fixture.assertVersionRule();
  }

  private static List<Summary> listCandidates(TrainingFixture fixture) {
    return fixture.runAdminCommand(ModelAdmin::listCandidates);
  }

  private static Manifest promoteCandidate(TrainingFixture fixture, String name) {
    return fixture.runAdminCommand(admin -> admin.loadCandidate(name).thenCompose(admin::promote));
  }
}
