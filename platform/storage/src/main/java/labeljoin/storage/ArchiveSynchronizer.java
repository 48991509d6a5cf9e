package labeljoin.storage;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;

/**
 * Anti-entropy for one coordinator. Each round compares digests with every other coordinator,
 * adopts the higher deletion bounds, lists the buckets that differ, and copies what this node
 * lacks. Equal replicas exchange one small message, however many files they hold. Bounds only rise
 * and are adopted before any copy, so a deleted file does not come back. Used on one loop.
 */
final class ArchiveSynchronizer {
  private static final long ROUND_PAUSE_MILLIS = 2000;
  private static final long TIMEOUT_MILLIS = 3000;

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final ArchiveIndex index;
  private final ArchiveReplica replica;
  private final ArchiveLossTracker losses;
  private final Map<String, Health> healthByPeer = new TreeMap<>();

  ArchiveSynchronizer(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      ArchiveIndex index,
      ArchiveReplica replica,
      ArchiveLossTracker losses) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    this.index = index;
    this.replica = replica;
    this.losses = losses;
  }

  void start() {
    if (context.getCluster().getInitialNodes(Role.COORDINATOR).size() == 1) {
      state.reportHealth("archive", Health.GOOD);
    }

    for (NodeSpec peer : context.getCluster().getInitialNodes(Role.COORDINATOR)) {
      if (!peer.id().equals(context.getSelf().id())) {
        if (!context.isFirstStart()) {
          setHealth(peer.id(), 1, "the archive has not been compared with node " + peer.id());
        }
        new Round(peer.id()).compareDigests();
      }
    }
  }

  private void setHealth(String peerId, long lackingCount, String reason) {
    healthByPeer.put(
        peerId,
        lackingCount == 0
            ? Health.GOOD
            : new Health(
                lackingCount,
                List.of(
                    WaitReason.Code.ARCHIVE_INCOMPLETE.createReason(
                        context.getSelf().id(), reason)),
                List.of()));
    state.reportHealth(
        "archive",
        healthByPeer.values().stream()
            .max(Comparator.comparingLong(Health::underReplicatedCount))
            .orElseThrow());
  }

  private final class Round {
    private final String peerId;
    private final long startLossCount = losses.getLossCount();
    private long[] buckets = new long[0];
    private long failedCount;
    private String lastError = "";

    Round(String peerId) {
      this.peerId = peerId;
    }

    void compareDigests() {
      if (state.getMembership().findMember(peerId).isEmpty()) {
        finish(0, "");
        return;
      }
      call(
          ArchiveProtocol.COMPARE,
          new ArchiveProtocol.CompareRequest(index.getDigest()),
          reply -> {
            try {
              replica.raiseDeletionBounds(reply.deletionBounds());
            } catch (ServiceException failure) {
              finish(1, failure.getMessage());
              return;
            }
            buckets = index.findDifferingBuckets(reply.bucketDigests()).toLongArray();
            if (buckets.length == 0) {
              finish(0, "");
            } else {
              listFiles("");
            }
          });
    }

    private void listFiles(String afterKey) {
      call(
          ArchiveProtocol.LIST,
          new ArchiveProtocol.ListRequest(buckets, afterKey),
          reply -> {
            if (reply.files().isEmpty()) {
              finish(failedCount, lastError);
            } else {
              copyFiles(
                  new ArrayDeque<>(reply.files()), ArchiveIndex.getKey(reply.files().getLast()));
            }
          });
    }

    private void copyFiles(Queue<FileRef> files, String lastKey) {
      while (!files.isEmpty()) {
        FileRef file = files.remove();
        String key = ArchiveIndex.getKey(file);
        if (index.findFile(key) == null && !index.isDeleted(key)) {
          long startMillis = context.getClock().getMonotonicMillis();
          loop.onComplete(
              replica.fetchFile(file, peerId),
              _ -> copyFiles(files, lastKey),
              failure -> {
                failedCount += index.isDeleted(key) ? 0 : 1;
                lastError = failure.getMessage();
                if (context.getClock().getMonotonicMillis() - startMillis > TIMEOUT_MILLIS) {
                  finish(failedCount + files.size(), lastError);
                } else {
                  copyFiles(files, lastKey);
                }
              });
          return;
        }
      }
      listFiles(lastKey);
    }

    private <Q, R> void call(Endpoint<Q, R> endpoint, Q request, Consumer<R> onReply) {
      loop.onComplete(
          context.getNetwork().call(peerId, endpoint, request, TIMEOUT_MILLIS, loop),
          onReply,
          _ ->
              finish(
                  Math.max(1, index.getFileCount()),
                  "the archive's copy on node " + peerId + " is unreachable"));
    }

    private void finish(long lackingCount, String reason) {
      if (lackingCount == 0) {
        losses.recordRefill(peerId, startLossCount);
      }
      setHealth(peerId, lackingCount, reason);
      loop.scheduleMillis(ROUND_PAUSE_MILLIS, () -> new Round(peerId).compareDigests());
    }
  }
}
