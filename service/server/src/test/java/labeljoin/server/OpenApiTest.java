package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import labeljoin.server.api.BatchScorers;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.HttpApi;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Holds docs/openapi.yaml to the server: the same calls, and replies that its schemas describe
 * fully.
 */
class OpenApiTest {
  private static final String EXAMPLE_TIME = "2026-01-01T00:00:00Z";

  private final FakeScorer scorer = new FakeScorer();
  private final ObjectNode document;

  OpenApiTest() throws IOException {
    document = (ObjectNode) new YAMLMapper().readTree(Path.of("../../docs/openapi.yaml").toFile());
  }

  @AfterEach
  void stopScorer() {
    scorer.close();
  }

  @Test
  void listsExactlyTheCallsOfTheServer() {
    List<String> documented = new ArrayList<>();
    document
        .get("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, _) -> documented.add(method.toUpperCase(Locale.ROOT) + " " + path)));
    ScorerApi api = new ScorerApi(scorer.services, false);
    HttpApi http =
        HttpApi.createForScorer(
            api,
            new BatchScorers(api.scoring, scorer.thread),
            scorer.resources,
            Duration.ofSeconds(1),
            Runnable::run);
    assertThat(documented).containsExactlyInAnyOrderElementsOf(http.listCalls());
  }

  /** The document's order matters: the reads return what its first two calls wrote. */
  @Test
  void describesTheReplyToEachExampleRequest() throws IOException {
    scorer.models.newestVersion = 1;
    for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
      Map.Entry<String, JsonNode> operation = path.getValue().properties().iterator().next();
      // These calls need a controller, which the commands' tests have.
      if (path.getKey().startsWith("/v1/admin/") || path.getKey().equals("/v1/candidates")) {
        continue;
      }
      String uri = fillParameters(path.getKey(), operation.getValue());
      FakeScorer.Response response =
          operation.getKey().equals("get")
              ? scorer.get(uri)
              : scorer.post(uri, createBody(operation.getValue()));
      assertThat(response.status()).as(uri + " " + response.body()).isEqualTo(200);
      assertDescribed(response, operation.getValue().at("/responses/200"));
    }
    assertDescribed(scorer.post("/v1/score", "{}"), document.at("/components/responses/Error"));
  }

  @Test
  void validatorRejectsAnUndocumentedOrMissingField() throws IOException {
    JsonNode schema = document.at("/components/schemas/ScoreReply");
    String reply = "{\"request_id\":\"a\",\"score\":0.5,\"model_version\":1}";
    assertThat(validate(schema, reply)).isEmpty();
    assertThat(validate(schema, reply.replace("score", "risk"))).hasSize(2);
  }

  private String fillParameters(String path, JsonNode operation) {
    String uri = path;
    StringBuilder query = new StringBuilder();
    for (JsonNode reference : operation.path("parameters")) {
      JsonNode parameter = resolveReference(reference);
      String name = parameter.get("name").asText();
      if (!parameter.has("example")) {
        continue;
      }
      String example = parameter.get("example").asText();
      if (parameter.get("in").asText().equals("path")) {
        uri = uri.replace("{" + name + "}", example);
      } else {
        query.append(query.isEmpty() ? '?' : '&').append(name).append('=').append(example);
      }
    }
    return uri + query;
  }

  private String createBody(JsonNode operation) throws IOException {
    JsonNode schema =
        resolveReference(operation.at("/requestBody/content/application~1json/schema"));
    if (schema.isMissingNode()) {
      return "";
    }
    String body =
        schema.at("/examples/0").toString().replace(EXAMPLE_TIME, Instant.now().toString());
    assertThat(validate(schema, body)).isEmpty();
    return body;
  }

  private void assertDescribed(FakeScorer.Response response, JsonNode description)
      throws IOException {
    String mediaType =
        response.headers().firstValue("content-type").orElseThrow().split(";", -1)[0];
    JsonNode content = resolveReference(description).get("content").get(mediaType);
    assertThat(content).as(mediaType).isNotNull();
    assertThat(response.body()).isNotEmpty();
    if (content.has("schema")) {
      for (String line : response.body().lines().toList()) {
        assertThat(validate(content.get("schema"), line)).as(line).isEmpty();
      }
    }
  }

  private List<?> validate(JsonNode schema, String json) throws IOException {
    ObjectNode strict = schema.deepCopy();
    strict.put("unevaluatedProperties", false).set("components", document.get("components"));
    return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
        .getSchema(strict)
        .validate(FakeScorer.JSON.readTree(json));
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.at(node.get("$ref").asText().substring(1)) : node;
  }
}
