package labeljoin.learning.trainer.coordinator;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.SchemaProtocol;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.record.Policy;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.trainer.coordinator.VersionPublisher.Conditions;
import labeljoin.learning.trainer.protocol.Statements;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Assignment;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Choice;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Effect;
import labeljoin.learning.trainer.protocol.TrainingProtocol.NewestVersion;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PauseState;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PublishChosen;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Report;
import org.jspecify.annotations.Nullable;

/**
 * Serves the operator's commands on training: pause, resume, pin, declarations, and the publication
 * of a chosen model. Use it on the term's loop.
 *
 * <p>A rollback, pin, import or promotion is a <em>choice</em>. Its pause or pin is committed with
 * its version, so one that fails leaves neither.
 */
final class TrainingCommands {
  private final ControllerTerm term;
  private final StoredValue<Assignment> assignment;

  /** The command number of the choice that holds back other versions, or {@code NO_COMMAND}. */
  private final StoredValue<Long> openChoice;

  private final DeclineThresholds thresholds;
  private final VersionLedger versions;
  private final VersionPublisher publisher;
  private final Supplier<Report> lastReport;
  private final Runnable onCommitted;
  private long commandEndMillis;

  /** {@code onCommitted} runs after each commit of {@code assignment}. */
  TrainingCommands(
      ControllerTerm term,
      Map<String, byte[]> stored,
      StoredValue<Assignment> assignment,
      VersionLedger versions,
      VersionPublisher publisher,
      DeclineThresholds thresholds,
      Supplier<Report> lastReport,
      Runnable onCommitted) {
    this.term = term;
    this.assignment = assignment;
    openChoice = new StoredValue<>(term, stored, "open-choice", Long.class, Assignment.NO_COMMAND);
    this.thresholds = thresholds;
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

  /** Returns whether the rounds must not publish, since a command is about to. */
  boolean isChoosing() {
    return openChoice.getLatest() != Assignment.NO_COMMAND || publisher.hasChosenVersion();
  }

  /** Lets the rounds publish again after a caller has failed between the steps of a choice. */
  void endAbandonedChoice() {
    if (!isCommandRunning() && !publisher.hasChosenVersion()) {
      endChoice(openChoice.getLatest());
    }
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
    TimedCommand.serveBothForms(
        term,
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
    TimedCommand.serveEndpoint(
        term, TrainingProtocol.BEGIN_CHOICE, (_, effect) -> beginChoice(effect));
    TimedCommand.serveEndpoint(term, TrainingProtocol.COMMIT_CHOICE, this::commitChoice);
    TimedCommand.serveEndpoint(term, TrainingProtocol.SET_RATE_POLICY, this::setRatePolicy);
  }

  private void serveDeclarations() {
    TimedCommand.serveBothForms(
        term,
        TrainingProtocol.DECLARE_CALENDAR,
        (_, request) ->
            declare(
                current -> current.withCalendar(request.source(), request.calendar()),
                request.deadline()));
    TimedCommand.serveBothForms(
        term,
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
    CommandGuard.ofDeadline(deadline).checkConditions(term);
    Statements current = assignment.getLatest().statements();
    Statements next = current.withDeclarations(change.apply(current.declarations()));
    return setAssignment(assignment.getLatest().withStatements(next))
        .thenApply(_ -> next.declarations());
  }

  private long getMonotonicMillis() {
    return term.getContext().getClock().getMonotonicMillis();
  }

  /**
   * The policy's threshold applies to the newest version. Each later one gets its own, provided
   * that it is committed after the policy.
   */
  private CompletableFuture<Empty> setRatePolicy(CommandGuard guard, Policy policy) {
    return publisher.suspendCommits(
        () -> {
          PublishedVersion newest = versions.getSchedule().getNewest();
          return thresholds
              .findThreshold(policy, newest == null ? null : newest.files())
              .thenCompose(threshold -> setPolicy(guard, policy.withThreshold(threshold)));
        });
  }

  /** It calls this node, so that no later controller applies {@code policy}. */
  private CompletableFuture<Empty> setPolicy(CommandGuard guard, Policy policy) {
    return term.getContext()
        .getNetwork()
        .call(
            term.getContext().getSelf().id(),
            TimedCommand.wrapEndpoint(SchemaProtocol.SET_POLICY),
            TimedCommand.create(guard, new SchemaProtocol.PolicyChange(policy)),
            TrainingProtocol.COMMAND_TIMEOUT_MILLIS,
            term.getLoop());
  }

  private CompletableFuture<NewestVersion> beginChoice(Effect effect) {
    Assignment current = assignment.getLatest();
    long number = current.commandNumber() + 1;
    var _ = openChoice.set(number);
    return applyCommand(
        current.withPinCommandNumber(effect == Effect.PAUSE ? Assignment.NO_COMMAND : number));
  }

  private void endChoice(long commandNumber) {
    if (openChoice.getLatest() == commandNumber) {
      var _ = openChoice.set(Assignment.NO_COMMAND);
    }
  }

  private CompletableFuture<PublishedVersion> commitChoice(CommandGuard guard, Choice choice) {
    return ServiceException.captureFailure(() -> applyChoice(guard, choice))
        .whenComplete(
            (_, failure) -> {
              // After UNAVAILABLE the caller repeats the request.
              if (!(failure != null
                  && ServiceException.unwrap(failure) instanceof ServiceException cause
                  && cause.getCode() == ErrorCode.UNAVAILABLE)) {
                endChoice(choice.commandNumber());
              }
            });
  }

  private CompletableFuture<PublishedVersion> applyChoice(CommandGuard guard, Choice choice) {
    Candidate candidate = choice.candidate();
    PublishedVersion published =
        candidate == null ? null : findPublished(choice.parentVersion(), candidate);
    if (published != null) {
      return finishChoice(choice, published);
    }
    requireCurrent(choice.commandNumber(), choice.parentVersion());
    if (candidate != null) {
      Conditions conditions =
          new Conditions(
              guard,
              choice.featureIndexes()::contains,
              () -> {
                var _ = applyEffect(choice);
              });
      return publishCandidate(choice.commandNumber(), candidate, conditions)
          .thenCompose(version -> finishChoice(choice, version));
    } else if (!publisher.isIdle()) {
      throw ServiceException.unavailable("another version is being published");
    }
    PublishedVersion newest = Objects.requireNonNull(versions.getSchedule().getNewest());
    return applyEffect(choice).thenApply(_ -> newest);
  }

  /** After a choice was abandoned, a round may have published the same model without its effect. */
  private CompletableFuture<PublishedVersion> finishChoice(
      Choice choice, PublishedVersion version) {
    return assignment.getLatest().commandNumber() == choice.commandNumber()
        ? applyEffect(choice).thenApply(_ -> version)
        : CompletableFuture.completedFuture(version);
  }

  private CompletableFuture<?> applyEffect(Choice choice) {
    Assignment current = assignment.getLatest();
    return setAssignment(
        switch (choice.effect()) {
          case PAUSE -> current.withPaused(true);
          case PIN -> current.withPinned(true);
          case UNPIN -> current.withPinned(false);
        });
  }

  /** Its sender has already committed the pause or pin, and checked the model's features. */
  private CompletableFuture<PublishedVersion> publishChosen(PublishChosen request) {
    PublishedVersion published = findPublished(request.parentVersion(), request.candidate());
    if (published != null) {
      return CompletableFuture.completedFuture(published);
    }
    requireCurrent(request.commandNumber(), request.parentVersion());
    return publishCandidate(
        request.commandNumber(),
        request.candidate(),
        new Conditions(
            new CommandGuard(request.deadline(), request.tokenHash()), _ -> false, () -> {}));
  }

  /** Returns the version that an earlier delivery of a request has published, or null. */
  private @Nullable PublishedVersion findPublished(int parentVersion, Candidate candidate) {
    return versions.getSchedule().versions().stream()
        .filter(
            version ->
                version.manifest().parentVersion() == parentVersion
                    && version.files().equals(candidate.files())
                    && version.manifest().notes().keySet().containsAll(candidate.notes().keySet()))
        .findFirst()
        .orElse(null);
  }

  private void requireCurrent(long commandNumber, int parentVersion) {
    if ((assignment.getLatest().commandNumber() != commandNumber && !isLastPin(commandNumber))
        || versions.getSchedule().getNewestNumber() != parentVersion) {
      throw TrainingProtocol.createConflict(
          "another command was given, or another version was published, during the command");
    }
  }

  private CompletableFuture<PublishedVersion> publishCandidate(
      long commandNumber, Candidate candidate, Conditions conditions) {
    if (!term.isTimeKnownOrHeld()) {
      throw ServiceException.unavailable(
          WaitReason.Code.PUBLISHING_TIME_UNKNOWN.createReason().formatText());
    }
    return publisher
        .publish(candidate, /* chosen= */ true, conditions)
        .thenApply(
            version -> {
              if (assignment.getLatest().commandNumber() == commandNumber) {
                commandEndMillis = getMonotonicMillis();
              }
              return version;
            })
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    // A pause or resume has dropped the candidate. A caller that still waits
                    // stages it again.
                    isLastPin(commandNumber)
                            && ServiceException.unwrap(failure) instanceof ServiceException cause
                            && cause.getCode() == ErrorCode.CONFLICT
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

  private boolean isLastPin(long commandNumber) {
    return commandNumber == assignment.getLatest().pinCommandNumber();
  }

  /** Commits {@code next}, and cancels the candidate of an earlier command or of a round. */
  private CompletableFuture<NewestVersion> applyCommand(Assignment next) {
    commandEndMillis = getMonotonicMillis() + TrainingProtocol.COMMAND_TIMEOUT_MILLIS;
    Assignment current = assignment.getLatest();
    CompletableFuture<?> idle =
        current.paused() || current.pinned() || next.paused() || next.pinned() || isChoosing()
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
    CommandGuard.ofDeadline(deadline).checkConditions(term);
    boolean accepts = (acceptFeeds || !endsPause) && report.acceptable();
    Assignment next =
        current.paused() ? current.withPaused(false).withResumedCut(getNewestCut()) : current;
    return applyCommand(accepts ? addResolution(next, Resolution.ACCEPTED) : next)
        .thenApply(_ -> new PauseState(false, accepts));
  }

  /** See {@code ModelAdmin.resolveChange}. */
  private CompletableFuture<PauseState> resolveChange(Resolution resolution, long deadline) {
    CommandGuard.ofDeadline(deadline).checkConditions(term);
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
