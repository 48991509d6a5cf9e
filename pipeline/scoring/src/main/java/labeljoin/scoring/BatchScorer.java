package labeljoin.scoring;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.model.ServedModels.Version;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.SendIds;
import labeljoin.core.request.Failures;
import labeljoin.core.request.RequestRules;
import labeljoin.core.runtime.Lease;
import org.jspecify.annotations.Nullable;

/**
 * Scores the requests of one event loop, between its {@link Admission} and its {@link
 * RecordAppender}. Not thread-safe.
 *
 * <p>A protocol decodes a request into {@link #resetRecord a pooled record} and calls {@link
 * #submit}. Up to 64 records are scored together, and encoded into the current append. That append
 * goes to the log in a task of the loop, which runs after the loop has read all ready sockets.
 * Batches therefore grow with the load, no request waits for a timer, and the usual request
 * allocates nothing here.
 *
 * <p>Three kinds of request cannot be scored at once. Each goes to a queue, so that it delays no
 * other:
 *
 * <ul>
 *   <li>If the model schedule is stale, as after a pause, requests wait for one refresh. If no peer
 *       answers it they fail, as their append would.
 *   <li>If an old request's version is not in memory, it waits with the others of that version.
 *   <li>If the cluster has aggregates, a current request waits for their values, up to a deadline.
 * </ul>
 */
public final class BatchScorer {
  /** The {@code modelVersion} of a request that names none. */
  public static final int NO_VERSION = -1;

  /** A request that joined a refresh less than this before its timeout waits for one more. */
  private static final long MIN_REFRESH_WAIT_MILLIS = 500;

  private record Deferred(
      byte[] record, ScoreListener listener, int row, int namedVersion, long retryUntilMillis) {}

  private final ScoringService service;
  private final Executor executor;
  private final MemoryPool.Account unloggedMemory;
  private final Admission admission;
  private final RecordAppender appender;
  private final Runnable endIterationTask = this::endIteration;
  private final ByteWriter deferredRecord = new ByteWriter(0);
  private final IdentityHashMap<CompletableFuture<Version>, List<Deferred>> awaitingVersion =
      new IdentityHashMap<>();
  private final @Nullable AggregateQueue awaitingAggregates;

  /** Not null between {@link #beginBatch} and {@link #endBatch}, if the batch is all current. */
  private @Nullable CurrentTimes batchTimes;

  private FeatureIndex features;
  private UnscoredRows unscored;
  private List<Deferred> awaitingRefresh = new ArrayList<>();
  private boolean endScheduled;

  BatchScorer(ScoringService service, Executor executor) {
    this.service = service;
    this.executor = executor;
    appender = new RecordAppender(service, executor);
    unloggedMemory = service.memory.unloggedRecords;
    awaitingAggregates =
        service.aggregates == null
            ? null
            : new AggregateQueue(
                service.aggregates, service.clock, executor, this::finishAggregates);
    admission = new Admission(service, executor, awaitingAggregates, this::scheduleEndOfIteration);
    features = FeatureIndex.createForNode(service.state);
    unscored =
        new UnscoredRows(features.getSchema(), service.drawHasher, appender::addRecords, executor);
  }

  /** Returns the current features. The records of later {@link #resetRecord} calls have them. */
  @SuppressWarnings("ReferenceEquality") // A changed schema is a new object; equals is too slow.
  public FeatureIndex refreshFeatures() {
    if (service.state.getSchema() != features.getSchema()) {
      features = FeatureIndex.createForNode(service.state);
      unscored.scoreRecords();
      unscored =
          new UnscoredRows(
              features.getSchema(), service.drawHasher, appender::addRecords, executor);
    }
    return features;
  }

  /**
   * Returns a record with no ids or features, for the next {@link #submit}. The caller sets its
   * {@code modelVersion} if the request names one, and its decision to {@link Decisions#SUPPRESSED}
   * if it is imported.
   */
  public PredictionRecord resetRecord() {
    PredictionRecord record = unscored.getNextRecord();
    record.clearFeatures();
    record.requestIdLength = 0;
    record.merchantIdLength = 0;
    record.attempt = 0;
    record.sendId = SendIds.NONE;
    record.modelVersion = NO_VERSION;
    record.decision = Decisions.NONE;
    return record;
  }

  public Admission getAdmission() {
    return admission;
  }

  /** Admits and submits one request. The future also carries a refusal. */
  public CompletableFuture<ScoreResult> score(PredictionRecord request) {
    return score(request, NO_VERSION);
  }

