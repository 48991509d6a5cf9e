package labeljoin.scoring;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.config.Role;
import labeljoin.core.log.LogWriter;
import labeljoin.core.model.ServedModels;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Policy;
import labeljoin.core.request.RequestRules;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The state that all {@link BatchScorer}s of a scorer share: the log, the models and the admission
 * limit. Thread-safe.
 */
public final class ScoringService {
  public final MemoryPool memory;

  final Clock clock;
  final ClusterClock clusterClock;
  final ClusterState state;
  final LogWriter log;
  final ServedModels models;
  final @Nullable Aggregates aggregates;
  final RequestRules rules;
  final IdHasher hasher;
  final IdHasher drawHasher;
  final ScoringMetrics metrics;

  /** A dry run scores with a stale schedule too, since it runs before any peer has answered. */
  final boolean dryRun;

  final AtomicLong loggedCount = new AtomicLong();

  /** The bulk load that gets the next capacity, or null. */
  final AtomicReference<@Nullable Object> reservingLoad = new AtomicReference<>();

  private final NodeContext context;

  /** Stays true, since the join's return would otherwise make all restarted scorers unready. */
  private volatile boolean hasStarted;

  public ScoringService(
      NodeContext context,
      ClusterState state,
      LogWriter log,
      ServedModels models,
      @Nullable Aggregates aggregates) {
    this(context, state, log, models, aggregates, ScoringMetrics.register(context, state));
    context
        .getMetrics()
        .addGauge(
            "score_pending_bytes",
            "Size of the accepted scoring requests that have no answer yet.",
            memory.unloggedRecords::getUsedBytes);
  }

  private ScoringService(
      NodeContext context,
      ClusterState state,
      LogWriter log,
      ServedModels models,
      @Nullable Aggregates aggregates,
      ScoringMetrics metrics) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.models = models;
    this.aggregates = aggregates;
    this.metrics = metrics;
    dryRun = log instanceof DiscardingLog;
    clock = context.getClock();
    clusterClock = context.getClusterClock();
    rules = new RequestRules(context, state);
    hasher = new IdHasher(context.getCluster().idHashKey());
    drawHasher = Policy.createDrawHasher(context.getCluster().idHashKey());
    memory = new MemoryPool(context.getMemoryBytes());
  }

  /**
   * Creates a batch scorer whose methods and listeners run on {@code executor}, a single thread.
   */
  public BatchScorer createBatchScorer(Executor executor) {
    return new BatchScorer(this, executor);
  }

  /**
   * Returns whether a request can be scored and logged now, without waiting for a peer. Clients
   * avoid a scorer whose aggregates catch up, unless that has to wait for the join (promise 5).
   */
  public boolean isReady() {
    if (!log.isWritable() || !models.isFresh()) {
      return false;
    }
    if (!hasStarted && (aggregates == null || aggregates.isReady() || isJoinDown())) {
      hasStarted = true;
    }
    return hasStarted;
  }

  private boolean isJoinDown() {
    return state.isControllerDown()
        || (state.isCurrent()
            && state.getMembership().getMembers(Role.JOINER).stream()
                .noneMatch(Membership.Member::up));
  }

  /** See {@link Aggregates#readAppliedCut}; 0 on a cluster without aggregates. */
  public CompletableFuture<Long> readAggregateCut() {
    return aggregates == null || state.getSchema().listAggregates().isEmpty()
        ? CompletableFuture.completedFuture(0L)
        : aggregates.readAppliedCut();
  }

  /** Returns the number of requests that were scored and logged. */
  public long getLoggedCount() {
    return loggedCount.get();
  }

  /** Returns a service for warm-up. It runs the same code, but logs and counts nothing. */
  public ScoringService createDryRun() {
    return new ScoringService(
        context,
        state,
        new DiscardingLog(),
        models,
        aggregates == null ? null : aggregates.createDryRun(),
        ScoringMetrics.DISABLED);
  }

  private static final class DiscardingLog implements LogWriter {
    @Override
    public CompletableFuture<?> appendPredictions(byte[] entries, int callCount) {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<?> appendLabels(byte[] entries, int feedIndex, long watermark) {
      throw new UnsupportedOperationException("a dry run takes no labels");
    }

    @Override
    public boolean isWritable() {
      return true;
    }
  }
}
