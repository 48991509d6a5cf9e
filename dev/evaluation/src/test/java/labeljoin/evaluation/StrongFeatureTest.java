package labeljoin.evaluation;

import static labeljoin.evaluation.CalendarStream.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.model.Model;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.RetiredFeatures;
import labeljoin.learning.trainer.TrainerDriver;
import org.junit.jupiter.api.Test;

/** Traffic in which one value of the feature {@code device} has 85% of the fraud. */
class StrongFeatureTest {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          clock: {origin: 1970-01-01T00:00:00Z, speed: 5760}
          features: [{name: amount, type: float32}, {name: device, type: string}]
          label_sources: [{name: decision}, {name: customer}, {name: issuer}]
          windows: [1h, 1d, 3d]
          retention: 180d
          training: {interval: 4h}
          """);
  private static final int DECISION = 0;
  private static final int CUSTOMER = 1;
  private static final int ISSUER = 2;
  private static final long HOUR = DAY / 24;
  private static final long PAYMENT_INTERVAL_MILLIS = DAY / 3000;
  private static final long IMPORT_TIME = 30 * DAY;
  private static final double FRAUD_RATE = 0.1 * 0.25 + 0.9 * 0.005;
  private static final double DECLINE_THRESHOLD = 0.12;

  private final PaymentStream stream = new DeviceStream();
  private final OfflineJoin join = new OfflineJoin(stream, CONFIG);
  private final TrainerDriver trainer = new TrainerDriver(CONFIG);
  private final PredictionRecord record = new PredictionRecord(CONFIG.initialSchema());
  private final List<byte[]> servedRecords = new ArrayList<>();
  private Model model = Artifacts.load(Artifacts.createPrior(), List.of());

  @Test
  void isCalibratedAndNamesNoSourceWithoutDeclinesOrARetirement() {
    assertThat(playLiveDays(Long.MAX_VALUE)).noneMatch(text -> text.startsWith("feed_changed"));
    assertThat(computeScoreRatio(CONFIG.initialSchema())).isBetween(0.75, 1.25);
  }

  @Test
  void namesNoSourceAsDeclinesBegin() {
    assertThat(playLiveDays(IMPORT_TIME + 2 * DAY))
        .noneMatch(text -> text.startsWith("feed_changed"));
  }

  @Test
  void theServingModelKeepsItsLevelAfterARetirement() {
    playRound(IMPORT_TIME, Long.MAX_VALUE);
    List<Schema.Feature> features = CONFIG.initialSchema().features();
    Schema.Feature device = features.getLast();
    Schema retiredSchema =
        new Schema(
            List.of(
                features.getFirst(),
                new Schema.Feature(device.name(), device.type(), true, false)));

    assertThat(computeScoreRatio(retiredSchema)).isBetween(0.75, 1.25);
  }

  /** Imports the history, plays four live days, and returns the warnings of their rounds. */
  private List<String> playLiveDays(long declineStartTime) {
    List<String> warnings = new ArrayList<>();
    for (long time = IMPORT_TIME; time <= IMPORT_TIME + 4 * DAY; time += 12 * HOUR) {
      warnings.addAll(playRound(time, declineStartTime).verdict().warnings());
    }
    return warnings;
  }

  private TrainerDriver.Result playRound(long time, long declineStartTime) {
    for (int sequence = servedRecords.size();
        sequence < stream.countPaymentsUntil(time);
        sequence++) {
      stream.fillRecord(sequence, record);
      record.eventTime = stream.getEventTime(sequence);
      model.deriveFeatures(record);
      record.score = model.score(record);
      servedRecords.add(record.encode());
      join.addPayment(
          sequence,
          record.eventTime > declineStartTime && record.score >= DECLINE_THRESHOLD
              ? List.of(createDelivery(DECISION, record.eventTime, LabelValue.DECLINED))
              : stream.getTruth(sequence).deliveries());
    }
    JoinActivity activity = join.makeCut(time);
    CutSummary cut = join.getCut();
    long[] watermarks = {time, time, time};
    TrainerDriver.Result result =
        trainer.runRound(
            new CutSummary(cut.number(), time, cut.frontiers(), cut.completeness(), watermarks),
            CONFIG.initialSchema(),
            activity,
            sampleShift -> join.collectChanges(sampleShift, servedRecords::get));
    if (result.refusalReason() == null) {
      model = GatedRun.loadModel(Objects.requireNonNull(result.verdict().candidate()));
    }
    return result;
  }

  /** Returns the mean score of the newest payments under {@code schema}, over the fraud rate. */
  private double computeScoreRatio(Schema schema) {
    return servedRecords.reversed().stream()
            .limit(10_000)
            .mapToDouble(
                encoded -> {
                  RetiredFeatures.decodeWithoutRetired(record, encoded, schema);
                  model.deriveFeatures(record);
                  return model.score(record);
                })
            .average()
            .orElseThrow()
        / FRAUD_RATE;
  }

  private static PaymentStream.Delivery createDelivery(
      int sourceIndex, long labelTime, LabelValue value) {
    return new PaymentStream.Delivery(
        new LabelEvent("", labelTime, 0, value, sourceIndex, 0), labelTime);
  }

  /** Customers report half of the fraud within 2 hours, and the issuer the rest within 60. */
  private static final class DeviceStream implements PaymentStream {
    @Override
    public PipelineConfig getConfig() {
      return CONFIG;
    }

    @Override
    public long getEventTime(int sequence) {
      return sequence * PAYMENT_INTERVAL_MILLIS;
    }

    @Override
    public int countPaymentsUntil(long time) {
      return time < 0 ? 0 : (int) (time / PAYMENT_INTERVAL_MILLIS + 1);
    }

    @Override
    public void fillRecord(int sequence, PredictionRecord record) {
      SplittableRandom random = createRandom(sequence, 0);
      record.setMerchantId("m" + random.nextInt(10));
      record.setFloat32(0, random.nextFloat(1, 500));
      record.setString(1, isRisky(sequence) ? "emulator" : "d" + random.nextInt(3));
    }

    @Override
    public Truth getTruth(int sequence) {
      SplittableRandom random = createRandom(sequence, 1);
      double probability = isRisky(sequence) ? 0.25 : 0.005;
      boolean fraud = random.nextDouble() < probability;
      int sourceIndex = random.nextBoolean() ? CUSTOMER : ISSUER;
      long labelTime =
          getEventTime(sequence) + random.nextLong(1, (sourceIndex == CUSTOMER ? 2 : 60) * HOUR);
      return new Truth(
          probability,
          fraud,
          EnumSet.of(Group.ALL),
          fraud ? List.of(createDelivery(sourceIndex, labelTime, LabelValue.FRAUD)) : List.of());
    }

    private static boolean isRisky(int sequence) {
      return createRandom(sequence, 2).nextDouble() < 0.1;
    }

    private static SplittableRandom createRandom(int sequence, int drawIndex) {
      return new SplittableRandom((1L << 40) + 4L * sequence + drawIndex);
    }
  }
}
