package labeljoin.learning.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Grouping;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.CountQuery;
import labeljoin.core.join.Pages;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.quality.ModelReview;
import labeljoin.learning.quality.Payment;
import labeljoin.learning.quality.QualityEstimator;
import labeljoin.learning.quality.QualityReport;
import labeljoin.learning.quality.QualityReport.Code;
import labeljoin.learning.quality.QualityReport.Note;
import labeljoin.learning.quality.QualitySample;
import labeljoin.learning.quality.Segments;
import labeljoin.learning.report.QualityQuery.Subject;

/**
 * Reads a sample of a joined cut for the {@link QualityEstimator}. Its reads and memory are bounded
 * for any period.
 *
 * <p>Ages end at the {@link #getLabelTime label time}, the latest watermark of a source. The labels
 * of a source whose watermark is earlier count as that much slower, for old payments as for new
 * ones. So a source that lags or has paused widens the intervals, and does not lower the estimates.
 * The same holds for a source that its calendar has closed.
 */
public final class QualityReader {
  /** The joiners read the blocks of this many feature values, 8 million rows of 40 features. */
  private static final long MAX_SCANNED_VALUE_COUNT = 576_000_000;

  private static final long MAX_SAMPLED_VALUE_COUNT = 24_000_000;
  private static final int MAX_SAMPLE_SIZE = 250_000;
  private static final int MAX_FRAUD_COUNT = 20_000;

  /** A row's other columns cost about as much as this many values. */
  private static final int ROW_OVERHEAD = 32;

  /** Of the earlier payments without a fraud label, only the ages and categories are used. */
  private static final int EARLIER_SAMPLE_SIZE = 10_000;

  /** A lower share of payments without merchant features gets no note. */
  private static final double MIN_UNDERIVED_SHARE = 0.01;

  private final JoinReader join;
  private final PipelineConfig config;
  private final Schema schema;
  private final CutSummary cut;
  private final Executor executor;
  private final int windowIndex;
  private final long windowMillis;
  private final long labelTime;
  private final List<Long> sourceLagsMillis;

  /** Creates a reader that decodes, scores and estimates on {@code executor}, for seconds. */
  public QualityReader(
      JoinReader join,
      PipelineConfig config,
      Schema schema,
      CutSummary cut,
      Declarations declarations,
      Executor executor) {
    this.join = join;
    this.config = config;
    this.schema = schema;
    this.cut = cut.adaptToConfig(config);
    this.executor = executor;
    windowIndex = config.listWindowsByLength().getLast();
    windowMillis = config.windows().get(windowIndex).lengthMillis();
    List<Long> watermarks =
        IntStream.range(0, config.labelSources().size()).mapToObj(this::findWatermark).toList();
    long latestTime = watermarks.stream().max(Long::compare).orElseThrow();
    labelTime = latestTime;
    sourceLagsMillis =
        IntStream.range(0, watermarks.size())
            .mapToObj(
                index -> {
                  ReportCalendar calendar =
                      declarations.calendars().get(config.labelSources().get(index).name());
                  long watermark = watermarks.get(index);
                  return latestTime
                      - (calendar == null ? watermark : calendar.findTimeWithoutBacklog(watermark));
                })
            .toList();
  }

  /** Returns the time up to which the reports count labels. */
  public long getLabelTime() {
    return labelTime;
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code query} names an unsuitable feature. */
  public CompletableFuture<QualityReport> readReport(QualityQuery query) {
    return readReport(query, _ -> CompletableFuture.completedFuture(List.of()));
  }

  /**
   * Also allows for the changes of the served model.
   *
   * @param readSwitchTimes returns those that follow a version; see {@link ModelSwitches}
   */
  public CompletableFuture<QualityReport> readReport(
      QualityQuery query, IntFunction<CompletableFuture<List<Long>>> readSwitchTimes) {
    PaymentDecoder decoder = new PaymentDecoder(schema, query, labelTime);
    return readSample(query, decoder, windowMillis)
        .thenCompose(
            sample -> {
              // The joiners count while this node estimates.
              CompletableFuture<UnaryOperator<QualityReport>> correction =
                  countPayments(query, sample, decoder);
              CompletableFuture<List<Long>> switchTimes =
                  query.subjects().contains(Subject.LOGGED) && decoder.hasSeveralVersions()
                      ? readSwitchTimes.apply(decoder.getFirstVersion())
                      : CompletableFuture.completedFuture(List.of());
              return switchTimes
                  .thenApplyAsync(times -> createReport(query, sample, decoder, times), executor)
                  .thenCombine(correction, (report, correct) -> correct.apply(report));
            });
  }

