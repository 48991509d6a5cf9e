package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.spi.ToolProvider;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.deployment.agent.RunawayAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes with every role, whose trainers or joiners all have the same bug. */
class RoleIsolationTest {
  @TempDir static Path directory;

  private final Map<String, ApiCaller> callersByUrl = new TreeMap<>();

  @Test
  void scoresWithoutAFailureWhileARoleThrowsOrFillsTheHeap() throws Exception {
    try (TrainingCluster cluster =
        new TrainingCluster("", "-javaagent:" + createAgent() + "=" + directory)) {
      cluster.expectRoleFailures();
      for (String url : cluster.nodes.getScorerUrls()) {
        callersByUrl.put(url, new ApiCaller(List.of(url), cluster.nodes.getDirectory(), ""));
      }
      cluster.waitForVersions(1);
      List<Long> processIds = listProcessIds(cluster);
      for (String role : List.of("trainer", "joiner")) {
        for (RunawayAgent.Bug bug : RunawayAgent.Bug.values()) {
          long failureCount = countFailures(role);
          Files.move(
              Files.writeString(directory.resolve("next"), bug.name()),
              directory.resolve(role),
              StandardCopyOption.ATOMIC_MOVE);
          waitUntil(
              "the " + role + " fails with " + bug,
              () ->
                  scoreOnEveryNode(cluster)
                      && countFailures(role) > failureCount
                      && Files.exists(directory.resolve(role + "-" + bug)));
        }
        waitUntil(
            "the status names the " + role,
            () ->
                scoreOnEveryNode(cluster)
                    && cluster
                        .api
                        .get("/v1/status")
                        .get("wait_reasons")
                        .toString()
                        .matches(
                            ".*the "
                                + role
                                + " of node n. failed with java.lang.OutOfMemoryError.*"));
        Files.delete(directory.resolve(role));
        cluster.waitForVersions(1);
      }
      assertThat(listProcessIds(cluster)).isEqualTo(processIds);
    }
  }

  /** Makes one attempt on each node, so a 503 or a refused connection fails the test. */
  private boolean scoreOnEveryNode(TrainingCluster cluster) {
    for (String url : cluster.nodes.getScorerUrls()) {
      Map<String, Object> payment =
          Map.of(
              "request_id",
              "probe-" + System.nanoTime(),
              "event_time",
              cluster.readClock().toString(),
              "merchant_id",
              "m",
              "features",
              Map.of());
      try {
        assertThat(callersByUrl.get(url).sendOnce("/v1/score", payment).statusCode())
            .isEqualTo(200);
      } catch (IOException | InterruptedException e) {
        throw new AssertionError(url + " does not score", e);
      }
    }
    return true;
  }

  private long countFailures(String role) {
    return callersByUrl.values().stream()
        .flatMap(api -> api.getText("/metrics").lines())
        .filter(line -> line.startsWith("labeljoin_role_failures_total{role=\"" + role))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  private static List<Long> listProcessIds(TrainingCluster cluster) {
    return cluster.nodes.getNodes().stream()
        .map(node -> cluster.nodes.findProcess(node.id()).orElseThrow().pid())
        .toList();
  }

  /** The bugs go through the same build step as the roles' own code. */
  private static Path createAgent() throws IOException, InterruptedException {
    Path classes = Path.of("target/test-classes");
    String agentDirectory = RunawayAgent.class.getPackageName().replace('.', '/');
    Process step =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                classes.toString(),
                "../../bin/InsertAllocationChecks.java",
                classes.resolve(agentDirectory).toString())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(step.getInputStream().readAllBytes(), StandardCharsets.UTF_8)).isEmpty();
    Path manifest =
        Files.writeString(
            directory.resolve("manifest"), "Premain-Class: " + RunawayAgent.class.getName() + "\n");
    Path jar = directory.resolve("agent.jar");
    assertThat(
            ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(
                    System.out,
                    System.err,
                    "cfm",
                    jar.toString(),
                    manifest.toString(),
                    "-C",
                    classes.toString(),
                    agentDirectory))
        .isZero();
    return jar;
  }
}
