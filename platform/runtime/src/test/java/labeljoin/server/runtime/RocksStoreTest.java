package labeljoin.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import labeljoin.core.storage.KeyValueStore;
import labeljoin.core.storage.KeyValueStore.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
  private static final byte[] LOW_KEY = {1};
  private static final byte[] HIGH_KEY = {-2};

  @TempDir private Path directory;

  @Test
  void keepsItsEntriesInUnsignedOrderUntilTheyAreDeleted() {
    writeEntries();
    try (KeyValueStore store = openStore()) {
      assertThat(store.listEntries(new byte[0], 5))
          .extracting(Entry::key)
          .containsExactly(LOW_KEY, HIGH_KEY);
      assertThat(store.listEntries(new byte[] {2}, 5)).hasSize(1);
      store.write(List.of(new Entry(LOW_KEY, null)));
      assertThat(store.get(LOW_KEY)).isNull();
      assertThat(store.get(HIGH_KEY)).containsExactly(8);
      store.clear();
      assertThat(store.listEntries(new byte[0], 5)).isEmpty();
    }
  }

  @Test
  void aDamagedStoreFailsOnceAndIsThenEmpty() throws IOException {
    writeEntries();
    try (Stream<Path> files = Files.list(directory)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow();
      byte[] content = Files.readAllBytes(table);
      content[3] ^= 1;
      Files.write(table, content);
    }

    assertThatThrownBy(
            () -> {
              try (KeyValueStore store = openStore()) {
                store.get(LOW_KEY);
              }
            })
        .isInstanceOf(UncheckedIOException.class);
    try (KeyValueStore store = openStore()) {
      assertThat(store.listEntries(new byte[0], 5)).isEmpty();
    }
  }

  @Test
  void aClosedStoreRefusesCalls() {
    KeyValueStore store = openStore();
    store.close();
    store.close();

    assertThatThrownBy(() -> store.get(LOW_KEY)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  @Timeout(120)
  void aShorterMaxFileAgeAppliesToAnOpenStore() throws Exception {
    writeEntries();
    Path table;
    try (Stream<Path> files = Files.list(directory)) {
      table = files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow();
    }
    var maxFileAge = new AtomicReference<>(Duration.ofDays(1));
    try (KeyValueStore store =
        new RocksStore(directory, new KeyValueStore.Settings(1 << 20, maxFileAge::get))) {
      // RocksDB looks for old files when its options or files change, so the table must be old now.
      Instant dueTime = Files.getLastModifiedTime(table).toInstant().plusSeconds(3);
      while (Instant.now().isBefore(dueTime)) {
        Thread.sleep(50);
      }
      assertThat(table).exists();

      maxFileAge.set(Duration.ofSeconds(1));
      store.startSync();

      while (Files.exists(table)) {
        Thread.sleep(50);
      }
      assertThat(store.get(HIGH_KEY)).containsExactly(8);
    }
  }

  private void writeEntries() {
    try (KeyValueStore store = openStore()) {
      store.write(List.of(new Entry(HIGH_KEY, new byte[] {8}), new Entry(LOW_KEY, new byte[] {7})));
    }
  }

  private KeyValueStore openStore() {
    return new RocksStore(directory, new KeyValueStore.Settings(1 << 20));
  }
}
