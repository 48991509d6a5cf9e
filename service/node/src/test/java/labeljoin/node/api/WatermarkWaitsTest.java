package labeljoin.node.api;

import static labeljoin.core.config.Times.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import org.junit.jupiter.api.Test;

class WatermarkWaitsTest {
  private static final long HOUR = 3_600_000;
  private static final long NOW = 100 * HOUR;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          features: []
          label_sources: [{name: customer}, {name: issuer, partitions: 2, min_delay: 6h}]
          windows: [1h, 10h, 20h]
          """);

  @Test
  void namesAPartitionWithoutAWatermarkAndOnlyTheWindowsThatNeedIt() {
    assertThat(listReasons(new long[] {NOW - HOUR, NONE, NONE}, NOW, NOW, NONE))
        .containsExactly(
            "Source issuer partition 1 holds back windows 10h, 20h: it has sent no watermark.");
  }

  @Test
  void omitsAWindowThatAdvancesDespiteAPausedPartition() {
    assertThat(listReasons(new long[] {89 * HOUR, 90 * HOUR, 80 * HOUR}, 90 * HOUR, NOW, NOW))
        .containsExactly(
            "Source customer partition 0 holds back window 1h: its watermark is 1970-01-04T18:00:00Z.");
  }

  @Test
  void reportsNothingForALagOfFourTrainingIntervals() {
    long watermark = NOW - HOUR;
    long[] frontiers = {watermark - HOUR, watermark - 10 * HOUR, watermark - 20 * HOUR};
    assertThat(listReasons(frontiers, watermark, watermark, watermark)).isEmpty();
  }

  private static List<String> listReasons(long[] frontiers, long... watermarks) {
    return WaitReason.formatTexts(
        WatermarkWaits.listReasons(
            CONFIG,
            SourceStates.createInitial(CONFIG),
            new CutSummary(1, NOW, frontiers, new double[frontiers.length], watermarks)));
  }
}
