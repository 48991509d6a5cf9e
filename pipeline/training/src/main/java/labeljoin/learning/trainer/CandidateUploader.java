package labeljoin.learning.trainer;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.format.Sha256;
import labeljoin.core.model.Manifest.WindowSummary;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.core.storage.Archive;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.ModelSchedule;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.learning.trainer.TrainingProtocol.Candidate;
import labeljoin.learning.trainer.TrainingProtocol.Publish;
import org.jspecify.annotations.Nullable;

/**
 * Stores candidates in the archive and has them published, one at a time, while the next round
 * runs. A waiting candidate is replaced by a newer one.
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
  private Set<String> archivedNames = new HashSet<>();
  private @Nullable Offer waiting;
  private boolean active;
  private long publishedRound;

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
    active = offer != null && offer.changedRound() > publishedRound;
    if (offer != null && active) {
      scope
          .getLoop()
          .onComplete(storeFiles(offer), files -> publish(offer, files), _ -> uploadNext());
    }
  }

  private CompletableFuture<ModelFiles> storeFiles(Offer offer) {
    RoundResult.Candidate model = offer.model();
    ModelFiles files =
        new ModelFiles(
            choosePeriod(offer.round().cut().time()),
            Sha256.computeHash(model.artifact()),
            model.tables().stream().map(RoundResult.Table::sha256).toList());
    Map<String, byte[]> contentsByName = new TreeMap<>();
    contentsByName.put(
        ModelFiles.getArchiveName(files.period(), files.artifactHash()), model.artifact());
    model
        .tables()
        .forEach(
            table ->
                contentsByName.put(
                    ModelFiles.getArchiveName(files.period(), table.sha256()), table.bytes()));
    return CompletableFuture.allOf(
            contentsByName.entrySet().stream()
                .filter(file -> !archivedNames.contains(file.getKey()))
                .map(
                    file ->
                        scope.storeFile(
                            "store a model file",
                            archive,
                            ModelFiles.ARCHIVE_DIRECTORY,
                            file.getKey(),
                            file.getValue()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              archivedNames = new HashSet<>(contentsByName.keySet());
              return files;
            });
  }

  private long choosePeriod(long cutTime) {
    long origin =
        context.getClusterClock().toEventTime(context.getCluster().clockAnchorWallMillis());
    ModelSchedule schedule = state.get(ServingProtocol.SCHEDULE);
    PublishedVersion newest = schedule == null ? null : schedule.getNewest();
    return Math.max(
        (cutTime - origin) / VersionLedger.getPeriodLength(context),
        newest == null ? 0 : newest.files().period());
  }

  private void publish(Offer offer, ModelFiles files) {
    Candidate candidate =
        new Candidate(
            offer.round().number(),
            offer.round().cut().number(),
            files,
            offer.windows(),
            offer.notes());
    scope
        .getLoop()
        .onComplete(
            RetryPolicy.CALL.callWhile(
                scope.getLoop(),
                () ->
                    scope.callControllerOnce(
                        TrainingProtocol.PUBLISH,
                        new Publish(
                            epoch,
                            offer.changedRound(),
                            offer.round().retiredFeatures(),
                            candidate)),
                (_, _) -> waiting == null),
            version -> {
              publishedRound = version.publishedRound();
              uploadNext();
            },
            _ -> uploadNext());
  }
}
