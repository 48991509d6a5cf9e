package labeljoin.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreRequest;

/**
 * Sends payments with uneven keys to a local cluster that has the starter set of
 * docs/aggregates.md, and prints each scorer's load and memory. It needs Linux.
 */
public final class SkewBenchmark {
  private static final int KEY_COUNT = 20_000;
  private static final double HOT_MERCHANT_SHARE = 0.15;
  private static final double HOT_DEVICE_RATE = 1000;
  private static final double TICKS_PER_SECOND = 100;

  private enum Traffic {
    EVEN,
    /** One merchant has 15% of the payments, and one device 1,000 a second. */
    HOT,
    /** No key repeats. */
    FLOOD
  }

  private final Traffic traffic;
  private final int rate;
  private final SplittableRandom random = new SplittableRandom();
  private final LongAdder missingCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();

  private SkewBenchmark(Traffic traffic, int rate) {
    this.traffic = traffic;
    this.rate = rate;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 4) {
      System.err.println("usage: benchmark skew CLUSTER_DIRECTORY even|hot|flood RATE SECONDS");
      System.exit(2);
    }
    List<JsonNode> scorers = new ArrayList<>();
    Path clusterFile = Path.of(arguments[0], "cluster.json");
    for (JsonNode node : new ObjectMapper().readTree(clusterFile.toFile()).path("nodes")) {
      if (node.path("roles").valueStream().anyMatch(role -> role.asText().equals("scorer"))) {
        scorers.add(node);
      }
    }
    new SkewBenchmark(
            Traffic.valueOf(arguments[1].toUpperCase(Locale.ROOT)), Integer.parseInt(arguments[2]))
        .run(scorers, Integer.parseInt(arguments[3]));
  }

  private void run(List<JsonNode> scorers, int seconds) throws IOException {
    List<String> addresses =
        scorers.stream().map(node -> node.path("grpc_address").asText()).toList();
    long[] startTicks = new long[scorers.size()];
    for (int index = 0; index < startTicks.length; index++) {
      startTicks[index] = readCopyTicks(scorers.get(index));
    }
    long paymentCount = (long) rate * seconds;
    try (LabeljoinClient client = LabeljoinClient.builder(addresses).connect()) {
      sendPayments(client, paymentCount);
    }
    System.out.printf(
        "%s: %d payments, %d failed, %d with a missing key%n",
        traffic, paymentCount, failedCount.sum(), missingCount.sum());
    for (int index = 0; index < startTicks.length; index++) {
      JsonNode scorer = scorers.get(index);
      double cpuSeconds = (readCopyTicks(scorer) - startTicks[index]) / TICKS_PER_SECOND;
      long residentPageCount =
          Long.parseLong(Files.readString(getProcess(scorer).resolve("statm")).split(" ", -1)[1]);
      System.out.printf(
          "%s: the copies took %.1f%% of a core; %d MiB resident%n",
          scorer.path("id").asText(), 100 * cpuSeconds / seconds, residentPageCount >> 8);
    }
  }

  private void sendPayments(LabeljoinClient client, long paymentCount) {
    long startTime = client.getClusterTime().join();
    long startNanos = System.nanoTime();
    LongAdder answeredCount = new LongAdder();
    for (long count = 0; count < paymentCount; count++) {
      LockSupport.parkNanos(startNanos + count * 1_000_000_000 / rate - System.nanoTime());
      CompletableFuture<?> _ =
          client
              .score(createRequest(client, startTime + count * 1000 / rate))
              .whenComplete(
                  (result, failure) -> {
                    if (failure != null) {
                      failedCount.increment();
                    } else if (!result
                        .derivedFeatures()
                        .keySet()
                        .containsAll(
                            List.of("card_count_1h", "device_cards_1d", "merchant_count_7d"))) {
                      missingCount.increment();
                    }
                    answeredCount.increment();
                  });
    }
    while (answeredCount.sum() < paymentCount) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  private ScoreRequest createRequest(LabeljoinClient client, long time) {
    return client
        .createRequest(Long.toHexString(random.nextLong()), time, drawKey(HOT_MERCHANT_SHARE))
        .setFloat32("amount", 1 + random.nextInt(500))
        .setString("country", "c" + random.nextInt(20))
        .setString("card_id", drawKey(0))
        .setString("device_id", drawKey(HOT_DEVICE_RATE / rate))
        .setReturnDerivedFeatures(true);
  }

  private String drawKey(double hotShare) {
    if (traffic == Traffic.HOT && random.nextDouble() < hotShare) {
      return "hot";
    }
    return Long.toHexString(
        traffic == Traffic.FLOOD ? random.nextLong() : random.nextInt(KEY_COUNT));
  }

  private static Path getProcess(JsonNode node) {
    return Path.of("/proc", node.path("pid").asText());
  }

  /** Returns the CPU time of the node's threads {@code aggregates} and {@code aggregates-N}. */
  private static long readCopyTicks(JsonNode node) throws IOException {
    long tickCount = 0;
    try (Stream<Path> threads = Files.list(getProcess(node).resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          String[] fields = Files.readString(thread.resolve("stat")).split(" ", -1);
          if (fields[1].startsWith("(aggregates")) {
            tickCount += Long.parseLong(fields[13]) + Long.parseLong(fields[14]);
          }
        } catch (NoSuchFileException expected) {
          // Another thread has ended since the listing.
        }
      }
    }
    return tickCount;
  }
}
