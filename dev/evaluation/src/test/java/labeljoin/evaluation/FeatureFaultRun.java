package labeljoin.evaluation;

import static labeljoin.evaluation.CalendarStream.DAY;
import static labeljoin.evaluation.FeatureFaultStream.FAULT_TIME;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.trainer.TrainerDriver;

/**
 * Plays a {@link FeatureFaultStream} through the learner and the gate, in memory.
 *
 * <p>Its {@code main} prints the figures of docs/learning.md. The arguments are lists of faults and
 * seeds, the days of the fault, and the hours of a round. One day follows the repair.
 */
final class FeatureFaultRun {
  /** The ratio is measured on this many payments, whatever the length of a round. */
  private static final int MEASURED_PAYMENT_COUNT = 30_000;

  private final FeatureFaultStream stream;
  private final OfflineJoin join;
  private final TrainerDriver trainer;
  private final PredictionRecord record;
  private final List<byte[]> servedRecords = new ArrayList<>();
  private Model model = Artifacts.load(Artifacts.createPrior(), List.of());

  FeatureFaultRun(FeatureFaultStream stream) {
    this.stream = stream;
    join = new OfflineJoin(stream, stream.getConfig());
    trainer = new TrainerDriver(stream.getConfig());
    record = new PredictionRecord(stream.getConfig().initialSchema());
  }

  public static void main(String[] arguments) {
    long repairTime = FAULT_TIME + Long.parseLong(arguments[2]) * DAY;
    long roundMillis = Long.parseLong(arguments[3]) * DAY / 24;
    List<FeatureFaultStream> streams = new ArrayList<>();
    for (String fault : arguments[0].split(",", -1)) {
      for (String seed : arguments[1].split(",", -1)) {
        streams.add(
            new FeatureFaultStream(
                FeatureFaultStream.Fault.valueOf(fault), repairTime, Long.parseLong(seed)));
      }
    }
    streams.parallelStream()
        .forEach(
            stream ->
                System.out.println(
                    stream.fault()
                        + " "
                        + stream.seed()
                        + " "
                        + new FeatureFaultRun(stream)
                            .playRounds(repairTime + DAY, roundMillis).stream()
                                .map(ratio -> String.format(Locale.ROOT, "%.2f", ratio))
                                .toList()));
  }

  /**
   * Imports the history, and returns the mean score over the fraud rate for each round from the
   * fault's start. The first is that of a model that has not seen the fault.
   */
  List<Double> playRounds(long endTime, long roundMillis) {
    playRound(FAULT_TIME - roundMillis - 1);
    List<Double> ratios = new ArrayList<>();
    for (long time = FAULT_TIME; time < endTime; time += roundMillis) {
      playRound(time - 1);
      ratios.add(measureRatio(time < stream.repairTime()));
    }
    return ratios;
  }

  private double measureRatio(boolean hasFault) {
    PaymentStream payments =
        new FeatureFaultStream(stream.fault(), hasFault ? Long.MAX_VALUE : 0, stream.seed());
    int firstSequence = stream.countPaymentsUntil(2 * FAULT_TIME);
    double scoreSum = 0;
    double probabilitySum = 0;
    for (int index = 0; index < MEASURED_PAYMENT_COUNT; index++) {
      payments.fillRecord(firstSequence + index, record);
      model.deriveFeatures(record);
      scoreSum += model.score(record);
      probabilitySum += payments.getTruth(firstSequence + index).probability();
    }
    return scoreSum / probabilitySum;
  }

  private void playRound(long time) {
    for (int sequence = servedRecords.size();
        sequence < stream.countPaymentsUntil(time);
        sequence++) {
      stream.fillRecord(sequence, record);
      record.eventTime = stream.getEventTime(sequence);
      model.deriveFeatures(record);
      record.score = model.score(record);
      servedRecords.add(record.encode());
      join.addPayment(sequence, stream.getTruth(sequence).deliveries());
    }
    JoinActivity activity = join.makeCut(time);
    CutSummary cut = join.getCut();
    long[] watermarks = new long[stream.getConfig().labelSources().size()];
    Arrays.fill(watermarks, time);
    TrainerDriver.Result result =
        trainer.runRound(
            new CutSummary(cut.number(), time, cut.frontiers(), cut.completeness(), watermarks),
            stream.getConfig().initialSchema(),
            activity,
            sampleShift -> join.collectChanges(sampleShift, servedRecords::get));
    if (result.refusalReason() == null) {
      model = GatedRun.loadModel(Objects.requireNonNull(result.verdict().candidate()));
    }
  }
}