  /** Does the same for a request that may name a version. */
  public CompletableFuture<ScoreResult> score(PredictionRecord request, int namedVersion) {
    CompletableFuture<ScoreResult> result = new CompletableFuture<>();
    ScoreListener listener =
        new ScoreListener() {
          @Override
          public void onScored(int row, float score, int modelVersion, float decision) {
            result.complete(new ScoreResult(score, modelVersion, decision));
          }

          @Override
          public void onFailed(int row, ServiceException failure) {
            result.completeExceptionally(failure);
          }
        };
    try {
      admission.checkAdmission();
      refreshFeatures();
      unscored.getNextRecord().decode(request.encode()).modelVersion = namedVersion;
      submit(listener, 0);
    } catch (ServiceException refusal) {
      result.completeExceptionally(refusal);
    }
    return result;
  }

  /**
   * Checks the clock and the model schedule once for the rows until {@link #endBatch}, which have
   * all arrived and have event times from {@code minTime} to {@code maxTime}.
   */
  public void beginBatch(long minTime, long maxTime) {
    batchTimes = CurrentTimes.tryCreate(service, minTime, maxTime);
  }

  public void endBatch() {
    batchTimes = null;
  }

  /**
   * Scores and logs the record that {@link #resetRecord} returned last. The listener is called in a
   * later task.
   *
   * @throws ServiceException if the request is invalid or shed; nothing is logged and no listener
   *     is called
   */
  public void submit(ScoreListener listener, int row) {
    PredictionRecord request = unscored.getNextRecord();
    RequestRules.checkIdLength("request_id", request.requestIdLength);
    RequestRules.checkIdLength("merchant_id", request.merchantIdLength);
    RequestRules.checkNotNegative("attempt", request.attempt);
    if (batchTimes != null
        && request.modelVersion == NO_VERSION
        && batchTimes.containsTime(request.eventTime)) {
      scoreAndLog(batchTimes.version(), listener, row);
      return;
    }
    try {
      service.rules.checkEventTime(request.eventTime, service.state.get(StateKeys.NEWEST_CUT));
    } catch (ServiceException refusal) {
      long eventTime = request.eventTime;
      if (service.rules.isFarAhead(eventTime)) {
        refuseLater(defer(request, listener, row), service.rules.confirmRefusal(refusal));
      } else {
        throw refusal;
      }
      return;
    }
    if (request.modelVersion != NO_VERSION) {
      RequestRules.checkNotNegative("model_version", request.modelVersion);
      service.rules.checkMayNameVersion(request.eventTime);
      // A backtest decides no payment.
      request.decision = Decisions.SUPPRESSED;
    }
    if (!service.models.isFresh() && !service.dryRun) {
      awaitRefresh(defer(request, listener, row));
    } else {
      selectVersion(request, listener, row, admission.shedsLoads());
    }
  }

  private void refuseLater(Deferred request, CompletableFuture<ServiceException> refusal) {
    refusal.thenAcceptAsync(
        failure -> {
          resume(request);
          request.listener().onFailed(request.row(), failure);
        },
        executor);
  }

  private void awaitRefresh(Deferred request) {
    awaitingRefresh.add(request);
    if (awaitingRefresh.size() == 1) {
      Tokens tokens = service.state.get(StateKeys.TOKENS);
      service
          .models
          .refresh()
          .whenComplete((_, failure) -> executor.execute(() -> finishRefresh(failure, tokens)));
    }
  }

  /** {@code tokens} are those by which the first waiting request was authorized. */
  private void finishRefresh(@Nullable Throwable failure, @Nullable Tokens tokens) {
    boolean authorized = Objects.equals(tokens, service.state.get(StateKeys.TOKENS));
    List<Deferred> requests = awaitingRefresh;
    awaitingRefresh = new ArrayList<>();
    for (Deferred request : requests) {
      if (!authorized) {
        failRequest(
            request,
            ServiceException.unavailable(
                "the tokens changed while the request waited; retry on any scorer"));
      } else if (failure == null) {
        selectVersion(resume(request), request.listener(), request.row(), /* mayShed= */ false);
      } else if (service.clock.getMonotonicMillis() < request.retryUntilMillis()) {
        awaitRefresh(
            new Deferred(
                request.record(),
                request.listener(),
                request.row(),
                request.namedVersion(),
                Long.MIN_VALUE));
      } else {
        failRequest(request, failure);
      }
    }
  }

  /** With {@code mayShed}, throws {@code UNAVAILABLE} instead of waiting for the version. */
  private void selectVersion(
      PredictionRecord request, ScoreListener listener, int row, boolean mayShed) {
    boolean named = request.modelVersion != NO_VERSION;
    Version resident = named ? null : service.models.select(request.eventTime);
    if (resident != null || service.dryRun) {
      scoreAndLog(resident != null ? resident : service.models.getNewest(), listener, row);
      return;
    }
    CompletableFuture<Version> load =
        named
            ? service.models.loadVersion(request.modelVersion)
            : service.models.loadEffectiveVersion(request.eventTime);
    if (load.state() == Future.State.SUCCESS) {
      scoreAndLog(load.resultNow(), listener, row);
    } else if (mayShed) {
      admission.countRefusal();
      throw Admission.createOverloadFailure();
    } else {
      awaitVersion(load, defer(request, listener, row));
    }
  }

