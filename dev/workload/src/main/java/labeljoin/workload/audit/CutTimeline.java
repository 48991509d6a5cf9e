package labeljoin.workload.audit;

import static labeljoin.workload.api.CutInfo.NO_TIME;
import static labeljoin.workload.api.CutInfo.formatTime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Every readable cut up to the audited one. It checks frontiers and watermarks, and derives from
 * flushes and watermarks the first cut that must hold each acknowledged write.
 */
final class CutTimeline {
  /** The cut by which an unacknowledged write must be logged: none. */
  static final long NO_CUT = Long.MAX_VALUE;

  private final Pipeline pipeline;
  private final List<CutInfo> cuts = new ArrayList<>();
  private final List<History.FlushCall> flushes;

  /** For each feed, its batches that were sent with a higher watermark than any before. */
  private final Map<Feed, NavigableMap<Long, History.LabelCall>> firstSends = new HashMap<>();

  private final List<History.LabelCall> labelCalls;

  /** Each key is a tick; writes acknowledged before it are in the cut that is its value. */
  private final NavigableMap<Long, Long> recordDeadlines = new TreeMap<>();

  private final NavigableMap<Long, Long> labelDeadlines = new TreeMap<>();

  private record Feed(int sourceIndex, int partition) {
    long getWatermark(CutInfo cut) {
      return cut.watermarks().get(sourceIndex).get(partition);
    }
  }

  CutTimeline(
      Pipeline pipeline,
      History history,
      ClusterReader reader,
      long finalCut,
      AuditOptions options) {
    this.pipeline = pipeline;
    flushes = history.getAcknowledgedFlushes();
    labelCalls =
        history.getLabelCalls().stream()
            .filter(call -> !call.isRefused && call.batch.watermark() != null)
            .sorted(Comparator.comparingLong(call -> call.sendTick))
            .toList();
    for (long cut = finalCut; cut >= 1; cut--) {
      Optional<CutInfo> found = reader.findCut(cut);
      if (found.isEmpty()) {
        break;
      }
      cuts.add(found.get());
    }
    if (cuts.isEmpty()) {
      throw new IllegalStateException("cut " + finalCut + " expired before it could be audited");
    }
    Collections.reverse(cuts);
    for (History.LabelCall call : labelCalls) {
      var sends = firstSends.computeIfAbsent(getFeed(call), _ -> new TreeMap<>());
      if (sends.isEmpty() || getWatermark(call) > sends.lastKey()) {
        sends.put(getWatermark(call), call);
      }
    }
    // Another client may have sent any watermark, which then says nothing of this history's labels.
    computeDeadlines(options.allowsOtherClients() ? List.of() : listFeeds());
  }

  CutInfo getFinalCut() {
    return cuts.getLast();
  }

  /** Returns whether no cut has expired. */
  boolean isComplete() {
    return cuts.getFirst().cut() == 1;
  }

  Optional<CutInfo> findCut(long cut) {
    long index = cut - cuts.getFirst().cut();
    return index >= 0 && index < cuts.size()
        ? Optional.of(cuts.get((int) index))
        : Optional.empty();
  }

  /** Returns the first cut whose frontier of the window has reached {@code time}, or NO_CUT. */
  long findClosingCut(int windowIndex, long time) {
    int low = 0;
    int high = cuts.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cuts.get(middle).frontiers().get(windowIndex) < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == cuts.size() ? NO_CUT : cuts.get(low).cut();
  }

  /** Returns the first cut that must hold a record that was acknowledged at {@code tick}. */
  long getRecordDeadline(long tick) {
    return getDeadline(recordDeadlines, tick);
  }

  /** Returns the first cut that must hold a label event that was acknowledged at {@code tick}. */
  long getLabelDeadline(long tick) {
    return getDeadline(labelDeadlines, tick);
  }

  /** Returns whether a flush ran entirely between the two ticks. */
  boolean hasFlushBetween(long earlierTick, long laterTick) {
    return flushes.stream()
        .anyMatch(flush -> flush.sendTick > earlierTick && flush.acknowledgeTick < laterTick);
  }

  void check(History history, AuditOptions options, AuditReport report) {
    for (int index = 0; index < cuts.size(); index++) {
      CutInfo previous = cuts.get(Math.max(0, index - 1));
      checkFrontiers(previous, cuts.get(index), options, report);
      checkWatermarks(previous, cuts.get(index), options, report);
    }
    for (History.FlushCall flush : flushes) {
      report.expect(
          Check.CUTS,
          flush.cut <= getFinalCut().cut(),
          () -> "flush returned cut " + flush.cut + ", and a later one " + getFinalCut().cut());
      findCut(flush.cut).ifPresent(cut -> checkFlush(flush, cut, options, report));
    }
    for (CutInfo observed : history.getObservedCuts()) {
      findCut(observed.cut())
          .ifPresent(
              cut ->
                  report.expect(
                      Check.CUTS, cut.equals(observed), () -> observed + " changed to " + cut));
    }
  }

