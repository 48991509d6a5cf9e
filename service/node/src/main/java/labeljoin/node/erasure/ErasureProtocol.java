package labeljoin.node.erasure;

import java.util.List;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.config.Times;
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

  /** What to erase: the ids of {@code match}, or if that is null {@code requestIds}. */
  public record Selection(@Nullable FeatureMatch match, List<String> requestIds) {}

  public record JobId(long jobId) {}

  record RequestIds(List<String> requestIds) {}

  /** A job's stage. The name is stored. */
  public enum State {
    RUNNING,
    DONE,
    /** The feature matches too many ids, and nothing was erased. */
    REFUSED
  }

  /**
   * A job's state.
   *
   * @param matchedIds those that a job's feature has selected, once it is done
   * @param message why the job was refused, or what it last waited for; otherwise empty
   */
  public record Status(long jobId, State state, List<String> matchedIds, String message) {}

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
              return log.appendLabels(entries.toByteArray(), 0, Times.NONE)
                  .thenApply(_ -> Endpoint.Empty.INSTANCE);
            });
    context.getNetwork().serve(READ_AGGREGATE_CUT, loop, (_, _) -> aggregates.readAppliedCut());
  }
}
