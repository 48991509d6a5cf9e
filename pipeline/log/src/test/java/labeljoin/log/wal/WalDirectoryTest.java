package labeljoin.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.EventLoop;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock is so fast that a file is replaced for its age every 500 ms. */
class WalDirectoryTest {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          "{clock: {origin: 2026-01-01T00:00:00Z, speed: 86400}, features: [{name: amount, type: float32}], label_sources: [{name: issuer, partitions: 1}], windows: [1d], retention: 20d, dedupe_window: 1h, training: {interval: 15m, completeness_threshold: 0.98}}");
  private static final String STREAM_ID = StreamIds.createId("n1", StreamKind.LABELS, 1, 2, 3);

  private final Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
  private final SimulatedProcess process = simulator.getMachine("n1").start();
  private final LogLimits limits = process.getLimits().log();
  private final EventLoop loop = process.createLoop("log");
  private final WalDirectory directory =
      new WalDirectory(
          process,
          () -> CONFIG,
          limits,
          loop,
          process.createLoop("allocation"),
          WalDirectory.Listing.EMPTY,
          loop::execute);
  private final WriteAheadLog log =
      new WriteAheadLog(process, limits, loop, directory, (_, _) -> {});

  @Test
  void anIdleLogCreatesNoFurtherFiles() {
    assertThat(runLog(0)).hasSize(2);
  }

  @Test
  void filesThatAreReplacedForTheirAgeStaySmall() {
    assertThat(runLog(10)).hasSizeGreaterThan(5).containsOnly(limits.minFileBytes());
  }

  @Test
  void filesThatAreFilledQuicklyGrow() {
    assertThat(runLog(2000)).endsWith(limits.maxFileBytes());
  }

  /** A filled file is recycled, and may then wait as the next one. */
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1, 1.5, 3, 7.5, 20})
  void anIdleLogKeepsNoTruncatedRecords(double fileCount) {
    assertThat(listFilesWithTruncatedRecords((long) (limits.minFileBytes() * fileCount))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void labelsAndRepairDataDoNotWaitForEachOthersBacklog(boolean hasRepairBacklog) {
    Chunk chunk = new Chunk(STREAM_ID, 0, 0, true, new byte[limits.chunkBytes()]);
    List<Chunk> backlog = Collections.nCopies(5, chunk);
    List<String> completed = new ArrayList<>();
    loop.execute(
        () -> {
          log.start();
          var _ =
              log.appendRepairData(hasRepairBacklog ? backlog : List.of(chunk))
                  .thenRun(() -> completed.add("repair"));
          var _ =
              log.append(hasRepairBacklog ? List.of(chunk) : backlog, true)
                  .thenRun(() -> completed.add("labels"));
        });

    simulator.runForMillis(1000);

    assertThat(completed).hasSize(2).startsWith(hasRepairBacklog ? "labels" : "repair");
  }

  /** Appends {@code byteCount} bytes that no index references, and idles for the retention. */
  private List<String> listFilesWithTruncatedRecords(long byteCount) {
    String marker = "CardFingerprint/";
    byte[] records =
        marker
            .repeat((int) limits.minFileBytes() / 8 / marker.length())
            .getBytes(StandardCharsets.ISO_8859_1);
    Chunk chunk = new Chunk(STREAM_ID, 0, 0, true, records);
    loop.execute(log::start);
    loop.repeatMillis(LogLimits.TICK_MILLIS, log::runPeriodicTasks);
    for (long appendedBytes = 0; appendedBytes < byteCount; appendedBytes += records.length) {
      loop.execute(() -> log.append(List.of(chunk), true));
      simulator.runForMillis(2);
    }
    simulator.runForMillis(200);
    loop.repeatMillis(LogLimits.TICK_MILLIS, () -> directory.releaseUnreferencedFiles(false));
    simulator.runForMillis(20_000);
    return simulator.getMachine("n1").getDisk().takeSnapshot().entrySet().stream()
        .filter(file -> new String(file.getValue(), StandardCharsets.ISO_8859_1).contains(marker))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Appends {@code chunkBytes} every 10 ms, and returns the sizes of the files. */
  private List<Long> runLog(int chunkBytes) {
    loop.execute(log::start);
    loop.repeatMillis(LogLimits.TICK_MILLIS, log::runPeriodicTasks);
    if (chunkBytes > 0) {
      Chunk chunk = new Chunk(STREAM_ID, 0, 0, true, new byte[chunkBytes]);
      loop.repeatMillis(10, () -> log.append(List.of(chunk), true));
    }
    simulator.runForMillis(5000);
    return directory.getListing().files().stream()
        .map(file -> (long) process.getDisk().readAll(file.id().getPath()).length)
        .toList();
  }
}
