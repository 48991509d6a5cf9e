package labeljoin.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import labeljoin.core.format.Codec;
import labeljoin.core.format.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * {@link Codec} stores the names of record components and enum constants, so a rename would turn
 * stored values into zeros. The golden file of {@link StoredFormats} pins them. To rename a
 * component, give it {@code @JsonProperty} with its old name. To rename a class, edit its lines.
 */
class StoredFormatsTest {
  /** The components that a release has stored, and whose values no later one needs. */
  private static final Set<String> DELETED_COMPONENTS =
      Set.of(
          "labeljoin.control.completeness.DeliveryHistory$Saved/feedStarts",
          "labeljoin.control.source.LegacySources$OldPartition/positions/0/recentRejectedOffsets",
          "labeljoin.control.source.LegacySources$OldSource/fraudSampleMessageCount",
          "labeljoin.control.source.LegacySources$OldSource/fraudSampleRejectedCount",
          "labeljoin.control.source.LegacySources$OldSource/sampleMessageCount",
          "labeljoin.control.source.LegacySources$OldSource/sampleRejectedCount",
          "labeljoin.control.source.LegacySources$OldSource/state/importEndTime",
          "labeljoin.control.source.LegacySources$OldSource/state/recentImports",
          "labeljoin.core.cluster.SourceStates/sources/0/held",
          "labeljoin.core.cluster.SourceStates/sources/0/importEndTime",
          "labeljoin.core.cluster.SourceStates/sources/0/recentImports",
          "labeljoin.learning.gate.PublicationGate$State/level/mix",
          "labeljoin.learning.gate.PublicationGate$State/level/former",
          "labeljoin.learning.gate.PublicationGate$State/level/hold/startDay",
          "labeljoin.learning.gate.PublicationGate$State/level/hold/lastFindingDay",
          "labeljoin.learning.gate.PublicationGate$State/level/anchors/0/paymentCount",
          "labeljoin.learning.gate.PublicationGate$State/level/anchors/0/fraudCount",
          "labeljoin.learning.gate.PublicationGate$State/level/anchors/0/delivered",
          "labeljoin.learning.gate.PublicationGate$State/level/anchors/0/suspect",
          "labeljoin.learning.gate.PublicationGate$State/level/anchors/0/meanScore",
          "labeljoin.learning.gate.PublicationGate$State/level/anchors/0/frontierDay",
          "labeljoin.learning.learner.Learner$State/formerFits",
          "labeljoin.learning.learner.Learner$State/fit/refusalCount");

  static List<String> readGoldenLines() throws IOException {
    return Files.readAllLines(StoredFormats.GOLDEN_FILE);
  }

  @ParameterizedTest
  @MethodSource("readGoldenLines")
  void stillReads(String line) throws Exception {
    String[] words = line.split(" ", 3);
    switch (words[0]) {
      case "envelope" -> {
        int version = Integer.parseInt(words[2]);
        assertThat(StoredFormats.findConstants(Envelope.class).values())
            .anyMatch(
                envelope ->
                    envelope.magic().equals(words[1])
                        && envelope.minFormatVersion() <= version
                        && version <= envelope.formatVersion());
      }
      case "constant" ->
          assertThat(Codec.decode(Codec.encode(words[2]), Class.forName(words[1]))).isNotNull();
      default -> {
        byte[] golden = HexFormat.of().parseHex(words[2]);
        byte[] rewritten = Codec.encode(Codec.decode(golden, Class.forName(words[1])));
        assertKept(
            words[1],
            Codec.decode(golden, JsonNode.class),
            Codec.decode(rewritten, JsonNode.class));
      }
    }
  }

  @Test
  void theGoldenFileHasEveryCurrentFormat() throws Exception {
    assertThat(readGoldenLines())
        .as("run StoredFormats.main to add a new format")
        .containsAll(StoredFormats.describeFormats());
  }

  @Test
  void aMagicNumberNamesOneFormat() throws Exception {
    Map<String, Field> fieldsByFormat = new HashMap<>();
    StoredFormats.findConstants(Envelope.class)
        .forEach(
            (field, envelope) ->
                assertThat(fieldsByFormat.put(envelope.magic() + envelope.formatVersion(), field))
                    .as("%s", field)
                    .isNull());
  }

  /** Asserts that {@code actual} has every value of {@code golden}. It may have more members. */
  private static void assertKept(String path, JsonNode golden, JsonNode actual) {
    if (DELETED_COMPONENTS.contains(path)) {
      assertThat(actual.isMissingNode()).as(path).isTrue();
    } else if (golden.isObject()) {
      golden.forEachEntry((name, value) -> assertKept(path + "/" + name, value, actual.path(name)));
    } else if (golden.isArray()) {
      assertKept(path + "/0", golden.path(0), actual.path(0));
    } else {
      assertThat(actual.toString()).as(path).isEqualTo(golden.toString());
    }
  }
}
