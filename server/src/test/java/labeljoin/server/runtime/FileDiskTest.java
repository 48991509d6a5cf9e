package labeljoin.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import labeljoin.core.runtime.DiskFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private static final int FILE_BYTES = 3 * (int) SpaceReclaimer.STEP_BYTES;

  private final List<Runnable> reclaimTasks = new ArrayList<>();
  private final byte[] content = new byte[FILE_BYTES];
  private final Path root;

  FileDiskTest(@TempDir Path root) {
    this.root = root;
    new Random(1).nextBytes(content);
  }

  @Test
  void deletesTheNameAtOnceAndTruncatesInTheBackground() throws IOException { FileDisk disk = createDiskWithFile(reclaimTasks::add);
SpaceReclaimer reclaimer = new SpaceReclaimer(reclaimTasks::add, () -> Long.MAX_VALUE);
    try (FileChannel observer = FileChannel.open(root.resolve("file"))) {
      reclaimer.deleteFile(root.resolve("file"), () -> {}); assertThat(disk.list("")).isEmpty();
      assertThat(observer.size()).isEqualTo(FILE_BYTES);

      reclaimTasks.forEach(Runnable::run);
      assertThat(observer.size()).isZero();
    }
  }

  @Test
  void keepsAnOpenFileReadableAfterARenameAndADeletion() {
    FileDisk disk = createDiskWithFile(Runnable::run);
    try (DiskFile reader = disk.open("file")) {
      DiskFile closedTwice = disk.open("file");
      closedTwice.close();
      closedTwice.close();
      disk.rename("file", "renamed");
      disk.delete("renamed");

      byte[] actual = new byte[FILE_BYTES];
      reader.read(0, ByteBuffer.wrap(actual));
      assertThat(actual).isEqualTo(content);
    }
  }

  @Test
  void keepsTheContentOfAnotherHardLink() throws IOException {
    FileDisk disk = createDiskWithFile(Runnable::run);
    Files.createLink(root.resolve("backup"), root.resolve("file"));
    disk.delete("file");

    assertThat(disk.readAll("backup")).isEqualTo(content);
  }

  @Test
  void deletesWhileTheQueueIsFull() {
    FileDisk disk =
        createDiskWithFile(
            _ -> {
              throw new RejectedExecutionException();
            });
    disk.delete("file");

    assertThat(disk.exists("file")).isFalse();
  }

  private FileDisk createDiskWithFile(Executor reclaimExecutor) {
    FileDisk disk = new FileDisk(root, _ -> {}, reclaimExecutor);
    try (DiskFile file = disk.create("file")) {
      file.write(0, ByteBuffer.wrap(content));
    }
    return disk;
  }
}
