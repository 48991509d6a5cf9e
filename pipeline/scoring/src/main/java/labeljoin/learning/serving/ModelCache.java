package labeljoin.learning.serving;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.Times;
import labeljoin.core.join.Pages;
import labeljoin.core.limits.MemoryBudget;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.ServedModels;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.learning.model.Artifacts;
import org.jspecify.annotations.Nullable;

/**
 * The model versions of one scorer.
 *
 * <p>The scoring path reads volatile snapshots and takes no lock. Three loops work behind it, so
 * that neither a large table nor a stalled disk delays the announcement of a version: {@link
 * ScheduleGossip} learns the schedule, {@link ModelLoader} loads what it names, and {@link
 * ModelDirectory} stores both. A scorer is fresh if its schedule is, its clock has been compared
 * with another zone's, and no version that is about to be effective is still loading.
 *
 * <p>Those are the resident versions. A fourth loop keeps all earlier ones in a {@link
 * VersionHistory}, and loads them on demand into an {@link OldModelCache}.
 */
public final class ModelCache implements ServedModels {
  /** Subtracted from the time by which a version must be loaded. */
  private static final long CLOCK_SLACK_MILLIS = 250;

  private static final long REFRESH_TIMEOUT_MILLIS = 2000;
  private static final long REFRESH_POLL_MILLIS = 100;

  private final ClusterClock clusterClock;
  private final long clockSlack;
  private final long retryHorizon;
  private final EventLoop gossipLoop;
  private final EventLoop loaderLoop;
  private final ScheduleGossip gossip;
  private final ModelDirectory directory;
  private final ModelFileCache fileStore;
  private final ModelLoader loader;
  private final VersionReader reader;
  private final byte[] priorArtifact = Artifacts.createPrior();
  private final Version prior =
      new Version(0, Times.NONE, Times.NONE, Artifacts.load(priorArtifact, List.of()));
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> pendingRefresh =
      new AtomicReference<>();
  private final EventLoop historyLoop;
  private final HistoryFiles historyFiles;
  private final VersionHistory history;
  private final OldModelCache oldModels;

  /** The versions that the controller is being asked for. */
  private final Map<Integer, CompletableFuture<Version>> pendingLookUps = new ConcurrentHashMap<>();

  private volatile LoadedVersions loaded =
      new LoadedVersions(List.of(prior), ModelSchedule.EMPTY, Long.MAX_VALUE);

  private ModelCache(NodeContext context, ClusterState state, Archive archive) {
    clusterClock = context.getClusterClock();
    clockSlack = clusterClock.toEventDuration(CLOCK_SLACK_MILLIS);
    retryHorizon = ServedModels.getRetryHorizon(clusterClock);
    gossipLoop = context.createLoop(Loop.MODEL_GOSSIP);
    loaderLoop = context.createLoop(Loop.MODEL_LOADER);
    historyLoop = context.createLoop(Loop.MODEL_HISTORY);
    ScorerPeers peers = new ScorerPeers(context.getSelf(), state);
    directory = new ModelDirectory(context);
    gossip = new ScheduleGossip(context, state, gossipLoop, peers, directory, new GossipListener());
    fileStore = new ModelFileCache(context, loaderLoop, archive, peers, gossip::getFileSources);
    loader =
        new ModelLoader(context, state, loaderLoop, fileStore, directory, prior, this::setLoaded);
    reader = new VersionReader(state, archive, loaderLoop);
    historyFiles =
        new HistoryFiles(context, historyLoop, archive, gossip::getFileSources, fileStore);
    history =
        new VersionHistory(
            context, state, historyLoop, gossip::getFileSources, reader, historyFiles);
    oldModels =
        new OldModelCache(
            context,
            historyLoop,
            historyFiles::readFile,
            MemoryBudget.OLD_MODELS.getBytes(context.getMemoryBytes()));
  }

