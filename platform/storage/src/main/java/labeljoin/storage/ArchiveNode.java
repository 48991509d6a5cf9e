package labeljoin.storage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.core.storage.Archive;

/**
 * A node's access to the {@link Archive}. Its loop never touches the disk, so it works while this
 * node's own {@link ArchiveReplica} is stalled or has failed.
 *
 * <p>A write goes to every coordinator and completes when two zones have synced it; {@link
 * ArchiveSynchronizer} brings it to the rest. A read takes the first intact copy. No operation
 * needs the controller.
 */
public final class ArchiveNode implements Archive {
  static final String DIRECTORY = "archive";
  private static final long WRITE_TIMEOUT_MILLIS = 5000;
  private static final long MIN_BYTES_PER_MILLI = 2000;
  private static final long FIND_TIMEOUT_MILLIS = 2000;
  private static final long FAILED_PEER_MILLIS = 10_000;

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final FileTransfer transfer;
  private final FailedPeers failedPeers;
  private final Map<FileRef, byte[]> offeredContents = new HashMap<>();

  private ArchiveNode(NodeContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    loop = context.createLoop(Loop.ARCHIVE_CLIENT);
    transfer = new FileTransfer(context, loop, DIRECTORY);
    failedPeers = new FailedPeers(context.getClock());
  }

  public static ArchiveNode start(NodeContext context, ClusterState state) {
    ArchiveNode node = new ArchiveNode(context, state);
    node.transfer.serveOffers(node.offeredContents::get);
    return node;
  }

  /** States whether the archive of a stopped node has every file that its cluster expects there. */
  public static void resetPosition(Disk identityDisk, boolean isIntact) {
    ArchiveLossTracker.resetPosition(identityDisk, isIntact);
  }

  @Override
  public CompletableFuture<?> put(String directory, String name, byte[] content) {
    return loop.submit(
            () -> {
              FileRef file =
                  ArchiveIndex.createFileRef(ArchiveIndex.createKey(directory, name), content);
              boolean inline = content.length <= transfer.getPieceBytes();
              if (!inline) {
                offeredContents.put(file, content);
              }
              QuorumWrite<?> write =
                  new QuorumWrite<>(
                      ArchiveProtocol.STORE,
                      new ArchiveProtocol.StoreRequest(file, inline ? content : null),
                      WRITE_TIMEOUT_MILLIS + content.length / MIN_BYTES_PER_MILLI,
                      () -> offeredContents.remove(file));
              return write.start();
            })
        .thenCompose(result -> result);
  }

  @Override
  public CompletableFuture<?> deleteBefore(String directory, String name) {
    return loop.submit(
            () -> {
              ArchiveIndex.createKey(directory, name);
              return new QuorumWrite<>(
                      ArchiveProtocol.DELETE,
                      new ArchiveProtocol.DeleteRequest(directory, name),
                      WRITE_TIMEOUT_MILLIS,
                      () -> {})
                  .start();
            })
        .thenCompose(result -> result);
  }

  @Override
  public CompletableFuture<byte[]> get(String directory, String name) {
    return loop.submit(
            () -> {
              CompletableFuture<byte[]> result = new CompletableFuture<>();
              readFromNext(
                  ArchiveIndex.createKey(directory, name),
                  listSources().iterator(),
                  result,
                  "there is no coordinator");
              return result;
            })
        .thenCompose(result -> result);
  }

  /** Returns the coordinators: responsive ones first, and among those the ones in this zone. */
  private List<String> listSources() {
    Comparator<Membership.Member> order =
        Comparator.comparing(
                (Membership.Member member) ->
                    !member.up() && !member.spec().id().equals(context.getSelf().id()))
            .thenComparing(member -> !member.spec().zone().equals(context.getSelf().zone()));
    return failedPeers.sortFailedLast(
        state.getMembership().getMembers(Role.COORDINATOR).stream()
            .sorted(order)
            .map(member -> member.spec().id())
            .toList());
  }

  private void readFromNext(
      String key, Iterator<String> sourceIds, CompletableFuture<byte[]> result, String lastError) {
    if (!sourceIds.hasNext()) {
      result.completeExceptionally(
          ServiceException.unavailable(
              "no reachable coordinator has archive file " + key + ": " + lastError));
      return;
    }
    String sourceId = sourceIds.next();
    CompletableFuture<byte[]> content =
        context
            .getNetwork()
            .call(
                sourceId,
                ArchiveProtocol.FIND,
                new ArchiveProtocol.FindRequest(key),
                FIND_TIMEOUT_MILLIS,
                loop)
            .thenCompose(reply -> completeContent(sourceId, reply));
    loop.onComplete(
        content,
        result::complete,
        failure -> {
          if (failure.getCode() == ErrorCode.EXPIRED) {
            result.completeExceptionally(failure);
            return;
          }
          if (failure.getCode() == ErrorCode.UNAVAILABLE) {
            failedPeers.add(sourceId, FAILED_PEER_MILLIS);
          }
          readFromNext(key, sourceIds, result, failure.getMessage());
        });
  }

  private CompletableFuture<byte[]> completeContent(
      String sourceId, ArchiveProtocol.FindReply reply) {
    byte[] content = reply.content();
    return content != null && reply.file().matches(content)
        ? CompletableFuture.completedFuture(content)
        : transfer.downloadToMemory(sourceId, reply.file(), false);
  }

  /** Sends one request to every coordinator, and repeats it until two zones have accepted it. */
  private final class QuorumWrite<Q> {
    private final Endpoint<Q, Endpoint.Empty> endpoint;
    private final Q request;
    private final long deadlineMillis;
    private final Runnable onAllFinished;
    private final Set<String> acceptedZones = new TreeSet<>();
    private final CompletableFuture<Endpoint.Empty> result = new CompletableFuture<>();
    private int pendingCount;

    QuorumWrite(
        Endpoint<Q, Endpoint.Empty> endpoint,
        Q request,
        long timeoutMillis,
        Runnable onAllFinished) {
      this.endpoint = endpoint;
      this.request = request;
      this.deadlineMillis = context.getClock().getMonotonicMillis() + timeoutMillis;
      this.onAllFinished = onAllFinished;
    }

    CompletableFuture<Endpoint.Empty> start() {
      for (Membership.Member member : state.getMembership().getMembers(Role.COORDINATOR)) {
        pendingCount++;
        sendRequest(member.spec());
      }
      return result;
    }

    private void sendRequest(NodeSpec node) {
      loop.onComplete(
          RetryPolicy.CALL.callWhile(
              loop,
              () ->
                  context
                      .getNetwork()
                      .call(node.id(), endpoint, request, Math.max(1, getRemainingMillis()), loop),
              (_, delayMillis) -> !result.isDone() && getRemainingMillis() > delayMillis),
          _ -> {
            acceptedZones.add(node.zone());
            if (acceptedZones.size() >= 2) {
              result.complete(Endpoint.Empty.INSTANCE);
            }
            finishNode("the other zones did not answer");
          },
          failure -> {
            if (failure.getCode() != ErrorCode.UNAVAILABLE) {
              result.completeExceptionally(failure);
            }
            finishNode(failure.getMessage());
          });
    }

    private void finishNode(String lastError) {
      if (--pendingCount == 0) {
        onAllFinished.run();
        result.completeExceptionally(
            ServiceException.unavailable(
                endpoint.name()
                    + " reached "
                    + acceptedZones.size()
                    + " of 2 required zones: "
                    + lastError));
      }
    }

    private long getRemainingMillis() {
      return deadlineMillis - context.getClock().getMonotonicMillis();
    }
  }
}
