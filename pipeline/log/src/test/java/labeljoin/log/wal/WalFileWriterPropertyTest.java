package labeljoin.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import labeljoin.testkit.SimulatedDisk;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Loses the power during every fsync. Unlike on {@link SimulatedDisk}, a block that is being
 * written may then lose the bytes that the write did not change.
 */
class WalFileWriterPropertyTest {
  private static final int BLOCK_BYTES = 512;
  private static final int CAPACITY = 24 * BLOCK_BYTES;
  private static final WalFileId FILE = new WalFileId(1, 77);
  private static final String STREAM_ID = StreamIds.createId("n1", StreamKind.PREDICTIONS, 1, 2, 3);

  private static final class Run {
    private final SplittableRandom random;
    private final double errorProbability;
    private final Disk disk = SimulatedDisk.createStandalone();
    private final WalFileWriter writer;
    private final TreeSet<Integer> dirtyBlocks = new TreeSet<>();
    private final List<ChunkLocation> confirmed = new ArrayList<>();
    private byte[] cached = new byte[CAPACITY];
    private byte[] durable = new byte[CAPACITY];
    private long nextOffset;
    private long length;

    Run(long seed, double errorProbability) {
      this.random = new SplittableRandom(seed);
      this.errorProbability = errorProbability;
      Object handle =
          Proxy.newProxyInstance(
              DiskFile.class.getClassLoader(),
              new Class<?>[] {DiskFile.class},
              (_, method, arguments) -> {
                switch (method.getName()) {
                  case "write" ->
                      writeBytes(Math.toIntExact((long) arguments[0]), (ByteBuffer) arguments[1]);
                  case "sync" -> syncFile();
                  default -> throw new UnsupportedOperationException(method.getName());
                }
                return null;
              });
      writer = new WalFileWriter((DiskFile) handle, FILE, CAPACITY, BLOCK_BYTES);
    }

    void writeCommit(int dataBytes) {
      byte[] data = new byte[dataBytes];
      random.nextBytes(data);
      Chunk chunk = new Chunk(STREAM_ID, 0, nextOffset, true, data);
      nextOffset += dataBytes;
      try {
        WalFileWriter.Commit commit = writer.writeCommit(List.of(chunk), new ByteWriter(0));
        confirmed.addAll(commit.locations());
        length = commit.endPosition();
      } catch (ServiceException writeFailure) {
        assertThat(errorProbability).isPositive();
      }
      checkRecovery();
    }

    private void writeBytes(int position, ByteBuffer source) {
      boolean fails = random.nextDouble() < errorProbability;
      int byteCount = fails ? random.nextInt(source.remaining() + 1) : source.remaining();
      cached = Arrays.copyOf(cached, Math.max(cached.length, position + byteCount));
      source.get(cached, position, byteCount);
      for (int index = position; index < position + byteCount; index++) {
        dirtyBlocks.add(index / BLOCK_BYTES);
      }
      if (fails) {
        throw new UncheckedIOException(new IOException("Input/output error"));
      }
    }

    private void syncFile() {
      for (int count = 0; count < 4; count++) {
        checkRecovery();
      }
      durable = cached.clone();
      dirtyBlocks.clear();
    }

    /** Each dirty block keeps its old content, gets the new one, or is destroyed. */
    private void checkRecovery() {
      byte[] content = Arrays.copyOf(durable, cached.length);
      for (int block : dirtyBlocks) {
        int start = block * BLOCK_BYTES;
        int end = Math.min(start + BLOCK_BYTES, content.length);
        switch (random.nextInt(3)) {
          case 0 -> System.arraycopy(cached, start, content, start, end - start);
          case 1 -> Arrays.fill(content, start, end, (byte) random.nextInt());
          default -> {}
        }
      }
      disk.writeAtomically(FILE.getPath(), content);
      WalScanner.Result scan =
          WalScanner.recoverFile(disk, new WalFile.Summary(FILE, length, 0), BLOCK_BYTES, false);
      assertThat(scan.damagedBytes()).isZero();
      assertThat(scan.chunks().stream().limit(confirmed.size()))
          .containsExactlyElementsOf(confirmed);
    }
  }

  @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
  void aTornWriteDamagesNoConfirmedCommit(@ForAll long seed, @ForAll boolean hasWriteErrors) {
    Run run = new Run(seed, hasWriteErrors ? 0.2 : 0);
    while (run.length < CAPACITY + BLOCK_BYTES) {
      run.writeCommit(run.random.nextInt(1, 2 << run.random.nextInt(11)));
    }
  }

  @Example
  void smallCommitsShareTheirBlocks() {
    Run run = new Run(1, 0);
    for (int count = 0; count < 40; count++) {
      run.writeCommit(20);
    }

    assertThat(run.length).isLessThan(40 * BLOCK_BYTES / 4);
  }
}
