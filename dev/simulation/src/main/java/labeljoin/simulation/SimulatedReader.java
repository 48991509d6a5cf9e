package labeljoin.simulation;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Shard;
import labeljoin.node.api.ReadService;
import labeljoin.testkit.TestExamples;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;

/**
 * Reads a simulated cluster through random scorers. Each call runs the simulator until it has its
 * answer.
 */
public final class SimulatedReader implements ClusterReader {
  private final SimulatedCluster cluster;
  private final ApiTypes types;
  private final Predicate<String> isVisible;

  public SimulatedReader(SimulatedCluster cluster) {
    this(cluster, _ -> true);
  }

  /** Its scans omit the request ids that {@code isVisible} rejects. */
  SimulatedReader(SimulatedCluster cluster, Predicate<String> isVisible) {
    this.isVisible = isVisible;
    this.cluster = cluster;
    types = cluster.getTypes();
  }

  @Override
  public long flush() {
    return cluster.flush().number();
  }

  @Override
  public Optional<CutInfo> findCut(long cut) {
    return find(ErrorCode.EXPIRED, scorer -> scorer.reads().readCut(cut)).map(types::toCut);
  }

  @Override
  public Prediction getPrediction(String requestId) {
    return find(
            ErrorCode.NOT_FOUND,
            scorer -> scorer.reads().readHistory(requestId, JoinReader.MAX_HISTORY_BYTES))
        .map(
            history ->
                new Prediction(
                    history.records().stream().map(types::toServedRecord).toList(),
                    history.labels().stream().map(types::toLabel).toList(),
                    history.examples().stream().map(types::toExample).toList()))
        .orElse(Prediction.NOT_FOUND);
  }

  @Override
  public void readExamples(ExampleQuery query, Consumer<Example> consumer) {
    ReadService.ExampleFilter filter =
        new ReadService.ExampleFilter(
            query.window(),
            query.cut(),
            Objects.requireNonNullElse(query.fromTime(), Long.MIN_VALUE),
            Objects.requireNonNullElse(query.toTime(), Long.MAX_VALUE),
            Shard.ALL);
    decodeExamples(readAll(reads -> reads.readExamples(filter, false))).forEach(consumer);
  }

  @Override
  public void readExampleChanges(long afterCut, long cut, Consumer<Example> consumer) {
    decodeExamples(
            readAll(
                reads -> reads.readExampleChanges(afterCut, cut, null, Shard.ALL, false, false)))
        .forEach(consumer);
  }

  @Override
  public void readUnmatchedLabels(Consumer<SourcedLabel> consumer) {
    readAll(ReadService::readUnmatchedLabels)
        .filter(event -> isVisible.test(event.requestId()))
        .map(types::toLabel)
        .forEach(consumer);
  }

  @Override
  public List<ModelManifest> getManifests(int afterVersion) {
    return cluster
        .callUntilAvailable(
            scorer ->
                SimulatedCluster.readAll(scorer.services().models().readManifests(afterVersion)))
        .stream()
        .map(types::toManifest)
        .toList();
  }

  @Override
  public byte[] getArtifact(int version) {
    return cluster.callUntilAvailable(scorer -> scorer.services().models().readArtifact(version));
  }

  @Override
  public float rescore(ServedRecord record) {
    return cluster
        .callUntilAvailable(
            scorer -> scorer.services().models().loadVersion(record.reply().modelVersion()))
        .model()
        .score(types.toRecord(record));
  }

  @Override
  public long getClusterTime() {
    return cluster.getSimulator().getEventTime();
  }

  @Override
  public long getHeldLabelCount() {
    return cluster.readStatus().join().heldLabelCount();
  }

  private Stream<Example> decodeExamples(Stream<ExampleColumns> batches) {
    return batches
        .flatMap(batch -> TestExamples.decodeExamples(batch).stream())
        .map(types::toExample)
        .filter(example -> isVisible.test(example.record().request().requestId()));
  }

  private <T> Stream<T> readAll(
      Function<ReadService, CompletableFuture<ReadService.Snapshot<T>>> read) {
    return cluster
        .callUntilAvailable(
            scorer ->
                read.apply(scorer.reads())
                    .thenCompose(snapshot -> SimulatedCluster.readAll(snapshot.pages())))
        .stream();
  }

  private <T> Optional<T> find(
      ErrorCode absentCode, Function<SimulatedScorer, CompletableFuture<T>> read) {
    try {
      return Optional.of(cluster.callUntilAvailable(read));
    } catch (ServiceException e) {
      if (e.getCode() != absentCode) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
