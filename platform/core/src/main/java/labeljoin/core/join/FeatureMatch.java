package labeljoin.core.join;

import java.math.BigDecimal;
import java.util.Locale;
import labeljoin.core.ServiceException;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/** Selects the records with one value of a feature, of which it holds only the keyed hash. */
public record FeatureMatch(int featureIndex, long valueHash) {
  /** Throws {@code INVALID_ARGUMENT} if the feature is unknown, or its type lacks {@code value}. */
  public static FeatureMatch parse(Schema schema, IdHasher hasher, String name, String value) {
    Schema.Feature feature =
        schema.listCallerFeatures().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    ServiceException.invalid(
                        "feature "
                            + ServiceException.quoteName(name)
                            + " is unknown; `labeljoin features list` has the names"));
    int index = schema.features().indexOf(feature);
    PredictionRecord record = new PredictionRecord(schema);
    try {
      switch (feature.type()) {
        case STRING -> record.setString(index, value);
        case INT64 -> record.setBits(index, Long.parseLong(value));
        case FLOAT32 -> record.setFloat32(index, new BigDecimal(value).floatValue());
        case FLOAT64 -> record.setFloat64(index, new BigDecimal(value).doubleValue());
        case BOOL -> record.setBits(index, parseBool(value) ? 1 : 0);
      }
    } catch (IllegalArgumentException e) {
      throw ServiceException.invalid(
          "value must be of type %s for feature %s"
              .formatted(feature.type().name().toLowerCase(Locale.ROOT), name));
    }
    return new FeatureMatch(index, hashValue(record, index, hasher));
  }

  public boolean matchesRecord(PredictionRecord record, IdHasher hasher) {
    return hasFeature(record) && hashValue(record, featureIndex, hasher) == valueHash;
  }

  public boolean hasFeature(PredictionRecord record) {
    return featureIndex < record.getFeatureCount() && record.isPresent(featureIndex);
  }

  private static boolean parseBool(String value) {
    if (!value.equals("true") && !value.equals("false")) {
      throw new IllegalArgumentException("value is neither true nor false");
    }
    return value.equals("true");
  }

  private static long hashValue(PredictionRecord record, int index, IdHasher hasher) {
    return switch (record.getType(index)) {
      case STRING ->
          hasher.hash(
              record.getStringArray(),
              record.getStringOffset(index),
              record.getStringLength(index));
      case INT64, BOOL -> hasher.hash(Long.toString(record.getBits(index)));
      // The addition turns -0.0 into 0.0.
      case FLOAT32, FLOAT64 -> hasher.hash(Double.toString(record.getNumber(index) + 0.0));
    };
  }
}
