package labeljoin.server.api;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Flushes the connections of one event loop in one task, after the current one. The replies of a
 * commit thus share one system call per connection, and consecutive calls find the kernel's code in
 * the caches. Not thread-safe.
 */
public final class FlushQueue {
  /** Holds the bytes of one system call. */
  final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(2 * ChannelOutput.MAX_BUFFERED_BYTES);

  private final Executor loop;
  private final Runnable flushTask = OutOfMemoryGuard.guardTask(this::flushOutputs);
  private final ArrayDeque<ChannelOutput> outputs = new ArrayDeque<>();
  private boolean isScheduled;

  public FlushQueue(Executor loop) {
    this.loop = loop;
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
