package labeljoin.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file only where the page cache has it, with Linux's {@code RWF_NOWAIT}. It must not be
 * closed during a read.
 */
final class PageCacheReader {
  /** What became of a read. */
  enum Result {
    COMPLETE,
    /** The kernel has been asked to fetch the range. */
    NOT_CACHED,
    /** A blocking read must do the work, or report the error. */
    FAILED
  }

  private static final int RWF_NOWAIT = 8;
  private static final int EAGAIN = 11;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_WILLNEED = 3;

  /** A thread's buffer has the call's state, a {@code struct iovec}, and the data. */
  private static final int VECTOR_OFFSET = 16;

  private static final int DATA_OFFSET = 64;
  private static final int DATA_BYTES = 32 << 10;
  private static final ThreadLocal<MemorySegment> BUFFERS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(DATA_OFFSET + DATA_BYTES, DATA_OFFSET));

  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final @Nullable MethodHandle READ =
      findFunction(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT),
          Linker.Option.captureCallState("errno"));
  private static final @Nullable MethodHandle ADVISE =
      findFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final int descriptor;

  private PageCacheReader(int descriptor) {
    this.descriptor = descriptor;
    adviseKernel(0, 0, POSIX_FADV_RANDOM);
  }

  /** Returns null if the system lacks these calls, or the file cannot be opened. */
  static @Nullable PageCacheReader tryOpen(Path path) {
    int descriptor = READ == null || ADVISE == null ? -1 : Posix.openForReading(path);
    return descriptor < 0 ? null : new PageCacheReader(descriptor);
  }

  /** {@code target} must have an array. It is advanced only if the result is complete. */
  Result readCached(long position, ByteBuffer target) {
    MemorySegment buffer = BUFFERS.get();
    int length = target.remaining();
    int targetOffset = target.arrayOffset() + target.position();
    for (int offset = 0; offset < length; ) {
      long count = readVector(buffer, position + offset, Math.min(DATA_BYTES, length - offset));
      if (count < 0 && buffer.get(JAVA_INT, ERRNO_OFFSET) == EAGAIN) {
        adviseKernel(position + offset, length - offset, POSIX_FADV_WILLNEED);
        return Result.NOT_CACHED;
      } else if (count <= 0) {
        return Result.FAILED;
      }
      MemorySegment.copy(
          buffer, JAVA_BYTE, DATA_OFFSET, target.array(), targetOffset + offset, (int) count);
      offset += (int) count;
    }
    target.position(target.limit());
    return Result.COMPLETE;
  }

  void close() {
    Posix.closeDescriptor(descriptor);
  }

  @SuppressWarnings("NullAway") // No instance exists without the function.
  private long readVector(MemorySegment buffer, long position, int length) {
    buffer.set(JAVA_LONG, VECTOR_OFFSET, buffer.address() + DATA_OFFSET);
    buffer.set(JAVA_LONG, VECTOR_OFFSET + Long.BYTES, length);
    try {
      return (long)
          READ.invokeExact(
              buffer, descriptor, buffer.address() + VECTOR_OFFSET, 1, position, RWF_NOWAIT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call preadv2", e);
    }
  }

  @SuppressWarnings("NullAway") // No instance exists without the function.
  private void adviseKernel(long position, long length, int advice) {
    try {
      int _ = (int) ADVISE.invokeExact(descriptor, position, length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call posix_fadvise", e);
    }
  }

  private static @Nullable MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .filter(_ -> Posix.IS_LINUX)
        .map(address -> linker.downcallHandle(address, signature, options))
        .orElse(null);
  }
}
