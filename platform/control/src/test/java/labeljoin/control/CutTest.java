package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import labeljoin.control.cut.CutFiles;
import labeljoin.control.cut.CutStore;
import labeljoin.core.ErrorCode;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.log.Segment;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class CutTest {
  /** The test configuration's retention of 180 days, in wall time. */
  private static final long RETENTION_WALL_MILLIS = 1_800_000;

  @Test
  void cutsFollowTrafficAndSlowDownWhenIdle() {
    ControlCluster cluster = new ControlCluster(1, 3);
    assertThat(countCuts(cluster, 10_000)).isBetween(9L, 11L);

    cluster.startTraffic();
    // The fake log does not wake the controller, so the next idle round finds its data.
    cluster.simulator.runForMillis(1000);

    assertThat(countCuts(cluster, 10_000)).isBetween(39L, 41L);
  }

  @Test
  void aScorerThatFlushesAndOneScorerPerZoneHearOfTheJoinAtOnce() {
    ControlCluster cluster = new ControlCluster(1, 30);
    CutClient cuts = cluster.getNode(cluster.getNodeIds(Role.SCORER).getLast()).cuts();
    for (int count = 0; count < 5; count++) {
      cluster.log.length += 5;
      long cut = cluster.simulator.await(cuts.flush(1000), 50).number();
      cluster.simulator.runForMillis(10);
      assertThat(cluster.simulator.getCluster().getInitialNodes(Role.SCORER))
          .filteredOn(
              node ->
                  cluster.getNode(node.id()).agent().get(StateKeys.JOIN_PROGRESS).joinedCut()
                      >= cut)
          .extracting(NodeSpec::zone)
          .contains("a", "b", "c");
    }
  }

  @Test
  void aFlushDoesNotWaitForTheIntervalButForTheJoin() {
    ControlCluster cluster = new ControlCluster(1, 3);
    CutClient cuts = cluster.getNode("n2").cuts();
    cluster.log.length = 5;
    CutSummary flushed = cluster.simulator.await(cuts.flush(1000), 50);
    assertThat(readChain(cluster, "n3").subList(0, (int) flushed.number()))
        .anyMatch(cut -> !cut.segments().isEmpty());

    cluster.join.joining = false;

    assertThat(cluster.awaitErrorCode(cuts.flush(8000))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.await(cuts.readJoinedCut()).number()).isEqualTo(flushed.number());
    assertThat(cluster.awaitErrorCode(cuts.readSummary(1000))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({"3, 50", "30, 150"})
  void repeatedFlushesAreSpacedAndALoneOneIsNot(int nodeCount, long spacingMillis) {
    ControlCluster cluster = new ControlCluster(1, nodeCount);
    CutClient cuts = cluster.getNode(cluster.getNodeIds(Role.SCORER).getLast()).cuts();
    long startMillis = cluster.simulator.getNowMillis();
    for (int count = 0; count < 108; count++) {
      cluster.log.length += 5;
      cluster.simulator.await(cuts.flush(1000), 300);
    }
    assertThat(cluster.simulator.getNowMillis() - startMillis)
        .isBetween(100 * spacingMillis, 125 * spacingMillis);

    cluster.simulator.runForMillis(300);
    cluster.log.length += 5;
    cluster.simulator.await(cuts.flush(1000), 40);
  }

  @Test
  void metadataStaysBoundedWhileTheJoinOrTheArchiveIsDown() {
    ControlCluster cluster = new ControlCluster(2, 3);
    cluster.join.checkpointing = false;
    cluster.join.joining = false;
    cluster.startTraffic();
    assertThat(countCuts(cluster, 600_000)).isBetween(600L, 640L);
    assertThat(cluster.simulator.getMetadata().getEntries()).hasSizeLessThan(25);

    cluster.archive.available = false;
    cluster.simulator.runForMillis(300_000);
    assertThat(cluster.simulator.getMetadata().getEntries()).hasSizeLessThan(140);
    assertThat(cluster.getHealth("n1").formatReasons())
        .anyMatch(reason -> reason.contains("archive"));

    cluster.archive.available = true;
    cluster.join.joining = true;
    checkChain(cluster, "n2");
  }

  @Test
  void summariesStayReadableForTheRetentionAndThenTheirFilesAreDeleted() {
    ControlCluster cluster = new ControlCluster(3, 3);
    CutSummary early = cluster.flush("n1");
    cluster.simulator.runForMillis(RETENTION_WALL_MILLIS - 5000);
    CutClient cuts = cluster.getNode("n2").cuts();
    assertThat(cluster.await(cuts.readSummary(early.number())))
        .usingRecursiveComparison()
        .isEqualTo(early);
    assertThat(cluster.awaitErrorCode(cuts.readCuts(0, 1))).isEqualTo(ErrorCode.EXPIRED);
    int fileCount = countCutFiles(cluster);

    cluster.simulator.runForMillis(7000);
    assertThat(cluster.awaitErrorCode(cuts.readSummary(early.number())))
        .isEqualTo(ErrorCode.EXPIRED);
    cluster.simulator.runForMillis(RETENTION_WALL_MILLIS / 2);

    assertThat(countCutFiles(cluster)).isBetween(fileCount - 5, fileCount + 5);
    assertThat(cluster.awaitErrorCode(cluster.getNode("n3").cuts().readSummary(early.number())))
        .isEqualTo(ErrorCode.EXPIRED);
  }

  @Test
  void cutsAroundTheGapOfARestoreAreReadableInEveryTier() {
    ControlCluster cluster = new ControlCluster(4, 3);
    cluster.join.checkpointing = false;
    cluster.startTraffic();
    cluster.simulator.runForMillis(10_000);
    long nextCut = (1L << 40) + 3;
    AtomicLong lastCut = new AtomicLong();
    cluster.prepareMetadata =
        term ->
            lastCut.get() > 0
                ? CompletableFuture.completedFuture(true)
                : term.read("cut.")
                    .thenCompose(
                        values -> {
                          lastCut.set(
                              CutFiles.decodeCut(values.lowerEntry("cut.number/").getValue())
                                  .summary()
                                  .number());
                          CutStore.skipCuts(values, term.getContext(), lastCut.get(), nextCut);
                          return term.write(values, Set.of()).thenApply(_ -> true);
                        });
    cluster.simulator.getMachines().forEach(SimulatedMachine::losePower);
    resumeNodes(cluster);
    cluster.simulator.runForMillis(60_000);

    List<Cut> chain = new ArrayList<>(cluster.await(cluster.getNode("n2").cuts().readCuts(0, 1)));
    while (chain.getLast().summary().number() < nextCut + 100) {
      Cut previous = chain.getLast();
      List<Cut> cuts =
          cluster.await(cluster.getNode("n2").cuts().readCuts(previous.summary().number(), 5));
      assertThat(cuts.getFirst().previousHash()).isEqualTo(previous.computeHash());
      chain.addAll(cuts);
    }
    assertThat(chain.get((int) lastCut.get()).summary().number()).isEqualTo(nextCut);

    cluster.join.checkpointing = true;
    cluster.simulator.runForMillis(60_000);
    CutClient cuts = cluster.getNode("n3").cuts();
    assertThat(cluster.awaitErrorCode(cuts.readCuts(nextCut, 1))).isEqualTo(ErrorCode.EXPIRED);
    for (Cut cut : chain) {
      assertThat(cluster.await(cuts.readSummary(cut.summary().number())))
          .usingRecursiveComparison()
          .isEqualTo(cut.summary());
    }
    assertThat(cluster.awaitErrorCode(cuts.readSummary(lastCut.get() + 1)))
        .isEqualTo(ErrorCode.EXPIRED);
    assertThat(cluster.awaitErrorCode(cuts.readSummary(nextCut - 1))).isEqualTo(ErrorCode.EXPIRED);
  }

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("labeljoin.seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void cutsFormOneChainUnderRandomFaults(long seed) {
    ControlCluster cluster = new ControlCluster(seed, seed % 2 == 0 ? 3 : 9);
    Simulator simulator = cluster.simulator;
    cluster.join.checkpointing = false;
    cluster.startTraffic();
    simulator.getNetwork().setFaults(0.02, 0.02, 0.05, 2000);
    simulator.getMetadata().setFailureProbability(0.01);
    Map<Long, Long> timesByCut = new TreeMap<>();
    AtomicLong highestJoinedCut = new AtomicLong();
    for (int step = 0; step < 40; step++) {
      SimulatedMachine machine =
          simulator
              .getMachines()
              .get(simulator.getRandom().nextInt(simulator.getMachines().size()));
      injectFault(cluster, machine);
      simulator.runForMillis(simulator.getRandom().nextInt(3000));
      long lowerBound = highestJoinedCut.get();
      cluster
          .getNode(machine.getId())
          .cuts()
          .readJoinedCut()
          .thenAccept(
              cut -> {
                highestJoinedCut.accumulateAndGet(cut.number(), Math::max);
                if (cut.number() < lowerBound
                    || timesByCut.computeIfAbsent(cut.number(), number -> cut.time())
                        != cut.time()) {
                  simulator.fail(
                      new AssertionError(
                          "joined cut " + cut.number() + " is stale or has changed"));
                }
              });
    }
    healCluster(cluster);

    List<Cut> chain = checkChain(cluster, "n1");

    timesByCut.remove(0L);
    timesByCut.forEach(
        (number, time) ->
            assertThat(chain.get(number.intValue() - 1).summary().time()).isEqualTo(time));
  }

  private static void injectFault(ControlCluster cluster, SimulatedMachine machine) {
    Simulator simulator = cluster.simulator;
    switch (simulator.getRandom().nextInt(8)) {
      case 0 -> machine.losePower();
      case 1 -> machine.setPaused(true);
      case 2 -> simulator.getNetwork().isolate(machine.getId());
      case 3 ->
          simulator
              .getNetwork()
              .block(machine.getId(), Objects.requireNonNullElse(cluster.findControllerId(), "n1"));
      case 4 -> cluster.startNode(machine.getId());
      // Only one clock is ever wrong.
      case 5 ->
          simulator
              .getMachine("n1")
              .setWallOffsetMillis(simulator.getRandom().nextLong(-60_000, 60_000));
      default -> resumeNodes(cluster);
    }
  }

  private static void resumeNodes(ControlCluster cluster) {
    cluster.simulator.getNetwork().heal();
    for (SimulatedMachine machine : cluster.simulator.getMachines()) {
      machine.setPaused(false);
      if (!machine.isRunning()) {
        cluster.startNode(machine.getId());
      }
    }
  }

  private static void healCluster(ControlCluster cluster) {
    cluster.simulator.getNetwork().setFaults(0, 0, 0, 0);
    cluster.simulator.getMetadata().setFailureProbability(0);
    resumeNodes(cluster);
    cluster.waitUntilHealthy();
  }

  /**
   * Flushes, and checks that the cuts cover the log once, in order, and that nothing moves back.
   */
  private static List<Cut> checkChain(ControlCluster cluster, String nodeId) {
    long acknowledgedLength = cluster.log.length;
    cluster.flush(nodeId);
    List<Cut> chain = readChain(cluster, nodeId);
    long length = 0;
    Cut previous = null;
    for (Cut cut : chain) {
      for (Segment segment : cut.segments()) {
        assertThat(segment.startOffset()).isEqualTo(length);
        length = segment.endOffset();
      }
      assertThat(cut.previousHash()).isEqualTo(previous == null ? 0 : previous.computeHash());
      assertThat(cut.summary().watermarks()[0]).isLessThanOrEqualTo(cut.summary().time());
      if (previous != null) {
        assertThat(cut.summary().time()).isGreaterThanOrEqualTo(previous.summary().time());
        assertThat(cut.summary().watermarks()[0])
            .isGreaterThanOrEqualTo(previous.summary().watermarks()[0]);
        assertThat(cut.summary().frontiers()[0])
            .isGreaterThanOrEqualTo(previous.summary().frontiers()[0]);
      }
      previous = cut;
    }
    assertThat(length).isGreaterThanOrEqualTo(acknowledgedLength);
    long oneMillisecond = (long) cluster.simulator.getCluster().config().clockSpeed();
    assertThat(previous.summary().time())
        .isLessThanOrEqualTo(cluster.simulator.getEventTime() + oneMillisecond);
    return chain;
  }

  private static List<Cut> readChain(ControlCluster cluster, String nodeId) {
    List<Cut> chain = new ArrayList<>();
    while (chain.addAll(cluster.await(cluster.getNode(nodeId).cuts().readCuts(chain.size(), 5)))) {
      assertThat(chain.getLast().summary().number()).isEqualTo(chain.size());
    }
    return chain;
  }

  private static long countCuts(ControlCluster cluster, long millis) {
    long startCut = cluster.getNewestCut("n1").number();
    cluster.simulator.runForMillis(millis);
    return cluster.getNewestCut("n1").number() - startCut;
  }

  private static int countCutFiles(ControlCluster cluster) {
    return cluster.archive.files.subMap("cut-", "cut.").size();
  }
}
