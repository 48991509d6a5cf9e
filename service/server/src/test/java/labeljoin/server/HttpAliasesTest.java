package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.record.Alias;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HttpAliasesTest {
  private static final String ALIAS = "{\"alias\": \"ch_é\", \"request_id\": \"p\"}";

  private final FakeScorer scorer = new FakeScorer();

  @AfterEach
  void stopScorer() {
    scorer.close();
  }

  @Test
  void logsABatchWholeOrNotAtAll() {
    Map.of(
            "{\"alias\": \"a\"}",
            "aliases[1].request_id is required",
            ALIAS.replace("ch_é", ""),
            "aliases[1].alias must have 1 to 128 bytes",
            ALIAS.replace("ch_é", "é".repeat(65)),
            "aliases[1].alias must have 1 to 128 bytes",
            ALIAS.replace("\"p\"", "7"),
            "aliases[1].request_id must be a string",
            ALIAS.replace("request_id", "requestId"),
            "did you mean request_id")
        .forEach((invalid, message) -> assertRefused(sendAliases(ALIAS + "," + invalid), message));
    assertRefused(scorer.post("/v1/aliases", "{}"), "aliases is required");
    assertThat(sendAliases((ALIAS + ",").repeat(50_000) + ALIAS).status()).isEqualTo(413);
    assertThat(scorer.log.aliases).isEmpty();

    assertThat(sendAliases(ALIAS).body()).isEqualToIgnoringWhitespace("{\"accepted_count\":1}");
    assertThat(scorer.log.aliases).containsExactly(new Alias("ch_é", "p"));
  }

  @Test
  void aLabelHasExactlyOneKey() {
    assertRefused(
        sendLabel("\"alias\": \"a\", \"request_id\": \"p\""),
        "labels[0].alias must not be sent together");
    assertRefused(sendLabel("\"alias\": null"), "labels[0].request_id is required");
    assertRefused(sendLabel("\"alias\": \"\""), "labels[0].alias must have 1 to 128 bytes");

    assertThat(sendLabel("\"alias\": \"a\"").status())
        .as("a source's first needs the controller")
        .isEqualTo(503);
    assertThat(scorer.log.labelAppends).isEmpty();
    SourceStates.SourceState aliased =
        new SourceStates.SourceState(
            List.of(new SourceStates.PartitionCount(0, 1)), 0, List.of(), false, true);
    scorer.state.setValue(StateKeys.SOURCES, new SourceStates(List.of(aliased, aliased)));
    assertThat(sendLabel("\"alias\": \"a\", \"request_id\": null").status()).isEqualTo(200);
    assertThat(scorer.get("/v1/held-labels").body())
        .startsWith("{\"alias\":\"a\",")
        .contains("\"label\":\"withdrawn\"");
  }

  private FakeScorer.Response sendAliases(String elements) {
    return scorer.post("/v1/aliases", "{\"aliases\": [" + elements + "]}");
  }

  private FakeScorer.Response sendLabel(String keyFields) {
    return scorer.post(
        "/v1/labels",
        "{\"source\": \"issuer\", \"labels\": [{%s, \"label_time\": \"2020-01-01T00:00:00Z\", \"label\": \"withdrawn\"}]}"
            .formatted(keyFields));
  }

  private static void assertRefused(FakeScorer.Response response, String message) {
    assertThat(response.status()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).contains(message);
  }
}
