package labeljoin.learning.trainer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.format.Sha256;
import labeljoin.core.model.Manifest.WindowSummary;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.core.storage.Archive;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.ModelPeriods;
import labeljoin.learning.serving.ModelSchedule;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.learning.trainer.protocol.CandidateList;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Publish;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PublishTables;
import labeljoin.learning.trainer.protocol.TrainingProtocol.StageLearner;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/**
 * Stores candidates in the archive and has them published, one at a time, while the next round
 * runs. A waiting candidate is replaced by a newer one. During a pin it is only recorded as the
 * learner's candidate.
 */
final class CandidateUploader {
  /** The output of a round that passed the gates. */
  record Offer(
      TrainingRound round,
      long changedRound,
      RoundResult.Candidate model,
      List<WindowSummary> windows,
      Map<String, String> notes) {}

  private final NodeContext context;
  private final ClusterState state;
  private final Archive archive;
  private final TaskScope scope;
  private final long epoch;
  private final Map<String, Set<String>> archivedNamesByDirectory = new HashMap<>();
  private @Nullable Offer waiting;
  private boolean active;
  private long publishedRound;
  private long stagedRound;

  CandidateUploader(
      NodeContext context, ClusterState state, Archive archive, TaskScope scope, long epoch) {
    this.context = context;
    this.state = state;
    this.archive = archive;
    this.scope = scope;
    this.epoch = epoch;
  }

  void offer(Offer offer) {
    waiting = offer;
    if (!active) {
      uploadNext();
    }
  }

  private void uploadNext() {
    Offer offer = waiting;
    waiting = null;
    boolean pinned = Objects.requireNonNull(state.get(TrainingProtocol.ASSIGNMENT)).pinned();
    active = offer != null && offer.changedRound() > (pinned ? stagedRound : publishedRound);
    if (offer != null && active) {
      scope
          .getLoop()
          .onComplete(
              pinned ? stageOffer(offer) : publishOffer(offer),
              _ -> uploadNext(),
              _ -> uploadNext());
    }
  }

  private CompletableFuture<Void> stageOffer(Offer offer) {
    return storeCandidate(offer, offer.model().artifact(), CandidateList.LEARNER_DIRECTORY)
        .thenCompose(
            candidate ->
                callUntilReplaced(
                    TrainingProtocol.STAGE_LEARNER, new StageLearner(epoch, candidate)))
        .thenCompose(
            reply ->
                reply.version() == null
                    ? CompletableFuture.completedFuture(null)
                    : publishTables(offer, reply.version()))
        .thenRun(() -> stagedRound = offer.changedRound());
  }

  /** Publishes the imported model of {@code pinned} with the merchant tables of {@code offer}. */
  private CompletableFuture<PublishedVersion> publishTables(Offer offer, PublishedVersion pinned) {
    ModelFiles files = pinned.files();
    Candidate imported =
        new Candidate(0, 0, files, offer.windows(), pinned.manifest().copyModelNotes());
    return scope
        .adopt(
            archive.get(
                ModelFiles.ARCHIVE_DIRECTORY,
                ModelFiles.getArchiveName(files.period(), files.artifactHash())))
        .thenCompose(artifact -> storeCandidate(offer, artifact, ModelFiles.ARCHIVE_DIRECTORY))
        .thenCompose(
            stored ->
                callUntilReplaced(
                    TrainingProtocol.PUBLISH_TABLES,
                    new PublishTables(epoch, pinned.getNumber(), imported.withTablesOf(stored))));
  }

  private CompletableFuture<Void> publishOffer(Offer offer) {
    return storeCandidate(offer, offer.model().artifact(), ModelFiles.ARCHIVE_DIRECTORY)
        .thenCompose(
            candidate ->
                callUntilReplaced(
                    TrainingProtocol.PUBLISH,
                    new Publish(
                        epoch, offer.changedRound(), offer.round().retiredFeatures(), candidate)))
        .thenAccept(version -> publishedRound = version.publishedRound());
  }

  private CompletableFuture<Candidate> storeCandidate(
      Offer offer, byte[] artifact, String directory) {
    RoundResult.Candidate model = offer.model();
    ModelFiles files =
        new ModelFiles(
            choosePeriod(offer.round().cut().time()),
            Sha256.computeHash(artifact),
            model.tables().stream().map(RoundResult.Table::sha256).toList());
    Map<String, byte[]> contentsByName = new TreeMap<>();
    contentsByName.put(ModelFiles.getArchiveName(files.period(), files.artifactHash()), artifact);
    model
        .tables()
        .forEach(
            table ->
                contentsByName.put(
                    ModelFiles.getArchiveName(files.period(), table.sha256()), table.bytes()));
    Set<String> archivedNames = archivedNamesByDirectory.getOrDefault(directory, Set.of());
    return CompletableFuture.allOf(
            contentsByName.entrySet().stream()
                .filter(file -> !archivedNames.contains(file.getKey()))
                .map(
                    file ->
                        scope.storeFile(
                            "store a model file",
                            archive,
                            directory,
                            file.getKey(),
                            file.getValue()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              archivedNamesByDirectory.put(directory, Set.copyOf(contentsByName.keySet()));
              return new Candidate(
                  offer.round().number(),
                  offer.round().cut().number(),
                  files,
                  offer.windows(),
                  offer.notes());
            });
  }

  private long choosePeriod(long cutTime) {
    ModelSchedule schedule = state.get(ServingProtocol.SCHEDULE);
    PublishedVersion newest = schedule == null ? null : schedule.getNewest();
    return Math.max(
        ModelPeriods.computePeriod(context, state.getSchema().configChanges(), cutTime),
        newest == null ? 0 : newest.files().period());
  }

  /** Repeats the call while it is unavailable and no newer offer waits. */
  private <Q, R> CompletableFuture<R> callUntilReplaced(Endpoint<Q, R> endpoint, Q request) {
    return RetryPolicy.CALL.callWhile(
        scope.getLoop(),
        () -> scope.callControllerOnce(endpoint, request),
        (_, _) -> waiting == null);
  }
}
