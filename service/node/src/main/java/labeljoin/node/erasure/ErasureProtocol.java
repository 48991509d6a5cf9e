package labeljoin.node.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.log.LogWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LogEntries;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** The calls that start and run an erasure. Each may be repeated. */
public final class ErasureProtocol {
  /** To the controller. It replies once the job is committed. */
  public static final Endpoint<Selection, Status> START =
      new Endpoint<>("erasure.start", 1, Selection.class, Status.class, Endpoint.TrafficClass.BULK);

  /** To the controller. */
  public static final Endpoint<JobId, Status> GET_STATUS =
      new Endpoint<>("erasure.status", 1, JobId.class, Status.class, Endpoint.TrafficClass.BULK);

  /** To a scorer, which replies once the tombstones are durable in its log. */
  static final Endpoint<RequestIds, Endpoint.Empty> LOG_TOMBSTONES =
      new Endpoint<>(
          "erasure.log-tombstones",
          1,
          RequestIds.class,
          Endpoint.Empty.class,
          Endpoint.TrafficClass.BULK);

  /** To a scorer; see {@link Aggregates#readAppliedCut}. */
  static final Endpoint<Endpoint.Empty, Long> READ_AGGREGATE_CUT =
      new Endpoint<>(
          "erasure.aggregate-cut",
          1,
          Endpoint.Empty.class,
          Long.class,
          Endpoint.TrafficClass.CONTROL);

  /** What to erase: the ids of {@code query}, or if that is null {@code requestIds}. */
  public record Selection(@Nullable FeatureQuery query, List<String> requestIds) {
    public static Selection ofFeature(FeatureMatch match) {
      return new Selection(new FeatureQuery(match, ReusedIdAction.REFUSE, null), List.of());
    }
  }

  /**
   * Selects the request ids of the predictions that {@code match}.
   *
   * @param afterRequestId selects one page of the ids that sort after it. If it is null, a match of
   *     more than one page is refused
   */
  public record FeatureQuery(
      FeatureMatch match, ReusedIdAction reusedIdAction, @Nullable String afterRequestId) {}

  /**
   * What a job does with a selected id that also has a prediction that does not match. The name is
   * stored.
   */
  public enum ReusedIdAction {
    REFUSE,
    ERASE,
    KEEP
  }

  /** With {@code acknowledged}, the caller has saved the matched ids of the job, which is done. */
  public record JobId(
      long jobId, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acknowledged) {
    public JobId(long jobId) {
      this(jobId, false);
    }
  }

  record RequestIds(List<String> requestIds) {}

  /** A job's stage. The name is stored. */
  public enum State {
    RUNNING,
    DONE,
    /** The feature matches too many ids or a reused one, and nothing was erased. */
    REFUSED
  }

  /**
   * What a job has found.
   *
   * @param matchedIds those that its feature has selected for erasure
   * @param reusedIds those that have a prediction with the feature's value and one without
   * @param unmatchedIds those of its {@code requestIds} that had no prediction when they were first
   *     erased
   * @param nextAfterRequestId the {@code afterRequestId} of the next page, if there is one
   */
  public record Result(
      List<String> matchedIds,
      List<String> reusedIds,
      List<String> unmatchedIds,
      @Nullable String nextAfterRequestId) {
    static final Result EMPTY = new Result(List.of(), List.of(), List.of(), null);
  }

  /**
   * A job's state.
   *
   * @param result empty while the job is running
   * @param message why the job was refused, or what it last waited for; otherwise empty
   */
  public record Status(long jobId, State state, Result result, String message) {}

  private ErasureProtocol() {}

  /** Serves the calls that the controller makes to a scorer. */
  public static void serveScorerEndpoints(
      NodeContext context, LogWriter log, Aggregates aggregates) {
    EventLoop loop = context.createLoop(Loop.ERASURE);
    IdHasher hasher = new IdHasher(context.getCluster().idHashKey());
    context
        .getNetwork()
        .serve(
            LOG_TOMBSTONES,
            loop,
            (_, request) -> {
              ByteWriter entries = new ByteWriter(0);
              request.requestIds().forEach(id -> LogEntries.writeErasure(entries, hasher, id));
              return log.appendErasures(entries.toByteArray())
                  .thenApply(_ -> Endpoint.Empty.INSTANCE);
            });
    context.getNetwork().serve(READ_AGGREGATE_CUT, loop, (_, _) -> aggregates.readAppliedCut());
  }
}