  /** Returns a function that replaces the estimated counts in the report of {@code sample}. */
  private CompletableFuture<UnaryOperator<QualityReport>> countPayments(
      QualityQuery query, QualitySample sample, PaymentDecoder decoder) {
    if (sample.period().stream().allMatch(payment -> payment.weight() == 1)) {
      return CompletableFuture.completedFuture(UnaryOperator.identity());
    }
    CompletableFuture<Optional<long[]>> total =
        join.countPredictions(CountQuery.ofTotal(cut.number(), query.fromTime(), query.toTime()));
    return total.thenCombine(
        query.by() == null
            ? CompletableFuture.completedFuture(Optional.<long[]>empty())
            : countSegments(query, new Segments(sample.period()), decoder.getSegmentIndex()),
        (totalCount, segmentCounts) ->
            report -> {
              QualityReport counted = segmentCounts.map(report::withSegmentCounts).orElse(report);
              return totalCount.map(counts -> counted.withPaymentCount(counts[0])).orElse(counted);
            });
  }

  private CompletableFuture<Optional<long[]>> countSegments(
      QualityQuery query, Segments segments, int featureIndex) {
    Grouping grouping = segments.createGrouping(featureIndex);
    return join.countPredictions(
            new CountQuery(
                cut.number(),
                query.fromTime(),
                query.toTime(),
                grouping,
                MAX_SCANNED_VALUE_COUNT / getRowValueCount()))
        .thenApply(counts -> counts.map(byGroup -> segments.selectCounts(grouping, byGroup)));
  }

  private QualityReport createReport(
      QualityQuery query, QualitySample sample, PaymentDecoder decoder, List<Long> switchTimes) {
    var options =
        new QualityEstimator.Options(
            query.subjects().stream().map(Subject::name).toList(),
            query.declineRates(),
            query.by() != null,
            query.amountFeature() != null,
            Map.of(
                QualityQuery.SERVED, switchTimes.stream().map(time -> labelTime - time).toList()));
    QualityReport report =
        QualityEstimator.estimateQuality(sample, options)
            .withFurtherNotes(listNotes(query, sample, decoder));
    // Today's merchant features of old payments can alone cost that share of the average precision.
    return decoder.getUnderivedShare() > ModelReview.MAX_LOST_SHARE
            && query.subjects().stream().anyMatch(Subject::derivesFeatures)
        ? report.withoutPrecisionGains()
        : report;
  }

  /** Returns, for each window length, the share of the final fraud labels that the window has. */
  public CompletableFuture<double[]> readReportedShares(long[] lengthsMillis) {
    QualityQuery query = new QualityQuery(labelTime, labelTime, List.of(), List.of(), null, null);
    CompletableFuture<QualitySample> sample =
        readSample(query, new PaymentDecoder(schema, query, labelTime), windowMillis);
    // A label with only a date enters no window that is shorter than a day.
    CompletableFuture<QualitySample> timedSample =
        windowMillis >= DailyCount.DAY_MILLIS
                && Arrays.stream(lengthsMillis).anyMatch(length -> length < DailyCount.DAY_MILLIS)
            ? readSample(
                query, new PaymentDecoder(schema, query, labelTime), DailyCount.DAY_MILLIS - 1)
            : sample;
    return sample.thenCombineAsync(
        timedSample,
        (all, timed) -> QualityEstimator.estimateReportedShares(all, timed, lengthsMillis),
        executor);
  }

  /**
   * Passes a weighted sample of {@code [fromTime, toTime)} to {@code consumer}, on the executor.
   */
  public CompletableFuture<?> readPredictions(
      long fromTime, long toTime, Consumer<List<SampledPrediction>> consumer) {
    return readRange(
        fromTime,
        toTime,
        windowMillis,
        MAX_SCANNED_VALUE_COUNT / getRowValueCount() / 4,
        getSampleSize(),
        consumer);
  }

  private int getRowValueCount() {
    return schema.features().size() + ROW_OVERHEAD;
  }

  private int getSampleSize() {
    return (int) Math.min(MAX_SAMPLE_SIZE, MAX_SAMPLED_VALUE_COUNT / getRowValueCount());
  }

  private CompletableFuture<?> readRange(
      long fromTime,
      long toTime,
      long labelWindowMillis,
      long maxScannedCount,
      int sampleSize,
      Consumer<List<SampledPrediction>> consumer) {
    if (fromTime >= toTime) {
      return CompletableFuture.completedFuture(null);
    }
    Pages<SampledPrediction> pages =
        join.readSample(
            new JoinReader.SampleQuery(
                cut.number(),
                fromTime,
                toTime,
                windowIndex,
                labelWindowMillis,
                sourceLagsMillis,
                maxScannedCount,
                sampleSize));
    return readPages(pages, consumer).whenComplete((_, _) -> pages.close());
  }

  private CompletableFuture<Void> readPages(
      Pages<SampledPrediction> pages, Consumer<List<SampledPrediction>> consumer) {
    return pages
        .readNext()
        .thenComposeAsync(
            page -> {
              consumer.accept(page);
              return page.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : readPages(pages, consumer);
            },
            executor);
  }

  /** A source that has sent no watermark is taken to be up to date. */
  private long findWatermark(int sourceIndex) {
    long watermark =
        IntStream.range(0, config.labelSources().get(sourceIndex).partitionCount())
            .mapToLong(partition -> cut.watermarks()[config.getFeedIndex(sourceIndex, partition)])
            .min()
            .orElseThrow();
    return watermark == Times.NONE ? cut.time() : Math.min(watermark, cut.time());
  }

