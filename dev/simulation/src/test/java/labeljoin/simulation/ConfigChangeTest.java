package labeljoin.simulation;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import labeljoin.control.AdminClient;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Window;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.SourcedLabel;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The edge cases of changing sources, windows and the retention. A day lasts 5 s. */
class ConfigChangeTest {
  private static final long DAY_WALL_MILLIS = 5000;
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 17280}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1d]
      retention: 4d
      training: {interval: 6h}
      """;

  private final Simulator simulator =
      new Simulator(1, TestClusters.createSpec(9, ConfigParser.parse(CONFIG_YAML)));
  private final SimulatedCluster cluster = new SimulatedCluster(simulator);
  private final SimulatedReader reader = new SimulatedReader(cluster);

  @BeforeEach
  void waitForFirstCut() {
    cluster.flush();
  }

  @Test
  void aLongerRetentionKeepsLiveDataAndRestoresNone() {
    long expiredTime = simulator.getEventTime();
    score("expired", expiredTime);
    runDays(3);
    long keptTime = simulator.getEventTime();
    score("kept", keptTime);
    sendLabel("issuer", "early", keptTime);
    runDays(2);
    assertThat(reader.getPrediction("expired").records()).isEmpty();

    runCommand(admin -> admin.setRetention(20 * DAY));
    runDays(11);

    assertThat(reader.getPrediction("expired").records()).isEmpty();
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        "older than the retention",
        () -> score("expired", expiredTime));
    assertThat(reader.getPrediction("kept").examples()).hasSize(1);
    assertThat(reader.getHeldLabelCount()).isOne();
    score("early", keptTime);
    cluster.flush();
    assertThat(reader.getPrediction("early").examples())
        .singleElement()
        .satisfies(example -> assertThat(example.outcome().label()).isOne());
  }

  @Test
  void aShorterRetentionExpiresPredictionsAndHeldLabels() {
    long eventTime = simulator.getEventTime();
    score("old", eventTime);
    runDays(1);
    sendLabel("issuer", "absent", simulator.getEventTime());
    runDays(2);
    assertThat(reader.getPrediction("old").examples()).hasSize(1);

    runCommand(admin -> admin.setRetention(2 * DAY));
    cluster.flush();

    assertThat(reader.getPrediction("old").records()).isEmpty();
    assertRefused(
        ErrorCode.INVALID_ARGUMENT, "older than the retention", () -> score("old", eventTime));
    List<SourcedLabel> unmatched = new ArrayList<>();
    reader.readUnmatchedLabels(unmatched::add);
    assertThat(unmatched).hasSize(1);
  }

  @Test
  void aNewSourceHoldsOnlyLaterFrontiersAndIsNamedInTheStatus() {
    runDays(2);
    long frontier = cluster.flush().frontiers()[0];

    runCommand(admin -> admin.addSource(new LabelSource("review", 1, 0), null));
    runDays(3);

    assertThat(cluster.flush().frontiers()).containsExactly(frontier);
    assertThat(cluster.readStatus().waitReasons())
        .map(WaitReason::code)
        .contains(WaitReason.Code.WATERMARK_MISSING);
    sendBatch(new LabelBatch("review", 0, List.of(), simulator.getEventTime()));
    assertThat(cluster.flush().frontiers()[0]).isGreaterThan(frontier + 2 * DAY);
  }

  @Test
  void scorersThatRestartWithoutACoordinatorKnowEveryChange() {
    long eventTime = simulator.getEventTime();
    runCommand(admin -> admin.addSource(new LabelSource("review", 1, 0), "issuer"));
    runCommand(admin -> admin.setRetention(20 * DAY));
    listNodeIds(Role.COORDINATOR).forEach(nodeId -> simulator.getMachine(nodeId).kill());
    simulator.runForMillis(5 * DAY_WALL_MILLIS);
    listNodeIds(Role.SCORER).forEach(cluster::start);

    score("old", eventTime);
    sendLabel("review", "old", eventTime);

    listNodeIds(Role.COORDINATOR).forEach(cluster::start);
    cluster.setFinalConfig(
        simulator
            .getCluster()
            .config()
            .applyChanges(cluster.getNode("n1").state().getSchema().configChanges()));
    cluster.flush();
    assertThat(new SimulatedReader(cluster).getPrediction("old").labels())
        .map(SourcedLabel::source)
        .containsExactly("review");
  }

  @Test
  void aScorerThatMissedTheChangesRefusesNothingThatTheyAllow() {
    long eventTime = simulator.getEventTime();
    String scorerId = listNodeIds(Role.SCORER).getFirst();
    simulator.getMachine(scorerId).kill();
    runCommand(admin -> admin.addSource(new LabelSource("review", 1, 0), null));
    runCommand(admin -> admin.setRetention(20 * DAY));
    listNodeIds(Role.COORDINATOR).forEach(nodeId -> simulator.getMachine(nodeId).kill());
    simulator.runForMillis(5 * DAY_WALL_MILLIS);
    cluster.start(scorerId);

    // Each call is repeated after UNAVAILABLE, and any other refusal fails the test.
    cluster.setAvoidedMachines(
        simulator.getMachines().stream()
            .filter(machine -> !machine.getId().equals(scorerId))
            .toList());
    sendLabel("review", "old", eventTime);
    score("old", eventTime);

    assertThat(cluster.getNode(scorerId).state().getSchema().configChanges()).hasSize(2);
  }

  @Test
  void aRepeatedOrRefusedCommandMakesNoVersion() {
    for (int count = 0; count < 2; count++) {
      runCommand(admin -> admin.addSource(new LabelSource("review", 2, HOUR), "issuer"));
      runCommand(admin -> admin.addWindow(new Window("6h", 6 * HOUR)));
      runCommand(admin -> admin.setRetention(5 * DAY));
    }
    assertCommandRefused(
        ErrorCode.CONFLICT,
        "source review exists",
        admin -> admin.addSource(new LabelSource("review", 2, HOUR), null));
    assertCommandRefused(
        ErrorCode.CONFLICT,
        "source issuer exists",
        admin -> admin.addSource(new LabelSource("issuer", 1, 0), null));
    assertCommandRefused(
        ErrorCode.INVALID_ARGUMENT,
        "unknown source \"isuer\"",
        admin -> admin.addSource(new LabelSource("other", 1, 0), "isuer"));
    assertCommandRefused(
        ErrorCode.CONFLICT,
        "window 6h exists",
        admin -> admin.addWindow(new Window("360m", 6 * HOUR)));
    assertCommandRefused(
        ErrorCode.INVALID_ARGUMENT,
        "shorter than the longest window, 1d",
        admin -> admin.addWindow(new Window("2d", 2 * DAY)));
    assertCommandRefused(
        ErrorCode.INVALID_ARGUMENT,
        "at least the longest window, 1d",
        admin -> admin.setRetention(HOUR));

    CutSummary cut = cluster.flush();
    assertThat(cut.configVersion()).isEqualTo(3);
    assertThat(cut.frontiers()).hasSize(2);
    assertThat(cut.watermarks()).hasSize(3);
  }

  private void runDays(int dayCount) {
    for (int count = 0; count < 5 * dayCount; count++) {
      simulator.runForMillis(DAY_WALL_MILLIS / 5);
      sendBatch(new LabelBatch("issuer", 0, List.of(), simulator.getEventTime()));
    }
    cluster.flush();
  }

  private List<String> listNodeIds(Role role) {
    return simulator.getCluster().getInitialNodes(role).stream().map(NodeSpec::id).toList();
  }

  private void score(String requestId, long eventTime) {
    var request = new ScoreRequest(requestId, eventTime, "m", Map.of(), 0);
    cluster.callUntilAvailable(
        scorer -> scorer.batchScorer().score(cluster.getTypes().toRecord(request)));
  }

  private void sendLabel(String source, String requestId, long labelTime) {
    sendBatch(
        new LabelBatch(
            source, 0, List.of(new Label(requestId, labelTime, Label.Value.FRAUD, 0)), null));
  }

  private void sendBatch(LabelBatch batch) {
    cluster.callUntilAvailable(scorer -> scorer.labels().append(ApiTypes.toBatch(batch)));
  }

  private void runCommand(Function<AdminClient, CompletableFuture<?>> command) {
    cluster.callUntilAvailable(scorer -> command.apply(scorer.admin()).thenApply(_ -> true));
  }

  private void assertCommandRefused(
      ErrorCode code, String message, Function<AdminClient, CompletableFuture<?>> command) {
    assertRefused(code, message, () -> runCommand(command));
  }

  private static void assertRefused(ErrorCode code, String message, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            ServiceException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(code));
  }
}
