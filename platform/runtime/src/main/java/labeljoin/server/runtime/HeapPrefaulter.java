package labeljoin.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults in the committed heap on a background thread, at the start and after each expansion.
 *
 * <p>On a VM whose host allocates memory on demand, the first write to a huge page takes about 10
 * ms. A collection that copies into new pages would spend nine tenths of its pause on those faults.
 * {@code -XX:+AlwaysPreTouch} is no alternative: it delays the start, and touches an expansion
 * inside a pause. journal/decisions/garbage-collector.md has the measurements.
 *
 * <p>ZGC's heap is a shared memory file. G1's heap and tables are the mappings that {@code
 * -XX:+UseTransparentHugePages} has marked. Without that option under G1, or before Linux 5.14,
 * nothing is faulted in.
 */
public final class HeapPrefaulter {
  /** A range of virtual addresses; {@code end} is exclusive. */
  record Mapping(long start, long end) {}

  private static final Logger LOG = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Path MAPPINGS_FILE = Path.of("/proc/self/smaps");
  private static final Path SHORT_MAPPINGS_FILE = Path.of("/proc/self/maps");
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** One huge page. A call holds the lock that other threads need to map memory. */
  private static final long BYTES_PER_CALL = 2 << 20;

  private HeapPrefaulter() {}

  public static void start() {
    if (Files.exists(MAPPINGS_FILE)) {
      Thread.ofPlatform().name("heap-prefault").daemon().start(HeapPrefaulter::followHeapSize);
    }
  }

  private static void followHeapSize() {
    ThreadPriorities.markBackground();
    long prefaultedBytes = 0;
    try {
      List<Mapping> zgcMappings =
          parseZgcMappings(Files.readAllLines(SHORT_MAPPINGS_FILE, StandardCharsets.ISO_8859_1));
      zgcMappings.forEach(HeapPrefaulter::prefaultMapping);
      // ZGC commits further memory only as it allocates it, so there is nothing to run ahead of.
      while (zgcMappings.isEmpty()) {
        long committedBytes = Runtime.getRuntime().totalMemory();
        if (committedBytes > prefaultedBytes) {
          parseHugePageMappings(Files.readAllLines(MAPPINGS_FILE, StandardCharsets.ISO_8859_1))
              .forEach(HeapPrefaulter::prefaultMapping);
        }
        prefaultedBytes = committedBytes;
        LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
      }
    } catch (IOException e) {
      LOG.warn("cannot read {}, so the heap is not faulted in: {}", MAPPINGS_FILE, e.toString());
    }
  }

  /** Starts at the highest address, where G1 allocates next. */
  private static void prefaultMapping(Mapping mapping) {
    for (long end = mapping.end(); end > mapping.start(); end -= BYTES_PER_CALL) {
      long start = Math.max(mapping.start(), end - BYTES_PER_CALL);
      if (!Posix.populateMemory(start, end - start)) {
        return;
      }
    }
  }

  /** Returns the writable, non-executable mappings that are marked for huge pages. */
  static List<Mapping> parseHugePageMappings(List<String> smapsLines) {
    List<Mapping> mappings = new ArrayList<>();
    String header = "";
    for (String line : smapsLines) {
      if (!line.isEmpty() && !Character.isUpperCase(line.charAt(0))) {
        header = line;
      } else if (line.startsWith("VmFlags:") && line.contains(" hg") && header.contains(" rw-p ")) {
        mappings.add(parseMapping(header));
      }
    }
    return mappings;
  }

  static List<Mapping> parseZgcMappings(List<String> mapsLines) {
    return mapsLines.stream()
        .filter(line -> line.contains(" rw-s ") && line.contains("/memfd:java_heap"))
        .map(HeapPrefaulter::parseMapping)
        .toList();
  }

  private static Mapping parseMapping(String header) {
    int separatorIndex = header.indexOf('-');
    return new Mapping(
        HexFormat.fromHexDigitsToLong(header, 0, separatorIndex),
        HexFormat.fromHexDigitsToLong(header, separatorIndex + 1, header.indexOf(' ')));
  }
}
