package labeljoin.server.api;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.model.Model;
import labeljoin.core.model.ServedModels;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.Window;
import labeljoin.core.request.RequestRules;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Loop;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.quality.QualityReport;
import labeljoin.learning.report.ModelSwitches;
import labeljoin.learning.report.QualityQuery;
import labeljoin.learning.report.QualityQuery.Subject;
import labeljoin.learning.report.QualityReader;
import labeljoin.learning.trainer.protocol.CandidateReader.LoadedCandidate;
import org.jspecify.annotations.Nullable;

/** Serves quality reports to both APIs, one at a time, on a background thread. Thread-safe. */
public final class QualityService {
  private static final long DEFAULT_PERIOD_MILLIS = 30 * DailyCount.DAY_MILLIS;
  private static final List<Double> DEFAULT_RATES = List.of(0.001, 0.005, 0.01, 0.02, 0.05);
  private static final int MAX_MODEL_COUNT = 8;
  private static final int MAX_RATE_COUNT = 32;
  private static final long QUEUE_TIMEOUT_MILLIS = 30_000;
  private static final List<String> FEED_WARNING_CODES =
      List.of("feed_changed", "feed_unmatched", "feed_degraded", "source_added", "level_held");
  private static final Pattern VERSION = Pattern.compile("[0-9]+");

  /** A caller's arguments. Null values and empty lists select the defaults. */
  public record Arguments(
      @Nullable Long fromTime,
      @Nullable Long toTime,
      List<String> models,
      List<Double> declineRates,
      @Nullable String by,
      @Nullable String amountFeature) {}

  /** A report on {@code [fromTime, toTime)}, from the labels up to {@code labelTime} in a cut. */
  public record Result(
      long cut, long fromTime, long toTime, long labelTime, QualityReport report) {}

  private final ScorerApi api;
  private final Executor executor;
  private final ConcurrencyLimit limit =
      new ConcurrencyLimit("quality reports", 1, QUEUE_TIMEOUT_MILLIS);

  QualityService(ScorerApi api) {
    this.api = api;
    executor = Loop.REPORTS.createInstance(api.services.context(), "");
  }

  /** Blocks until it has the report as of the newest joined cut. */
  public Result readReport(Arguments arguments) {
    checkArguments(arguments);
    try (var _ = limit.acquire()) {
      CutSummary cut = Blocking.await(api.reads.readCut(null));
      PipelineConfig config = api.getConfig();
      ClusterClock clock = api.services.context().getClusterClock();
      long now = clock.getEventTime();
      long toTime =
          Objects.requireNonNullElse(
              arguments.toTime(), now + clock.toEventDuration(RequestRules.MAX_LEAD_WALL_MILLIS));
      long fromTime =
          Objects.requireNonNullElse(
              arguments.fromTime(), Math.min(now, toTime) - DEFAULT_PERIOD_MILLIS);
      List<String> names =
          arguments.models().isEmpty() ? List.of(QualityQuery.SERVED) : arguments.models();
      QualityReader reader = createReader(cut, api.modelAdmin.getDeclarations());
      QualityQuery query =
          new QualityQuery(
              fromTime,
              toTime,
              names.stream().map(name -> loadSubject(name, config)).toList(),
              arguments.declineRates().isEmpty() ? DEFAULT_RATES : arguments.declineRates(),
              arguments.by(),
              arguments.amountFeature());
      QualityReport report =
          Blocking.await(
              reader.readReport(
                  query, version -> ModelSwitches.readTimes(api.services.models(), version)),
              Blocking.PAGE_TIMEOUT);
      return new Result(
          cut.number(),
          fromTime,
          arguments.toTime() == null ? Math.max(fromTime, now) : toTime,
          reader.getLabelTime(),
          report.withFurtherNotes(listTrainingNotes()));
    }
  }

