package labeljoin.cli.connector;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.core.runtime.Disk;
import labeljoin.server.runtime.FileDisk;

/** Disks in temporary directories, which closing deletes. */
public final class TemporaryDisks implements AutoCloseable {
  private final List<Path> directories = new ArrayList<>();

  public synchronized Disk createDisk(String name) {
    try {
      directories.add(Files.createTempDirectory("labeljoin-" + name + "-"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new FileDisk(directories.getLast(), _ -> {});
  }

  @Override
  public void close() throws IOException {
    for (Path directory : directories) {
      LocalCluster.deleteRecursively(directory);
    }
  }
}
