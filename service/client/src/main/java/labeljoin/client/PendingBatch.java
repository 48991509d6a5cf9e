package labeljoin.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import labeljoin.api.v1.Decision;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.Refusal;
import labeljoin.api.v1.RowError;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.client.column.FeatureColumnWriter;
import labeljoin.client.column.StringColumnWriter;
import org.jspecify.annotations.Nullable;

/**
 * Requests that are sent, hedged and retried together. Used by one event loop.
 *
 * <p>Two sends may get different aggregates, and so different scores. Each has the same {@code
 * call_tag}, and a higher {@code resend_number} than the one before, and the examples carry the
 * highest that was logged. So a row's result comes from the newest send that has not certainly
 * refused it.
 */
final class PendingBatch {
  /** A submitted request. */
  record Row(ScoreRequest request, long deadlineNanos, CompletableFuture<ScoreResult> result) {}

  /** One transmission of {@link #batch}. */
  static final class Send {
    final PendingBatch batch;
    final long startNanos;
    private final int resendNumber;
    private boolean outstanding = true;

    /** Null while it is outstanding, or if it has failed. */
    private @Nullable ScoreBatch reply;

    private Send(PendingBatch batch, long startNanos, int resendNumber) {
      this.batch = batch;
      this.startNanos = startNanos;
      this.resendNumber = resendNumber;
    }

    PaymentBatch createMessage() {
      return resendNumber == 0
          ? batch.message
          : batch.message.toBuilder()
              .setResendNumber(Math.min(resendNumber, MAX_SEND_ID_PART))
              .build();
    }

    /** {@code finalReply} is null if the send has failed, and so may have been logged. */
    void finish(@Nullable ScoreBatch finalReply) {
      outstanding = false;
      reply = finalReply;
      batch.outstandingCount--;
    }

    boolean isNewest() {
      return resendNumber == batch.sendCount - 1;
    }
  }

  /** The limit of {@code call_tag} and {@code resend_number}. */
  private static final int MAX_SEND_ID_PART = 4095;

  final PaymentBatch message;
  final long deadlineNanos;

  /** How many streams owe a reply. */
  int outstandingCount;

  int sendCount;
  long lastSendNanos;

  /** The longest latency of a reply that could not be used, since a later send was outstanding. */
  long supersededLatencyNanos;

  boolean hedged;
  @Nullable LabeljoinException lastFailure;

  /** How many replies have refused these rows one by one, with a retryable failure. */
  int rowRefusalCount;

  /** When the newest of those replies arrived. */
  long lastRowRefusalNanos;

  private final List<Send> sends = new ArrayList<>(1);
  private final List<Row> rows;
  private final List<CompletableFuture<ScoreResult>> results;
  private final Map<Integer, LabeljoinException> refusalsByRow = new HashMap<>();

  PendingBatch(long id, List<Row> rows) {
    this(id, 1 + ThreadLocalRandom.current().nextInt(MAX_SEND_ID_PART), rows);
  }

  PendingBatch(long id, int callTag, List<Row> rows) {
    message = encodeRows(rows).setBatchId(id).setCallTag(callTag).setWaitOnOverload(true).build();
    deadlineNanos = rows.get(0).deadlineNanos();
    this.rows = rows;
    results = rows.stream().map(Row::result).toList();
  }

  int getRowCount() {
    return results.size();
  }

  Send startSend(long nowNanos) {
    Send send = new Send(this, nowNanos, sendCount++);
    sends.add(send);
    outstandingCount++;
    lastSendNanos = nowNanos;
    return send;
  }

  boolean isNewestSendOutstanding() {
    return !sends.isEmpty() && sends.get(sends.size() - 1).outstanding;
  }

  /**
   * Returns the retryable failure of the batch or of any row, or null if {@code reply} is final.
   */
  static @Nullable LabeljoinException findRetryableFailure(ScoreBatch reply) {
    List<Refusal> refusals =
        reply.hasBatchError()
            ? List.of(reply.getBatchError())
            : reply.getRowErrorsList().stream().map(RowError::getError).toList();
    for (Refusal refusal : refusals) {
      LabeljoinException failure = LabeljoinException.fromRefusal(refusal);
      if (failure.isRetryable()) {
        return failure;
      }
    }
    return null;
  }

