package labeljoin.control.source;

import static labeljoin.control.source.SourceDriver.createRange;
import static labeljoin.core.config.Times.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import labeljoin.core.cluster.SourceStates.HeldPartition;
import org.junit.jupiter.api.Test;

/** No number or kind of valid messages can dilute a rejected one. */
class RejectedMessagesTest {
  private static final long TIME = 1000;
  private static final long LATER_TIME = 2000;

  private SourceDriver source = new SourceDriver(1);

  @Test
  void theFirstRejectedMessageHoldsItsPartitionAlone() {
    source = new SourceDriver(2);
    for (int partition = 0; partition < 2; partition++) {
      source.sendRange(partition, createRange("topic", 0, 7).setPartitionCount(2), TIME);
    }
    source.sendRange(0, createRange("topic", 7, 9).setPartitionCount(2), LATER_TIME);
    source.sendRange(
        1, createRange("topic", 7, 9).setPartitionCount(2).rejectOffsets(8), LATER_TIME);
    source.sendRange(
        1, createRange("topic", 9, 10).setPartitionCount(2).rejectOffsets(9), LATER_TIME);

    assertThat(source.derivePartitionWatermarks()).containsExactly(LATER_TIME, TIME);
    assertThat(source.getFacts().getState().heldPartitions())
        .containsExactly(new HeldPartition(1, "topic", 8L));
    source.resume();
    assertThat(source.derivePartitionWatermarks()).containsExactly(LATER_TIME, LATER_TIME);
  }

  @Test
  void aSkippedMessageIsCountedAndHoldsNothing() {
    source.sendRange(0, createRange("topic", 0, 3).rejectOffsets(0, 1).skipRejected(), TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    assertThat(source.getFacts().getState().rejectedCount()).isEqualTo(2);
    assertThat(source.getFacts().getState().isHeld()).isFalse();
  }

  @Test
  void aRedeliveredRejectionIsNotCountedAndDoesNotHoldAgain() {
    source.sendRange(0, createRange("topic", 0, 2).rejectOffsets(0), TIME);
    source.resume();
    source.sendRange(0, createRange("topic", 0, 3).rejectOffsets(0), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
    assertThat(source.getFacts().getState().rejectedCount()).isEqualTo(1);
  }

  @Test
  void aBacklogDoesNotDiluteABurstOfRejections() {
    source.sendRange(
        0,
        createRange("topic", 0, 8100).rejectOffsets(LongStream.range(8000, 8100).toArray()),
        TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
  }

  @Test
  void aRunOfRejectionsHoldsItsSourceAcrossPartitions() {
    assertEveryPartitionIsHeld(4, 10_000, 500, 501, 502, 1500, 2500);
  }

  @Test
  void aRunOfRejectionsHoldsItsSourceWithTwoInEachPartition() {
    assertEveryPartitionIsHeld(5, 1000, 500, 501);
  }

  @Test
  void theItemsOfValidMessagesDoNotDiluteTheRejections() {
    assertEveryPartitionIsHeld(10, 5, 2);
  }

  private void assertEveryPartitionIsHeld(
      int partitionCount, long endOffset, long... rejectedOffsets) {
    source = new SourceDriver(partitionCount);
    for (int partition = partitionCount - 1; partition >= 0; partition--) {
      source.sendRange(
          partition,
          createRange("topic", 0, endOffset)
              .setPartitionCount(partitionCount)
              .rejectOffsets(rejectedOffsets),
          TIME);
    }
    assertThat(source.derivePartitionWatermarks()).containsOnly(NONE);
  }

  /** A report does not say which labels its messages have, so this covers each mix of them. */
  @Test
  void oneRejectionInEachThousandMessagesHolds() {
    for (long offset = 0; offset < 10_000; offset += 1000) {
      source.sendRange(0, createRange("topic", offset, offset + 1000).rejectOffsets(offset), TIME);
    }
    source.sendRange(0, createRange("topic", 10_000, 10_000), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
    source.resume();
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void earlierLabelsOfABatchDoNotDiluteItsRejections() {
    long[] offsets =
        LongStream.iterate(2000, offset -> offset < 3000, offset -> offset + 100).toArray();
    source.sendRange(0, createRange("topic", 0, 3000).rejectOffsets(offsets), TIME);
    source.sendRange(0, createRange("topic", 3000, 3000), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
  }

  @Test
  void aGapBetweenBatchesDoesNotDiluteABurstOfRejections() {
    source.sendRange(0, createRange("topic", 0, 1000).rejectOffsets(991, 993, 995, 997, 999), TIME);
    source.sendRange(0, createRange("topic", 1000, 5010).rejectOffsets(5001, 5003), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
  }

  @Test
  void aRejectionAfterAResumeHoldsAgain() {
    source.sendRange(0, createRange("topic", 0, 1000).rejectOffsets(0, 999), TIME);
    source.resume();
    source.sendRange(0, createRange("topic", 1000, 1001).rejectOffsets(1000), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }

  @Test
  void aWatermarkWithoutOffsetsWaitsForTheResume() {
    for (int partition = 0; partition < 2; partition++) {
      source.sendRange(
          partition, createRange("topic", 0, 20).setPartitionCount(2).rejectOffsets(3), LATER_TIME);
      source.sendDirectWatermark(partition, LATER_TIME + 1);
    }
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
    source.resume();
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME + 1);
  }

  @Test
  void anotherPartitionsWatermarkReleasesNoHeldOne() {
    source.resize(2);
    source.sendRange(0, createRange("topic", 0, 1), TIME);
    source.sendRange(0, createRange("topic", 1, 21).rejectOffsets(1), LATER_TIME);
    source.sendDirectWatermark(1, LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }

  @Test
  void aHoldOutlivesItsTopicAndItsPartition() {
    source.sendRange(0, createRange("wide", 0, 1).setPartitionCount(2), TIME);
    source.sendRange(1, createRange("wide", 0, 1).setPartitionCount(2), TIME);
    source.sendRange(1, createRange("wide", 1, 2).setPartitionCount(2).rejectOffsets(1), TIME);
    source.retireStream("wide");
    source.sendRange(0, createRange("narrow", 0, 1), LATER_TIME);
    assertThat(source.derivePartitionWatermarks()).containsExactly(TIME);
    source.resume();
    assertThat(source.derivePartitionWatermarks()).containsExactly(LATER_TIME);
  }

  @Test
  void countsTheRejectionsAtOffsetsThatATruncationFreed() {
    source.sendRange(0, createRange("topic", 0, 200), TIME);
    source.sendRange(0, createRange("topic", 0, 0).truncateStream(), NONE);
    source.sendRange(0, createRange("topic", 0, 2).rejectOffsets(0), LATER_TIME);
    assertThat(source.getFacts().getState().rejectedCount()).isEqualTo(1);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }
}
