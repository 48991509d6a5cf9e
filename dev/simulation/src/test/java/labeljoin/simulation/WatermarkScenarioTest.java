package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.cut.CutSummary;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Watermarks and clocks in whole clusters, seen through the API. */
class WatermarkScenarioTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long TIMEOUT_MILLIS = 30_000;

  /** 100 ms of wall time. */
  private static final long MAX_ERROR_MILLIS = 36_000;

  private static final List<String> SOURCES = List.of("customer", "issuer", "chargeback");

  /** An hour lasts 10 s. */
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 360}
      features: [{name: amount, type: float32}]
      label_sources:
        - {name: customer, partitions: 1}
        - {name: issuer, partitions: 1}
        - {name: chargeback, partitions: 1}
      windows: [1h]
      retention: 30d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;

  private final Simulator simulator =
      new Simulator(1, TestClusters.createSpec(3, ConfigParser.parse(CONFIG_YAML)));
  private final SimulatedCluster cluster = new SimulatedCluster(simulator);
  private final ScoreRequest payment =
      new ScoreRequest("payment", simulator.getEventTime(), "merchant", Map.of("amount", 1f), 0);

  @Test
  void noFrontierPassesASourceThatStaysSilentAfterARestart() {
    scorePayment();
    simulator.runForMillis(1000);
    long lastWatermark = simulator.getEventTime();
    sendWatermarks(SOURCES, lastWatermark);
    restartAfterPowerLoss();
    simulator.runForMillis(30_000);

    sendWatermarks(SOURCES.subList(0, 2), simulator.getEventTime());
    CutSummary cut = cluster.flush();

    assertThat(cut.watermarks()[2]).isEqualTo(lastWatermark);
    assertThat(cut.frontiers()).containsExactly(lastWatermark - HOUR_MILLIS);
    assertThat(readExamples()).isEmpty();
  }

  @Test
  void inputsThatAreSentAgainAfterAPowerLossChangeNothing() {
    LabelBatch batch =
        new LabelBatch(
            "issuer",
            0,
            List.of(new Label("payment", payment.eventTime() + 1, Label.Value.FRAUD, 0)),
            payment.eventTime() + 1);
    scorePayment();
    simulator.runForMillis(15_000);
    sendBatch(batch);
    sendWatermarks(SOURCES, simulator.getEventTime());
    CutSummary before = cluster.flush();
    List<Example> examples = readExamples();
    assertThat(examples).singleElement().matches(example -> example.outcome().label() == 1);

    restartAfterPowerLoss();
    scorePayment();
    sendBatch(batch);

    assertThat(readExamples()).isEqualTo(examples);
    assertThat(cluster.flush().watermarks()).isEqualTo(before.watermarks());
  }

  /** Every node has the fast clock in turn, so the controller has it once. */
  @Test
  void aFastClockAndALabelFromNextYearCloseNoWindowEarly() {
    scorePayment();
    for (SimulatedMachine machine : simulator.getMachines()) {
      machine.setWallOffsetMillis(HOUR_MILLIS);
      simulator.runForMillis(1500);
      long now = simulator.getEventTime();
      Label nextYear = new Label("payment", now + 365 * 24 * HOUR_MILLIS, Label.Value.FRAUD, 0);
      assertInvalid(machine, new LabelBatch("issuer", 0, List.of(nextYear), null));
      for (String source : SOURCES) {
        assertInvalid(machine, new LabelBatch(source, 0, List.of(), now + 24 * HOUR_MILLIS));
        sendBatchTo(machine, new LabelBatch(source, 0, List.of(), now + 5 * HOUR_MILLIS));
      }

      CutSummary cut = cluster.flush();

      assertThat(cut.frontiers()[0]).isLessThan(payment.eventTime());
      assertThat(cut.time()).isLessThanOrEqualTo(simulator.getEventTime() + 360);
      machine.setWallOffsetMillis(0);
      simulator.runForMillis(100);
    }
    simulator.runForMillis(30_000);
    assertThat(readExamples()).as("silence closes no window").isEmpty();
  }

  /** A watermark 50 s of wall time ahead is valid, and is clamped to the cluster clock. */
  @ParameterizedTest
  @CsvSource({"3600000, false", "3600000, true", "-3600000, false", "-3600000, true"})
  void aWrongClockNeitherStallsNorAdvancesAWatermark(long offsetMillis, boolean restarts) {
    scorePayment();
    simulator.runForMillis(2000);
    SimulatedMachine machine = simulator.getMachines().getLast();
    machine.setWallOffsetMillis(offsetMillis);
    if (restarts) {
      machine.kill();
      cluster.start(machine.getId());
      simulator.runForMillis(500);
    }
    long sentTime = simulator.getEventTime();
    assertThat(readTime(machine)).isCloseTo(sentTime, within(MAX_ERROR_MILLIS));

    sendBatchTo(machine, new LabelBatch("issuer", 0, List.of(), sentTime + 5 * HOUR_MILLIS));
    simulator.runForMillis(5000);

    assertThat(cluster.flush().watermarks()[1]).isCloseTo(sentTime, within(MAX_ERROR_MILLIS));
    assertThat(cluster.readStatus().health().formatReasons())
        .anyMatch(reason -> reason.contains(machine.getId() + " ignores its wall clock"));
    long laterWatermark = simulator.getEventTime() - 60_000;
    sendWatermarks(SOURCES, laterWatermark);
    assertThat(cluster.flush().watermarks()).containsOnly(laterWatermark);

    machine.setWallOffsetMillis(0);
    assertThat(readTime(machine)).isEqualTo(simulator.getEventTime());
  }

  /** The controller's clamp alone would let this watermark rise until the end of the outage. */
  @Test
  void scorersConfirmEachOthersClocksWithoutAController() {
    Simulator nineNodes =
        new Simulator(1, TestClusters.createSpec(9, ConfigParser.parse(CONFIG_YAML)));
    SimulatedCluster nodes = new SimulatedCluster(nineNodes);
    nodes.flush();
    nineNodes.getMachines().forEach(SimulatedMachine::losePower);
    List<String> scorerIds = nodes.getScorerIds();
    String fastId = scorerIds.getFirst();
    nineNodes.getMachine(fastId).setWallOffsetMillis(HOUR_MILLIS);
    nodes.start(fastId);
    nodes.start(scorerIds.get(1));
    scorerIds.subList(0, 2).forEach(nodes::confirmDisk);
    nineNodes.runForMillis(2000);
    LabelBatch batch =
        new LabelBatch("issuer", 0, List.of(), nineNodes.getEventTime() + 5 * HOUR_MILLIS);
    assertThatThrownBy(
            () -> nineNodes.await(nodes.sendLabels(fastId, batch, TIMEOUT_MILLIS), TIMEOUT_MILLIS))
        .as("two clocks that disagree confirm neither")
        .hasMessageContaining("confirm this scorer's clock");

    ScoreRequest old =
        new ScoreRequest(
            "old", nineNodes.getEventTime() - 20 * 24 * HOUR_MILLIS, "merchant", Map.of(), 0);
    assertThat(nineNodes.await(nodes.score(fastId, old, TIMEOUT_MILLIS), TIMEOUT_MILLIS).score())
        .as("the payment has expired only by the fast clock")
        .isBetween(0f, 1f);

    nodes.start(scorerIds.get(2));
    nineNodes.runForMillis(2000);
    long sentTime = nineNodes.getEventTime();
    nineNodes.await(nodes.sendLabels(fastId, batch, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    nineNodes.runForMillis(20_000);
    nineNodes.getMachines().stream()
        .filter(machine -> !machine.isRunning())
        .forEach(machine -> nodes.start(machine.getId()));

    assertThat(nodes.flush().watermarks()[1]).isCloseTo(sentTime, within(MAX_ERROR_MILLIS));
  }

  @Test
  void aSlowClockAmongTwoLiveNodesDoesNotSlowTheOther() {
    scorePayment();
    simulator.runForMillis(2000);
    List<SimulatedMachine> machines = simulator.getMachines();
    machines.get(0).kill();
    simulator.runForMillis(5000);
    machines.get(1).setWallOffsetMillis(-HOUR_MILLIS);
    simulator.runForMillis(30_000);

    assertThat(readTime(machines.get(2))).isEqualTo(simulator.getEventTime());
    assertThat(readTime(machines.get(1)))
        .isCloseTo(simulator.getEventTime(), within(MAX_ERROR_MILLIS));
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void aSlowClockAmongTwoLiveNodesLosesNoWatermark(int slowIndex, int correctIndex) {
    scorePayment();
    simulator.runForMillis(2000);
    List<SimulatedMachine> machines = simulator.getMachines();
    machines.get(0).kill();
    simulator.runForMillis(5000);
    machines.get(slowIndex).setWallOffsetMillis(-3000);
    simulator.runForMillis(10_000);
    long watermark = simulator.getEventTime();

    sendBatchTo(machines.get(correctIndex), new LabelBatch("issuer", 0, List.of(), watermark));

    assertThat(cluster.flush().watermarks()[1]).isEqualTo(watermark);
  }

  private static long readTime(SimulatedMachine machine) {
    return machine.getProcess().getClusterClock().getEventTime();
  }

  private void assertInvalid(SimulatedMachine machine, LabelBatch batch) {
    assertThatThrownBy(() -> sendBatchTo(machine, batch))
        .isInstanceOfSatisfying(
            ServiceException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  private void scorePayment() {
    cluster.callUntilAvailable(
        scorer -> scorer.batchScorer().score(cluster.getTypes().toRecord(payment)));
  }

  private void sendWatermarks(List<String> sources, long watermark) {
    sources.forEach(source -> sendBatch(new LabelBatch(source, 0, List.of(), watermark)));
  }

  private void sendBatch(LabelBatch batch) {
    cluster.callUntilAvailable(scorer -> scorer.labels().append(ApiTypes.toBatch(batch)));
  }

  private void sendBatchTo(SimulatedMachine machine, LabelBatch batch) {
    simulator.await(cluster.sendLabels(machine.getId(), batch, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }

  private void restartAfterPowerLoss() {
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    simulator.getMachines().forEach(machine -> cluster.start(machine.getId()));
  }

  private List<Example> readExamples() {
    SimulatedReader reader = new SimulatedReader(cluster);
    List<Example> examples = new ArrayList<>();
    reader.readExamples(
        new ClusterReader.ExampleQuery("1h", reader.flush(), null, null), examples::add);
    return examples;
  }
}
