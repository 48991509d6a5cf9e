package labeljoin.aggregates.copy;

import java.util.ArrayDeque;
import java.util.TreeMap;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;

/** A loop and its clock, which run only when a test advances them. */
public final class ManualLoop implements EventLoop, Clock {
  private final TreeMap<Long, ArrayDeque<Runnable>> tasksByMicros = new TreeMap<>();
  private long nowMicros;

  /** Advances the clock, as a task that takes so long does. */
  void skipMillis(long millis) {
    nowMicros += 1000 * millis;
  }

  public void runForMillis(long millis) {
    long endMicros = nowMicros + 1000 * millis;
    while (!tasksByMicros.isEmpty() && tasksByMicros.firstKey() <= endMicros) {
      nowMicros = Math.max(nowMicros, tasksByMicros.firstKey());
      tasksByMicros.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    nowMicros = endMicros;
  }

  @Override
  public void execute(Runnable task) {
    scheduleMicros(0, task);
  }

  @Override
  public Timer scheduleMicros(long delayMicros, Runnable task) {
    tasksByMicros.computeIfAbsent(nowMicros + delayMicros, _ -> new ArrayDeque<>()).add(task);
    return () -> {
      throw new UnsupportedOperationException("no test cancels a timer");
    };
  }

  @Override
  public long getMonotonicNanos() {
    return 1000 * nowMicros;
  }

  @Override
  public long getWallMillis() {
    return getMonotonicMillis();
  }
}
