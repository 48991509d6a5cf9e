package labeljoin.workload.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;

/**
 * Sends a share of the requests again, 0.1 to 30 s later, as a caller that has lost the reply does.
 * The result of a repetition is discarded, so it has a lower attempt than the first call (rule 3).
 */
public final class RepeatingScoreClient implements ScoreClient {
  private static final int MIN_DELAY_MILLIS = 100;
  private static final int MAX_DELAY_MILLIS = 30_000;

  private final ScoreClient client;
  private final double repeatedShare;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("repetitions").daemon().factory());

  public RepeatingScoreClient(ScoreClient client, double repeatedShare) {
    this.client = client;
    this.repeatedShare = repeatedShare;
  }

  @Override
  public CompletableFuture<ScoreReply> score(ScoreRequest request) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextDouble() < repeatedShare) {
      var _ =
          timer.schedule(
              () -> client.score(request),
              random.nextInt(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS),
              TimeUnit.MILLISECONDS);
      return client.score(request.withAttempt(request.attempt() + ATTEMPT_STEP));
    }
    return client.score(request);
  }

  @Override
  public Statistics getStatistics() {
    return client.getStatistics();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }
}
