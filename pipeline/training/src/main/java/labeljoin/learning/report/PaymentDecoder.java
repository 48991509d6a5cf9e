package labeljoin.learning.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.join.Grouping;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.model.Model;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.quality.Payment;
import labeljoin.learning.report.QualityQuery.Subject;
import org.jspecify.annotations.Nullable;

/** Scores sampled predictions, and keeps only what the estimator reads. Not thread-safe. */
final class PaymentDecoder {
  private static final int NO_FEATURE = -2;

  /** Bounds the heap that distinct segment values take. */
  private static final int MAX_SEGMENT_CHAR_COUNT = 16 << 20;

  private static final float[] NO_SCORES = {};

  private final List<Subject> subjects;
  private final long labelTime;
  private final Schema schema;
  private final int featureCount;
  private final PredictionRecord[] records = new PredictionRecord[Model.MAX_BATCH_SIZE];

  /** The arrays that the scores of the first {@code records} go to. */
  private final List<float[]> pending = new ArrayList<>();

  /** The one of {@code records} that was decoded last. */
  private PredictionRecord record;

  private final int segmentIndex;
  private final int amountIndex;
  private final Map<String, String> segmentStrings = new HashMap<>();
  private long segmentCharCount;

  /** Of the period's sampled payments. */
  private final IntSummaryStatistics versions = new IntSummaryStatistics();

  private double periodWeight;
  private double underivedWeight;
  private long lastUnderivedTime = Long.MIN_VALUE;

  /** Throws {@code INVALID_ARGUMENT} for a bad feature name. Ages end at {@code labelTime}. */
  PaymentDecoder(Schema schema, QualityQuery query, long labelTime) {
    subjects = query.subjects();
    this.labelTime = labelTime;
    this.schema = schema;
    featureCount = schema.features().size();
    Arrays.setAll(records, _ -> new PredictionRecord(schema));
    record = records[0];
    segmentIndex =
        "merchant_id".equals(query.by())
            ? Grouping.MERCHANT_ID
            : findFeature(schema, "by", query.by());
    amountIndex = findFeature(schema, "amount_feature", query.amountFeature());
    if (amountIndex != NO_FEATURE
        && List.of(FeatureType.STRING, FeatureType.BOOL).contains(record.getType(amountIndex))) {
      throw ServiceException.invalid(
          "amount_feature "
              + ServiceException.quoteName(schema.features().get(amountIndex).name())
              + " must be a float32, float64 or int64 feature");
    }
  }

  /** Returns the {@link Grouping#featureIndex} of the query's {@code by}, which it must have. */
  int getSegmentIndex() {
    return segmentIndex;
  }

  /** Returns whether version 0 scored a payment of the period. */
  boolean hasVersionZero() {
    return versions.getMin() == 0;
  }

  boolean hasSeveralVersions() {
    return versions.getMin() < versions.getMax();
  }

  int getFirstVersion() {
    return versions.getMin();
  }

  /**
   * Returns the indexes of the codes of {@code merchant_id} and of the features that are no float.
   */
  List<Integer> listCategoryIndexes() {
    return IntStream.concat(
            Arrays.stream(schema.listCallerIndexes())
                .filter(
                    index ->
                        !List.of(FeatureType.FLOAT32, FeatureType.FLOAT64)
                            .contains(schema.features().get(index).type())),
            IntStream.of(featureCount))
        .boxed()
        .toList();
  }

  /** Returns about the share of the period's payments that were logged without derived features. */
  double getUnderivedShare() {
    return periodWeight == 0 ? 0 : underivedWeight / periodWeight;
  }

  /** Returns the event time of the last sampled one of those payments. */
  long getLastUnderivedTime() {
    return lastUnderivedTime;
  }

  /** The payment's scores are complete only after {@link #scorePending}. */
  Payment decodePayment(SampledPrediction prediction, boolean inPeriod) {
    if (pending.size() == records.length) {
      scorePending();
    }
    record = records[pending.size()].decode(prediction.record());
    long[] changeTimes = prediction.labelChangeTimes();
    boolean flagged = changeTimes.length > 0;
    float[] scores = inPeriod ? new float[subjects.size()] : NO_SCORES;
    Arrays.fill(scores, record.score);
    if (inPeriod) {
      versions.accept(record.modelVersion);
      pending.add(scores);
      periodWeight += prediction.weight();
      if (DerivedFeatures.areMissing(record)) {
        underivedWeight += prediction.weight();
        lastUnderivedTime = Math.max(lastUnderivedTime, prediction.eventTime());
        deriveFeatures();
      }
    }
    return new Payment(
        labelTime - prediction.eventTime(),
        prediction.weight(),
        record.decision,
        prediction.stopped(),
        flagged
            ? Arrays.stream(changeTimes).map(time -> time - prediction.eventTime()).toArray()
            : changeTimes,
        scores,
        encodeFeatures(),
        readAmount(),
        inPeriod || flagged ? readSegmentValue() : null);
  }

  /** Scores the decoded records in one batch, which is several times as fast as one by one. */
  void scorePending() {
    for (int index = 0; index < subjects.size() && !pending.isEmpty(); index++) {
      Model model = subjects.get(index).model();
      if (model != null) {
        model.scoreBatch(records, pending.size());
        for (int row = 0; row < pending.size(); row++) {
          pending.get(row)[index] = records[row].score;
        }
      }
    }
    pending.clear();
  }

  private void deriveFeatures() {
    for (Subject subject : subjects) {
      if (subject.derivesFeatures() && subject.model() != null) {
        subject.model().deriveFeatures(record);
      }
    }
  }

  /** The last code is that of {@code merchant_id}. */
  private short[] encodeFeatures() {
    short[] codes = new short[featureCount + 1];
    for (int index = 0; index < featureCount; index++) {
      if (!record.isPresent(index)) {
        codes[index] = Payment.MISSING_CODE;
      } else if (record.getType(index) == FeatureType.STRING) {
        codes[index] = Payment.encodeString(record.getString(index));
      } else {
        codes[index] = Payment.encodeNumber(record.getNumber(index));
      }
    }
    codes[featureCount] = Payment.encodeString(record.getMerchantId());
    return codes;
  }

  /** A missing or negative amount is 0, and one beyond the range of a float32 is its maximum. */
  private double readAmount() {
    return amountIndex == NO_FEATURE || !record.isPresent(amountIndex)
        ? 0
        : Math.clamp(record.getNumber(amountIndex), 0, Float.MAX_VALUE);
  }

  private @Nullable Object readSegmentValue() {
    Object value = segmentIndex == NO_FEATURE ? null : Grouping.readValue(record, segmentIndex);
    return value instanceof String string ? internString(string) : value;
  }

  private String internString(String value) {
    String known = segmentStrings.putIfAbsent(value, value);
    if (known != null) {
      return known;
    }
    segmentCharCount += value.length();
    if (segmentCharCount > MAX_SEGMENT_CHAR_COUNT) {
      throw ServiceException.invalid(
          "by has over %d distinct values in the period; choose a feature with fewer"
              .formatted(segmentStrings.size() - 1));
    }
    return value;
  }

  private static int findFeature(Schema schema, String field, @Nullable String name) {
    if (name == null) {
      return NO_FEATURE;
    }
    int index = schema.features().stream().map(Schema.Feature::name).toList().indexOf(name);
    if (index < 0) {
      throw ServiceException.invalid(
          field
              + " "
              + ServiceException.quoteName(name)
              + (DerivedFeatures.NAMES.contains(name)
                  ? " depends on the model version; name a feature or an aggregate"
                  : " is not a feature or an aggregate of this cluster"));
    }
    return index;
  }
}
