package labeljoin.control.source;

import static labeljoin.control.source.SourceDriver.createAnnouncement;
import static labeljoin.control.source.SourceDriver.createRange;
import static labeljoin.core.config.Times.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import labeljoin.control.source.SourceDriver.RangeBuilder;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Topics and partitions come and go, and the cluster is restored. */
class SourceWatermarksTest {
  private static final long TIME = 1000;
  private static final long LATER_TIME = 2000;

  private SourceDriver source = new SourceDriver(1);

  @Test
  void aWatermarkCountsOnceThePartitionThatHeldItIsRemoved() {
    source.resize(2);
    source.sendDirectWatermark(0, TIME);
    assertThat(source.derivePartitionWatermarks()).containsExactly(TIME, NONE);
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
    source.resize(1);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }

  @Test
  void aTopicThatIsCreatedAgainWithFewerPartitionsAdvances() {
    source.sendRange(0, createRange("topic", 0, 1).setPartitionCount(2), TIME);
    source.sendRange(1, createRange("topic", 0, 1).setPartitionCount(2), TIME);
    source.sendRange(0, createRange("topic", 0, 1).acceptStreamId("second"), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  /** It may have waited in a paused scorer, or come from a connector with a stale broker. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "2, 2", "2, 3"})
  void aReportWithAnEarlierCountRemovesNoPartition(long startOffset, long endOffset) {
    source.sendRange(0, createRange("topic", 0, 1), TIME);
    source.sendRange(0, createRange("topic", 1, 2).setPartitionCount(2), LATER_TIME);
    source.sendRange(0, createRange("topic", startOffset, endOffset), NONE);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.sendRange(1, createRange("topic", 0, 1).setPartitionCount(2), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void aNarrowerTopicInheritsNoWatermarkOfTheOneThatItReplaces() {
    sendUnevenWatermarks();
    source.sendRange(0, createRange("topic", 0, 0).acceptStreamId("second"), NONE);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }

  @Test
  void aRetiredTopicLeavesNoWatermarkOfItsFastestPartition() {
    sendUnevenWatermarks();
    source.retireStream("topic");
    source.sendRange(0, createRange("new", 0, 1), TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.sendRange(0, createRange("new", 1, 2), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void aTopicThatIsCreatedAgainInheritsNoWatermarkOfAPartition() {
    sendUnevenWatermarks();
    RangeBuilder range = createRange("topic", 0, 1).setPartitionCount(3).acceptStreamId("second");
    source.sendRange(2, range, LATER_TIME);
    source.sendRange(1, range, LATER_TIME);
    source.sendRange(0, range, TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.sendRange(0, range, LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void anAddedTopicHoldsAPartitionThatWasAheadOfItsFeed() {
    sendUnevenWatermarks();
    RangeBuilder added = createRange("added", 0, 1).setPartitionCount(2);
    source.sendRange(0, added, TIME);
    source.sendRange(1, added, LATER_TIME);
    source.sendRange(1, createRange("topic", 1, 2), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.sendRange(0, added, LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void aResizeBelowATopicsPartitionCountReleasesNoWatermark() {
    sendUnevenWatermarks();
    source.resize(1);
    source.sendRange(0, createAnnouncement("topic"), NONE);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.sendRange(0, createRange("narrow", 0, 1), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }

  private void sendUnevenWatermarks() {
    source.sendRange(0, createRange("topic", 0, 1).setPartitionCount(2), LATER_TIME);
    source.sendRange(1, createRange("topic", 0, 1).setPartitionCount(2), TIME);
  }

  @Test
  void aTopicCountsForAPartitionThatItHasNotReported() {
    source = new SourceDriver(2);
    source.sendRange(0, createRange("growing", 0, 1), TIME);
    RangeBuilder wide = createRange("wide", 0, 1).setPartitionCount(2);
    source.sendRange(0, wide, LATER_TIME);
    source.sendRange(1, wide, LATER_TIME);
    assertThat(source.getFeedWatermark(1)).isEqualTo(TIME);

    source.sendRange(0, createRange("growing", 1, 1).setPartitionCount(2), LATER_TIME);
    source.sendRange(0, wide, LATER_TIME);
    assertThat(source.getFeedWatermark(1)).isEqualTo(TIME);

    source.sendRange(1, createRange("growing", 0, 1).setPartitionCount(2), LATER_TIME);
    assertThat(source.getFeedWatermark(1)).isEqualTo(LATER_TIME);
  }

  @Test
  void aSourceWithTwoTopicsHasTheLowerWatermark() {
    source.sendRange(0, createRange("first", 0, 1), TIME);
    source.sendRange(0, createRange("second", 0, 1), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.retireStream("first");
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void anAnnouncedTopicHoldsEveryPartitionUntilItIsWithdrawn() {
    source = new SourceDriver(2);
    source.sendRange(0, createAnnouncement("unread"), NONE);
    sendUnevenWatermarks();
    assertThat(source.derivePartitionWatermarks()).containsOnly(NONE);
    source.sendRange(0, createAnnouncement("unread").truncateStream(), NONE);
    assertThat(source.derivePartitionWatermarks()).containsExactly(LATER_TIME, TIME);
  }

  @Test
  void aNinthTopicIsRefused() {
    for (int index = 0; index < 8; index++) {
      source.sendRange(0, createAnnouncement("topic" + index), NONE);
    }
    assertThatThrownBy(() -> source.sendRange(0, createAnnouncement("topic8"), NONE))
        .isInstanceOfSatisfying(
            ServiceException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining("at most 8 topics");
  }

  @Test
  void twoAcceptedIdsOfATopicDoNotReplaceEachOther() {
    StreamReaders readers = new StreamReaders();
    StreamRange first = createRange("topic", 0, 1).setGroup("group").acceptStreamId("a").build();
    StreamRange second = createRange("topic", 0, 1).setGroup("group").acceptStreamId("b").build();
    assertThat(readers.findOtherGroup(0, first, 0)).isNull();
    assertThatThrownBy(() -> readers.findOtherGroup(0, second, 0))
        .hasMessageContaining("may still be reading");
    assertThat(readers.findOtherGroup(0, first, 6000)).isNull();
    assertThat(readers.findOtherGroup(0, second, 6000)).isEqualTo("group");
  }

  @Test
  void aSecondGroupIsRefusedUntilTheFirstIsSilent() {
    StreamReaders readers = new StreamReaders();
    StreamRange first = createRange("topic", 0, 1).setGroup("first").build();
    StreamRange second = createRange("topic", 0, 1).setGroup("second").build();
    assertThat(readers.findOtherGroup(0, first, 0)).isNull();
    assertThatThrownBy(() -> readers.findOtherGroup(0, second, 0))
        .hasMessageContaining("may still be reading");
    assertThat(readers.findOtherGroup(0, first, 6000)).isNull();
    assertThat(readers.findOtherGroup(0, second, 10_000)).isEqualTo("first");
    readers.removeSilentGroups(16_001);
    assertThat(readers.findOtherGroup(0, second, 16_001)).isNull();
  }

  @Test
  void aReaderWithoutAGroupSharesItsTopic() {
    StreamReaders readers = new StreamReaders();
    assertThat(readers.findOtherGroup(0, createRange("topic", 0, 1).setGroup("group").build(), 0))
        .isNull();
    assertThat(readers.findOtherGroup(0, createRange("topic", 1, 2).build(), 0)).isNull();
  }

  @Test
  void aRetiredTopicLeavesNoPartitionBehind() {
    source.sendRange(0, createRange("wide", 0, 1).setPartitionCount(3), TIME);
    source.sendRange(0, createRange("narrow", 0, 1), TIME);
    source.retireStream("wide");
    source.sendRange(0, createRange("narrow", 1, 1), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void theOnlyTopicLeavesNoPartitionBehind() {
    source.sendRange(0, createRange("wide", 0, 1).setPartitionCount(3), TIME);
    source.retireStream("wide");
    source.sendRange(0, createRange("narrow", 0, 1), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void aTopicThatIsRetiredAfterAResizeHoldsNoPartitionThatReturns() {
    source.sendRange(1, createRange("retired", 0, 1).setPartitionCount(2), TIME);
    source.resize(1);
    source.retireStream("retired");
    source.sendRange(0, createRange("topic", 0, 1).setPartitionCount(2), LATER_TIME);
    source.sendRange(1, createRange("topic", 0, 1).setPartitionCount(2), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void aRetiredTopicUndoesNoResize() {
    source.resize(4);
    source.sendRange(0, createRange("topic", 0, 1).setPartitionCount(4), TIME);
    source.retireStream("topic");
    assertThat(source.getFacts().getPartitionCount()).isEqualTo(4);
  }

  @Test
  void aConnectorWaitsForTheImportedLabelsThatARestoreLost() {
    source.sendRange(0, createRange("topic", 0, 1), TIME);
    source.commitFacts(source.getFacts().requireResend());
    source.sendRange(0, createRange("topic", 1, 2), LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.resume();
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void aResizeAfterARestoreReleasesNoWatermarkBeforeTheResume() {
    source.resize(2);
    source.sendDirectWatermark(0, TIME);
    source.commitFacts(source.getFacts().requireResend());
    source.resize(1);
    assertThat(source.getFeedWatermark(0)).isEqualTo(NONE);
    source.resume();
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }

  @Test
  void noTopicIsReplacedBetweenARestoreAndTheResume() {
    source.sendRange(0, createRange("topic", 0, 1), TIME);
    source.commitFacts(source.getFacts().requireResend());
    RangeBuilder range = createRange("topic", 0, 1).acceptStreamId("second");
    assertThat(source.sendRange(0, range, LATER_TIME).knownStreamId()).isEqualTo("topic");
    source.resume();
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
    source.sendRange(0, range, LATER_TIME);
    assertThat(source.getFeedWatermark(0)).isEqualTo(LATER_TIME);
  }

  @Test
  void aRangeAfterAGapOrWithALaterEpochIsSentBack() {
    source.sendRange(0, createRange("topic", 0, 5).setEpochs(-1, 3), TIME);
    Outcome expected = new Outcome(5L, null, false, null, false, 3);
    assertThat(source.sendRange(0, createRange("topic", 6, 7).setEpochs(3, 3), LATER_TIME))
        .isEqualTo(expected);
    assertThat(source.sendRange(0, createRange("topic", 5, 7).setEpochs(4, 4), LATER_TIME))
        .isEqualTo(expected);
    assertThat(source.sendRange(0, createRange("topic", 5, 7).setEpochs(-1, 4), LATER_TIME))
        .isEqualTo(expected);
    assertThat(source.getFeedWatermark(0)).isEqualTo(TIME);
  }
}
