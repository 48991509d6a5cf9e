package labeljoin.connectors.label;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.api.v1.Label;
import labeljoin.connectors.ConnectorException;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link LabelFile} in batches, and then its watermark. The join ignores repeated events,
 * so it can be run again at any time.
 */
public final class LabelImport {
  private static final int BATCH_SIZE = 10_000;
  private static final int MAX_PENDING_BATCH_COUNT = 3;

  /** A later reply shows that the scorers throttle, and so the batches go one at a time. */
  private static final long PROMPT_REPLY_NANOS = 1_000_000_000;

  private static final Pattern REFUSED_LABEL = Pattern.compile("labels\\[(\\d+)]\\.(.*)");

  private record PendingBatch(
      List<LabelFile.Row> rows, long startNanos, CompletableFuture<Optional<String>> refusal) {}

  private final LabelFile file;
  private final LabelSink sink;
  private final @Nullable Integer partition;
  private final LongConsumer onProgress;
  private final List<LabelFile.Row> batch = new ArrayList<>();
  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private int maxPendingCount = 1;
  private long sentCount;

  private LabelImport(
      LabelFile file, LabelSink sink, @Nullable Integer partition, LongConsumer onProgress) {
    this.file = file;
    this.sink = sink;
    this.partition = partition;

    this.onProgress = onProgress;
  }

  /**
   * Sends the labels, and then {@code watermark}, if not null, to each of {@code partitions}.
   *
   * @param isOnePartitionNamed whether the user has said to which partition the labels belong
   * @param onProgress takes the number of durable labels
   */
  public static void run(
      LabelFile file,
      LabelSink sink,
      List<Integer> partitions,
      boolean isOnePartitionNamed,
      @Nullable Long watermark,
      LongConsumer onProgress)
      throws IOException {
    LabelImport labelImport =
        new LabelImport(file, sink, isOnePartitionNamed ? partitions.getFirst() : null, onProgress);
    file.read(labelImport::addRow);
    labelImport.sendBatch();
    labelImport.waitForBatches(0);
    sink.sendWatermark(partitions, watermark);
  }

  private void addRow(LabelFile.Row row) {
    batch.add(row);
    if (batch.size() == BATCH_SIZE) {
      sendBatch();
    }
  }

  private void sendBatch() {
    waitForBatches(maxPendingCount - 1);
    List<Label> labels = batch.stream().map(LabelFile.Row::label).toList();
    pendingBatches.add(
        new PendingBatch(List.copyOf(batch), System.nanoTime(), sink.startSend(partition, labels)));
    batch.clear();
  }

  private void waitForBatches(int remainingCount) {
    while (pendingBatches.size() > remainingCount) {
      finishBatch(pendingBatches.remove());
    }
  }

  private void finishBatch(PendingBatch sent) {
    LabelSink.await(sent.refusal)
        .ifPresent(
            reason -> {
              Matcher match = REFUSED_LABEL.matcher(reason);
              LabelFile.Row row =
                  match.find() ? sent.rows.get(Integer.parseInt(match.group(1))) : null;
              String cause =
                  row == null
                      ? file.getPath() + ": " + reason
                      : row.path() + ", line " + row.lineNumber() + ": " + match.group(2);
              // The batches in progress may be stored, so the message must count them.
              long storedCount =
                  sentCount
                      + pendingBatches.stream()
                          .filter(pending -> LabelSink.await(pending.refusal).isEmpty())
                          .mapToLong(pending -> pending.rows.size())
                          .sum();
              throw new ConnectorException(
                  cause
                      + ". "
                      + storedCount
                      + " other labels are stored, and no watermark was sent; correct the file and import it again");
            });
    sentCount += sent.rows.size();
    boolean isPrompt = System.nanoTime() - sent.startNanos < PROMPT_REPLY_NANOS;
    maxPendingCount = isPrompt ? MAX_PENDING_BATCH_COUNT : 1;
    onProgress.accept(sentCount);
  }
}
