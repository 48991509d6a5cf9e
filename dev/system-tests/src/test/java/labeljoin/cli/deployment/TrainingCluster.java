package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;

/**
 * Three nodes that publish models from steady traffic. Partition 1 of the issuer lags by 3 hours.
 */
final class TrainingCluster implements AutoCloseable {
  private final TestCluster cluster;
  final LocalCluster nodes;
  final ApiCaller api;

  /** Each payment has these features besides its amount. */
  volatile Map<String, Object> extraFeatures = Map.of();

  private final AtomicInteger paymentCount = new AtomicInteger();
  private volatile boolean stopped;
  private final CompletableFuture<Void> traffic;

  TrainingCluster(String extraYaml, String... javaOptions) throws Exception {
    cluster = TestCluster.start(Launcher.CONFIG_YAML + extraYaml, 3, javaOptions);
    nodes = cluster.get();
    api = new ApiCaller(nodes);
    traffic = CompletableFuture.runAsync(this::sendTraffic, Thread::startVirtualThread);
  }

  void expectRoleFailures() {
    cluster.expectRoleFailures();
  }

  Instant readClock() {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }

  int getPaymentCount() {
    return paymentCount.get();
  }

  /** Waits until {@code count} further versions are serving, and returns the last one's number. */
  int waitForVersions(int count) {
    int version = readVersion() + count;
    waitUntil(
        "version " + version + " is serving", () -> traffic.isDone() || readVersion() >= version);
    traffic.getNow(null);
    return version;
  }

  /** Fails if any call of the traffic was refused. */
  void stopTraffic() {
    stopped = true;
    traffic.join();
  }

  private int readVersion() {
    return api.get("/v1/status").get("model_version").asInt();
  }

  private void sendTraffic() {
    while (!stopped) {
      Instant now = readClock();
      for (int amount = 0; amount < 10; amount++) {
        Map<String, Object> features = new HashMap<>(extraFeatures);
        features.put("amount", amount);
        api.score("p" + paymentCount.getAndIncrement(), now, features);
      }
      api.sendLabels(
          "customer",
          List.of(ApiCaller.createLabel("p" + (paymentCount.get() - 1), now, "fraud", 0)));
      api.sendWatermark("customer", now.minusMillis(1));
      api.sendWatermark("issuer", now);
      api.post(
          "/v1/labels",
          Map.of(
              "source",
              "issuer",
              "partition",
              1,
              "watermark",
              now.minus(Duration.ofHours(3)).toString()));
      LockSupport.parkNanos(50_000_000);
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try (cluster) {
      stopTraffic();
    }
  }
}
