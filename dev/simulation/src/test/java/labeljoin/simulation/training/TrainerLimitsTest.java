package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds on how long training stops, how large a round is, and how long it keeps a record. */
class TrainerLimitsTest {
  private static final long TIMEOUT_MILLIS = TrainingFixture.TIMEOUT_MILLIS;

  @ParameterizedTest
  @CsvSource({"3,0", "3,1", "3,2", "9,0", "9,1", "9,2"})
  void twoZonesThatCannotReachEachOtherDelayAModelByAtMostTenSeconds(int nodeCount, int zoneIndex) {
    TrainingFixture fixture = new TrainingFixture(3, nodeCount);
    fixture.waitForVersions(5, TIMEOUT_MILLIS);
    List<NodeSpec> nodes = fixture.simulator.getCluster().initialNodes();
    String reachableZone =
        nodes.stream().map(NodeSpec::zone).distinct().sorted().toList().get(zoneIndex);
    for (NodeSpec sender : nodes) {
      for (NodeSpec receiver : nodes) {
        if (Stream.of(sender.zone(), receiver.zone(), reachableZone).distinct().count() == 3) {
          fixture.simulator.getNetwork().block(sender.id(), receiver.id());
        }
      }
    }
    for (int count = 0; count < 8; count++) {
      fixture.waitForVersions(1, 10_000);
    }
  }

  @Test
  void aBacklogIsTrainedInBoundedRoundsOfWhichOnlyTheLastIsPublished() {
    TrainingFixture fixture =
        new TrainingFixture(
            4,
            3,
            SteadyTraffic.CONFIG_YAML
                .replace("interval: 1h", "interval: 2d")
                .replace("retention: 20d", "retention: 400d"));
    fixture.simulator.runForMillis(100_000);

    List<ModelManifest> manifests = fixture.reader.getManifests(0);
    double roundCount = countRounds(fixture);
    assertThat(manifests).hasSizeLessThanOrEqualTo(4);
    assertThat(roundCount)
        .isGreaterThanOrEqualTo(manifests.getLast().cut() / 64.0)
        .isGreaterThan(manifests.size() + 1);
    fixture.assertExactCounts(manifests.getLast());
    fixture.assertReproducible(manifests.getLast().version());
  }

  @Test
  void aBurstWithinFewCutsIsTrainedInRoundsOfBoundedSize() {
    TrainingFixture fixture =
        new TrainingFixture(
            4, 3, SteadyTraffic.CONFIG_YAML.replace("interval: 1h", "interval: 10h"));
    fixture.waitForVersions(1, TIMEOUT_MILLIS);
    long firstCut = fixture.reader.getManifests(0).getLast().cut();
    double firstRoundCount = countRounds(fixture);
    int burstSize = 12_000;
    for (int index = 0; index < burstSize; index++) {
      fixture.cluster.score("n1", fixture.traffic.createRequest(0), TIMEOUT_MILLIS);
      fixture.simulator.runForMillis(index % 3 == 0 ? 1 : 0);
    }
    fixture.waitForVersions(1, TIMEOUT_MILLIS);

    ModelManifest manifest = fixture.reader.getManifests(0).getLast();
    assertThat(manifest.cut() - firstCut)
        .as("cuts, which alone need two rounds")
        .isLessThan(2 * 64);
    assertThat(manifest.windows().getFirst().exampleCount()).isGreaterThan(burstSize);
    assertThat(countRounds(fixture) - firstRoundCount)
        .as("rounds of at most 4,000 predictions and examples")
        .isGreaterThanOrEqualTo(2.0 * burstSize / 4000);
    fixture.assertExactCounts(manifest);
    fixture.assertReproducible(manifest.version());
  }