  /**
   * Blocks until it has the report of the served scores and of {@code model} on recent payments.
   * Those without merchant features get the ones that it would serve with.
   */
  public QualityReport compareWithServed(Model model, double declineRate) {
    try (var _ = limit.acquire()) {
      CutSummary cut = Blocking.await(api.reads.readCut(null));
      QualityReader reader = createReader(cut, api.modelAdmin.getDeclarations());
      long periodMillis =
          Math.max(DEFAULT_PERIOD_MILLIS, api.getConfig().getLongestWindow().lengthMillis());
      QualityQuery query =
          new QualityQuery(
              reader.getLabelTime() - periodMillis,
              reader.getLabelTime(),
              List.of(
                  Subject.LOGGED,
                  new Subject(
                      "new",
                      Blocking.await(api.modelAdmin.addLearnerTables(model)),
                      Times.NONE,
                      false,
                      model.readsDerivedFeatures())),
              List.of(declineRate),
              null,
              null);
      return Blocking.await(reader.readReport(query), Blocking.PAGE_TIMEOUT);
    }
  }

  /**
   * Blocks until it has, by window index, the share of the final fraud labels that a window has.
   */
  List<Float> readExposures(CutSummary cut) {
    long[] lengthsMillis =
        api.getConfig().windows().stream().mapToLong(Window::lengthMillis).toArray();
    try (var _ = limit.acquire()) {
      return Arrays.stream(
              Blocking.await(
                  createReader(cut, Declarations.NONE).readReportedShares(lengthsMillis),
                  Blocking.PAGE_TIMEOUT))
          .mapToObj(share -> (float) share)
          .toList();
    }
  }

  private QualityReader createReader(CutSummary cut, Declarations declarations) {
    return new QualityReader(
        api.services.join(),
        api.getConfig(),
        api.services.state().getSchema(),
        cut,
        declarations,
        executor);
  }

  private static void checkArguments(Arguments arguments) {
    Long fromTime = arguments.fromTime();
    Long toTime = arguments.toTime();
    if (fromTime != null && toTime != null && fromTime > toTime) {
      throw ServiceException.invalid("from_time must not be after to_time");
    }
    checkCount("model", arguments.models().size(), MAX_MODEL_COUNT);
    checkCount("decline_rate", arguments.declineRates().size(), MAX_RATE_COUNT);
    for (double rate : arguments.declineRates()) {
      if (!(rate > 0 && rate <= 1)) {
        throw ServiceException.invalid("decline_rate must be above 0 and at most 1, not " + rate);
      }
    }
  }

  private static void checkCount(String field, int count, int maxCount) {
    if (count > maxCount) {
      throw ServiceException.invalid(
          "%s occurs %d times; the limit is %d".formatted(field, count, maxCount));
    }
  }

  private Subject loadSubject(String name, PipelineConfig config) {
    try {
      return loadModel(name, config);
    } catch (ServiceException failure) {
      throw new ServiceException(
          failure.getCode(),
          "model " + ServiceException.quoteName(name) + ": " + failure.getMessage());
    }
  }

  private Subject loadModel(String name, PipelineConfig config) {
    ServedModels models = api.services.models();
    if (name.equals(QualityQuery.SERVED)) {
      return Subject.LOGGED;
    }
    if (VERSION.matcher(name).matches()) {
      int number = new BigInteger(name).min(BigInteger.valueOf(Integer.MAX_VALUE)).intValue();
      ServedModels.Version version = Blocking.await(models.loadVersion(number));
      if (number == 0) {
        return new Subject(name, version.model(), Times.NONE, false);
      }
      boolean imported = version.trainedUntil() == Times.NONE;
      return new Subject(
          name,
          version.model(),
          imported ? version.effectiveFrom() : version.trainedUntil(),
          imported);
    }
    LoadedCandidate candidate = Blocking.await(api.modelAdmin.loadCandidate(name));
    return new Subject(
        name, candidate.getModel(), candidate.computeTrainedUntil(config), candidate.isImported());
  }

  /** The correction for delay holds only while the sources report as they did. */
  private List<QualityReport.Note> listTrainingNotes() {
    TrainingProgress progress = api.services.state().get(StateKeys.TRAINING_PROGRESS);
    return Objects.requireNonNullElse(progress, TrainingProgress.NONE).warnings().stream()
        .filter(warning -> FEED_WARNING_CODES.contains(warning.split(":", 2)[0]))
        .map(
            warning ->
                new QualityReport.Note(
                    QualityReport.Code.FEED_WARNING,
                    "a source reports differently than before, which may bias the estimates of"
                        + " recent payments ("
                        + warning
                        + ")"))
        .toList();
  }
}
