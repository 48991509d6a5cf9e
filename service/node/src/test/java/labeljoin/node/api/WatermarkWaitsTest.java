package labeljoin.node.api;

import static labeljoin.core.config.Times.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.SourceStates.PartitionCount;
import labeljoin.core.cluster.SourceStates.SourceState;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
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

  @Test
  void namesOnlyTheSilentOnesAmongPartitionsThatShareAFeed() {
    List<PartitionCount> counts = List.of(new PartitionCount(0, 1), new PartitionCount(1, 4));
    SourceStates sources =
        new SourceStates(
            List.of(
                new SourceState(counts, 0, List.of(), false, false),
                SourceStates.createInitial(CONFIG).getSource(1)));
    SourceProgress progress =
        new SourceProgress(
            Map.of(0, List.of(NOW, NOW, 92 * HOUR, 90 * HOUR)), Map.of(), NONE, List.of());
    CutSummary cut =
        createCut(new long[] {89 * HOUR, 80 * HOUR, 70 * HOUR}, progress, 90 * HOUR, NOW, NOW);
    assertThat(WatermarkWaits.listBlockingPartitions(CONFIG, sources, cut, 0))
        .containsExactly(3, 2);
    assertThat(WaitReason.formatTexts(WatermarkWaits.listReasons(CONFIG, sources, cut)))
        .containsExactly(
            "Source customer partition 3 holds back windows 1h, 10h, 20h: its watermark is 1970-01-04T18:00:00Z.",
            "Source customer partition 2 holds back windows 1h, 10h, 20h: its watermark is 1970-01-04T20:00:00Z.");
  }

  @Test
  void namesTheAliasesForTheWindowsThatTheyLimit() {
    SourceProgress progress = new SourceProgress(Map.of(), Map.of(), 85 * HOUR, List.of(1));
    CutSummary cut =
        createCut(new long[] {99 * HOUR, 85 * HOUR, 80 * HOUR}, progress, NOW, NOW, NOW);
    assertThat(
            WaitReason.formatTexts(
                WatermarkWaits.listReasons(CONFIG, SourceStates.createInitial(CONFIG), cut)))
        .containsExactly("Aliases hold back window 10h: their watermark is 1970-01-04T13:00:00Z.");
  }

  @Test
  void omitsASourceWhoseWatermarksAreAheadOfTheSilentPartition() {
    long[] frontiers = {49 * HOUR, 40 * HOUR, 30 * HOUR};

    assertThat(listReasons(frontiers, 50 * HOUR, NOW - 4 * HOUR, NOW - 4 * HOUR))
        .noneMatch(reason -> reason.startsWith("Source issuer"));
  }

  private static CutSummary createCut(
      long[] frontiers, SourceProgress progress, long... watermarks) {
    return new CutSummary(
        1, NOW, frontiers, new double[frontiers.length], watermarks, 0, progress, null);
  }

  private static List<String> listReasons(long[] frontiers, long... watermarks) {
    return WaitReason.formatTexts(
        WatermarkWaits.listReasons(
            CONFIG,
            SourceStates.createInitial(CONFIG),
            createCut(frontiers, SourceProgress.NONE, watermarks)));
  }
}
