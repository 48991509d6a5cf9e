package labeljoin.control.source;

import static labeljoin.control.source.SourceDriver.createRange;
import static labeljoin.core.config.Times.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.control.source.PartitionFacts.Position;
import labeljoin.core.cluster.SourceStates.HeldPartition;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.format.Envelope;
import org.junit.jupiter.api.Test;

/** The values have the member names that releases 0.3.0 and 0.3.1 stored. */
class LegacySourcesTest {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse("features: []\nlabel_sources: [{name: issuer}]");

  private final Map<String, byte[]> values = new TreeMap<>();

  @Test
  void aHeldWatermarkOfRelease030CountsOnlyAfterTheResume() {
    putSource(1, true);
    putFormat1Partition(0);
    SourceDriver source = new SourceDriver(loadSource());
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
    assertThat(source.getFacts().getState().heldPartitions())
        .containsExactly(new HeldPartition(0, "", null));
    assertThat(source.getFacts().getState().rejectedCount()).isEqualTo(12);
    source.resume();
    assertThat(source.getFeedWatermark(0)).isEqualTo(500);
  }

  @Test
  void aTopicOfRelease030MayHaveReplacedAnother() {
    putFormat1Partition(0);
    assertThat(loadSource().getPartition(0).positions())
        .containsExactly(new Position("topic", "topic", 7, null, 500, 0, true, true));
  }

  @Test
  void anOffsetWithoutALeaderEpochIsReadAgain() {
    putFormat1Partition(0);
    SourceDriver source = new SourceDriver(loadSource());
    assertThat(source.sendRange(0, createRange("topic", 7, 9).setEpochs(2, 2), 900).resumeOffset())
        .isEqualTo(7);
    assertThat(source.getFeedWatermark(0)).isEqualTo(500);

    source.sendRange(0, createRange("topic", 3, 3).setEpochs(-1, null).truncateStream(), NONE);
    assertThat(source.sendRange(0, createRange("topic", 7, 9).setEpochs(2, 2), 900).resumeOffset())
        .isEqualTo(3);
    source.sendRange(0, createRange("topic", 3, 9).setEpochs(-1, 2), 900);
    assertThat(source.getFeedWatermark(0)).isEqualTo(900);
  }

  @Test
  void aRangeFromOffset0ReplacesAnOffsetWithoutALeaderEpoch() {
    putFormat1Partition(0);
    SourceDriver source = new SourceDriver(loadSource());
    source.sendRange(0, createRange("topic", 0, 2).setEpochs(-1, 2).rejectOffsets(1), 900);
    assertThat(source.getFacts().getState().heldPartitions())
        .containsExactly(new HeldPartition(0, "topic", 1L));
    assertThat(source.sendRange(0, createRange("topic", 2, 3).setEpochs(2, 2), 900).resumeOffset())
        .isNull();
  }

  @Test
  void aPartitionCountThatNoTopicExplainsIsKept() {
    putSource(3, false);
    putFormat1Partition(0);
    assertThat(loadSource().retireStream("topic", 9).getPartitionCount()).isEqualTo(3);
  }

  @Test
  void keepsThePositionsAndDirectWatermarksOfRelease031() {
    putSource(2, false);
    Map<String, Object> position =
        new HashMap<>(Map.of("stream", "topic", "streamId", "id", "offset", 7, "watermark", 400));
    position.putAll(
        Map.of(
            "replacesEarlierId",
            false,
            "recentRejectedOffsets",
            List.of(3),
            "partitionCount",
            1,
            "leaderEpoch",
            5));
    putPartition(0, 2, Map.of("watermark", 400, "positions", List.of(position)));
    putPartition(1, 2, Map.of("watermark", 600, "positions", List.of()));
    SourceFacts source = loadSource();
    assertThat(source.getPartition(0).positions())
        .containsExactly(new Position("topic", "id", 7, 5, 400, 1, false, false));
    assertThat(SourceWatermarks.derivePartitionWatermarks(source)).containsExactly(400, 600);
  }

  @Test
  void aBackupOfAnEarlierReleaseAwaitsItsResend() {
    putSource(1, true);
    putFormat1Partition(0);
    SourceStorage.requireResend(values, CONFIG);
    assertThat(loadSource().header().awaitsResend()).isTrue();
    assertThat(loadSource().getState().isHeld()).isTrue();
  }

  private void putSource(int partitionCount, boolean held) {
    List<Object> counts =
        List.of(Map.of("firstCut", 0, "count", 1), Map.of("firstCut", 4, "count", partitionCount));
    Map<String, Object> state =
        Map.of("partitionCounts", counts, "rejectedCount", 12, "held", held);
    values.put(
        "control.source.0",
        new Envelope("LJQS", 1).encode(Map.of("state", state, "sampleMessageCount", 20)));
  }

  private void putFormat1Partition(int partition) {
    Map<String, Object> position = Map.of("stream", "topic", "streamId", "topic", "offset", 7);
    putPartition(partition, 1, Map.of("watermark", 500, "positions", List.of(position)));
  }

  private void putPartition(int partition, int format, Map<String, Object> value) {
    values.put("control.source.0." + partition, new Envelope("LJQP", format).encode(value));
  }

  private SourceFacts loadSource() {
    values.putAll(LegacySources.convertValues(values, CONFIG));
    return SourceStorage.decodeSource(values, CONFIG, 0);
  }
}
