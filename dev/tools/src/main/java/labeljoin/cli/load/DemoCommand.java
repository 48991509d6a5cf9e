package labeljoin.cli.load;

import static labeljoin.workload.api.Pipeline.DAY;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.common.ProgressLine;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.load.Measurement;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.FeedFault;
import labeljoin.workload.traffic.TrafficGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the whole pipeline on a local cluster. */
@Command(
    name = "demo",
    sortOptions = false,
    description =
        "Starts a local cluster, sends simulated payments and late labels, kills and restarts a node, audits the result, and stops the cluster.")
public final class DemoCommand extends LoadCommand {
  /** Ten times the reference rate, so that a run this small has enough fraud to learn from. */
  private static final double FRAUD_RATE = 0.01;

  private static final int PERIOD_COUNT = 7;
  private static final int DISTURBANCE_DAY_COUNT = 5;
  private static final int LONGEST_WINDOW_DAY_COUNT = 60;
  private static final int MAX_HISTORY_DAY_COUNT = 150;

  /** The history has a quarter of the rate, and is given time to load at twice the rate. */
  private static final int HISTORY_SPEEDUP = 8;

  private static final int SURGE_FACTOR = 3;
  private static final int ISSUER_SOURCE_INDEX = 1;
  private static final String KILLED_NODE_ID = "n2";

  @Option(names = "--days", paramLabel = "N", description = "Simulated days.")
  private int dayCount = 70;

  @Option(
      names = "--history-days",
      paramLabel = "N",
      description = "Days of past payments and labels to load first. 0 shows a cold start.")
  private int historyDayCount = 80;

  @Option(names = "--seconds", paramLabel = "N", description = "How long those days take.")
  private int secondCount = 84;

  @Option(names = "--rate", paramLabel = "N", description = "Mean payments per second.")
  private int rate = getDefaultRate();

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one for each run.")
  private @Nullable Long seed;

  @Option(
      names = "--disturbances",
      description =
          "Triple the traffic for 5 days, from 15 days before the end; then pause the hot merchant's issuer labels for 5 days.")
  private boolean hasDisturbances;

  @Mixin private TemporaryCluster.Options local = new TemporaryCluster.Options();

