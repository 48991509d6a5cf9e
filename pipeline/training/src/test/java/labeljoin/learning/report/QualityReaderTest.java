package labeljoin.learning.report;

import static labeljoin.core.join.DailyCount.DAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.lang.reflect.Proxy;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.Grouping;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.CountQuery;
import labeljoin.core.join.JoinReader.SampleQuery;
import labeljoin.core.join.Pages;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.model.Model;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.quality.Estimate;
import labeljoin.learning.quality.ModelReview;
import labeljoin.learning.quality.QualityReport;
import labeljoin.learning.quality.QualityReport.Code;
import labeljoin.learning.quality.QualityReport.Note;
import labeljoin.learning.quality.QualityReport.Segment;
import labeljoin.learning.report.QualityQuery.Subject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QualityReaderTest {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          features: [{name: amount, type: float32}, {name: country, type: string}]
          label_sources: [{name: customer, partitions: 1}, {name: issuer, partitions: 2}]
          """);
  private static final long NOW = 200 * DAY_MILLIS;
  private static final int ISSUER = 1;

  private static final Model MODEL =
      new Model() {
        @Override
        public void deriveFeatures(PredictionRecord record) {}

        @Override
        public float score(PredictionRecord record) {
          return (float) record.getNumber(0);
        }
      };

  @Test
  void aLaggingSourceDoesNotLowerTheEstimate() {
    QualityReader reader = createReader(100, NOW, NOW, NOW - 10 * DAY_MILLIS);

    QualityReport report = readReport(reader, 20, Subject.LOGGED);

    assertThat(report.total().reportedFraudCount()).isBetween(350, 550);
    assertThat(report.total().fraudRate().estimate()).isCloseTo(0.5, withinPercentage(10));
    assertThat(report.notes()).extracting(Note::code).contains(Code.LAGGING_SOURCE);
  }

  @Test
  void agesEndAtTheLatestWatermarkOrWithoutOneAtTheCut() {
    assertThat(createReader(1, 5, 7, 8).getLabelTime()).isEqualTo(7);
    assertThat(createReader(1, 5, 7, Times.NONE).getLabelTime()).isEqualTo(NOW);
  }

  @Test
  void manyFraudsAreThinnedAndWeighted() {
    QualityReport report = readReport(createReader(600, NOW, NOW, NOW), 100, Subject.LOGGED);

    assertThat(report.total().reportedFraudCount()).isBetween(10_000, 20_000);
    assertThat(report.total().paymentCount()).isCloseTo(60_000, withinPercentage(2));
    assertThat(report.total().fraudRate().estimate()).isCloseTo(0.5, withinPercentage(3));
    assertThat(report.notes()).extracting(Note::code).contains(Code.SAMPLED);
  }

  @Test
  void rescoringUsesTheModelAndSaysThatItWasTrainedOnThePeriod() {
    QualityReport report =
        readReport(
            createReader(100, NOW, NOW, NOW),
            20,
            Subject.LOGGED,
            new Subject("new", MODEL, NOW - DAY_MILLIS, false));

    assertThat(report.total().models().getLast().averagePrecisionGain().low()).isPositive();
    assertThat(report.notes())
        .extracting(Note::code)
        .containsExactly(Code.TIED_SCORES, Code.TRAINED_ON_PERIOD, Code.UNTRAINED_SCORES);
  }

  @Test
  void saysThatThePaymentsLackTheMerchantFeaturesThatAModelReads() {
    Model model =
        new Model() {
          @Override
          public void deriveFeatures(PredictionRecord record) {}

          @Override
          public boolean readsDerivedFeatures() {
            return true;
          }

          @Override
          public float score(PredictionRecord record) {
            return 0.5f;
          }
        };

    QualityReport report =
        readReport(
            createReader(10, NOW, NOW, NOW), 20, new Subject("new", model, Times.NONE, false));

    assertThat(report.notes())
        .filteredOn(note -> note.code() == Code.MISSING_MERCHANT_FEATURES)
        .singleElement()
        .extracting(Note::message)
        .asString()
        .contains("about 100%");
  }

  @Test
  void aReviewScoresThePaymentsThatLackMerchantFeaturesWithTheModelsTables() {
    Model model =
        new Model() {
          @Override
          public void deriveFeatures(PredictionRecord record) {
            Arrays.fill(record.derivedFeatures, 1);
          }

          @Override
          public boolean readsDerivedFeatures() {
            return true;
          }

          @Override
          public float score(PredictionRecord record) {
            return DerivedFeatures.areMissing(record) ? 0.001f : MODEL.score(record);
          }
        };
    QualityReader reader = createReader(100, NOW, NOW, NOW);

    QualityReport logged =
        readReport(reader, 20, Subject.LOGGED, new Subject("new", model, Times.NONE, false));
    QualityReport derived =
        readReport(reader, 20, Subject.LOGGED, new Subject("new", model, Times.NONE, false, true));

    assertThat(ModelReview.listObjections(logged.total())).isNotEmpty();
    assertThat(ModelReview.listObjections(derived.total())).isEmpty();
    assertThat(derived.total().models().getLast().averagePrecisionGain()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aClosedWeekendDoesNotBiasAShortPeriod(boolean isDeclared, boolean hasFixedDelay) {
    ReportCalendar calendar =
        new ReportCalendar(List.of(DayOfWeek.values()).subList(0, 5), List.of());
    int missCount = 0;
    for (long now = NOW; now < NOW + 7 * DAY_MILLIS; now += DAY_MILLIS) {
      long time = now;
      JoinReader join =
          createJoin(
              query ->
                  createPages(
                      query,
                      1000,
                      time,
                      calendar,
                      random ->
                          hasFixedDelay
                              ? DAY_MILLIS
                              : (long) (2 * DAY_MILLIS * random.nextExponential())));
      CutSummary cut =
          new CutSummary(1, now, new long[0], new double[0], new long[] {now, now, now});
      QualityReader reader =
          new QualityReader(
              join,
              CONFIG,
              CONFIG.initialSchema(),
              cut,
              isDeclared ? Declarations.NONE.withCalendar("issuer", calendar) : Declarations.NONE,
              Runnable::run);

      QualityReport report =
          reader
              .readReport(
                  new QualityQuery(
                      now - 7 * DAY_MILLIS, now, List.of(Subject.LOGGED), List.of(0.1), null, null))
              .join();

      assertThat(report.total().fraudRate().estimate())
          .as("day %d", now / DAY_MILLIS)
          .isCloseTo(0.5, withinPercentage(10));
      Estimate rate = report.total().fraudRate();
      missCount += rate.low() <= 0.5 && rate.high() >= 0.5 ? 0 : 1;
    }
    assertThat(missCount).isLessThanOrEqualTo(1);
  }

  @Test
  void anUnsuitableFeatureIsRefusedByItsField() {
    QualityReader reader = createReader(1, NOW, NOW, NOW);
    List<Subject> subjects = List.of(Subject.LOGGED);

    assertThatThrownBy(
            () -> reader.readReport(new QualityQuery(0, 1, subjects, List.of(), "x", null)))
        .hasMessageStartingWith("by ");
    assertThatThrownBy(
            () -> reader.readReport(new QualityQuery(0, 1, subjects, List.of(), null, "country")))
        .hasMessageStartingWith("amount_feature ");
  }

  @Test
  void aSampledReportHasTheExactPaymentCount() {
    QualityReport report = readReport(createReader(600, NOW, NOW, NOW), 100, Subject.LOGGED);

    assertThat(report.total().paymentCount()).isEqualTo(60_000);
  }

  @Test
  void aSampledReportHasTheExactCountOfEachSegment() {
    assertThat(readSegments("country"))
        .extracting(Segment::value, segment -> segment.figures().paymentCount())
        .containsExactly(tuple("US", 36_000L), tuple("DE", 18_000L), tuple(null, 6000L));
    List<Long> decileCounts =
        readSegments("amount").stream().map(segment -> segment.figures().paymentCount()).toList();
    assertThat(decileCounts).hasSize(10).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(decileCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(60_000);
  }

  private static List<Segment> readSegments(String feature) {
    var query =
        new QualityQuery(
            NOW - 100 * DAY_MILLIS, NOW, List.of(Subject.LOGGED), List.of(0.1), feature, null);
    return createReader(600, NOW, NOW, NOW).readReport(query).join().segments();
  }

  private static QualityReport readReport(QualityReader reader, int dayCount, Subject... subjects) {
    return reader
        .readReport(
            new QualityQuery(
                NOW - dayCount * DAY_MILLIS, NOW, List.of(subjects), List.of(0.1), null, "amount"))
        .join();
  }

  private static QualityReader createReader(int dailyCount, long... watermarks) {
    JoinReader join =
        createJoin(
            query ->
                createPages(
                    query,
                    dailyCount,
                    NOW,
                    new ReportCalendar(List.of(DayOfWeek.values()), List.of()),
                    _ -> DAY_MILLIS));
    CutSummary cut = new CutSummary(1, NOW, new long[0], new double[0], watermarks);
    return new QualityReader(
        join, CONFIG, CONFIG.initialSchema(), cut, Declarations.NONE, Runnable::run);
  }

  private static JoinReader createJoin(Function<SampleQuery, Pages<SampledPrediction>> readSample) {
    return (JoinReader)
        Proxy.newProxyInstance(
            JoinReader.class.getClassLoader(),
            new Class<?>[] {JoinReader.class},
            (_, _, arguments) -> {
              if (arguments[0] instanceof SampleQuery sampleQuery) {
                return readSample.apply(sampleQuery);
              }
              CountQuery query = (CountQuery) arguments[0];
              var whole =
                  new SampleQuery(1, query.fromTime(), query.toTime(), 0, 0, List.of(0L, 0L), 0, 0);
              return readSample
                  .apply(whole)
                  .readNext()
                  .thenApply(rows -> Optional.of(countRows(query, rows)));
            });
  }

  private static long[] countRows(CountQuery query, List<SampledPrediction> rows) {
    long[] counts = new long[query.countGroups()];
    Grouping grouping = query.grouping();
    PredictionRecord record = new PredictionRecord(CONFIG.initialSchema());
    for (SampledPrediction row : rows) {
      record.decode(row.record());
      counts[
          grouping == null
              ? 0
              : grouping.findGroup(Grouping.readValue(record, grouping.featureIndex()))]++;
    }
    return counts;
  }

  /**
   * A payment's amount is its fraud probability. The issuer reports each fraud after a delay, or on
   * its next open day.
   */
  private static Pages<SampledPrediction> createPages(
      SampleQuery query,
      int dailyCount,
      long now,
      ReportCalendar calendar,
      ToLongFunction<SplittableRandom> drawDelay) {
    SplittableRandom random = new SplittableRandom(query.fromTime());
    List<SampledPrediction> rows = new ArrayList<>();
    PredictionRecord record = new PredictionRecord(CONFIG.initialSchema());
    long lagMillis = query.sourceLagsMillis().get(ISSUER);
    for (long time = query.fromTime(); time < query.toTime(); time += DAY_MILLIS / dailyCount) {
      float amount = random.nextFloat();
      record.setFloat32(0, amount);
      if (rows.size() % 10 == 0) {
        record.setMissing(1);
      } else {
        record.setString(1, rows.size() % 10 < 4 ? "DE" : "US");
      }
      record.score = 0.005f;
      Arrays.fill(record.derivedFeatures, Float.NaN);
      long reportTime = time + drawDelay.applyAsLong(random);
      while (!calendar.isOpen((int) (reportTime / DAY_MILLIS))) {
        reportTime += DAY_MILLIS;
      }

      long[] times =
          random.nextFloat() < amount && reportTime + Math.max(0, lagMillis) <= now
              ? new long[] {reportTime + lagMillis}
              : new long[0];
      rows.add(
          new SampledPrediction(
              random.nextLong(), time, 1, record.encode(), false, times, times.length * lagMillis));
    }
    return new Pages<>() {
      @Override
      public CompletableFuture<List<SampledPrediction>> readNext() {
        List<SampledPrediction> page = List.copyOf(rows);
        rows.clear();
        return CompletableFuture.completedFuture(page);
      }

      @Override
      public void close() {}
    };
  }
}
