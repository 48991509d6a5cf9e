package labeljoin.learning.trainer.coordinator;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.trainer.protocol.Statements;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Assignment;
import labeljoin.learning.trainer.protocol.TrainingProtocol.NewestVersion;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PauseState;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PublishChosen;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Report;

/**
 * Serves the operator's commands on training: pause, resume, pin, declarations, and the publication
 * of a chosen model. Use it on the term's loop.
 */
final class TrainingCommands {
  private final ControllerTerm term;
  private final StoredValue<Assignment> assignment;
  private final VersionLedger versions;
  private final VersionPublisher publisher;
  private final Supplier<Report> lastReport;
  private final Runnable onCommitted;
  private long commandEndMillis;

  /** {@code onCommitted} runs after each commit of {@code assignment}. */
  TrainingCommands(
      ControllerTerm term,
      StoredValue<Assignment> assignment,
      VersionLedger versions,
      VersionPublisher publisher,
      Supplier<Report> lastReport,
      Runnable onCommitted) {
    this.term = term;
    this.assignment = assignment;
    this.versions = versions;
    this.publisher = publisher;
    this.lastReport = lastReport;
    this.onCommitted = onCommitted;
    commandEndMillis = getMonotonicMillis() + TrainingProtocol.COMMAND_TIMEOUT_MILLIS;
  }

  /** Returns whether a command may still publish. Any other new version would make it fail. */
  boolean isCommandRunning() {
    return getMonotonicMillis() < commandEndMillis;
  }

  void serveRequests() {
    TimedCommand.serveEndpoint(
        term,
        TrainingProtocol.PAUSE,
        (_, request) -> {
          Assignment next = assignment.getLatest().withPaused(true);
          return applyCommand(
              request.rollback() ? next.withPinCommandNumber(Assignment.NO_COMMAND) : next);
        });
    term.serve(
        TrainingProtocol.RESUME,
        (_, request) ->
            request.resolution() == null
                ? resume(request.acceptFeeds(), request.deadline())
                : resolveChange(request.resolution(), request.deadline()));
    serveDeclarations();
    TimedCommand.serveEndpoint(
        term,
        TrainingProtocol.SET_PINNED,
        (_, request) -> {
          Assignment current = assignment.getLatest();
          long pinCommandNumber =
              request.pinned() ? current.commandNumber() + 1 : Assignment.NO_COMMAND;
          return applyCommand(
              current.withPinned(request.pinned()).withPinCommandNumber(pinCommandNumber));
        });
    term.serve(TrainingProtocol.END_PIN, (_, request) -> endPin(request.commandNumber()));
    term.serve(TrainingProtocol.PUBLISH_CHOSEN, (_, request) -> publishChosen(request));
  }

  private void serveDeclarations() {
    term.serve(
        TrainingProtocol.DECLARE_CALENDAR,
        (_, request) ->
            declare(
                current -> current.withCalendar(request.source(), request.calendar()),
                request.deadline()));
    term.serve(
        TrainingProtocol.DECLARE_COVERAGE,
        (_, request) ->
            declare(
                current -> current.withCoverage(request.source(), request.coverage()),
                request.deadline()));
    term.serve(
        TrainingProtocol.READ_DECLARATIONS,
        (_, _) ->
            term.confirmLeadership()
                .thenApply(_ -> assignment.getCommitted().statements().declarations()));
  }

  private CompletableFuture<Declarations> declare(
      UnaryOperator<Declarations> change, long deadline) {
    TimedCommand.checkDeadline(deadline, term.getContext().getClusterClock().getEventTime());
    Statements current = assignment.getLatest().statements();
    Statements next = current.withDeclarations(change.apply(current.declarations()));
    return setAssignment(assignment.getLatest().withStatements(next))
        .thenApply(_ -> next.declarations());
  }

  private long getMonotonicMillis() {
    return term.getContext().getClock().getMonotonicMillis();
  }

