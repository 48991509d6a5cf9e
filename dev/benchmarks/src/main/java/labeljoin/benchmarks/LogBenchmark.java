package labeljoin.benchmarks;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.DefaultLayout;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.LogWriter;
import labeljoin.core.log.Segment;
import labeljoin.core.record.LogEntries;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.LogNode;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.StreamIds;
import labeljoin.server.peer.PeerNetwork;
import labeljoin.server.runtime.ProcessContext;
import labeljoin.server.runtime.PrometheusMetrics;
import labeljoin.server.runtime.RuntimeDirectory;
import labeljoin.testkit.FakeClusterState;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Measures the log alone: three nodes in this process, with real files, fsyncs and loopback
 * sockets.
 */
@Command(name = "log-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LogBenchmark implements Callable<Integer> {
  private record Node(NodeContext context, LogNode log) {}

  private static final int RECORD_BYTES = 270;
  private static final int WARMUP_SECONDS = 10;
  private static final long CUT_MILLIS = 250;
  private static final int RETAINED_CUT_COUNT = 4;

  @Parameters(description = "An empty directory for the nodes' data.")
  private Path dataDirectory = Path.of("");

  @Option(names = "--rate", description = "Records per second, over all nodes.")
  private int rate = 40_000;

  @Option(names = "--records-per-call")
  private int recordsPerCall = 1;

  @Option(names = "--seconds")
  private int seconds = 10;

  @Option(names = "--linger-micros")
  private long lingerMicros = LogLimits.Pacing.DEFAULT.lingerMicros();

  @Option(names = "--commit-micros")
  private long commitMicros = LogLimits.Pacing.DEFAULT.commitWaitMicros();

  @Option(names = "--base-port")
  private int basePort = 12_000;

  private final Map<String, Node> nodes = new TreeMap<>();
  private final Recorder latencyMicros = new Recorder(3);
  private final LongAdder failedCallCount = new LongAdder();
  private final LongAdder acknowledgedBytes = new LongAdder();
  private final LongAdder pendingCallCount = new LongAdder();
  private final Map<String, Long> coveredOffsets = new TreeMap<>();
  private final ArrayDeque<Map<String, Long>> recentCuts = new ArrayDeque<>();
  private long readBytes;
  private volatile boolean stopped;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LogBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    startNodes();
    waitUntilReplicasServe();
    Thread generator = Thread.ofPlatform().name("generator").daemon().start(this::generateLoad);
    runCuts(WARMUP_SECONDS);
    latencyMicros.reset();
    failedCallCount.reset();
    long startCpuNanos = readLogCpuNanos(generator);
    runCuts(seconds);
    long cpuNanos = readLogCpuNanos(generator) - startCpuNanos;
    Histogram latency = latencyMicros.getIntervalHistogram();
    stopped = true;
    generator.join();
    while (pendingCallCount.sum() > 0) {
      runCuts(1);
    }
    runCuts(1);
    System.out.printf(
        Locale.ROOT,
        "rate=%d linger_micros=%d commit_micros=%d cpu_micros_per_record=%.2f p50_ms=%.1f p99_ms=%.1f p999_ms=%.1f failed_calls=%d%n",
        latency.getTotalCount() * recordsPerCall / seconds,
        lingerMicros,
        commitMicros,
        cpuNanos / 1000.0 / (latency.getTotalCount() * recordsPerCall),
        latency.getValueAtPercentile(50) / 1000.0,
        latency.getValueAtPercentile(99) / 1000.0,
        latency.getValueAtPercentile(99.9) / 1000.0,
        failedCallCount.sum());
    if (readBytes < acknowledgedBytes.sum()) {
      throw new IllegalStateException(
          "read back " + readBytes + " of " + acknowledgedBytes + " acknowledged bytes");
    }
    return 0;
  }

  /**
   * Returns the CPU time of the process, less that of the generator, which mostly sleeps and wakes.
   */
  private static long readLogCpuNanos(Thread generator) {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - ManagementFactory.getThreadMXBean().getThreadCpuTime(generator.threadId());
  }

  private void startNodes() throws IOException {
    List<NodeSpec> specs =
        DefaultLayout.createNodes(3, _ -> "127.0.0.1", index -> basePort + 10 * index);
    String yaml =
        "{features: [{name: amount, type: float32}], label_sources: [{name: issuer, partitions: 1}], windows: [1d], retention: 2d, dedupe_window: 1h, training: {interval: 15m, completeness_threshold: 0.98}}";
    ClusterSpec cluster =
        new ClusterSpec(
            "benchmark", 1, System.currentTimeMillis(), ConfigParser.parse(yaml), specs);
    for (NodeSpec spec : specs) {
      Path directory = Files.createDirectory(dataDirectory.resolve(spec.id()));
      NodeContext context =
          new ProcessContext(
              cluster,
              spec,
              directory,
              directory,
              null,
              RuntimeDirectory.open(directory, spec.id()),
              new PeerNetwork(
                  cluster, spec, null, 2, new PrometheusMetrics(new PrometheusRegistry())),
              new PrometheusMetrics(new PrometheusRegistry()),
              true);
      nodes.put(
          spec.id(),
          new Node(
              context,
              LogNode.start(
                  context,
                  new FakeClusterState(),
                  new LogLimits.Pacing(lingerMicros, commitMicros))));
    }
  }

  /** An open loop: latency counts from each call's intended time. */
  private void generateLoad() {
    ByteWriter entries = new ByteWriter(recordsPerCall * RECORD_BYTES);
    entries.reserve(recordsPerCall * RECORD_BYTES);
    new Random().nextBytes(entries.getArray());
    IntStream.range(0, recordsPerCall)
        .forEach(
            index -> entries.setInt(index * RECORD_BYTES, RECORD_BYTES - LogEntries.HEADER_BYTES));
    List<LogWriter> writers = nodes.values().stream().map(node -> node.log().getWriter()).toList();
    long startNanos = System.nanoTime();
    for (long callIndex = 0; !stopped; callIndex++) {
      long intendedNanos = startNanos + (long) (callIndex * 1e9 * recordsPerCall / rate);
      while (System.nanoTime() < intendedNanos) {
        LockSupport.parkNanos(intendedNanos - System.nanoTime());
      }
      pendingCallCount.increment();
      writers
          .get((int) (callIndex % writers.size()))
          .appendPredictions(entries.toByteArray())
          .whenComplete((_, failure) -> recordCall(intendedNanos, failure == null));
    }
  }

  private void recordCall(long intendedNanos, boolean acknowledged) {
    pendingCallCount.decrement();
    if (acknowledged) {
      latencyMicros.recordValue((System.nanoTime() - intendedNanos) / 1000);
      acknowledgedBytes.add((long) recordsPerCall * RECORD_BYTES);
    } else {
      failedCallCount.increment();
    }
  }

  /** A replica serves only once it has opened its files. */
  private void waitUntilReplicasServe() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    NodeContext context = nodes.values().iterator().next().context();
    EventLoop loop = context.createLoop("start");
    LogProtocol.PollRequest request = new LogProtocol.PollRequest(List.of());
    while (true) {
      try {
        for (String nodeId : nodes.keySet()) {
          context.getNetwork().call(nodeId, LogProtocol.POLL, request, 5000, loop).join();
        }
        return;
      } catch (CompletionException notServing) {
        if (System.nanoTime() > deadlineNanos) {
          throw notServing;
        }
        Thread.sleep(50);
      }
    }
  }

  /**
   * Stands in for the collector and the join: polls, reads each stream once at its writer, and
   * truncates.
   */
  private void runCuts(int durationSeconds) throws InterruptedException {
    NodeContext context = nodes.values().iterator().next().context();
    EventLoop loop = context.createLoop("cuts");
    long endNanos = System.nanoTime() + durationSeconds * 1_000_000_000L;
    while (System.nanoTime() < endNanos) {
      recentCuts.add(Map.copyOf(coveredOffsets));
      Map<String, Long> truncated =
          recentCuts.size() > RETAINED_CUT_COUNT ? recentCuts.remove() : Map.of();
      Map<String, LogProtocol.StreamOffsets> offsets = new TreeMap<>();
      coveredOffsets.forEach(
          (streamId, covered) ->
              offsets.put(
                  streamId,
                  new LogProtocol.StreamOffsets(covered, truncated.getOrDefault(streamId, 0L))));
      LogProtocol.PollRequest request =
          new LogProtocol.PollRequest(List.of(new LogProtocol.GroupOffsets(0, offsets)));
      for (String nodeId : nodes.keySet()) {
        context
            .getNetwork()
            .call(nodeId, LogProtocol.POLL, request, 5000, loop)
            .join()
            .groups()
            .stream()
            .flatMap(group -> group.streams().stream())
            .filter(stream -> StreamIds.getNodeId(stream.streamId()).equals(nodeId))
            .forEach(stream -> readStream(nodes.get(nodeId), stream.streamId(), stream.length()));
      }
      TimeUnit.NANOSECONDS.sleep(Math.min(CUT_MILLIS * 1_000_000, endNanos - System.nanoTime()));
    }
  }

  private void readStream(Node node, String streamId, long length) {
    Segment segment = new Segment(streamId, 0, coveredOffsets.getOrDefault(streamId, 0L), length);
    for (long offset = segment.startOffset(); offset < length; ) {
      int byteCount = node.log().getReader().read(segment, offset, 1 << 20).join().length;
      readBytes += byteCount;
      offset += byteCount;
      coveredOffsets.put(streamId, offset);
    }
  }
}
