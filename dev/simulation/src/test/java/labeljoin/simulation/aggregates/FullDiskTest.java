package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import labeljoin.aggregates.placement.Placement;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Fills the disks of three nodes through each writer in turn, ends the cause, and requires that
 * scoring and the join recover without more space. An hour lasts a second.
 */
class FullDiskTest {
  private static final int KEY_COUNT = 8;
  private static final long CALL_TIMEOUT_MILLIS = 4000;
  private static final long FILL_TIMEOUT_MILLIS = 300_000;

  private AggregateCluster fixture;
  private Simulator simulator;
  private SimulatedCluster cluster;
  private SplittableRandom random;
  private int paymentCount;
  private int failureCount;
  private int textBytes;
  private boolean hasKeys;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSilentSourceReturnsWithItsLabelsAndWatermark(long seed) {
    startCluster(seed, 0, "1d");
    fillWithPredictions();

    sendWatermarks();

    assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void labelsLeaveSpaceForAnErasureAndAWatermark(long seed) {
    startCluster(seed, 0, "1d");
    fillWithPredictions();
    int refusalCount = 0;
    for (int count = 0; count < 10_000 && refusalCount < 20; count++) {
      refusalCount = isAcknowledged(sendLabels(20, null)) ? 0 : refusalCount + 1;
      simulator.runForMillis(refusalCount == 0 ? 20 : 200);
    }
    assertThat(refusalCount).as("labels that were refused in a row").isEqualTo(20);

    erasePrediction("r0");
    sendWatermarks();

    assertRecovers();
  }

  /** The source may send the watermark that frees the disks only after its backlog. */
  @Test
  @ExpectedToFail(
      value = "disk-2: the labels before a watermark have a fixed part of the reserve",
      withExceptions = AssertionError.class)
  void aSilentSourceReturnsWithALongBacklog() {
    startCluster(1, 0, "1d");
    fillWithPredictions();

    int refusalCount = 0;
    for (int batchCount = 0; batchCount < 1000; batchCount += refusalCount == 0 ? 1 : 0) {
      refusalCount = isAcknowledged(sendLabels(20, null)) ? 0 : refusalCount + 1;
      assertThat(refusalCount).as("refusals of batch %d", batchCount).isLessThan(100);
      simulator.runForMillis(refusalCount == 0 ? 20 : 200);
    }
    sendWatermarks();

    assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aBuildThatDoesNotFitWaitsAndTheServingCopiesStay(long seed) {
    startCluster(seed, 1, "30d");
    sendPayments(3000, 5);
    simulator.runForMillis(10_000);
    limitDisks(1.6);

    for (int key = 1; key < KEY_COUNT; key++) {
      String declaration = formatAggregate(key);
      cluster.callUntilAvailable(
          scorer -> scorer.admin().addAggregate(declaration).thenApply(_ -> true));
    }
    int firstIndex = paymentCount;
    sendPayments(60, 500);

    assertThat(failureCount).isZero();
    assertThat(hasWaitReason(WaitReason.Code.AGGREGATES_MOVING)).isTrue();
    waitUntil(
        "the status names the cause", () -> hasWaitReason(WaitReason.Code.AGGREGATES_DISK_FULL));
    cluster.flush();
    for (int index = firstIndex; index < paymentCount; index++) {
      assertThat(fixture.readAggregates("r" + index).getFirst()).containsOnlyKeys("count0");
    }
    assertThat(countRoleFailures()).isZero();

    simulator.getMachines().forEach(machine -> machine.getDisk().setCapacityBytes(Long.MAX_VALUE));
    fixture.waitForPlacement(placement -> placement.serving().declarations().size() == KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void servingCopiesYieldToScoringAndARetirementBringsValuesBack(long seed) {
    startCluster(seed, KEY_COUNT, "30d");
    sendPayments(3000, 5);
    simulator.runForMillis(10_000);
    limitDisks(1.2);
    waitUntil(
        "every node has deleted its copies",
        () -> {
          sendPayments(50, 40);
          return countWaitReasons(WaitReason.Code.AGGREGATES_DISK_FULL) == 3;
        });
    assertRecovers();

    for (int key = 1; key < KEY_COUNT; key++) {
      String name = "count" + key;
      cluster.callUntilAvailable(
          scorer -> scorer.admin().retireAggregate(name, true).thenApply(_ -> true));
    }
    // The old copies may have been built again, and then stay until the join needs their space.
    waitUntil(
        "the new copies serve",
        () -> {
          sendPayments(25, 40);
          return cluster
                  .getNode("n1")
                  .state()
                  .get(Placement.STATE_KEY)
                  .serving()
                  .declarations()
                  .size()
              == 1;
        });

    assertRecovers();
    assertThat(fixture.readAggregates("r" + (paymentCount - 1)).getFirst())
        .containsEntry("count0", 0.0);
    assertThat(countRoleFailures()).isZero();
  }

  /** The deadline is an eighth of the retention, which lasts 90 s. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true"})
  void erasedRowsLeaveACopyThatHasNoSpaceForAMerge(long seed, boolean losesZone) {
    startCluster(seed, 1, "30d");
    sendPayments(3000, 5);
    simulator.runForMillis(40_000);
    Map<SimulatedMachine, byte[]> largestRuns = new HashMap<>();
    for (SimulatedMachine machine : simulator.getMachines()) {
      byte[] run =
          listAggregateFiles(machine).stream()
              .max(Comparator.comparingInt(content -> content.length))
              .orElseThrow();
      largestRuns.put(machine, run);
      limitAggregateBytes(machine, countAggregateBytes(machine) + run.length * 3 / 4);
    }

    for (int index = 0; index < 20; index++) {
      erasePrediction("r" + index);
    }
    if (losesZone) {
      SimulatedMachine lost = simulator.getMachine("n3");
      lost.kill();
      largestRuns.remove(lost);
    }
    int firstIndex = paymentCount;
    sendPayments(180, 500);

    largestRuns.forEach(
        (machine, run) ->
            assertThat(
                    listAggregateFiles(machine).stream().anyMatch(file -> Arrays.equals(file, run)))
                .as("%s has its earlier run", machine.getId())
                .isFalse());
    cluster.flush();
    // Without a third copy, values are missing during a rebuild, but not in the first turns.
    for (int index = firstIndex; index < (losesZone ? firstIndex + 60 : paymentCount); index++) {
      assertThat(fixture.readAggregates("r" + index).getFirst()).containsEntry("count0", 0.0);
    }
    assertThat(hasWaitReason(WaitReason.Code.AGGREGATES_DISK_FULL)).isFalse();
  }

  private static List<byte[]> listAggregateFiles(SimulatedMachine machine) {
    return machine.getDisk().takeSnapshot().entrySet().stream()
        .filter(file -> file.getKey().startsWith("aggregates/"))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Leaves {@code byteCount} to the aggregates, whatever the other writers store or delete. */
  private void limitAggregateBytes(SimulatedMachine machine, long byteCount) {
    if (!machine.isRunning()) {
      return;
    }
    SimulatedProcess process = machine.getProcess();
    long otherBytes = machine.getDisk().getUsedBytes() - countAggregateBytes(machine);
    long reserveBytes = process.getDiskBudget().getReserveBytes(Use.DERIVED_DATA);
    machine.getDisk().setCapacityBytes(otherBytes + reserveBytes + byteCount);
    simulator.scheduleMillis(20, () -> limitAggregateBytes(machine, byteCount));
  }

  private static long countAggregateBytes(SimulatedMachine machine) {
    return machine.getDisk().getUsedBytes("aggregates/");
  }

  private void startCluster(long seed, int aggregateCount, String retention) {
    List<String> features =
        IntStream.range(0, KEY_COUNT)
            .mapToObj("  - {name: key%d, type: int64, log_only: true}"::formatted)
            .toList();
    List<String> aggregates =
        IntStream.range(0, aggregateCount).mapToObj(FullDiskTest::formatAggregate).toList();
    fixture =
        new AggregateCluster(
            seed,
            3,
            """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 3600}
      features:
        - {name: text, type: string, log_only: true}
      %s
      aggregates: [%s]
      label_sources: [{name: issuer}]
      windows: [1h]
      retention: %s
      dedupe_window: 1h
      training: {interval: 6h}
      """
                .formatted(String.join("\n", features), String.join(", ", aggregates), retention));
    simulator = fixture.simulator;
    cluster = fixture.cluster;
    random = new SplittableRandom(seed);
    hasKeys = aggregateCount > 0;
  }

  private static String formatAggregate(int key) {
    return "{name: count%d, key: key%d, function: count, window: 30d}".formatted(key, key);
  }

  /** Leaves {@code minimumCount} times the free space below which a joiner is unavailable. */
  private void limitDisks(double minimumCount) {
    for (SimulatedMachine machine : simulator.getMachines()) {
      long minBytes = machine.getProcess().getLimits().join().minUsableBytes();
      machine
          .getDisk()
          .setCapacityBytes(machine.getDisk().getUsedBytes() + (long) (minimumCount * minBytes));
    }
  }

  /** No source sends watermarks, so nothing expires. */
  private void fillWithPredictions() {
    limitDisks(2.5);
    textBytes = 400;
    int failedRoundCount = 0;
    long deadlineMillis = simulator.getNowMillis() + FILL_TIMEOUT_MILLIS;
    while (failedRoundCount < 5 && simulator.getNowMillis() < deadlineMillis) {
      failureCount = 0;
      sendPayments(50, 20);
      failedRoundCount = failureCount == 50 ? failedRoundCount + 1 : 0;
    }
    assertThat(failedRoundCount).as("rounds without a score").isEqualTo(5);
    textBytes = 0;
  }

  /** Each watermark follows a label, as that of a source with a backlog does. */
  private void sendWatermarks() {
    long watermark = simulator.getEventTime();
    sendLabels(1, watermark).exceptionallyCompose(_ -> sendLabels(0, watermark));
    simulator.scheduleMillis(200, this::sendWatermarks);
  }

  private CompletableFuture<Integer> sendLabels(int labelCount, Long watermark) {
    List<Label> labels =
        IntStream.range(0, labelCount)
            .mapToObj(
                _ -> new Label(createText(30), simulator.getEventTime(), Label.Value.FRAUD, 0))
            .toList();
    return cluster.sendLabels(
        cluster.chooseScorer(),
        new LabelBatch("issuer", 0, labels, watermark),
        CALL_TIMEOUT_MILLIS);
  }

  private void erasePrediction(String requestId) {
    long jobId =
        callController(
                ErasureProtocol.START, new ErasureProtocol.Selection(null, List.of(requestId)))
            .jobId();
    waitUntil(
        "the erasure is done",
        () ->
            callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(jobId)).state()
                == ErasureProtocol.State.DONE);
  }

  private <Q, R> R callController(Endpoint<Q, R> endpoint, Q request) {
    return cluster.callUntilAvailable(
        scorer ->
            scorer
                .services()
                .state()
                .callController(endpoint, request, TIMEOUT_MILLIS, scorer.loop()));
  }

  private void assertRecovers() {
    waitUntil(
        "scoring has resumed",
        () -> {
          failureCount = 0;
          sendPayments(20, 100);
          return failureCount == 0;
        });
    long cut = cluster.flush().number();
    cluster.waitForStatus(
        "the join has checkpointed those payments",
        status -> status.join().checkpointedCut() >= cut,
        TIMEOUT_MILLIS);
  }

  /** Unlike the simulator's method, it allows a {@code condition} that runs the simulator. */
  private void waitUntil(String description, BooleanSupplier condition) {
    long deadlineMillis = simulator.getNowMillis() + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      assertThat(simulator.getNowMillis()).as(description).isLessThan(deadlineMillis);
      simulator.runForMillis(200);
    }
  }

  /** Every key is new. It returns once each call has ended. */
  private void sendPayments(int count, long periodMillis) {
    CompletableFuture<?>[] calls = new CompletableFuture<?>[count];
    for (int index = 0; index < count; index++) {
      Map<String, Object> features = new HashMap<>(Map.of("text", createText(textBytes)));
      for (int key = 0; hasKeys && key < KEY_COUNT; key++) {
        features.put("key" + key, (long) paymentCount);
      }
      var request =
          new ScoreRequest("r" + paymentCount++, simulator.getEventTime(), "m", features, 0);
      calls[index] =
          cluster
              .score(chooseRunningScorer(), request, CALL_TIMEOUT_MILLIS)
              .handle((_, failure) -> failureCount += failure == null ? 0 : 1);
      simulator.runForMillis(periodMillis);
    }
    simulator.await(CompletableFuture.allOf(calls).thenApply(_ -> true), TIMEOUT_MILLIS);
  }

  private String chooseRunningScorer() {
    String nodeId = cluster.chooseScorer();
    return simulator.getMachine(nodeId).isRunning() ? nodeId : chooseRunningScorer();
  }

  private String createText(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private boolean isAcknowledged(CompletableFuture<?> call) {
    return simulator.await(call.handle((_, failure) -> failure == null), TIMEOUT_MILLIS);
  }

  private boolean hasWaitReason(WaitReason.Code code) {
    return countWaitReasons(code) > 0;
  }

  private long countWaitReasons(WaitReason.Code code) {
    return cluster.readStatus().health().waitReasons().stream()
        .filter(reason -> reason.code() == code)
        .count();
  }

  private double countRoleFailures() {
    return simulator.getMachines().stream()
        .mapToDouble(
            machine ->
                machine
                    .getProcess()
                    .getMetrics()
                    .getValue("role_failures_total", "role", "aggregates"))
        .sum();
  }
}
