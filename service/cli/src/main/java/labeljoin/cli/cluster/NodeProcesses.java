package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds and signals the node processes on this machine, whoever started them. */
final class NodeProcesses {
  private static final long POLL_MILLIS = 10;

  /** Linux adds the suffix once an update has replaced the file. */
  private static final String JAVA_EXECUTABLE = "java(?: \\(deleted\\))?";

  private NodeProcesses() {}

  /**
   * Returns the JVM option by which {@link #find} recognizes a node. It must be the first argument,
   * since the JDK shows only the first 4 KiB of a process's command.
   */
  static String createMarker(Path identityDirectory) {
    return "-Dlabeljoin.node=" + identityDirectory;
  }

  /** Returns the process of each node whose identity is in {@code identitiesPath}, by node id. */
  static Map<String, ProcessHandle> find(Path identitiesPath) {
    Pattern marker =
        Pattern.compile(
            JAVA_EXECUTABLE + " " + Pattern.quote(createMarker(identitiesPath) + "/") + "(\\S+)");
    Map<String, ProcessHandle> processes = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(
            process -> {
              Matcher matcher = marker.matcher(process.info().commandLine().orElse(""));
              if (matcher.find()
                  && process.info().command().orElse("").matches(".*" + JAVA_EXECUTABLE)) {
                processes.put(matcher.group(1), process);
              }
            });
    return processes;
  }

  static void setPaused(ProcessHandle process, boolean paused)
      throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill " + (paused ? "-STOP " : "-CONT ") + process.pid())
        .start()
        .waitFor();
  }

  /** Sends SIGTERM, and SIGKILL after {@code grace}. Returns once the processes have exited. */
  static void terminate(Collection<ProcessHandle> processes, Duration grace)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(grace);
    processes.forEach(grace.isZero() ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    while (processes.stream().anyMatch(NodeProcesses::hasThreads)) {
      if (Instant.now().isAfter(deadline)) {
        processes.forEach(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /**
   * A process that has exited stays alive as a zombie until its parent, which may be another
   * program, reaps it. Its sockets are closed only once its last thread is that zombie.
   */
  private static boolean hasThreads(ProcessHandle process) {
    try {
      String status =
          Files.readString(
              Path.of("/proc", Long.toString(process.pid()), "status"),
              StandardCharsets.ISO_8859_1);
      return process.isAlive()
          && !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    } catch (IOException noProcessFile) {
      return process.isAlive();
    }
  }
}
