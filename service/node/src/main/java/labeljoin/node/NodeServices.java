package labeljoin.node;

import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinReader;
import labeljoin.core.log.LogWriter;
import labeljoin.core.model.ServedModels;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import org.jspecify.annotations.Nullable;

/** The components of a scorer that the public API uses. */
public record NodeServices(
    NodeContext context,
    ClusterState state,
    LogWriter log,
    Cuts cuts,
    JoinReader join,
    ServedModels models,
    @Nullable Aggregates aggregates,
    Archive archive) {
  /** Returns the interval at which the scorer reads its requests, or 0 if it reads each at once. */
  public long getPollMicros() {
    return log.getTickMicros() * (aggregates == null ? 1 : aggregates.getTicksPerRound());
  }
}
