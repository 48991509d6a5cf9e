package labeljoin.testkit;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A file's content in the page cache and on the device. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;

  /** Without bytes, it truncates the file at {@code position}. */
  private record Mutation(int position, byte @Nullable [] bytes) {}

  private final ByteWriter cached = new ByteWriter(0);
  private final ByteWriter durable = new ByteWriter(0);
  private final List<Mutation> unsynced = new ArrayList<>();

  int getSize() {
    return cached.getSize();
  }

  void read(long position, ByteBuffer target) {
    if (position < 0 || position + target.remaining() > getSize()) {
      throw new UncheckedIOException(
          new EOFException(
              "cannot read " + target.remaining() + " bytes at " + position + " of " + getSize()));
    }
    target.put(cached.getArray(), (int) position, target.remaining());
  }

  void mutate(long position, byte[] bytes) {
    Mutation mutation = new Mutation(Math.toIntExact(position), bytes);
    apply(mutation, cached);
    unsynced.add(mutation);
  }

  void truncate(long size) {
    Mutation mutation = new Mutation(Math.toIntExact(size), null);
    apply(mutation, cached);
    unsynced.add(mutation);
  }

  void sync() {
    unsynced.forEach(mutation -> apply(mutation, durable));
    unsynced.clear();
  }

  /** Each unsynced mutation is lost, kept, or kept in some of its sectors. */
  void dropUnsyncedWrites(RandomGenerator random) {
    boolean dropsAll = random.nextBoolean();
    for (Mutation mutation : unsynced) {
      int writeOutcome = dropsAll ? 0 : random.nextInt(3);
      if (writeOutcome == 1) {
        apply(mutation, durable);
      } else if (writeOutcome == 2 && mutation.bytes != null) {
        tear(mutation.position, mutation.bytes, random);
      }
    }
    markClean();
    evictCache();
  }

  /** Forgets that the unsynced mutations are not on the device, as a failed writeback does. */
  void markClean() {
    unsynced.clear();
  }

  /** Call it only while nothing is unsynced. */
  void evictCache() {
    cached.truncate(0);
    cached.writeBytes(durable.toByteArray());
  }

  void flipBit(RandomGenerator random) {
    sync();
    evictCache();
    if (getSize() == 0) {
      return;
    }
    int offset = random.nextInt(getSize());
    cached.getArray()[offset] ^= (byte) (1 << random.nextInt(8));
    durable.getArray()[offset] = cached.getArray()[offset];
  }

  byte[] copyContent() {
    return cached.toByteArray();
  }

  private void tear(int position, byte[] bytes, RandomGenerator random) {
    for (int start = 0; start < bytes.length; ) {
      int end = Math.min(bytes.length, start + SECTOR_BYTES - (position + start) % SECTOR_BYTES);
      if (random.nextBoolean()) {
        apply(new Mutation(position + start, Arrays.copyOfRange(bytes, start, end)), durable);
      }
      start = end;
    }
  }

  private static void apply(Mutation mutation, ByteWriter content) {
    byte[] bytes = mutation.bytes;
    if (bytes == null) {
      content.truncate(Math.min(content.getSize(), mutation.position));
      return;
    }
    int end = mutation.position + bytes.length;
    if (end > content.getSize()) {
      int offset = content.reserve(end - content.getSize());
      Arrays.fill(content.getArray(), offset, end, (byte) 0);
    }
    System.arraycopy(bytes, 0, content.getArray(), mutation.position, bytes.length);
  }
}
