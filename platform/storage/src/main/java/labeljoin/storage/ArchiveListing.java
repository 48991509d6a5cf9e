package labeljoin.storage;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;

/** Lists the files of the archive. Used on one loop. */
public final class ArchiveListing {
  public static final String DIRECTORY = ArchiveNode.DIRECTORY;
  private static final long TIMEOUT_MILLIS = 5000;

  private final NodeContext context;
  private final EventLoop loop;
  private final ArchiveIndex index = new ArchiveIndex();
  private final Set<String> failures = new TreeSet<>();

  /** The zones with a coordinator that did not answer, or is suspect. */
  private final Set<String> failedZones = new HashSet<>();

  private boolean lacksAnswer;

  private ArchiveListing(NodeContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
  }

  /**
   * Returns every file whose write had completed before the call, and none whose deletion had. Both
   * reach two zones, so all zones but one must answer. One that may have lost files counts only if
   * every coordinator answers. Call it on {@code loop}.
   */
  public static CompletableFuture<List<FileRef>> listFiles(NodeContext context, EventLoop loop) {
    ArchiveListing listing = new ArchiveListing(context, loop);
    return CompletableFuture.allOf(
            context.getCluster().getInitialNodes(Role.COORDINATOR).stream()
                .map(node -> listing.addCoordinator(node.id(), node.zone()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> listing.getFiles());
  }

  private List<FileRef> getFiles() {
    if (lacksAnswer && failedZones.size() > 1) {
      throw ServiceException.unavailable(
          "cannot list the archive on " + String.join("; ", failures));
    }
    return index.listFiles();
  }

  private CompletableFuture<?> addCoordinator(String nodeId, String zone) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.onComplete(
        context
            .getNetwork()
            .call(
                nodeId,
                ArchiveProtocol.COMPARE,
                new ArchiveProtocol.CompareRequest(0),
                TIMEOUT_MILLIS,
                loop)
            .thenCompose(
                reply -> {
                  reply.deletionBounds().forEach(index::deleteBefore);
                  return addFiles(nodeId, zone, "");
                }),
        result::complete,
        failure -> {
          failures.add("node " + nodeId + ": " + failure.getMessage());
          failedZones.add(zone);
          lacksAnswer = true;
          result.complete(false);
        });
    return result;
  }

  private CompletableFuture<Boolean> addFiles(String nodeId, String zone, String afterKey) {
    BitSet buckets = new BitSet();
    buckets.set(0, ArchiveIndex.BUCKET_COUNT);
    return context
        .getNetwork()
        .call(
            nodeId,
            ArchiveProtocol.LIST,
            new ArchiveProtocol.ListRequest(buckets.toLongArray(), afterKey),
            TIMEOUT_MILLIS,
            loop)
        .thenCompose(
            reply -> {
              if (reply.suspect()) {
                failures.add(
                    "node "
                        + nodeId
                        + ": it may have lost files or has rebooted, and is not refilled");
                failedZones.add(zone);
              }
              reply.files().forEach(index::add);
              return reply.files().isEmpty()
                  ? CompletableFuture.completedFuture(true)
                  : addFiles(nodeId, zone, ArchiveIndex.getKey(reply.files().getLast()));
            });
  }
}
