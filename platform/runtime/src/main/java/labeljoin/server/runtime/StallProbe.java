package labeljoin.server.runtime;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.server.runtime.StallLog.Kind;

/**
 * Finds the stalls that no request path reports, and records them in {@link StallLog#PROCESS}. Its
 * thread sleeps for a few milliseconds at a time; if it wakes late, the whole process was stopped
 * or short of cores. The thread runs only while the log is being read.
 */
public final class StallProbe {
  private static final long TICK_NANOS = Duration.ofMillis(8).toNanos();
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(4).toNanos();
  private static final long WINDOW_NANOS = Duration.ofMillis(200).toNanos();
  private static final long LEASE_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long NANOS_PER_JIFFY = 10_000_000;

  /** The threads through which a payment passes, in a node and in {@code bench}. */
  private static final Pattern REQUEST_THREAD =
      Pattern.compile(
          "(client|aggregates|peer-scoring|log-commit|payments|score-client|labeljoin-client-score)"
              + "[-\\d]*");

  private static final Pattern RUN_DELAY = Pattern.compile("\\d+ (\\d+)");
  private static final Pattern STEAL = Pattern.compile("cpu +(?:\\d+ ){7}(\\d+)");
  private static final Pattern PRESSURE = Pattern.compile("some .* total=(\\d+)");

  private static long leaseEndNanos;
  private static boolean isRunning;

  /** Totals in nanoseconds. Those that the system does not report are 0. */
  record Counters(long collector, long runDelay, long steal, long pressure) {}

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  /** The beans of concurrent cycles are left out, since those stop no thread. */
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  private final Map<Long, Boolean> isRequestThreadById = new HashMap<>();
  private Map<Long, Long> cpuNanosById = new HashMap<>();

  private StallProbe() {}

  /** Runs the probe for the next 30 seconds. */
  public static synchronized void extendLease() {
    leaseEndNanos = System.nanoTime() + LEASE_NANOS;
    if (!isRunning) {
      isRunning = true;
      Thread.ofPlatform().name("stall-probe").daemon().start(() -> new StallProbe().runProbe());
    }
  }

  private static synchronized boolean checkLease() {
    isRunning = System.nanoTime() - leaseEndNanos < 0;
    return isRunning;
  }

  /** Returns why the probe woke {@code delayNanos} late between two samples. */
  static Kind classifyDelay(long delayNanos, Counters before, Counters after) {
    if (after.collector - before.collector >= delayNanos / 2) {
      return Kind.COLLECTOR;
    }
    long waitNanos = after.runDelay - before.runDelay + after.steal - before.steal;
    return waitNanos >= delayNanos / 2 ? Kind.DESCHEDULED : Kind.SAFEPOINT;
  }

  private void runProbe() {
    ThreadPriorities.markInteractive();
    Counters before = readCounters();
    long windowStartNanos = System.nanoTime();
    while (checkLease()) {
      long nowNanos = System.nanoTime();
      long delayNanos = 0;
      while (delayNanos < MIN_DELAY_NANOS && nowNanos - windowStartNanos < WINDOW_NANOS) {
        long dueNanos = nowNanos + TICK_NANOS;
        LockSupport.parkNanos(TICK_NANOS);
        nowNanos = System.nanoTime();
        delayNanos = nowNanos - dueNanos;
      }
      Counters after = readCounters();
      if (delayNanos >= MIN_DELAY_NANOS) {
        // On average the stall began in the middle of the sleep.
        StallLog.PROCESS.recordStall(
            classifyDelay(delayNanos, before, after), "", delayNanos + TICK_NANOS / 2);
      }
      recordHostLoad(nowNanos - windowStartNanos, before, after);
      recordBusyThreads(nowNanos - windowStartNanos);
      before = after;
      windowStartNanos = nowNanos;
    }
  }

  private static void recordHostLoad(long windowNanos, Counters before, Counters after) {
    if (after.steal - before.steal > NANOS_PER_JIFFY) {
      StallLog.PROCESS.recordStall(Kind.STEAL, "", windowNanos);
    }
    if (after.pressure - before.pressure > windowNanos / 3) {
      StallLog.PROCESS.recordStall(Kind.CPU_PRESSURE, "", windowNanos);
    }
  }

  private void recordBusyThreads(long windowNanos) {
    Thread[] all = new Thread[2 * threads.getThreadCount()];
    Map<Long, Long> latest = new HashMap<>();
    for (Thread thread : Arrays.copyOf(all, Thread.enumerate(all))) {
      if (isRequestThreadById.computeIfAbsent(
          thread.threadId(), _ -> REQUEST_THREAD.matcher(thread.getName()).matches())) {
        long cpuNanos = threads.getThreadCpuTime(thread.threadId());
        latest.put(thread.threadId(), cpuNanos);
        if (cpuNanos - cpuNanosById.getOrDefault(thread.threadId(), cpuNanos)
            > windowNanos * 3 / 4) {
          StallLog.PROCESS.recordStall(Kind.BUSY_THREAD, thread.getName(), windowNanos);
        }
      }
    }
    cpuNanosById = latest;
    if (isRequestThreadById.size() > all.length) {
      isRequestThreadById.clear();
    }
  }

  private Counters readCounters() {
    return new Counters(
        1_000_000 * collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum(),
        readCounter("/proc/thread-self/schedstat", RUN_DELAY),
        NANOS_PER_JIFFY * readCounter("/proc/stat", STEAL),
        1000 * readCounter("/proc/pressure/cpu", PRESSURE));
  }

  private static long readCounter(String path, Pattern pattern) {
    try {
      Matcher matcher = pattern.matcher(Files.readString(Path.of(path)));
      return matcher.lookingAt() ? Long.parseLong(matcher.group(1)) : 0;
    } catch (IOException unsupported) {
      return 0;
    }
  }
}
