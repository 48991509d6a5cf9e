package labeljoin.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The system calls that the JDK has no method for. They apply on Linux alone. */
public final class Posix {
  /** As a thread id, it means the caller. */
  static final int CURRENT_THREAD = 0;

  static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final int PRIO_PROCESS = 0;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

  /** The C library has no wrapper of this system call before glibc 2.41. */
  private static final @Nullable Long SYS_SCHED_SETATTR =
      Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"));

  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_NICE_OFFSET = 16;
  private static final int SCHED_RUNTIME_OFFSET = 24;

  /** By function name. Each takes its arguments as one array. */
  private static final Map<String, MethodHandle> FUNCTIONS = new ConcurrentHashMap<>();

  private Posix() {}

  /** Makes every file that this process or its libraries create accessible to its owner alone. */
  public static void restrictFileCreation() {
    call("umask", Integer.parseInt("077", 8));
  }

  /** Drops the file's clean pages from the page cache. */
  public static void evictFile(Path path) throws IOException {
    int descriptor = openForReading(path);
    if (descriptor < 0) {
      throw new IOException("cannot open " + path);
    }
    int errorNumber =
        call("posix_fadvise", descriptor, /* offset */ 0, /* length: all */ 0, POSIX_FADV_DONTNEED);
    closeDescriptor(descriptor);
    if (errorNumber != 0) {
      throw new IOException("posix_fadvise of " + path + " failed with errno " + errorNumber);
    }
  }

  /**
   * Sends the dirty pages of a range to the device, {@code sliceBytes} at a time. That makes
   * nothing durable, and leaves any error to the sync that follows: Linux reports it to each
   * descriptor.
   */
  static void writeBackRange(Path path, long startPosition, long endPosition, long sliceBytes) {
    int descriptor = openForReading(path);
    if (descriptor >= 0) {
      for (long position = startPosition; position < endPosition; position += sliceBytes) {
        call("sync_file_range", descriptor, position, sliceBytes, SYNC_FILE_RANGE_WRITE_AND_WAIT);
      }
      closeDescriptor(descriptor);
    }
  }

  /** Returns a negative number on a failure. */
  static int openForReading(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return call("open", arena.allocateFrom(path.toString()).address(), O_RDONLY);
    }
  }

  static void closeDescriptor(int descriptor) {
    call("close", descriptor);
  }

  /** Does nothing if that would raise the priority without the privilege to do so. */
  static void setThreadNiceness(int threadId, int niceness) {
    call("setpriority", PRIO_PROCESS, threadId, niceness);
  }

  /**
   * Sets the calling thread's time slice; 0 is the default. It needs no privilege, and Linux
   * ignores it before version 6.12.
   */
  static void setThreadTimeSlice(long sliceNanos) {
    if (SYS_SCHED_SETATTR == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
      attributes.set(
          JAVA_INT, SCHED_NICE_OFFSET, call("getpriority", PRIO_PROCESS, CURRENT_THREAD));
      attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, sliceNanos);
      call("syscall", SYS_SCHED_SETATTR, CURRENT_THREAD, attributes.address(), /* flags */ 0);
    }
  }

  /**
   * Faults in the pages of an address range without changing their content. Returns false if part
   * of it is not writable, or before Linux 5.14.
   */
  static boolean populateMemory(long address, long byteCount) {
    return call("madvise", address, byteCount, MADV_POPULATE_WRITE) == 0;
  }

  /** The 64-bit calling conventions of Linux pass every integer argument in a whole register. */
  private static int call(String name, long... arguments) {
    if (!IS_LINUX) {
      return 0;
    }
    try {
      return (int)
          FUNCTIONS
              .computeIfAbsent(name, _ -> linkFunction(name, arguments.length))
              .invokeExact(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
  }

  private static MethodHandle linkFunction(String name, int argumentCount) {
    MemoryLayout[] layouts = new MemoryLayout[argumentCount];
    Arrays.fill(layouts, JAVA_LONG);
    Linker linker = Linker.nativeLinker();
    return linker
        .downcallHandle(
            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, layouts))
        .asSpreader(long[].class, argumentCount);
  }
}
