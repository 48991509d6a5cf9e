package labeljoin.log.collector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.core.format.Envelope;
import labeljoin.core.limits.Limits;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.Segment;
import labeljoin.log.protocol.LogProtocol.GroupOffsets;
import labeljoin.log.protocol.LogProtocol.StreamOffsets;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import org.junit.jupiter.api.Test;

/** The collector at production limits, with the offsets of 40,000 records a second for 180 days. */
class FullSizeTest {
  private static final long STREAM_BYTES = 40_000L * 270 * 86_400 * 180;
  private static final long CUT_COUNT = 4L * 86_400 * 180;
  private static final int GROUP_COUNT = 100;
  private static final LogLimits LIMITS = Limits.createDefault(1L << 30).log();

  private final Map<String, byte[]> metadata = new TreeMap<>();

  /** Every group has had 3,500 restarts in one outage of a zone, and has three live streams. */
  @Test
  void aRoundCommitsOnlyWhatChangedHoweverManyStreamsExist() {
    int committedBytes = 0;
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      GroupProgress progress = new GroupProgress(new OffsetPages(groupId, List.of()));
      for (int sequence = 0; sequence < 3500; sequence++) {
        progress.coverSegment(
            new Segment(createStreamId(sequence), groupId, 0, STREAM_BYTES), CUT_COUNT);
      }
      Map<String, byte[]> pages = new TreeMap<>();
      progress.putChangedOffsets(pages);

      GroupProgress loaded = new GroupProgress(CollectorMetadata.readOffsets(pages, groupId));
      for (int sequence : new int[] {0, 1700, 3499}) {
        loaded.coverSegment(
            new Segment(createStreamId(sequence), groupId, STREAM_BYTES, STREAM_BYTES + 1),
            CUT_COUNT + 1);
      }
      Map<String, byte[]> puts = new TreeMap<>();
      loaded.putChangedOffsets(puts);
      committedBytes += puts.values().stream().mapToInt(value -> value.length).sum();
      assertThat(loaded.getCommitted().streams()).hasSize(3500);
    }
    assertThat(committedBytes).isLessThan(384 << 10);
  }

  @Test
  void truncatesABacklogOfStreamsInBoundedSteps() {
    GroupProgress progress = new GroupProgress(new OffsetPages(0, List.of()));
    for (int sequence = 0; sequence < 18_000; sequence++) {
      progress.coverSegment(new Segment(createStreamId(sequence), 0, 0, STREAM_BYTES), CUT_COUNT);
    }
    for (int round = 0; round <= 6; round++) {
      progress.startRound(CUT_COUNT + round);
      progress.advanceTruncation(CUT_COUNT, round * LIMITS.truncationSlackMillis(), LIMITS, 256);
      Map<String, byte[]> puts = new TreeMap<>();
      progress.putChangedOffsets(puts);
      assertThat(puts).hasSizeLessThanOrEqualTo(256);
    }
    assertThat(progress.getCommitted().streams().values())
        .containsOnly(new StreamOffsets(STREAM_BYTES, STREAM_BYTES));
  }

  /** The cuts of a backlog of 500 GiB are made 10 ms apart, before the join checkpoints any. */
  @Test
  void truncatesEachCheckpointedCutOfABacklog() {
    int cutCount = 1000;
    long cutBytes = LIMITS.maxCutBytes();
    GroupProgress progress = new GroupProgress(new OffsetPages(0, List.of()));
    long nowMillis = 0;
    for (int cut = 1; cut <= cutCount; cut++) {
      progress.startRound(cut);
      progress.coverSegment(
          new Segment(createStreamId(0), 0, (cut - 1) * cutBytes, cut * cutBytes), cut);
      nowMillis += 10;
      progress.advanceTruncation(0, nowMillis, LIMITS, 256);
    }
    for (int cut = 1; cut <= cutCount; cut++) {
      progress.advanceTruncation(cut, nowMillis, LIMITS, 256);
      assertThat(progress.countRetainedBytes()).isEqualTo((cutCount - cut + 1) * cutBytes);
      nowMillis += LIMITS.truncationSlackMillis();
      progress.advanceTruncation(cut, nowMillis, LIMITS, 256);
      assertThat(progress.countRetainedBytes()).isEqualTo((cutCount - cut) * cutBytes);
    }
  }

  @Test
  void continuesFromTheSinglePageOfRelease020() {
    Map<String, StreamOffsets> streams = new TreeMap<>();
    IntStream.range(0, 40)
        .forEach(sequence -> streams.put(createStreamId(sequence), new StreamOffsets(10, 5)));
    metadata.put("log.offsets.7", new Envelope("LJLC", 1).encode(new GroupOffsets(7, streams)));

    for (int sequence : new int[] {3, 39, 3, 40}) {
      GroupProgress progress = new GroupProgress(CollectorMetadata.readOffsets(metadata, 7));
      StreamOffsets before = streams.getOrDefault(createStreamId(sequence), StreamOffsets.NONE);
      progress.coverSegment(
          new Segment(createStreamId(sequence), 7, before.covered(), before.covered() + 1), 1);
      progress.putChangedOffsets(metadata);
      streams.put(
          createStreamId(sequence), new StreamOffsets(before.covered() + 1, before.truncated()));
    }

    assertThat(
            new GroupProgress(CollectorMetadata.readOffsets(metadata, 7)).getCommitted().streams())
        .isEqualTo(streams);
  }

  private static String createStreamId(int sequence) {
    return StreamIds.createId(
        "scorer-100", StreamKind.PREDICTIONS, 1_800_000_000_000L, 1, sequence);
  }
}
