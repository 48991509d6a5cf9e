package labeljoin.control.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import labeljoin.control.cut.CutStore;
import labeljoin.control.membership.MemberRegistry;
import labeljoin.control.source.SourceProtocol;
import labeljoin.control.source.SourceRegistry;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ControllerModule;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.SchemaProtocol;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Times;
import labeljoin.core.format.Envelope;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the operator's commands on the controller. A reply follows the change's delivery. */
public final class AdminService {
  private static final Logger LOG = LoggerFactory.getLogger(AdminService.class);
  private static final String LOSSES_KEY = "control.declared-losses";

  /** Exists while a declaration may have discarded data that the modules have not accepted. */
  private static final String UNFINISHED_KEY = LOSSES_KEY + "-unfinished";

  private static final Envelope LOSSES_ENVELOPE = new Envelope("LJDL", 1);
  private static final int MAX_STORED_LOSS_COUNT = 1000;

  /** Names a node or a token. */
  public record Target(String name) {}

  /** Unless {@code immediate}, the feature is served until a model without it is. */
  public record Retirement(String name, boolean immediate) {}

  /** An entry of the configuration's {@code aggregates}, in YAML or JSON. */
  public record NewAggregate(String declaration) {}

  /** Sets the retention. */
  public record NewRetention(long lengthMillis) {}

  /** Starts or cancels a drain. */
  public record Drain(String nodeId, boolean draining) {}

  /**
   * Gives a node's id to another machine.
   *
   * @param basePort null keeps the node's ports
   * @param generation that of the machine to retire; if it is null, a repetition is recognized by
   *     its address
   */
  public record Replacement(
      String nodeId, String host, @Nullable Integer basePort, @Nullable Integer generation) {
    public Replacement(String nodeId, String host, @Nullable Integer basePort) {
      this(nodeId, host, basePort, null);
    }
  }

  /** The members whose generation is above 0. */
  public record ReplacedNodes(List<NodeSpec> nodes) {}

  /** A token, of which the cluster learns only the SHA-256. */
  public record NewToken(String hash, Tokens.Token token) {}

  /** A description of each loss. */
  public record Losses(List<String> descriptions) {}

