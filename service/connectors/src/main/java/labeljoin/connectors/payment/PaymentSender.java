package labeljoin.connectors.payment;

import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.IntStream;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ImportReceipt;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.RowError;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.LabelFile;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.payment.PaymentTable.Chunk;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the calls of a {@link PaymentImport}. A payment is sent only once its label is in a joined
 * cut. So no example lacks its label, even if the windows of that time have closed or the import is
 * interrupted. Thread-safe.
 */
final class PaymentSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(PaymentSender.class);
  private static final int LABEL_BATCH_SIZE = 10_000;

  /** Each flush covers this many, which bounds the labels that the join holds for later rows. */
  private static final int LABELS_PER_FLUSH = 500_000;

  private static final int MAX_BATCH_BYTES = 2 << 20;

  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

  private final LabeljoinClient client;
  private final LabelSpool labels;
  private final PredictionTimes.Cursor predictionTimes;
  private final List<String> sourceNames;
  private final TimeColumns times;
  private final LabelFile.TimeRange range;
  private final ReentrantLock labelLock = new ReentrantLock();

  /** The labels of the rows before this are in a joined cut. */
  private volatile long labelledRowCount;

  private final AtomicLong labelCount = new AtomicLong();

  /** The spool cannot go back, so no thread may go on after a failure. */
  private @Nullable RuntimeException labelFailure;

  /** The event time before which a payment is skipped. */
  private final AtomicLong minTime;

  private long lastWarningNanos = System.nanoTime();

  PaymentSender(
      LabeljoinClient client,
      LabelSpool labels,
      PredictionTimes.Cursor predictionTimes,
      List<String> sourceNames,
      TimeColumns times,
      LabelFile.TimeRange range) {
    this.client = client;
    this.labels = labels;
    this.predictionTimes = predictionTimes;
    this.sourceNames = sourceNames;
    this.times = times;
    this.range = range;
    minTime = new AtomicLong(range.minTime());
  }

  long getLabelCount() {
    return labelCount.get();
  }

  /**
   * Returns how many of {@code rows}, which index the chunk's payments, are durable. The others
   * have expired.
   */
  int sendRows(Chunk chunk, int[] rows, Function<int[], PaymentBatch> encodeRows) {
    sendLabelsBefore(chunk.firstRowIndex() + chunk.payments().size());
    if (rows.length == 0) {
      return 0;
    }
    PaymentBatch batch = encodeRows.apply(rows);
    if (rows.length > 1 && batch.getSerializedSize() > MAX_BATCH_BYTES) {
      int half = rows.length / 2;
      return sendRows(chunk, Arrays.copyOfRange(rows, 0, half), encodeRows)
          + sendRows(chunk, Arrays.copyOfRange(rows, half, rows.length), encodeRows);
    }
    try {
      return rows.length - countExpiredRows(importBatch(batch), chunk, rows);
    } catch (LabeljoinException failure) {
      // While deletion lags, as after a restore, the refusal of an expired payment is retryable.
      int[] liveRows = selectLiveRows(chunk, rows, fetchMinTime());
      if (liveRows.length == rows.length) {
        throw failure;
      }
      return sendRows(chunk, liveRows, encodeRows);
    }
  }

  /**
   * Returns the rows whose prediction is not known to have expired.
   *
   * @param retries see {@link PredictionTimes.Cursor#readRetries}
   */
  int[] selectLiveRows(Chunk chunk, Map<Long, Long> retries) {
    long time = minTime.get();
    return selectLiveRows(
        chunk,
        IntStream.range(0, chunk.payments().size())
            .filter(
                row ->
                    retries.isEmpty()
                        || retries.getOrDefault(chunk.firstRowIndex() + row, time) >= time)
            .toArray(),
        time);
  }

  private static int[] selectLiveRows(Chunk chunk, int[] rows, long minTime) {
    return Arrays.stream(rows)
        .filter(row -> chunk.payments().get(row).eventTime() >= minTime)
        .toArray();
  }

  /** Returns a joined cut with all that has been acknowledged. */
  static long flushCut(LabeljoinClient client) {
    while (true) {
      try {
        return LabelSink.await(client.flush()).getNumber();
      } catch (LabeljoinException e) {
        if (e.getCode() != Status.Code.UNAVAILABLE
            && e.getCode() != Status.Code.DEADLINE_EXCEEDED) {
          throw e;
        }
        // This throws if the cluster is down, and not merely behind.
        LabelSink.await(client.getDiscovery());
        LOGGER.warn("the join is behind; retrying: {}", e.getMessage());
      }
    }
  }

  private ImportReceipt importBatch(PaymentBatch batch) {
    CompletableFuture<ImportReceipt> receipt = client.importPayments(batch);
    while (!receipt
        .handle((_, _) -> true)
        .completeOnTimeout(false, WARNING_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      warnOfDelay();
    }
    try {
      return LabelSink.await(receipt);
    } catch (LabeljoinException failure) {
      if (failure.getCode() == Status.Code.UNIMPLEMENTED) {
        throw new ConnectorException(
            "a scorer runs a release before 0.4, which this command cannot import into; finish the upgrade, and run it again");
      }
      throw failure;
    }
  }

  private synchronized void warnOfDelay() {
    if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = System.nanoTime();
      LOGGER.warn("the join is behind, or the scorers do not answer; retrying");
    }
  }

  /** Throws for the first row that was refused for another reason, or that may not be skipped. */
  private int countExpiredRows(ImportReceipt receipt, Chunk chunk, int[] rows) {
    receipt.getRowErrorsList().stream()
        .filter(
            error ->
                !range.skipsExpired()
                    || !error.getError().getReason().equals(ServiceException.EVENT_TIME_EXPIRED))
        .min(Comparator.comparingInt(error -> error.getRows(0)))
        .ifPresent(
            error -> {
              throw times
                  .getCell(chunk.payments().get(rows[error.getRows(0)]).row())
                  .createError(
                      "is in a row that the cluster refused: %s: %s"
                          .formatted(
                              Status.fromCodeValue(error.getError().getCode()).getCode(),
                              error.getError().getMessage()));
            });
    return receipt.getRowErrorsList().stream().mapToInt(RowError::getRowsCount).sum();
  }

  private long fetchMinTime() {
    if (range.skipsExpired()) {
      Discovery cluster = LabelSink.await(client.getDiscovery());
      if (!cluster.getClockUnconfirmed()) {
        minTime.accumulateAndGet(cluster.getNowMs() - cluster.getRetentionMs(), Math::max);
      }
    }
    return minTime.get();
  }

  private void sendLabelsBefore(long rowCount) {
    if (labelledRowCount >= rowCount) {
      return;
    }
    labelLock.lock();
    try {
      while (labelledRowCount < rowCount) {
        if (labelFailure != null) {
          throw labelFailure;
        }
        labelledRowCount = sendNextLabels();
      }
    } catch (RuntimeException failure) {
      labelFailure = failure;
      throw failure;
    } finally {
      labelLock.unlock();
    }
  }

  /** Returns the new {@link #labelledRowCount}. */
  private long sendNextLabels() {
    long minEventTime = fetchMinTime();
    long earlierCount = labelCount.get();
    Map<Integer, List<Label>> batchesBySource = new TreeMap<>();
    long rowCount = Long.MAX_VALUE;
    for (LabelSpool.Entry entry;
        rowCount == Long.MAX_VALUE && (entry = labels.readEntry()) != null; ) {
      long predictionTime = predictionTimes.readPredictionTime(entry.rowIndex(), entry.eventTime());
      if (Math.min(entry.eventTime(), predictionTime) >= minEventTime) {
        List<Label> batch =
            batchesBySource.computeIfAbsent(entry.sourceIndex(), _ -> new ArrayList<>());
        batch.add(createLabel(entry.label(), predictionTime, minEventTime));
        if (batch.size() == LABEL_BATCH_SIZE) {
          sendLabels(entry.sourceIndex(), batch);
          batchesBySource.remove(entry.sourceIndex());
        }
      }
      if (labelCount.get() - earlierCount >= LABELS_PER_FLUSH) {
        rowCount = entry.rowIndex() + 1;
      }
    }
    batchesBySource.forEach(this::sendLabels);
    // Labels and payments are in different streams, so a cut could otherwise take the payments
    // first.
    if (labelCount.get() > earlierCount) {
      flushCut(client);
    }
    return rowCount;
  }

  /**
   * By rule 6, a label that waits for its prediction is unmatched once its own time expires. So one
   * that precedes its payment, and is about to expire, gets the payment's time.
   */
  private static Label createLabel(Label label, long predictionTime, long minEventTime) {
    Label.Builder builder = label.toBuilder().setEventTimeMs(predictionTime);
    if (label.getLabelTimeMs() < minEventTime + PaymentTable.MAX_LABEL_LEAD_MILLIS) {
      builder.setLabelTimeMs(Math.max(label.getLabelTimeMs(), predictionTime));
    }
    return builder.build();
  }

  private void sendLabels(int sourceIndex, List<Label> batch) {
    new LabelSink(client, sourceNames.get(sourceIndex))
        .send(/* partition= */ null, batch)
        .ifPresent(
            reason -> {
              throw new ConnectorException(reason);
            });
    labelCount.addAndGet(batch.size());
  }
}