  /** Returns the rows that {@code reply} refuses one by one, with a retryable failure. */
  List<Row> listRetryableRows(ScoreBatch reply) {
    return reply.getRowErrorsList().stream()
        .filter(error -> LabeljoinException.fromRefusal(error.getError()).isRetryable())
        .flatMap(error -> error.getRowsList().stream())
        .map(rows::get)
        .toList();
  }

  /**
   * Takes the newest send's reply. It completes the accepted rows, and keeps the refused ones, but
   * not those of {@link #listRetryableRows}, until {@link #failRefusedRows}.
   */
  void complete(ScoreBatch reply) {
    Map<Integer, LabeljoinException> failures = mapFailures(reply);
    for (int row = 0; row < results.size(); row++) {
      LabeljoinException failure = failures.isEmpty() ? null : failures.get(row);
      if (failure == null) {
        completeRow(row, reply);
      } else if (!failure.isRetryable()) {
        refusalsByRow.put(row, failure);
      }
    }
  }

  /** Completes each refused row that a send has accepted, if all later sends have refused it. */
  void completeRefusedRows() {
    Set<Integer> undecidedRows = new HashSet<>(refusalsByRow.keySet());
    for (int index = sends.size() - 1; index >= 0; index--) {
      ScoreBatch reply = sends.get(index).reply;
      if (reply == null) {
        return;
      }
      Map<Integer, LabeljoinException> failures = mapFailures(reply);
      for (int row : List.copyOf(undecidedRows)) {
        LabeljoinException failure = failures.get(row);
        if (failure == null) {
          undecidedRows.remove(row);
          refusalsByRow.remove(row);
          completeRow(row, reply);
        } else if (failure.isRetryable()) {
          undecidedRows.remove(row);
          lastFailure = failure;
        }
      }
    }
  }

  boolean hasRefusedRows() {
    return !refusalsByRow.isEmpty();
  }

  /** Returns the row count. A refusal is certain only if every send has got one. */
  int failRefusedRows() {
    boolean isCertain = outstandingCount == 0 && lastFailure == null;
    refusalsByRow.forEach(
        (row, refusal) ->
            results
                .get(row)
                .completeExceptionally(isCertain ? refusal : refusal.toUnknownOutcome()));
    return refusalsByRow.size();
  }

  private void completeRow(int row, ScoreBatch reply) {
    boolean hasDecisions = reply.getDecisionsCount() > 0;
    results
        .get(row)
        .complete(
            new ScoreResult(
                reply.getScores(row),
                reply.getModelVersions(row),
                hasDecisions ? reply.getDecisions(row) : Decision.DECISION_UNSPECIFIED,
                hasDecisions ? reply.getApproveProbabilities(row) : Float.NaN,
                rows.get(row).request().returnsDerivedFeatures
                    ? readDerivedFeatures(reply, row)
                    : Map.of()));
  }

  private static Map<String, Number> readDerivedFeatures(ScoreBatch reply, int row) {
    Map<String, Number> values = new LinkedHashMap<>();
    for (FeatureColumn column : reply.getDerivedFeaturesList()) {
      ByteString missing = column.getMissing();
      if (row / 8 < missing.size() && (missing.byteAt(row / 8) >> (row % 8) & 1) != 0) {
        continue;
      }
      switch (column.getKind()) {
        case FEATURE_KIND_FLOAT32 -> values.put(column.getName(), column.getFloat32Values(row));
        case FEATURE_KIND_FLOAT64 -> values.put(column.getName(), column.getFloat64Values(row));
        case FEATURE_KIND_INT64 -> values.put(column.getName(), column.getInt64Values(row));
        case FEATURE_KIND_BOOL, FEATURE_KIND_STRING, FEATURE_KIND_UNSPECIFIED, UNRECOGNIZED -> {}
      }
    }
    return Collections.unmodifiableMap(values);
  }

  private Map<Integer, LabeljoinException> mapFailures(ScoreBatch reply) {
    Map<Integer, LabeljoinException> failures = new HashMap<>();
    if (reply.hasBatchError()) {
      LabeljoinException failure = LabeljoinException.fromRefusal(reply.getBatchError());
      IntStream.range(0, results.size()).forEach(row -> failures.put(row, failure));
    }
    for (RowError error : reply.getRowErrorsList()) {
      LabeljoinException failure = LabeljoinException.fromRefusal(error.getError());
      error.getRowsList().forEach(row -> failures.put(row, failure));
    }
    return failures;
  }

