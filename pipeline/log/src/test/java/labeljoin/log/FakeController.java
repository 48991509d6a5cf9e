package labeljoin.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.testkit.SimulatedProcess;

/**
 * One term of a controller that runs the collector's rounds and commits their proposals as cuts.
 */
final class FakeController implements ControllerTerm {
  private static final long ROUND_MILLIS = 100;

  private final LogCluster cluster;
  private final SimulatedProcess process;
  private final EventLoop loop;
  private final LogCoordinator collector =
      new LogCoordinator(CompletableFuture::completedFuture, this::readCuts);

  /** How many calls were acknowledged when each round began, by round minus 1. */
  private final List<Integer> acknowledgedCounts = new ArrayList<>();

  private final ArrayDeque<Runnable> pendingWrites = new ArrayDeque<>();
  private Health health = Health.GOOD;
  private long longestRoundMillis;
  private boolean roundsStopped;
  private int cutReadCount;

  FakeController(LogCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.process = process;
    this.loop = process.createLoop("controller");
    loop.execute(
        () ->
            loop.onComplete(
                collector.start(this), _ -> runRound(), FakeController::failUnexpectedly));
  }

  Health getHealth() {
    return health;
  }

  /** Returns the duration of the longest round since the last call. */
  long takeLongestRoundMillis() {
    long longest = longestRoundMillis;
    longestRoundMillis = 0;
    return longest;
  }

  CompletableFuture<List<String>> declareDataLost() {
    return loop.submit(collector::declareDataLost).thenCompose(losses -> losses);
  }

  /** Starts no further round, as while the metadata holds the maximum of cuts. */
  void stopRounds() {
    roundsStopped = true;
  }

  /** Returns short pages, and fails for a third of the calls. */
  private CompletableFuture<List<Cut>> readCuts(long afterCut, int maxCount) {
    if (cutReadCount++ % 3 == 0) {
      return CompletableFuture.failedFuture(ServiceException.unavailable("injected read failure"));
    }
    long lastCut = Math.min(cluster.history.getCutCount(), afterCut + Math.min(maxCount, 10));
    List<Cut> page = new ArrayList<>();
    for (long number = afterCut + 1; number <= lastCut; number++) {
      CutSummary summary = new CutSummary(number, 0, new long[0], new double[0], new long[0], 0);
      page.add(new Cut(summary, cluster.history.getCut((int) number).segments(), 0));
    }
    return CompletableFuture.completedFuture(page);
  }

  private void runRound() {
    if (roundsStopped) {
      return;
    }
    acknowledgedCounts.add(cluster.history.getAcknowledgedCount());
    long startMillis = cluster.simulator.getNowMillis();
    loop.onComplete(
        collector.collect(acknowledgedCounts.size(), cluster.history.getCutCount() + 1L),
        proposal -> {
          longestRoundMillis =
              Math.max(longestRoundMillis, cluster.simulator.getNowMillis() - startMillis);
          commitProposal(proposal);
        },
        FakeController::failUnexpectedly);
  }

  private void commitProposal(LogCollector.Proposal proposal) {
    int flushedCount =
        proposal.coveredRound() == 0
            ? 0
            : acknowledgedCounts.get((int) proposal.coveredRound() - 1);
    commit(
            proposal.puts(),
            proposal.deletes(),
            () -> cluster.history.addCut(proposal, flushedCount))
        .thenRun(() -> loop.scheduleMillis(ROUND_MILLIS, this::runRound));
  }

  /**
   * Applies writes in order and after a delay, so that a crash can lose one, or only its
   * completion.
   */
  private CompletableFuture<?> commit(
      Map<String, byte[]> puts, Set<String> deletes, Runnable addCut) {
    CompletableFuture<Endpoint.Empty> done = new CompletableFuture<>();
    pendingWrites.add(
        () -> {
          cluster.metadata.keySet().removeAll(deletes);
          cluster.metadata.putAll(puts);
          addCut.run();
          loop.execute(() -> done.complete(Endpoint.Empty.INSTANCE));
        });
    loop.scheduleMillis(
        cluster.simulator.getRandom().nextLong(20), () -> pendingWrites.remove().run());
    return done;
  }

  private static void failUnexpectedly(ServiceException failure) {
    throw new AssertionError(failure);
  }

  @Override
  public NodeContext getContext() {
    return process;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public long getEpoch() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<NavigableMap<String, byte[]>> read(String prefix) {
    return loop.submit(() -> new TreeMap<>(cluster.metadata));
  }

  @Override
  public CompletableFuture<?> write(Map<String, byte[]> puts, Set<String> deletes) {
    return commit(puts, deletes, () -> {});
  }

  @Override
  public CompletableFuture<?> confirmLeadership() {
    throw new UnsupportedOperationException();
  }

  @Override
  public <Q, R> void serve(Endpoint<Q, R> endpoint, Endpoint.Handler<Q, R> handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> void publish(StateKey<T> stateKey, T value) {
    cluster.published.setValue(stateKey, value);
  }

  @Override
  public <T> T get(StateKey<T> stateKey) {
    return cluster.published.get(stateKey);
  }

  @Override
  public boolean hasStored(String nodeId, StateKey<?> stateKey) {
    return !cluster.coordinatorLags;
  }

  @Override
  public <T> void subscribe(StateKey<T> stateKey, Consumer<T> listener) {
    cluster.published.subscribe(stateKey, loop, listener);
  }

  @Override
  public boolean isTimeKnown() {
    return true;
  }

  @Override
  public long getEventTime() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void reportHealth(String component, Health newHealth) {
    health = newHealth;
  }
}
