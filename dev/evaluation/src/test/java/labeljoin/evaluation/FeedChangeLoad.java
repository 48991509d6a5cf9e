package labeljoin.evaluation;

import static labeljoin.evaluation.FeedChangeStream.CHANGE_DAY;
import static labeljoin.evaluation.FeedChangeStream.DAY;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.OperatorClient;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreResult;

/**
 * Sends a {@link FeedChangeStream} to an empty cluster with its configuration, and prints each
 * day's ratio and warnings. The first {@link #HISTORY_DAY_COUNT} days are loaded as history.
 *
 * <p>The arguments are a scorer's URL, the mix, the change, the seed and the number of days after
 * the change.
 */
final class FeedChangeLoad {
  /** The clock runs during the load, and the first model must serve before the change. */
  private static final int HISTORY_DAY_COUNT = 80;

  private final FeedChangeStream stream;
  private final StreamSender sender;
  private DoubleSummaryStatistics scores = new DoubleSummaryStatistics();
  private double probabilitySum;
  private DoubleSummaryStatistics attackScores = new DoubleSummaryStatistics();

  private FeedChangeLoad(FeedChangeStream stream, LabeljoinClient client) {
    this.stream = stream;
    sender =
        new StreamSender(stream, client, client.getClusterTime().join() - HISTORY_DAY_COUNT * DAY);
  }

  public static void main(String[] arguments) throws InterruptedException {
    URI url = URI.create(arguments[0]);
    var stream =
        new FeedChangeStream(
            FeedChangeStream.Mix.valueOf(arguments[1]),
            FeedChangeStream.Change.valueOf(arguments[2]),
            Long.parseLong(arguments[3]));
    try (LabeljoinClient client = StreamSender.connectClient(url);
        OperatorClient operator = new OperatorClient(new Endpoints(List.of(url), null, null))) {
      new FeedChangeLoad(stream, client).playDays(Integer.parseInt(arguments[4]), operator);
    }
  }

  /** A line covers half a day, which is about one round. */
  private void playDays(int dayCountAfterChange, OperatorClient operator)
      throws InterruptedException {
    sender.sendUntil(HISTORY_DAY_COUNT * DAY, this::handleReply);
    for (long endTime = HISTORY_DAY_COUNT * DAY + DAY / 2;
        endTime <= (CHANGE_DAY + dayCountAfterChange) * DAY;
        endTime += DAY / 2) {
      scores = new DoubleSummaryStatistics();
      probabilitySum = 0;
      attackScores = new DoubleSummaryStatistics();
      sender.sendUntil(endTime, this::handleReply);
      JsonNode status = operator.getJson("/v1/status");
      System.out.printf(
          Locale.ROOT,
          "day %.1f ratio %.2f attack %.2f mean %.5f predicted %.5f version %s %s %s%n",
          (double) endTime / DAY - CHANGE_DAY,
          scores.getSum() / probabilitySum,
          attackScores.getAverage(),
          scores.getAverage(),
          status.path("predicted_fraud_rate").asDouble(),
          status.path("model_version"),
          status.path("refusal_reason"),
          status.path("training_warnings"));
    }
  }

  private void handleReply(int sequence, ScoreResult reply) {
    PaymentStream.Truth truth = stream.getTruth(sequence);
    scores.accept(reply.score());
    probabilitySum += truth.probability();
    if (truth.groups().contains(PaymentStream.Group.NEW_PATTERN)) {
      attackScores.accept(reply.score());
    }
    stream
        .listDeliveries(sequence, truth, reply.score())
        .forEach(delivery -> sender.addLabel(sequence, delivery, !stream.isUnmatched(delivery)));
  }
}
