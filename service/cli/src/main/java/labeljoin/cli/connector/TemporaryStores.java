package labeljoin.cli.connector;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.core.storage.KeyValueStore;
import labeljoin.server.runtime.FileDisk;

/** Stores in temporary directories, which closing deletes. */
public final class TemporaryStores implements AutoCloseable {
  private static final long MEMORY_BYTES = 32 << 20;

  private final List<Path> directories = new ArrayList<>();
  private final List<KeyValueStore> stores = new ArrayList<>();

  public synchronized KeyValueStore openStore(String name) {
    try {
      directories.add(Files.createTempDirectory("labeljoin-" + name + "-"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    stores.add(
        new FileDisk(directories.getLast(), _ -> {})
            .openStore(name, new KeyValueStore.Settings(MEMORY_BYTES)));
    return stores.getLast();
  }

  @Override
  public void close() throws IOException {
    stores.forEach(KeyValueStore::close);
    for (Path directory : directories) {
      LocalCluster.deleteRecursively(directory);
    }
  }
}
