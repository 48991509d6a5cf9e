package labeljoin.benchmarks;

import com.sun.management.ThreadMXBean;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import labeljoin.control.agent.PeerViewClient;
import labeljoin.core.cluster.StateKeys;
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
import labeljoin.server.process.ProcessContext;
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

  /**
   * The process's CPU time less the generators', and the allocation of the commit path's threads.
   */
  private record Usage(
      long cpuNanos, long peerCpuNanos, long commitCpuNanos, long allocatedBytes) {}

  private static final String GENERATOR_NAME = "generator";
  private static final int MAX_APPEND_BYTES = 64 << 10;
  private static final int MAX_SAMPLE_COUNT = 4;
  private static final long CUT_MILLIS = 250;
  private static final int RETAINED_CUT_COUNT = 4;

  @Parameters(description = "An empty directory for the nodes' data.")
  private Path dataDirectory = Path.of("");

  @Option(names = "--rate", description = "Records per second, over all nodes.")
  private int rate = 40_000;

  @Option(names = "--records-per-call")
  private int recordsPerCall = 1;

  @Option(names = "--record-bytes")
  private int recordBytes = 270;

  @Option(names = "--warmup-seconds")
  private int warmupSeconds = 10;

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
    List<Thread> generators = new ArrayList<>();
    for (Node node : nodes.values()) {
      int writerIndex = generators.size();
      generators.add(
          Thread.ofPlatform()
              .name(GENERATOR_NAME)
              .daemon()
              .start(() -> generateLoad(node.log().getWriter(), writerIndex)));
    }
    runCuts(warmupSeconds);
    latencyMicros.reset();
    failedCallCount.reset();
    Usage start = readUsage();
    runCuts(seconds);
    Usage end = readUsage();
    Histogram latency = latencyMicros.getIntervalHistogram();
    stopped = true;
    for (Thread generator : generators) {
      generator.join();
    }
    while (pendingCallCount.sum() > 0) {
      runCuts(1);
    }
    runCuts(1);
    double recordCount = (double) latency.getTotalCount() * recordsPerCall;
    System.out.printf(
        Locale.ROOT,
        "rate=%.0f linger_micros=%d commit_micros=%d cpu_micros_per_record=%.2f peer_scoring=%.2f log_commit=%.2f allocated_bytes_per_record=%.0f p50_ms=%.1f p99_ms=%.1f p999_ms=%.1f failed_calls=%d%n",
        recordCount / seconds,
        lingerMicros,
        commitMicros,
        (end.cpuNanos() - start.cpuNanos()) / 1000.0 / recordCount,
        (end.peerCpuNanos() - start.peerCpuNanos()) / 1000.0 / recordCount,
        (end.commitCpuNanos() - start.commitCpuNanos()) / 1000.0 / recordCount,
        (end.allocatedBytes() - start.allocatedBytes()) / recordCount,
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

  private static Usage readUsage() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return new Usage(
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
            - sumOverThreads(GENERATOR_NAME, threads::getThreadCpuTime),
        sumOverThreads("peer-scoring", threads::getThreadCpuTime),
        sumOverThreads("log-commit", threads::getThreadCpuTime),
        sumOverThreads("peer", threads::getThreadAllocatedBytes)
            + sumOverThreads("log-commit", threads::getThreadAllocatedBytes));
  }

  private static long sumOverThreads(String namePrefix, LongUnaryOperator readByThreadId) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(namePrefix))
        .mapToLong(thread -> readByThreadId.applyAsLong(thread.threadId()))
        .sum();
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
      FakeClusterState state = new FakeClusterState();
      state.setValue(StateKeys.SCHEMA, cluster.config().initialSchema());
      nodes.put(
          spec.id(),
          new Node(
              context,
              LogNode.start(
                  context,
                  state,
                  new PeerViewClient(context.getNetwork()),
                  new LogLimits.Pacing(lingerMicros, commitMicros))));
    }
  }

  /**
   * An open loop: latency counts from each call's intended time. As a scorer's threads do, it wakes
   * once per tick while the log has ticks, and appends the calls that have arrived together.
   */
  private void generateLoad(LogWriter writer, int writerIndex) {
    int callBytes = recordsPerCall * recordBytes;
    int maxCallCount = Math.max(1, MAX_APPEND_BYTES / callBytes);
    byte[] entries = new byte[maxCallCount * callBytes];
    new Random().nextBytes(entries);
    for (int offset = 0; offset < entries.length; offset += recordBytes) {
      ByteWriter.setInt(entries, offset, recordBytes - LogEntries.HEADER_BYTES);
    }
    LogWriter.Producer producer = writer.createProducer();
    long gapNanos = (long) (1e9 * recordsPerCall * nodes.size() / rate);
    long intendedNanos = System.nanoTime() + gapNanos * writerIndex / nodes.size();
    while (!stopped) {
      long tickNanos = writer.getTickMicros() * 1000;
      LockSupport.parkNanos(
          tickNanos == 0
              ? intendedNanos - System.nanoTime()
              : tickNanos - Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS) % tickNanos);
      for (long nowNanos = System.nanoTime(); intendedNanos <= nowNanos; ) {
        long firstNanos = intendedNanos;
        int callCount = (int) Math.min(maxCallCount, 1 + (nowNanos - firstNanos) / gapNanos);
        intendedNanos += callCount * gapNanos;
        pendingCallCount.increment();
        writer
            .appendPredictions(Arrays.copyOf(entries, callCount * callBytes), callCount)
            .whenComplete(
                (_, failure) -> recordCalls(firstNanos, gapNanos, callCount, failure == null));
      }
      producer.finishTick();
    }
  }

  private void recordCalls(long firstNanos, long gapNanos, int callCount, boolean acknowledged) {
    if (acknowledged) {
      long firstLatencyNanos = System.nanoTime() - firstNanos;
      // A sample, since this runs on the log's thread.
      for (int index = 0; index < Math.min(callCount, MAX_SAMPLE_COUNT); index++) {
        long offsetNanos = ThreadLocalRandom.current().nextInt(callCount) * gapNanos;
        latencyMicros.recordValueWithCount(
            (firstLatencyNanos - offsetNanos) / 1000,
            Math.ceilDiv(callCount - index, MAX_SAMPLE_COUNT));
      }
      acknowledgedBytes.add((long) callCount * recordsPerCall * recordBytes);
    } else {
      failedCallCount.add(callCount);
    }
    pendingCallCount.decrement();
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
