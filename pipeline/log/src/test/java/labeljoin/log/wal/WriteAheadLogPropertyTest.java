package labeljoin.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the files with the appended chunks, after each of several power losses. */
class WriteAheadLogPropertyTest {
  private static final class Run {
    private final Simulator simulator;
    private final SimulatedMachine machine;
    private final SplittableRandom random;
    private final Map<String, ByteBuffer> appended = new HashMap<>();
    private final Map<String, ByteBuffer> confirmed = new HashMap<>();
    private WalDirectory.Listing savedListing = WalDirectory.Listing.EMPTY;
    private WalDirectory directory;
    private long nextOffset;

    Run(long seed) {
      simulator = new Simulator(seed, TestClusters.createSpec(3));
      machine = simulator.getMachine("n1");
      random = simulator.getRandom().split();
    }

    void appendUntilPowerLoss() {
      SimulatedProcess process = machine.start();
      LogLimits limits = process.getLimits().log();
      EventLoop loop = process.createLoop("log");
      directory =
          new WalDirectory(
              process,
              process.getCluster()::config,
              limits,
              loop,
              process.createLoop("allocation"),
              savedListing,
              onSaved -> {
                savedListing = directory.getListing();
                loop.execute(onSaved);
              });
      WriteAheadLog log = new WriteAheadLog(process, limits, loop, directory, (_, _) -> {});
      machine.losePowerAfterDiskOperations(random.nextInt(150));
      machine.getDisk().setErrorProbability(random.nextBoolean() ? 0 : 0.1);
      loop.execute(log::start);
      loop.repeatMillis(LogLimits.TICK_MILLIS, log::runPeriodicTasks);
      loop.repeatMillis(1, () -> appendChunks(log));
      simulator.waitUntil("the power is lost", () -> !process.isAlive(), 60_000);
      machine.getDisk().setErrorProbability(0);
    }

    private void appendChunks(WriteAheadLog log) {
      StreamKind kind = random.nextInt(3) == 0 ? StreamKind.LABELS : StreamKind.PREDICTIONS;
      String streamId = StreamIds.createId("n" + random.nextInt(3), kind, 1, 2, 3);
      List<Chunk> chunks = new ArrayList<>();
      List<byte[]> arrays = new ArrayList<>();
      Map<String, ByteBuffer> contents = new HashMap<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        byte[] data = new byte[random.nextInt(1, 2 << random.nextInt(11))];
        random.nextBytes(data);
        chunks.add(new Chunk(streamId, 0, nextOffset, count == 1, data));
        contents.put(streamId + "@" + nextOffset, ByteBuffer.wrap(data.clone()));
        arrays.add(data);
        nextOffset += data.length;
      }
      appended.putAll(contents);
      // The network reuses the buffers of an append once that has completed.
      log.append(chunks, kind.isBulk())
          .whenComplete((_, _) -> arrays.forEach(array -> Arrays.fill(array, (byte) 0)))
          .thenRun(() -> confirmed.putAll(contents));
    }

    Map<String, ByteBuffer> readFiles() throws WalReader.UnreadableSpanException {
      SimulatedProcess process = machine.start();
      Disk disk = process.getDisk();
      WalReader reader = new WalReader(disk);
      Map<String, ByteBuffer> contents = new HashMap<>();
      for (WalFile.Summary file : savedListing.files()) {
        WalScanner.Result scan =
            WalScanner.recoverFile(disk, file, process.getLimits().log().blockBytes(), false);
        assertThat(scan.damagedBytes()).as("a torn commit is no damage").isZero();
        for (ChunkLocation location : scan.chunks()) {
          var span =
              new WalReader.Span(
                  file.id(),
                  location.startPosition(),
                  location.endPosition(),
                  location.endOffset());
          Chunk chunk =
              reader
                  .readChunks(
                      location.streamId(),
                      location.startOffset(),
                      location.endOffset(),
                      List.of(span))
                  .getFirst();
          assertThat(
                  contents.put(
                      chunk.streamId() + "@" + chunk.startOffset(),
                      ByteBuffer.wrap(chunk.data().toByteArray())))
              .isNull();
        }
      }
      machine.kill();
      return contents;
    }
  }

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void keepsEveryConfirmedChunkAndInventsNone(@ForAll long seed) throws Exception {
    Run run = new Run(seed);
    for (int restart = 0; restart < 6; restart++) {
      run.appendUntilPowerLoss();
      Map<String, ByteBuffer> stored = run.readFiles();
      run.confirmed.forEach(
          (key, content) -> assertThat(stored.get(key)).as(key).isEqualTo(content));
      stored.forEach(
          (key, content) -> assertThat(content).as(key).isEqualTo(run.appended.get(key)));
    }
    assertThat(run.confirmed).isNotEmpty();
  }
}
