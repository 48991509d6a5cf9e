package labeljoin.cli.load;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.concurrent.Callable;
import labeljoin.cli.common.UsageException;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.traffic.TrafficGenerator;
import org.jspecify.annotations.Nullable;

/** A command that sends traffic. */
abstract class LoadCommand implements Callable<Integer> {
  /** The clock origin of the clusters that these commands start. */
  static final long CLOCK_ORIGIN = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  static void requireRange(String option, double value, long minimum, long maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new UsageException(option + " must be between " + minimum + " and " + maximum);
    }
  }

  static void requireGeneratedPipeline(HttpCluster cluster, String command) {
    if (!TrafficGenerator.isSupported(cluster.getPipeline())) {
      throw new UsageException(
          "the cluster's features, label sources or windows do not fit the generated traffic; start it with the output of `labeljoin "
              + command
              + " --print-config`");
    }
  }

  static void printConfig(String config) {
    System.out.print(config);
    if (System.out.checkError()) {
      throw new UsageException("the configuration could not be written");
    }
  }

  /** Returns a rate of payments that this machine sustains with a whole cluster on it. */
  static int getDefaultRate() {
    return Math.min(1000, 125 * Runtime.getRuntime().availableProcessors());
  }

  /** Returns {@code seed}, or a new one if it is null. */
  static long chooseSeed(@Nullable Long seed) {
    return seed == null ? new SecureRandom().nextLong(1L << 40) : seed;
  }
}
