package labeljoin.log.writer;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.LogWriter;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.StreamKind;
import labeljoin.log.protocol.Watermarks;

/** A scorer's writer, with one {@link StreamWriter} for each kind of data. */
public final class ReplicatingWriter implements LogWriter, ReplicaView.Listener {

  private final EventLoop loop;
  private final GroupSelector selector;
  private final BatchPacer pacer;
  private final StreamWriter predictions;
  private final StreamWriter labels;
  private final StreamWriter watermarks;
  private final List<StreamWriter> streamWriters;
  private volatile boolean writable;

  /** Whether the remaining disk space is left to watermarks and tombstones. */
  private volatile boolean lacksLabelSpace;

  public ReplicatingWriter(
      NodeContext context, LogLimits limits, EventLoop loop, ReplicaView replica) {
    this.loop = loop;
    selector = new GroupSelector(context.getSelf().id(), context.getClock(), replica);
    pacer = new BatchPacer(context.getClock(), limits.pacing());
    // Labels and watermarks wait for a commit of predictions anyway, so they share their ticks.
    predictions =
        new StreamWriter(context, limits, StreamKind.PREDICTIONS, loop, replica, selector, pacer);
    labels = new StreamWriter(context, limits, StreamKind.LABELS, loop, replica, selector, pacer);
    watermarks =
        new StreamWriter(context, limits, StreamKind.WATERMARKS, loop, replica, selector, pacer);
    streamWriters = List.of(predictions, labels, watermarks);
  }

  @Override
  public CompletableFuture<?> appendPredictions(byte[] entries, int callCount) {
    return predictions.append(entries, callCount);
  }

  @Override
  public Producer createProducer() {
    Runnable flushQueues = () -> streamWriters.forEach(StreamWriter::flushEarly);
    return pacer.createProducer(() -> loop.execute(flushQueues));
  }

  @Override
  public long getTickMicros() {
    return pacer.getTickMicros();
  }

  /**
   * Logs the watermark only after its labels are committed. The barrier then treats them like any
   * other labels that were acknowledged before it, and no watermark outlives its own batch.
   */
  @Override
  public CompletableFuture<?> appendLabels(byte[] entries, int feedIndex, long watermark) {
    if (lacksLabelSpace && entries.length > 0) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable("the log's disks in two zones have no space for labels"));
    }
    if (watermark == Times.NONE) {
      return labels.append(entries, 1);
    }
    byte[] update =
        Watermarks.encodeUpdate(
            Objects.checkIndex(feedIndex, PipelineConfig.MAX_FEED_COUNT), watermark);
    return labels.append(entries, 1).thenCompose(_ -> watermarks.append(update, 1));
  }

  @Override
  public CompletableFuture<?> appendErasures(byte[] entries) {
    return labels.append(entries, 1);
  }

  /** Watermarks merge by their maximum, so the lowest one has no effect. */
  @Override
  public CompletableFuture<?> appendNoOp() {
    return watermarks.append(Watermarks.encodeUpdate(0, Times.NONE), 1);
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  @Override
  public void onViewChange() {
    selector.updateSelection();
    writable = selector.getSelected(Use.PREDICTIONS) != null;
    lacksLabelSpace =
        selector.getSelected(Use.LABELS) == null && selector.getSelected(Use.WATERMARKS) != null;
  }

  @Override
  public void onNewIncarnation(String nodeId) {
    streamWriters.forEach(writer -> writer.resetLinks(nodeId));
  }

  /** Call it on the log's loop, every {@link LogLimits#TICK_MILLIS}. */
  public void runPeriodicTasks() {
    onViewChange();
    streamWriters.forEach(StreamWriter::runPeriodicTasks);
  }
}
