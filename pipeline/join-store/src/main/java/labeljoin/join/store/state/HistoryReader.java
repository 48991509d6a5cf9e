package labeljoin.join.store.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinReader.History;
import labeljoin.core.join.JoinReader.IdUses;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.block.BlockReads;

/** Answers the queries by request id. */
public final class HistoryReader {
  /** What a label event takes in an encoded {@link History}, besides its request id. */
  private static final int LABEL_BYTES = 96;

  private static final int EXAMPLE_OVERHEAD_BYTES = 128;
  private static final int RECORD_OVERHEAD_BYTES = 8;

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
    if (state.erasures.isErased(idHash)) {
      return new History(List.of(), List.of(), List.of());
    }
    SizeLimit size = new SizeLimit(maxBytes);
    Map<ByteBuffer, byte[]> records = new LinkedHashMap<>();
    List<Example> examples = new ArrayList<>();
    Map<LabelEvent, LabelEvent> labels = new LinkedHashMap<>();
    int labelBytes = LABEL_BYTES + requestId.getBytes(StandardCharsets.UTF_8).length;
    ObjLongConsumer<LabelEvent> addLabel =
        (event, arrivalCut) -> {
          if (arrivalCut <= cut && labels.putIfAbsent(event.getKey(), event) == null) {
            size.addBytes(labelBytes);
          }
        };
    for (Row row : findLiveRows(requestId)) {
      visitRecords(
          row,
          cut,
          record -> {
            byte[] content = PredictionRecord.removeSendId(record);
            records.putIfAbsent(ByteBuffer.wrap(content), content);
            size.addBytes(record.length + RECORD_OVERHEAD_BYTES);
          });
      if (row.eventTime() < state.getMinVisibleTime()) {
        continue;
      }
      // Its send id tells which record of an attempt the examples carry.
      byte[] carried =
          state.readAttemptRecord(state.deltas.readRevisionHistory(row).getSnapshot(cut));
      if (carried != null) {
        records.replace(ByteBuffer.wrap(PredictionRecord.removeSendId(carried)), carried);
      }
      state.deltas.visitLabels(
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
        state.expiry.getLabelLimits(state.getAppliedCut()),
        held -> addLabel.accept(held.event(), held.arrivalCut()));
    return new History(List.copyOf(records.values()), List.copyOf(labels.values()), examples);
  }

  public IdUses readUses(String requestId, long cut) {
    long idHash = state.options.hasher().hash(requestId);
    if (state.erasures.isErased(idHash)) {
      return new IdUses(List.of(), state.erasures.hasErasedPrediction(idHash));
    }
    return new IdUses(
        finder
            .findRowKeys(idHash, requestId.getBytes(StandardCharsets.UTF_8), state.getExpiryTime())
            .stream()
            .filter(row -> row.arrivalCut() <= cut)
            .map(Row::eventTime)
            .toList(),
        false);
  }

  /** Returns the rows that are visible, or may have a visible attempt. */
  private List<Row> findLiveRows(String requestId) {
    long idHash = state.options.hasher().hash(requestId);
    if (!state.options.range().containsHash(idHash)) {
      throw new IllegalArgumentException("the request id is outside " + state.options.range());
    }
    byte[] id = requestId.getBytes(StandardCharsets.UTF_8);
    long window = state.options.config().dedupeWindowMillis();
    long minTime = Math.max(state.getExpiryTime(), state.expiry.minRetainedTime + window) - window;
    return finder.findRows(idHash, id, minTime, Long.MAX_VALUE);
  }

  /**
   * Visits the row's records as of {@code cut} in log order. Of an expired row it visits the
   * attempts whose own time has not expired.
   */
  private void visitRecords(Row row, long cut, Consumer<byte[]> visitor) {
    if (row.arrivalCut() > cut) {
      return;
    }
    long expiryTime = state.getMinVisibleTime();
    boolean expired = row.eventTime() < expiryTime;
    if (!expired) {
      visitor.accept(finder.readFirstRecord(row));
    }
    state.deltas.visitAttempts(
        row,
        attempt -> {
          if (attempt.cut() <= cut && !(expired && attempt.eventTime() < expiryTime)) {
            visitor.accept(state.attempts.readRecord(attempt));
          }
          return attempt.cut() <= cut;
        });
  }

  private List<Example> createExamples(Row row, long cut) {
    if (row.arrivalCut() > cut) {
      return List.of();
    }
    RevisionHistory history = state.deltas.readRevisionHistory(row);
    byte[] record =
        Objects.requireNonNullElseGet(
            state.readAttemptRecord(history.getSnapshot(cut)), () -> finder.readFirstRecord(row));
    List<Example> examples = new ArrayList<>();
    for (int window = 0; window < state.getWindows(cut).size(); window++) {
      long emissionCut = state.cuts.findEmissionCut(window, row.eventTime(), row.arrivalCut());
      if (emissionCut <= cut) {
        examples.add(history.createExample(record, row.eventTime(), window, emissionCut, cut));
      }
    }
    return examples;
  }
}
