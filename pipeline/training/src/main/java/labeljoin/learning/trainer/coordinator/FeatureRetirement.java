package labeljoin.learning.trainer.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.SchemaProtocol;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.record.Schema;
import labeljoin.core.storage.Archive;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RetiredFeatures;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.VersionReader;

/**
 * Has a retiring feature dropped once no model that serves, or is about to, reads it. Use it on the
 * term's loop.
 */
final class FeatureRetirement {
  private static final long TIMEOUT_MILLIS = 10_000;

  private record Query(List<Integer> featureIndexes, List<ModelFiles> models) {}

  private final ControllerTerm term;
  private final ClusterState state;
  private final VersionReader reader;
  private Query lastQuery = new Query(List.of(), List.of());
  private boolean checking;

  FeatureRetirement(ControllerTerm term, ClusterState state, Archive archive) {
    this.term = term;
    this.state = state;
    reader = new VersionReader(state, archive, term.getLoop());
  }

  /** {@code models} are the one that is effective now, and all that are known to follow it. */
  void finishRetirements(List<ModelFiles> models) {
    Query query = new Query(listRetiringIndexes(), models);
    if (checking || query.equals(lastQuery)) {
      return;
    }
    if (query.featureIndexes().isEmpty()) {
      lastQuery = query;
      return;
    }
    checking = true;
    List<Input> inputs = new ArrayList<>();
    CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
    for (ModelFiles files : models) {
      steps =
          steps
              .thenCompose(_ -> reader.readFile(files.period(), files.artifactHash()))
              .thenAccept(artifact -> inputs.addAll(Artifacts.listInputs(artifact)));
    }
    for (int index : query.featureIndexes()) {
      steps =
          steps.thenCompose(
              _ ->
                  RetiredFeatures.isRead(inputs, index)
                      ? CompletableFuture.completedFuture(null)
                      : state.callController(
                          SchemaProtocol.FINISH_RETIREMENT,
                          new SchemaProtocol.FinishRetirement(index),
                          TIMEOUT_MILLIS,
                          term.getLoop()));
    }
    term.getLoop()
        .onComplete(
            steps,
            _ -> {
              checking = false;
              lastQuery =
                  new Query(
                      query.featureIndexes().stream()
                          .filter(index -> RetiredFeatures.isRead(inputs, index))
                          .toList(),
                      models);
            },
            _ -> checking = false);
  }

  List<WaitReason> listWaitReasons() {
    return getSchema().features().stream()
        .filter(Schema.Feature::retiring)
        .map(feature -> WaitReason.Code.FEATURE_RETIRING.createReason(feature.name()))
        .toList();
  }

  private List<Integer> listRetiringIndexes() {
    List<Schema.Feature> features = getSchema().features();
    return IntStream.range(0, features.size())
        .filter(index -> features.get(index).retiring())
        .boxed()
        .toList();
  }

  private Schema getSchema() {
    return Objects.requireNonNull(term.get(StateKeys.SCHEMA));
  }
}
