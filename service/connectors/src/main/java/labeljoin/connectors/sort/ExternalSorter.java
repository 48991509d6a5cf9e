package labeljoin.connectors.sort;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import labeljoin.connectors.table.TemporaryFiles;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * A merge sort of entries by their keys' bytes, in a temporary file. Each writing thread sorts its
 * own runs. The first byte of a key names its partition, and each partition is merged by itself, so
 * keys that start with a hash are read in parallel too. Thread-safe.
 */
public final class ExternalSorter implements AutoCloseable {
  public static final int PARTITION_COUNT = 256;

  /** A key, and its value. */
  public record Entry(byte[] key, byte[] value) {}

  /** Takes a key of at least one byte and a value, and copies both. */
  public interface Writer extends BiConsumer<ByteWriter, ByteWriter> {}

  /** Partition {@code p} is the file's range from {@code bounds[p]} to the next bound. */
  private record Run(long offset, int[] bounds) {}

  private final FileChannel file = TemporaryFiles.openFile("sort");
  private final int bufferBytes;
  private final Semaphore bufferPermits;
  private final ConcurrentLinkedDeque<RunBuffer> idleBuffers = new ConcurrentLinkedDeque<>();
  private final List<Run> runs = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong fileSize = new AtomicLong();

  /** Each of up to {@code writerCount} writers, and each reader, uses about {@code bufferBytes}. */
  public ExternalSorter(int writerCount, int bufferBytes) {
    this.bufferBytes = bufferBytes;
    bufferPermits = new Semaphore(writerCount);
  }

  /** Appends bytes whose unsigned order is that of {@code value}, and returns {@code key}. */
  public static ByteWriter appendLong(ByteWriter key, long value) {
    key.writeLong(Long.reverseBytes(value ^ Long.MIN_VALUE));
    return key;
  }

  /** Returns the value that {@link #appendLong} wrote at {@code offset}. */
  public static long readLong(byte[] key, int offset) {
    return Long.reverseBytes(ByteReader.getLong(key, offset)) ^ Long.MIN_VALUE;
  }

  /** Lets {@code producer} add entries. It blocks while all writers are in use. */
  public void putEntries(Consumer<Writer> producer) {
    bufferPermits.acquireUninterruptibly();
    RunBuffer idle = idleBuffers.poll();
    RunBuffer buffer = idle == null ? new RunBuffer(bufferBytes) : idle;
    try {
      producer.accept(
          (key, value) -> {
            if (!buffer.hasRoom(key, value)) {
              writeRun(buffer);
            }
            buffer.addEntry(key, value);
          });
    } finally {
      idleBuffers.push(buffer);
      bufferPermits.release();
    }
  }

  /** Makes the entries of every finished {@link #putEntries} readable, and frees their buffers. */
  public void flushEntries() {
    List<RunBuffer> buffers = new ArrayList<>();
    for (RunBuffer buffer; (buffer = idleBuffers.poll()) != null; ) {
      buffers.add(buffer);
    }
    buffers.parallelStream().forEach(this::writeRun);
  }

  /** Returns the size of a partition's flushed entries. */
  public long getByteCount(int partition) {
    return List.copyOf(runs).stream()
        .mapToLong(run -> run.bounds[partition + 1] - run.bounds[partition])
        .sum();
  }

  /** Returns the flushed entries of a partition in key order, those of equal keys in any. */
  public Stream<Entry> readPartition(int partition) {
    List<Run> holders =
        List.copyOf(runs).stream()
            .filter(run -> run.bounds[partition + 1] > run.bounds[partition])
            .toList();
    return RunCursor.mergeRuns(
        holders.stream()
            .map(
                run ->
                    new RunCursor(
                        file,
                        run.offset + run.bounds[partition],
                        run.offset + run.bounds[partition + 1],
                        bufferBytes / holders.size()))
            .toList());
  }

  @Override
  public void close() {
    idleBuffers.clear();
    try {
      file.close();
    } catch (IOException e) {
      throw TemporaryFiles.describeFailure(e);
    }
  }

  private void writeRun(RunBuffer buffer) {
    long offset = fileSize.getAndAdd(buffer.getByteCount());
    runs.add(
        new Run(offset, buffer.drainSorted((bytes, start) -> writeBytes(bytes, offset + start))));
  }

  private void writeBytes(ByteBuffer bytes, long offset) {
    try {
      while (bytes.hasRemaining()) {
        file.write(bytes, offset + bytes.position());
      }
    } catch (IOException e) {
      throw TemporaryFiles.describeFailure(e);
    }
  }
}
