package labeljoin.server.zookeeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import labeljoin.server.security.TlsFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's embedded ZooKeeper server, and the {@link MetadataStore} on top of it. */
public final class ZooKeeperService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperService.class);
  private static final String HEALTH_COMPONENT = "zookeeper";
  private static final Duration PURGE_INTERVAL = Duration.ofMinutes(1);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final ClusterState state;
  private final boolean secure;
  private final DatabaseDirectory directory;
  private final ZooKeeperMetadataStore store;
  private final EventLoop loop;
  private final Thread supervisor;
  private volatile @Nullable GatedQuorumPeer peer;
  private @Nullable String waitReason;
  private volatile boolean closed;

  private ZooKeeperService(
      NodeContext context, Path dataDirectory, ClusterState state, boolean secure) {
    this.context = context;
    this.state = state;
    this.secure = secure;
    directory = new DatabaseDirectory(dataDirectory.resolve("zookeeper"));
    store = new ZooKeeperMetadataStore(context.getSelf(), secure);
    loop = context.createLoop("zookeeper");
    supervisor =
        Thread.ofPlatform().name("zookeeper-supervisor").daemon().unstarted(this::runServers);
  }

  /**
   * Starts the server in the background. It waits while the disk is full, and any other failure
   * stops the node. The node's {@code ClusterAgent} must be running.
   *
   * @param tls if not null, every port requires mutual TLS
   */
  public static ZooKeeperService start(
      NodeContext context, Path dataDirectory, ClusterState state, @Nullable TlsFiles tls) {
    ZooKeeperSettings.setSystemProperties(tls);
    ZooKeeperService service = new ZooKeeperService(context, dataDirectory, state, tls != null);
    try {
      service.directory.createDirectory(context.isFirstStart());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create ZooKeeper's directory in " + dataDirectory, e);
    }
    service.reportWaiting("it is starting");
    context.getNetwork().serve(VoteGate.STATUS, service.loop, (_, _) -> service.readStatus());
    service.supervisor.start();
    return service;
  }

  public MetadataStore getMetadataStore() {
    return store;
  }

  @Override
  public void close() {
    closed = true;
    stopPeer();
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
        IOException writeFailure = runServer();
        if (writeFailure != null) {
          loop.execute(() -> reportWaiting("it cannot write to its disk: " + writeFailure));
          Thread.sleep(RESTART_DELAY);
        }
      }
    } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
      loop.execute(
          () -> {
            throw new IllegalStateException("ZooKeeper failed", e);
          });
    }
  }

  /** Runs a server until the service is closed or a write fails, and returns that failure. */
  private @Nullable IOException runServer() throws IOException, InterruptedException {
    try {
      directory.verifyDatabase();
    } catch (IOException e) {
      return e;
    }
    GatedQuorumPeer startedPeer = startPeer();
    if (startedPeer == null) {
      return null;
    }
    do {
      purgeFiles();
    } while (!startedPeer.awaitEnd(PURGE_INTERVAL));
    stopPeer();
    startedPeer.join();
    store.disconnect();
    if (!closed && startedPeer.getWriteFailure() == null) {
      throw new IllegalStateException("the server's thread has ended");
    }
    return closed ? null : startedPeer.getWriteFailure();
  }

  private void stopPeer() {
    GatedQuorumPeer runningPeer;
    synchronized (this) {
      runningPeer = peer;
      peer = null;
    }
    if (runningPeer != null) {
      runningPeer.shutdown();
    }
  }

  private CompletableFuture<VoteGate.ServerStatus> readStatus() {
    GatedQuorumPeer runningPeer = peer;
    if (runningPeer == null) {
      throw ServiceException.unavailable("ZooKeeper is not running");
    }
    return CompletableFuture.completedFuture(runningPeer.getStatus());
  }

  private synchronized @Nullable GatedQuorumPeer startPeer() throws IOException {
    if (closed) {
      return null;
    }
    GatedQuorumPeer.Listener listener =
        new GatedQuorumPeer.Listener() {
          @Override
          public void onServing() {
            store.connect();
            loop.execute(() -> reportServing());
          }

          @Override
          public void onWaiting(String reason) {
            store.disconnect();
            loop.execute(() -> reportWaiting(reason));
          }
        };
    GatedQuorumPeer newPeer =
        new GatedQuorumPeer(
            context, directory, new VoteGate(context, state, loop), secure, listener);
    newPeer.start();
    peer = newPeer;
    return newPeer;
  }

  private void purgeFiles() {
    try {
      directory.purgeFiles();
    } catch (IOException e) {
      LOG.warn("cannot purge ZooKeeper's old files: {}", e.toString());
    }
  }

  private void reportServing() {
    LOG.info("ZooKeeper serves");
    waitReason = null;
    state.reportHealth(HEALTH_COMPONENT, Health.GOOD);
  }

  private void reportWaiting(String reason) {
    if (!reason.equals(waitReason)) {
      waitReason = reason;
      String message = "ZooKeeper on " + context.getSelf().id() + " waits: " + reason;
      LOG.info("{}", message);
      state.reportHealth(HEALTH_COMPONENT, new Health(1, List.of(message), List.of()));
    }
  }
}
