package labeljoin.node.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import labeljoin.aggregates.placement.SlotMover;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.RecentErasures;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.config.Role;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.query.QueryProtocol;
import labeljoin.node.erasure.ErasureProtocol.Result;
import labeljoin.node.erasure.ErasureProtocol.Selection;
import labeljoin.node.erasure.ErasureProtocol.State;
import org.jspecify.annotations.Nullable;

/**
 * Runs the erasure jobs, one at a time. A job finds the ids of its feature, logs a tombstone for
 * each id, and is done once the join and the aggregates have applied them. Every step may be
 * repeated, so a new term starts the job again from its committed ids.
 *
 * <p>A job whose step fails lets the others run until its retry, since they may not need what it
 * waits for.
 */
public final class ErasureCoordinator {
  /** Bounds a job in the metadata store, and what a value that many cardholders share destroys. */
  private static final int MAX_MATCHED_ID_COUNT = 200_000;

  private static final String KEY_PREFIX = "erasure.";
  private static final String PROGRESS_KEY = KEY_PREFIX + "progress";
  private static final String RECENT_HASHES_KEY = KEY_PREFIX + "recent-hashes";
  private static final Envelope RECENT_HASHES_ENVELOPE = new Envelope("LJEH", 1);
  private static final String JOB_KEY_PREFIX = KEY_PREFIX + "job.";
  private static final Envelope PROGRESS_ENVELOPE = new Envelope("LJEG", 1);
  private static final Envelope JOB_ENVELOPE = new Envelope("LJEJ", 1);

  /** That of {@code restore --erasures}. No client reads the join until it is applied. */
  private static final long RESTORE_JOB_ID = 0;

  private static final int IDS_PER_APPEND = 2000;
  private static final long CALL_TIMEOUT_MILLIS = 5000;
  private static final long FLUSH_TIMEOUT_MILLIS = 30_000;

  /** How long the command may take to read the result. */
  private static final long ENDED_JOB_MILLIS = 600_000;

  /** An ended job whose ids no command has saved is kept while it is one of this many newest. */
  private static final int MAX_UNACKNOWLEDGED_JOB_COUNT = 1024;

  /** The value that a job has selected by, and the event time at which it has started. */
  private record Origin(FeatureMatch match, long time) {}

  private record Progress(long lastJobId, long erasureCut) {}

  /** Those of {@link RecentErasures}, oldest first. */
  private record RecentHashes(long[] idHashes) {}

  /**
   * A stored job.
   *
   * @param selection has neither a query nor ids once {@code result} has the matched ids
   * @param refusal empty unless the job was refused
   * @param origin set until a command has saved the matched ids, from protocol version 6 on. Once
   *     the join has purged their records, only this job can give them to a repeated command
   */
  private record Job(
      long id,
      Selection selection,
      State state,
      Result result,
      String refusal,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Origin origin) {
    static Job create(long id, Selection selection, @Nullable Origin origin) {
      return new Job(id, selection, State.RUNNING, Result.EMPTY, "", origin);
    }

    boolean hasUnsavedIds(FeatureMatch match) {
      return origin != null && origin.match.equals(match) && !result.matchedIds().isEmpty();
    }

    Job withoutOrigin() {
      return new Job(id, selection, state, result, refusal, null);
    }

    List<String> getRequestIds() {
      return selection.requestIds().isEmpty() ? result.matchedIds() : selection.requestIds();
    }

    Job withResult(State newState, Result newResult, String newRefusal) {
      return new Job(id, new Selection(null, List.of()), newState, newResult, newRefusal, origin);
    }
  }

  private final ControllerTerm term;
  private final EventLoop loop;
  private final Cuts cuts;
  private final JoinReader join;
  private final IdSelector selector;

  /** As committed. */
  private final NavigableMap<Long, Job> jobs = new TreeMap<>();

  private Progress progress = new Progress(RESTORE_JOB_ID, 0);
  private final ArrayDeque<Runnable> readySteps = new ArrayDeque<>();
  private final Map<Long, String> waitReasonsByJobId = new HashMap<>();
  private long[] recentHashes = {};
  private boolean isBusy;
  private int scorerIndex;

  private ErasureCoordinator(ControllerTerm term, Cuts cuts, JoinReader join) {
    this.term = term;
    loop = term.getLoop();
    this.cuts = cuts;
    this.join = join;
    selector = new IdSelector(loop, join::lookUpUses, MAX_MATCHED_ID_COUNT);
  }

  public static CompletableFuture<?> start(ControllerTerm term, Cuts cuts, JoinReader join) {
    return term.read(KEY_PREFIX).thenAccept(new ErasureCoordinator(term, cuts, join)::resumeJobs);
  }