  private void checkFrontiers(
      CutInfo previous, CutInfo cut, AuditOptions options, AuditReport report) {
    for (int index = 0; index < pipeline.windows().size(); index++) {
      Pipeline.Window window = pipeline.windows().get(index);
      long frontier = cut.frontiers().get(index);
      long previousFrontier = previous.frontiers().get(index);
      Supplier<String> subject =
          () -> "cut " + cut.cut() + ": frontier " + formatTime(frontier) + " of " + window.name();
      report.expect(
          Check.FRONTIERS,
          frontier >= previousFrontier,
          () -> subject.get() + " moved back from " + formatTime(previousFrontier));
      report.expect(
          Check.FRONTIERS,
          frontier + window.lengthMillis() <= cut.time() + options.getEventTimeTolerance(),
          () -> subject.get() + " closes a window that is open at " + formatTime(cut.time()));
    }
  }

  private void checkWatermarks(
      CutInfo previous, CutInfo cut, AuditOptions options, AuditReport report) {
    for (Feed feed : listFeeds()) {
      long watermark = feed.getWatermark(cut);
      Supplier<String> subject =
          () -> "cut " + cut.cut() + ": watermark " + formatTime(watermark) + " of " + feed;
      report.expect(
          Check.WATERMARKS,
          watermark >= feed.getWatermark(previous),
          () -> subject.get() + " moved back");
      report.expect(
          Check.WATERMARKS,
          watermark == NO_TIME
              || options.allowsOtherClients()
              || findFirstSend(feed, watermark) != null,
          () -> subject.get() + " is above every watermark that was sent");
    }
  }

  private void checkFlush(
      History.FlushCall flush, CutInfo cut, AuditOptions options, AuditReport report) {
    Map<Feed, Long> minimums = new LinkedHashMap<>();
    for (History.LabelCall call : labelCalls) {
      if (call.acknowledgeTick < flush.sendTick) {
        long clampLimit = call.sendTime - options.getEventTimeTolerance();
        minimums.merge(getFeed(call), Math.min(getWatermark(call), clampLimit), Math::max);
      }
    }
    minimums.forEach(
        (feed, minimum) ->
            report.expect(
                Check.WATERMARKS,
                feed.getWatermark(cut) >= minimum,
                () ->
                    "flushed cut " + cut.cut() + " lacks " + formatTime(minimum) + " of " + feed));
    for (int index = 0; index < pipeline.windows().size(); index++) {
      Pipeline.Window window = pipeline.windows().get(index);
      long lowest =
          listFeeds().stream()
              .filter(
                  feed ->
                      pipeline.sources().get(feed.sourceIndex()).minDelayMillis()
                          < window.lengthMillis())
              .mapToLong(feed -> minimums.getOrDefault(feed, NO_TIME))
              .min()
              .orElse(NO_TIME);
      long frontier = cut.frontiers().get(index);
      report.expect(
          Check.FRONTIERS,
          lowest == NO_TIME
              || cut.time() <= window.startTime()
              || frontier >= lowest - window.lengthMillis() - pipeline.trainingIntervalMillis(),
          () ->
              "flushed cut %d: frontier %s of %s lags watermark %s"
                  .formatted(cut.cut(), formatTime(frontier), window.name(), formatTime(lowest)));
    }
  }

  private void computeDeadlines(List<Feed> feeds) {
    Map<Long, Long> flushTicks = new HashMap<>();
    flushes.forEach(flush -> flushTicks.merge(flush.cut, flush.sendTick, Math::max));
    for (CutInfo cut : cuts) {
      long tick = flushTicks.getOrDefault(cut.cut(), 0L);
      addDeadline(recordDeadlines, tick, cut.cut());
      for (Feed feed : feeds) {
        long watermark = feed.getWatermark(cut);
        History.LabelCall send = watermark == NO_TIME ? null : findFirstSend(feed, watermark);
        tick = Math.max(tick, send == null ? 0 : send.sendTick);
      }
      addDeadline(labelDeadlines, tick, cut.cut());
    }
  }

  private static void addDeadline(NavigableMap<Long, Long> deadlines, long tick, long cut) {
    if (deadlines.isEmpty() || tick > deadlines.lastKey()) {
      deadlines.put(tick, cut);
    }
  }

  private static long getDeadline(NavigableMap<Long, Long> deadlines, long tick) {
    Map.Entry<Long, Long> entry = deadlines.higherEntry(tick);
    return entry == null ? NO_CUT : entry.getValue();
  }

  /** Returns the first batch of {@code feed} that was sent with at least {@code watermark}. */
  private History.@Nullable LabelCall findFirstSend(Feed feed, long watermark) {
    var entry =
        firstSends.getOrDefault(feed, Collections.emptyNavigableMap()).ceilingEntry(watermark);
    return entry == null ? null : entry.getValue();
  }

  private List<Feed> listFeeds() {
    List<Feed> feeds = new ArrayList<>();
    for (int source = 0; source < pipeline.sources().size(); source++) {
      for (int index = 0; index < pipeline.sources().get(source).partitionCount(); index++) {
        feeds.add(new Feed(source, index));
      }
    }
    return feeds;
  }

  private Feed getFeed(History.LabelCall call) {
    return new Feed(pipeline.getSourceIndex(call.batch.source()), call.batch.partition());
  }

  private static long getWatermark(History.LabelCall call) {
    return Objects.requireNonNull(call.batch.watermark());
  }
}
