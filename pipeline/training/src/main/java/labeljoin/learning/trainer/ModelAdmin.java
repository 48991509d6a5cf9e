package labeljoin.learning.trainer;

import static labeljoin.core.model.Manifest.PIN_NOTE;
import static labeljoin.core.model.Manifest.ROLLBACK_NOTE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.SchemaProtocol;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.config.Times;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Sha256;
import labeljoin.core.join.JoinReader;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.Manifest.WindowSummary;
import labeljoin.core.model.Model;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.core.storage.Archive;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.model.Artifacts;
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
import labeljoin.learning.trainer.protocol.TrainingProtocol.Choice;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Effect;
import labeljoin.learning.trainer.protocol.TrainingProtocol.EndPin;
import labeljoin.learning.trainer.protocol.TrainingProtocol.NewestVersion;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Pause;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PauseState;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PublishChosen;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Resume;
import labeljoin.learning.trainer.protocol.TrainingProtocol.SetPinned;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/**
 * The operator's commands on training, usable from any node. Thread-safe. Futures complete on any
 * thread, and fail with a {@link ServiceException}.
 */
public final class ModelAdmin {
  private final TrainerServices services;
  private final EventLoop loop;
  private final TaskScope scope;
  private final VersionReader versions;
  private final CandidateReader candidates;
  private final ModelCopier files;
  private final VersionReproducer reproducer;
  private final CommandGuard guard;

  public ModelAdmin(
      NodeContext context, ClusterState state, Cuts cuts, JoinReader joinReader, Archive archive) {
    services = new TrainerServices(context, state, cuts, joinReader, archive);
    loop = context.createLoop(Loop.MODEL_ADMIN);
    scope =
        new TaskScope(
            context.getClock(), state, loop, loop, TrainingProtocol.COMMAND_TIMEOUT_MILLIS);
    versions = new VersionReader(state, archive, loop);
    candidates = new CandidateReader(state, archive, loop);
    files = new ModelCopier(archive, scope);
    reproducer = new VersionReproducer(services, scope);
    guard = CommandGuard.NONE;
  }

  private ModelAdmin(ModelAdmin other, CommandGuard guard) {
    services = other.services;
    loop = other.loop;
    scope = other.scope;
    versions = other.versions;
    files = other.files;
    candidates = other.candidates;
    reproducer = other.reproducer;
    this.guard = guard;
  }

  /** Returns a copy whose commands change nothing unless {@code newGuard} allows it. */
  public ModelAdmin withGuard(CommandGuard newGuard) {
    return new ModelAdmin(this, newGuard);
  }

  /**
   * Stops publishing, and all rounds but those that let data expire. Only a command commits a
   * version after this completes.
   */
  public CompletableFuture<PauseState> pause() {
    return runOnLoop(() -> sendCommand(TrainingProtocol.PAUSE, new Pause(/* rollback= */ false)))
        .thenApply(_ -> new PauseState(true, false));
  }

  /**
   * Ends a pause. Without one, it accepts the label feeds as they are, which ends a hold. A hold
   * that has lasted since a pause stays, so that a repeated call changes nothing.
   */
  public CompletableFuture<PauseState> resume() {
    return runOnLoop(
        () ->
            sendSupportedForm(TrainingProtocol.RESUME, new Resume(false, null, guard.deadline())));
  }

  /** Ends a pause, and accepts the label feeds as they are, which ends any hold. */
  public CompletableFuture<PauseState> acceptFeeds() {
    return runOnLoop(
        () -> sendSupportedForm(TrainingProtocol.RESUME, new Resume(true, null, guard.deadline())));
  }

  /** Ends a pause, and tells the next round why the labels have changed. */
  public CompletableFuture<PauseState> resolveChange(Resolution resolution) {
    return runOnLoop(
        () ->
            sendSupportedForm(
                TrainingProtocol.RESUME, new Resume(true, resolution, guard.deadline())));
  }

  /** Replaces the calendar of {@code source}, or removes it, and returns all declarations. */
  public CompletableFuture<Declarations> declareCalendar(
      String source, @Nullable ReportCalendar calendar) {
    return runOnLoop(
        () ->
            sendSupportedForm(
                TrainingProtocol.DECLARE_CALENDAR,
                new TrainingProtocol.DeclareCalendar(source, calendar, guard.deadline())));
  }