  /** Adds a job to a backup's {@code metadata}, which erases {@code requestIds} before any read. */
  public static void addRestoreJob(Map<String, byte[]> metadata, Collection<String> requestIds) {
    Set<String> allIds = new LinkedHashSet<>(requestIds);
    byte[] earlier = metadata.get(JOB_KEY_PREFIX + RESTORE_JOB_ID);
    if (earlier != null) {
      allIds.addAll(JOB_ENVELOPE.decode(earlier, Job.class).getRequestIds());
    }
    metadata.putAll(
        encodeJob(Job.create(RESTORE_JOB_ID, new Selection(null, List.copyOf(allIds)), null)));
  }

  private void resumeJobs(Map<String, byte[]> values) {
    values.forEach(
        (key, value) -> {
          if (key.equals(PROGRESS_KEY)) {
            progress = PROGRESS_ENVELOPE.decode(value, Progress.class);
          } else if (key.equals(RECENT_HASHES_KEY)) {
            recentHashes = RECENT_HASHES_ENVELOPE.decode(value, RecentHashes.class).idHashes;
            term.publish(StateKeys.RECENT_ERASURES, RecentErasures.sortHashes(recentHashes));
          } else {
            acceptJob(JOB_ENVELOPE.decode(value, Job.class));
          }
        });
    Job restoreJob = jobs.get(RESTORE_JOB_ID);
    if (restoreJob != null && restoreJob.state == State.RUNNING) {
      term.publish(StateKeys.ERASURE_CUT, Long.MAX_VALUE);
    } else if (progress.erasureCut > 0) {
      term.publish(StateKeys.ERASURE_CUT, progress.erasureCut);
    }
    TimedCommand.serveBothForms(term, ErasureProtocol.START, (_, selection) -> addJob(selection));
    // A former controller would not know a later job.
    term.serve(
        ErasureProtocol.GET_STATUS,
        (_, request) ->
            term.confirmLeadership()
                .thenCompose(
                    _ ->
                        request.acknowledged()
                            ? acknowledgeJob(request.jobId())
                            : CompletableFuture.allOf())
                .thenApply(_ -> getStatus(request.jobId())));
    term.serve(
        QueryProtocol.READ_ERASURE_CUT,
        (_, _) -> term.confirmLeadership().thenCompose(_ -> findMinExportCut()));
    jobs.values().forEach(this::enqueueStage);
  }

  private CompletableFuture<Long> findMinExportCut() {
    long erasureCut = QueryProtocol.checkErasureCut(term.get(StateKeys.ERASURE_CUT));
    return findRetentionCut().thenApply(cut -> Math.max(cut, erasureCut));
  }

