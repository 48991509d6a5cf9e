package labeljoin.learning.gate;

import java.util.List;
import labeljoin.core.model.Model;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Input;

/**
 * A model that passed the gate on {@code day}.
 *
 * @param retractions by source, for the four weeks before {@code day}, as they were known then
 * @param featureCount of the schema of that time; 0 in a reference model of release 0.3.0
 * @param priorShare the share of its level that rested on the delay prior
 */
record ReferenceModel(
    int day,
    byte[] artifact,
    List<LabelHistory.RetractionCounts> retractions,
    int featureCount,
    double priorShare) {
  static final ReferenceModel PRIOR =
      new ReferenceModel(0, Artifacts.createPrior(), List.of(), 0, 1);

  Model loadModel() {
    return Artifacts.load(artifact, List.of());
  }

  boolean readsRetiredFeature(Schema schema) {
    return Artifacts.listInputs(artifact).stream()
        .anyMatch(
            input ->
                input.kind() == Input.Kind.FEATURE
                    && schema.features().get(input.index()).retired());
  }
}
