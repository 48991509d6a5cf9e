package labeljoin.learning.trainer.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.LostRange;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.learner.Learner;
import org.jspecify.annotations.Nullable;

/**
 * A committed round: with the state after the previous round, all that determines its result.
 *
 * @param number from 1, without gaps
 * @param featureCount the length of the schema when the round was committed
 * @param retiredFeatures the indexes of the features that were retired or retiring then
 * @param learnerVersion the {@link Learner#VERSION} of the trainer that committed the round
 * @param acceptedCut the cut at which an operator had last accepted the label feeds as they were
 * @param intermediate whether it only works off a backlog or lets data expire, so that its model is
 *     not published
 * @param declarations null if they are those of the previous round
 * @param resolutions the operator's statements since the previous round
 * @param lostRanges what was declared lost since the previous round, and leaves the samples
 */
public record TrainingRound(
    long number,
    long afterCut,
    CutSummary cut,
    int featureCount,
    List<Integer> retiredFeatures,
    int learnerVersion,
    long acceptedCut,
    boolean intermediate,
    @Nullable Declarations declarations,
    List<Resolution> resolutions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LostRange> lostRanges) {
  /** A round of release 0.3 has no resolutions. */
  public TrainingRound {
    resolutions = Objects.requireNonNullElse(resolutions, List.of());
    lostRanges = Objects.requireNonNullElse(lostRanges, List.of());
  }

  public static TrainingRound create(
      long number,
      long afterCut,
      CutSummary cut,
      Schema schema,
      long acceptedCut,
      boolean intermediate) {
    return new TrainingRound(
        number,
        afterCut,
        cut,
        schema.features().size(),
        listRetiredFeatures(schema),
        Learner.VERSION,
        acceptedCut,
        intermediate,
        null,
        List.of(),
        List.of());
  }

  public TrainingRound withStatements(
      @Nullable Declarations newDeclarations, List<Resolution> newResolutions) {
    return new TrainingRound(
        number,
        afterCut,
        cut,
        featureCount,
        retiredFeatures,
        learnerVersion,
        acceptedCut,
        intermediate,
        newDeclarations,
        newResolutions,
        lostRanges);
  }

  public TrainingRound withLostRanges(List<LostRange> newLostRanges) {
    return new TrainingRound(
        number,
        afterCut,
        cut,
        featureCount,
        retiredFeatures,
        learnerVersion,
        acceptedCut,
        intermediate,
        declarations,
        resolutions,
        newLostRanges);
  }

  /** Returns the indexes of the features that a round of {@code schema} is trained without. */
  public static List<Integer> listRetiredFeatures(Schema schema) {
    List<Schema.Feature> features = schema.features();
    return IntStream.range(0, features.size())
        .filter(index -> features.get(index).retired() || features.get(index).retiring())
        .boxed()
        .toList();
  }

  /** Throws {@code CONFLICT} if a model to be published may read a retired or retiring feature. */
  public static void requireNoRetiredFeature(Schema schema, IntPredicate mayRead) {
    for (int index : listRetiredFeatures(schema)) {
      if (mayRead.test(index)) {
        throw TrainingProtocol.createConflict(
            "the model reads the retired feature " + schema.features().get(index).name());
      }
    }
  }

  /** Returns the schema as it was for this round, given a later one. */
  public Schema restoreSchema(Schema current) {
    if (current.features().size() < featureCount) {
      throw ServiceException.unavailable(
          "round "
              + number
              + " has "
              + featureCount
              + " features; this node knows "
              + current.features().size());
    }
    List<Schema.Feature> features = new ArrayList<>();
    for (int index = 0; index < featureCount; index++) {
      Schema.Feature feature = current.features().get(index);
      features.add(feature.withRetirement(retiredFeatures.contains(index), List.of()));
    }
    return new Schema(features);
  }
}
