package labeljoin.server.runtime;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;

/** The most recent intervals in which this process could not answer promptly. Thread-safe. */
public final class StallLog {
  public static final StallLog PROCESS = new StallLog();

  static final int MAX_STALL_COUNT = 4096;

  /** What held the process. docs/latency.md defines each kind. */
  public enum Kind {
    COLLECTOR(5),
    SAFEPOINT(5),
    DESCHEDULED(5),
    SYNC(5),
    BUSY_THREAD(0),
    STEAL(0),
    CPU_PRESSURE(0),
    AGGREGATES(10),
    APPEND(15);

    private final long minMicros;

    Kind(long minMillis) {
      minMicros = minMillis * 1000;
    }

    public String getPublicName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** An interval in microseconds of wall time. {@code thread} is empty unless one is the cause. */
  public record Stall(Kind kind, String thread, long startMicros, long endMicros) {}

  private final ArrayDeque<Stall> stalls = new ArrayDeque<>();

  StallLog() {}

  public static long getWallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Records an interval that ends now, unless it is too short for {@code kind} to be a stall. */
  void recordStall(Kind kind, String thread, long durationNanos) {
    if (durationNanos / 1000 >= kind.minMicros) {
      synchronized (this) {
        long endMicros = getWallMicros();
        if (stalls.size() == MAX_STALL_COUNT) {
          stalls.removeFirst();
        }
        stalls.addLast(new Stall(kind, thread, endMicros - durationNanos / 1000, endMicros));
      }
    }
  }

  /** Returns the stalls that ended after {@code afterMicros}, oldest first. */
  public synchronized List<Stall> listStalls(long afterMicros) {
    return stalls.stream().filter(stall -> stall.endMicros() > afterMicros).toList();
  }
}
