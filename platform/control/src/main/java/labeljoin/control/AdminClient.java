package labeljoin.control;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.admin.AdminService;
import labeljoin.control.admin.AdminService.Drain;
import labeljoin.control.admin.AdminService.Losses;
import labeljoin.control.admin.AdminService.Target;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.cut.CutService;
import labeljoin.control.source.SourceProtocol;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.SchemaProtocol;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends the operator's commands to the controller, from any node. Thread-safe. Futures fail with a
 * {@link ServiceException}; after {@code UNAVAILABLE} a command may be sent again.
 */
public final class AdminClient {
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final long NODE_TIMEOUT_MILLIS = 3000;

  private final Network network;
  private final ClusterState state;
  private final EventLoop loop;
  private final CommandGuard guard;

  public AdminClient(NodeContext context, ClusterState state) {
    this(context.getNetwork(), state, context.createLoop(Loop.ADMIN), CommandGuard.NONE);
  }

  private AdminClient(Network network, ClusterState state, EventLoop loop, CommandGuard guard) {
    this.network = network;
    this.state = state;
    this.loop = loop;
    this.guard = guard;
  }

  /** Returns a client whose commands change nothing unless {@code newGuard} allows it. */
  public AdminClient withGuard(CommandGuard newGuard) {
    return new AdminClient(network, state, loop, newGuard);
  }

  /** Makes a node hand over its work and data. */
  public CompletableFuture<?> drainNode(String nodeId) {
    return sendCommand(AdminService.DRAIN_NODE, new Drain(nodeId, true));
  }

  public CompletableFuture<?> cancelDrain(String nodeId) {
    return sendCommand(AdminService.DRAIN_NODE, new Drain(nodeId, false));
  }

  /** Permanently removes a node. Fails with {@code CONFLICT} until its drain has finished. */
  public CompletableFuture<?> removeNode(String nodeId) {
    return sendCommand(AdminService.REMOVE_NODE, new Target(nodeId));
  }

  /** Gives a node's id to another machine, and returns every node that was ever replaced. */
  public CompletableFuture<List<NodeSpec>> replaceNode(AdminService.Replacement replacement) {
    if (replacement.generation() != null && !isUpgradeFinalized()) {
      return CompletableFuture.failedFuture(
          new ServiceException(
              ErrorCode.CONFLICT,
              "generation needs `labeljoin upgrade finalize`; until then, choose another host or base_port, or start the new machine with the existing identity"));
    }
    return sendCommand(AdminService.REPLACE_NODE, replacement)
        .thenApply(AdminService.ReplacedNodes::nodes);
  }

  /** Tells a node that its disks have not gone back since it last ran. It needs no controller. */
  public CompletableFuture<?> confirmDisk(String nodeId) {
    if (state.getMembership().findMember(nodeId).isEmpty()) {
      return CompletableFuture.failedFuture(
          new ServiceException(ErrorCode.NOT_FOUND, "node " + nodeId + " is not a member"));
    }
    return isUpgradeFinalized()
        ? network.call(
            nodeId,
            TimedCommand.wrapEndpoint(AgentProtocol.CONFIRM_DISK),
            TimedCommand.create(guard, Empty.INSTANCE),
            NODE_TIMEOUT_MILLIS,
            loop)
        : network.call(
            nodeId, AgentProtocol.CONFIRM_DISK, Empty.INSTANCE, NODE_TIMEOUT_MILLIS, loop);
  }

  private boolean isUpgradeFinalized() {
    return state.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
  }

  /** Turns on the formats of the release that every node runs, and returns its protocol version. */
  public CompletableFuture<Integer> finalizeUpgrade() {
    return sendCommand(AdminService.FINALIZE_UPGRADE, Empty.INSTANCE);
  }

  /** Discards the data that has no reachable copy, and returns a description of each loss. */
  public CompletableFuture<List<String>> declareDataLost() {
    return sendCommand(AdminService.DECLARE_DATA_LOST, Empty.INSTANCE)
        .thenApply(Losses::descriptions);
  }

  /** Lets deletion follow the forward steps that the cluster clock has made. */
  public CompletableFuture<CutSummary> confirmTime() {
    return sendSupportedForm(CutService.CONFIRM_TIME, Empty.INSTANCE);
  }

