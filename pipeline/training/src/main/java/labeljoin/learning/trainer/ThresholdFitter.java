package labeljoin.learning.trainer;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.model.Model;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Threshold;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.learner.RecentPayments;
import labeljoin.learning.learner.ThresholdFit;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;
import labeljoin.learning.report.QualityReader;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.VersionReader;
import labeljoin.learning.trainer.protocol.TrainingProtocol.ThresholdQuery;
import org.jspecify.annotations.Nullable;

/** Computes the thresholds of a decline rate, mostly on the trainer's node. Thread-safe. */
public final class ThresholdFitter {
  /** Half of the timeout of the controller's call. */
  private static final long SCAN_TIMEOUT_MILLIS = 5000;

  /** A command waits for a first fit, so further precision is left to the checks. */
  private static final long MAX_FIRST_ROW_COUNT = 100_000;

  private final TrainerServices services;

  /** Apart from the learner's, so that publishing does not wait for the next round's fit. */
  private final EventLoop loop;

  private final VersionReader versions;

  /** The last fit of a new version to the join's payments. Used on {@link #loop}. */
  private @Nullable ThresholdQuery scannedQuery;

  private CompletableFuture<Threshold> scan = CompletableFuture.completedFuture(Threshold.NONE);

  public ThresholdFitter(
      NodeContext context, ClusterState state, Cuts cuts, JoinReader joinReader, Archive archive) {
    this(new TrainerServices(context, state, cuts, joinReader, archive));
  }

  ThresholdFitter(TrainerServices services) {
    this.services = services;
    loop = services.context().createLoop(Loop.THRESHOLDS);
    versions = new VersionReader(services.state(), services.archive(), loop);
  }

  /**
   * Fits a new version. The trainer's sample takes no scan, but ends at the newest frontier. So the
   * join's payments are read if it is out of date, or may lack an imported model's features. The
   * sample remains the fallback, since a rollback must work while the join is down or slow.
   */
  CompletableFuture<Threshold> computeThreshold(ThresholdQuery query, RecentPayments payments) {
    Schema schema = services.state().getSchema();
    long minTime =
        services.context().getClusterClock().getEventTime() - ThresholdFit.MAX_AGE_MILLIS;
    return loadModel(query.files(), () -> payments.lacksDerivedFeatures(schema))
        .thenComposeAsync(
            model -> {
              Threshold sampled = payments.findThreshold(query.policy(), model, schema);
              if (sampled.equals(Threshold.NONE)) {
                return fitToJoinOnce(query);
              }
              if (payments.hasPaymentSince(minTime) && model.listImportedFeatures().length == 0) {
                return CompletableFuture.completedFuture(sampled);
              }
              CompletableFuture<Threshold> result =
                  fitToJoinOnce(query)
                      .thenApply(joined -> joined.equals(Threshold.NONE) ? sampled : joined);
              loop.scheduleMillis(SCAN_TIMEOUT_MILLIS, () -> result.complete(sampled));
              return result;
            },
            loop);
  }

  /** See {@link ThresholdFit#describeUnfittedFeature}. It works on any node. */
  public CompletableFuture<Optional<String>> describeUnfittedFeature(Policy policy, Model model) {
    return model.listImportedFeatures().length == 0
        ? CompletableFuture.completedFuture(Optional.empty())
        : fitToJoin(
                policy, CompletableFuture.completedFuture(model), ThresholdFitter::finishFirstDay)
            .thenApplyAsync(ThresholdFit::describeUnfittedFeature, loop);
  }

  private static boolean finishFirstDay(ThresholdFit fit) {
    return fit.finishDay(MAX_FIRST_ROW_COUNT);
  }

  /**
   * Checks a serving version on the join's newest payments. Unlike the trainer's sample, they do
   * not wait for a frontier.
   */
  CompletableFuture<Threshold> reviseThreshold(ThresholdQuery query) {
    return fitToJoin(query, ThresholdFit::finishRevisionDay)
        .thenApplyAsync(ThresholdFit::reviseThreshold, loop);
  }

  /**
   * Returns no threshold if the join fails. A scan can outlast the controller's call, so a repeated
   * call waits for the one in progress.
   */
  private CompletableFuture<Threshold> fitToJoinOnce(ThresholdQuery query) {
    if (!query.equals(scannedQuery) || scan.isDone()) {
      scannedQuery = query;
      scan =
          fitToJoin(query, ThresholdFitter::finishFirstDay)
              .handleAsync(
                  (fit, failure) -> failure == null ? fit.getThreshold() : Threshold.NONE, loop);
    }
    return scan;
  }

  private CompletableFuture<ThresholdFit> fitToJoin(
      ThresholdQuery query, Predicate<ThresholdFit> finishDay) {
    return fitToJoin(query.policy(), loadModel(query.files(), () -> true), finishDay);
  }

  /** {@code finishDay} returns whether the fit needs the day before too. */
  private CompletableFuture<ThresholdFit> fitToJoin(
      Policy policy, CompletableFuture<Model> loadedModel, Predicate<ThresholdFit> finishDay) {
    JoinProgress join = services.state().get(StateKeys.JOIN_PROGRESS);
    if (join == null) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable("the join's progress has not arrived"));
    }
    return services
        .cuts()
        .readSummary(join.joinedCut())
        .thenCompose(
            cut ->
                loadedModel.thenComposeAsync(
                    model -> {
                      Schema schema = services.state().getSchema();
                      PipelineConfig config = services.state().getConfig(services.context());
                      return fitDays(
                          new QualityReader(
                              services.joinReader(), config, schema, cut, Declarations.NONE, loop),
                          cut.time(),
                          new ThresholdFit(policy, model, schema),
                          finishDay);
                    },
                    loop));
  }

  private CompletableFuture<ThresholdFit> fitDays(
      QualityReader reader, long toTime, ThresholdFit fit, Predicate<ThresholdFit> finishDay) {
    long fromTime = toTime - DailyCount.DAY_MILLIS;
    return reader
        .readPredictions(
            fromTime,
            toTime,
            page ->
                page.forEach(
                    prediction -> fit.addPayment(prediction.record(), prediction.weight())))
        .thenComposeAsync(
            _ ->
                finishDay.test(fit)
                    ? fitDays(reader, fromTime, fit, finishDay)
                    : CompletableFuture.completedFuture(fit),
            loop);
  }

  /** Loads the merchant tables only if the model reads them, and {@code needsTables}. */
  private CompletableFuture<Model> loadModel(ModelFiles files, BooleanSupplier needsTables) {
    return versions
        .readFile(files.period(), files.artifactHash())
        .thenComposeAsync(
            artifact -> {
              Model model = Artifacts.load(artifact, List.of());
              if (!model.readsDerivedFeatures() || !needsTables.getAsBoolean()) {
                return CompletableFuture.completedFuture(model);
              }
              List<CompletableFuture<MerchantTable>> tables =
                  files.tableHashes().stream()
                      .map(
                          hash ->
                              versions
                                  .readFile(files.period(), hash)
                                  .thenApply(MerchantTable::wrap))
                      .toList();
              return CompletableFuture.allOf(tables.toArray(CompletableFuture<?>[]::new))
                  .thenApply(
                      _ ->
                          Artifacts.load(
                              artifact, tables.stream().map(CompletableFuture::join).toList()));
            },
            loop);
  }
}
