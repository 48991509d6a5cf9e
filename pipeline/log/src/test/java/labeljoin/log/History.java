package labeljoin.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.log.LogWriter;
import labeljoin.core.log.Segment;
import labeljoin.core.record.LogEntries;
import labeljoin.testkit.Simulator;

/** Records what clients appended and what the cuts hold, and checks the log's invariants. */
final class History {
  /** The named invariants. A violation's message starts with the name. */
  enum Invariant {
    SEGMENTS_ARE_CONTIGUOUS_AND_SORTED,
    CUT_SIZE_IS_BOUNDED,
    ENTRIES_ARE_INTACT,
    CALL_IS_WHOLE_IN_ONE_CUT,
    CALL_IS_IN_AT_MOST_ONE_CUT,
    WATERMARK_FOLLOWS_ITS_LABELS,
    COVERED_ROUND_HOLDS_ACKNOWLEDGED_CALLS,
    ACKNOWLEDGED_CALLS_REACH_A_CUT,
    EVERY_CALL_COMPLETES,
    OLD_GROUPS_ARE_DELETED
  }

  /** One append. Its watermark, if it has one, is its id. */
  static final class Call {
    final int id;
    final int entryCount;
    final boolean hasWatermark;
    final int earlierAcknowledgedCount;
    CompletableFuture<?> future;
    long latencyMillis = -1;
    int readEntryCount;
    int cutNumber;

    Call(int id, int entryCount, boolean hasWatermark, int earlierAcknowledgedCount) {
      this.id = id;
      this.entryCount = entryCount;
      this.hasWatermark = hasWatermark;
      this.earlierAcknowledgedCount = earlierAcknowledgedCount;
    }

    boolean isAcknowledged() {
      return future.isDone() && !future.isCompletedExceptionally();
    }

    boolean isJoined() {
      return readEntryCount == entryCount;
    }
  }

  /** {@code flushedCount} acknowledged calls must be in this cut or an earlier one. */
  record RecordedCut(List<Segment> segments, long[] watermarks, int flushedCount) {}

  static final int FEED_COUNT = 5;
  static final int ENTRY_BYTES = 100;
  private static final long MAX_CUT_BYTES = 128 << 10;

  private final Simulator simulator;
  private final List<Call> calls = new ArrayList<>();
  private final List<Call> acknowledged = new ArrayList<>();
  private final List<RecordedCut> cuts = new ArrayList<>();
  private final Map<String, Long> coveredOffsets = new HashMap<>();
  private final long[] joinedWatermarks = new long[FEED_COUNT];
  private final List<Call> callsInOpenCut = new ArrayList<>();
  private int joinedCutCount;

  /** The longest prefix of {@link #acknowledged} whose entries are joined. */
  private int joinedPrefixCount;

  /** The longest prefix whose entries and watermarks are joined. */
  private int flushedPrefixCount;

  private boolean lossDeclared;
  private long paddingBytes;

  History(Simulator simulator) {
    this.simulator = simulator;
    Arrays.fill(joinedWatermarks, Times.NONE);
  }

  /** Returns entries whose every byte follows from the call's id. */
  static byte[] createEntries(int callId, int firstIndex, int entryCount) {
    ByteWriter writer = new ByteWriter(entryCount * ENTRY_BYTES);
    for (int index = firstIndex; index < firstIndex + entryCount; index++) {
      writer.writeInt(ENTRY_BYTES - LogEntries.HEADER_BYTES);
      writer.writeByte(LogEntries.PREDICTION);
      writer.writeLong((long) callId << 32 | index);
      for (int position = LogEntries.HEADER_BYTES; position < ENTRY_BYTES; position++) {
        writer.writeByte(callId * 31 + index + position);
      }
    }
    return writer.toByteArray();
  }

  Call appendPredictions(LogWriter writer, int entryCount) {
    return addCall(entryCount, false, (entries, _) -> writer.appendPredictions(entries));
  }

  Call appendLabels(LogWriter writer, int entryCount, boolean hasWatermark) {
    return addCall(
        entryCount,
        hasWatermark,
        (entries, id) ->
            writer.appendLabels(entries, id % FEED_COUNT, hasWatermark ? id : Times.NONE));
  }

  private Call addCall(
      int entryCount,
      boolean hasWatermark,
      BiFunction<byte[], Integer, CompletableFuture<?>> append) {
    Call call = new Call(calls.size(), entryCount, hasWatermark, acknowledged.size());
    calls.add(call);
    long startMillis = simulator.getNowMillis();
    call.future = append.apply(createEntries(call.id, 0, entryCount), call.id);
    call.future.whenComplete(
        (_, failure) -> {
          call.latencyMillis = simulator.getNowMillis() - startMillis;
          if (failure == null) {
            acknowledged.add(call);
          } else if (!(ServiceException.unwrap(failure) instanceof ServiceException)) {
            simulator.fail(failure);
          }
        });
    return call;
  }

  List<Call> getCalls() {
    return calls;
  }

  int getAcknowledgedCount() {
    return acknowledged.size();
  }

  int getCutCount() {
    return cuts.size();
  }

