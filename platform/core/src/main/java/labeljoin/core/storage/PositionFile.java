package labeljoin.core.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A small value that only rises, and is saved often. It alternates between two slots of one file,
 * which costs one sync and leaves the other slot intact if the write is torn. A slot is a 4-byte
 * length and an {@link Envelope}. Calls block on the disk. Not thread-safe.
 */
public final class PositionFile<T> {
  private static final int SLOT_BYTES = 4096;

  private final Disk disk;
  private final String path;
  private final Envelope envelope;
  private @Nullable T saved;
  private int nextSlot;

  /**
   * Reads the file. A slot that is absent, unwritten or damaged is ignored; an I/O error is thrown.
   */
  public PositionFile(
      Disk disk, String path, Envelope envelope, Class<T> type, Comparator<T> order) {
    this.disk = disk;
    this.path = path;
    this.envelope = envelope;
    for (int slot = 0; slot < 2; slot++) {
      T stored = readSlot(slot, type);
      if (stored != null && (saved == null || order.compare(stored, saved) > 0)) {
        saved = stored;
        nextSlot = 1 - slot;
      }
    }
  }

  /** Replaces the file by one without a position. */
  public static void clearFile(Disk disk, String path) {
    disk.writeAtomically(path, new byte[2 * SLOT_BYTES]);
  }

  /** Returns the highest saved position, or null if there is none. */
  public @Nullable T getSaved() {
    return saved;
  }

  /**
   * Makes {@code position} durable. It must not be below {@link #getSaved}.
   *
   * @throws UncheckedIOException if the disk fails or is full
   */
  public void save(T position) {
    if (position.equals(saved)) {
      return;
    }
    try (DiskFile file = openOrCreateFile()) {
      writeNextSlot(file, position);
    }
  }

  private DiskFile openOrCreateFile() {
    if (!disk.exists(path)) {
      clearFile(disk, path);
    }
    return disk.open(path);
  }

  private void writeNextSlot(DiskFile file, T position) {
    byte[] content = envelope.encode(position);
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + content.length);
    file.write((long) nextSlot * SLOT_BYTES, bytes.putInt(content.length).put(content).flip());
    file.sync();
    saved = position;
    nextSlot = 1 - nextSlot;
  }

  private @Nullable T readSlot(int slot, Class<T> type) {
    if (!disk.exists(path)) {
      return null;
    }
    try (DiskFile file = disk.open(path)) {
      ByteBuffer bytes = ByteBuffer.wrap(new byte[SLOT_BYTES]);
      file.read((long) slot * SLOT_BYTES, bytes);
      int length = bytes.clear().getInt();
      if (length <= 0 || length > bytes.remaining()) {
        return null;
      }
      byte[] content = new byte[length];
      bytes.get(content);
      return envelope.decode(content, type);
    } catch (CorruptDataException e) {
      return null;
    } catch (UncheckedIOException e) {
      if (Disk.isEndOfFile(e)) {
        return null;
      }
      throw e;
    }
  }
}