  /** Replaces the coverage of {@code source}, or removes it, and returns all declarations. */
  public CompletableFuture<Declarations> declareCoverage(
      String source, @Nullable Coverage coverage) {
    return runOnLoop(
        () ->
            sendSupportedForm(
                TrainingProtocol.DECLARE_COVERAGE,
                new TrainingProtocol.DeclareCoverage(source, coverage, guard.deadline())));
  }

  /** Returns the declarations that this node knows, without a call. */
  public Declarations getDeclarations() {
    TrainingProtocol.Assignment assignment = services.state().get(TrainingProtocol.ASSIGNMENT);
    return assignment == null ? Declarations.NONE : assignment.statements().declarations();
  }

  public CompletableFuture<Declarations> readDeclarations() {
    return runOnLoop(
        () -> scope.callController(TrainingProtocol.READ_DECLARATIONS, Empty.INSTANCE));
  }

  /**
   * Pauses training, so that the next round does not undo it, and publishes the model of {@code
   * version} as a new version.
   */
  public CompletableFuture<Manifest> rollback(int version) {
    return chooseVersion(
        version,
        Effect.PAUSE,
        ROLLBACK_NOTE,
        // A pinned model keeps its notes when it gets new merchant tables.
        (source, newest) ->
            Integer.toString(version).equals(newest.manifest().notes().get(ROLLBACK_NOTE))
                && source.model().files().tableHashes().equals(newest.files().tableHashes()));
  }

  /**
   * Keeps the model of {@code version} serving while rounds go on. The highest effective version
   * scores a request, so the model is published again unless the newest version has it.
   */
  public CompletableFuture<Manifest> pin(int version) {
    return chooseVersion(version, Effect.PIN, PIN_NOTE, ModelAdmin::hasArtifact);
  }

  /** Lets the rounds publish again. */
  public CompletableFuture<?> unpin() {
    return runOnLoop(() -> setPinned(false));
  }

  /** Publishes {@code model} unless the newest version has it, and pins it. */
  public CompletableFuture<Manifest> importModel(ImportedModel model) {
    Source source = describeImported(model);
    return runOnLoop(() -> chooseModel(source, Effect.PIN, ModelAdmin::hasArtifact));
  }

  /** Stores {@code model} as the candidate {@code name}, in place of any other of that name. */
  public CompletableFuture<Summary> stageModel(String name, ImportedModel model) {
    return stageSource(name, describeImported(model));
  }

  /** Stores a copy of {@code candidate}, so that later payments can judge the learner's model. */
  public CompletableFuture<Summary> stageCopy(String name, LoadedCandidate candidate) {
    return stageSource(name, describeCandidate(candidate));
  }

  private CompletableFuture<Summary> stageSource(String name, Source source) {
    CandidateList.checkStagedName(name);
    return runOnLoop(() -> readCandidates().thenCompose(list -> stageSource(name, source, list)));
  }

  /** Repeats the change on the new list if another command has changed {@code list}. */
  private CompletableFuture<Summary> stageSource(String name, Source source, CandidateList list) {
    Entry entry =
        new Entry(
            name,
            list.chooseDirectory(name),
            source.model().withPeriod(list.changeCount()),
            services.context().getClusterClock().getEventTime());
    Summary summary = CandidateReader.summarizeEntry(entry);
    if (list.findEntry(name).map(CandidateReader::summarizeEntry).equals(Optional.of(summary))) {
      return CompletableFuture.completedFuture(summary);
    }
    return files
        .copyModel(source, entry.directory(), list.changeCount())
        .thenCompose(_ -> sendCommand(TrainingProtocol.REPLACE_CANDIDATES, list.withEntry(entry)))
        .exceptionallyCompose(failure -> readIfChanged(list, failure))
        .thenCompose(newList -> stageSource(name, source, newList));
  }

  /** Another command's change makes the archive refuse the period that {@code list} gave. */
  private CompletableFuture<CandidateList> readIfChanged(CandidateList list, Throwable failure) {
    return readCandidates()
        .thenCompose(
            newList ->
                newList.changeCount() == list.changeCount()
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(newList));
  }

