package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import labeljoin.control.source.SourceProtocol;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;

/** Watermarks that reach the cuts through the controller, and not through the log. */
class ReportedWatermarkTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int CHARGEBACK_INDEX = 2;

  private final ControlCluster cluster = new ControlCluster(1, 3);
  private final Simulator simulator = cluster.simulator;
  private final long time = simulator.getEventTime();
  private final String nodeId = cluster.findStandbyId();
  private final EventLoop loop = simulator.getMachine(nodeId).getProcess().createLoop("test");

  @Test
  void noCutHasAWatermarkBeforeTheBarrierAfterItsReport() {
    cluster.log.isQuorumLost = true;
    sendWatermark(time);
    callController(SourceProtocol.ALIAS_WATERMARK, new SourceProtocol.AliasWatermark(time));
    simulator.runForMillis(20_000);
    assertThat(cluster.getNewestCut(nodeId).watermarks()[0]).isEqualTo(Times.NONE);
    assertThat(cluster.getNewestCut(nodeId).sourceProgress().aliasWatermark())
        .isEqualTo(Times.NONE);

    cluster.log.isQuorumLost = false;
    CutSummary cut = cluster.flush(nodeId);
    assertThat(cut.watermarks()[0]).isEqualTo(time);
    assertThat(cut.sourceProgress().aliasWatermark()).isEqualTo(time);
  }

  @Test
  void anAcknowledgedWatermarkSurvivesAFailover() {
    cluster.log.isQuorumLost = true;
    sendWatermark(time);
    callController(SourceProtocol.ALIAS_WATERMARK, new SourceProtocol.AliasWatermark(time));
    callController(SourceProtocol.ALIAS_WATERMARK, new SourceProtocol.AliasWatermark(time - 1));
    simulator.getMachine(cluster.findControllerId()).kill();
    cluster.log.isQuorumLost = false;

    CutSummary cut = cluster.flush(nodeId);
    assertThat(cut.watermarks()[0]).isEqualTo(time);
    assertThat(cut.sourceProgress().aliasWatermark()).isEqualTo(time);
  }

  @Test
  void aResizeDoesNotWithdrawAnAcknowledgedWatermark() {
    sendWatermark(time);
    cluster.await(cluster.getNode(nodeId).admin().resizeSource(0, 8));
    assertThat(cluster.flush(nodeId).watermarks()[0]).isEqualTo(time);
  }

  @Test
  void silenceDoesNotAdvanceAWatermarkFromTheFuture() {
    long futureTime = time + 100_000 * HOUR_MILLIS;
    sendWatermark(futureTime);
    callController(SourceProtocol.ALIAS_WATERMARK, new SourceProtocol.AliasWatermark(futureTime));
    CutSummary first = cluster.flush(nodeId);
    simulator.runForMillis(10_000);
    simulator.getMachine(cluster.findControllerId()).kill();

    CutSummary later = cluster.flush(nodeId);
    assertThat(first.watermarks()[0]).isBetween(time, first.time());
    assertThat(later.watermarks()).isEqualTo(first.watermarks());
    assertThat(later.sourceProgress()).isEqualTo(first.sourceProgress());
  }

  /** The source's {@code min_delay} exempts the two shortest windows. */
  @Test
  void theFirstAliasWatermarkLimitsItsWindowsBeforeACutHasIt() {
    long aliasTime = time - 2400 * HOUR_MILLIS;
    cluster.log.isQuorumLost = true;
    callController(SourceProtocol.ALIAS_USE, new SourceProtocol.AliasUse(CHARGEBACK_INDEX));
    callController(SourceProtocol.ALIAS_WATERMARK, new SourceProtocol.AliasWatermark(aliasTime));
    Arrays.fill(cluster.log.watermarks, time);
    simulator.runForMillis(5000);
    assertThat(cluster.getNewestCut(nodeId).frontiers())
        .containsExactly(
            time - HOUR_MILLIS, time - 24 * HOUR_MILLIS, Times.NONE, Times.NONE, Times.NONE);

    cluster.log.isQuorumLost = false;
    assertThat(cluster.flush(nodeId).frontiers()).endsWith(aliasTime, aliasTime, aliasTime);
  }

  private void sendWatermark(long watermark) {
    callController(SourceProtocol.REPORT, new SourceProtocol.Report(0, 0, watermark, null));
  }

  private <Q> void callController(Endpoint<Q, ?> endpoint, Q request) {
    cluster.await(
        cluster
            .getNode(nodeId)
            .agent()
            .callController(endpoint, request, ControlCluster.TIMEOUT_MILLIS, loop));
  }
}
