package labeljoin.server.zookeeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.server.security.NodeTls;
import labeljoin.server.zookeeper.LeaderObjections.Objection;
import labeljoin.server.zookeeper.LeaderObjections.Reason;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's embedded ZooKeeper server, and the {@link MetadataStore} on top of it. */
public final class ZooKeeperService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperService.class);
  private static final String HEALTH_COMPONENT = "zookeeper";
  private static final String STALL_REASON = "its disk is stalled";
  private static final String REJECTION_REASON = "a majority of the coordinators cannot follow it";
  private static final String FORK_REASON =
      "a majority of the coordinators has another branch of the metadata history";
  private static final String REPLACEMENT_REASON = "it restarts, since a coordinator was replaced";
  private static final Duration PURGE_INTERVAL = Duration.ofMinutes(1);
  private static final long CHECK_INTERVAL_MILLIS = 500;

  /** A failed read can look like damage to ZooKeeper, so this many loads in a row must find it. */
  private static final int DAMAGE_CONFIRMATION_COUNT = 3;

  /** A file that this many loads cannot read counts as damaged, as one of the log does. */
  private static final int MAX_READ_ATTEMPT_COUNT = 20;

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /**
   * How the servers reach each other. Its functions are called on any thread.
   *
   * @param bindHost the address that this server listens on
   * @param tls if not null, every port requires a coordinator's certificate
   * @param coordinators returns them in a fixed order; a change restarts the server
   * @param isForked tests whether a node id has another branch of the metadata history
   * @param isLinkCongested whether this node's link passes too little data for a leader
   */
  public record Ensemble(
      String bindHost,
      @Nullable NodeTls tls,
      Supplier<List<NodeSpec>> coordinators,
      Predicate<String> isForked,
      BooleanSupplier isLinkCongested) {}

  private final NodeContext context;
  private final ClusterState state;
  private final Ensemble ensemble;
  private final DatabaseDirectory directory;
  private final DiskVerifier disk;
  private final ZooKeeperMetadataStore store;
  private final EventLoop loop;
  private final LeaderObjections objections;
  private final Thread supervisor;
  private final AtomicReference<@Nullable GatedQuorumPeer> peer = new AtomicReference<>();
  private @Nullable ServerWait waitReason;

  private volatile boolean closed;

  /** Why the running server was stopped, if that was not its own failure. */
  private volatile @Nullable String stopReason;

  /** Why a majority refuses the running server as its leader, or null. */
  private volatile @Nullable Reason rejection;

  /** Written on the supervisor's thread. */
  private volatile int damageCount;

  /** The consecutive loads that could not read a file. Used on the supervisor's thread. */
  private int unreadableCount;

  private ZooKeeperService(
      NodeContext context, Path dataDirectory, ClusterState state, Ensemble ensemble) {
    this.context = context;
    this.state = state;
    this.ensemble = ensemble;
    directory = new DatabaseDirectory(dataDirectory.resolve("zookeeper"));
    disk = new DiskVerifier(context);
    store =
        new ZooKeeperMetadataStore(
            context.getSelf().withHost(ensemble.bindHost()), ensemble.tls() != null);
    loop = context.createLoop(Loop.ZOOKEEPER);
    objections = new LeaderObjections(context, loop);
    supervisor =
        Thread.ofPlatform().name("zookeeper-supervisor").daemon().unstarted(this::runServers);
  }

  /**
   * Starts the server in the background. It waits while the disk is full, stalled or failing, and
   * any other failure stops the node. The node's {@code ClusterAgent} must be running.
   */
  public static ZooKeeperService start(
      NodeContext context, Path dataDirectory, ClusterState state, Ensemble ensemble) {
    ZooKeeperSettings.setSystemProperties();
    NodeTls tls = ensemble.tls();
    if (tls != null) {
      CoordinatorTrust.configure(tls, ensemble.coordinators());
      ZooKeeperSettings.setTlsProperties(tls.getFiles());
    }
    ZooKeeperService service = new ZooKeeperService(context, dataDirectory, state, ensemble);
    try {
      service.directory.createDirectory(context.isFirstStart());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create ZooKeeper's directory in " + dataDirectory, e);
    }
    service.reportWaiting(new ServerWait("it is starting"));
    context.getNetwork().serve(VoteGate.STATUS, service.loop, (_, _) -> service.readStatus());
    service.loop.repeatMillis(CHECK_INTERVAL_MILLIS, service::checkServer);
    service.objections.startServing();
    service.supervisor.start();
    return service;
  }

  public MetadataStore getMetadataStore() {
    return store;
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    GatedQuorumPeer runningPeer = peer.getAndSet(null);
    if (runningPeer != null) {
      runningPeer.stopServer();
    }
    try {
      supervisor.join(STOP_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    store.disconnect();
  }

  private void runServers() {
    try {
      while (!closed) {
        String suspensionReason = findSuspensionReason();
        String reason = suspensionReason == null ? runServer() : suspensionReason;
        if (reason != null) {
          loop.execute(() -> reportWaiting(new ServerWait(reason)));
          Thread.sleep(RetryPolicy.RESTART.firstDelayMillis());
        }
      }
    } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
      loop.execute(
          () -> {
            throw new IllegalStateException("ZooKeeper failed", e);
          });
    }
  }

  /**
   * Returns why no server may run now, or null. One that a majority refuses could win every
   * election by its zxid, and cannot read their objections.
   */
  private @Nullable String findSuspensionReason() {
    if (context.hasHungDiskCall()) {
      return STALL_REASON;
    }
    List<NodeSpec> coordinators = context.getCluster().getInitialNodes(Role.COORDINATOR);
    long forkedCount = coordinators.stream().map(NodeSpec::id).filter(ensemble.isForked()).count();
    return 2 * forkedCount > coordinators.size() ? FORK_REASON : null;
  }

  /** Runs a server until it must stop, and returns why, or null if the service was closed. */
  private @Nullable String runServer() throws IOException, InterruptedException {
    GatedQuorumPeer startedPeer;
    int readAttempt = unreadableCount + 1;
    unreadableCount = 0;
    try {
      startedPeer = startPeer(directory.verifyDatabase());
    } catch (BindException e) {
      throw e;
    } catch (DamagedDatabaseException e) {
      return handleDamage(String.valueOf(e.getMessage()), 1, 0);
    } catch (IOException e) {
      unreadableCount = e instanceof DatabaseDirectory.UnreadableFileException ? readAttempt : 0;
      if (unreadableCount >= MAX_READ_ATTEMPT_COUNT) {
        return handleDamage(String.valueOf(e.getMessage()), DAMAGE_CONFIRMATION_COUNT, 0);
      }
      damageCount = 0;
      return "it cannot write to its disk, or read it: " + e;
    }
    damageCount = 0;
    if (startedPeer == null) {
      return null;
    }
    do {
      purgeFiles(startedPeer);
    } while (!startedPeer.awaitEnd(PURGE_INTERVAL));
    peer.set(null);
    startedPeer.stopServer();
    startedPeer.join();
    store.disconnect();
    if (closed) {
      return null;
    }
    if (startedPeer.getDamage() != null) {
      return awaitRefill(startedPeer.getDamage(), startedPeer);
    }
    if (rejection == Reason.DIGEST_MISMATCH) {
      return awaitRefill("its content differs from that of a majority", startedPeer);
    }
    if (rejection == Reason.UNREACHABLE) {
      return awaitOtherLeader();
    }
    if (startedPeer.getWriteFailure() != null) {
      return "it cannot write to its disk: " + startedPeer.getWriteFailure();
    }
    if (startedPeer.isDatabaseUnloaded()) {
      return "it must verify its files and load them again";
    }
    if (stopReason == null) {
      throw new IllegalStateException("the server's thread has ended");
    }
    return stopReason;
  }

  /**
   * Keeps the server out of the election for a limited time, since the others may need its vote.
   */
  private String awaitOtherLeader() throws InterruptedException {
    VoteGate gate = createGate();
    long deadlineMillis =
        context.getClock().getMonotonicMillis() + 2 * LeaderObjections.LIFETIME_MILLIS;
    while (!closed
        && context.getClock().getMonotonicMillis() < deadlineMillis
        && !gate.isQuorumServing()) {
      Thread.sleep(CHECK_INTERVAL_MILLIS);
    }
    return REJECTION_REASON;
  }

  /**
   * Keeps the server stopped until its database has been set aside, or until the leader from which
   * a majority differs has stopped.
   */
  private @Nullable String awaitRefill(String damage, GatedQuorumPeer stoppedPeer)
      throws InterruptedException {
    Objection objection = new Objection(stoppedPeer.getElectedId(), Reason.DIGEST_MISMATCH);
    while (!closed) {
      if (!objection.leaderId().equals(context.getSelf().id())) {
        objections.setObjection(objection);
        if (objections.fetchMajorityObjections().join().contains(objection)
            && !createGate().isServerRunning(objection.leaderId())) {
          damageCount = 0;
          return "its leader " + objection.leaderId() + " had other content than a majority";
        }
      }
      String reason =
          handleDamage(damage, DAMAGE_CONFIRMATION_COUNT, stoppedPeer.getMismatchZxid());
      if (damageCount == 0) {
        return reason;
      }
      loop.execute(() -> reportWaiting(new ServerWait(reason)));
      Thread.sleep(RetryPolicy.RESTART.firstDelayMillis());
    }
    return null;
  }

  /**
   * Sets the database aside once the damage is confirmed and the other coordinators form a quorum
   * that can refill it. A cause that reaches a majority thus discards nothing. Returns a wait
   * reason.
   */
  private String handleDamage(String damage, int confirmationCount, long mismatchZxid)
      throws InterruptedException {
    damageCount = Math.min(DAMAGE_CONFIRMATION_COUNT, damageCount + confirmationCount);
    if (damageCount < DAMAGE_CONFIRMATION_COUNT || !createGate().canQuorumRefill(mismatchZxid)) {
      return "its database is damaged, and is kept until the other coordinators form a quorum: "
          + damage;
    }
    LOG.error("moving ZooKeeper's database to damaged/; the peers will refill it: {}", damage);
    try {
      directory.quarantineDatabase();
    } catch (IOException e) {
      return "it cannot set its damaged database aside: " + e;
    }
    damageCount = 0;
    return "its damaged database is being refilled";
  }

  /**
   * Stops a server that has wrong content or a stalled disk. With the latter it would go on serving
   * on its peers' acknowledgements, and queue its own writes without limit. This ends a term of
   * this node.
   */
  private void checkServer() {
    GatedQuorumPeer runningPeer = peer.get();
    if (runningPeer == null) {
      return;
    }
    runningPeer.checkDigest();
    String reason = findSuspensionReason();
    if (reason == null) {
      reason = runningPeer.getDamage();
    }
    if (reason == null && runningPeer.hasFormerCoordinator()) {
      reason = REPLACEMENT_REASON;
    }
    if (reason != null) {
      stopPeer(runningPeer, reason, null);
    } else if ((waitReason != null && objections.isUnreachableForMajority())
        || (runningPeer.hasWonElection() && ensemble.isLinkCongested().getAsBoolean())) {
      stopPeer(runningPeer, REJECTION_REASON, Reason.UNREACHABLE);
    } else if (waitReason != null && runningPeer.hasWonElection()) {
      loop.onComplete(
          objections.fetchMajorityObjections(),
          shared ->
              shared.stream()
                  .filter(objection -> objection.leaderId().equals(context.getSelf().id()))
                  .forEach(
                      objection -> stopPeer(runningPeer, REJECTION_REASON, objection.reason())),
          _ -> {});
    }
  }

  private void stopPeer(GatedQuorumPeer runningPeer, String reason, @Nullable Reason newRejection) {
    if (peer.compareAndSet(runningPeer, null)) {
      stopReason = reason;
      rejection = newRejection;
      store.disconnect();
      reportWaiting(new ServerWait(reason));
      Thread.ofPlatform().name("zookeeper-stop").daemon().start(runningPeer::stopServer);
    }
  }

  private CompletableFuture<VoteGate.ServerStatus> readStatus() {
    GatedQuorumPeer runningPeer = peer.get();
    // A server that may still count a replaced machine must not vouch for a quorum.
    if (runningPeer == null
        ? damageCount < DAMAGE_CONFIRMATION_COUNT
        : runningPeer.hasFormerCoordinator()) {
      throw ServiceException.unavailable("ZooKeeper is not running");
    }
    return CompletableFuture.completedFuture(
        runningPeer == null ? VoteGate.ServerStatus.DAMAGED : runningPeer.getStatus());
  }

  private VoteGate createGate() {
    return new VoteGate(context, state, disk, loop);
  }

  private synchronized @Nullable GatedQuorumPeer startPeer(DatabaseDirectory.Contents contents)
      throws IOException {
    if (closed) {
      return null;
    }
    GatedQuorumPeer.Listener listener =
        new GatedQuorumPeer.Listener() {
          @Override
          public void onServing() {
            objections.setObjection(null);
            store.connect();
            loop.execute(() -> reportServing());
          }

          @Override
          public void onLeaderUnreachable(String leaderId) {
            objections.setObjection(new Objection(leaderId, Reason.UNREACHABLE));
          }

          @Override
          public void onWaiting(ServerWait reason) {
            store.disconnect();
            loop.execute(() -> reportWaiting(reason));
          }
        };
    GatedQuorumPeer newPeer =
        new GatedQuorumPeer(context, directory, contents, disk, createGate(), ensemble, listener);
    try {
      newPeer.start();
    } catch (RuntimeException e) {
      newPeer.stopServer();
      directory.restoreEpochs(contents);
      throw new IOException("the verified database did not load: " + e, e);
    }
    rejection = null;
    stopReason = null;
    peer.set(newPeer);
    return newPeer;
  }

  private void purgeFiles(GatedQuorumPeer runningPeer) {
    try {
      directory.purgeFiles();
      if (runningPeer.getStatus().serving()) {
        directory.deleteTruncatedLogs();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot purge ZooKeeper's old files: {}", e.toString());
    }
  }

  private void reportServing() {
    LOG.info("ZooKeeper serves");
    waitReason = null;
    state.reportHealth(HEALTH_COMPONENT, Health.GOOD);
  }

  private void reportWaiting(ServerWait reason) {
    if (!reason.equals(waitReason)) {
      waitReason = reason;
      WaitReason message = reason.code().createReason(context.getSelf().id(), reason.description());
      LOG.info("{}", message.formatText());
      state.reportHealth(HEALTH_COMPONENT, new Health(1, List.of(message), List.of()));
    }
  }
}
