package labeljoin.simulation;

import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class SimulatedOperatorTest {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          clock: {origin: 2026-01-01T00:00:00Z, speed: 3600}
          features: [{name: amount, type: float32}, {name: country, type: string}]
          label_sources: [{name: customer}, {name: issuer}]
          windows: [8h]
          retention: 20d
          """);

  /** Until its command has returned, an added source sends no watermark, and no window closes. */
  @Test
  void everyCommandReturnsWhileAScorerHasAHungDisk() {
    Simulator simulator = new Simulator(1, TestClusters.createSpec(3, CONFIG));
    SimulatedCluster cluster = new SimulatedCluster(simulator);
    cluster.flush();
    simulator.getMachine("n3").getDisk().setHang(SimulatedDisk.Hang.SYNCS);
    ConfigChanges changes = new ConfigChanges(cluster, CONFIG.retentionMillis(), _ -> {});

    changes.start(new SimulatedClients(cluster));

    simulator.waitUntil("every command has returned", changes::isDone, 120_000);
    changes.checkFinalConfig();
  }
}
