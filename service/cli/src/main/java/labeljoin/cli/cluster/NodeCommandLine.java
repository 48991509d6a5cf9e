package labeljoin.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;

/** Builds the command of a node that shares its machine with the rest of its cluster. */
final class NodeCommandLine {
  private static final String MAIN_CLASS = "labeljoin.cli.Main";

  private static final long MAX_HEAP_MEBIBYTES = 8192;
  private static final long MIN_HEAP_MEBIBYTES = 128;

  /** Each MiB of the initial heap is faulted in at the start, which takes up to 5 ms of a core. */
  private static final long INITIAL_HEAP_MEBIBYTES = 768;

  private static final long SHARED_CORE_INITIAL_HEAP_MEBIBYTES = 256;

  /** With fewer cores than this per node, G1 and the warm-up cost more than they gain. */
  private static final double CROWDED_CORES_PER_NODE = 0.5;

  private NodeCommandLine() {}

  static List<String> create(
      NodeSpec node,
      int nodeCount,
      Path identityDirectory,
      Path dataDirectory,
      List<String> javaOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(
        "@"
            + Path.of(System.getProperty("labeljoin.home", "."), "bin", "node.options")
                .toAbsolutePath()
                .normalize());
    command.addAll(createSizeOptions(node, nodeCount));
    command.addAll(javaOptions);
    command.addAll(
        List.of(
            "-cp",
            getClassPath(),
            MAIN_CLASS,
            "node",
            "--identity",
            identityDirectory.toString(),
            "--data-dir",
            dataDirectory.toString()));
    return command;
  }

  /**
   * The heaps together take at most half of the machine's memory. A trainer gets more than an even
   * share.
   */
  private static List<String> createSizeOptions(NodeSpec node, int nodeCount) {
    long memoryMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    boolean isCentral = node.hasRole(Role.COORDINATOR);
    long heapMebibytes =
        Math.clamp(
            memoryMebibytes / 2 / (isCentral ? Math.min(nodeCount, 30) : nodeCount),
            MIN_HEAP_MEBIBYTES,
            MAX_HEAP_MEBIBYTES);
    int coreCount = Runtime.getRuntime().availableProcessors();
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heapMebibytes + "m",
                "-XX:ActiveProcessorCount=" + Math.max(2, coreCount / nodeCount)));
    boolean sharesCores = coreCount < nodeCount;
    if (sharesCores) {
      // Profiling and the optimizing compiler would take the cores from requests for minutes; see
      // journal/decisions/jit-compilers.md.
      options.add("-XX:TieredStopAtLevel=1");
    }
    if (nodeCount > 3 && coreCount < CROWDED_CORES_PER_NODE * nodeCount) {
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-XX:MaxTenuringThreshold=15",
              "-XX:MaxHeapFreeRatio=70",
              "-Xms48m",
              "-Dlabeljoin.warmup=false"));
    } else {
      // Unlike -Xms, a percentage also fits a smaller -Xmx among the user's options.
      long initialMebibytes =
          Math.min(
              heapMebibytes,
              sharesCores ? SHARED_CORE_INITIAL_HEAP_MEBIBYTES : INITIAL_HEAP_MEBIBYTES);
      options.add("-XX:InitialRAMPercentage=" + 100.0 * initialMebibytes / memoryMebibytes);
      if (System.getProperty("os.name").equals("Linux")) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    return options;
  }

  /**
   * Returns the product's jars, without those of the tools. A wildcard names them, so that the
   * command survives an upgrade.
   */
  private static String getClassPath() {
    List<Path> entries =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .map(entry -> Path.of(entry).toAbsolutePath())
            .toList();
    return entries.stream()
        .filter(entry -> entry.getFileName().toString().matches("labeljoin-cli-.*\\.jar"))
        .findFirst()
        .map(jar -> jar.resolveSibling("*").toString())
        .orElseGet(
            () ->
                entries.stream()
                    .map(Path::toString)
                    .collect(Collectors.joining(File.pathSeparator)));
  }
}
