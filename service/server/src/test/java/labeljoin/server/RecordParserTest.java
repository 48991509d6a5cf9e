package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.scoring.FeatureIndex;
import labeljoin.server.http.json.RecordParser;
import org.junit.jupiter.api.Test;

class RecordParserTest {
  private static final String CONFIG =
      """
      features: []
      aggregates: [{name: count, key: merchant_id, function: count, window: 1h}]
      label_sources: [{name: issuer}]
      """;

  private final RecordParser parser = new RecordParser();
  private final FeatureIndex features =
      new FeatureIndex(ConfigParser.parse(CONFIG).initialSchema());

  /** The fast path compares a name with the expected feature's before it looks the name up. */
  @Test
  void refusesAnAggregateThatIsTheFirstEntryOfTheSchema() {
    assertThatThrownBy(() -> parseRequest("\"features\":{\"count\":1}"))
        .hasMessageContaining("features.count is an aggregate");
  }

  @Test
  void readsReturnDerivedFeaturesOfEachRequestOnBothPaths() {
    for (String prefix : new String[] {"", "\"comment\":1,"}) {
      assertThat(parseRequest(prefix + "\"return_derived_features\":true")).isTrue();
      assertThat(parseRequest(prefix + "\"attempt\":0")).isFalse();
      assertThat(parseRequest(prefix + "\"return_derived_features\":false")).isFalse();
      assertThat(parseRequest(prefix + "\"return_derived_features\":null")).isFalse();
      assertThatThrownBy(() -> parseRequest(prefix + "\"return_derived_features\":1"))
          .hasMessageContaining("return_derived_features");
    }
  }

  /** Returns {@code return_derived_features} of a request that ends with {@code members}. */
  private boolean parseRequest(String members) {
    String json =
        "{\"request_id\":\"a\",\"event_time\":\"2026-01-01T00:00:00Z\",\"merchant_id\":\"m\",%s}"
            .formatted(members);
    ByteWriter body = new ByteWriter(0);
    body.writeBytes(json.getBytes(StandardCharsets.UTF_8));
    parser.parseRequest(body, features, new PredictionRecord(features.getSchema()));
    return parser.returnsDerivedFeatures();
  }
}
