package labeljoin.benchmarks;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import labeljoin.adminclient.Endpoints;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.GeneratedRun;
import labeljoin.workload.audit.StreamingAuditor;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.client.ScoreClient;
import labeljoin.workload.client.Transport;
import labeljoin.workload.load.TrafficRun;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.ClientShare;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * Fills a running cluster with the reference workload, and measures what depends on the size of its
 * state; see docs/capacity.md.
 *
 * <p>Arguments: {@code MODE URLS START_MILLIS STEPS}, where {@code START_MILLIS} is the first
 * payment's event time and also the seed, and {@code STEPS} is {@code SECONDS:RATE,...} in wall
 * time. The modes are:
 *
 * <ul>
 *   <li>{@code load}, followed by {@code CLIENT_INDEX CLIENT_COUNT}: sends this client's share.
 *       Client 0 audits.
 *   <li>{@code watch}: prints sizes and CPU use, and every pause of the join, until it is stopped.
 *   <li>{@code lookups}: times look-ups of random payments that have been sent.
 *   <li>{@code labels}, followed by {@code AGE_DAYS [SPAN_DAYS]}: times new labels for payments of
 *       about that age, within one day by default. They would fail the audit, so run it afterwards.
 * </ul>
 */
public final class StateBenchmark {
  private static final int THREAD_COUNT = 3;
  private static final int MAX_OUTSTANDING_COUNT = 32_768;
  private static final int MAX_AUDITED_EXAMPLE_COUNT = 5_000_000;

  private final HttpCluster cluster;
  private final ClusterClock clock;
  private final TrafficGenerator generator;
  private final long endTime;

  private StateBenchmark(HttpCluster cluster, long startTime, String steps) {
    this.cluster = cluster;
    clock = ClusterClock.synchronize(cluster);
    ArrivalSchedule schedule = null;
    long time = startTime;
    for (String step : steps.split(",", -1)) {
      String[] fields = step.split(":", 2);
      double paymentsPerDay = Double.parseDouble(fields[1]) * clock.toWallSeconds(Pipeline.DAY);
      schedule =
          schedule == null
              ? ArrivalSchedule.of(time, paymentsPerDay)
              : schedule.withRateFrom(time, paymentsPerDay);
      time += clock.toEventMillis(Double.parseDouble(fields[0]));
    }
    endTime = time;
    generator =
        TrafficGenerator.builder(startTime, Objects.requireNonNull(schedule))
            .fitPipeline(cluster.getPipeline())
            .setClockSpeed(clock.speed())
            .build();
  }

  public static void main(String[] arguments) throws InterruptedException {
    List<URI> urls = Arrays.stream(arguments[1].split(",")).map(URI::create).toList();
    try (HttpCluster cluster = new HttpCluster(new Endpoints(urls, null, null))) {
      var benchmark = new StateBenchmark(cluster, Long.parseLong(arguments[2]), arguments[3]);
      var probes =
          new StateProbes(cluster, benchmark.clock, benchmark.generator, benchmark.endTime);
      switch (arguments[0]) {
        case "load" ->
            benchmark.sendLoad(
                new ClientShare(Integer.parseInt(arguments[4]), Integer.parseInt(arguments[5])));
        case "watch" -> probes.watchCluster();
        case "lookups" -> probes.measureLookups();
        case "labels" ->
            probes.measureLabels(
                Double.parseDouble(arguments[4]),
                arguments.length > 5 ? Double.parseDouble(arguments[5]) : 1);
        default ->
            throw new IllegalArgumentException(
                "MODE " + arguments[0] + " must be load, watch, lookups or labels");
      }
    }
  }

  private void sendLoad(ClientShare share) throws InterruptedException {
    var settings =
        new TrafficRun.Settings(
            generator,
            cluster,
            clock,
            share,
            0,
            THREAD_COUNT,
            MAX_OUTSTANDING_COUNT,
            null,
            List.of());
    try (Transport transport = Transport.connect(Protocol.GRPC, cluster);
        ScoreClient client = transport.createBulkClient(THREAD_COUNT);
        TrafficRun run = TrafficRun.start(settings, client)) {
      run.measure(endTime - clock.toEventMillis(1), 1);
      while (!run.waitUntil(() -> run.getPosition() >= endTime - 1, Duration.ofSeconds(5))) {
        System.out.printf(
            "%,d acknowledged, %.1f s behind the clock%n",
            run.getAcknowledgedCount(), clock.toWallSeconds(clock.getTime() - run.getPosition()));
      }
      Optional<GeneratedRun> finished = run.finish();
      if (finished.isPresent()) {
        auditRun(finished.get(), transport);
      }
    }
  }

  private void auditRun(GeneratedRun run, Transport transport) {
    AuditOptions options = AuditOptions.createStrict(clock.speed());
    AuditReport report =
        StreamingAuditor.audit(
            cluster.getPipeline(), run, cluster, transport, options, MAX_AUDITED_EXAMPLE_COUNT);
    System.out.print(report);
    if (!report.isPassed()) {
      throw new IllegalStateException("the audit failed");
    }
  }
}
