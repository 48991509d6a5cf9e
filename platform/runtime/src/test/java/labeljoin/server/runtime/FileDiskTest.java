package labeljoin.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private static final int FILE_BYTES = 3 * (int) SpaceReclaimer.STEP_BYTES;

  private final List<Runnable> expiryTasks = new ArrayList<>();
  private final byte[] content = new byte[FILE_BYTES];
  private final Path root;
  private final FileDisk disk;

  FileDiskTest(@TempDir Path root) {
    this.root = root;
    new Random(1).nextBytes(content);
    disk = new FileDisk(root, _ -> {}, expiryTasks::add);
    try (DiskFile file = disk.create("file")) {
      file.write(0, ByteBuffer.wrap(content));
    }
  }

  @Test
  void deletesTheNameAtOnceAndFreesTheBlocksLater() throws IOException {
    try (FileChannel observer = FileChannel.open(root.resolve("file"))) {
      disk.delete("file");
      assertThat(disk.list("")).isEmpty();
      assertThat(observer.size()).isEqualTo(FILE_BYTES);

      expiryTasks.forEach(Runnable::run);
      assertThat(observer.size()).isZero();
      assertThat(root).isEmptyDirectory();
    }
  }

  /** The reads are enough to start the mapping, and the evictions end it where they take effect. */
  @Test
  void randomReadsReturnTheContentWhetherItIsCachedOrNot() {
    Random random = new Random(1);
    try (DiskFile file = disk.openForRandomReads("file")) {
      for (int count = 0; count < 3000; count++) {
        if (count == 2000) {
          disk.syncAndEvict("file");
        }
        byte[] bytes = new byte[1 + random.nextInt(count % 50 == 0 ? 100_000 : 1000)];
        int position = random.nextInt(FILE_BYTES - bytes.length + 1);
        ByteBuffer target = ByteBuffer.wrap(bytes);
        file.prefetch(position, bytes.length);
        if (!file.tryRead(position, target)) {
          file.read(position, target);
        }
        assertThat(target.hasRemaining()).isFalse();
        assertThat(bytes).isEqualTo(Arrays.copyOfRange(content, position, position + bytes.length));
      }
      assertThatThrownBy(() -> file.tryRead(FILE_BYTES, ByteBuffer.allocate(1)))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void reusesADeletedFileOnceAndCutsItToSize() {
    disk.delete("file");
    disk.createForOverwrite("much-smaller", FILE_BYTES / 4).close();
    disk.createForOverwrite("other/directory", FILE_BYTES).close();
    disk.createForOverwrite("first", FILE_BYTES - 1).close();
    disk.createForOverwrite("second", FILE_BYTES).close();
    expiryTasks.forEach(Runnable::run);

    assertThat(disk.readAll("first")).isEqualTo(Arrays.copyOf(content, FILE_BYTES - 1));
    for (String path : List.of("much-smaller", "other/directory", "second")) {
      assertThat(disk.readAll(path)).isEmpty();
    }
  }

  @Test
  void keepsAnOpenFileReadableAfterARenameAndADeletion() {
    try (DiskFile reader = disk.open("file")) {
      DiskFile closedTwice = disk.open("file");
      closedTwice.close();
      closedTwice.close();
      disk.rename("file", "renamed");
      disk.delete("renamed");
      disk.createForOverwrite("new", FILE_BYTES - 1).close();
      expiryTasks.forEach(Runnable::run);

      byte[] actual = new byte[FILE_BYTES];
      reader.read(0, ByteBuffer.wrap(actual));
      assertThat(actual).isEqualTo(content);
    }
  }

  @Test
  void keepsTheContentOfAnotherHardLink() throws IOException {
    Files.createLink(root.resolve("backup"), root.resolve("file"));
    disk.delete("file");
    expiryTasks.forEach(Runnable::run);

    assertThat(disk.readAll("backup")).isEqualTo(content);
  }

  @Test
  void freesTheRecycledFilesOfAnEarlierProcess() {
    disk.delete("file");
    assertThat(root).isNotEmptyDirectory();

    assertThat(new FileDisk(root, _ -> {}, Runnable::run).list("")).isEmpty();
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void unlinksAtOnceOnANearlyFullDisk() throws IOException {
    new SpaceReclaimer(expiryTasks::add, () -> FILE_BYTES, new BulkIoScheduler())
        .deleteFile(root.resolve("file"), () -> {});

    assertThat(root).isEmptyDirectory();
  }

  /** A symbolic link to itself fails every call with ELOOP, in place of EIO. */
  @Test
  void doesNotTakeAFailedCallForAnAbsentFile(@TempDir Path root) throws IOException {
    Disk failingDisk = new FileDisk(root, _ -> {});
    Files.createSymbolicLink(root.resolve("log"), root.resolve("log"));

    assertThat(failingDisk.exists("absent/state")).isFalse();
    assertThatThrownBy(() -> failingDisk.exists("log/state"))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> failingDisk.list("log")).isInstanceOf(UncheckedIOException.class);
  }
}
