package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.control.AdminClient;
import labeljoin.control.election.Election;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Policy;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.node.NodeServices;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;

/**
 * An idle cluster with tokens, in a state that lets every command run. It has three versions, a
 * policy and two staged candidates. Node n4 is drained, and n5 can be. The controller is n1, which
 * no command replaces.
 */
final class CommandCluster {
  static final String CALLER_HASH = "b".repeat(64);

  /** Sends one of the operator's commands. */
  interface Command {
    CompletableFuture<?> send(AdminClient admin, ModelAdmin models);
  }

  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          SteadyTraffic.CONFIG_YAML.replace(
              "features: [{name: amount, type: float32}]",
              """
              features: [{name: amount, type: float32}, {name: age, type: int64}]
              aggregates: [{name: count_1h, key: merchant_id, function: count, window: 1h}]
              """));

  final TrainingFixture fixture;
  final Simulator simulator;

  CommandCluster() {
    List<NodeSpec> nodes = new ArrayList<>(TestClusters.createSpec(3).initialNodes());
    nodes.add(new NodeSpec("n4", "a", List.of(Role.TRAINER), "127.0.0.1", 8000));
    nodes.add(new NodeSpec("n5", "b", List.of(Role.TRAINER), "127.0.0.1", 8010));
    ClusterSpec spec = TestClusters.createSpec(3, CONFIG);
    fixture =
        new TrainingFixture(
            1,
            new ClusterSpec(
                spec.clusterId(),
                spec.idHashKey(),
                spec.clockAnchorWallMillis(),
                CONFIG,
                nodes,
                Map.of(
                    "a".repeat(64),
                    List.of("admin"),
                    CALLER_HASH,
                    List.of("model"),
                    "c".repeat(64),
                    List.of("read")),
                spec.configYaml(),
                null));
    simulator = fixture.simulator;
    fixture.cluster.callUntilAvailable(scorer -> scorer.admin().drainNode("n4"));
    moveController("n1");
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    fixture.traffic.stopPayments();
    fixture.traffic.stopFeeds();
    for (int logOdds : List.of(1, 2)) {
      fixture.runAdminCommand(
          admin -> admin.stageModel("m" + logOdds, PinTest.createConstantModel(logOdds)));
    }
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().setPolicy(new Policy(0.9f, 0, 0.05f, null)));
  }

  /** Returns once {@code nodeId} has taken over, unless it is the controller already. */
  void moveController(String nodeId) {
    while (!isController(nodeId)) {
      for (String otherId : List.of("n1", "n2", "n3")) {
        if (isController(otherId)) {
          SimulatedProcess process = simulator.getMachine(otherId).getProcess();
          var _ =
              process
                  .getNetwork()
                  .call(
                      nodeId,
                      Election.TAKE_OVER,
                      Endpoint.Empty.INSTANCE,
                      1000,
                      process.createLoop("test"));
        }
      }
      simulator.runForMillis(1000);
    }
  }

  private boolean isController(String nodeId) {
    return simulator.getMachine(nodeId).getProcess().getMetrics().getValue("controller_epoch") > 0;
  }

  /** Returns a guard whose deadline is {@code wallMillis} from now. */
  CommandGuard createGuard(long wallMillis) {
    return new CommandGuard(
        simulator.getEventTime() + (long) (wallMillis * CONFIG.clockSpeed()), CALLER_HASH);
  }

  CompletableFuture<?> startCommand(Command command, CommandGuard guard) {
    return startCommand(command, guard, getServices().state());
  }

  /** Sends the messages that a scorer sends before {@code upgrade finalize}. */
  CompletableFuture<?> startInEarlierForm(Command command, CommandGuard guard) {
    ClusterState state = getServices().state();
    return startCommand(
        command,
        guard,
        (ClusterState)
            Proxy.newProxyInstance(
                ClusterState.class.getClassLoader(),
                new Class<?>[] {ClusterState.class},
                (_, method, arguments) ->
                    method.getName().equals("getProtocolVersion")
                        ? ProtocolVersions.RELEASE_0_4
                        : method.invoke(state, arguments)));
  }

  private CompletableFuture<?> startCommand(
      Command command, CommandGuard guard, ClusterState state) {
    NodeServices services = getServices();
    return fixture.cluster.call(
        "n1",
        TIMEOUT_MILLIS,
        _ ->
            command
                .send(
                    new AdminClient(services.context(), state).withGuard(guard),
                    new ModelAdmin(
                            services.context(),
                            state,
                            services.cuts(),
                            services.join(),
                            services.archive())
                        .withGuard(guard))
                .thenApply(_ -> true));
  }

  /** Returns the command's failure, or null. */
  ServiceException awaitFailure(CompletableFuture<?> command) {
    try {
      simulator.await(command, TIMEOUT_MILLIS + 1);
      return null;
    } catch (ServiceException failure) {
      return failure;
    }
  }

  ServiceException runCommand(Command command) {
    return awaitFailure(startCommand(command, createGuard(10_000)));
  }

  /** Returns what the commands set, without the times at which they did. */
  Map<String, Object> readSettings() {
    simulator.runForMillis(1000);
    ClusterState state = getServices().state();
    Map<String, Object> settings = new TreeMap<>();
    for (Membership.Member member : state.getMembership().members()) {
      settings.put("node " + member.spec().id(), List.of(member.spec(), member.draining()));
    }
    state
        .getSchema()
        .features()
        .forEach(
            feature ->
                settings.put("feature " + feature.name(), feature.retired() || feature.retiring()));
    PipelineConfig config = state.getConfig(getServices().context());
    settings.put("sources", config.labelSources().stream().map(source -> source.name()).toList());
    settings.put("windows", config.windows().stream().map(window -> window.name()).toList());
    settings.put("retention", config.retentionMillis());
    settings.put(
        "partitions", SourceStates.getCurrent(state, config).getSource(0).getPartitionCount());
    Policy policy = state.getSchema().policies().getNewest().policy();
    settings.put(
        "policy",
        policy == null
            ? "none"
            : policy.hasDeclineRate() ? "rate" : "threshold " + policy.threshold());
    state
        .get(StateKeys.TOKENS)
        .tokensByHash()
        .values()
        .forEach(token -> settings.put("token " + token.name(), token));
    settings.put("paused", fixture.getProgress().paused());
    settings.put("pinned", fixture.getProgress().pinned());
    Manifest newest = state.get(ServingProtocol.SCHEDULE).getNewest().manifest();
    // What a round learns depends on its time.
    boolean isChosen =
        Stream.of("rollback_of", "pin_of", "imported_from").anyMatch(newest.notes()::containsKey);
    settings.put("model", isChosen ? newest.sha256() : "learned");
    settings.put("declarations", fixture.runAdminCommand(ModelAdmin::readDeclarations));
    fixture.runAdminCommand(ModelAdmin::listCandidates).stream()
        .filter(candidate -> !candidate.name().equals("learner"))
        .forEach(candidate -> settings.put("candidate " + candidate.name(), candidate.sha256()));
    settings.put(
        "cold storage",
        Objects.toString(
            fixture
                .cluster
                .callUntilAvailable(
                    scorer ->
                        state.callController(
                            ColdStorageProtocol.GET_STATUS,
                            Endpoint.Empty.INSTANCE,
                            2000,
                            scorer.loop()))
                .settings()));
    settings.put(
        "has erasure",
        simulator.getMetadata().getEntries().keySet().stream()
            .anyMatch(key -> key.startsWith("erasure.job.")));
    settings.put(
        "disk confirmed",
        Objects.toString(fixture.cluster.getNode("n5").state().get(StateKeys.DISK_CONFIRMED)));
    return settings;
  }

  private NodeServices getServices() {
    return fixture.cluster.getScorer("n1").services();
  }
}
