package labeljoin.server;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.ref.Reference;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.StepVerifier;
import labeljoin.node.Node;
import labeljoin.node.NodeServices;
import labeljoin.node.role.RoleHandover;
import labeljoin.server.backup.RestoreDownload;
import labeljoin.server.connection.ServerResources;
import labeljoin.server.identity.DataDirectory;
import labeljoin.server.identity.FirstStartCheck;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.identity.IdentityGuard;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.server.peer.PeerNetwork;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.NettyThreads;
import labeljoin.server.runtime.Posix;
import labeljoin.server.runtime.ProcessMetrics;
import labeljoin.server.runtime.PrometheusMetrics;
import labeljoin.server.runtime.ThreadLoop;
import labeljoin.server.security.Authorizer;
import labeljoin.server.security.NodeTls;
import labeljoin.server.zookeeper.ZooKeeperService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node on real sockets, threads and files. A node is built to be killed, so closing it only
 * answers the open requests and tries to hand over its roles; everything else recovers on the next
 * start.
 */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private final DataDirectory directoryClaim;
  private final ApiServer apiServer;
  private final RoleHandover handover;
  private final IdentityGuard guard;

  private NodeProcess(
      DataDirectory directoryClaim,
      ApiServer apiServer,
      RoleHandover handover,
      IdentityGuard guard) {
    this.handover = handover;
    this.guard = guard;
    this.directoryClaim = directoryClaim;
    this.apiServer = apiServer;
  }

  /**
   * Starts the node. Without {@code allowInsecure}, a node that has no certificates runs on a
   * loopback address alone.
   *
   * @param logDirectory holds the log, or is null if {@code dataDirectory} does
   * @param bindHost the address to listen on, or null for the host that peers and clients use
   * @param onRefusal takes the reason, on any thread, if the cluster refuses the node later; it
   *     must end the process
   */
  public static NodeProcess start(
      IdentityDirectory identityDirectory,
      Path dataDirectory,
      @Nullable Path logDirectory,
      @Nullable String bindHost,
      boolean allowInsecure,
      Consumer<String> onRefusal)
      throws IOException {
    Posix.restrictFileCreation();
    ProcessContext.haltOnUncaughtOutOfMemory();

    NodeIdentity identity = identityDirectory.read();
    NodeSpec self = identity.self();
    NodeSpec boundSelf = self.withHost(Objects.requireNonNullElse(bindHost, self.host()));
    if (!identity.usesTls()
        && !allowInsecure
        && !InetAddress.getByName(boundSelf.host()).isLoopbackAddress()) {
      throw ServiceException.invalid(
          "host "
              + boundSelf.host()
              + " is not a loopback address, and this cluster has no TLS. Create it without --insecure, or pass --insecure here too");
    }
    identityDirectory.prepareState();
    DataDirectory claim =
        DataDirectory.claim(
            dataDirectory,
            logDirectory,
            identityDirectory.statePath(),
            identity.clusterId(),
            self.id());
    Path logParent = Objects.requireNonNullElse(logDirectory, dataDirectory);
    ClusterSpec cluster = identity.toClusterSpec();
    IdentityGuard guard =
        new IdentityGuard(identityDirectory, self, cluster, dataDirectory, logParent);
    String recoveryTokenHash = identityDirectory.readRecoveryTokenHash();
    NodeTls tls = identity.usesTls() ? new NodeTls(identityDirectory.getTlsFiles(), self) : null;
    if (tls != null) {
      new ThreadLoop("certificates", true, ProcessContext::halt)
          .repeatMillis(NodeTls.RELOAD_INTERVAL_MILLIS, tls::reloadFiles);
    }
    int processorCount = Runtime.getRuntime().availableProcessors();
    PrometheusRegistry registry = new PrometheusRegistry();
    PrometheusMetrics metrics = new PrometheusMetrics(registry);
    PeerNetwork network =
        new PeerNetwork(
            cluster, boundSelf, tls, Math.clamp(processorCount / 3, 1, 4), metrics, guard);
    guard.checkCoordinators(network, claim.isUpgrade());
    claim.markRelease();
    guard.getExitReason().thenAccept(onRefusal);
    FirstStartCheck firstStartCheck =
        new FirstStartCheck(identityDirectory, cluster, self, network);
    RestoreDownload.downloadFiles(
        identityDirectory, dataDirectory, firstStartCheck::hasClusterPassedItsBackup);
    NodeContext context =
        new ProcessContext(
            cluster,
            self,
            identityDirectory.statePath(),
            dataDirectory,
            logDirectory,
            identityDirectory.openRuntimeStore(),
            network,
            metrics,
            firstStartCheck.confirmFirstStart(dataDirectory, logParent));
    if (tls != null) {
      tls.setVerifiedClock(() -> readVerifiedWallMillis(context));
    }
    ProcessMetrics.register(context.getMetrics(), dataDirectory, logParent);

    context
        .getMetrics()
        .addGauge(
            "certificate_remaining_seconds",
            "Until this node's certificate or its authority expires; NaN without TLS.",
            () ->
                tls == null
                    ? Double.NaN
                    : (tls.getCredentials().getExpiryMillis() - context.getClock().getWallMillis())
                        / 1000.0);
    LOG.info("starting node {} in zone {} with roles {}", self.id(), self.zone(), self.roles());

    Node node =
        Node.start(
            context,
            state ->
                ZooKeeperService.start(
                        context,
                        dataDirectory,
                        state,
                        new ZooKeeperService.Ensemble(
                            boundSelf.host(),
                            tls,
                            guard::listCoordinators,
                            guard::isForked,
                            state::isLinkCongested))
                    .getMetadataStore());
    guard.setState(node.state(), network);
    firstStartCheck.setState(node.state());
    NodeServices scorer = node.scorer();
    ServerResources resources =
        new ServerResources(
            scorer == null
                ? NettyThreads.createGroup("client", 1)
                : NettyThreads.createCoalescingGroup(
                    "client", chooseClientThreadCount(processorCount), scorer::getPollMicros),
            registry,
            tls,
            tls == null
                ? Authorizer.DISABLED
                : new Authorizer(
                    () -> node.state().get(StateKeys.TOKENS),
                    recoveryTokenHash,
                    node.state()::isCurrent),
            boundSelf.host());
    return new NodeProcess(
        claim,
        scorer == null
            ? ApiServer.startWithoutScoring(context, resources)
            : ApiServer.start(scorer, resources),
        node.handover(),
        guard);
  }

  private static long readVerifiedWallMillis(NodeContext context) {
    StepVerifier.State state = context.getClusterClock().getStepVerifier().getState();
    return state == null
        ? Long.MAX_VALUE
        : context.getClock().getMonotonicMillis() + state.offsetMillis();
  }

  /** Only as many of them serve as the load needs; see journal/decisions/client-threads.md. */
  private static int chooseClientThreadCount(int processorCount) {
    return Math.min(16, Math.ceilDiv(processorCount, 3));
  }

  @Override
  public void close() {
    try {
      // A node that the cluster has refused must end at once.
      CompletableFuture<?> handoverEnd =
          guard.getExitReason().isDone()
              ? CompletableFuture.completedFuture(true)
              : handover
                  .handOverRoles()
                  .orTimeout(RoleHandover.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      apiServer.close();
      handoverEnd.handle((_, _) -> true).join();
    } finally {
      Reference.reachabilityFence(directoryClaim);
    }
  }
}
