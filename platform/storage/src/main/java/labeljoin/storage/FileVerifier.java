package labeljoin.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares files with their checksums, a megabyte per task, so that the loop stays responsive. Used
 * on one loop.
 */
final class FileVerifier {
  /** What a verification found. */
  enum Verdict {
    INTACT,
    ABSENT,
    /** Too short, or with a wrong checksum. */
    DAMAGED,
    /** A read failed, which says nothing about the content. The verifier tries again. */
    UNREADABLE
  }

  private static final long SCRUB_BYTES_PER_SECOND = 16L << 20;
  private static final int BYTES_PER_TASK = 1 << 20;

  /** What opening and seeking are charged, which limits the rate for small files. */
  private static final int MIN_CHARGED_BYTES = 256 << 10;

  private static final long FIRST_SCRUB_DELAY_MILLIS = 3000;
  private static final Logger LOGGER = LoggerFactory.getLogger(FileVerifier.class);

  private final NodeContext context;
  private final EventLoop loop;
  private final String directory;
  private final BiConsumer<FileRef, Verdict> onVerdict;
  private final UnaryOperator<FileRef> findCurrentVersion;
  private final Set<FileRef> retriedFiles = new HashSet<>();
  private final Set<FileRef> urgentFiles = new HashSet<>();
  private final ByteBuffer buffer;

  FileVerifier(
      NodeContext context,
      EventLoop loop,
      String directory,
      BiConsumer<FileRef, Verdict> onVerdict,
      UnaryOperator<FileRef> findCurrentVersion) {
    this.findCurrentVersion = findCurrentVersion;
    this.context = context;
    this.loop = loop;
    this.directory = directory;
    this.onVerdict = onVerdict;
    buffer = ByteBuffer.allocateDirect(context.getLimits().storage().verificationBytes());
  }

  /** Verifies {@code file} at full speed. */
  void verify(FileRef file) {
    if (urgentFiles.add(file)) {
      loop.execute(() -> startVerification(file, false, () -> urgentFiles.remove(file)));
    }
  }

  /**
   * Verifies the listed files for ever, throttled. Each pass begins at a random file, so restarts
   * starve none.
   */
  void startScrubbing(Supplier<List<FileRef>> listFiles) {
    schedulePass(FIRST_SCRUB_DELAY_MILLIS, listFiles, context.createRandom());
  }

  private void schedulePass(
      long delayMillis, Supplier<List<FileRef>> listFiles, RandomGenerator random) {
    loop.scheduleMillis(
        delayMillis,
        () -> {
          List<FileRef> files = new ArrayList<>(listFiles.get());
          Collections.rotate(files, random.nextInt(files.size() + 1));
          scrubNext(
              files.iterator(),
              () ->
                  schedulePass(
                      context.getLimits().storage().scrubPauseMillis(), listFiles, random));
        });
  }

  private void scrubNext(Iterator<FileRef> files, Runnable onDone) {
    if (files.hasNext()) {
      startVerification(
          findCurrentVersion.apply(files.next()), true, () -> scrubNext(files, onDone));
    } else {
      onDone.run();
    }
  }

  private void startVerification(FileRef file, boolean throttled, Runnable onDone) {
    String path = directory + "/" + file.name();
    DiskFile input;
    try {
      input = context.getDisk().exists(path) ? context.getDisk().open(path) : null;
    } catch (UncheckedIOException e) {
      // A lack of file descriptors would affect a copy from another node too.
      LOGGER.warn("cannot verify {}: {}", path, e.getMessage());
      scheduleRetry(file);
      loop.execute(onDone);
      return;
    }
    if (input == null) {
      onVerdict.accept(file, Verdict.ABSENT);
      loop.execute(onDone);
    } else {
      new Verification(file, input, throttled, onDone).readNext();
    }
  }

  private void scheduleRetry(FileRef file) {
    if (retriedFiles.add(file)) {
      loop.scheduleMillis(
          RetryPolicy.DISK.firstDelayMillis(),
          () -> {
            retriedFiles.remove(file);
            verify(file);
          });
    }
  }

  private final class Verification {
    private final FileRef file;
    private final DiskFile input;
    private final boolean throttled;
    private final Runnable onDone;
    private final CRC32C checksum = new CRC32C();
    private long position;

    Verification(FileRef file, DiskFile input, boolean throttled, Runnable onDone) {
      this.file = file;
      this.input = input;
      this.throttled = throttled;
      this.onDone = onDone;
    }

    void readNext() {
      long length = Math.min(BYTES_PER_TASK, file.size() - position);
      long delayMicros =
          throttled ? Math.max(length, MIN_CHARGED_BYTES) * 1_000_000L / SCRUB_BYTES_PER_SECOND : 0;
      Verdict verdict;
      try {
        updateChecksum(position + length);
        if (position < file.size()) {
          loop.scheduleMicros(delayMicros, this::readNext);
          return;
        }
        verdict = (int) checksum.getValue() == file.checksum() ? Verdict.INTACT : Verdict.DAMAGED;
      } catch (UncheckedIOException e) {
        verdict = Disk.isEndOfFile(e) ? Verdict.DAMAGED : Verdict.UNREADABLE;
      }
      input.close();
      if (verdict == Verdict.UNREADABLE) {
        scheduleRetry(file);
      }
      onVerdict.accept(file, verdict);
      loop.scheduleMicros(delayMicros, onDone);
    }

    private void updateChecksum(long endPosition) {
      while (position < endPosition) {
        int length = (int) Math.min(buffer.capacity(), endPosition - position);
        input.read(position, buffer.clear().limit(length));
        checksum.update(buffer.flip());
        position += length;
      }
    }
  }
}