  private CompletableFuture<QualitySample> readSample(
      QualityQuery query, PaymentDecoder decoder, long labelWindowMillis) {
    // Frauds that are older than the window show the late reversals too.
    long maxAge = 2 * windowMillis + sourceLagsMillis.stream().max(Long::compare).orElseThrow();
    long earliestTime = Math.min(query.fromTime(), labelTime - maxAge);
    Scan period = new Scan(decoder, /* inPeriod= */ true);
    Scan earlier = new Scan(decoder, /* inPeriod= */ false);
    return period
        .readPayments(query.fromTime(), query.toTime(), labelWindowMillis)
        .thenCompose(_ -> earlier.readPayments(earliestTime, query.fromTime(), labelWindowMillis))
        .thenApplyAsync(
            _ ->
                new QualitySample(
                    period.listPayments(),
                    earlier.listPayments(),
                    windowMillis,
                    Math.max(period.lagMillis, earlier.lagMillis),
                    config.delayPrior(),
                    decoder.listCategoryIndexes()),
            executor);
  }

  private List<Note> listNotes(QualityQuery query, QualitySample sample, PaymentDecoder decoder) {
    List<Note> notes = new ArrayList<>();
    long firstTime =
        labelTime - sample.period().stream().mapToLong(Payment::ageMillis).max().orElse(0);
    for (Subject subject : query.subjects()) {
      if (!sample.period().isEmpty() && subject.trainedUntil() > firstTime) {
        notes.add(
            new Note(
                Code.TRAINED_ON_PERIOD,
                (subject.imported()
                        ? "model %s was imported, and may have been trained on payments up to %s, which would flatter it; set from_time after its training data"
                        : "model %s was trained on payments up to %s, which flatters it; set from_time to that time")
                    .formatted(subject.name(), Times.formatTime(subject.trainedUntil()))));
      }
      if (subject.model() != null
          && subject.model().readsDerivedFeatures()
          && decoder.getUnderivedShare() >= MIN_UNDERIVED_SHARE) {
        notes.add(
            new Note(
                Code.MISSING_MERCHANT_FEATURES,
                "model %s reads merchant features, which about %d%% of the payments lack, the last at %s; its figures are of scores %s"
                    .formatted(
                        subject.name(),
                        Math.round(100 * decoder.getUnderivedShare()),
                        Times.formatTime(decoder.getLastUnderivedTime()),
                        subject.derivesFeatures()
                            ? "with the newest ones, if any exist"
                            : "without them")));
      }
    }
    if (decoder.hasVersionZero() && query.subjects().contains(Subject.LOGGED)) {
      notes.add(
          new Note(
              Code.UNTRAINED_SCORES,
              "some served scores are the constant of version 0, as those of imported history"
                  + " are; name a version or a candidate to rescore them"));
    }
    if (sample.lagMillis() >= DailyCount.DAY_MILLIS) {
      notes.add(
          new Note(
              Code.LAGGING_SOURCE,
              "the labels of source %s count only up to %s, by its watermark or calendar"
                  .formatted(
                      config
                          .labelSources()
                          .get(sourceLagsMillis.indexOf(sample.lagMillis()))
                          .name(),
                      Times.formatTime(labelTime - sample.lagMillis()))));
    }
    return notes;
  }

  /** One time range's sample. The rare kinds of payment are thinned last. */
  private final class Scan {
    private final PaymentDecoder decoder;
    private final boolean inPeriod;

    private final int sampleSize;
    private final BoundedSample unflagged;
    private final BoundedSample flagged = new BoundedSample(MAX_FRAUD_COUNT);
    private final BoundedSample explored = new BoundedSample(MAX_FRAUD_COUNT / 4);
    private long lagMillis;

    Scan(PaymentDecoder decoder, boolean inPeriod) {
      this.decoder = decoder;
      this.inPeriod = inPeriod;
      sampleSize = inPeriod ? getSampleSize() : EARLIER_SAMPLE_SIZE;
      // The join only estimates how many rows a range has.
      unflagged = new BoundedSample(sampleSize * 3 / 2);
    }

    CompletableFuture<?> readPayments(long fromTime, long toTime, long labelWindowMillis) {
      return readRange(
          fromTime,
          toTime,
          labelWindowMillis,
          MAX_SCANNED_VALUE_COUNT / getRowValueCount() / (inPeriod ? 1 : 2),
          sampleSize,
          page -> {
            page.forEach(this::addPrediction);
            decoder.scorePending();
          });
    }

    List<Payment> listPayments() {
      return Stream.of(unflagged, flagged, explored)
          .flatMap(BoundedSample::streamPayments)
          .toList();
    }

    private void addPrediction(SampledPrediction prediction) {
      lagMillis = Math.max(lagMillis, prediction.lagMillis());
      float decision = PredictionRecord.readDecision(prediction.record());
      BoundedSample frauds = Decisions.getApproveProbability(decision) < 1 ? explored : flagged;
      (prediction.labelChangeTimes().length == 0 ? unflagged : frauds)
          .offerPayment(prediction.idHash(), () -> decoder.decodePayment(prediction, inPeriod));
    }
  }
}
