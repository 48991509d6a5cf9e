package labeljoin.control.source;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.control.source.SourceProtocol.Report;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;

/** Applies events to one source, and makes a cut after each. */
final class SourceDriver {
  private final long[] feedWatermarks;
  private SourceFacts facts;
  private long cut;

  SourceDriver(int configuredCount) {
    this(SourceFacts.create(configuredCount));
  }

  SourceDriver(SourceFacts facts) {
    feedWatermarks = new long[facts.getConfiguredCount()];
    Arrays.fill(feedWatermarks, Times.NONE);
    this.facts = facts;
    commitFacts(facts);
  }

  SourceFacts getFacts() {
    return facts;
  }

  long getFeedWatermark(int feed) {
    return feedWatermarks[feed];
  }

  long[] derivePartitionWatermarks() {
    return SourceWatermarks.derivePartitionWatermarks(facts);
  }

  void commitFacts(SourceFacts next) {
    facts = next;
    cut++;
    long[] derived =
        SourceWatermarks.deriveFeedWatermarks(derivePartitionWatermarks(), feedWatermarks.length);
    Arrays.setAll(feedWatermarks, feed -> Math.max(feedWatermarks[feed], derived[feed]));
  }

  Outcome sendRange(int partition, RangeBuilder range, long watermark) {
    return sendReport(new Report(0, partition, watermark, range.build()));
  }

  void sendDirectWatermark(int partition, long watermark) {
    sendReport(new Report(0, partition, watermark, null));
  }

  private Outcome sendReport(Report report) {
    SourceFacts.Transition transition = facts.applyReport(report, cut + 1);
    commitFacts(transition.facts());
    return transition.outcome();
  }

  void resize(int partitionCount) {
    commitFacts(facts.resize(partitionCount, cut + 1));
  }

  void retireStream(String stream) {
    commitFacts(facts.retireStream(stream, cut + 1));
  }

  void resume() {
    commitFacts(facts.resume());
  }

  /** Returns a range of a stream with one partition, whose id is its name. */
  static RangeBuilder createRange(String stream, long startOffset, long endOffset) {
    return new RangeBuilder(stream, startOffset, endOffset);
  }

  static RangeBuilder createAnnouncement(String stream) {
    return createRange(stream, 0, 0).setStreamId("").setPartitionCount(0);
  }

  static final class RangeBuilder {
    private final String stream;
    private final long startOffset;
    private final long endOffset;
    private String streamId;
    private int partitionCount = 1;
    private List<Long> rejectedOffsets = List.of();
    private boolean replacesStream;
    private boolean truncatesStream;
    private boolean skipsRejected;
    private String group = "";
    private @Nullable Integer startEpoch;
    private @Nullable Integer endEpoch;

    private RangeBuilder(String stream, long startOffset, long endOffset) {
      this.stream = stream;
      this.startOffset = startOffset;
      this.endOffset = endOffset;
      streamId = stream;
    }

    RangeBuilder setStreamId(String id) {
      streamId = id;
      return this;
    }

    RangeBuilder acceptStreamId(String id) {
      replacesStream = true;
      return setStreamId(id);
    }

    RangeBuilder setPartitionCount(int count) {
      partitionCount = count;
      return this;
    }

    RangeBuilder rejectOffsets(long... offsets) {
      rejectedOffsets = LongStream.of(offsets).boxed().toList();
      return this;
    }

    RangeBuilder truncateStream() {
      truncatesStream = true;
      return this;
    }

    RangeBuilder skipRejected() {
      skipsRejected = true;
      return this;
    }

    RangeBuilder setGroup(String name) {
      group = name;
      return this;
    }

    RangeBuilder setEpochs(int start, @Nullable Integer end) {
      startEpoch = start;
      endEpoch = end;
      return this;
    }

    StreamRange build() {
      return new StreamRange(
          stream,
          streamId,
          partitionCount,
          startOffset,
          endOffset,
          rejectedOffsets,
          false,
          replacesStream,
          truncatesStream,
          group,
          startEpoch,
          endEpoch,
          skipsRejected);
    }
  }
}
