package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;

/** Feeds a learner hand-built changes of one 1-hour window, and scores with its last candidate. */
final class LearnerDriver {
  static final long HOUR = 3_600_000;
  static final Outcome FRAUD = new Outcome(1, 1, 0);
  static final Schema SCHEMA =
      new Schema(
          List.of(
              new Schema.Feature("number", FeatureType.INT64, false),
              new Schema.Feature("text", FeatureType.STRING, false)));
  static final PipelineConfig CONFIG =
      new PipelineConfig(
          0L,
          1,
          SCHEMA,
          List.of(new LabelSource("issuer", 1, 0)),
          List.of(new Window("1h", HOUR)),
          4320 * HOUR,
          24 * HOUR,
          HOUR / 4,
          0.98,
          DelayPrior.CARD_PAYMENTS);

  final SplittableRandom random = new SplittableRandom(1);
  Learner learner = new Learner(CONFIG);
  Schema schema = SCHEMA;
  Model model = Artifacts.load(Artifacts.createPrior(), List.of());
  private long sequence;

  /** Returns a record with a uniform number below 100, and one of 5 texts. */
  PredictionRecord createRecord() {
    PredictionRecord record = new PredictionRecord(schema);
    record.setMerchantId("merchant" + random.nextInt(20));
    record.setBits(0, random.nextInt(100));
    record.setString(1, "text" + random.nextInt(5));
    return record;
  }

  /** Returns first examples, one second apart. {@code drawProbability} may modify the record. */
  List<TrainingChange> createChanges(
      int count, java.util.function.ToDoubleFunction<PredictionRecord> drawProbability) {
    List<TrainingChange> changes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      PredictionRecord record = createRecord();
      Outcome outcome =
          random.nextDouble() < drawProbability.applyAsDouble(record) ? FRAUD : Outcome.UNLABELED;
      record.eventTime = 1000 * ++sequence;
      model.deriveFeatures(record);
      record.score = model.score(record);
      changes.add(
          new TrainingChange(
              HashCommon.murmurHash3(sequence),
              record.eventTime,
              1,
              record.encode(),
              null,
              new Outcome[1],
              new Outcome[] {outcome}));
    }
    return changes;
  }

  void advanceTime(long millis) {
    sequence += millis / 1000;
  }

  static TrainingChange reviseChange(TrainingChange change, Outcome outcome) {
    return new TrainingChange(
        change.idHash(),
        change.eventTime(),
        1,
        change.record(),
        null,
        change.after(),
        new Outcome[] {outcome});
  }

  RoundResult trainRound(List<TrainingChange> changes) {
    return trainRound(learner, changes);
  }

  RoundResult trainRound(Learner target, List<TrainingChange> changes) {
    return trainRound(target, changes, changes.size());
  }

  RoundResult trainRound(Learner target, List<TrainingChange> changes, int predictionCount) {
    long frontier = 1000 * sequence;
    target.beginRound(
        new CutSummary(1, frontier + HOUR, new long[] {frontier}, new double[] {1}, new long[1]),
        schema,
        new JoinActivity(predictionCount, new long[1], new long[1], List.of()));
    target.train(changes);
    RoundResult result = target.finishRound();
    if (result.candidate() != null) {
      model =
          Artifacts.load(
              result.candidate().artifact(),
              result.candidate().tables().stream()
                  .map(table -> MerchantTable.wrap(table.bytes()))
                  .toList());
    }
    return result;
  }

  /** Returns the mean score of random records after {@code modify}. */
  double computeMeanScore(Consumer<PredictionRecord> modify) {
    return Stream.generate(this::createRecord)
        .limit(2000)
        .mapToDouble(
            record -> {
              modify.accept(record);
              model.deriveFeatures(record);
              return model.score(record);
            })
        .average()
        .orElseThrow();
  }
}
