package labeljoin.control.term;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.control.agent.HealthReports;
import labeljoin.control.agent.StateLease;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Lease;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.ScopedLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The services of one term. Once it has ended, none of its futures completes. */
public final class Term implements ControllerTerm {
  private static final Logger LOG = LoggerFactory.getLogger(Term.class);
  private static final long LEADERSHIP_CHECK_INTERVAL_MILLIS = 1000;

  private final NodeContext context;
  private final MetadataStore store;
  private final EndpointRouter router;
  private final ElectionResult result;
  private final ScopedLoop loop;
  private final FencedWriter writer;
  private final SplitValues splitValues;
  private final StatePublisher publisher;
  private final AgreedClock clock;
  private final HealthReports moduleHealth = new HealthReports();
  private long checkedPosition;

  public Term(
      NodeContext context,
      EventLoop controllerLoop,
      MetadataStore store,
      EndpointRouter router,
      ElectionResult result) {
    this.context = context;
    this.store = store;
    this.router = router;
    this.result = result;
    loop = new ScopedLoop(controllerLoop);
    long termId = context.createRandom().nextLong(1, Long.MAX_VALUE);
    Lease leadership = new Lease(context.getClock(), StateLease.LEADERSHIP_MILLIS);
    writer =
        new FencedWriter(store, loop, result, termId, leadership, context.getMetrics(), this::end);
    splitValues = new SplitValues(result.epoch(), context.getLimits().control().maxCommitBytes());
    publisher =
        new StatePublisher(
            loop, result.epoch(), writer::getPosition, writer::getHistory, leadership);
    clock = new AgreedClock(context);
    loop.repeatMillis(LEADERSHIP_CHECK_INTERVAL_MILLIS, this::checkLeadershipIfIdle);
  }

  /** Ends the term, if it has not ended yet. */
  public void end(ServiceException cause) {
    if (!loop.isClosed()) {
      LOG.info("node {} ends term {}: {}", context.getSelf().id(), getEpoch(), cause.getMessage());
      loop.close();
      router.removeHandlers();
    }
  }

  public boolean hasEnded() {
    return loop.isClosed();
  }

  public ElectionResult getElectionResult() {
    return result;
  }

  public StatePublisher getPublisher() {
    return publisher;
  }

  public AgreedClock getAgreedClock() {
    return clock;
  }

  public Health getModuleHealth() {
    return moduleHealth.getSum();
  }

  @Override
  public NodeContext getContext() {
    return context;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public long getEpoch() {
    return result.epoch();
  }

  @Override
  public CompletableFuture<NavigableMap<String, byte[]>> read(String prefix) {
    CompletableFuture<NavigableMap<String, byte[]>> result = new CompletableFuture<>();
    CompletableFuture<?> earlierWrites =
        writer.isBusy() ? confirmLeadership() : CompletableFuture.completedFuture(null);
    loop.onComplete(
        earlierWrites.thenCompose(ignored -> store.read(prefix)),
        entries -> {
          NavigableMap<String, byte[]> values = new TreeMap<>();
          entries.forEach((key, entry) -> values.put(key, entry.value()));
          // Without this check the values could be those of a later term.
          loop.onComplete(
              confirmLeadership(),
              _ -> {
                NavigableMap<String, byte[]> joined = splitValues.joinParts(values);
                splitValues
                    .findOrphanedParts(values.keySet())
                    .forEach(key -> write(Map.of(), Set.of(key)));
                result.complete(joined);
              },
              this::end);
        },
        this::end);
    return result;
  }

  @Override
  public CompletableFuture<?> write(Map<String, byte[]> puts, Set<String> deletes) {
    // Writes are committed in order, and a failed one ends the term.
    return splitValues.splitWrite(new SplitValues.Write(puts, deletes)).stream()
        .map(writer::write)
        .toList()
        .getLast();
  }

  @Override
  public CompletableFuture<?> confirmLeadership() {
    return write(Map.of(), Set.of());
  }

  @Override
  public <Q, R> void serve(Endpoint<Q, R> endpoint, Endpoint.Handler<Q, R> handler) {
    if (!hasEnded()) {
      router.serve(endpoint, handler);
    }
  }

  @Override
  public <T> void publish(StateKey<T> stateKey, T value) {
    publisher.publish(stateKey, value);
  }

  @Override
  public <T> @Nullable T get(StateKey<T> stateKey) {
    return publisher.get(stateKey);
  }

  @Override
  public boolean hasStored(String nodeId, StateKey<?> stateKey) {
    return publisher.hasStored(nodeId, stateKey);
  }

  @Override
  public <T> void subscribe(StateKey<T> stateKey, Consumer<T> listener) {
    publisher.subscribe(stateKey, listener);
  }

  @Override
  public long getEventTime() {
    return clock.getEventTime();
  }

  @Override
  public boolean isTimeKnown() {
    return isTimeShared(/* allowsHold= */ false);
  }

  @Override
  public boolean isTimeKnownOrHeld() {
    return isTimeShared(/* allowsHold= */ true);
  }

  private boolean isTimeShared(boolean allowsHold) {
    ClusterClock nodeClock = context.getClusterClock();
    long maxLead = nodeClock.toEventDuration(ClusterClock.MAX_SKEW_MILLIS);
    // After a suspend of this machine, the term's time is behind the node's for some seconds.
    long lag = nodeClock.isConfirmed() ? nodeClock.getEventTime() - clock.getEventTime() : 0;
    return clock.isFollowingZones(allowsHold) && !nodeClock.hasUncheckedStep() && lag <= maxLead;
  }

  @Override
  public void reportHealth(String component, Health health) {
    moduleHealth.putReport(component, health);
  }

  /** Makes a term that writes nothing notice a successor, or the loss of the store. */
  private void checkLeadershipIfIdle() {
    if (writer.getPosition() == checkedPosition && !writer.isBusy()) {
      confirmLeadership();
    }
    checkedPosition = writer.getPosition();
  }
}