  /**
   * Returns a cut that has every joined change of the retention. A store that replays the log can
   * serve an earlier cut, but would hide predictions by an earlier retention. It is the
   * checkpointed cut if possible, since an owner has that one even while the join is stalled.
   */
  private CompletableFuture<Long> findRetentionCut() {
    List<ConfigChange> changes = Objects.requireNonNull(term.get(StateKeys.SCHEMA)).configChanges();
    int retentionVersion =
        IntStream.rangeClosed(1, changes.size())
            .filter(version -> changes.get(version - 1).retention() != null)
            .max()
            .orElse(0);
    if (retentionVersion == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    JoinProgress joinProgress = term.get(StateKeys.JOIN_PROGRESS);
    if (joinProgress == null) {
      throw ServiceException.unavailable("the controller has not loaded the join's progress");
    }
    return cuts.readSummary(joinProgress.checkpointedCut())
        .handle(
            (checkpointed, failure) ->
                failure == null && checkpointed.configVersion() >= retentionVersion
                    ? joinProgress.checkpointedCut()
                    : joinProgress.joinedCut());
  }

  private CompletableFuture<ErasureProtocol.Status> addJob(Selection selection) {
    progress = new Progress(progress.lastJobId + 1, progress.erasureCut);
    ErasureProtocol.FeatureQuery query = selection.query();
    Origin origin =
        query == null || term.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1
            ? null
            : new Origin(query.match(), term.getEventTime());
    Job job = Job.create(progress.lastJobId, selection, origin);
    return commitJob(job)
        .thenApply(
            _ -> {
              enqueueStage(job);
              return getStatus(job.id);
            });
  }

  /** Lets the job end, and the earlier ones whose ids it has repeated. */
  private CompletableFuture<Void> acknowledgeJob(long jobId) {
    Job saved = jobs.get(jobId);
    if (saved == null || saved.state != State.DONE || saved.origin == null) {
      return CompletableFuture.allOf();
    }
    FeatureMatch match = saved.origin.match;
    Set<String> savedIds = new HashSet<>(saved.result.matchedIds());
    List<Job> released =
        jobs.values().stream()
            .filter(job -> job.state == State.DONE && job.hasUnsavedIds(match))
            .filter(job -> savedIds.containsAll(job.result.matchedIds()))
            .toList();
    return CompletableFuture.allOf(
        released.stream()
            .map(job -> commitJob(job.withoutOrigin()))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Adds the ids of the interrupted commands for the same value to the first page of matches. */
  private Result addUnsavedIds(ErasureProtocol.FeatureQuery query, IdSelector.Outcome outcome) {
    Result result = outcome.result();
    String afterRequestId = query.afterRequestId();
    if (!outcome.refusal().isEmpty() || (afterRequestId != null && !afterRequestId.isEmpty())) {
      return result;
    }
    Set<String> matchedIds = new LinkedHashSet<>(result.matchedIds());
    jobs.values().stream()
        .filter(job -> job.hasUnsavedIds(query.match()))
        .forEach(job -> matchedIds.addAll(job.result.matchedIds()));
    return new Result(
        List.copyOf(matchedIds),
        result.reusedIds(),
        result.unmatchedIds(),
        result.nextAfterRequestId());
  }

  private ErasureProtocol.Status getStatus(long jobId) {
    Job job = jobs.get(jobId);
    if (job == null) {
      throw new ServiceException(
          ErrorCode.NOT_FOUND,
          "erasure job " + jobId + " is unknown, or ended over 10 minutes ago");
    }
    return job.state == State.RUNNING
        ? new ErasureProtocol.Status(jobId, job.state, Result.EMPTY, getWaitReason(jobId))
        : new ErasureProtocol.Status(jobId, job.state, job.result, job.refusal);
  }

  private String getWaitReason(long jobId) {
    return waitReasonsByJobId.getOrDefault(
        jobId, waitReasonsByJobId.getOrDefault(RESTORE_JOB_ID, ""));
  }

  private void enqueueStage(Job job) {
    if (job.state == State.RUNNING) {
      ErasureProtocol.FeatureQuery query = job.selection.query();
      enqueueStep(query != null ? () -> findIds(job, query) : () -> logTombstones(job, 0));
    }
  }

  private void enqueueStep(Runnable step) {
    readySteps.add(step);
    if (!isBusy) {
      runNextJob();
    }
  }

  /** Call it when no job has a step in progress. */
  private void runNextJob() {
    isBusy = !readySteps.isEmpty();
    if (isBusy) {
      readySteps.remove().run();
    }
  }

  private void findIds(Job job, ErasureProtocol.FeatureQuery query) {
    Runnable retry = () -> findIds(job, query);
    runStep(
        job,
        cuts.flush(FLUSH_TIMEOUT_MILLIS),
        retry,
        cut ->
            runStep(
                job,
                selector.selectIds(
                    query, join.readMatchingIds(query.match(), cut.number()), cut.number()),
                retry,
                outcome ->
                    finishStage(
                        job.withResult(
                            outcome.refusal().isEmpty() ? State.RUNNING : State.REFUSED,
                            addUnsavedIds(query, outcome),
                            outcome.refusal()))));
  }

  private void logTombstones(Job job, int fromIndex) {
    Runnable retry = () -> logTombstones(job, fromIndex);
    if (fromIndex == job.getRequestIds().size()) {
      runStep(
          job, cuts.flush(FLUSH_TIMEOUT_MILLIS), retry, cut -> commitErasureCut(job, cut.number()));
      return;
    }
    int toIndex = Math.min(job.getRequestIds().size(), fromIndex + IDS_PER_APPEND);
    var request = new ErasureProtocol.RequestIds(job.getRequestIds().subList(fromIndex, toIndex));
    runStep(
        job,
        callScorer(ErasureProtocol.LOG_TOMBSTONES, request),
        retry,
        _ -> logTombstones(job, toIndex));
  }

  private void commitErasureCut(Job job, long cut) {
    progress = new Progress(progress.lastJobId, cut);
    loop.onComplete(
        CompletableFuture.allOf(commitJob(job), commitRecentHashes(job.getRequestIds())),
        _ -> {
          term.publish(StateKeys.ERASURE_CUT, cut);
          awaitAggregates(job, cut);
        },
        _ -> {});
  }

  private CompletableFuture<?> commitRecentHashes(List<String> requestIds) {
    if (requestIds.isEmpty() || term.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      return CompletableFuture.completedFuture(true);
    }
    IdHasher hasher = new IdHasher(term.getContext().getCluster().idHashKey());
    LongStream added =
        requestIds.stream()
            .skip(Math.max(0, requestIds.size() - RecentErasures.MAX_ID_COUNT))
            .mapToLong(hasher::hash);
    long[] all = LongStream.concat(Arrays.stream(recentHashes), added).distinct().toArray();
    long[] kept =
        Arrays.copyOfRange(all, Math.max(0, all.length - RecentErasures.MAX_ID_COUNT), all.length);
    recentHashes = kept;
    return term.write(
            Map.of(RECENT_HASHES_KEY, RECENT_HASHES_ENVELOPE.encode(new RecentHashes(kept))),
            Set.of())
        .thenRun(() -> term.publish(StateKeys.RECENT_ERASURES, RecentErasures.sortHashes(kept)));
  }

  private void awaitAggregates(Job job, long cut) {
    Runnable retry = () -> awaitAggregates(job, cut);
    runStep(
        job,
        callScorer(ErasureProtocol.READ_AGGREGATE_CUT, Endpoint.Empty.INSTANCE),
        retry,
        appliedCut -> {
          if (Boolean.TRUE.equals(term.get(SlotMover.COUNTS_LOST_PAYMENTS))) {
            retryStep(job, "the aggregates are being rebuilt without the lost payments", retry);
          } else if (appliedCut >= cut) {
            finishJob(job, cut);
          } else {
            loop.scheduleMillis(RetryPolicy.CALL.firstDelayMillis(), retry);
          }
        });
  }

  private void finishJob(Job job, long cut) {
    if (job.id == RESTORE_JOB_ID || job.selection.requestIds().isEmpty()) {
      finishStage(job.withResult(State.DONE, job.result, ""));
      return;
    }
    runStep(
        job,
        selector.findUnmatchedIds(job.getRequestIds(), cut),
        () -> finishJob(job, cut),
        unmatchedIds ->
            finishStage(
                job.withResult(
                    State.DONE, new Result(List.of(), List.of(), unmatchedIds, null), "")));
  }

  /** A failed write ends the term. */
  private void finishStage(Job job) {
    loop.onComplete(
        commitJob(job),
        _ -> {
          if (job.state == State.RUNNING) {
            logTombstones(job, 0);
          } else {
            runNextJob();
          }
        },
        _ -> {});
  }

  private CompletableFuture<?> commitJob(Job job) {
    Map<String, byte[]> values = new TreeMap<>(encodeJob(job));
    values.put(PROGRESS_KEY, PROGRESS_ENVELOPE.encode(progress));
    return term.write(values, Set.of()).thenRun(() -> acceptJob(job));
  }

  private void acceptJob(Job job) {
    jobs.put(job.id, job);
    if (job.state != State.RUNNING) {
      loop.scheduleMillis(ENDED_JOB_MILLIS, () -> deleteJobUnlessNeeded(job.id));
    }
  }

  /** No backup from before the job can be restored once the retention has passed. */
  private void deleteJobUnlessNeeded(long jobId) {
    Job job = jobs.get(jobId);
    if (job != null
        && job.origin != null
        && !job.result.matchedIds().isEmpty()
        && job.origin.time >= term.getEventTime() - term.getConfig().retentionMillis()
        && jobs.tailMap(jobId, true).values().stream().filter(later -> later.origin != null).count()
            <= MAX_UNACKNOWLEDGED_JOB_COUNT) {
      loop.scheduleMillis(ENDED_JOB_MILLIS, () -> deleteJobUnlessNeeded(jobId));
    } else if (job != null) {
      loop.onComplete(
          term.write(Map.of(), Set.of(JOB_KEY_PREFIX + jobId)), _ -> jobs.remove(jobId), _ -> {});
    }
  }

  private static Map<String, byte[]> encodeJob(Job job) {
    return Map.of(JOB_KEY_PREFIX + job.id, JOB_ENVELOPE.encode(job));
  }

  /** Calls the next of the scorers that are up. */
  private <Q, R> CompletableFuture<R> callScorer(Endpoint<Q, R> endpoint, Q request) {
    List<Membership.Member> scorers =
        Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).getMembers(Role.SCORER).stream()
            .filter(Membership.Member::up)
            .toList();
    if (scorers.isEmpty()) {
      return CompletableFuture.failedFuture(ServiceException.unavailable("no scorer is up"));
    }
    scorerIndex = (scorerIndex + 1) % scorers.size();
    return term.getContext()
        .getNetwork()
        .call(scorers.get(scorerIndex).spec().id(), endpoint, request, CALL_TIMEOUT_MILLIS, loop);
  }

  private <T> void runStep(
      Job job, CompletableFuture<T> step, Runnable retry, Consumer<T> onSuccess) {
    loop.onComplete(
        step,
        result -> {
          waitReasonsByJobId.remove(job.id);
          onSuccess.accept(result);
        },
        failure -> retryStep(job, failure.getMessage(), retry));
  }

  private void retryStep(Job job, String waitReason, Runnable retry) {
    waitReasonsByJobId.put(job.id, waitReason);
    if (job.id == RESTORE_JOB_ID) {
      // Another job's erasure cut would open the join to reads.
      loop.scheduleMillis(RetryPolicy.CALL.maxDelayMillis(), retry);
    } else {
      loop.scheduleMillis(RetryPolicy.CALL.maxDelayMillis(), () -> enqueueStep(retry));
      runNextJob();
    }
  }
}
