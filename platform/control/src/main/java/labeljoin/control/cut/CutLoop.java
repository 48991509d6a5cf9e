package labeljoin.control.cut;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import labeljoin.control.completeness.FrontierPlanner;
import labeljoin.control.source.SourceRegistry;
import labeljoin.control.term.AgreedClock;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutNumbering;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.record.Window;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Runs the collector's rounds and commits their proposals as cuts.
 *
 * <p>A round starts every {@link #getIntervalMillis interval}, and for a flush as soon as the
 * {@link FlushPacer} allows. It makes a cut if the log grew or a watermark or frontier moved, and
 * otherwise once in a few intervals, since expiry is judged by a cut's time. When the join is far
 * behind, cuts slow down but do not stop: one cut that held a whole outage would have to be joined
 * in one piece.
 *
 * <p>After some rounds without a change, a healthy cluster is <b>idle</b>: only the rounds of its
 * idle cuts run, until a scorer reports new data, a flush arrives or a member's state changes.
 */
public final class CutLoop {
  private static final String HEALTH_COMPONENT = "control.cuts";
  private static final long MIN_INTERVAL_MILLIS = 250;
  private static final long MAX_INTERVAL_MILLIS = 1000;
  private static final long INTERVAL_MILLIS_PER_MEMBER = 2;
  private static final long IDLE_INTERVAL_COUNT = 4;
  private static final long IDLE_CUT_MILLIS_PER_MEMBER = 20;
  private static final long MAX_IDLE_CUT_MILLIS = 10_000;
  private static final int UNCHANGED_ROUNDS_BEFORE_IDLE = 8;
  private static final long FAR_BEHIND_CUT_COUNT = 32;
  private static final int MAX_FLUSH_COUNT = 4096;
  private static final long CLOCK_RETRY_MILLIS = 50;

  /** The time after which the controller forgets a flush; its caller sends it again. */
  public static final long FLUSH_TIMEOUT_MILLIS = 5000;

  private static final class Flush {
    final CompletableFuture<CutSummary> result = new CompletableFuture<>();
    final long firstRound;
    final long startMillis;

    /** The time that the cut needs to show the covered watermarks; null until they are covered. */
    @Nullable Long requiredTime;

    Flush(long firstRound, long startMillis) {
      this.firstRound = firstRound;
      this.startMillis = startMillis;
    }
  }

  private final ControllerTerm term;
  private final AgreedClock agreedClock;
  private final CutStore store;
  private final LogCollector collector;
  private final SourceRegistry sources;
  private final Supplier<PipelineConfig> configSupplier;
  private final FrontierPlanner planner;
  private final ExpiryPlanner expiryPlanner;
  private final Clock clock;
  private final LongConsumer cutCounter;
  private final DoubleConsumer roundDurations;
  private final ArrayDeque<Flush> flushes = new ArrayDeque<>();
  private final FlushPacer flushPacer = new FlushPacer();
  private final SnapshotGate snapshots;
  private long round;
  private long roundStartMillis;
  private long lastCutMillis;
  private int unchangedRoundCount;

  /** The first round whose snapshot has every logged watermark that became a source's fact. */
  private long minFlushRound;

  /** Null before the start and while a round runs. */
  private EventLoop.@Nullable Timer nextRoundTimer;

  public CutLoop(
      ControllerTerm term,
      AgreedClock agreedClock,
      CutStore store,
      LogCollector collector,
      SourceRegistry sources,
      Supplier<PipelineConfig> configSupplier,
      FrontierPlanner planner) {
    this.term = term;
    this.agreedClock = agreedClock;
    this.store = store;
    this.collector = collector;
    this.sources = sources;
    this.configSupplier = configSupplier;
    this.planner = planner;
    expiryPlanner = new ExpiryPlanner(configSupplier);
    snapshots = new SnapshotGate(store.getNewestSummary());
    clock = term.getContext().getClock();
    Metrics metrics = term.getContext().getMetrics();
    cutCounter = metrics.addCounter("cuts", "Cuts that this node has committed.");
    roundDurations = metrics.addHistogram("cut_round_seconds", "Time to collect and commit a cut.");
  }

  /** Starts the rounds. The collector must have started. */
  public void start() {
    lastCutMillis = clock.getMonotonicMillis() - MAX_IDLE_CUT_MILLIS;
    term.publish(StateKeys.CUTS_IDLE, false);
    term.subscribe(StateKeys.MEMBERSHIP, _ -> wakeUp());
    term.subscribe(StateKeys.SCHEMA, _ -> wakeUp());
    term.subscribe(StateKeys.HEALTH, _ -> rescheduleRound());
    term.subscribe(
        StateKeys.JOIN_PROGRESS,
        progress -> {
          if (!isJoinFarBehind()) {
            expiryPlanner.recordJoinedCut(
                progress.joinedCut(), term.getEventTime(), clock.getMonotonicMillis());
          }
        });
    sources.setChangeListener(this::wakeUp);
    runRound();
  }

  /** Returns a committed cut that holds all that was acknowledged before the call. */
  CompletableFuture<CutSummary> flush() {
    if (flushes.size() >= MAX_FLUSH_COUNT) {
      throw ServiceException.unavailable(MAX_FLUSH_COUNT + " flushes are pending");
    }
    Flush flush = new Flush(round + 1, clock.getMonotonicMillis());
    flushes.add(flush);
    wakeUp();
    return flush.result;
  }

  /** Lets the clock follow the zones' present time. Completes with a cut of that time. */
  CompletableFuture<CutSummary> confirmTime() {
    agreedClock.confirmStep();
    return flush();
  }

  /** Ends or postpones the idle state. */
  void wakeUp() {
    unchangedRoundCount = 0;
    rescheduleRound();
  }

  private void rescheduleRound() {
    if (nextRoundTimer != null) {
      nextRoundTimer.cancel();
      scheduleRound();
    }
  }

  private void runRound() {
    nextRoundTimer = null;
    roundStartMillis = clock.getMonotonicMillis();
    expireFlushes();
    reportHealth();
    if (store.isFull()) {
      scheduleRound();
      return;
    }
    round++;
    snapshots.addSnapshot(round, term.getEventTime(), sources.takeSnapshot(getMaxWatermark()));
    term.getLoop()
        .onComplete(
            collector.collect(round, store.getNextNumber()),
            this::commitProposal,
            failure -> scheduleRound());
  }

  private void commitProposal(LogCollector.Proposal proposal) {
    if (agreedClock.isBehindNodes()) {
      // The cut would be older than its records and watermarks.
      term.getLoop().scheduleMillis(CLOCK_RETRY_MILLIS, () -> commitProposal(proposal));
      return;
    }
    PipelineConfig config = configSupplier.get();
    planner.setConfig(config);
    CutSummary previous = store.getNewestSummary().adaptToConfig(config);
    long time = term.getEventTime();
    SourceRegistry.Snapshot snapshot = snapshots.release(proposal.coveredRound());
    WatermarkClamp clamp = addLoggedWatermarks(proposal, config).addDerived(snapshot.watermarks());
    // The aliases limit the windows from their first watermark on, before a cut can show it.
    SourceProgress progress =
        SnapshotGate.limitProgress(snapshot.progress(), time, sources.listAliasedSources());
    long[] watermarks = clamp.getWatermarks(time);
    List<Flush> dueFlushes =
        takeDueFlushes(
            snapshots.getReleasedRound(),
            Math.max(clamp.getHighestAccepted(), snapshot.getHighestWatermark()),
            time);
    FrontierPlanner.Plan plan =
        planner.planFrontiers(previous, time, watermarks, progress, !dueFlushes.isEmpty());
    checkFrontiers(previous, plan, time);
    boolean changed =
        !proposal.segments().isEmpty()
            || config.version() != previous.configVersion()
            || !Arrays.equals(clamp.reported(), store.getWatermarkClamp().reported())
            || !Arrays.equals(watermarks, previous.watermarks())
            || !progress.equals(previous.sourceProgress())
            || (!Arrays.equals(plan.frontiers(), previous.frontiers()) && !isJoinFarBehind());
    boolean hasWrites = !proposal.puts().isEmpty() || !proposal.deletes().isEmpty();
    unchangedRoundCount =
        changed || hasWrites ? 0 : Math.min(unchangedRoundCount + 1, UNCHANGED_ROUNDS_BEFORE_IDLE);
    CompletableFuture<?> commit;
    if (changed || !dueFlushes.isEmpty() || isIdleCutDue()) {
      lastCutMillis = roundStartMillis;
      // This keeps the predictions of a backup whose protocol version cannot suspend all expiry.
      long coveredTime = sources.awaitsFirstResume() ? Times.NONE : snapshots.getReleasedTime();
      CutSummary summary =
          new CutSummary(
              store.getNextNumber(),
              time,
              plan.frontiers(),
              plan.completeness(),
              watermarks,
              0,
              progress,
              expiryPlanner.planExpiry(previous, time, coveredTime, !proposal.segments().isEmpty()),
              config.version(),
              term.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1
                  ? term.getProtocolVersion()
                  : 0);
      commit =
          store.commitCut(summary, proposal, clamp).thenRun(() -> finishCut(summary, dueFlushes));
    } else if (hasWrites) {
      commit = term.write(proposal.puts(), proposal.deletes());
    } else {
      commit = CompletableFuture.completedFuture(null);
    }
    term.getLoop().onComplete(commit, ignored -> scheduleRound(), failure -> scheduleRound());
  }

  private WatermarkClamp addLoggedWatermarks(
      LogCollector.Proposal proposal, PipelineConfig config) {
    WatermarkClamp previous = store.getWatermarkClamp().extendFeeds(config.getFeedCount());
    WatermarkClamp logged = previous.addReport(proposal.watermarks(), getMaxWatermark());
    long[] accepted = sources.attributeLoggedWatermarks(previous.accepted(), logged.accepted());
    if (!Arrays.equals(accepted, logged.accepted())) {
      minFlushRound = round + 1;
    }
    return new WatermarkClamp(logged.reported(), accepted);
  }

  private long getMaxWatermark() {
    return agreedClock.getLatestPossibleTime()
        + term.getContext().getClusterClock().toEventDuration(ClusterClock.MAX_SKEW_MILLIS);
  }

  private void finishCut(CutSummary summary, List<Flush> dueFlushes) {
    cutCounter.accept(1);
    roundDurations.accept((clock.getMonotonicMillis() - roundStartMillis) / 1000.0);
    if (!dueFlushes.isEmpty()) {
      flushPacer.recordCut(roundStartMillis, getMembers().size());
    }
    dueFlushes.forEach(flush -> flush.result.complete(summary));
  }

  private void checkFrontiers(CutSummary previous, FrontierPlanner.Plan plan, long time) {
    List<Window> windows = configSupplier.get().windows();
    for (int window = 0; window < windows.size(); window++) {
      long frontier = plan.frontiers()[window];
      if (frontier < previous.frontiers()[window]
          || (frontier > previous.frontiers()[window]
              && frontier > time - windows.get(window).lengthMillis())) {
        throw new IllegalStateException(
            "frontier "
                + frontier
                + " of window "
                + windows.get(window).name()
                + " is invalid after frontier "
                + previous.frontiers()[window]
                + " at time "
                + time);
      }
    }
  }

  /** Removes and returns the flushes that a cut at {@code time} satisfies. */
  private List<Flush> takeDueFlushes(long coveredRound, long highestWatermark, long time) {
    List<Flush> dueFlushes = new ArrayList<>();
    for (Iterator<Flush> iterator = flushes.iterator(); iterator.hasNext(); ) {
      Flush flush = iterator.next();
      if (flush.requiredTime == null && Math.max(flush.firstRound, minFlushRound) <= coveredRound) {
        flush.requiredTime = highestWatermark;
      }
      if (flush.requiredTime != null && flush.requiredTime <= time) {
        dueFlushes.add(flush);
        iterator.remove();
      }
    }
    return dueFlushes;
  }

  private void expireFlushes() {
    while (!flushes.isEmpty()
        && flushes.getFirst().startMillis + FLUSH_TIMEOUT_MILLIS < roundStartMillis) {
      flushes
          .remove()
          .result
          .completeExceptionally(ServiceException.unavailable("no cut covers the flush yet"));
    }
  }

  private void scheduleRound() {
    long nowMillis = clock.getMonotonicMillis();
    long spacingMillis = getIntervalMillis();
    boolean idle = isIdle();
    term.publish(StateKeys.CUTS_IDLE, idle);
    if (idle) {
      spacingMillis =
          Math.max(spacingMillis, lastCutMillis + getIdleCutMillis() - roundStartMillis);
    }
    if (!flushes.isEmpty() && !isJoinFarBehind() && !store.isFull()) {
      // Rounds back off while a flush stays uncovered, as it does without enough replicas.
      long backoffMillis = (nowMillis - flushes.getFirst().startMillis) / 4;
      long pacedMillis = flushPacer.getDelayMillis(roundStartMillis);
      spacingMillis = Math.clamp(Math.max(backoffMillis, pacedMillis), 2, spacingMillis);
    }
    nextRoundTimer =
        term.getLoop()
            .scheduleMillis(
                Math.max(0, roundStartMillis + spacingMillis - nowMillis), this::runRound);
  }

  private long getIntervalMillis() {
    if (isJoinFarBehind()) {
      return MAX_INTERVAL_MILLIS;
    }
    return Math.clamp(
        getMembers().size() * INTERVAL_MILLIS_PER_MEMBER, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
  }

  private long getIdleCutMillis() {
    return Math.clamp(
        getMembers().size() * IDLE_CUT_MILLIS_PER_MEMBER,
        IDLE_INTERVAL_COUNT * MIN_INTERVAL_MILLIS,
        MAX_IDLE_CUT_MILLIS);
  }

  private List<Membership.Member> getMembers() {
    return Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).members();
  }

  private boolean isIdle() {
    Health health = term.get(StateKeys.HEALTH);
    return unchangedRoundCount == UNCHANGED_ROUNDS_BEFORE_IDLE
        && flushes.isEmpty()
        && !isJoinFarBehind()
        && !store.isFull()
        && health != null
        && health.underReplicatedCount() == 0
        && getMembers().stream().noneMatch(Membership.Member::draining);
  }

  private boolean isIdleCutDue() {
    return roundStartMillis - lastCutMillis >= getIdleCutMillis() && !isJoinFarBehind();
  }

  private boolean isJoinFarBehind() {
    CutNumbering numbering = store.getIndex().getNumbering();
    JoinProgress progress = term.get(StateKeys.JOIN_PROGRESS);
    return progress != null
        && numbering.getIndex(store.getNewestSummary().number())
                - numbering.getIndex(progress.joinedCut())
            >= FAR_BEHIND_CUT_COUNT;
  }

  private void reportHealth() {
    PipelineConfig config = configSupplier.get();
    List<WaitReason> reasons =
        new ArrayList<>(
            store
                .getWatermarkClamp()
                .extendFeeds(config.getFeedCount())
                .describeStalledFeeds(config, term.getEventTime()));
    agreedClock.describeDisagreement().ifPresent(reasons::add);
    agreedClock.describeUnverifiedStep().ifPresent(reasons::add);
    if (store.isFull()) {
      reasons.add(WaitReason.Code.ARCHIVE_BACKLOG.createReason());
    }
    if (isJoinFarBehind()) {
      reasons.add(WaitReason.Code.JOIN_BEHIND.createReason(FAR_BEHIND_CUT_COUNT));
    }
    term.reportHealth(HEALTH_COMPONENT, new Health(0, reasons, List.of()));
  }
}
