package labeljoin.evaluation;

import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.OperatorClient;
import labeljoin.api.v1.Decision;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreResult;
import labeljoin.evaluation.CalendarStream.Effect;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;

/**
 * Plays one seed of the {@link ScenarioMatrix} on a running cluster, and prints each day's ratio
 * and warnings. During a pilot, the ratio is that of the scored payments alone.
 *
 * <p>With the seed as its only argument, it prints the configuration of that cluster. Otherwise
 * they are a scorer's URL, the seed, and optionally {@code --declare}.
 */
final class CalendarLoad {
  /** The cluster's clock starts this many days before day 0, while the history is loaded. */
  private static final int LEAD_DAY_COUNT = 8;

  private final CalendarStream stream;
  private final StreamSender sender;
  private final OperatorClient operator;
  private double scoreSum;
  private double probabilitySum;

  private CalendarLoad(CalendarStream stream, LabeljoinClient client, OperatorClient operator) {
    this.stream = stream;
    this.operator = operator;
    sender = new StreamSender(stream, client, 0);
    stream.listUnmatchedDeliveries().forEach(delivery -> sender.addLabel(-1, delivery, false));
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length == 1) {
      System.out.print(
          CalendarStream.formatConfig(
              ScenarioMatrix.drawScenario(Long.parseLong(arguments[0])).effects(),
              Instant.ofEpochMilli(CalendarStream.toTime(-LEAD_DAY_COUNT))));
      return;
    }
    URI url = URI.create(arguments[0]);
    ScenarioMatrix.Scenario scenario = ScenarioMatrix.drawScenario(Long.parseLong(arguments[1]));
    System.out.println(scenario);
    if (scenario.hasAny(
        Effect.VENDOR_SCORE, Effect.COMPROMISED_MERCHANTS, Effect.SHORT_RETENTION)) {
      throw new IllegalArgumentException(
          "seed " + scenario.seed() + " can be played only in memory");
    }
    var stream = new CalendarStream(scenario.effects(), scenario.seed(), ScenarioMatrix.DAY_COUNT);
    try (LabeljoinClient client = StreamSender.connectClient(url);
        OperatorClient operator = new OperatorClient(new Endpoints(List.of(url), null, null))) {
      new CalendarLoad(stream, client, operator).playDays(List.of(arguments).contains("--declare"));
    }
  }

  private void playDays(boolean declares) throws InterruptedException {
    sendDeclarations(declares ? stream.getDeclarations() : Declarations.NONE);
    sender.sendUntil(CalendarStream.START_TIME, this::handleReply);
    for (int day = 0; day < ScenarioMatrix.DAY_COUNT; day++) {
      if (day == CalendarStream.POLICY_DAY && stream.hasEffect(Effect.POLICY)) {
        operator.postJson("/v1/admin/policy", Map.of("threshold", CalendarStream.POLICY_THRESHOLD));
      }
      if (day == CalendarStream.POLICY_END_DAY && stream.hasEffect(Effect.POLICY_CLEARED)) {
        operator.postJson("/v1/admin/policy/clear", Map.of());
      }
      stream.findResolution(day).filter(_ -> declares).ifPresent(this::sendResolution);
      scoreSum = 0;
      probabilitySum = 0;
      sender.sendUntil(CalendarStream.toTime(day + 1), this::handleReply);
      var status = operator.getJson("/v1/status");
      System.out.printf(
          Locale.ROOT,
          "day %d ratio %.2f version %s %s %s%n",
          day,
          scoreSum / probabilitySum,
          status.path("model_version"),
          status.path("refusal_reason"),
          status.path("training_warnings"));
    }
  }

  private void handleReply(int sequence, ScoreResult reply) {
    boolean declined =
        stream.hasEffect(Effect.POLICY)
            ? reply.decision() == Decision.DECISION_DECLINE
            : stream.isDeclined(sequence, reply.score());
    PaymentStream.Truth truth =
        declined ? stream.getDeclinedTruth(sequence) : stream.getTruth(sequence);
    scoreSum += reply.score();
    probabilitySum += truth.probability();
    truth.deliveries().forEach(label -> sender.addLabel(sequence, label, stream.isMatched(label)));
  }

  private void sendDeclarations(Declarations declarations) {
    declarations
        .calendars()
        .forEach(
            (source, calendar) ->
                operator.postJson(
                    "/v1/admin/sources/" + source + "/calendar",
                    Map.of(
                        "weekdays",
                        calendar.weekdays().stream()
                            .map(ReportCalendar::abbreviateWeekday)
                            .toList(),
                        "holidays",
                        calendar.holidays().stream().map(CalendarLoad::formatDay).toList())));
    declarations
        .coverages()
        .forEach(
            (source, coverage) ->
                operator.postJson(
                    "/v1/admin/sources/" + source + "/coverage",
                    Map.of(coverage.only() ? "only" : "except", coverage.merchantIds())));
  }

  private void sendResolution(Resolution resolution) {
    Integer sinceDay = resolution.sinceDay();
    operator.postJson(
        "/v1/admin/training/resume?cause="
            + resolution.cause().name().toLowerCase(Locale.ROOT)
            + (resolution.source() == null ? "" : "&source=" + resolution.source())
            + (sinceDay == null ? "" : "&since=" + formatDay(sinceDay)),
        Map.of());
  }

  private static String formatDay(int day) {
    return LocalDate.ofEpochDay(day).toString();
  }
}
