package labeljoin.control.completeness;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.LabelEffect;
import org.jspecify.annotations.Nullable;

/**
 * The label effects of a prefix of cuts, by window. Its size does not grow with time. Not
 * thread-safe.
 */
public final class DeliveryHistory {
  /** Releases up to 0.3.0 saved no {@code feedStarts}. */
  private record Saved(
      long cut, List<WindowHistory.Saved> windows, @Nullable FeedStarts feedStarts) {}

  private static final Envelope ENVELOPE = new Envelope("LJDH", 1);

  private final PipelineConfig config;
  private final WatermarkPlanner watermarkPlanner;
  private final List<WindowHistory> windows;

  /** By feed index: bit w is set if the feed counts for window w. */
  private final int[] countedWindowMasks;

  private FeedStarts feedStarts;
  private long cut;

  public DeliveryHistory(PipelineConfig config) {
    this.config = config;
    watermarkPlanner = new WatermarkPlanner(config);
    feedStarts = FeedStarts.create(config.getFeedCount(), Times.NONE);
    windows =
        config.windows().stream().map(window -> new WindowHistory(window.lengthMillis())).toList();
    countedWindowMasks =
        config.labelSources().stream()
            .flatMapToInt(
                source ->
                    IntStream.generate(() -> computeCountedWindowMask(config, source))
                        .limit(source.partitionCount()))
            .toArray();
  }

  /** Returns the last cut whose effects it holds. */
  public long getCut() {
    return cut;
  }

  /** Returns an empty history in which to collect effects for {@link #append}. */
  public DeliveryHistory createBatch() {
    DeliveryHistory batch = new DeliveryHistory(config);
    batch.assumeUnreportedImports();
    return batch;
  }

  /** Makes this history, which must be empty, infer its {@link FeedStarts}. */
  void assumeUnreportedImports() {
    feedStarts = FeedStarts.create(config.getFeedCount(), FeedStarts.NEVER);
  }

  public void add(LabelEffect effect) {
    feedStarts.addDelivery(effect.feedIndex(), effect.labelTime());
    int mask = effect.windowMask() & countedWindowMasks[effect.feedIndex()];
    for (int window = 0; window < windows.size(); window++) {
      if ((mask >>> window & 1) == 1) {
        windows.get(window).add(effect);
      }
    }
  }

  /** Adds {@code batch}, which holds all effects after {@link #getCut} up to {@code end}. */
  public void append(DeliveryHistory batch, CutSummary end) {
    for (int window = 0; window < windows.size(); window++) {
      windows.get(window).merge(batch.windows.get(window));
      windows
          .get(window)
          .advance(watermarkPlanner.computeFrontier(window, end.time(), end.watermarks()));
    }
    feedStarts.merge(batch.feedStarts, end);
    cut = end.number();
  }

  /** Continues after {@code end} without the effects up to it. */
  public void skipTo(CutSummary end) {
    windows.forEach(window -> window.skipTo(end.time()));
    cut = end.number();
  }

  public byte[] encode() {
    return ENVELOPE.encode(
        new Saved(cut, windows.stream().map(WindowHistory::save).toList(), feedStarts));
  }

  /** Loads the result of {@link #encode} into this history, which must be empty. */
  public void restore(byte[] bytes) {
    Saved saved = ENVELOPE.decode(bytes, Saved.class);
    cut = saved.cut();
    for (int window = 0; window < windows.size(); window++) {
      windows.get(window).restore(saved.windows().get(window));
    }
    if (saved.feedStarts() != null) {
      feedStarts = saved.feedStarts();
    } else {
      assumeUnreportedImports();
      windows.forEach(this::inferFeedStarts);
    }
  }

  /** Gives each event of {@code window} the latest label time that its cohort and cell allow. */
  private void inferFeedStarts(WindowHistory window) {
    for (Cohort.Saved cohort : window.save().cohorts()) {
      for (int cell : cohort.cells()) {
        feedStarts.addDelivery(
            DelayCells.getFeedIndex(cell), cohort.endTime() + window.getCells().getMaxDelay(cell));
      }
    }
  }

  FeedStarts getFeedStarts() {
    return feedStarts;
  }

  WindowHistory getWindow(int windowIndex) {
    return windows.get(windowIndex);
  }

  private static int computeCountedWindowMask(
      PipelineConfig config, PipelineConfig.LabelSource source) {
    return IntStream.range(0, config.windows().size())
        .filter(window -> source.minDelayMillis() < config.windows().get(window).lengthMillis())
        .map(window -> 1 << window)
        .sum();
  }
}
