package labeljoin.join.joiner;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.cold.BucketProbe;
import labeljoin.join.cold.ColdCollector;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator of a joiner's problems that are no fault of the node: a failing bucket, and a
 * window that postpones expiry. Used on the joiner's loop.
 */
final class JoinerHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(Joiner.class);

  private final NodeContext context;
  private final ClusterState state;
  private final OwnedPartitions partitions;
  private final BucketProbe probe;
  private final ColdCollector collector;
  private volatile @Nullable String bucketProblem;
  private @Nullable String postponingWindow;

  JoinerHealth(
      NodeContext context,
      ClusterState state,
      OwnedPartitions partitions,
      BucketProbe probe,
      ColdCollector collector) {
    this.context = context;
    this.state = state;
    this.partitions = partitions;
    this.probe = probe;
    this.collector = collector;
  }

  /** Thread-safe. */
  boolean hasBucketProblem() {
    return bucketProblem != null;
  }

  void reportProblems() {
    reportBucketProblem();
    reportPostponingWindow();
  }

  /** It is no reason to move the partitions, unless another joiner can use the bucket. */
  private void reportBucketProblem() {
    String problem =
        partitions.listRunners().stream()
            .sorted(Comparator.comparing(runner -> !runner.isWaiting()))
            .map(PartitionRunner::getBucketProblem)
            .filter(Objects::nonNull)
            .findFirst()
            .or(() -> Optional.ofNullable(probe.getFailure()))
            .orElse(collector.getProblem());
    if (problem != null && bucketProblem == null) {
      LOGGER.warn("cold storage: {}", problem);
    }
    if (!Objects.equals(problem, bucketProblem)) {
      bucketProblem = problem;
      state.reportHealth(
          "cold-storage",
          problem == null
              ? Health.GOOD
              : new Health(
                  0,
                  List.of(
                      WaitReason.Code.COLD_STORAGE_FAILING.createReason(
                          context.getSelf().id(), problem)),
                  List.of()));
    }
  }

  private void reportPostponingWindow() {
    String window =
        partitions.listRunners().stream()
            .map(PartitionRunner::getPostponingWindow)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (Objects.equals(window, postponingWindow)) {
      return;
    }
    postponingWindow = window;
    Health health = Health.GOOD;
    if (window != null) {
      WaitReason reason = WaitReason.Code.EXPIRY_POSTPONED.createReason(window);
      LOGGER.warn("{}", reason.formatText());
      health = new Health(0, List.of(reason), List.of());
    }
    state.reportHealth("join-expiry", health);
  }
}
