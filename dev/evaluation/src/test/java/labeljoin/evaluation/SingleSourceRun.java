package labeljoin.evaluation;

import static labeljoin.evaluation.SingleSourceStream.DAY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.trainer.TrainerDriver;
import org.jspecify.annotations.Nullable;

/**
 * Plays a stream with one source through the learner and the gate, in memory, with one round a day.
 * Each argument of {@code main} is a {@link SingleSourceStream}, such as {@code
 * 1h,1d,7d/2h/3000/10/0.5/1/24}: the stream's components and the number of days.
 */
final class SingleSourceRun {
  /**
   * One day's payments, and the round after them.
   *
   * @param ratio the mean served score over the true fraud rate
   * @param ungatedRatio the same for the learner's own candidates
   */
  record Day(
      double ratio, double ungatedRatio, @Nullable String refusalReason, List<String> warnings) {}

  private SingleSourceRun() {}

  public static void main(String[] arguments) {
    Arrays.stream(arguments)
        .parallel()
        .forEach(argument -> System.out.println(describeRun(argument)));
  }

  static List<Day> playDays(PaymentStream stream, int dayCount) {
    PipelineConfig config = stream.getConfig();
    OfflineJoin join = new OfflineJoin(stream, config);
    TrainerDriver trainer = new TrainerDriver(config);
    PredictionRecord record = new PredictionRecord(config.initialSchema());
    List<byte[]> records = new ArrayList<>();
    Model model = Artifacts.load(Artifacts.createPrior(), List.of());
    Model ungatedModel = model;
    List<Day> days = new ArrayList<>();
    for (long time = DAY; time <= dayCount * DAY; time += DAY) {
      double probabilitySum = 0;
      double scoreSum = 0;
      double ungatedScoreSum = 0;
      for (int sequence = records.size(); sequence < stream.countPaymentsUntil(time); sequence++) {
        stream.fillRecord(sequence, record);
        record.eventTime = stream.getEventTime(sequence);
        model.deriveFeatures(record);
        record.score = model.score(record);
        records.add(record.encode());
        PaymentStream.Truth truth = stream.getTruth(sequence);
        join.addPayment(sequence, truth.deliveries());
        probabilitySum += truth.probability();
        scoreSum += record.score;
        ungatedScoreSum += ungatedModel.score(record);
      }
      JoinActivity activity = join.makeCut(time);
      CutSummary cut = join.getCut();
      TrainerDriver.Result result =
          trainer.runRound(
              new CutSummary(
                  cut.number(), time, cut.frontiers(), cut.completeness(), new long[] {time}),
              config.initialSchema(),
              activity,
              sampleShift -> join.collectChanges(sampleShift, records::get));
      if (result.learned().candidate() != null) {
        ungatedModel = GatedRun.loadModel(result.learned().candidate());
      }
      if (result.refusalReason() == null) {
        model = GatedRun.loadModel(Objects.requireNonNull(result.verdict().candidate()));
      }
      days.add(
          new Day(
              scoreSum / probabilitySum,
              ungatedScoreSum / probabilitySum,
              result.refusalReason(),
              result.verdict().warnings()));
    }
    return days;
  }

  private static String describeRun(String argument) {
    String[] parts = argument.split("/", -1);
    List<Day> days =
        playDays(
            new SingleSourceStream(
                parts[0],
                Times.parseDuration("delay", parts[1]),
                Integer.parseInt(parts[2]),
                Integer.parseInt(parts[3]),
                Double.parseDouble(parts[4]),
                Long.parseLong(parts[5])),
            Integer.parseInt(parts[6]));
    List<String> lines = new ArrayList<>(List.of(argument));
    for (Day day : days) {
      lines.add(
          String.format(
              Locale.ROOT,
              "  day %d: %.2f, ungated %.2f %s %s",
              lines.size() - 1,
              day.ratio(),
              day.ungatedRatio(),
              Objects.toString(day.refusalReason(), ""),
              day.warnings()));
    }
    return String.join("\n", lines);
  }
}