  /** Adds a feature, or restores a retired one. Completes when the live scorers accept it. */
  public CompletableFuture<?> addFeature(String name, FeatureType type) {
    return addFeature(new Schema.Feature(name, type, false));
  }

  public CompletableFuture<?> addFeature(Schema.Feature feature) {
    return sendCommand(AdminService.ADD_FEATURE, feature);
  }

  /** Drops the feature from new records, although the serving model may read it. */
  public CompletableFuture<?> retireFeature(String name) {
    return sendCommand(AdminService.RETIRE_FEATURE, new AdminService.Retirement(name, true));
  }

  /** Stops training on the feature. It is dropped later, once no serving model reads it. */
  public CompletableFuture<?> startRetirement(String name) {
    return sendCommand(AdminService.RETIRE_FEATURE, new AdminService.Retirement(name, false));
  }

  /** Completes once the scorers know the aggregate, which is missing until it has been built. */
  public CompletableFuture<?> addAggregate(String declaration) {
    return sendCommand(AdminService.ADD_AGGREGATE, new AdminService.NewAggregate(declaration));
  }

  /** Unless {@code immediate}, it is computed until no serving model reads it. */
  public CompletableFuture<?> retireAggregate(String name, boolean immediate) {
    return sendCommand(AdminService.RETIRE_AGGREGATE, new AdminService.Retirement(name, immediate));
  }

  /** Completes once {@code policy}, or for null its absence, is in effect. */
  public CompletableFuture<?> setPolicy(@Nullable Policy policy) {
    return sendCommand(SchemaProtocol.SET_POLICY, new SchemaProtocol.PolicyChange(policy));
  }

  /**
   * Completes when the live scorers accept the source's labels.
   *
   * @param before the source directly above it in precedence; null for the highest precedence
   */
  public CompletableFuture<?> addSource(LabelSource source, @Nullable String before) {
    return sendCommand(AdminService.ADD_SOURCE, new ConfigChange.NewSource(source, before));
  }

  /** Adds a window for the predictions whose event time is after this command. */
  public CompletableFuture<?> addWindow(Window window) {
    return sendCommand(AdminService.ADD_WINDOW, window);
  }

  public CompletableFuture<?> setRetention(long retentionMillis) {
    return sendCommand(AdminService.SET_RETENTION, new AdminService.NewRetention(retentionMillis));
  }

  /** Completes when the live scorers accept the source's new partition count. */
  public CompletableFuture<?> resizeSource(int sourceIndex, int partitionCount) {
    return sendCommand(
        SourceProtocol.RESIZE, new SourceProtocol.Resize(sourceIndex, partitionCount));
  }

  /** Ends the holds of a source's watermarks, or only their wait for {@code retiredStream}. */
  public CompletableFuture<?> resumeSource(
      int sourceIndex,
      @Nullable String retiredStream,
      boolean acceptsRejected,
      @Nullable Long rejectedCount) {
    if (rejectedCount != null && !isUpgradeFinalized()) {
      return CompletableFuture.failedFuture(
          new ServiceException(
              ErrorCode.CONFLICT, "rejected_count needs `labeljoin upgrade finalize`"));
    }
    return sendCommand(
        SourceProtocol.RESUME,
        new SourceProtocol.Resume(sourceIndex, retiredStream, acceptsRejected, rejectedCount));
  }

  /** Completes when the live nodes accept the token whose SHA-256 is {@code hash}. */
  public CompletableFuture<?> addToken(String hash, Tokens.Token token) {
    return sendCommand(AdminService.ADD_TOKEN, new AdminService.NewToken(hash, token));
  }

  /** Completes when the live nodes refuse the token. */
  public CompletableFuture<?> revokeToken(String name) {
    return sendCommand(AdminService.REVOKE_TOKEN, new Target(name));
  }

  /** Sends a command of {@link TimedCommand#serveBothForms}, which may be another module's. */
  public <Q, R> CompletableFuture<R> sendSupportedForm(Endpoint<Q, R> endpoint, Q request) {
    return TimedCommand.sendSupportedForm(state, guard, endpoint, request, TIMEOUT_MILLIS, loop);
  }

  private <Q, R> CompletableFuture<R> sendCommand(Endpoint<Q, R> endpoint, Q request) {
    return state.callController(
        TimedCommand.wrapEndpoint(endpoint),
        TimedCommand.create(guard, request),
        TIMEOUT_MILLIS,
        loop);
  }
}
