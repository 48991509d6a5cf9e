package labeljoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import labeljoin.core.config.NodeSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1h]
      retention: 180d
      """;

  @TempDir Path root;

  /** Both {@code init} and {@code restore} create their identities here. */
  @Test
  void refusesAHostWithAnUnderscoreOnlyWithTls() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    List<NodeSpec> nodes =
        Topology.parse(
            """
            nodes:
              - {id: n1, zone: a, host: n1, base_port: 7000, roles: [scorer, joiner, trainer, coordinator]}
              - {id: n2, zone: b, host: n_2, base_port: 7000, roles: [scorer, joiner, trainer, coordinator]}
              - {id: n3, zone: c, host: n3, base_port: 7000, roles: [scorer, joiner, trainer, coordinator]}
            """);

    assertThatThrownBy(() -> directory.create(CONFIG_YAML, nodes, /* useTls= */ true))
        .hasMessageContaining("cannot be verified over TLS");
    assertThat(directory.path()).doesNotExist();

    directory.create(CONFIG_YAML, nodes, /* useTls= */ false);
    assertThat(directory.readIdentities()).hasSize(3);
  }
}
