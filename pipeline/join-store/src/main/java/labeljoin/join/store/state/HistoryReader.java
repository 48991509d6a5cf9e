package labeljoin.join.store.state;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinReader.History;
import labeljoin.core.join.JoinReader.RecordKey;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.block.BlockReads;

/** Answers the queries by request id. */
public final class HistoryReader {
  /** What a label event takes in an encoded {@link History}, besides its request id. */
  private static final int LABEL_BYTES = 96;

  private static final int EXAMPLE_OVERHEAD_BYTES = 128;
  private static final int RECORD_OVERHEAD_BYTES = 8;

  /** A lower bound: the event time, the model version, the score and two ids. */
  private static final int MIN_RECORD_BYTES = 20;

  private record LoggedRecord(long cut, long eventTime, Supplier<byte[]> reader) {}

  /** Refuses a history as soon as it exceeds {@code maxBytes}. */
  private static final class SizeLimit {
    private final int maxBytes;
    private long byteCount;

    SizeLimit(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    void addBytes(long addedCount) {
      byteCount += addedCount;
      if (byteCount > maxBytes) {
        throw new ServiceException(
            ErrorCode.TOO_LARGE,
            "the records, labels and examples of request_id have more than " + maxBytes + " bytes");
      }
    }
  }

  private final StoreState state;
  private final RowFinder finder;

  public HistoryReader(StoreState state, BlockReads reads) {
    this.state = state;
    finder =
        new RowFinder(state.ids, state.blocks, state.options.config().dedupeWindowMillis(), reads);
  }

  public History readHistory(String requestId, long cut, int maxBytes) {
    long idHash = state.options.hasher().hash(requestId);
    SizeLimit size = new SizeLimit(maxBytes);
    List<byte[]> records = new ArrayList<>();
    List<Example> examples = new ArrayList<>();
    Map<LabelEvent, LabelEvent> labels = new LinkedHashMap<>();
    int labelBytes = LABEL_BYTES + requestId.getBytes(StandardCharsets.UTF_8).length;
    ObjLongConsumer<LabelEvent> addLabel =
        (event, arrivalCut) -> {
          if (arrivalCut <= cut && labels.putIfAbsent(event.getKey(), event) == null) {
            size.addBytes(labelBytes);
          }
        };
    for (Row row : findLiveRows(requestId, Long.MIN_VALUE, Long.MAX_VALUE)) {
      visitRecords(
          row,
          cut,
          logged -> {
            records.add(logged.reader.get());
            size.addBytes(records.getLast().length + RECORD_OVERHEAD_BYTES);
            return true;
          });
      if (row.eventTime() < state.getVisibleFromTime()) {
        continue;
      }
      state.annotations.visitLabels(
          row,
          label -> addLabel.accept(label.event().withName(requestId, false), label.arrivalCut()));
      for (Example example : createExamples(row, cut)) {
        examples.add(example);
        size.addBytes(example.record().length + EXAMPLE_OVERHEAD_BYTES);
      }
    }
    state.held.visitEvents(
        idHash,
        requestId,
        state.getAppliedTime(),
        held -> addLabel.accept(held.event(), held.arrivalCut()));
    return new History(records, List.copyOf(labels.values()), examples);
  }

  /** Returns the key's records in log order, and stops once they have {@code maxBytes}. */
  public List<byte[]> findRecords(RecordKey key, int maxBytes) {
    long window = state.options.config().dedupeWindowMillis();
    long cut = state.getAppliedCut();
    List<LoggedRecord> matches = new ArrayList<>();
    for (Row row :
        findLiveRows(key.requestId(), key.eventTime() - window, key.eventTime() + window)) {
      int maxCount = matches.size() + key.firstIndex() + 1 + maxBytes / MIN_RECORD_BYTES;
      visitRecords(
          row,
          cut,
          logged -> {
            if (logged.eventTime == key.eventTime()) {
              matches.add(logged);
            }
            return matches.size() < maxCount;
          });
    }
    matches.sort(Comparator.comparingLong(LoggedRecord::cut));
    matches.subList(0, Math.min(key.firstIndex(), matches.size())).clear();
    List<byte[]> records = new ArrayList<>();
    for (int byteCount = 0; byteCount < maxBytes && records.size() < matches.size(); ) {
      records.add(matches.get(records.size()).reader.get());
      byteCount += records.getLast().length;
    }
    return records;
  }

  /** Returns the rows that are visible, or may have a visible attempt. */
  private List<Row> findLiveRows(String requestId, long fromTime, long toTime) {
    long idHash = state.options.hasher().hash(requestId);
    if (!state.options.range().containsHash(idHash)) {
      throw new IllegalArgumentException("the request id is outside " + state.options.range());
    }
    byte[] id = requestId.getBytes(StandardCharsets.UTF_8);
    long window = state.options.config().dedupeWindowMillis();
    long minTime = Math.max(state.getVisibleFromTime(), state.minRetainedTime + window) - window;
    return finder.findRows(idHash, id, Math.max(fromTime, minTime), toTime);
  }

  /**
   * Visits the row's records as of {@code cut} in log order, until {@code visitor} returns false.
   * Of an expired row it visits the attempts whose own time has not expired.
   */
  private void visitRecords(Row row, long cut, Predicate<LoggedRecord> visitor) {
    var first =
        new LoggedRecord(row.arrivalCut(), row.eventTime(), () -> finder.readFirstRecord(row));
    long visibleFromTime = state.getVisibleFromTime();
    boolean expired = row.eventTime() < visibleFromTime;
    if (first.cut <= cut && (expired || visitor.test(first))) {
      state.annotations.visitAttempts(
          row,
          attempt ->
              attempt.cut() <= cut
                  && ((expired && attempt.eventTime() < visibleFromTime)
                      || visitor.test(
                          new LoggedRecord(
                              attempt.cut(),
                              attempt.eventTime(),
                              () -> state.attempts.readRecord(attempt)))));
    }
  }

  private List<Example> createExamples(Row row, long cut) {
    if (row.arrivalCut() > cut) {
      return List.of();
    }
    Timeline timeline = state.annotations.readTimeline(row);
    byte[] record =
        Objects.requireNonNullElseGet(
            state.readAttemptRecord(timeline.getSnapshot(cut)), () -> finder.readFirstRecord(row));
    List<Example> examples = new ArrayList<>();
    for (int window = 0; window < state.windowLengths.length; window++) {
      long emissionCut = state.cuts.findEmissionCut(window, row.eventTime(), row.arrivalCut());
      if (emissionCut <= cut) {
        examples.add(timeline.createExample(record, row.eventTime(), window, emissionCut, cut));
      }
    }
    return examples;
  }
}