  /** Fails every row, and returns the row count. */
  int fail(LabeljoinException failure) {
    results.forEach(result -> result.completeExceptionally(failure));
    return results.size();
  }

  private static PaymentBatch.Builder encodeRows(List<Row> rows) {
    PaymentBatch.Builder batch = PaymentBatch.newBuilder();
    StringColumnWriter requestIds = new StringColumnWriter(rows.size());
    StringColumnWriter merchantIds = new StringColumnWriter(rows.size());
    ScoreRequest[] requests = rows.stream().map(Row::request).toArray(ScoreRequest[]::new);
    ScoreRequest widest = requests[0];
    boolean hasAttempts = false;
    boolean namesVersion = false;
    boolean hasImported = false;
    for (ScoreRequest request : requests) {
      requestIds.add(request.requestId, 0, request.requestId.length);
      merchantIds.add(request.merchantId, 0, request.merchantId.length);
      batch.addEventTimesMs(request.eventTimeMillis).addAttempts(request.attempt);
      hasAttempts |= request.attempt != 0;
      namesVersion |= request.modelVersion != ScoreRequest.NO_VERSION;
      hasImported |= request.imported;
      if (request.returnsDerivedFeatures) {
        batch.setReturnDerivedFeatures(true);
      }
      widest = request.bits.length > widest.bits.length ? request : widest;
    }
    if (!hasAttempts) {
      batch.clearAttempts();
    }
    for (int row = 0; namesVersion && row < requests.length; row++) {
      batch.addModelVersions(requests[row].modelVersion);
    }
    for (int row = 0; hasImported && row < requests.length; row++) {
      batch.addImported(requests[row].imported);
    }
    if (hasImported) {
      addAggregates(batch, requests);
    }
    for (int index = 0; index < widest.bits.length; index++) {
      FeatureColumnWriter column =
          encodeColumn(requests, index, widest.schema.getFeatures().get(index));
      if (column.hasValue()) {
        batch.addFeatures(column.build());
      }
    }
    return batch.setRequestIds(requestIds.build()).setMerchantIds(merchantIds.build());
  }

  /** Values of one name and two types get two columns, which the scorer refuses. */
  private static void addAggregates(PaymentBatch.Builder batch, ScoreRequest[] requests) {
    Set<Map.Entry<String, FeatureKind>> columns = new LinkedHashSet<>();
    for (ScoreRequest request : requests) {
      request.aggregates.forEach((name, value) -> columns.add(Map.entry(name, getKind(value))));
    }
    for (Map.Entry<String, FeatureKind> entry : columns) {
      FeatureColumnWriter column =
          new FeatureColumnWriter(entry.getKey(), entry.getValue(), requests.length);
      for (ScoreRequest request : requests) {
        Number value = request.aggregates.get(entry.getKey());
        if (value == null) {
          column.addMissing();
        } else if (value instanceof Float) {
          column.addBits(Float.floatToRawIntBits(value.floatValue()));
        } else {
          column.addBits(
              value instanceof Double
                  ? Double.doubleToRawLongBits(value.doubleValue())
                  : value.longValue());
        }
      }
      batch.addImportedAggregates(column.build());
    }
  }

  private static FeatureKind getKind(Number value) {
    if (value instanceof Long) {
      return FeatureKind.FEATURE_KIND_INT64;
    }
    return value instanceof Float
        ? FeatureKind.FEATURE_KIND_FLOAT32
        : FeatureKind.FEATURE_KIND_FLOAT64;
  }

  private static FeatureColumnWriter encodeColumn(
      ScoreRequest[] requests, int index, FeatureInfo feature) {
    FeatureColumnWriter column =
        new FeatureColumnWriter(feature.getName(), feature.getKind(), requests.length);
    boolean holdsStrings = feature.getKind() == FeatureKind.FEATURE_KIND_STRING;
    for (ScoreRequest request : requests) {
      byte[] value = index < request.values.length ? request.values[index] : null;
      if (value == null) {
        column.addMissing();
      } else if (holdsStrings) {
        column.addString(value, 0, value.length);
      } else {
        column.addBits(request.bits[index]);
      }
    }
    return column;
  }
}
