package labeljoin.workload.bench;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.load.BackgroundTasks;

/**
 * Sums the CPU time that a set of processes uses after the first sample. A process that appears
 * later, or whose counter falls, has restarted and counts from zero. Thread-safe.
 */
public final class CpuMeter {
  private final Supplier<Map<String, Double>> readCpuSeconds;
  private final Duration sampleInterval;
  private final Map<String, Double> lastValues = new HashMap<>();
  private Supplier<List<ProcessHandle>> listLocalProcesses = List::of;
  private ThreadTimes firstThreadTimes = new ThreadTimes(List.of());
  private double totalSeconds;

  /** {@code readCpuSeconds} returns the counter of each process that answers, by any stable key. */
  public CpuMeter(Supplier<Map<String, Double>> readCpuSeconds, Duration sampleInterval) {
    this.readCpuSeconds = readCpuSeconds;
    this.sampleInterval = sampleInterval;
  }

  /** Reads the processes of this machine that {@code listProcesses} returns. */
  public static CpuMeter ofProcesses(Supplier<List<ProcessHandle>> listProcesses) {
    CpuMeter meter =
        new CpuMeter(
            () -> {
              Map<String, Double> values = new HashMap<>();
              for (ProcessHandle process : listProcesses.get()) {
                process
                    .info()
                    .totalCpuDuration()
                    .ifPresent(
                        cpu -> values.put(Long.toString(process.pid()), cpu.toNanos() / 1e9));
              }
              return values;
            },
            Duration.ofMillis(250));
    meter.listLocalProcesses = listProcesses;
    return meter;
  }

  /** Reads {@code /metrics} of every node that the cluster's status lists. */
  public static CpuMeter ofMetrics(HttpCluster cluster) {
    return new CpuMeter(
        () -> cluster.readMetric("process_cpu_seconds_total"), Duration.ofSeconds(10));
  }

  /** Takes the first sample, and further ones until {@code tasks} is closed. */
  synchronized void start(BackgroundTasks tasks) {
    lastValues.putAll(readCpuSeconds.get());
    firstThreadTimes = new ThreadTimes(listLocalProcesses.get());
    tasks.repeat("cpu", sampleInterval, this::sample);
  }

  /** Returns the CPU seconds since {@link #start} by thread name, for processes of this machine. */
  synchronized Map<String, Double> sampleThreads() {
    return new ThreadTimes(listLocalProcesses.get()).computeSecondsSince(firstThreadTimes);
  }

  /** Returns the CPU seconds used since {@link #start}, or NaN if no process was ever read. */
  synchronized double sample() {
    readCpuSeconds
        .get()
        .forEach(
            (key, value) -> {
              Double previous = lastValues.put(key, value);
              totalSeconds += previous == null || value < previous ? value : value - previous;
            });
    return lastValues.isEmpty() ? Double.NaN : totalSeconds;
  }
}
