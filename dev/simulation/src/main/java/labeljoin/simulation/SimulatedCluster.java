package labeljoin.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.control.AdminClient;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.Pages;
import labeljoin.core.runtime.EventLoop;
import labeljoin.node.Node;
import labeljoin.node.NodeServices;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.ReadService;
import labeljoin.node.api.StatusService;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;

/**
 * A cluster of the production components in a {@link Simulator}, with the calls of a client. Faults
 * are injected through {@link #getSimulator}; a machine that has stopped is started again with
 * {@link #start}.
 */
public final class SimulatedCluster {
  /** The longest call is a flush. */
  static final long CALL_TIMEOUT_MILLIS = ReadService.FLUSH_TIMEOUT_MILLIS + 1000;

  private static final long RETRY_TIMEOUT_MILLIS = 60_000;
  private static final long RETRY_DELAY_MILLIS = 200;

  private final Simulator simulator;
  private ApiTypes types;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<String, SimulatedScorer> scorers = new TreeMap<>();

  private List<SimulatedMachine> avoidedMachines = List.of();

  /** Starts every machine of {@code simulator}. */
  public SimulatedCluster(Simulator simulator) {
    this.simulator = simulator;
    types = new ApiTypes(simulator.getCluster().config());
    simulator.getMachines().forEach(machine -> start(machine.getId()));
  }

  public Simulator getSimulator() {
    return simulator;
  }

  /** Sets the configuration that the run will end with. */
  void setFinalConfig(PipelineConfig config) {
    types = new ApiTypes(config);
  }

  ApiTypes getTypes() {
    return types;
  }

  /** Starts the node, after killing it if it runs, unless it knows that it was replaced. */
  public void start(String nodeId) {
    SimulatedMachine machine = simulator.getMachine(nodeId);
    if (machine.knowsOfOwnReplacement()) {
      return;
    }
    machine.getDisk().cancelInterrupt();
    SimulatedProcess process = machine.start();
    Node node = Node.start(process, state -> process.createMetadataStore());
    nodes.put(nodeId, node);
    checkMonotonicProgress(node, process.createLoop("invariants"));
    node.state()
        .subscribe(
            StateKeys.DISK_CONFIRMED,
            process.createLoop("confirmation"),
            _ -> simulator.getMetadata().markVerified(machine));
    NodeServices services = node.scorer();
    if (services != null) {
      scorers.put(nodeId, SimulatedScorer.start(services));
    }
  }

  /** Starts a replaced machine again, unless it knows of that. No client calls it. */
  void startReplacedMachine(SimulatedMachine machine) {
    if (!machine.isRunning() && !machine.knowsOfOwnReplacement()) {
      SimulatedProcess process = machine.start();
      Node.start(process, _ -> process.createMetadataStore());
    }
  }

  /** Permanently discards the node's machine. */
  public void removeMachine(String nodeId) {
    simulator.removeMachine(nodeId);
    scorers.remove(nodeId);
  }

  private static void checkMonotonicProgress(Node node, EventLoop loop) {
    AtomicReference<JoinProgress> newest = new AtomicReference<>(new JoinProgress(0, 0, 0, 0, 0));
    node.state()
        .subscribe(
            StateKeys.JOIN_PROGRESS,
            loop,
            progress -> {
              JoinProgress previous = newest.getAndSet(progress);
              if (progress.joinedCut() < previous.joinedCut()
                  || progress.checkpointedCut() < previous.checkpointedCut()) {
                throw new AssertionError("MONOTONIC_PROGRESS: " + progress + " after " + previous);
              }
            });
  }