  /** Deletes a staged candidate. Versions that were promoted from it stay. */
  public CompletableFuture<?> deleteCandidate(String name) {
    if (name.equals(CandidateReader.LEARNER)) {
      throw ServiceException.invalid("candidate learner is not staged, so it cannot be deleted");
    }
    return runOnLoop(
        () -> readCandidates().thenCompose(list -> deleteEntry(list.getEntry(name), list)));
  }

  private CompletableFuture<?> deleteEntry(Entry entry, CandidateList list) {
    return list.entries().contains(entry)
        ? sendCommand(TrainingProtocol.REPLACE_CANDIDATES, list.withoutEntry(entry.name()))
            .thenCompose(newList -> deleteEntry(entry, newList))
        : CompletableFuture.completedFuture(true);
  }

  /** Returns the candidates in the order of their names. */
  public CompletableFuture<List<Summary>> listCandidates() {
    return runOnLoop(this::readCandidates)
        .thenApply(list -> list.entries().stream().map(CandidateReader::summarizeEntry).toList());
  }

  /** Fails with {@code NOT_FOUND} or {@code UNAVAILABLE}. */
  public CompletableFuture<LoadedCandidate> loadCandidate(String name) {
    return runOnLoop(() -> scope.retry("load the candidate", () -> candidates.loadCandidate(name)));
  }

  /** Returns a loaded {@code model} with the merchant tables that an import would serve with. */
  public CompletableFuture<Model> addLearnerTables(Model model) {
    return model.readsDerivedFeatures()
        ? runOnLoop(() -> scope.retry("load the merchant tables", candidates::loadLearnerTables))
            .thenApply(tables -> Artifacts.replaceTables(model, tables))
        : CompletableFuture.completedFuture(model);
  }

  /**
   * Publishes {@code candidate} unless the newest version has it. A staged one is pinned, and the
   * learner's ends any pin.
   */
  public CompletableFuture<Manifest> promote(LoadedCandidate candidate) {
    Effect effect =
        candidate.entry.name().equals(CandidateReader.LEARNER) ? Effect.UNPIN : Effect.PIN;
    return runOnLoop(
        () -> chooseModel(describeCandidate(candidate), effect, ModelAdmin::hasArtifact));
  }

  private CompletableFuture<CandidateList> readCandidates() {
    return scope.retry("read the candidates", candidates::readList);
  }

  /** Completes once {@code policy} is in effect. A decline rate gives it its threshold. */
  public CompletableFuture<?> setPolicy(Policy policy) {
    return policy.hasDeclineRate() && isUpgradeFinalized()
        ? sendOnce(TrainingProtocol.SET_RATE_POLICY, policy)
        : addThreshold(policy)
            .thenCompose(
                fitted ->
                    sendOnce(SchemaProtocol.SET_POLICY, new SchemaProtocol.PolicyChange(fitted)));
  }

  /** Returns {@code policy} with the newest version's threshold, if it has a decline rate. */
  public CompletableFuture<Policy> addThreshold(Policy policy) {
    return policy.hasDeclineRate()
        ? runOnLoop(
                () ->
                    scope.retry(
                        "fit the threshold",
                        () -> scope.callController(TrainingProtocol.FIND_THRESHOLD, policy)))
            .thenApply(policy::withThreshold)
        : CompletableFuture.completedFuture(policy);
  }

  /** Trains {@code version} again on this node from its committed rounds. It changes nothing. */
  public CompletableFuture<Reproduction> reproduce(int version) {
    return runOnLoop(() -> reproducer.reproduceVersion(() -> readVersion(version)));
  }

  private boolean isEffectiveSoon(Manifest manifest) {
    ClusterClock clock = services.context().getClusterClock();
    return !ModelSchedule.isFromUndoneStep(manifest, clock.getEventTime(), clock);
  }

  private CompletableFuture<PublishedVersion> readVersion(int version) {
    return scope.retry("read version " + version, () -> versions.readVersion(version));
  }

  private CompletableFuture<NewestVersion> setPinned(boolean pinned) {
    return sendCommand(TrainingProtocol.SET_PINNED, new SetPinned(pinned));
  }

  private boolean isUpgradeFinalized() {
    return services.state().getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
  }

