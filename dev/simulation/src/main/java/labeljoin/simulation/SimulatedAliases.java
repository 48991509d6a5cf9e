package labeljoin.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.record.Alias;
import labeljoin.core.record.LabelEvent;
import labeljoin.node.api.LabelService;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.LabelBatch;

/**
 * Sends labels under aliases of their request ids, before or after those aliases, and sends
 * conflicting aliases. The auditor's model is that such a label equals one that names the request
 * id, and is acknowledged once both calls are.
 */
final class SimulatedAliases {
  private static final String PREFIX = "alias-of-";
  private static final long TIMEOUT_MILLIS = 400;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int MAX_CALL_GAP_MILLIS = 600;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final List<String> acknowledgedIds = new ArrayList<>();
  private final Set<Alias> conflicts = new HashSet<>();
  private int openCallCount;

  SimulatedAliases(SimulatedCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
    simulator = cluster.getSimulator();
  }

  /** Returns the request id that {@code event} is meant for. */
  static String getRequestId(LabelEvent event) {
    return event.aliased() ? event.requestId().substring(PREFIX.length()) : event.requestId();
  }

  boolean isIdle() {
    return openCallCount == 0;
  }

  /**
   * Sends {@code batch}, which has no watermark, and its aliases, each until it is acknowledged.
   */
  void sendLabels(LabelBatch batch, Runnable onAcknowledged) {
    List<LabelService.Label> labels = new ArrayList<>();
    List<Alias> aliases = new ArrayList<>();
    for (LabelService.Label label : ApiTypes.toBatch(batch).labels()) {
      Alias alias = new Alias(PREFIX + label.requestId(), label.requestId());
      aliases.add(alias);
      labels.add(
          new LabelService.Label(
              alias.name(),
              label.labelTime(),
              label.value(),
              label.revision(),
              true,
              label.labelId(),
              label.eventTime(),
              label.dateOnly()));
      if (random.nextInt(5) == 0) {
        labels.add(label);
      }
    }
    var aliased = new LabelService.Batch(batch.source(), batch.partition(), labels, Times.NONE);
    int[] pendingCount = {2};
    Runnable onCallAcknowledged =
        () -> {
          if (--pendingCount[0] == 0) {
            aliases.forEach(alias -> acknowledgedIds.add(alias.requestId()));
            onAcknowledged.run();
          }
        };
    scheduleCall(scorer -> scorer.labels().append(aliased), onCallAcknowledged);
    scheduleCall(
        scorer -> scorer.labels().appendAliases(new LabelService.AliasBatch(aliases, Times.NONE)),
        onCallAcknowledged);
  }

  /**
   * Returns an action that sends another request id for an alias that is acknowledged by now. It is
   * logged later than the alias if a flush separates this call from the action.
   */
  Runnable prepareConflict() {
    if (acknowledgedIds.isEmpty()) {
      return () -> {};
    }
    String requestId = acknowledgedIds.get(random.nextInt(acknowledgedIds.size()));
    String otherId = acknowledgedIds.get(random.nextInt(acknowledgedIds.size()));
    Alias alias = new Alias(PREFIX + requestId, otherId);
    return otherId.equals(requestId)
        ? () -> {}
        : () ->
            scheduleCall(
                scorer ->
                    scorer
                        .labels()
                        .appendAliases(new LabelService.AliasBatch(List.of(alias), Times.NONE)),
                () -> conflicts.add(alias));
  }

  /** Checks that the cluster reports exactly the conflicts that were sent. */
  void checkConflicts() {
    cluster.flush();
    List<AliasConflict> reported =
        cluster.callUntilAvailable(
            scorer ->
                scorer
                    .reads()
                    .readAliasConflicts()
                    .thenCompose(snapshot -> SimulatedCluster.readAll(snapshot.pages())));
    Set<Alias> rejected =
        reported.stream()
            .filter(conflict -> conflict.alias().equals(PREFIX + conflict.requestId()))
            .map(conflict -> new Alias(conflict.alias(), conflict.rejectedRequestId()))
            .collect(Collectors.toSet());
    if (reported.size() != conflicts.size() || !rejected.equals(conflicts)) {
      throw new AssertionError("ALIAS_CONFLICTS: expected " + conflicts + ", but got " + reported);
    }
  }

  private <T> void scheduleCall(
      Function<SimulatedScorer, CompletableFuture<T>> operation, Runnable onAcknowledged) {
    openCallCount++;
    simulator.scheduleMillis(
        random.nextInt(MAX_CALL_GAP_MILLIS), () -> sendCall(operation, onAcknowledged));
  }

  private <T> void sendCall(
      Function<SimulatedScorer, CompletableFuture<T>> operation, Runnable onAcknowledged) {
    cluster
        .call(cluster.chooseScorer(), TIMEOUT_MILLIS, operation)
        .whenComplete(
            (_, failure) ->
                simulator.scheduleMillis(
                    failure == null ? 0 : RETRY_DELAY_MILLIS,
                    () -> {
                      if (failure == null) {
                        openCallCount--;
                        onAcknowledged.run();
                      } else if (((ServiceException) ServiceException.unwrap(failure)).getCode()
                          == ErrorCode.UNAVAILABLE) {
                        sendCall(operation, onAcknowledged);
                      } else {
                        throw new AssertionError("VALID_INPUT: " + failure.getMessage(), failure);
                      }
                    }));
  }
}
