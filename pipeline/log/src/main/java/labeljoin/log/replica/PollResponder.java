package labeljoin.log.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import labeljoin.core.limits.LogLimits;
import labeljoin.log.protocol.LogProtocol.GroupOffsets;
import labeljoin.log.protocol.LogProtocol.GroupReport;
import labeljoin.log.protocol.LogProtocol.PollReply;
import labeljoin.log.protocol.LogProtocol.PollRequest;
import labeljoin.log.protocol.LogProtocol.StreamOffsets;
import labeljoin.log.protocol.LogProtocol.StreamReport;
import labeljoin.log.protocol.RangeSet.Range;
import org.jspecify.annotations.Nullable;

/** Answers the collector from the index, without touching the disk. Use it on the log's loop. */
final class PollResponder {
  private final LogLimits limits;
  private final LocalStorage storage;
  private final StateStore stateStore;
  private final RecoveryTracker recovery;

  private long pollCount;
  private @Nullable PollRequest lastRequest;

  PollResponder(
      LogLimits limits, LocalStorage storage, StateStore stateStore, RecoveryTracker recovery) {
    this.limits = limits;
    this.storage = storage;
    this.stateStore = stateStore;
    this.recovery = recovery;
  }

  /** Returns whether the collector has finished a round that polled this process. */
  boolean isKnownToCollector() {
    return pollCount >= 2;
  }

  /**
   * Returns whether this replica is known to hold all that the cuts cover of its groups. That
   * includes retired groups and those that it holds as a spare, in which it never catches up.
   */
  boolean holdsCoveredData() {
    StreamCatalog catalog = storage.catalog();
    if (lastRequest == null || lastRequest.groupsVersion() < catalog.getGroups().version()) {
      return false;
    }
    for (GroupOffsets group : lastRequest.groups()) {
      for (Map.Entry<String, StreamOffsets> entry : group.streams().entrySet()) {
        StreamIndex stream = catalog.findStream(entry.getKey());
        if ((stream == null ? 0 : stream.getPrefixLength()) < entry.getValue().covered()) {
          return false;
        }
      }
    }
    return true;
  }

  PollReply handleRequest(PollRequest request) {
    pollCount++;
    lastRequest = request;
    StreamCatalog catalog = storage.catalog();
    if (isKnownToCollector() && request.groupsVersion() >= catalog.getGroups().version()) {
      catalog.confirmDeletions();
    }
    for (GroupOffsets group : request.groups()) {
      group
          .streams()
          .forEach(
              (streamId, offsets) ->
                  catalog.truncateStream(streamId, group.groupId(), offsets.truncated()));
    }
    Map<Long, List<StreamIndex>> streamsByGroup =
        catalog.getStreams().stream().collect(Collectors.groupingBy(StreamIndex::getGroupId));
    List<GroupReport> reports =
        request.groups().stream()
            .filter(
                group -> storage.scrubber().isRecovered() && catalog.holdsGroup(group.groupId()))
            .map(
                group ->
                    createGroupReport(
                        group, streamsByGroup.getOrDefault(group.groupId(), List.of())))
            .toList();
    return new PollReply(
        recovery.getIncarnation(), storage.wal().isWritable(), catalog.copyWatermarks(), reports);
  }

  private GroupReport createGroupReport(GroupOffsets group, List<StreamIndex> streams) {
    List<StreamReport> reports = new ArrayList<>();
    for (StreamIndex stream : streams) {
      long covered =
          group.streams().getOrDefault(stream.getStreamId(), StreamOffsets.NONE).covered();
      List<Range> ranges = stream.listRanges();
      if (!ranges.equals(covered == 0 ? List.of() : List.of(new Range(0, covered)))) {
        long length = stream.findLastCallEnd();
        List<Long> callEnds =
            length - covered > limits.getMinStreamCutBytes()
                ? stream.listCallEnds(
                    covered, limits.getMinStreamCutBytes(), limits.maxStreamCutBytes())
                : List.of();
        reports.add(
            new StreamReport(
                stream.getStreamId(),
                length,
                stream.getPrefixLength() >= covered,
                ranges,
                callEnds));
      }
    }
    boolean sealed = stateStore.getSaved().groups().isSealed(group.groupId());
    return new GroupReport(
        group.groupId(),
        recovery.isUpToDate(group.groupId()),
        recovery.isUnverified(group.groupId()),
        sealed,
        reports);
  }
}