  public static ModelCache start(NodeContext context, ClusterState state, Archive archive) {
    ModelCache cache = new ModelCache(context, state, archive);
    cache.historyLoop.execute(cache.history::start);
    cache.gossipLoop.execute(() -> cache.restoreAndSubscribe(state));
    context
        .getMetrics()
        .addGauge(
            "served_model_version",
            "The model version that scores a request made now.",
            () -> cache.getNewest().number());
    context
        .getMetrics()
        .addGauge(
            "model_history_missing_files",
            "Files of retained model versions that this scorer has yet to copy, plus 1 while its list of versions is incomplete.",
            () -> cache.historyFiles.getMissingCount() + (cache.history.hasGap() ? 1 : 0));
    return cache;
  }

  private void restoreAndSubscribe(ClusterState state) {
    ModelDirectory.Contents contents = directory.readContents();
    loaderLoop.execute(() -> loader.restore(contents));
    fileStore.start();
    gossip.merge(contents.schedule());
    gossip.start();
    state.subscribe(ServingProtocol.SCHEDULE, gossipLoop, gossip::merge);
    state.subscribe(ServingProtocol.STAGED_MODEL, loaderLoop, loader::setStaged);
  }

  @Override
  public boolean isFresh() {
    if (!gossip.isFresh() || !clusterClock.isBounded()) {
      return false;
    }
    long incompleteFrom = loaded.getIncompleteFrom(gossip.getSchedule());
    return incompleteFrom == Long.MAX_VALUE
        || clusterClock.getLatestPossibleTime() + clockSlack < incompleteFrom;
  }

  @Override
  public CompletableFuture<?> refresh() {
    if (isFresh()) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> created = new CompletableFuture<>();
    CompletableFuture<Boolean> existing = pendingRefresh.compareAndExchange(null, created);
    if (existing != null) {
      return existing;
    }
    gossipLoop.execute(() -> continueRefresh(created, REFRESH_TIMEOUT_MILLIS));
    return created;
  }

  private void continueRefresh(CompletableFuture<Boolean> refresh, long remainingMillis) {
    completeRefreshIfFresh();
    if (refresh.isDone()) {
      return;
    }
    if (remainingMillis <= 0) {
      pendingRefresh.set(null);
      refresh.completeExceptionally(
          ServiceException.unavailable(
              gossip.isFresh() && clusterClock.isBounded()
                  ? "this scorer has not loaded the current model version; retry on any scorer"
                  : "no peer scorer answers, so this scorer cannot determine the current model version; retry on any scorer"));
      return;
    }
    if (!gossip.isFresh()) {
      gossip.pollPeers();
    }
    gossipLoop.scheduleMillis(
        REFRESH_POLL_MILLIS, () -> continueRefresh(refresh, remainingMillis - REFRESH_POLL_MILLIS));
  }

  private void completeRefreshIfFresh() {
    CompletableFuture<Boolean> refresh = pendingRefresh.get();
    if (refresh != null && isFresh()) {
      pendingRefresh.set(null);
      refresh.complete(true);
    }
  }

  private void setLoaded(LoadedVersions versions) {
    loaded = versions;
    gossipLoop.execute(this::completeRefreshIfFresh);
  }

  @Override
  public @Nullable Version select(long eventTime) {
    gossip.markActive();
    return eventTime <= clusterClock.getEventTime() - retryHorizon
        ? null
        : loaded.select(eventTime);
  }

  @Override
  public Version getNewest() {
    LoadedVersions versions = loaded;
    return Objects.requireNonNullElse(
        versions.select(clusterClock.getLatestPossibleTime()), versions.getOldest());
  }

  @Override
  public long getResidentNodeCount() {
    return loader.getResidentNodeCount();
  }

  @Override
  public CompletableFuture<Version> loadEffectiveVersion(long eventTime) {
    CompletableFuture<?> confirmation = gossip.confirmSchedule(eventTime);
    // The requests for one version share the future of its load.
    return confirmation.state() == Future.State.SUCCESS
        ? loadScheduledVersion(eventTime)
        : confirmation.thenCompose(_ -> loadScheduledVersion(eventTime));
  }