  private void awaitVersion(CompletableFuture<Version> load, Deferred request) {
    List<Deferred> requests = awaitingVersion.computeIfAbsent(load, _ -> new ArrayList<>());
    requests.add(request);
    if (requests.size() == 1) {
      load.whenComplete(
          (version, failure) -> executor.execute(() -> finishLoad(load, version, failure)));
    }
  }

  private void finishLoad(
      CompletableFuture<Version> load, Version version, @Nullable Throwable failure) {
    for (Deferred request : Objects.requireNonNull(awaitingVersion.remove(load))) {
      if (failure == null) {
        resume(request);
        scoreAndLog(version, request.listener(), request.row());
      } else {
        failRequest(request, failure);
      }
    }
  }

  private void failRequest(Deferred request, Throwable cause) {
    resume(request);
    ServiceException failure =
        ServiceException.unwrap(cause) instanceof ServiceException expected
            ? expected
            : Failures.toUnconfirmed(cause);
    if (failure.getCode() == ErrorCode.UNAVAILABLE) {
      service.metrics.failedCount().accept(1);
    }
    request.listener().onFailed(request.row(), failure);
  }

  /** Scores the next record of {@link #unscored}. */
  private void scoreAndLog(Version version, ScoreListener listener, int row) {
    PredictionRecord request = unscored.getNextRecord();
    features.dropRetired(request, request.eventTime);
    scheduleEndOfIteration();
    // An imported row has its own aggregates, if any, and is counted once its cut is applied.
    if (awaitingAggregates == null
        || !awaitingAggregates.isInUse()
        || request.decision == Decisions.SUPPRESSED
        || service.rules.isOld(request.eventTime)
        || awaitingAggregates.tryShedRequest()) {
      unscored.addNextRecord(version, listener, row);
    } else if (awaitingAggregates.isWindowFull()) {
      Deferred deferred = defer(request, listener, row);
      awaitingAggregates.addToBacklog(
          () -> {
            resume(deferred);
            return takeNextRequest(version, listener, row);
          });
    } else {
      awaitingAggregates.addRequest(takeNextRequest(version, listener, row));
    }
  }

  private AggregateQueue.Request takeNextRequest(Version version, ScoreListener listener, int row) {
    PredictionRecord record = unscored.takeNextRecord();
    unloggedMemory.charge(estimateWaitingBytes(record));
    return new AggregateQueue.Request(record, version, listener, row);
  }

  /** The rest of the record is bounded by the window. */
  private static int estimateWaitingBytes(PredictionRecord record) {
    return record.getStringArray().length + MemoryPool.REQUEST_OVERHEAD_BYTES;
  }

  private void finishAggregates(
      List<AggregateQueue.Request> requests,
      Aggregates.@Nullable Batch values,
      @Nullable Lease lease) {
    refreshFeatures();
    appender.setAggregateLease(lease);
    for (AggregateQueue.Request request : requests) {
      unloggedMemory.release(estimateWaitingBytes(request.record()));
      PredictionRecord record = unscored.restoreNextRecord(request.record());
      if (values != null) {
        values.setNextValues(record);
      }
      features.dropRetired(record, record.eventTime);
      unscored.addNextRecord(request.version(), request.listener(), request.row());
    }
    unscored.scoreRecords();
    appender.setAggregateLease(null);
    scheduleEndOfIteration();
  }

  private void scheduleEndOfIteration() {
    if (!endScheduled) {
      endScheduled = true;
      executor.execute(endIterationTask);
    }
  }

  private void endIteration() {
    endScheduled = false;
    unscored.scoreRecords();
    if (awaitingAggregates != null) {
      awaitingAggregates.sendBatches();
    }
    admission.endBacklog();
    appender.flushRecords();
    if (appender.hasAppended()
        && (awaitingAggregates == null || awaitingAggregates.takeEndOfRound())) {
      appender.finishTick();
    }
  }

  private Deferred defer(PredictionRecord request, ScoreListener listener, int row) {
    int namedVersion = request.modelVersion;
    request.modelVersion = 0;
    deferredRecord.truncate(0);
    request.encode(deferredRecord);
    byte[] encoded = deferredRecord.toByteArray();
    unloggedMemory.charge(encoded.length + MemoryPool.REQUEST_OVERHEAD_BYTES);
    return new Deferred(
        encoded,
        listener,
        row,
        namedVersion,
        service.clock.getMonotonicMillis() + MIN_REFRESH_WAIT_MILLIS);
  }

  private PredictionRecord resume(Deferred request) {
    unloggedMemory.release(request.record().length + MemoryPool.REQUEST_OVERHEAD_BYTES);
    refreshFeatures();
    PredictionRecord record = unscored.getNextRecord().decode(request.record());
    record.modelVersion = request.namedVersion();
    return record;
  }
}
