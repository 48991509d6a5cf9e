package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.source.SourceProtocol;
import labeljoin.control.source.SourceStorage;
import labeljoin.core.ErrorCode;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.LabelSource;
import labeljoin.testkit.Simulator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What waits for `sources resume`, after a rejected message or a restore. */
class SourceHoldTest {
  private static final int SOURCE_COUNT = 3;
  private static final long DAY_MILLIS = 86_400_000;

  private final ControlCluster cluster = new ControlCluster(1, 3);
  private final Simulator simulator = cluster.simulator;
  private final PipelineConfig config = simulator.getCluster().config();
  private final long time = simulator.getEventTime();
  private final String nodeId = cluster.findStandbyId();

  @Test
  void aLoggedWatermarkPassesNoRejectedMessage() {
    reportMessage(0, /* isRejected= */ false, time - 2);
    reportMessage(1, /* isRejected= */ true, time - 1);
    Arrays.fill(cluster.log.watermarks, time);
    assertThat(cluster.flush(nodeId).watermarks()).startsWith(time - 2, time, time);

    restartController();
    assertThat(cluster.flush(nodeId).watermarks()[0]).isEqualTo(time - 2);
    cluster.await(resumeSource(0, null));
    assertThat(cluster.flush(nodeId).watermarks()).containsOnly(time);
  }

  @Test
  void aResumeWithACountAcceptsNoLaterRejection() {
    reportMessage(0, /* isRejected= */ false, time - 2);
    reportMessage(1, /* isRejected= */ true, time - 1);
    long listedCount = getStates().getSource(0).rejectedCount();
    reportMessage(2, /* isRejected= */ true, time);

    assertThat(cluster.awaitErrorCode(resumeSource(0, listedCount))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(cluster.flush(nodeId).watermarks()[0]).isEqualTo(time - 2);
    cluster.await(resumeSource(0, listedCount + 1));
    assertThat(cluster.flush(nodeId).watermarks()[0]).isEqualTo(time);
  }

  @Test
  void aResumeWithoutACountAcceptsTheRejectionsThatTheOperatorHasRead() {
    assertThat(rejectTwiceAndResume()).isEqualTo(time);
  }

  /** The operator reads from Kafka, so the cluster gets the same calls as in the test above. */
  @Test
  @ExpectedToFail(
      value = "J12: the cluster cannot tell when the operator read the dead-letter topic",
      withExceptions = AssertionError.class)
  void aResumeWithoutACountAcceptsNoRejectionThatFollowedTheRead() {
    assertThat(rejectTwiceAndResume()).isLessThan(time);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, SOURCE_COUNT})
  void anAddedSourceAwaitsAResendWhileAnyOtherDoes(int resumedCount) {
    restoreSources();
    for (int sourceIndex = 0; sourceIndex < resumedCount; sourceIndex++) {
      cluster.await(resumeSource(sourceIndex, null));
    }
    cluster.await(cluster.getNode(nodeId).admin().addSource(new LabelSource("added", 1, 0), null));
    assertThat(getStates().getSource(SOURCE_COUNT).awaitsResend())
        .isEqualTo(resumedCount < SOURCE_COUNT);

    for (int sourceIndex = resumedCount; sourceIndex < SOURCE_COUNT; sourceIndex++) {
      cluster.await(resumeSource(sourceIndex, null));
    }
    restartController();
    assertThat(getStates().awaitsAnyResend()).isEqualTo(resumedCount < SOURCE_COUNT);
    cluster.await(resumeSource(SOURCE_COUNT, null));
    assertThat(getStates().awaitsAnyResend()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingExpiresBetweenARestoreAndTheFirstResume(boolean extendsRetention) {
    Arrays.fill(cluster.log.watermarks, time);
    simulator.runForMillis(30_000);
    restoreSources();
    long expiryTime = cluster.flush(nodeId).getExpiryTime();
    simulator.runForMillis(30_000);
    assertThat(cluster.flush(nodeId).getExpiryTime()).isEqualTo(expiryTime);

    if (extendsRetention) {
      cluster.await(
          cluster
              .getNode(nodeId)
              .admin()
              .setRetention(config.retentionMillis() + 100 * DAY_MILLIS));
    }
    cluster.await(resumeSource(0, null));
    simulator.runForMillis(30_000);
    assertThat(cluster.flush(nodeId).getExpiryTime() == expiryTime).isEqualTo(extendsRetention);
  }

  /** Returns the watermark afterwards. */
  private long rejectTwiceAndResume() {
    reportMessage(0, /* isRejected= */ true, time - 1);
    reportMessage(1, /* isRejected= */ true, time);
    cluster.await(resumeSource(0, null));
    return cluster.flush(nodeId).watermarks()[0];
  }

  /** Starts a controller on the sources' metadata as a restore writes it. */
  private void restoreSources() {
    cluster.prepareMetadata =
        term -> {
          Map<String, byte[]> values = new TreeMap<>();
          SourceStorage.requireResend(values, config);
          return term.write(values, Set.of());
        };
    restartController();
    cluster.prepareMetadata = _ -> CompletableFuture.completedFuture(true);
  }

  private void restartController() {
    String controllerId = cluster.findControllerId();
    simulator.getMachine(controllerId).kill();
    cluster.startNode(controllerId);
    cluster.flush(nodeId);
    cluster.waitUntilHealthy();
  }

  private CompletableFuture<?> resumeSource(int sourceIndex, @Nullable Long rejectedCount) {
    return cluster.getNode(nodeId).admin().resumeSource(sourceIndex, null, false, rejectedCount);
  }

  private SourceStates getStates() {
    cluster.flush(nodeId);
    simulator.runForMillis(1000);
    ClusterAgent agent = cluster.getNode(nodeId).agent();
    return SourceStates.getCurrent(
        agent, agent.getConfig(simulator.getMachine(nodeId).getProcess()));
  }

  private void reportMessage(long offset, boolean isRejected, long watermark) {
    SourceProtocol.StreamRange range =
        new SourceProtocol.StreamRange(
            "topic",
            "id",
            2,
            offset,
            offset + 1,
            isRejected ? List.of(offset) : List.of(),
            false,
            false,
            false,
            "",
            null,
            null,
            false);
    cluster.await(
        cluster
            .getNode(nodeId)
            .agent()
            .callController(
                SourceProtocol.REPORT,
                new SourceProtocol.Report(0, 0, watermark, range),
                ControlCluster.TIMEOUT_MILLIS,
                simulator.getMachine(nodeId).getProcess().createLoop("report-" + offset)));
  }
}