  int getJoinedCutCount() {
    return joinedCutCount;
  }

  RecordedCut getCut(int cutNumber) {
    return cuts.get(cutNumber - 1);
  }

  long getPaddingBytes() {
    return paddingBytes;
  }

  /** Returns how many acknowledged calls the newest joined cut claims to hold. */
  int getFlushedCount() {
    return joinedCutCount == 0 ? 0 : getCut(joinedCutCount).flushedCount();
  }

  boolean isWatermarkJoined(Call call) {
    return joinedWatermarks[call.id % FEED_COUNT] >= call.id;
  }

  /** Exempts the calls so far from the invariants that a loss breaks. */
  void allowLoss() {
    lossDeclared = true;
    joinedPrefixCount = acknowledged.size();
    flushedPrefixCount = acknowledged.size();
  }

  void addCut(LogCollector.Proposal proposal, int flushedCount) {
    String previousId = "";
    long cutBytes = 0;
    for (Segment segment : proposal.segments()) {
      long covered = coveredOffsets.getOrDefault(segment.streamId(), 0L);
      check(
          Invariant.SEGMENTS_ARE_CONTIGUOUS_AND_SORTED,
          segment.startOffset() == covered
              && segment.endOffset() > covered
              && segment.streamId().compareTo(previousId) > 0,
          () -> segment + " follows offset " + covered);
      coveredOffsets.put(segment.streamId(), segment.endOffset());
      previousId = segment.streamId();
      cutBytes += segment.endOffset() - segment.startOffset();
    }
    check(
        Invariant.CUT_SIZE_IS_BOUNDED,
        cutBytes <= MAX_CUT_BYTES || proposal.segments().size() == 1,
        proposal.segments()::toString);
    cuts.add(new RecordedCut(proposal.segments(), proposal.watermarks(), flushedCount));
  }

  /** Records entries that were read from the first cut that is not joined. */
  void joinEntries(byte[] entries) {
    for (int offset = 0;
        offset < entries.length;
        offset += LogEntries.getEntryLength(entries, offset)) {
      if (lossDeclared && LogEntries.getKind(entries, offset) == LogEntries.PADDING) {
        paddingBytes += LogEntries.getEntryLength(entries, offset);
      } else {
        joinEntry(Arrays.copyOfRange(entries, offset, offset + ENTRY_BYTES));
      }
    }
  }

  private void joinEntry(byte[] entry) {
    long hash = LogEntries.getIdHash(entry, 0);
    check(
        Invariant.ENTRIES_ARE_INTACT,
        Arrays.equals(entry, createEntries((int) (hash >> 32), (int) hash, 1)),
        () -> "entry " + hash);
    Call call = calls.get((int) (hash >> 32));
    check(
        Invariant.CALL_IS_IN_AT_MOST_ONE_CUT,
        !call.isJoined(),
        () -> "call " + call.id + " is repeated");
    check(
        Invariant.ENTRIES_ARE_INTACT,
        lossDeclared || (int) hash == call.readEntryCount,
        () -> "call " + call.id + " is reordered");
    if (call.readEntryCount++ == 0) {
      call.cutNumber = joinedCutCount + 1;
      callsInOpenCut.add(call);
    }
  }

  void finishCut() {
    RecordedCut cut = getCut(++joinedCutCount);
    for (Call call : callsInOpenCut) {
      check(
          Invariant.CALL_IS_WHOLE_IN_ONE_CUT,
          lossDeclared || call.isJoined(),
          () -> "call " + call.id + " is split");
    }
    callsInOpenCut.clear();
    while (joinedPrefixCount < acknowledged.size()
        && acknowledged.get(joinedPrefixCount).isJoined()) {
      joinedPrefixCount++;
    }
    for (int feed = 0; feed < FEED_COUNT; feed++) {
      if (cut.watermarks()[feed] > joinedWatermarks[feed]) {
        joinedWatermarks[feed] = cut.watermarks()[feed];
        Call call = calls.get((int) joinedWatermarks[feed]);
        check(
            Invariant.WATERMARK_FOLLOWS_ITS_LABELS,
            (lossDeclared || call.isJoined()) && joinedPrefixCount >= call.earlierAcknowledgedCount,
            () ->
                "cut "
                    + joinedCutCount
                    + " has the watermark of call "
                    + call.id
                    + " and lacks a call before it");
      }
    }
    while (flushedPrefixCount < joinedPrefixCount
        && (!acknowledged.get(flushedPrefixCount).hasWatermark
            || isWatermarkJoined(acknowledged.get(flushedPrefixCount)))) {
      flushedPrefixCount++;
    }
    check(
        Invariant.COVERED_ROUND_HOLDS_ACKNOWLEDGED_CALLS,
        flushedPrefixCount >= cut.flushedCount(),
        () -> "cut " + joinedCutCount + " lacks call " + acknowledged.get(flushedPrefixCount).id);
  }

  static void check(Invariant invariant, boolean holds, Supplier<String> describe) {
    if (!holds) {
      throw new AssertionError(invariant + ": " + describe.get());
    }
  }
}
