package labeljoin.learning.trainer;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import labeljoin.core.format.Sha256;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RecoveryQuery;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/** Trains a version again from its committed rounds, one at a time. Use it on the scope's loop. */
final class VersionReproducer {
  private final TrainerServices services;
  private final TaskScope scope;
  private boolean isRunning;

  VersionReproducer(TrainerServices services, TaskScope scope) {
    this.services = services;
    this.scope = scope;
  }

  /** Throws {@code CONFLICT} while another reproduction runs. */
  CompletableFuture<Reproduction> reproduceVersion(
      Supplier<CompletableFuture<PublishedVersion>> readVersion) {
    if (isRunning) {
      throw TrainingProtocol.createConflict("this node is already reproducing a version");
    }
    isRunning = true;
    return readVersion
        .get()
        .thenCompose(this::trainAgain)
        .whenComplete((_, _) -> isRunning = false);
  }

  private CompletableFuture<Reproduction> trainAgain(PublishedVersion version) {
    if (version.manifest().notes().containsKey(ImportedModel.FORMAT_NOTE)) {
      throw TrainingProtocol.createConflict(
          "cannot reproduce model version %d: it was imported, not trained here"
              .formatted(version.getNumber()));
    }
    RoundRunner runner =
        new RoundRunner(services.context(), services.state(), services.joinReader(), scope);
    AtomicReference<RoundResult.@Nullable Candidate> lastCandidate = new AtomicReference<>();
    return scope
        .callController(
            TrainingProtocol.FIND_RECOVERY_POINT, new RecoveryQuery(version.sourceRound()))
        .thenCompose(
            point ->
                runner
                    .restore(services.archive(), point.checkpoint())
                    .thenCompose(
                        _ ->
                            runner.replay(
                                version.sourceRound(),
                                finished -> {
                                  requireSameLearner(version, finished.round());
                                  lastCandidate.set(finished.result().verdict().candidate());
                                }))
                    .thenApply(
                        _ -> {
                          RoundResult.Candidate candidate = lastCandidate.get();
                          return new Reproduction(
                              version.getNumber(),
                              version.manifest().sha256(),
                              candidate == null ? null : Sha256.computeHash(candidate.artifact()),
                              version.sourceRound() - point.checkpoint().round());
                        }));
  }

  private static void requireSameLearner(PublishedVersion version, TrainingRound round) {
    if (round.learnerVersion() != Learner.VERSION) {
      throw TrainingProtocol.createConflict(
          "cannot reproduce model version %d: it depends on round %d, which learner version %d trained, and this node has learner version %d; use the release that trained it"
              .formatted(
                  version.getNumber(), round.number(), round.learnerVersion(), Learner.VERSION));
    }
  }
}
