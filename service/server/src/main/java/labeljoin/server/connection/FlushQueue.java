package labeljoin.server.connection;

import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import labeljoin.server.api.OutOfMemoryGuard;

/**
 * Flushes the connections of one event loop in one task, after the current one. The replies of a
 * commit thus share one system call per connection, and consecutive calls find the kernel's code in
 * the caches. Not thread-safe.
 */
final class FlushQueue {
  private static final FastThreadLocal<FlushQueue> CURRENT = new FastThreadLocal<>();

  /** Holds the bytes of one system call. */
  final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(2 * ChannelOutput.MAX_BUFFERED_BYTES);

  private final Executor loop;
  private final Runnable flushTask = OutOfMemoryGuard.guardTask(this::flushOutputs);
  private final ArrayDeque<ChannelOutput> outputs = new ArrayDeque<>();
  private boolean isScheduled;

  private FlushQueue(Executor loop) {
    this.loop = loop;
  }

  /** Returns the queue of {@code loop}, which must run the calling thread. */
  static FlushQueue getForLoop(Executor loop) {
    if (!CURRENT.isSet() || !CURRENT.get().loop.equals(loop)) {
      CURRENT.set(new FlushQueue(loop));
    }
    return CURRENT.get();
  }

  void addOutput(ChannelOutput output) {
    outputs.add(output);
    scheduleTask();
  }

  private void scheduleTask() {
    if (!isScheduled && !outputs.isEmpty()) {
      isScheduled = true;
      loop.execute(flushTask);
    }
  }

  private void flushOutputs() {
    try {
      for (int count = outputs.size(); count > 0; count--) {
        outputs.remove().flushScheduled();
      }
    } finally {
      isScheduled = false;
      scheduleTask();
    }
  }
}
