package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.server.security.Authorizer;
import org.junit.jupiter.api.Test;

/** Runs the commands against real processes with TLS, on ZooKeeper's ports too. */
class OperatorCommandsTest {
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer, partitions: 2}]
      windows: [1h]
      retention: 30d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;

  private LocalCluster cluster;

  @Test
  void changesTheSchemaAndTheMembersOfARunningCluster() throws Exception {
    try (TestCluster running = TestCluster.startWithTls(CONFIG_YAML)) {
      cluster = running.get();
      assertThat(runCommand("status"))
          .containsPattern("Nodes up +3 of 3")
          .containsPattern("issuer +0 +none");

      String certificate = cluster.getDirectory().getAuthorityCertificate().toString();
      assertThatThrownBy(
              () ->
                  CommandRunner.runCommand(
                      List.of(
                          "status",
                          "--url=" + cluster.getScorerUrls().getFirst(),
                          "--token-file=" + certificate)))
          .hasMessageContaining("must hold one token")
          .hasMessageNotContaining("BEGIN");

      runCommand("features", "add", "card age/days", "int64");
      runCommand("features", "retire", "card age/days");
      assertThat(runCommand("features", "list")).containsPattern("card age/days +int64 +retired");
      runCommand("features", "add", "incumbent", "float32", "--log-only");
      runCommand("features", "retire", "incumbent");
      assertThat(runCommand("features", "list")).containsPattern("incumbent .*retired, log-only");
      assertThatThrownBy(() -> runCommand("features", "add", "incumbent", "float32"))
          .hasMessageContaining("log_only true, which cannot change");
      assertThatThrownBy(() -> runCommand("features", "add", "amount", "bool"))
          .hasMessageContaining("cannot change");

      cluster.grow(4);
      cluster.startAll();
      assertThatThrownBy(() -> runCommand("nodes", "remove", "n4"))
          .hasMessageContaining("409, ")
          .hasMessageContaining("must be drained first")
          .hasMessageNotContaining("{");
      runCommand("nodes", "drain", "n4");
      assertThat(runCommand("nodes", "list"))
          .containsPattern("n4 +\\w+ +draining")
          .containsPattern("n2 +\\w+ +up +\\d");
      runCommand("nodes", "remove", "n4", "--wait", "120");
      assertThat(runCommand("nodes", "list")).contains("n3").doesNotContain("n4");

      assertThatThrownBy(() -> runCommand("declare-data-lost")).hasMessageContaining("--yes");
      assertThat(runCommand("declare-data-lost", "--yes")).contains("No data");
    }
  }

  /** Returns the command's output, or throws its failure. */
  private String runCommand(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--url=" + cluster.getScorerUrls().getFirst());
    allArguments.add("--ca-file=" + cluster.getDirectory().getAuthorityCertificate());
    allArguments.add("--token-file=" + cluster.getDirectory().getTokenFile(Authorizer.ADMIN));
    return CommandRunner.runCommand(allArguments);
  }
}
