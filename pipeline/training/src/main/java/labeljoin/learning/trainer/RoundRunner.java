package labeljoin.learning.trainer;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.learning.gate.PublicationGate;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.trainer.feed.FeedMonitor;
import labeljoin.learning.trainer.protocol.CheckpointPointer;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RoundQuery;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores a checkpoint and runs committed rounds after it, for the trainer and for a reproduction.
 */
final class RoundRunner {
  /** A round that has run. */
  record FinishedRound(
      TrainingRound round, long afterCutTime, JoinActivity activity, TrainingState.Result result) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RoundRunner.class);

  private final NodeContext context;
  private final ClusterState clusterState;
  private final JoinReader joinReader;
  private final TaskScope scope;
  private final PipelineConfig initialConfig;
  private final LongConsumer changeCounter;
  private TrainingState state;
  private boolean usesOtherLearnerVersion;

  RoundRunner(
      NodeContext context, ClusterState clusterState, JoinReader joinReader, TaskScope scope) {
    this.context = context;
    this.clusterState = clusterState;
    this.joinReader = joinReader;
    this.scope = scope;
    initialConfig = context.getCluster().config();
    changeCounter =
        context
            .getMetrics()
            .addCounter("training_changes_total", "Example changes trained on, after sampling.");
    state = TrainingState.createInitial(initialConfig);
  }

  TrainingState getState() {
    return state;
  }

  /** Returns whether the checkpoint, or a round since, is from another {@link Learner#VERSION}. */
  boolean usesOtherLearnerVersion() {
    return usesOtherLearnerVersion;
  }

  /** Loads the checkpoint, and returns the feed monitor's part of it. */
  CompletableFuture<FeedMonitor.State> restore(Archive archive, CheckpointPointer pointer) {
    if (pointer.round() == 0) {
      return CompletableFuture.completedFuture(new FeedMonitor.State());
    }
    return scope
        .retry(
            "read the checkpoint of round " + pointer.round(),
            () -> archive.get(pointer.getDirectory(), pointer.getName()))
        .thenCompose(
            bytes -> scope.compute(() -> Checkpoint.ENVELOPE.decode(bytes, Checkpoint.class)))
        .thenCompose(
            checkpoint ->
                readConfig(checkpoint.totals().configVersion())
                    .thenCompose(config -> restoreState(checkpoint, config.omitAddedWindows())));
  }

  private CompletableFuture<FeedMonitor.State> restoreState(
      Checkpoint checkpoint, PipelineConfig config) {
    return scope
        .compute(() -> Learner.restore(config, checkpoint.learnerState()))
        .thenApply(
            learner -> {
              state =
                  new TrainingState(
                      config, learner, restoreGate(checkpoint, config), checkpoint.totals());
              usesOtherLearnerVersion = checkpoint.learnerVersion() != Learner.VERSION;
              return checkpoint.feedMonitor();
            });
  }

  private CompletableFuture<PipelineConfig> readConfig(int version) {
    return scope.retry(
        "get configuration version " + version,
        () ->
            CompletableFuture.completedFuture(
                initialConfig.getVersion(clusterState.getSchema(), version)));
  }

  /**
   * A checkpoint of release 0.2.0 has no gate, and the rounds of the day after it may have run on
   * cuts without daily counts.
   */
  private static PublicationGate restoreGate(Checkpoint checkpoint, PipelineConfig config) {
    byte[] gateState = checkpoint.gateState();
    return gateState == null
        ? new PublicationGate(config, checkpoint.totals().cutTime() + DailyCount.DAY_MILLIS)
        : PublicationGate.restore(config, gateState);
  }

  /** Runs the committed rounds up to {@code lastRound}, and passes each to {@code listener}. */
  CompletableFuture<?> replay(long lastRound, Consumer<FinishedRound> listener) {
    ArrayDeque<TrainingRound> page = new ArrayDeque<>();
    return scope.repeatWhile(
        () -> {
          long nextRound = state.getTotals().round() + 1;
          if (nextRound > lastRound) {
            return CompletableFuture.completedFuture(false);
          }
          if (page.isEmpty()) {
            return scope
                .callController(TrainingProtocol.READ_ROUNDS, new RoundQuery(nextRound))
                .thenApply(
                    reply -> {
                      page.addAll(reply.rounds());
                      return true;
                    });
          }
          return runRound(page.removeFirst())
              .thenApply(
                  finished -> {
                    listener.accept(finished);
                    return true;
                  });
        });
  }

  CompletableFuture<JoinActivity> readActivity(long afterCut, long cut) {
    return skipIfDeclaredLost(
        afterCut,
        scope.retry(
            "read the join's activity up to cut " + cut,
            () -> joinReader.readActivity(afterCut, cut)),
        new JoinActivity(0, new long[0], new long[0], List.of()));
  }

  /**
   * Returns {@code empty} in place of a read that fails because an operator declared its data lost.
   */
  private <T> CompletableFuture<T> skipIfDeclaredLost(
      long afterCut, CompletableFuture<T> read, T empty) {
    return read.exceptionallyCompose(
        failure -> {
          TrainingProtocol.Assignment assignment = clusterState.get(TrainingProtocol.ASSIGNMENT);
          if (assignment != null
              && afterCut < assignment.lostCut()
              && ServiceException.unwrap(failure) instanceof ServiceException cause
              && cause.getCode() == ErrorCode.EXPIRED) {
            LOGGER.warn("skipping data that was declared lost: {}", cause.getMessage());
            return CompletableFuture.completedFuture(empty);
          }
          return read;
        });
  }

  /** Runs {@code round}. After a failure the state is unusable. */
  CompletableFuture<FinishedRound> runRound(TrainingRound round) {
    return readActivity(round.afterCut(), round.cut().number())
        .thenCompose(activity -> runRound(round, activity));
  }

  CompletableFuture<FinishedRound> runRound(TrainingRound round, JoinActivity activity) {
    long afterCutTime = state.getTotals().cutTime();
    usesOtherLearnerVersion |= round.learnerVersion() != Learner.VERSION;
    return readConfig(round.cut().configVersion())
        .thenCompose(
            config ->
                scope.compute(
                    () -> {
                      state.setConfig(config);
                      state.removeLostRecords(round.lostRanges());
                      return true;
                    }))
        .thenCompose(
            _ ->
                scope.retry(
                    "get the schema",
                    () ->
                        CompletableFuture.completedFuture(
                            round.restoreSchema(clusterState.getSchema()))))
        .thenCompose(
            schema ->
                scope
                    .compute(() -> state.beginRound(round.cut(), schema, activity))
                    .thenCompose(sampleShift -> trainOnChanges(round, schema, sampleShift))
                    .thenCompose(
                        _ ->
                            scope.compute(
                                () ->
                                    new FinishedRound(
                                        round,
                                        afterCutTime,
                                        activity,
                                        state.finishRound(round, schema)))));
  }

  private CompletableFuture<?> trainOnChanges(TrainingRound round, Schema schema, int sampleShift) {
    long bufferBytes = context.getLimits().training().changeBufferBytes();
    return scope
        .compute(() -> state.selectMerchantWeights(round.cut()))
        .thenCompose(
            snapshot ->
                snapshot.isEmpty()
                    ? CompletableFuture.completedFuture(true)
                    : readChunks(
                            round,
                            new SortedChangeReader(
                                scope, joinReader, round, snapshot.get(), bufferBytes),
                            state::reweighExamples)
                        .thenCompose(
                            _ ->
                                scope.compute(
                                    () -> {
                                      state.finishReweighing();
                                      return true;
                                    })))
        .thenCompose(
            _ ->
                readChunks(
                    round,
                    new SortedChangeReader(scope, joinReader, round, sampleShift, bufferBytes),
                    chunk -> {
                      state.train(round.cut(), chunk, schema);
                      changeCounter.accept(chunk.size());
                    }));
  }

  /** {@code consumer} runs on the compute loop. */
  private CompletableFuture<Boolean> readChunks(
      TrainingRound round, SortedChangeReader reader, Consumer<List<TrainingChange>> consumer) {
    return scope
        .repeatWhile(
            () ->
                skipIfDeclaredLost(round.afterCut(), reader.readChunk(), List.<TrainingChange>of())
                    .thenCompose(
                        chunk ->
                            chunk.isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : scope.compute(
                                    () -> {
                                      consumer.accept(chunk);
                                      return true;
                                    })))
        .thenApply(_ -> true);
  }
}
