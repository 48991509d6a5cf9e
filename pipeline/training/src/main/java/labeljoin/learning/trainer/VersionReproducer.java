package labeljoin.learning.trainer;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.config.Times;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Sha256;
import labeljoin.core.join.JoinReader;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.Manifest.WindowSummary;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RetiredFeatures;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.ModelSchedule;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.serving.VersionReader;
import labeljoin.learning.trainer.ModelCopier.Source;
import labeljoin.learning.trainer.protocol.CandidateList;
import labeljoin.learning.trainer.protocol.CandidateList.Entry;
import labeljoin.learning.trainer.protocol.CandidateReader;
import labeljoin.learning.trainer.protocol.CandidateReader.LoadedCandidate;
import labeljoin.learning.trainer.protocol.CandidateReader.Summary;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;
import labeljoin.learning.trainer.protocol.TrainingProtocol.EndPin;
import labeljoin.learning.trainer.protocol.TrainingProtocol.NewestVersion;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Pause;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PauseState;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PublishChosen;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RecoveryQuery;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Resume;
import labeljoin.learning.trainer.protocol.TrainingProtocol.SetPinned;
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
    return readVersion.get().thenCompose(this::trainAgain).whenComplete((_, _) -> isRunning = false);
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
