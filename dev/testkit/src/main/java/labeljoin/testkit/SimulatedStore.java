package labeljoin.testkit;

import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** A map in memory, which a sync writes to one file. So it shares the faults of its disk. */
public final class SimulatedStore implements KeyValueStore {
  private static final Envelope ENVELOPE = new Envelope("SIMS", 1);

  private record Content(List<Entry> entries) {}

  private final Disk disk;
  private final String path;
  private final TreeMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

  public SimulatedStore(Disk disk, String directory) {
    this.disk = disk;
    path = directory + "/content";
    if (disk.exists(path)) {
      try {
        write(ENVELOPE.decode(disk.readAll(path), Content.class).entries);
      } catch (CorruptDataException damaged) {
        disk.delete(path);
      }
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return values.get(key);
  }

  @Override
  public List<Entry> listEntries(byte[] fromKey, int maxCount) {
    return values.tailMap(fromKey).entrySet().stream()
        .limit(maxCount)
        .map(entry -> new Entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Override
  public void write(List<Entry> entries) {
    entries.forEach(entry -> values.compute(entry.key(), (_, _) -> entry.value()));
  }

  @Override
  public void clear() {
    values.clear();
  }

  @Override
  public void startSync() {
    disk.writeAtomically(
        path, ENVELOPE.encode(new Content(listEntries(new byte[0], Integer.MAX_VALUE))));
  }

  @Override
  public void close() {}
}