  private <Q, R> CompletableFuture<R> sendOnce(Endpoint<Q, R> endpoint, Q request) {
    return services
        .state()
        .callController(
            TimedCommand.wrapEndpoint(endpoint),
            TimedCommand.create(guard, request),
            TrainingProtocol.COMMAND_TIMEOUT_MILLIS,
            loop);
  }

  private <Q, R> CompletableFuture<R> sendCommand(Endpoint<Q, R> endpoint, Q request) {
    return callUntilDeadline(
        TimedCommand.wrapEndpoint(endpoint), TimedCommand.create(guard, request));
  }

  /** Sends a command of {@link TimedCommand#serveBothForms}. */
  private <Q, R> CompletableFuture<R> sendSupportedForm(Endpoint<Q, R> endpoint, Q request) {
    return isUpgradeFinalized()
        ? sendCommand(endpoint, request)
        : callUntilDeadline(endpoint, request);
  }

  /**
   * Repeats a call while the guard allows it. The failure names what the command waited for, and is
   * no refusal of the token if an earlier attempt may have been committed.
   */
  private <Q, R> CompletableFuture<R> callUntilDeadline(Endpoint<Q, R> endpoint, Q request) {
    Clock clock = services.context().getClock();
    long endMillis = clock.getMonotonicMillis() + TrainingProtocol.COMMAND_TIMEOUT_MILLIS;
    List<String> causes = new ArrayList<>();
    return RetryPolicy.CALL
        .callWhile(
            loop,
            () -> scope.callControllerOnce(endpoint, request),
            (failure, _) -> {
              if (clock.getMonotonicMillis() >= endMillis
                  || services.context().getClusterClock().getEventTime() > guard.deadline()) {
                return false;
              }
              causes.add(failure.getMessage());
              return true;
            })
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof ServiceException last
                            && !causes.isEmpty()
                            && !causes.getLast().equals(last.getMessage())
                            && (last.getCode() == ErrorCode.UNAVAILABLE
                                || last.getCode() == ErrorCode.UNAUTHENTICATED)
                        ? ServiceException.unavailable(
                            last.getMessage()
                                + "; the attempt before it failed with: "
                                + causes.getLast())
                        : failure));
  }

  private CompletableFuture<Manifest> chooseVersion(
      int version,
      Effect effect,
      String noteName,
      BiPredicate<Source, PublishedVersion> isPublished) {
    return runOnLoop(
        () ->
            readVersion(version)
                .thenCompose(source -> describeVersion(source, noteName))
                .thenCompose(source -> chooseModel(source, effect, isPublished)));
  }

  private CompletableFuture<Source> describeVersion(PublishedVersion source, String noteName) {
    Map<String, String> notes = source.manifest().copyModelNotes();
    notes.keySet().removeAll(Set.of(ROLLBACK_NOTE, PIN_NOTE));
    notes.put(noteName, Integer.toString(source.getNumber()));
    Candidate model =
        new Candidate(
            source.sourceRound(),
            source.manifest().cut(),
            source.files(),
            source.manifest().windows(),
            notes);
    return scope
        .retry(
            "read the model of version " + source.getNumber(),
            () -> versions.readFile(source.files().period(), source.files().artifactHash()))
        .thenApply(artifact -> new Source(model, ModelFiles.ARCHIVE_DIRECTORY, artifact));
  }

  /** An imported model has no round, cut, examples or merchant tables. */
  private Source describeImported(ImportedModel model) {
    List<WindowSummary> windows =
        Collections.nCopies(
            services.state().getConfig(services.context()).windows().size(),
            new WindowSummary(Times.NONE, 0, 0, 0));
    ModelFiles names = new ModelFiles(0, Sha256.computeHash(model.artifact()), List.of());
    return new Source(
        new Candidate(0, 0, names, windows, new TreeMap<>(model.notes())),
        ModelFiles.ARCHIVE_DIRECTORY,
        model.artifact());
  }

  private static Source describeCandidate(LoadedCandidate candidate) {
    return new Source(candidate.entry.model(), candidate.entry.directory(), candidate.artifact);
  }

  private static boolean hasArtifact(Source source, PublishedVersion version) {
    return version.files().artifactHash().equals(source.model().files().artifactHash());
  }

  /**
   * Commits {@code effect}, and publishes {@code source} unless {@code isPublished} accepts the
   * newest version. Every command that chooses a model runs this.
   */
  private CompletableFuture<Manifest> chooseModel(
      Source source, Effect effect, BiPredicate<Source, PublishedVersion> isPublished) {
    Schema schema = services.state().getSchema();
    List<Integer> featureIndexes =
        RetiredFeatures.listReadIndexes(
            Artifacts.listInputs(Objects.requireNonNull(source.artifact())), schema);
    TrainingRound.requireNoRetiredFeature(schema, featureIndexes::contains);
    boolean isAtomic = isUpgradeFinalized();
    return (isAtomic ? sendCommand(TrainingProtocol.BEGIN_CHOICE, effect) : pauseOrPin(effect))
        .thenCompose(
            parent -> {
              PublishedVersion newest = parent.version();
              CompletableFuture<Optional<Candidate>> copy =
                  newest != null
                          && isPublished.test(source, newest)
                          && isEffectiveSoon(newest.manifest())
                      ? CompletableFuture.completedFuture(Optional.empty())
                      : copyFiles(source, parent).thenApply(Optional::of);
              return copy.thenCompose(
                  candidate -> {
                    Choice choice =
                        new Choice(
                            parent.getNumber(),
                            parent.commandNumber(),
                            effect,
                            candidate.orElse(null),
                            featureIndexes);
                    return isAtomic
                        ? sendCommand(TrainingProtocol.COMMIT_CHOICE, choice)
                        : publishChosen(choice, newest);
                  });
            })
        .thenApply(PublishedVersion::manifest);
  }

  /** The first step of a choice that a controller of release 0.4.0 knows. */
  private CompletableFuture<NewestVersion> pauseOrPin(Effect effect) {
    return effect == Effect.PAUSE
        ? sendCommand(TrainingProtocol.PAUSE, new Pause(/* rollback= */ true))
        : setPinned(true);
  }

  /** The steps that follow {@link #pauseOrPin}. */
  private CompletableFuture<PublishedVersion> publishChosen(
      Choice choice, @Nullable PublishedVersion newest) {
    CompletableFuture<PublishedVersion> published =
        choice.candidate() == null
            ? CompletableFuture.completedFuture(Objects.requireNonNull(newest))
            : callUntilDeadline(
                TrainingProtocol.PUBLISH_CHOSEN,
                new PublishChosen(
                    choice.parentVersion(),
                    choice.candidate(),
                    choice.commandNumber(),
                    guard.deadline(),
                    guard.tokenHash()));
    return choice.effect() == Effect.UNPIN
        ? published.thenCompose(
            version ->
                scope
                    .callController(TrainingProtocol.END_PIN, new EndPin(choice.commandNumber()))
                    .thenApply(_ -> version))
        : published;
  }

  /**
   * Copies the files to the newest version's period, so that they do not expire with {@code
   * source}. An imported model that is no version yet gets the learner's tables.
   */
  private CompletableFuture<Candidate> copyFiles(Source source, NewestVersion parent) {
    Map<String, String> notes = source.model().notes();
    boolean needsTables =
        notes.containsKey(ImportedModel.TABLES_NOTE)
            && !notes.containsKey(ROLLBACK_NOTE)
            && !notes.containsKey(PIN_NOTE);
    long period = parent.version() == null ? 0 : parent.version().files().period();
    return (needsTables
            ? readCandidates().thenApply(list -> addTables(source, list))
            : CompletableFuture.completedFuture(source))
        .thenCompose(
            complete ->
                files
                    .copyModel(complete, ModelFiles.ARCHIVE_DIRECTORY, period)
                    .thenApply(_ -> complete.model().withPeriod(period)));
  }

  /** Without a candidate of the learner, the merchant features are missing until its first. */
  private static Source addTables(Source imported, CandidateList list) {
    return list.findEntry(CandidateReader.LEARNER)
        .map(
            learner ->
                new Source(
                    imported.model().withTablesOf(learner.model()),
                    learner.directory(),
                    imported.artifact()))
        .orElse(imported);
  }

  private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> command) {
    return loop.submit(command).thenCompose(Function.identity());
  }
}
