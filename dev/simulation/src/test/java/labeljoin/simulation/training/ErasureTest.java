package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteReader;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.Pages;
import labeljoin.core.join.Shard;
import labeljoin.core.record.Alias;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.store.HashRange;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.ReadService;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.testkit.SimulatedBucket;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.TestExamples;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An expired or erased record is in no file of any node an eighth of the retention later. */
class ErasureTest {
  private static final long DAY = 86_400_000;
  private static final long RETENTION = 16 * DAY;
  private static final long TIMEOUT_MILLIS = 5000;
  private static final int SPEED = 7200;

  /**
   * Its records are labelled and retried, so that they reach the trainer and the attempts' table.
   */
  private static final String MARKER = "CardFingerprint/Zq";

  private static final String CONFIG_YAML =
      SteadyTraffic.CONFIG_YAML
          .replace("retention: 20d", "retention: 16d")
          .replace("speed: 3600", "speed: " + SPEED)
          .replace("type: float32}", "type: float32}, {name: card, type: string}");

  private TrainingFixture fixture;

  @Test
  void aBackfilledRecordLeavesFilesThatHoldLiveOnes() {
    fixture = new TrainingFixture(3, 3, CONFIG_YAML);
    fixture.waitForVersions(1, TrainingFixture.TIMEOUT_MILLIS);
    long eventTime = fixture.simulator.getEventTime() - RETENTION + DAY;
    for (int index = 0; index < 8; index++) {
      score("old" + index, eventTime, MARKER, 0);
      score("old" + index, eventTime, MARKER + "retry", 1);
      score("live" + index, eventTime + RETENTION / 2, "kept", 0);
      score("live" + index, eventTime + RETENTION / 2, "kept retry", 1);
      var label = new Label("old" + index, eventTime, Label.Value.FRAUD, 0);
      fixture.simulator.await(
          fixture.cluster.sendLabels(
              "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
          TIMEOUT_MILLIS);
    }
    fixture.simulator.runForMillis(DAY / 2 / SPEED);
    assertThat(fixture.listFilesContaining(MARKER)).anyMatch(path -> path.contains("join"));

    fixture.simulator.runForMillis(
        (eventTime + RETENTION * 9 / 8 - fixture.simulator.getEventTime()) / SPEED);

    assertThat(fixture.listFilesContaining(MARKER)).isEmpty();
    for (int index = 0; index < 8; index++) {
      assertThat(fixture.reader.getPrediction("live" + index).records())
          .extracting(record -> record.request().features().get("card"))
          .containsExactlyInAnyOrder("kept", "kept retry");
    }
  }

  @Test
  void anErasedCardLeavesEveryFileAndObjectThoughTheControllerIsKilled() {
    fixture =
        new TrainingFixture(
            3, 3, CONFIG_YAML + "cold_storage: {url: 's3://bucket', hot_period: 5h}");
    fixture.waitForVersions(1, TrainingFixture.TIMEOUT_MILLIS);
    long eventTime = fixture.simulator.getEventTime();
    for (int index = 0; index < 40; index++) {
      String card = index % 2 == 0 ? MARKER : "CardOfAnother/Xw";
      score("pay" + index, eventTime, card, 0);
      score("pay" + index, eventTime, card, 1);
      var label = new Label("pay" + index, eventTime, Label.Value.FRAUD, 0);
      fixture.simulator.await(
          fixture.cluster.sendLabels(
              "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
          TIMEOUT_MILLIS);
    }
    fixture.simulator.runForMillis(2 * DAY / SPEED);
    assertThat(isInBucket(MARKER)).isTrue();
    assertThat(fixture.listFilesContaining(MARKER)).anyMatch(path -> path.contains("archive"));

    ErasureProtocol.Status status = startErasure();
    assertThat(status.state()).isEqualTo(ErasureProtocol.State.RUNNING);
    fixture.getNodeIds(Role.COORDINATOR).forEach(fixture.cluster::start);
    assertThat(waitForJob(status).result().matchedIds()).hasSize(20);
    assertThat(fixture.reader.getPrediction("pay0").records()).isEmpty();
    fixture.waitForVersions(2, TrainingFixture.TIMEOUT_MILLIS);
    fixture.assertReproducible(fixture.getProgress().modelVersion());

    // The bucket's objects are deleted by passes that are at least 10 s of wall time apart.
    fixture.simulator.runForMillis(RETENTION / 8 / SPEED + 30_000);
    assertThat(fixture.listFilesContaining(MARKER)).isEmpty();
    assertThat(isInBucket(MARKER)).isFalse();
    assertThat(isInBucket("CardOfAnother/Xw")).isTrue();
    assertThat(fixture.reader.getPrediction("pay1").records()).hasSize(2);
    fixture.waitForVersions(2, TrainingFixture.TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, true"})
  void aLongerRetentionKeepsTheDeadlineOfAnEarlierErasure(boolean isFinalized, boolean isIdle) {
    String configYaml = CONFIG_YAML + "cold_storage: {url: 's3://bucket', hot_period: 5h}";
    fixture =
        isFinalized
            ? new TrainingFixture(3, 3, configYaml)
            : TrainingFixture.createUnfinalized(3, 3, configYaml);
    scoreFraud("cold", MARKER);
    fixture.simulator.runForMillis(2 * DAY / SPEED);
    Preconditions.checkState(isInBucket(MARKER), "the card is not in cold storage");
    if (isIdle) {
      fixture.traffic.stopPayments();
      fixture.runAdminCommand(ModelAdmin::pause);
    }
    scoreFraud("recent", MARKER);
    assertThat(waitForJob(startErasure()).result().matchedIds()).hasSize(2);
    long deadline = fixture.simulator.getEventTime() + RETENTION / 8;

    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().setRetention(3650 * DAY).thenApply(_ -> true));
    // A later erasure must not take the earlier one into its batch.
    fixture.simulator.runForMillis(DAY / 2 / SPEED);
    callController(ErasureProtocol.START, new ErasureProtocol.Selection(null, List.of("later")));
    fixture.simulator.runForMillis((deadline - fixture.simulator.getEventTime()) / SPEED);

    assertThat(fixture.listFilesContaining(MARKER)).isEmpty();
    // The bucket's objects are deleted by passes that are at least 10 s of wall time apart.
    fixture.simulator.runForMillis(30_000);
    assertThat(isInBucket(MARKER)).isFalse();
  }

  @Test
  void anErasedCardLeavesTheBucketByTheDeadlineOfAShorterRetention() {
    fixture =
        new TrainingFixture(
            3,
            3,
            CONFIG_YAML.replace("retention: 16d", "retention: 3650d")
                + "cold_storage: {url: 's3://bucket', hot_period: 5h}");
    fixture.simulator.runForMillis(15_000);
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().setRetention(RETENTION).thenApply(_ -> true));
    scoreFraud("pay", MARKER);
    fixture.simulator.runForMillis(2 * DAY / SPEED);
    Preconditions.checkState(isInBucket(MARKER), "the card is not in cold storage");

    waitForJob(startErasure());
    fixture.simulator.runForMillis(RETENTION / 8 / SPEED + 30_000);

    assertThat(isInBucket(MARKER)).isFalse();
  }

  @Test
  void aRepeatedErasureListsThePurgedIdsUntilACommandHasSavedThem() {
    fixture =
        new TrainingFixture(
            3,
            3,
            CONFIG_YAML
                .replace("speed: " + SPEED, "speed: 600")
                .replace("retention: 16d", "retention: 14d"));
    fixture.traffic.stopPayments();
    fixture.traffic.stopFeeds();
    score("erased-id", fixture.simulator.getEventTime(), MARKER, 0);
    waitForJob(startErasure());
    fixture.getNodeIds(Role.COORDINATOR).forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(620_000);
    Preconditions.checkState(
        fixture.listFilesContaining(MARKER).isEmpty(), "the card is not purged");

    ErasureProtocol.Status repeated = waitForJob(startErasure());
    assertThat(repeated.result().matchedIds()).containsExactly("erased-id");

    callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(repeated.jobId(), true));
    assertThat(waitForJob(startErasure()).result().matchedIds()).isEmpty();
    fixture.simulator.runForMillis(610_000);
    assertThat(fixture.simulator.getMetadata().getEntries().keySet())
        .noneMatch(key -> key.startsWith("erasure.job."));
  }

  enum NodeState {
    BUSY,
    IDLE,
    DRAINED,
    RETURNING
  }

  /**
   * Plants a marker in each value that a payment brings, through a fourth node that then has {@code
   * nodeState}. Rule 13 covers only the records, and an erasure the labels and aliases too.
   */
  @ParameterizedTest
  @CsvSource({
    "BUSY, true", "IDLE, true", "DRAINED, true", "RETURNING, true",
    "BUSY, false", "IDLE, false", "DRAINED, false", "RETURNING, false"
  })
  void noMarkerOutlastsTheDeadlineOnAnyNode(NodeState nodeState, boolean isErased) {
    fixture =
        new TrainingFixture(
            5,
            3,
            CONFIG_YAML
                + """
                aggregates:
                  - {name: card_count, key: card, function: count, window: 16d}
                  - {name: merchant_cards, key: merchant_id, function: distinct_count, feature: card, window: 16d}
                cold_storage: {url: 's3://bucket', hot_period: 5h}
                """);
    SimulatedMachine added =
        fixture.simulator.addMachine(
            new NodeSpec("n4", "a", List.of(Role.SCORER, Role.JOINER), "127.0.0.1", 9900));
    fixture.cluster.start("n4");
    fixture.simulator.runForMillis(15_000);
    long eventTime = fixture.simulator.getEventTime() - (isErased ? 0 : RETENTION - DAY);
    plantMarkers(eventTime, isErased);
    fixture.simulator.runForMillis(DAY / 2 / SPEED);
    assertThat(fixture.listFilesContaining(MARKER)).anyMatch(path -> path.startsWith("n4/"));

    switch (nodeState) {
      case BUSY -> {}
      case IDLE -> fixture.traffic.stopPayments();
      case DRAINED ->
          fixture.cluster.callUntilAvailable(
              scorer -> scorer.admin().drainNode("n4").thenApply(_ -> true));
      case RETURNING -> added.kill();
    }
    long deadline = eventTime + RETENTION * 9 / 8;
    if (isErased) {
      assertThat(waitForJob(startErasure()).result().matchedIds()).hasSize(24);
      deadline = fixture.simulator.getEventTime() + RETENTION / 8;
    }
    fixture.simulator.runForMillis((deadline - fixture.simulator.getEventTime()) / SPEED);
    if (nodeState == NodeState.RETURNING) {
      fixture.cluster.start("n4");
    }
    // The bucket's objects are deleted by passes that are at least 10 s of wall time apart.
    fixture.simulator.runForMillis(30_000);

    assertThat(fixture.listFilesContaining(MARKER)).isEmpty();
    assertThat(isInBucket(MARKER)).isFalse();
    assertThat(fixture.simulator.getMetadata().getEntries().values())
        .noneMatch(
            entry -> new String(entry.value(), StandardCharsets.ISO_8859_1).contains(MARKER));
  }

  private void plantMarkers(long eventTime, boolean marksLabels) {
    String labelPrefix = marksLabels ? MARKER : "";
    for (int index = 0; index < 24; index++) {
      String requestId = "pay" + index;
      for (int attempt = 0; attempt < 2; attempt++) {
        var request = new ScoreRequest(requestId, eventTime, "m", Map.of("card", MARKER), attempt);
        fixture.simulator.await(
            fixture.cluster.score("n4", request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
      }
      var alias = new Alias(labelPrefix + "charge" + index, requestId);
      String labelId = labelPrefix + "dispute";
      List<LabelService.Label> labels =
          List.of(
              new LabelService.Label(
                  requestId, eventTime, LabelValue.FRAUD, 0, false, labelId, null, false),
              new LabelService.Label(
                  alias.name(), eventTime, LabelValue.FRAUD, 1, true, labelId, null, false),
              // It is held, since no prediction has its event time.
              new LabelService.Label(
                  requestId, eventTime, LabelValue.FRAUD, 2, false, labelId, eventTime - 1, false));
      fixture.cluster.callUntilAvailable(
          scorer ->
              scorer.labels().append(new LabelService.Batch("customer", 1, labels, Times.NONE)));
      fixture.cluster.callUntilAvailable(
          scorer ->
              scorer
                  .labels()
                  .appendAliases(new LabelService.AliasBatch(List.of(alias), Times.NONE)));
    }
  }

  /** The isolated node is the scorer of the export, and the former owner of some partitions. */
  @Test
  void aNodeThatMissedAnErasureDoesNotExportItsRowsAsOfAnEarlierCut() {
    fixture = new TrainingFixture(3, 3, CONFIG_YAML);
    for (int index = 0; index < 40; index++) {
      score("pay" + index, fixture.simulator.getEventTime(), MARKER, 0);
    }
    long cut = fixture.cluster.flush().number();
    assertThat(exportPredictions("n3", cut)).contains("pay0");
    fixture.simulator.getNetwork().isolate("n3");
    fixture.simulator.runForMillis(5000);

    ErasureProtocol.Status status = waitForJob(startErasure());

    assertThat(status.result().matchedIds()).hasSize(40);
    assertThat(exportPredictions("n3", cut))
        .doesNotContainAnyElementsOf(status.result().matchedIds());
  }

  @Test
  @ExpectedToFail(
      value = "erasure-7: the change feed needs the key of an erased prediction until it expires",
      withExceptions = AssertionError.class)
  void theRequestIdOfAnErasedPredictionLeavesEveryFile() {
    fixture = new TrainingFixture(3, 3, CONFIG_YAML);
    String requestId = "PaymentOfTheCard/Yv";
    score(requestId, fixture.simulator.getEventTime(), MARKER, 0);

    startErasure();
    fixture.simulator.runForMillis(RETENTION / 8 / SPEED);

    Preconditions.checkState(fixture.listFilesContaining(MARKER).isEmpty(), "the card is erased");
    assertThat(fixture.listFilesContaining(requestId)).isEmpty();
  }

  @Test
  void manifestsCountTheExamplesThatWereErasedBeforeARound() {
    fixture = new TrainingFixture(3, 3, CONFIG_YAML.replace("retention: 16d", "retention: 400d"));
    fixture.waitForVersions(1, TrainingFixture.TIMEOUT_MILLIS);
    fixture.runAdminCommand(ModelAdmin::pause);
    long eventTime = fixture.simulator.getEventTime();
    score("pay", eventTime, MARKER, 0);
    var label = new Label("pay", eventTime, Label.Value.FRAUD, 0);
    fixture.simulator.await(
        fixture.cluster.sendLabels(
            "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
    fixture.traffic.stopPayments();
    fixture.simulator.runForMillis(DAY / SPEED);
    List<Example> examples = new ArrayList<>();
    long cut = fixture.reader.flush();
    fixture.reader.readExampleChanges(0, cut, examples::add);
    assertThat(waitForJob(startErasure()).state()).isEqualTo(ErasureProtocol.State.DONE);

    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.waitForVersions(1, TrainingFixture.TIMEOUT_MILLIS);

    var windows = fixture.reader.getManifests(0).getLast().windows();
    assertThat(examples).allMatch(example -> example.revision() == 1);
    assertThat(windows.stream().mapToLong(ModelManifest.WindowSummary::exampleCount).sum())
        .isEqualTo(examples.size());
    assertThat(windows.stream().mapToLong(ModelManifest.WindowSummary::positiveCount).sum())
        .isEqualTo(examples.stream().mapToLong(example -> example.outcome().label()).sum());
  }

  @Test
  void anErasedCardLeavesTheCheckpointsOfHourlyTraining() {
    assertThat(listFilesAtErasureDeadline("1h", () -> {})).isEmpty();
  }

  @Test
  void anErasedCardLeavesTheCheckpointsOfInfrequentTraining() {
    assertThat(listFilesAtErasureDeadline("4d", () -> {})).isEmpty();
  }

  @Test
  void anErasedCardThatWasDeclaredLostLeavesTheCheckpoints() {
    assertThat(listFilesAtErasureDeadline("1h", this::loseJoinPartitions)).isEmpty();
  }

  /** A joiner trains while no trainer is up. */
  @Test
  void lostRangesReachEveryNodeThatMayTrain() {
    fixture = new TrainingFixture(3, 9, CONFIG_YAML);
    fixture.simulator.runForMillis(15_000);
    for (String nodeId : fixture.getNodeIds(Role.JOINER)) {
      fixture.simulator.getMachine(nodeId).kill();
      fixture.simulator.getMachine(nodeId).getDisk().wipe("join/");
    }
    fixture.getNodeIds(Role.JOINER).forEach(fixture.cluster::start);
    declareDataLost();
    fixture.simulator.runForMillis(1000);

    assertThat(
            List.of(Role.TRAINER, Role.JOINER).stream()
                .flatMap(role -> fixture.getNodeIds(role).stream()))
        .allMatch(
            nodeId -> fixture.cluster.getNode(nodeId).state().get(StateKeys.LOST_RANGES) != null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostRangesArePublishedOnlyAfterTheUpgrade(boolean isFinalized) {
    fixture =
        isFinalized
            ? new TrainingFixture(3, 3, CONFIG_YAML)
            : TrainingFixture.createUnfinalized(3, 3, CONFIG_YAML);
    fixture.simulator.runForMillis(15_000);
    loseJoinPartitions();

    fixture.getNodeIds(Role.COORDINATOR).forEach(fixture.cluster::start);
    fixture.waitForVersions(1, TrainingFixture.TIMEOUT_MILLIS);

    assertThat(fixture.cluster.getNode("n1").state().get(StateKeys.LOST_RANGES) != null)
        .isEqualTo(isFinalized);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recentErasuresArePublishedOnlyAfterTheUpgrade(boolean isFinalized) {
    fixture =
        isFinalized
            ? new TrainingFixture(3, 3, CONFIG_YAML)
            : TrainingFixture.createUnfinalized(3, 3, CONFIG_YAML);
    score("pay", fixture.simulator.getEventTime(), MARKER, 0);

    assertThat(waitForJob(startErasure()).state()).isEqualTo(ErasureProtocol.State.DONE);

    assertThat(fixture.cluster.getNode("n1").state().get(StateKeys.RECENT_ERASURES) != null)
        .isEqualTo(isFinalized);
  }

  /** The erasure is in the same round as the loss, which has only the other card. */
  @Test
  void aLostPartitionHidesNoErasureOfAnIntactOneFromTraining() {
    fixture = new TrainingFixture(3, 3, CONFIG_YAML.replace("retention: 16d", "retention: 800d"));
    IdHasher hasher = new IdHasher(fixture.simulator.getCluster().idHashKey());
    Map<Boolean, List<String>> idsByLoss =
        IntStream.range(0, 400)
            .mapToObj(index -> "pay" + index)
            .collect(Collectors.partitioningBy(id -> HashRange.getSlot(hasher.hash(id)) < 1000));
    List<String> intactIds =
        idsByLoss.get(false).stream().filter(id -> hasher.hash(id) < 0).toList();
    scoreFraud(idsByLoss.get(true).getFirst(), "CardOfAnother/Xw");
    scoreFraud(intactIds.get(0), MARKER);
    scoreFraud(intactIds.get(1), "KeptCard/Vu");
    fixture.waitForVersions(4, TrainingFixture.TIMEOUT_MILLIS);
    fixture.runAdminCommand(ModelAdmin::pause);
    waitForJob(startErasure());
    fixture.simulator.runForMillis(15_000);

    loseJoinFiles("join/0-");
    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.simulator.runForMillis(40_000);

    assertThat(findMarkers(MARKER, "CardOfAnother/Xw", "KeptCard/Vu"))
        .containsExactly("KeptCard/Vu");
  }

  @Test
  void aLostObjectTakesOnlyThePaymentsOfItsTimeFromTheSamples() {
    fixture =
        new TrainingFixture(
            3, 3, CONFIG_YAML + "cold_storage: {url: 's3://bucket', hot_period: 5h}");
    scoreFraud("pay", MARKER);
    fixture.simulator.runForMillis(2 * DAY / SPEED);
    // The reused id is in the same partition.
    scoreFraud("pay", "KeptCard/Vu");
    fixture.simulator.runForMillis(DAY / SPEED);
    Preconditions.checkState(findMarkers(MARKER).size() == 1, "no checkpoint contains the card");
    SimulatedBucket bucket = fixture.simulator.getBucket();
    new TreeMap<>(bucket.getObjects())
        .forEach(
            (key, content) -> {
              if (new String(content, StandardCharsets.ISO_8859_1).contains(MARKER)) {
                bucket.replaceObject(key, null);
              }
            });
    fixture.getNodeIds(Role.JOINER).forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(10_000);
    startErasure();
    declareDataLost();

    fixture.simulator.runForMillis(DAY / SPEED);

    assertThat(findMarkers(MARKER, "KeptCard/Vu")).containsExactly("KeptCard/Vu");
  }

  /** Returns those of {@code markers} that the trainer's newest checkpoint contains. */
  private List<String> findMarkers(String... markers) {
    byte[] content =
        fixture.simulator.getMachine("n1").getDisk().takeSnapshot().entrySet().stream()
            .filter(file -> file.getKey().contains("trainer-"))
            .max(Comparator.comparing(file -> file.getKey().split("checkpoints_", 2)[1]))
            .orElseThrow()
            .getValue();
    return Stream.of(markers)
        .filter(new String(content, StandardCharsets.ISO_8859_1)::contains)
        .toList();
  }

  private void scoreFraud(String requestId, String card) {
    long eventTime = fixture.simulator.getEventTime();
    score(requestId, eventTime, card, 0);
    var label = new Label(requestId, eventTime, Label.Value.FRAUD, 0);
    fixture.simulator.await(
        fixture.cluster.sendLabels(
            "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
  }

  private void loseJoinPartitions() {
    loseJoinFiles("join/");
  }

  private void loseJoinFiles(String pathPrefix) {
    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      machine.kill();
      machine.getDisk().wipe(pathPrefix);
    }
    fixture.getNodeIds(Role.JOINER).forEach(fixture.cluster::start);
    declareDataLost();
  }

  private void declareDataLost() {
    fixture.simulator.runForMillis(10_000);
    List<String> losses =
        fixture.cluster.callUntilAvailable(scorer -> scorer.admin().declareDataLost());
    Preconditions.checkState(!losses.isEmpty(), "nothing was declared lost");
  }

  @Test
  void anErasureThatWaitsForALostObjectBlocksNoLaterOne() {
    fixture =
        new TrainingFixture(
            3, 3, CONFIG_YAML + "cold_storage: {url: 's3://bucket', hot_period: 5h}");
    score("cold", fixture.simulator.getEventTime(), MARKER, 0);
    fixture.traffic.stopPayments();
    fixture.simulator.runForMillis(2 * DAY / SPEED);
    Preconditions.checkState(isInBucket(MARKER), "the card is not in cold storage");
    SimulatedBucket bucket = fixture.simulator.getBucket();
    Map<String, byte[]> objects = new TreeMap<>(bucket.getObjects());
    objects
        .values()
        .removeIf(content -> !new String(content, StandardCharsets.ISO_8859_1).contains(MARKER));
    objects.keySet().forEach(key -> bucket.replaceObject(key, null));
    // The restart empties the block caches.
    fixture.getNodeIds(Role.JOINER).forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(10_000);
    score("local", fixture.simulator.getEventTime(), "CardOfAnother/Xw", 0);
    ErasureProtocol.Status first = waitForJob(startErasure());
    Preconditions.checkState(first.state() == ErasureProtocol.State.RUNNING, "job is %s", first);

    ErasureProtocol.Status second =
        callController(
            ErasureProtocol.START, new ErasureProtocol.Selection(null, List.of("local")));

    assertThat(waitForJob(second).state()).isEqualTo(ErasureProtocol.State.DONE);
    assertThat(fixture.reader.getPrediction("local").records()).isEmpty();
    assertThat(waitForJob(first).state()).isEqualTo(ErasureProtocol.State.RUNNING);

    objects.forEach(bucket::replaceObject);
    assertThat(waitForJob(first).state()).isEqualTo(ErasureProtocol.State.DONE);
    assertThat(fixture.reader.getPrediction("cold").records()).isEmpty();
  }

  /** Erases a card that the trainer has sampled, and returns the files that still contain it. */
  private List<String> listFilesAtErasureDeadline(String trainingInterval, Runnable beforeErasure) {
    fixture =
        new TrainingFixture(
            3, 3, CONFIG_YAML.replace("interval: 1h", "interval: " + trainingInterval));
    long eventTime = fixture.simulator.getEventTime();
    score("pay", eventTime, MARKER, 0);
    var label = new Label("pay", eventTime, Label.Value.FRAUD, 0);
    fixture.simulator.await(
        fixture.cluster.sendLabels(
            "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
    fixture.traffic.stopPayments();
    for (int dayCount = 0;
        fixture.listFilesContaining(MARKER).stream().noneMatch(path -> path.contains("archive"));
        dayCount++) {
      Preconditions.checkState(dayCount < 5, "no checkpoint contains the card");
      fixture.simulator.runForMillis(DAY / SPEED);
    }
    beforeErasure.run();
    ErasureProtocol.Status status = waitForJob(startErasure());
    Preconditions.checkState(status.state() == ErasureProtocol.State.DONE, "job is %s", status);
    fixture.simulator.runForMillis(RETENTION / 8 / SPEED);
    return fixture.listFilesContaining(MARKER);
  }

  /** Starts to erase the card {@link #MARKER}. */
  private ErasureProtocol.Status startErasure() {
    return callController(
        ErasureProtocol.START,
        ErasureProtocol.Selection.ofFeature(
            FeatureMatch.parse(
                fixture.simulator.getCluster().config().initialSchema(),
                new IdHasher(fixture.simulator.getCluster().idHashKey()),
                "card",
                MARKER)));
  }

  private ErasureProtocol.Status waitForJob(ErasureProtocol.Status started) {
    ErasureProtocol.Status status = started;
    for (int count = 0; count < 300 && status.state() == ErasureProtocol.State.RUNNING; count++) {
      fixture.simulator.runForMillis(100);
      status =
          callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(status.jobId()));
    }
    return status;
  }

  /** Returns the request ids that the export has sent before its end, or before a 503. */
  private List<String> exportPredictions(String nodeId, long cut) {
    var filter =
        new ReadService.ExampleFilter(null, cut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
    List<String> requestIds = new ArrayList<>();
    Pages<ExampleColumns> pages =
        fixture
            .simulator
            .await(fixture.cluster.getScorer(nodeId).reads().readExamples(filter, true), 60_000)
            .pages();
    try {
      for (List<ExampleColumns> page = fixture.simulator.await(pages.readNext(), 60_000);
          !page.isEmpty();
          page = fixture.simulator.await(pages.readNext(), 60_000)) {
        page.stream()
            .flatMap(batch -> TestExamples.decodeExamples(batch).stream())
            .forEach(
                example -> requestIds.add(LabelEvent.readId(new ByteReader(example.record()))));
      }
    } catch (ServiceException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
    return requestIds;
  }

  private <Q, R> R callController(Endpoint<Q, R> endpoint, Q request) {
    return fixture.cluster.callUntilAvailable(
        scorer ->
            scorer
                .services()
                .state()
                .callController(endpoint, request, TIMEOUT_MILLIS, scorer.loop()));
  }

  private boolean isInBucket(String text) {
    return fixture.simulator.getBucket().getObjects().values().stream()
        .anyMatch(content -> new String(content, StandardCharsets.ISO_8859_1).contains(text));
  }

  private void score(String requestId, long eventTime, String card, int attempt) {
    var request = new ScoreRequest(requestId, eventTime, "m", Map.of("card", card), attempt);
    fixture.simulator.await(fixture.cluster.score("n1", request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }
}
