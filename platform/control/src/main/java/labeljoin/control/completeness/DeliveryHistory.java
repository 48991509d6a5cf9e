package labeljoin.control.completeness;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Window;

/**
 * The label effects of a prefix of cuts, by window. Its size does not grow with time. Not
 * thread-safe.
 */
public final class DeliveryHistory {
  private record Saved(long cut, List<WindowHistory.Saved> windows) {}

  /** Format 1 does not say which events named their partition, so none counts as attributed. */
  private static final Envelope ENVELOPE = new Envelope("LJDH", 2, 1);

  private PipelineConfig config;
  private final WatermarkPlanner watermarkPlanner;
  private final List<WindowHistory> windows = new ArrayList<>();

  /** By feed index: bit w is set if the feed counts for window w. */
  private int[] countedWindowMasks;

  private long cut;

  public DeliveryHistory(PipelineConfig config) {
    watermarkPlanner = new WatermarkPlanner(config);
    setConfig(config);
  }

  /** Adds the windows and feeds of a later version. */
  void setConfig(PipelineConfig config) {
    this.config = config;
    watermarkPlanner.setConfig(config);
    for (Window window : config.windows().subList(windows.size(), config.windows().size())) {
      windows.add(new WindowHistory(window.lengthMillis()));
      // The join recorded no effects for a window before it was added.
      windows.getLast().skipTo(window.startTime());
    }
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
    return new DeliveryHistory(config);
  }

  public void add(LabelEffect effect) {

    int mask = effect.windowMask() & countedWindowMasks[effect.feedIndex()];
    for (int window = 0; window < windows.size(); window++) {
      if ((mask >>> window & 1) == 1) {
        windows.get(window).add(effect);
      }
    }
  }

  /** Adds {@code batch}, which holds all effects after {@link #getCut} up to {@code end}. */
  public void append(DeliveryHistory batch, CutSummary end) {
    long[] watermarks = end.adaptToConfig(config).watermarks();
    for (int window = 0; window < batch.windows.size(); window++) {
      windows.get(window).merge(batch.windows.get(window));
      windows
          .get(window)
          .advance(
              watermarkPlanner.computeFrontier(
                  window, end.time(), watermarks, end.sourceProgress()));
    }

    cut = end.number();
  }

  /** Continues after {@code end} without the effects up to it. */
  public void skipTo(CutSummary end) {
    windows.forEach(window -> window.skipTo(end.time()));
    cut = end.number();
  }

  public byte[] encode() {
    return ENVELOPE.encode(new Saved(cut, windows.stream().map(WindowHistory::save).toList()));
  }

  /** Loads the result of {@link #encode} into this history, which must be empty. */
  public void restore(byte[] bytes) {
    Saved saved = ENVELOPE.decode(bytes, Saved.class);
    if (Envelope.readFormatVersion(bytes) == 1) {
      saved.windows().stream()
          .flatMap(window -> window.cohorts().stream())
          .map(Cohort.Saved::cells)
          .forEach(
              cells -> Arrays.setAll(cells, index -> DelayCells.markUnattributed(cells[index])));
    }
    cut = saved.cut();
    for (int window = 0; window < saved.windows().size(); window++) {
      windows.get(window).restore(saved.windows().get(window));
    }
  }

  WindowHistory getWindow(int windowIndex) {
    return windows.get(windowIndex);
  }

  private static int computeCountedWindowMask(PipelineConfig config, LabelSource source) {
    return IntStream.range(0, config.windows().size())
        .filter(window -> source.minDelayMillis() < config.windows().get(window).lengthMillis())
        .map(window -> 1 << window)
        .sum();
  }
}
