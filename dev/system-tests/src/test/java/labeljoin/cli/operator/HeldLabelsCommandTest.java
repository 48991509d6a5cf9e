package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import org.junit.jupiter.api.Test;

class HeldLabelsCommandTest {
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}]
      label_sources: [{name: customer, partitions: 1}, {name: issuer, partitions: 1}]
      windows: [1h]
      retention: 30d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;

  @Test
  void listsALabelUntilItsPaymentArrives() throws Exception {
    try (TestCluster cluster = TestCluster.start(CONFIG_YAML, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      String url = "--url=" + cluster.get().getScorerUrls().getFirst();
      Instant time = Instant.now().minusSeconds(60);
      api.sendLabels("customer", List.of(ApiCaller.createLabel("early", time, "fraud", 0)));
      api.sendLabels("issuer", List.of(ApiCaller.createLabel("wrong-id", time, "fraud", 0)));
      api.flush();
      assertThat(api.getLines("/v1/held-labels"))
          .extracting(label -> label.get("request_id").asText())
          .containsExactlyInAnyOrder("early", "wrong-id");
      assertThat(
              CommandRunner.runCommand(List.of("labels", "held", "--source=customer", url)).lines())
          .singleElement()
          .asString()
          .contains("\"early\"");

      api.score("early", time, Map.of());
      api.flush();
      assertThat(api.getLines("/v1/held-labels?source=customer")).isEmpty();
      assertThat(api.getLines("/v1/held-labels")).hasSize(1);
      assertThatThrownBy(
              () -> CommandRunner.runCommand(List.of("labels", "held", "--source=isuer", url)))
          .hasMessageContaining("is unknown; the sources are");
    }
  }
}
