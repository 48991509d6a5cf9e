package labeljoin.server.zookeeper;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.MetadataStore;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MetadataStore} on this node's own ZooKeeper server.
 *
 * <p>It opens a new client whenever that server starts to serve, and fails at once while it does
 * not. A client that reconnected by itself would first sleep for up to 2 s, and one that knew all
 * servers could pick a paused one. Nothing depends on a session: there is no ephemeral node or
 * watch.
 */
final class ZooKeeperMetadataStore implements MetadataStore {
  private static final int MAX_QUEUED_OPERATION_COUNT = 256;

  private interface Operation<T> {
    T run(MetadataSession session) throws Exception;
  }

  /** A session with its thread, so that an operation blocked in an old one delays nothing. */
  private final class Connection {
    private final ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_OPERATION_COUNT),
            Thread.ofPlatform().name("metadata-store").daemon().factory());
    private final CompletableFuture<MetadataSession> session =
        CompletableFuture.supplyAsync(() -> new MetadataSession(address, secure), executor);
    private final Queue<CompletableFuture<?>> pendingResults = new ConcurrentLinkedQueue<>();

    <T> CompletableFuture<T> submitOperation(Operation<T> operation) {
      CompletableFuture<T> result = new CompletableFuture<>();
      try {
        executor.execute(() -> runOperation(operation, result));
      } catch (RejectedExecutionException e) {
        return CompletableFuture.failedFuture(
            ServiceException.unavailable(
                MAX_QUEUED_OPERATION_COUNT + " metadata operations are queued"));
      }
      pendingResults.removeIf(CompletableFuture::isDone);
      pendingResults.add(result);
      return result;
    }

    private <T> void runOperation(Operation<T> operation, CompletableFuture<T> result) {
      if (result.isDone()) {
        return;
      }
      try {
        result.complete(operation.run(session.join()));
      } catch (KeeperException e) {
        result.completeExceptionally(ServiceException.unavailable("ZooKeeper: " + e.getMessage()));
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    }

    void close() {
      pendingResults.forEach(result -> result.completeExceptionally(createNoQuorumFailure()));
      executor.shutdown();
      // Closing waits for the server, so it must not delay the caller.
      session.thenAcceptAsync(
          MetadataSession::close,
          task -> Thread.ofPlatform().name("metadata-close").daemon().start(task));
    }
  }

  private final String address;
  private final boolean secure;
  private @Nullable Connection connection;

  ZooKeeperMetadataStore(NodeSpec self, boolean secure) {
    InetAddress bound = new InetSocketAddress(self.host(), 0).getAddress();
    NodeSpec server =
        bound != null && bound.isAnyLocalAddress()
            ? self.withHost(InetAddress.getLoopbackAddress().getHostAddress())
            : self;
    address = server.formatAddress(self.getZooKeeperClientPort());
    this.secure = secure;
  }

  synchronized void connect() {
    disconnect();
    connection = new Connection();
  }

  synchronized void disconnect() {
    Connection previous = connection;
    connection = null;
    if (previous != null) {
      previous.close();
    }
  }

  @Override
  public CompletableFuture<NavigableMap<String, Entry>> read(String prefix) {
    return submitOperation(session -> session.read(prefix));
  }

  @Override
  public CompletableFuture<Long> commit(
      String guardKey, int guardVersion, Map<String, byte[]> puts, Set<String> deletes) {
    return submitOperation(session -> session.commit(guardKey, guardVersion, puts, deletes));
  }

  private synchronized <T> CompletableFuture<T> submitOperation(Operation<T> operation) {
    return connection == null
        ? CompletableFuture.failedFuture(createNoQuorumFailure())
        : connection.submitOperation(operation);
  }

  private static ServiceException createNoQuorumFailure() {
    return ServiceException.unavailable("this coordinator is not part of a ZooKeeper quorum");
  }
}
