package labeljoin.control.agent;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import labeljoin.control.agent.MemberCheck.SyncTimes;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;

/**
 * Times a sync of one byte in the data directory, every second. The roles' own syncs would not do:
 * they grow with their files, and end when the roles have moved. Thread-safe.
 */
final class SyncProbe {
  private static final String PATH = "cluster/sync-probe";
  private static final long INTERVAL_MILLIS = 1000;
  private static final int SAMPLE_COUNT = 5;

  private final NodeContext context;
  private final ArrayDeque<Long> sampleMillis =
      new ArrayDeque<>(Collections.nCopies(SAMPLE_COUNT, 0L));
  private boolean started;

  /** When the sync in progress began. */
  private long syncStartMillis = Long.MAX_VALUE;

  SyncProbe(NodeContext context) {
    this.context = context;
  }

  synchronized void startOnce() {
    if (!started) {
      started = true;
      EventLoop loop = context.createLoop(Loop.SYNC_PROBE);
      loop.execute(() -> runSync(loop));
    }
  }

  synchronized SyncTimes getSyncTimes() {
    long nowMillis = context.getClock().getMonotonicMillis();
    return new SyncTimes(
        Collections.min(sampleMillis),
        Math.max(Collections.max(sampleMillis), nowMillis - Math.min(nowMillis, syncStartMillis)));
  }

  private void runSync(EventLoop loop) {
    beginSample();
    Disk disk = context.getDisk();
    try (DiskFile file = disk.exists(PATH) ? disk.open(PATH) : disk.create(PATH)) {
      file.write(0, ByteBuffer.allocate(1));
      file.sync();
    } catch (UncheckedIOException _) {
      // The roles report a failing disk. This measures only its latency.
    }
    // A simulated sync ends after its task.
    loop.execute(
        () -> loop.scheduleMillis(Math.max(0, INTERVAL_MILLIS - endSample()), () -> runSync(loop)));
  }

  private synchronized void beginSample() {
    syncStartMillis = context.getClock().getMonotonicMillis();
  }

  private synchronized long endSample() {
    long durationMillis = context.getClock().getMonotonicMillis() - syncStartMillis;
    syncStartMillis = Long.MAX_VALUE;
    sampleMillis.removeFirst();
    sampleMillis.addLast(durationMillis);
    return durationMillis;
  }
}