  private static double countRounds(TrainingFixture fixture) {
    return fixture
        .simulator
        .getMachine(fixture.getProgress().trainerNodeId())
        .getProcess()
        .getMetrics()
        .getValue("training_rounds_total");
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "paused", "held", "idle", "short retention"})
  void anExpiredRecordLeavesTheCheckpointsWithinAnEighthOfTheRetention(String state) {
    String windows = state.equals("short retention") ? "45h]" : "12h]";
    TrainingFixture fixture =
        new TrainingFixture(
            5,
            3,
            SteadyTraffic.CONFIG_YAML
                .replace("retention: 20d", "retention: 2d")
                .replace("12h]", windows));
    long retention = fixture.simulator.getCluster().config().retentionMillis();
    fixture.simulator.runForMillis(20_000);
    long endTime = fixture.simulator.getEventTime();
    Set<String> requestIds =
        fixture.traffic.getScored().stream()
            .map(scored -> scored.request().requestId())
            .collect(Collectors.toSet());
    assertThat(findCheckpointedIds(fixture)).containsAnyElementsOf(requestIds);
    switch (state) {
      case "paused" -> fixture.runAdminCommand(ModelAdmin::pause);
      case "held" -> fixture.traffic.setFeedMode(SteadyTraffic.FeedMode.SILENT);
      case "idle" -> fixture.traffic.stopPayments();
      default -> {}
    }

    fixture.simulator.waitUntil(
        "the time has passed",
        () ->
            state.equals("short retention")
                // The last window postpones the expiry.
                ? fixture.cluster.getNode("n1").state().get(StateKeys.NEWEST_CUT).getExpiryTime()
                    >= endTime + retention / 8
                : fixture.simulator.getEventTime() >= endTime + retention * 9 / 8,
        100_000);
    assertThat(findCheckpointedIds(fixture).stream().filter(requestIds::contains)).isEmpty();
    if (state.equals("running") || state.equals("short retention")) {
      // At this speed, the newest version may already be older than a reproducible one must be.
      if (getNewestVersionAge(fixture) >= retention / 32) {
        int version = fixture.getProgress().modelVersion();
        fixture.simulator.waitUntil(
            "a version is published", () -> fixture.getProgress().modelVersion() > version, 5000);
      }
      fixture.assertReproducible(fixture.getProgress().modelVersion());
    }
  }

  /** Returns the event time since that version's cut. */
  private static long getNewestVersionAge(TrainingFixture fixture) {
    long cut = fixture.reader.getManifests(0).getLast().cut();
    long cutTime =
        fixture
            .cluster
            .callUntilAvailable(scorer -> scorer.services().cuts().readSummary(cut))
            .time();
    return fixture.simulator.getEventTime() - cutTime;
  }

  @Test
  void withoutATrainerAJoinerTrainsSoThatExpiredRecordsAreErased() {
    PipelineConfig config =
        ConfigParser.parse(SteadyTraffic.CONFIG_YAML.replace("retention: 20d", "retention: 2d"));
    List<Role> roles = List.of(Role.SCORER, Role.JOINER, Role.COORDINATOR);
    List<NodeSpec> nodes =
        TestClusters.createSpec(4).initialNodes().stream()
            .map(
                node ->
                    new NodeSpec(
                        node.id(),
                        node.zone(),
                        node.id().equals("n4") ? List.of(Role.TRAINER) : roles,
                        node.host(),
                        node.basePort()))
            .toList();
    TrainingFixture fixture =
        new TrainingFixture(5, new ClusterSpec("test", 42, 1_800_000_000_000L, config, nodes));
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    String marker = "MarkedPayment/Zq";
    long eventTime = fixture.simulator.getEventTime();
    ScoreRequest request = new ScoreRequest(marker, eventTime, "m", Map.of(), 0);
    fixture.simulator.await(fixture.cluster.score("n1", request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    assertThat(fixture.listFilesContaining(marker)).isNotEmpty();

    fixture.simulator.getMachine("n4").kill();
    fixture.waitForVersions(5, TIMEOUT_MILLIS);
    fixture.assertExactCounts(fixture.reader.getManifests(0).getLast());
    // The joiner misses the trainer's return, so both train for a moment.
    String joinerId = fixture.getProgress().trainerNodeId();
    assertThat(joinerId).isIn("n1", "n2", "n3");
    fixture.simulator.getMachine(joinerId).setPaused(true);
    fixture.cluster.start("n4");
    fixture.waitForProgress(
        "the trainer has taken over",
        progress -> "n4".equals(progress.trainerNodeId()),
        TIMEOUT_MILLIS);
    fixture.simulator.getMachine(joinerId).setPaused(false);
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    fixture.assertExactCounts(fixture.reader.getManifests(0).getLast());
    fixture.simulator.getMachine("n4").kill();
    // On a fast clock, rule 13 adds several rounds.
    long deadline =
        eventTime
            + config.retentionMillis() * 11 / 10
            + config.dedupeWindowMillis()
            + 4 * config.trainingIntervalMillis();
    fixture.simulator.waitUntil(
        "the deadline for erasure has passed",
        () -> fixture.simulator.getEventTime() >= deadline,
        100_000);

    assertThat(fixture.listFilesContaining(marker)).isEmpty();
    fixture.cluster.start("n4");
    fixture.waitForProgress(
        "the trainer has taken over",
        progress -> "n4".equals(progress.trainerNodeId()),
        TIMEOUT_MILLIS);
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    fixture.assertReproducible(fixture.getProgress().modelVersion());
  }

  /**
   * A record holds its request id in clear text, after its length. Shorter ids would match by
   * chance.
   */
  private static Set<String> findCheckpointedIds(TrainingFixture fixture) {
    Pattern requestId = Pattern.compile("\\x04r[0-9]{3}|\\x05r[0-9]{4}");
    return fixture.simulator.getMachines().stream()
        .flatMap(machine -> machine.getDisk().takeSnapshot().entrySet().stream())
        .filter(file -> file.getKey().contains("trainer-"))
        .flatMap(
            file ->
                requestId
                    .matcher(new String(file.getValue(), StandardCharsets.ISO_8859_1))
                    .results())
        .map(match -> match.group().substring(1))
        .collect(Collectors.toSet());
  }
}
