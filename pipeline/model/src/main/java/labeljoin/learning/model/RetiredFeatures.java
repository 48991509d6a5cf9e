package labeljoin.learning.model;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/** Lets a model be judged on logged records as it would score requests now. */
public final class RetiredFeatures {
  private RetiredFeatures() {}

  /** Returns the indexes of the retired features of {@code schema}, in ascending order. */
  public static List<Integer> listIndexes(Schema schema) {
    return IntStream.range(0, schema.features().size())
        .filter(index -> schema.features().get(index).retired())
        .boxed()
        .toList();
  }

  /** Returns whether one of {@code inputs} is a feature that is retired in {@code schema}. */
  public static boolean isAnyRead(List<Input> inputs, Schema schema) {
    return listIndexes(schema).stream().anyMatch(index -> isRead(inputs, index));
  }

  /** Returns the indexes of the features of {@code schema} that one of {@code inputs} is. */
  public static List<Integer> listReadIndexes(List<Input> inputs, Schema schema) {
    return IntStream.range(0, schema.features().size())
        .filter(index -> isRead(inputs, index))
        .boxed()
        .toList();
  }

  public static boolean isRead(List<Input> inputs, int featureIndex) {
    return inputs.stream()
        .anyMatch(
            input ->
                input.index() == featureIndex
                    && (input.kind() == Input.Kind.FEATURE
                        || input.kind() == Input.Kind.IMPORTED_FEATURE));
  }

  /** Decodes {@code encoded} into {@code record}, without the features that are retired. */
  public static PredictionRecord decodeWithoutRetired(
      PredictionRecord record, byte[] encoded, Schema schema) {
    record.decode(encoded);
    for (int index = 0; index < schema.features().size(); index++) {
      if (schema.features().get(index).retired()) {
        record.setMissing(index);
      }
    }
    return record;
  }
}
