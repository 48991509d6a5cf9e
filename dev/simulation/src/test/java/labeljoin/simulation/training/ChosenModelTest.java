package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Schema;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.simulation.training.CommandCluster.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that publish a model, beside changes of what that model depends on. */
class ChosenModelTest {
  private final CommandCluster cluster = new CommandCluster();
  private final TrainingFixture fixture = cluster.fixture;
  private final ClusterState state = fixture.cluster.getNode("n1").state();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noCommandPublishesAModelThatReadsARetiredFeature(boolean isRetiredDuringCommand) {
    ImportedModel model = createSplitModel(0, state.getSchema());
    int version = fixture.<Manifest>runAdminCommand(admin -> admin.importModel(model)).version();
    fixture.runAdminCommand(admin -> admin.stageModel("split", model));
    assertThat(
            cluster.runCommand(
                (_, models) -> models.loadCandidate("m1").thenCompose(models::promote)))
        .isNull();

    Command retirement = (admin, _) -> admin.retireFeature("amount");

    for (Command command :
        List.<Command>of(
            (_, models) -> models.rollback(version),
            (_, models) -> models.pin(version),
            (_, models) -> models.importModel(model),
            (_, models) -> models.loadCandidate("split").thenCompose(models::promote))) {
      Map<String, Object> expected = cluster.readSettings();
      expected.put("feature amount", true);
      fixture
          .simulator
          .getNetwork()
          .setFilter(
              (_, _, endpoint, _) ->
                  endpoint.name().endsWith("confirm-staged")
                      && !state.getSchema().features().getFirst().retired());
      if (!isRetiredDuringCommand) {
        assertThat(cluster.runCommand(retirement)).isNull();
      }
      CompletableFuture<?> publication = cluster.startCommand(command, CommandGuard.NONE);
      fixture.simulator.runForMillis(300);
      assertThat(cluster.runCommand(retirement)).isNull();

      assertThat(cluster.awaitFailure(publication)).hasMessageContaining("retired feature amount");
      assertThat(cluster.readSettings()).isEqualTo(expected);
      assertThat(
              cluster.runCommand(
                  (admin, _) -> admin.addFeature(state.getSchema().features().getFirst())))
          .isNull();
    }
  }

  @Test
  void aDeclineRateThatIsSetDuringARollbackGetsTheThresholdOfItsModel() {
    Policy policy = new Policy(Policy.NO_THRESHOLD, 0.3, 0.05f, null);
    List<Integer> versions =
        List.of(-3, 0).stream()
            .map(
                logOdds ->
                    fixture
                        .<Manifest>runAdminCommand(
                            admin ->
                                admin.importModel(createSplitModel(logOdds, state.getSchema())))
                        .version())
            .toList();
    SplittableRandom random = new SplittableRandom(1);

    for (int attempt = 0; attempt < 24; attempt++) {
      int version = versions.get(attempt % 2);
      List<Command> commands =
          List.of((_, models) -> models.rollback(version), (_, models) -> models.setPolicy(policy));
      commands = random.nextBoolean() ? commands : commands.reversed();
      CompletableFuture<?> first = cluster.startCommand(commands.getFirst(), CommandGuard.NONE);
      fixture.simulator.runForMillis(random.nextInt(1 << random.nextInt(8)));
      assertThat(cluster.runCommand(commands.getLast())).isNull();
      fixture.simulator.await(first, TIMEOUT_MILLIS);
      fixture.simulator.runForMillis(1000);

      Manifest newest = state.get(ServingProtocol.SCHEDULE).getNewest().manifest();
      Policy expected = fixture.runAdminCommand(admin -> admin.addThreshold(policy));
      assertThat(expected.threshold()).isLessThan(1);
      assertThat(state.getSchema().policies().getNewest().resolvePolicy(newest.threshold()))
          .as("attempt %d", attempt)
          .isEqualTo(expected);
    }
  }

  /** It scores about 15% of the payments higher than the others. */
  private static ImportedModel createSplitModel(int logOdds, Schema schema) {
    return ImportedModel.compileFile(
        """
        tree
        objective=binary sigmoid:1
        feature_names=amount
        Tree=0
        num_leaves=2
        split_feature=0
        decision_type=2
        threshold=1
        left_child=-1
        right_child=-2
        leaf_value=%d %d
        end of trees
        """
            .formatted(logOdds, logOdds + 1)
            .getBytes(StandardCharsets.UTF_8),
        schema);
  }
}
