package labeljoin.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.DoubleStream;
import labeljoin.core.ServiceException;
import labeljoin.core.record.Window;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigParserTest {
  private static final String YAML =
      """
      clock: {origin: 2026-01-01T01:00:00+01:00, speed: 720}
      features: [{name: amount, type: float32}, {name: country, type: string}]
      label_sources: [{name: customer, partitions: 4}, {name: issuer, partitions: 2, min_delay: 6h}]
      windows: [1d, 1h, 60d]
      retention: 180d
      training: {completeness_threshold: 0.9}
      """;

  @Test
  void parsesValuesAndAppliesDefaults() {
    PipelineConfig config = ConfigParser.parse(YAML);
    assertThat(config.clockOrigin()).isEqualTo(1_767_225_600_000L);
    assertThat(config.windows()).extracting(Window::name).containsExactly("1h", "1d", "60d");
    assertThat(config.labelSources().get(1).minDelayMillis()).isEqualTo(21_600_000);
    assertThat(config.getFeedIndex(1, 1)).isEqualTo(5);
    assertThat(config.dedupeWindowMillis()).isEqualTo(86_400_000);
    assertThat(config.trainingIntervalMillis()).isEqualTo(900_000);
  }

  @Test
  void interpolatesTheDelayPrior() {
    assertThat(ConfigParser.parse(YAML).delayPrior()).isEqualTo(DelayPrior.CARD_PAYMENTS);
    DelayPrior prior =
        ConfigParser.parse(YAML.replace("0.9}", "0.9, delay_prior: {2s: 0.25, 8s: 0.75}}"))
            .delayPrior();
    assertThat(DoubleStream.of(1000, 4000, 9000).map(prior::computeShare).toArray())
        .containsExactly(new double[] {0.125, 0.5, 0.75}, within(1e-9));
  }

  @Test
  void readsAliasesAndYamlTimestamps() {
    String yaml =
        YAML.replace("2026-01-01T01", "2026-01-01 01")
            .replace("60d]", "&longest 60d]")
            .replace("retention: 180d", "retention: *longest");
    assertThat(ConfigParser.parse(yaml)).isEqualTo(ConfigParser.parse(YAML.replace("180d", "60d")));
  }

  @Test
  void refusesASecondDocumentUnlessItIsEmpty() {
    YamlField.checkSingleDocument("---\n" + YAML + "---\n");
    assertThatThrownBy(() -> YamlField.checkSingleDocument(YAML.replace("windows", "---\nwindows")))
        .hasMessageContaining("second YAML document starts on line 5");
  }

  @Test
  void refusesARepeatedField() {
    assertThatThrownBy(() -> ConfigParser.parse(YAML + "retention: 90d\n"))
        .hasMessageContaining("Duplicate field 'retention'");
  }

  @ParameterizedTest
  @CsvSource({
    "speed: 720,speed: 0,clock.speed",
    "+01:00,'',clock.origin",
    "float32,float,features[0].type",
    "country,amount,features[1].name",
    "partitions: 4,partitions: 0,label_sources[0].partitions",
    "6h,6 hours,label_sources[1].min_delay",
    "1h,24h,windows[1]",
    "180d,30d,retention",
    "retention,retension,retension",
    "0.9},'0.9, delay_prior: {1d: 0.5, 7d: 0.4}}',training.delay_prior.7d",
    "0.9},'0.9, delay_prior: {1d: 30}}',training.delay_prior.1d",
    "0.9},'0.9, delay_prior: {soon: 1}}',training.delay_prior.soon",
    "0.9},'0.9, delay_prior: 7d}',training.delay_prior",
    "0.9,1.5,training.completeness_threshold"
  })
  void namesTheInvalidField(String original, String replacement, String field) {
    assertThatThrownBy(() -> ConfigParser.parse(YAML.replace(original, replacement)))
        .isInstanceOf(ServiceException.class)
        .hasMessageStartingWith(field + " ");
  }

  @Test
  void limitsThePartitionsOfAllSources() {
    String yaml =
        "label_sources: [{name: a, partitions: 1024}, {name: b, partitions: 1024}, {name: c}]\nfeatures: []";
    assertThatThrownBy(() -> ConfigParser.parse(yaml))
        .hasMessage("label_sources must have at most 2048 partitions in total, not 2049");
  }
}
