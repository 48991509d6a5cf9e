package labeljoin.node.role;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Pages;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.runtime.NodeContext;

/** A node's {@link JoinReader}, whose exceptions fail its calls and leave the scorer running. */
public final class SupervisedJoinReader implements JoinReader {
  private final SupervisedClient<JoinReader> client;

  public SupervisedJoinReader(
      RoleSupervisor supervisor, BiFunction<NodeContext, ClusterState, JoinReader> factory) {
    client = supervisor.startClient("join-client", factory);
  }

  @Override
  public CompletableFuture<History> lookUp(String requestId, long cut, int maxBytes) {
    return client.call(join -> join.lookUp(requestId, cut, maxBytes));
  }

  @Override
  public Pages<ExampleColumns> readExamples(ExampleQuery query, boolean omitFeatures) {
    return client.openPages(join -> join.readExamples(query, omitFeatures));
  }

  @Override
  public Pages<ExampleColumns> readExampleChanges(
      long afterCut, long cut, ChangeFilter filter, boolean omitFeatures) {
    return client.openPages(join -> join.readExampleChanges(afterCut, cut, filter, omitFeatures));
  }

  @Override
  public Pages<SampledPrediction> readSample(SampleQuery query) {
    return client.openPages(join -> join.readSample(query));
  }

  @Override
  public CompletableFuture<Optional<long[]>> countPredictions(CountQuery query) {
    return client.call(join -> join.countPredictions(query));
  }

  @Override
  public Pages<LabelEvent> readUnmatchedLabels(long cut) {
    return client.openPages(join -> join.readUnmatchedLabels(cut));
  }

  @Override
  public Pages<LabelEvent> readHeldLabels(long cut) {
    return client.openPages(join -> join.readHeldLabels(cut));
  }

  @Override
  public Pages<AliasConflict> readAliasConflicts(long cut) {
    return client.openPages(join -> join.readAliasConflicts(cut));
  }

  @Override
  public Pages<PredictionKey> readMatchingIds(FeatureMatch match, long cut) {
    return client.openPages(join -> join.readMatchingIds(match, cut));
  }

  @Override
  public Pages<TrainingChange> readTrainingChanges(TrainingQuery query) {
    return client.openPages(join -> join.readTrainingChanges(query));
  }

  @Override
  public CompletableFuture<JoinActivity> readActivity(long afterCut, long cut) {
    return client.call(join -> join.readActivity(afterCut, cut));
  }

  @Override
  public Pages<byte[]> readAggregateChanges(AggregateQuery query) {
    return client.openPages(join -> join.readAggregateChanges(query));
  }

  @Override
  public Pages<LabelEffect> readLabelEffects(long afterCut, long cut) {
    return client.openPages(join -> join.readLabelEffects(afterCut, cut));
  }

  @Override
  public CompletableFuture<IdUses> lookUpUses(String requestId, long cut) {
    return client.call(join -> join.lookUpUses(requestId, cut));
  }

  @Override
  public CompletableFuture<ErasedIds> findErasedIds(List<String> requestIds, long cut) {
    return client.call(join -> join.findErasedIds(requestIds, cut));
  }
}