  private CompletableFuture<Version> loadScheduledVersion(long eventTime) {
    ModelSchedule schedule = gossip.getSchedule();
    PublishedVersion scheduled = schedule.selectVersion(eventTime);
    if (scheduled != null) {
      return loadVersion(scheduled.getNumber());
    }
    int maxNumber = schedule.getPreviousNumber();
    OptionalInt number = history.selectNumber(eventTime, maxNumber);
    if (number.isPresent()) {
      return loadVersion(number.getAsInt());
    }
    if (historyLoop.isStalled()) {
      return CompletableFuture.failedFuture(Disk.createStallFailure());
    }
    return history
        .awaitFetch()
        .thenApply(
            _ ->
                history
                    .selectNumber(eventTime, maxNumber)
                    .orElseThrow(() -> createGapFailure(eventTime)))
        .thenCompose(this::loadVersion);
  }

  private static ServiceException createGapFailure(long eventTime) {
    return ServiceException.unavailable(
        "this scorer cannot fetch the model version of event_time "
            + Times.formatTime(eventTime)
            + " now; retry on any scorer");
  }

  @Override
  public CompletableFuture<Version> loadVersion(int number) {
    Version resident = number == 0 ? prior : loaded.findVersion(number);
    if (resident != null) {
      return CompletableFuture.completedFuture(resident);
    }
    PublishedVersion known = findKnownVersion(number);
    if (known != null) {
      return oldModels.loadVersion(known);
    }
    CompletableFuture<Version> lookUp =
        pendingLookUps.computeIfAbsent(
            number, _ -> lookUpVersion(number).thenCompose(oldModels::loadVersion));
    lookUp.whenComplete((_, _) -> pendingLookUps.remove(number, lookUp));
    return lookUp;
  }

  /** Without a controller, the scorers can still prove that a version is not yet published. */
  private CompletableFuture<PublishedVersion> lookUpVersion(int number) {
    return reader
        .readVersion(number)
        .exceptionallyCompose(
            failure ->
                ServiceException.unwrap(failure) instanceof ServiceException cause
                        && cause.getCode() == ErrorCode.UNAVAILABLE
                    ? collectFinalSchedule()
                        .thenApply(
                            schedule -> {
                              throw number > schedule.getNewestNumber()
                                  ? VersionReader.createUnpublishedFailure(number)
                                  : cause;
                            })
                    : CompletableFuture.failedFuture(failure));
  }

  private @Nullable PublishedVersion findKnownVersion(int number) {
    PublishedVersion retained = history.findVersion(number);
    return retained != null ? retained : gossip.getSchedule().findVersion(number);
  }

  @Override
  public CompletableFuture<byte[]> readArtifact(int version) {
    if (version == 0) {
      return CompletableFuture.completedFuture(priorArtifact);
    }
    PublishedVersion known = findKnownVersion(version);
    return (known != null ? CompletableFuture.completedFuture(known) : lookUpVersion(version))
        .thenApply(PublishedVersion::files)
        .thenCompose(this::readArtifactFile);
  }

  private CompletableFuture<byte[]> readArtifactFile(ModelFiles files) {
    if (historyLoop.isStalled()) {
      return reader.readFile(files.period(), files.artifactHash());
    }
    return historyLoop
        .submit(() -> historyFiles.readFile(files.period(), files.artifactHash()))
        .thenCompose(content -> content);
  }

  @Override
  public Pages<Manifest> readManifests(int afterVersion) {
    return new ManifestPages(reader, this::collectFinalSchedule, afterVersion);
  }

  /** A version that is not effective yet may get another time, if only this scorer has it. */
  private CompletableFuture<ModelSchedule> collectFinalSchedule() {
    return refresh()
        .thenComposeAsync(_ -> gossip.collectSchedule(), gossipLoop)
        .thenApply(
            schedule -> {
              if (schedule.getNewestEffectiveFrom() > clusterClock.getLatestPossibleTime()) {
                throw ServiceException.unavailable(
                    "no controller confirms the manifest of version " + schedule.getNewestNumber());
              }
              return schedule;
            });
  }

  private final class GossipListener implements ScheduleGossip.Listener {
    @Override
    public void onSchedule(ModelSchedule schedule) {
      loaderLoop.execute(() -> loader.setSchedule(schedule));
      historyLoop.execute(() -> history.addSchedule(schedule));
    }

    @Override
    public void onFresh() {
      completeRefreshIfFresh();
    }
  }
}
