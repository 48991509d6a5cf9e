package labeljoin.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.control.AdminClient;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Window;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.Pipeline;

/**
 * Adds sources and windows and sets the retention at random times, as an operator would: one
 * command at a time, each repeated until it is acknowledged.
 */
final class ConfigChanges {
  private static final long CALL_TIMEOUT_MILLIS = 2000;

  /** A command takes 4 s while a live scorer cannot store it, as with a hung disk. */
  private static final long RETRY_TIMEOUT_MILLIS = 5000;

  private static final long RETRY_MILLIS = 300;
  private static final long MAX_GAP_MILLIS = 4000;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Consumer<String> trace;
  private final Queue<ConfigChange> pending;
  private final PipelineConfig expected;

  /** The run ends with {@code finalRetentionMillis}, and never has a shorter retention. */
  ConfigChanges(SimulatedCluster cluster, long finalRetentionMillis, Consumer<String> trace) {
    this.cluster = cluster;
    this.trace = trace;
    simulator = cluster.getSimulator();
    random = simulator.getRandom().split();
    List<ConfigChange> changes =
        new ArrayList<>(
            List.of(
                ConfigChange.addSource(
                    new LabelSource("review", 2, 0), random.nextBoolean() ? "customer" : "issuer"),
                ConfigChange.addSource(new LabelSource("scheme", 1, Pipeline.HOUR), null),
                ConfigChange.addWindow(new Window("30m", 30 * Pipeline.MINUTE)),
                ConfigChange.addWindow(new Window("5h", 5 * Pipeline.HOUR)),
                ConfigChange.setRetention(finalRetentionMillis * 3 / 2, Times.NONE)));
    Collections.shuffle(changes, random);
    changes.add(ConfigChange.setRetention(finalRetentionMillis, Times.NONE));
    pending = new ArrayDeque<>(changes);
    expected = simulator.getCluster().config().applyChanges(changes);
    cluster.setFinalConfig(expected);
  }

  void start(SimulatedClients clients) {
    if (!pending.isEmpty()) {
      simulator.scheduleMillis(
          random.nextLong(MAX_GAP_MILLIS),
          () -> sendNext(clients, simulator.getEventTime(), CALL_TIMEOUT_MILLIS));
    }
  }

  boolean isDone() {
    return pending.isEmpty();
  }

  /** Checks that each command took effect once, and gives the auditor the windows' start times. */
  void checkFinalConfig() {
    PipelineConfig actual =
        cluster.callUntilAvailable(
            scorer -> scorer.services().state().confirmCurrent().thenApply(_ -> getConfig(scorer)));
    if (!describeConfig(actual).equals(describeConfig(expected))) {
      throw new AssertionError(
          "CONFIGURATION: " + describeConfig(actual) + ", not " + describeConfig(expected));
    }
    cluster.setFinalConfig(actual);
  }

  private static List<?> describeConfig(PipelineConfig config) {
    return List.of(
        config.version(),
        config.retentionMillis(),
        config.windows().stream().map(Window::name).toList(),
        config.sourcePrecedence().stream()
            .map(index -> config.labelSources().get(index).name())
            .toList());
  }

  private static PipelineConfig getConfig(SimulatedScorer scorer) {
    return scorer.services().state().getConfig(scorer.services().context());
  }

  private void sendNext(SimulatedClients clients, long firstSendTime, long timeoutMillis) {
    ConfigChange change = pending.element();
    // Without a deadline, a paused scorer could relay an earlier retention after the last one.
    long deadline = simulator.getEventTime() + toEventDuration(CALL_TIMEOUT_MILLIS);
    cluster
        .call(
            cluster.chooseScorer(),
            timeoutMillis,
            scorer ->
                sendCommand(scorer.admin().withGuard(CommandGuard.ofDeadline(deadline)), change)
                    .thenApply(_ -> getConfig(scorer)))
        .whenComplete(
            (config, failure) ->
                simulator.scheduleMillis(
                    0,
                    () -> {
                      if (failure == null) {
                        finishChange(clients, config, firstSendTime);
                      } else if (((ServiceException) failure).getCode() == ErrorCode.UNAVAILABLE) {
                        simulator.scheduleMillis(
                            RETRY_MILLIS,
                            () -> sendNext(clients, firstSendTime, RETRY_TIMEOUT_MILLIS));
                      } else {
                        throw new AssertionError(
                            "VALID_INPUT: " + change + ": " + failure.getMessage(), failure);
                      }
                    }));
  }

  private void finishChange(SimulatedClients clients, PipelineConfig config, long firstSendTime) {
    ConfigChange change = pending.remove();
    trace.accept("changed the configuration: " + change);
    if (change.source() != null) {
      clients.addSource(change.source().source());
    }
    long toleranceMillis = toEventDuration(2 * ClusterClock.MAX_SKEW_MILLIS);
    for (Window window : config.windows()) {
      if (change.window() != null
          && window.name().equals(change.window().name())
          && (window.startTime() < firstSendTime - toleranceMillis
              || window.startTime() > simulator.getEventTime() + toleranceMillis)) {
        throw new AssertionError("CONFIGURATION: " + window + " does not start during its command");
      }
    }
    start(clients);
  }

  private long toEventDuration(long wallMillis) {
    return (long) (wallMillis * expected.clockSpeed());
  }

  private static CompletableFuture<?> sendCommand(AdminClient admin, ConfigChange change) {
    if (change.source() != null) {
      return admin.addSource(change.source().source(), change.source().before());
    }
    return change.window() != null
        ? admin.addWindow(change.window())
        : admin.setRetention(Objects.requireNonNull(change.retention()).lengthMillis());
  }
}
