package labeljoin.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregateParserTest {
  private static final String FEATURES =
      "{name: amount, type: float64}, {name: card, type: string, log_only: true}";

  @Test
  void anAggregateFollowsTheFeaturesInTheSchema() {
    Schema schema =
        parse(FEATURES, "{name: a, key: card, function: sum, feature: amount, window: 1h}");

    assertThat(schema.features().get(1).logOnly()).isTrue();
    assertThat(schema.features().get(2))
        .isEqualTo(
            Schema.Feature.createAggregate(
                "a",
                FeatureType.FLOAT64,
                new Aggregate(1, Aggregate.Function.SUM, 0, "1h", 3_600_000)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "name: amount, key: card, function: count, window: 1h | name",
        "name: merchant_volume, key: card, function: count, window: 1h | name",
        "name: first, key: card, function: count, window: 1h | name",
        "name: a, key: device, function: count, window: 1h | key",
        "name: a, key: amount, function: count, window: 1h | key",
        "name: a, key: first, function: count, window: 1h | key",
        "name: a, key: card, function: median, window: 1h | function",
        "name: a, key: card, function: sum, window: 1h | feature",
        "name: a, key: card, function: sum, feature: total, window: 1h | feature",
        "name: a, key: card, function: max, feature: card, window: 1h | feature",
        "name: a, key: card, function: mean, feature: merchant_id, window: 1h | feature",
        "name: a, key: card, function: count, feature: amount, window: 1h | feature",
        "name: a, key: card, function: count | window",
        "name: a, key: card, function: count, window: 0s | window",
        "name: a, key: card, function: count, window: 181d | window",
        "name: a, key: card, function: count, windows: 1h | windows"
      })
  void anErrorNamesTheField(String declaration, String field) {
    String first = "{name: first, key: card, function: count, window: 1h}";

    assertThatThrownBy(() -> parse(FEATURES, first + ", {" + declaration + "}"))
        .isInstanceOf(ServiceException.class)
        .hasMessageStartingWith("aggregates[1]." + field + " ");
  }

  @Test
  void refusesANinthKey() {
    String aggregates = repeat("{name: a%1$d, key: k%1$d, function: count, window: 1h}");

    assertThatThrownBy(() -> parse(repeat("{name: k%d, type: int64}"), aggregates))
        .hasMessage("aggregates[8].key exceeds the limit of 8 keys");
  }

  private static String repeat(String template) {
    return IntStream.range(0, 9).mapToObj(template::formatted).collect(Collectors.joining(", "));
  }

  private static Schema parse(String features, String aggregates) {
    return ConfigParser.parse(
            "{features: [%s], aggregates: [%s], label_sources: [{name: issuer}]}"
                .formatted(features, aggregates))
        .initialSchema();
  }
}