  public static final Endpoint<Drain, Empty> DRAIN_NODE =
      new Endpoint<>("admin.drain-node", 1, Drain.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Target, Empty> REMOVE_NODE =
      new Endpoint<>("admin.remove-node", 1, Target.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Replacement, ReplacedNodes> REPLACE_NODE =
      new Endpoint<>(
          "admin.replace-node", 1, Replacement.class, ReplacedNodes.class, TrafficClass.CONTROL);
  public static final Endpoint<Schema.Feature, Empty> ADD_FEATURE =
      new Endpoint<>(
          "admin.add-feature", 1, Schema.Feature.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Retirement, Empty> RETIRE_FEATURE =
      new Endpoint<>(
          "admin.retire-feature", 1, Retirement.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<NewAggregate, Empty> ADD_AGGREGATE =
      new Endpoint<>(
          "admin.add-aggregate", 1, NewAggregate.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Retirement, Empty> RETIRE_AGGREGATE =
      new Endpoint<>(
          "admin.retire-aggregate", 1, Retirement.class, Empty.class, TrafficClass.CONTROL);

  public static final Endpoint<ConfigChange.NewSource, Empty> ADD_SOURCE =
      new Endpoint<>(
          "admin.add-source", 1, ConfigChange.NewSource.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Window, Empty> ADD_WINDOW =
      new Endpoint<>("admin.add-window", 1, Window.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<NewRetention, Empty> SET_RETENTION =
      new Endpoint<>(
          "admin.set-retention", 1, NewRetention.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, Integer> FINALIZE_UPGRADE =
      new Endpoint<>("admin.finalize-upgrade", 1, Empty.class, Integer.class, TrafficClass.CONTROL);
  public static final Endpoint<NewToken, Empty> ADD_TOKEN =
      new Endpoint<>("admin.add-token", 1, NewToken.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Target, Empty> REVOKE_TOKEN =
      new Endpoint<>("admin.revoke-token", 1, Target.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, Losses> DECLARE_DATA_LOST =
      new Endpoint<>("admin.declare-data-lost", 1, Empty.class, Losses.class, TrafficClass.CONTROL);

  private AdminService() {}

  /** Serves the commands. Every one of {@code modules} must have started. */
  public static void serveCommands(
      ControllerTerm term,
      ProtocolRegistry protocol,
      MemberRegistry members,
      SchemaRegistry schema,
      SourceRegistry sources,
      TokenRegistry tokens,
      CutStore cuts,
      List<ControllerModule> modules) {
    Function<CompletableFuture<?>, CompletableFuture<Empty>> deliver =
        change ->
            change
                .thenCompose(ignored -> members.awaitDelivery())
                .thenApply(ignored -> Empty.INSTANCE);
    TimedCommand.serveEndpoint(
        term,
        DRAIN_NODE,
        (guard, drain) ->
            deliver.apply(
                members.runCommand(
                    guard, () -> members.setDraining(drain.nodeId(), drain.draining()))));
    TimedCommand.serveEndpoint(
        term,
        REMOVE_NODE,
        (guard, node) ->
            deliver.apply(members.runCommand(guard, () -> members.removeNode(node.name()))));
    TimedCommand.serveEndpoint(
        term,
        REPLACE_NODE,
        (guard, node) ->
            members
                .runCommand(
                    guard,
                    () ->
                        members.replaceNode(
                            node.nodeId(), node.host(), node.basePort(), node.generation()))
                .thenCompose(
                    nodes -> members.awaitDelivery().thenApply(_ -> new ReplacedNodes(nodes))));
    TimedCommand.serveEndpoint(
        term,
        ADD_FEATURE,
        (guard, feature) ->
            deliver.apply(
                schema.addFeature(guard, feature.name(), feature.type(), feature.logOnly())));
    TimedCommand.serveEndpoint(
        term,
        RETIRE_FEATURE,
        (guard, feature) ->
            deliver.apply(schema.retireFeature(guard, feature.name(), feature.immediate())));
    TimedCommand.serveEndpoint(
        term,
        ADD_AGGREGATE,
        (guard, added) -> deliver.apply(schema.addAggregate(guard, added.declaration())));
    TimedCommand.serveEndpoint(
        term,
        RETIRE_AGGREGATE,
        (guard, retired) ->
            deliver.apply(schema.retireAggregate(guard, retired.name(), retired.immediate())));
    TimedCommand.serveEndpoint(
        term,
        SchemaProtocol.SET_POLICY,
        (guard, change) -> deliver.apply(schema.setPolicy(guard, change.policy())));
    TimedCommand.serveEndpoint(
        term, ADD_SOURCE, (guard, source) -> deliver.apply(schema.addSource(guard, source)));
    TimedCommand.serveEndpoint(
        term, ADD_WINDOW, (guard, window) -> deliver.apply(schema.addWindow(guard, window)));
    TimedCommand.serveEndpoint(
        term,
        SET_RETENTION,
        (guard, retention) ->
            deliver.apply(schema.setRetention(guard, retention.lengthMillis(), cuts)));
    TimedCommand.serveEndpoint(
        term,
        FINALIZE_UPGRADE,
        (guard, _) ->
            protocol
                .finalizeUpgrade(guard)
                .thenCompose(version -> members.awaitDelivery().thenApply(_ -> version)));
    term.serve(
        SchemaProtocol.FINISH_RETIREMENT,
        (_, request) -> deliver.apply(schema.finishRetirement(request.featureIndex())));
    term.serve(
        SchemaProtocol.SET_THRESHOLD,
        (_, request) ->
            deliver.apply(schema.setThreshold(request.policyNumber(), request.threshold())));
    TimedCommand.serveEndpoint(
        term,
        SourceProtocol.RESIZE,
        (_, resize) ->
            deliver.apply(sources.resizeSource(resize.sourceIndex(), resize.partitionCount())));
    TimedCommand.serveEndpoint(
        term, SourceProtocol.RESUME, (_, resume) -> deliver.apply(sources.resumeSource(resume)));
    TimedCommand.serveEndpoint(
        term, ADD_TOKEN, (_, added) -> deliver.apply(tokens.addToken(added.hash(), added.token())));
    TimedCommand.serveEndpoint(
        term, REVOKE_TOKEN, (_, token) -> deliver.apply(tokens.revokeToken(token.name())));
    // One call at a time, so that a repeated one lists what the first has declared.
    AtomicReference<CompletableFuture<Losses>> lastDeclaration =
        new AtomicReference<>(CompletableFuture.completedFuture(new Losses(List.of())));
    TimedCommand.serveEndpoint(
        term,
        DECLARE_DATA_LOST,
        (guard, _) -> {
          lastDeclaration.set(
              Objects.requireNonNull(lastDeclaration.get())
                  .handle((_, _) -> true)
                  .thenComposeAsync(
                      _ -> declareDataLost(term, guard, members, modules), term.getLoop()));
          return Objects.requireNonNull(lastDeclaration.get());
        });
  }

  /** Also returns the earlier losses, since the reply that listed them may have been lost. */
  private static CompletableFuture<Losses> declareDataLost(
      ControllerTerm term,
      CommandGuard guard,
      MemberRegistry members,
      List<ControllerModule> modules) {
    return term.read(LOSSES_KEY)
        .thenCompose(
            values -> {
              guard.checkConditions(term);
              byte[] value = values.get(LOSSES_KEY);
              List<String> earlier =
                  value == null
                      ? List.of()
                      : LOSSES_ENVELOPE.decode(value, Losses.class).descriptions();
              List<String> descriptions = new ArrayList<>(earlier);
              boolean wasInterrupted = values.containsKey(UNFINISHED_KEY);
              CompletableFuture<?> discarded =
                  discardData(term, members, modules, new ArrayList<>(earlier), descriptions);
              // One module may refuse after another has discarded data.
              return discarded
                  .handle((_, _) -> wasInterrupted || descriptions.size() > earlier.size())
                  .thenComposeAsync(
                      hasLoss -> finishDeclaration(term, modules, hasLoss), term.getLoop())
                  .thenCompose(_ -> discarded)
                  .thenApply(_ -> new Losses(descriptions));
            });
  }

  /** Adds each module's losses to {@code descriptions}. */
  private static CompletableFuture<?> discardData(
      ControllerTerm term,
      MemberRegistry members,
      List<ControllerModule> modules,
      List<String> stored,
      List<String> descriptions) {
    var _ = term.write(Map.of(UNFINISHED_KEY, LOSSES_ENVELOPE.encode(true)), Set.of());
    CompletableFuture<?> result = CompletableFuture.completedFuture(true);
    for (ControllerModule module : modules) {
      result =
          result
              .thenComposeAsync(
                  _ -> {
                    members.requireRunningNodesUp();
                    return module.declareDataLost();
                  },
                  term.getLoop())
              .thenComposeAsync(
                  losses -> {
                    losses.forEach(loss -> LOG.warn("declared lost: {}", loss));
                    descriptions.addAll(losses);
                    return storeLosses(term, stored, losses);
                  },
                  term.getLoop());
    }
    return result;
  }

  private static CompletableFuture<?> finishDeclaration(
      ControllerTerm term, List<ControllerModule> modules, boolean hasLoss) {
    CompletableFuture<?> accepted =
        CompletableFuture.allOf(
            modules.stream()
                .filter(_ -> hasLoss)
                .map(ControllerModule::acceptDataLoss)
                .toArray(CompletableFuture<?>[]::new));
    return accepted.thenComposeAsync(
        _ -> term.write(Map.of(), Set.of(UNFINISHED_KEY)), term.getLoop());
  }

  /** Appends {@code losses} to {@code stored}, and commits the newest of those. */
  private static CompletableFuture<?> storeLosses(
      ControllerTerm term, List<String> stored, List<String> losses) {
    if (losses.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    String suffix = " (declared earlier, at " + Times.formatTime(term.getEventTime()) + ")";
    losses.forEach(loss -> stored.add(loss + suffix));
    Losses newest =
        new Losses(
            stored.subList(Math.max(0, stored.size() - MAX_STORED_LOSS_COUNT), stored.size()));
    return term.write(Map.of(LOSSES_KEY, LOSSES_ENVELOPE.encode(newest)), Set.of());
  }
}
