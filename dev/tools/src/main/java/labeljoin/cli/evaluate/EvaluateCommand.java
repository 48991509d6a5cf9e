package labeljoin.cli.evaluate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import labeljoin.cli.common.UsageException;
import labeljoin.core.config.Times;
import labeljoin.evaluation.CostMeasurement;
import labeljoin.evaluation.DisturbedScenario;
import labeljoin.evaluation.Evaluation;
import labeljoin.evaluation.HighVolumeRun;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares the learner with other treatments of delayed labels. It needs no cluster. */
@Command(
    name = "evaluate",
    description = {
      "Compares the learner with other treatments of delayed labels, on 180 simulated days.",
      "Needs no cluster. Exits with 1 if a target is missed."
    })
public final class EvaluateCommand implements Callable<Integer> {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long MIN_ROUND_MILLIS = 3_600_000;
  private static final int MIN_PAYMENTS_PER_DAY = 1000;
  private static final int MAX_PAYMENTS_PER_DAY = 900_000;
  private static final int DISTURBED_PAYMENTS_PER_DAY = 5000;
  private static final long RUN_BASE_BYTES = 400L << 20;
  private static final long RUN_BYTES_PER_DAILY_PAYMENT = 5000;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the simulated traffic.")
  private long seed = 101;

  @Option(
      names = "--payments-per-day",
      paramLabel = "N",
      description = "Simulated payments a day; 0.1%% are fraud.")
  private int paymentsPerDay = 200_000;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "Event time between training rounds; a divisor of 1d, at least 1h.")
  private String interval = "12h";

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Most runs at a time; memory may allow fewer.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--output-dir",
      paramLabel = "DIRECTORY",
      description = "Directory for the plots.")
  private Path outputDirectory = Path.of("evaluation-plots");

  @Option(names = "--cost", description = "Measures the CPU time of scoring and training instead.")
  private boolean measuresCost;

  @Option(
      names = "--disturbances",
      description =
          "Checks a cold start, changed delays, slow reversals and a blocked attack instead.")
  private boolean checksDisturbances;

  @Option(
      names = "--volume",
      description = "Checks a small attack at 40,000 payments a second instead.")
  private boolean checksVolume;

  @Override
  public Integer call() throws IOException {
    if (measuresCost) {
      CostMeasurement.measureCosts(seed).forEach(System.out::println);
      return 0;
    }
    if (checksVolume) {
      return printChecks(HighVolumeRun.runChecks(seed));
    }
    if (checksDisturbances) {
      DisturbedScenario.Options options =
          new DisturbedScenario.Options(seed, DISTURBED_PAYMENTS_PER_DAY, 1);
      return printChecks(
          Stream.of(DisturbedScenario.values())
              .parallel()
              .flatMap(scenario -> scenario.runChecks(options).stream())
              .toList());
    }
    Evaluation.Options options = parseOptions();
    Files.createDirectories(outputDirectory);
    System.err.println(
        "running " + options.threadCount() + " runs at a time; each takes several minutes");
    Evaluation evaluation = Evaluation.runMethods(options, System.err::println);
    System.out.println(evaluation.formatMethodTable());
    int exitCode = printChecks(evaluation.listChecks());
    for (Map.Entry<String, String> plot : evaluation.drawPlots().entrySet()) {
      System.out.println(
          "wrote " + Files.writeString(outputDirectory.resolve(plot.getKey()), plot.getValue()));
    }
    return exitCode;
  }

  /** Returns the exit code. */
  private static int printChecks(List<Evaluation.Check> checks) {
    for (Evaluation.Check check : checks) {
      System.out.printf(
          "%-56s %12s   %-14s %s%n",
          check.name(), check.value(), check.target(), check.met() ? "met" : "MISSED");
    }
    return checks.stream().allMatch(Evaluation.Check::met) ? 0 : 1;
  }

  private Evaluation.Options parseOptions() {
    long roundMillis = Times.parseDuration("--interval", interval);
    if (roundMillis < MIN_ROUND_MILLIS || DAY_MILLIS % roundMillis != 0) {
      throw new UsageException("--interval must divide 1d and be at least 1h, not " + interval);
    }
    if (paymentsPerDay < MIN_PAYMENTS_PER_DAY || paymentsPerDay > MAX_PAYMENTS_PER_DAY) {
      throw new UsageException(
          "--payments-per-day must be between "
              + MIN_PAYMENTS_PER_DAY
              + " and "
              + MAX_PAYMENTS_PER_DAY
              + ", not "
              + paymentsPerDay);
    }
    if (threadCount < 1) {
      throw new UsageException("--threads must be at least 1, not " + threadCount);
    }
    long runBytes = RUN_BASE_BYTES + RUN_BYTES_PER_DAILY_PAYMENT * paymentsPerDay;
    return new Evaluation.Options(
        seed,
        paymentsPerDay,
        roundMillis,
        Math.clamp(Runtime.getRuntime().maxMemory() / runBytes, 1, threadCount));
  }
}
