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

  /**
   * The result of training a version again.
   *
   * @param actualSha256 null if the last round gave no candidate
   * @param roundCount the rounds trained, from the newest base checkpoint before the version
   */
  public record Reproduction(
      int version, String expectedSha256, @Nullable String actualSha256, long roundCount) {}

