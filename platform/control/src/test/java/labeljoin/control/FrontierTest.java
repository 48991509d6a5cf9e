package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

/** Feeds 0 and 1 count for every window, 2 and 3 from one day, and 4 from seven days. */
class FrontierTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long YEAR_MILLIS = 365 * 24 * HOUR_MILLIS;

  private final ControlCluster cluster = new ControlCluster(4, 3);
  private final Simulator simulator = cluster.simulator;

  @Test
  void aSilentFeedHoldsOnlyTheWindowsThatItCountsForAcrossARestart() {
    long watermark = simulator.getEventTime() - HOUR_MILLIS;
    Arrays.fill(cluster.log.watermarks, 0, 4, watermark);
    restartAllNodes();

    CutSummary cut = cluster.flush("n1");

    assertThat(cut.watermarks())
        .containsExactly(watermark, watermark, watermark, watermark, Times.NONE);
    assertThat(cut.frontiers())
        .containsExactly(
            watermark - HOUR_MILLIS,
            watermark - 24 * HOUR_MILLIS,
            Times.NONE,
            Times.NONE,
            Times.NONE);
  }

  @Test
  void noWatermarkOrTimeMovesBackAfterAPowerLossWithSlowClocks() {
    Arrays.fill(cluster.log.watermarks, simulator.getEventTime());
    CutSummary before = cluster.flush("n1");
    Arrays.fill(cluster.log.watermarks, before.time() - YEAR_MILLIS);
    simulator.getMachines().forEach(machine -> machine.setWallOffsetMillis(-60_000));
    restartAllNodes();

    CutSummary after = cluster.flush("n2");

    assertThat(after.watermarks()).isEqualTo(before.watermarks());
    assertThat(after.frontiers()).isEqualTo(before.frontiers());
    assertThat(after.time()).isGreaterThanOrEqualTo(before.time());
  }

  @Test
  void aFastClockClosesNoWindowEarlyEvenOnTheController() {
    String fastId = cluster.findControllerId();
    simulator.getMachine(fastId).setWallOffsetMillis(HOUR_MILLIS);
    simulator.runForMillis(2000);
    Arrays.fill(cluster.log.watermarks, simulator.getEventTime() + YEAR_MILLIS);

    CutSummary first = cluster.flush("n1");
    assertThat(first.time()).isLessThanOrEqualTo(simulator.getEventTime() + toEventDuration(1));
    assertThat(Arrays.stream(first.watermarks())).allMatch(watermark -> watermark <= first.time());

    simulator.getMachine(cluster.findStandbyId()).kill();
    cluster.startNode(fastId);
    simulator.runForMillis(20_000);
    CutSummary later = cluster.flush(fastId);
    assertThat(later.time())
        .isBetween(
            simulator.getEventTime() - toEventDuration(1000),
            simulator.getEventTime() + toEventDuration(1));
    assertThat(later.watermarks())
        .as("silence advances no watermark")
        .isEqualTo(first.watermarks());
    assertThat(cluster.getHealth(fastId).formatReasons())
        .anyMatch(reason -> reason.contains("fast clock"));
  }

  @Test
  void timeIgnoresClocksThatAreFastInTurnAndFollowsAStepOfAll() {
    for (SimulatedMachine machine : simulator.getMachines()) {
      machine.setWallOffsetMillis(HOUR_MILLIS);
      simulator.runForMillis(5000);
      machine.setWallOffsetMillis(0);
    }
    assertThat(cluster.flush("n1").time())
        .isLessThanOrEqualTo(simulator.getEventTime() + toEventDuration(1));

    simulator.getMachines().forEach(machine -> machine.setWallOffsetMillis(60_000));
    simulator.runForMillis(5000);

    assertThat(cluster.flush("n1").time())
        .isGreaterThan(simulator.getEventTime() + toEventDuration(59_000));
  }

  @Test
  void aFlushShowsAWatermarkFromASlightlyFastClockInFull() {
    long watermark = simulator.getEventTime() + toEventDuration(300);
    Arrays.fill(cluster.log.watermarks, watermark);

    CutSummary cut = cluster.flush("n1");

    assertThat(cut.watermarks()).containsOnly(watermark);
    assertThat(cut.time()).isGreaterThanOrEqualTo(watermark);
  }

  @Test
  void onlyAFlushMovesAFrontierByASmallStep() {
    long watermark = simulator.getEventTime() - HOUR_MILLIS;
    Arrays.fill(cluster.log.watermarks, watermark);
    cluster.flush("n1");

    Arrays.fill(cluster.log.watermarks, watermark + 1);
    simulator.runForMillis(3000);

    assertThat(cluster.getNewestCut("n1").watermarks()).containsOnly(watermark + 1);
    assertThat(cluster.getNewestCut("n1").frontiers()[0]).isEqualTo(watermark - HOUR_MILLIS);
    assertThat(cluster.flush("n1").frontiers()[0]).isEqualTo(watermark + 1 - HOUR_MILLIS);
  }

  @Test
  void aWindowThatNoSourceCountsForFollowsTheClock() {
    String yaml =
        TestClusters.CONFIG_YAML.replace(
            "customer, partitions: 2", "customer, partitions: 2, min_delay: 1h");
    CutSummary cut =
        new ControlCluster(5, TestClusters.createSpec(3, ConfigParser.parse(yaml))).flush("n1");

    assertThat(cut.frontiers()).startsWith(cut.time() - HOUR_MILLIS, Times.NONE);
  }

  private long toEventDuration(long wallMillis) {
    return (long) (wallMillis * simulator.getCluster().config().clockSpeed());
  }

  private void restartAllNodes() {
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    simulator.getMachines().forEach(machine -> cluster.startNode(machine.getId()));
    cluster.waitUntilHealthy();
  }
}
