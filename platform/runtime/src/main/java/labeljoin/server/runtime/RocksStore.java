package labeljoin.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A {@link KeyValueStore} on RocksDB. It has no write-ahead log: with one column family, the
 * flushed tables are always a prefix of the writes.
 */
final class RocksStore implements KeyValueStore {
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final String DAMAGE_MARKER = "damaged";

  /** In the order of their creation. A call on a closed one would crash the process. */
  private final List<AbstractNativeReference> resources = new ArrayList<>();

  private final Path damageMarker;
  private final RocksDB database;
  private final WriteOptions writeOptions;
  private final FlushOptions flushOptions;
  private final Supplier<Duration> maxFileAge;
  private long maxFileAgeSeconds;

  RocksStore(Path directory, Settings settings) {
    long memoryBytes = settings.memoryBytes();
    maxFileAge = settings.maxFileAge();
    maxFileAgeSeconds = maxFileAge.get().toSeconds();
    damageMarker = directory.resolve(DAMAGE_MARKER);
    try {
      Files.createDirectories(directory);
      // By default, each process that is killed would leave a copy in the temporary directory.
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
      Options options =
          register(new Options())
              .setCreateIfMissing(true)
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setKeepLogFileNum(2)
              .setCompressionType(CompressionType.LZ4_COMPRESSION)
              .setWriteBufferSize(memoryBytes / 4)
              .setPeriodicCompactionSeconds(maxFileAgeSeconds)
              .setTtl(maxFileAgeSeconds)
              .setTableFormatConfig(
                  new BlockBasedTableConfig()
                      .setBlockCache(register(new LRUCache(memoryBytes / 2)))
                      // Otherwise the indexes and filters would grow in memory with the keys.
                      .setCacheIndexAndFilterBlocks(true)
                      .setIndexType(IndexType.kTwoLevelIndexSearch)
                      .setPartitionFilters(true)
                      .setFilterPolicy(register(new BloomFilter(FILTER_BITS_PER_KEY))));
      writeOptions = register(new WriteOptions()).setDisableWAL(true);
      flushOptions = register(new FlushOptions()).setWaitForFlush(false).setAllowWriteStall(true);
      if (Files.exists(damageMarker)) {
        RocksDB.destroyDB(directory.toString(), options);
        Files.delete(damageMarker);
      }
      database = register(RocksDB.open(options, directory.toString()));
    } catch (IOException | RocksDBException e) {
      close();
      throw handleFailure(e);
    }
  }

  /** Deletes a closed store. The rest of an interrupted deletion counts as damaged. */
  static void deleteFiles(Path directory) {
    try (Stream<Path> files = Files.list(directory)) {
      Path marker = Files.write(directory.resolve(DAMAGE_MARKER), new byte[0]);
      for (Path file : files.filter(file -> !file.equals(marker)).toList()) {
        Files.delete(file);
      }
      Files.delete(marker);
      Files.delete(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only a full disk leaves the store in place: any other failure could repeat forever. */
  private UncheckedIOException handleFailure(Exception cause) {
    IOException failure =
        new IOException(damageMarker.getParent() + ": " + cause.getMessage(), cause);
    if (cause instanceof RocksDBException rocks
        && (rocks.getStatus() == null
            || rocks.getStatus().getSubCode() != Status.SubCode.NoSpace)) {
      try {
        Files.write(damageMarker, new byte[0]);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return new UncheckedIOException(failure);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return call(() -> database.get(key));
  }

  @Override
  public List<Entry> listEntries(byte[] fromKey, int maxCount) {
    List<Entry> entries = new ArrayList<>();
    run(
        () -> {
          try (RocksIterator iterator = database.newIterator()) {
            for (iterator.seek(fromKey);
                iterator.isValid() && entries.size() < maxCount;
                iterator.next()) {
              entries.add(new Entry(iterator.key(), iterator.value()));
            }
            iterator.status();
          }
        });
    return entries;
  }

  @Override
  public void write(List<Entry> entries) {
    run(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Entry entry : entries) {
              if (entry.value() == null) {
                batch.delete(entry.key());
              } else {
                batch.put(entry.key(), entry.value());
              }
            }
            database.write(writeOptions, batch);
          }
        });
  }

  @Override
  public void clear() {
    run(() -> database.deleteRange(writeOptions, new byte[0], new byte[] {-1}));
  }

  @Override
  public void startSync() {
    run(this::updateMaxFileAge);
    run(() -> database.flush(flushOptions));
  }

  private void updateMaxFileAge() throws RocksDBException {
    long seconds = maxFileAge.get().toSeconds();
    if (seconds != maxFileAgeSeconds) {
      database.setOptions(
          MutableColumnFamilyOptions.builder()
              .setPeriodicCompactionSeconds(seconds)
              .setTtl(seconds)
              .build());
      maxFileAgeSeconds = seconds;
    }
  }

  @Override
  public synchronized void close() {
    resources.reversed().forEach(AbstractNativeReference::close);
    resources.clear();
  }

  private <T extends AbstractNativeReference> T register(T resource) {
    resources.add(resource);
    return resource;
  }

  private void run(Action action) {
    call(
        () -> {
          action.run();
          return null;
        });
  }

  private synchronized byte @Nullable [] call(Read read) {
    if (resources.isEmpty()) {
      throw new IllegalStateException("the store is closed");
    }
    try {
      return read.run();
    } catch (RocksDBException e) {
      throw handleFailure(e);
    }
  }

  private interface Action {
    void run() throws RocksDBException;
  }

  private interface Read {
    byte @Nullable [] run() throws RocksDBException;
  }
}