  private final ProgressLine progress = new ProgressLine();

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireRange("--seconds", secondCount, PERIOD_COUNT, 3600);
    requireRange("--days", dayCount, hasDisturbances ? 3 * DISTURBANCE_DAY_COUNT : 1, secondCount);
    requireRange("--rate", rate, 1, 20_000);
    requireRange("--history-days", historyDayCount, 0, MAX_HISTORY_DAY_COUNT);
    double speed = 86_400.0 * dayCount / secondCount;
    String config =
        TrafficGenerator.createPipeline(40, 4)
            .withAggregates(TrafficGenerator.AGGREGATES)
            .withAuditableRetention(speed)
            .formatYaml(CLOCK_ORIGIN, speed);
    progress.printMessage("Starting " + local.nodeCount + " nodes in three zones");
    local.tuneForLowRate();
    try (TemporaryCluster nodes = new TemporaryCluster(local, config)) {
      progress.printMessage("Status page: " + nodes.get().getScorerUrls().getFirst());
      return nodes.run(cluster -> runTraffic(nodes.get(), cluster));
    }
  }

  private int runTraffic(LocalCluster nodes, HttpCluster cluster)
      throws IOException, InterruptedException {
    ClusterClock clock = ClusterClock.synchronize(cluster);
    long historyMillis = historyDayCount * DAY;
    long startTime = RecordedRun.chooseStartTime(clock) + historyMillis / HISTORY_SPEEDUP;
    int newPatternDay = dayCount * 2 / PERIOD_COUNT;
    ArrivalSchedule schedule =
        RecordedRun.createSchedule(clock, startTime, rate, historyMillis).withDailyPeak();
    List<FeedFault> feedFaults = List.of();
    if (hasDisturbances) {
      long lengthMillis = DISTURBANCE_DAY_COUNT * DAY;
      long pauseTime = startTime + dayCount * DAY - 2 * lengthMillis;
      schedule = schedule.withSurge(pauseTime - lengthMillis, pauseTime, SURGE_FACTOR);
      feedFaults =
          List.of(
              new FeedFault(
                  FeedFault.Kind.PAUSED,
                  ISSUER_SOURCE_INDEX,
                  0,
                  pauseTime,
                  pauseTime + lengthMillis));
    }
    TrafficGenerator generator =
        TrafficGenerator.builder(chooseSeed(seed), schedule)
            .setFraudRate(FRAUD_RATE)
            .setNewPatternTime(startTime + newPatternDay * DAY)
            .setClockSpeed(clock.speed())
            .build();
    if (historyDayCount > 0) {
      progress.printMessage("Loading " + historyDayCount + " days of past payments and labels");
    }
    progress.printMessage(
        "Sending %d days of payments: 1%% are fraud, and a new fraud pattern starts on day %d"
            .formatted(dayCount, newPatternDay));
    try (RecordedRun run =
        new RecordedRun(
            cluster,
            List.of(Protocol.HTTP),
            clock,
            generator,
            rate,
            startTime,
            secondCount,
            feedFaults)) {
      run.forEachSecond(
          second -> {
            progress.update(run.describeProgress(second));
            if (second == 1 && run.getSendLagSeconds() > 1) {
              progress.printMessage(
                  "The history is still loading; its backlog counts in the latencies");
            }
            injectFault(nodes, second);
          });
      progress.printMessage("Auditing every example against what was sent");
      AuditReport report = run.finishAndAudit(AuditOptions.createStrict(clock.speed()));
      System.out.print(report);
      System.out.println("Latency of " + run.describeLatency());
      printFraudRates(run.getMeasurement());
      return report.isPassed() ? 0 : 1;
    }
  }

  private void injectFault(LocalCluster nodes, int second)
      throws IOException, InterruptedException {
    if (second == secondCount * 4 / PERIOD_COUNT) {
      progress.printMessage("Killing node " + KILLED_NODE_ID + " with SIGKILL; scoring continues");
      nodes.kill(KILLED_NODE_ID);
    } else if (second == secondCount * 5 / PERIOD_COUNT) {
      progress.printMessage("Restarting node " + KILLED_NODE_ID);
      nodes.start(KILLED_NODE_ID);
    }
  }

  private void printFraudRates(Measurement measurement) {
    System.out.println("Fraud rate       predicted     true   ratio  hot merchant  slowest labels");
    for (int period = 0; period < PERIOD_COUNT; period++) {
      printPeriod(
          measurement,
          secondCount * period / PERIOD_COUNT,
          secondCount * (period + 1) / PERIOD_COUNT);
    }
    if (historyDayCount < LONGEST_WINDOW_DAY_COUNT) {
      System.out.println(
          "Ratios are low until the 60-day window closes: a new cluster has not yet seen the fraud");
      System.out.println("that is reported weeks late. See \"Cold start\" in docs/learning.md.");
    }
    if (hasDisturbances) {
      System.out.println("During the surge, during the pause, and afterwards");
      int length = secondCount * DISTURBANCE_DAY_COUNT / dayCount;
      for (int second = secondCount - 3 * length; second < secondCount; second += length) {
        printPeriod(measurement, second, second + length);
      }
    }
  }

  private void printPeriod(Measurement measurement, int fromSecond, int toSecond) {
    Measurement.FraudRates rates =
        measurement.getFraudRates(Measurement.Group.ALL, fromSecond, toSecond);
    System.out.printf(
        Locale.ROOT,
        "  days %3d to %3d %7.2f%% %7.2f%% %7.2f %13.2f %15.2f%n",
        dayCount * fromSecond / secondCount,
        dayCount * toSecond / secondCount,
        100 * rates.predicted(),
        100 * rates.actual(),
        rates.getRatio(),
        measurement.getFraudRates(Measurement.Group.HOT_MERCHANT, fromSecond, toSecond).getRatio(),
        measurement
            .getFraudRates(Measurement.Group.SLOWEST_LABELS, fromSecond, toSecond)
            .getRatio());
  }
}