  private CompletableFuture<PublishedVersion> publishChosen(PublishChosen request) {
    PublishedVersion newest = versions.getSchedule().getNewest();
    if (newest != null
        && newest.manifest().parentVersion() == request.parentVersion()
        && newest.files().equals(request.candidate().files())) {
      return CompletableFuture.completedFuture(newest);
    }
    if (!term.isTimeKnownOrHeld()) {
      throw ServiceException.unavailable(
          WaitReason.Code.PUBLISHING_TIME_UNKNOWN.createReason().formatText());
    }
    boolean hasLaterCommand = assignment.getLatest().commandNumber() != request.commandNumber();
    if ((hasLaterCommand && !isLastPin(request))
        || versions.getSchedule().getNewestNumber() != request.parentVersion()) {
      throw TrainingProtocol.createConflict(
          "another command was given, or another version was published, during the command");
    }
    if (hasLaterCommand) {
      TimedCommand.checkDeadline(
          request.deadline(), term.getContext().getClusterClock().getEventTime());
    }
    return publisher
        .publish(request.candidate(), /* chosen= */ true)
        .thenApply(
            version -> {
              if (assignment.getLatest().commandNumber() == request.commandNumber()) {
                commandEndMillis = getMonotonicMillis();
              }
              return version;
            })
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    // A pause or resume has dropped the candidate. A caller that still waits
                    // stages it again.
                    isLastPin(request)
                            && ServiceException.unwrap(failure) instanceof ServiceException cause
                        ? ServiceException.unavailable(cause.getMessage())
                        : failure));
  }

  private CompletableFuture<Empty> endPin(long commandNumber) {
    Assignment current = assignment.getLatest();
    CompletableFuture<?> commit =
        current.pinCommandNumber() == commandNumber
            ? applyCommand(current.withPinned(false).withPinCommandNumber(Assignment.NO_COMMAND))
            : setAssignment(current);
    return commit.thenApply(_ -> Empty.INSTANCE);
  }

  private boolean isLastPin(PublishChosen request) {
    return request.commandNumber() == assignment.getLatest().pinCommandNumber();
  }

  /** Commits {@code next}, and cancels the candidate of an earlier command or of a round. */
  private CompletableFuture<NewestVersion> applyCommand(Assignment next) {
    commandEndMillis = getMonotonicMillis() + TrainingProtocol.COMMAND_TIMEOUT_MILLIS;
    Assignment current = assignment.getLatest();
    CompletableFuture<?> idle =
        current.paused() || current.pinned() || next.paused() || next.pinned()
            ? publisher.cancelStaging("the operator gave a later command")
            : publisher.awaitCommit();
    return setAssignment(next.withNextCommand())
        .thenCombine(
            idle,
            (_, _) ->
                new NewestVersion(versions.getSchedule().getNewest(), next.commandNumber() + 1));
  }

  /** See {@code ModelAdmin.resume} and {@code ModelAdmin.acceptFeeds}. */
  private CompletableFuture<PauseState> resume(boolean acceptFeeds, long deadline) {
    Assignment current = assignment.getLatest();
    Report report = lastReport.get();
    boolean endsPause = current.paused() || current.resumedCut() > 0;
    if ((acceptFeeds || !endsPause) && report.recovering()) {
      throw ServiceException.unavailable(
          "no trainer has reported whether the label feeds hold training");
    }
    // The check follows the wait for a trainer, so that a timeout names that cause.
    TimedCommand.checkDeadline(deadline, term.getContext().getClusterClock().getEventTime());
    boolean accepts = (acceptFeeds || !endsPause) && report.acceptable();
    Assignment next =
        current.paused() ? current.withPaused(false).withResumedCut(getNewestCut()) : current;
    return applyCommand(accepts ? addResolution(next, Resolution.ACCEPTED) : next)
        .thenApply(_ -> new PauseState(false, accepts));
  }

  /** See {@code ModelAdmin.resolveChange}. */
  private CompletableFuture<PauseState> resolveChange(Resolution resolution, long deadline) {
    TimedCommand.checkDeadline(deadline, term.getContext().getClusterClock().getEventTime());
    Assignment current = assignment.getLatest();
    Assignment next =
        current.paused() ? current.withPaused(false).withResumedCut(getNewestCut()) : current;
    return applyCommand(addResolution(next, resolution))
        .thenApply(_ -> new PauseState(false, resolution.acceptsLabels()));
  }

  private Assignment addResolution(Assignment current, Resolution resolution) {
    long acceptedCut = Math.max(getNewestCut(), current.acceptedCut() + 1);
    return current
        .withAcceptedCut(acceptedCut)
        .withStatements(current.statements().addResolution(acceptedCut, resolution));
  }

  CompletableFuture<?> acceptDataLoss() {
    return setAssignment(assignment.getLatest().withLostCut(getNewestCut()));
  }

  private long getNewestCut() {
    return Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT)).number();
  }

  private CompletableFuture<?> setAssignment(Assignment value) {
    return assignment.set(value).thenRun(onCommitted);
  }
}