  /** Returns the components of the node's newest process. */
  public Node getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId), nodeId);
  }

  public SimulatedScorer getScorer(String nodeId) {
    return Objects.requireNonNull(scorers.get(nodeId), nodeId);
  }

  public List<String> getScorerIds() {
    return List.copyOf(scorers.keySet());
  }

  /** Returns whether a scorer regards a scorer as down, after which large keys may lag by 1 s. */
  public boolean hasFailedScorer() {
    return scorers.values().stream()
        .flatMap(
            scorer -> scorer.services().state().getMembership().getMembers(Role.SCORER).stream())
        .anyMatch(member -> !member.up());
  }

  /** Keeps {@link #callUntilAvailable} away from scorers that may never answer. */
  void setAvoidedMachines(List<SimulatedMachine> machines) {
    avoidedMachines = machines;
  }

  public String chooseScorer() {
    return getScorerIds().get(simulator.getRandom().nextInt(scorers.size()));
  }

  /**
   * Calls a scorer as a client would: the future fails with {@code UNAVAILABLE} if the node is down
   * or the timeout passes.
   */
  public <T> CompletableFuture<T> call(
      String nodeId,
      long timeoutMillis,
      Function<SimulatedScorer, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    SimulatedScorer scorer = getScorer(nodeId);
    SimulatedProcess process = simulator.getMachine(nodeId).getProcess();
    simulator.scheduleMillis(
        process == null ? 1 : timeoutMillis,
        () ->
            result.completeExceptionally(ServiceException.unavailable("no reply from " + nodeId)));
    if (process != null) {
      // A reply is a task of the scorer's loop, so a node that has died or is paused sends none.
      scorer
          .loop()
          .execute(
              () -> {
                try {
                  scorer
                      .loop()
                      .onComplete(
                          operation.apply(scorer),
                          value -> simulator.scheduleMillis(0, () -> result.complete(value)),
                          failure ->
                              simulator.scheduleMillis(
                                  0, () -> result.completeExceptionally(failure)));
                } catch (ServiceException refusal) {
                  simulator.scheduleMillis(0, () -> result.completeExceptionally(refusal));
                }
              });
    }
    return result;
  }

  public CompletableFuture<ScoreReply> score(
      String nodeId, ScoreRequest request, long timeoutMillis) {
    return call(nodeId, timeoutMillis, scorer -> submitScore(scorer, request));
  }

  /** Submits {@code requests} in one task, as a batch call does. Each has its own result. */
  List<CompletableFuture<ScoreReply>> scoreBatch(
      String nodeId, List<ScoreRequest> requests, long timeoutMillis) {
    CompletableFuture<List<CompletableFuture<ScoreReply>>> batch =
        call(
            nodeId,
            timeoutMillis,
            scorer -> {
              List<CompletableFuture<ScoreReply>> replies =
                  requests.stream().map(request -> submitScore(scorer, request)).toList();
              return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                  .handle((_, _) -> replies);
            });
    return IntStream.range(0, requests.size())
        .mapToObj(index -> batch.thenCompose(replies -> replies.get(index)))
        .toList();
  }

  private CompletableFuture<ScoreReply> submitScore(SimulatedScorer scorer, ScoreRequest request) {
    return scorer
        .batchScorer()
        .score(types.toRecord(request))
        .thenApply(result -> new ScoreReply(result.score(), result.modelVersion()));
  }

  public CompletableFuture<Integer> sendLabels(
      String nodeId, LabelBatch batch, long timeoutMillis) {
    return call(
        nodeId,
        timeoutMillis,
        scorer ->
            scorer
                .labels()
                .append(ApiTypes.toBatch(batch))
                .thenApply(LabelService.Receipt::acceptedCount));
  }

  /**
   * Runs the simulator until {@code operation} succeeds on some scorer; it is retried while it is
   * {@code UNAVAILABLE}.
   */
  public <T> T callUntilAvailable(Function<SimulatedScorer, CompletableFuture<T>> operation) {
    long deadlineMillis = simulator.getNowMillis() + RETRY_TIMEOUT_MILLIS;
    while (true) {
      String nodeId = chooseScorer();
      if (avoidedMachines.contains(simulator.getMachine(nodeId))) {
        continue;
      }
      try {
        return simulator.await(
            call(
                nodeId,
                simulator.getMachine(nodeId).isResponsive() ? CALL_TIMEOUT_MILLIS : 1,
                operation),
            CALL_TIMEOUT_MILLIS + 1);
      } catch (ServiceException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || simulator.getNowMillis() > deadlineMillis) {
          throw e;
        }
        simulator.runForMillis(RETRY_DELAY_MILLIS);
      }
    }
  }

  /** Runs {@code nodes confirm}, unless the node's machine is discarded meanwhile. */
  public void confirmDisk(String nodeId) {
    callUntilAvailable(
        scorer ->
            simulator.getMachines().stream().noneMatch(machine -> machine.getId().equals(nodeId))
                ? CompletableFuture.completedFuture(true)
                : new AdminClient(scorer.services().context(), scorer.services().state())
                    .confirmDisk(nodeId)
                    .thenApply(_ -> true));
  }

  public CutSummary flush() {
    return callUntilAvailable(scorer -> scorer.reads().flush());
  }

  public StatusService.Status readStatus() {
    return callUntilAvailable(scorer -> scorer.status().readStatus());
  }

  /**
   * Runs the simulator until the status satisfies {@code condition}, and fails with its wait
   * reasons otherwise.
   */
  public void waitForStatus(
      String description, Predicate<StatusService.Status> condition, long timeoutMillis) {
    long deadlineMillis = simulator.getNowMillis() + timeoutMillis;
    for (StatusService.Status status = readStatus();
        status.stale() || !condition.test(status);
        status = readStatus()) {
      if (simulator.getNowMillis() > deadlineMillis) {
        throw new AssertionError(
            "timed out after "
                + timeoutMillis
                + " ms waiting until "
                + description
                + ": "
                + status.health()
                + ", "
                + status.join()
                + ", "
                + status.training());
      }
      simulator.runForMillis(RETRY_DELAY_MILLIS);
    }
  }

  /** Reads every page. */
  public static <T> CompletableFuture<List<T>> readAll(Pages<T> pages) {
    return readRemaining(pages, new ArrayList<>());
  }

  private static <T> CompletableFuture<List<T>> readRemaining(Pages<T> pages, List<T> items) {
    return pages
        .readNext()
        .thenCompose(
            page ->
                items.addAll(page)
                    ? readRemaining(pages, items)
                    : CompletableFuture.completedFuture(items));
  }
}
