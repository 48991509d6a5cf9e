package labeljoin.log;

import labeljoin.core.cluster.ClusterState;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.LogReader;
import labeljoin.core.log.LogWriter;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.replica.Replica;
import labeljoin.log.writer.ReplicatingWriter;

/**
 * The log on one scorer: a writer of its own streams, and a replica of its groups' streams.
 *
 * <p>A stream has one writer, who never reuses an offset, so all copies agree wherever they
 * overlap. That removes elections, fencing and truncation of tails: an append is committed when any
 * two members have fsynced it, a replica copies from its peers whatever it lacks, and a writer in
 * doubt starts a new stream. Nothing here waits for the controller, whose part is {@link
 * LogCoordinator}.
 *
 * <p>All protocol state is on one loop, which never touches the disk. docs/internals/log.md has the
 * protocol.
 */
public final class LogNode {
  private final LogWriter writer;
  private final LogReader reader;

  private LogNode(LogWriter writer, LogReader reader) {
    this.writer = writer;
    this.reader = reader;
  }

  /**
   * Starts the log. It blocks on the disk for one small file; the data is indexed in the
   * background.
   */
  public static LogNode start(NodeContext context, ClusterState state, PeerViewReader viewReader) {
    return start(context, state, viewReader, context.getLimits().log().pacing());
  }

  /** Starts the log with another group commit policy, for measurements. */
  public static LogNode start(
      NodeContext context, ClusterState state, PeerViewReader viewReader, LogLimits.Pacing pacing) {
    LogLimits limits = context.getLimits().log().withPacing(pacing);
    EventLoop loop = context.createLoop(Loop.LOG);
    Replica replica = new Replica(context, state, viewReader, limits, loop);
    ReplicatingWriter writer = new ReplicatingWriter(context, limits, loop, replica);
    replica.start(writer);
    loop.repeatMillis(
        LogLimits.TICK_MILLIS,
        () -> {
          replica.runPeriodicTasks();
          writer.runPeriodicTasks();
        });
    return new LogNode(writer, replica.getReader());
  }

  /** Deletes the positions that expose a stopped node's log, or a peer's, as an older one. */
  public static void forgetPosition(Disk identityDisk) {
    identityDisk.delete(Replica.POSITION_NAME);
    identityDisk.delete(Replica.PEER_POSITIONS_NAME);
  }

  public LogWriter getWriter() {
    return writer;
  }

  public LogReader getReader() {
    return reader;
  }
}
