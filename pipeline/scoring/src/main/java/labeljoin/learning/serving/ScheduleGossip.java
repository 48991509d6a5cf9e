package labeljoin.learning.serving;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.DeliveryPoll;
import labeljoin.core.cluster.DeliveryPoll.SchemaNotice;
import labeljoin.core.cluster.Membership.Member;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Lease;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.serving.ServingProtocol.Poll;
import labeljoin.learning.serving.ServingProtocol.PollReply;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a scorer's schedule current, and knows whether it is.
 *
 * <p>A version is announced more than {@link ModelSchedule#FRESHNESS_MILLIS} before it is
 * effective. So a scorer that asked an informed peer less than that long ago knows every version
 * that a request can need. Each poll round asks all peers at once, and the first answer from a
 * fresh peer ends it, so a dead peer costs nothing. A peer that is not fresh may have been paused
 * together with this scorer; its answer counts only once the others have answered or a grace period
 * has passed. Freshness runs from the time of asking, since a pause may lie between an answer and
 * its handling.
 *
 * <p>An answer counts only once a peer has this scorer's newest version and schema. The next
 * controller may not reach this scorer, and undoes a change that no scorer reports.
 */
final class ScheduleGossip {
  /** Receives events on the gossip's loop. */
  interface Listener {
    /** Called before the schedule counts towards freshness. */
    void onSchedule(ModelSchedule schedule);

    void onFresh();
  }

  /** The newest version of a recovered schedule. A restart whose disk has it has lost none. */
  record RecoveredPosition(int newestVersion, long effectiveFrom) {}

  /** A version that the controller has committed, and that is effective after {@code time}. */
  record CommittedVersion(int number, long time) {}

  /** The notices whose time no cut has passed. */
  record StoredNotices(List<SchemaNotice> notices) {}

  private static final String POSITION_NAME = "schedule-position";
  private static final String COMMITTED_NAME = "committed-version";
  private static final String NOTICES_NAME = "schema-notices";
  private static final long POLL_PERIOD_MILLIS = 300;
  private static final long MIN_POLL_GAP_MILLIS = 20;
  private static final long GRACE_MILLIS = 200;
  private static final int ROUNDS_PER_RANDOM_PEER = 3;

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final ScorerPeers peers;
  private final ModelDirectory directory;
  private final Listener listener;
  private final RandomGenerator random;
  private volatile ModelSchedule schedule = ModelSchedule.EMPTY;
  private final Lease freshness;
  private volatile @Nullable String lastInformedPeer;
  private volatile boolean active;
  private volatile boolean groupMerged;

  /** The schedule has every version that is effective at this event time. */
  private volatile long completeUntil;

  private CompletableFuture<?> confirmation = CompletableFuture.completedFuture(true);
  private @Nullable RecoveredPosition recoveredPosition;
  private @Nullable CommittedVersion committedVersion;
  private volatile List<SchemaNotice> schemaNotices;
  private long nextPollMillis = Long.MIN_VALUE;
  private long roundCount;

  /** The most timed changes of the schema that a peer has reported. */
  private volatile int sharedChangeCount;

  /** Whether no group peer has answered since the last round began. */
  private boolean groupSilent;

  ScheduleGossip(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      ScorerPeers peers,
      ModelDirectory directory,
      Listener listener) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    this.peers = peers;
    this.directory = directory;
    this.listener = listener;
    random = context.createRandom();
    freshness = new Lease(context.getClock(), ModelSchedule.FRESHNESS_MILLIS);
    // No version is effective before the cluster was created.
    completeUntil =
        context.getClusterClock().toEventTime(context.getCluster().clockAnchorWallMillis()) - 1;
    recoveredPosition = context.getRuntimeStore().readValue(POSITION_NAME, RecoveredPosition.class);
    committedVersion = context.getRuntimeStore().readValue(COMMITTED_NAME, CommittedVersion.class);
    StoredNotices stored = context.getRuntimeStore().readValue(NOTICES_NAME, StoredNotices.class);
    schemaNotices = stored == null ? List.of() : stored.notices();
  }

  /** Starts to poll and to answer. Call it on the loop, after the stored schedule was merged. */
  void start() {
    context
        .getNetwork()
        .serve(
            ServingProtocol.POLL,
            loop,
            (_, poll) -> CompletableFuture.completedFuture(answerPoll(poll)));
    context
        .getNetwork()
        .serve(
            DeliveryPoll.NOTIFY_SCHEMA_CHANGE,
            loop,
            (_, notice) -> {
              addNotices(List.of(notice));
              return CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE);
            });
    state.subscribe(StateKeys.NEWEST_CUT, loop, this::recordCut);
    pollPeers();
    loop.repeatMillis(POLL_PERIOD_MILLIS, this::pollIfDue);
  }

  /** Notes that a request was scored. Thread-safe. */
  void markActive() {
    if (!active) {
      active = true;
    }
  }

  /** An idle scorer skips every other round, which still keeps it fresh. */
  private void pollIfDue() {
    saveRecoveredPosition();
    if (active || !freshness.isValidAfter(2 * POLL_PERIOD_MILLIS)) {
      pollPeers();
    }
    active = false;
  }

  /** Thread-safe. */
  boolean isFresh() {
    return freshness.isValid();
  }

  /**
   * Returns whether a controller, or every group peer in one round, has given this process its
   * schedule, or it has all that the machine's last process had recovered. Until then, the peers
   * that answer may have lost or missed the same versions.
   */
  private boolean isScheduleRecovered() {
    return groupMerged || state.get(ServingProtocol.SCHEDULE) != null || hasRecoveredPosition();
  }

  private boolean hasRecoveredPosition() {
    return recoveredPosition != null
        && (recoveredPosition.newestVersion() == 0
            || schedule.supersedes(
                recoveredPosition.newestVersion(), recoveredPosition.effectiveFrom() - 1));
  }

  /** Call it before any peer or controller can learn that this scorer has the schedule. */
  private void saveRecoveredPosition() {
    RecoveredPosition position =
        new RecoveredPosition(schedule.getNewestNumber(), schedule.getNewestEffectiveFrom());
    if (isScheduleRecovered()
        && !position.equals(recoveredPosition)
        && (recoveredPosition == null || hasRecoveredPosition())) {
      context.getRuntimeStore().writeValue(POSITION_NAME, position);
      recoveredPosition = position;
    }
  }

  /**
   * Returns a schedule that has every version that any scorer has. Scorers of two zones have each
   * such version or know that it is committed. So this polls every scorer, and fails with {@code
   * UNAVAILABLE} if one is silent, and two zones have one that is silent or may lack a version. One
   * with another membership counts as silent, since it may know of further scorers.
   */
  CompletableFuture<ModelSchedule> collectSchedule() {
    List<NodeSpec> scorers = listScorers();
    int scorersHash = hashScorers(scorers);
    List<NodeSpec> uncertain = new ArrayList<>(scorers);
    Set<String> silentIds = new TreeSet<>(scorers.stream().map(NodeSpec::id).toList());
    CompletableFuture<ModelSchedule> result = new CompletableFuture<>();
    Poll poll = new Poll(schedule.getNewestNumber(), schedule.getNewestEffectiveFrom(), null);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (NodeSpec scorer : scorers) {
      calls.add(
          sendPoll(scorer.id(), poll)
              .thenAcceptAsync(
                  reply -> {
                    Optional.ofNullable(reply.schedule()).ifPresent(this::merge);
                    sharedChangeCount = Math.max(sharedChangeCount, reply.timedChangeCount());
                    Optional.ofNullable(reply.notices()).ifPresent(this::addNotices);
                    if (reply.scorersHash() != null && reply.scorersHash() != scorersHash) {
                      state.syncWithPeers();
                      return;
                    }
                    silentIds.remove(scorer.id());
                    uncertain.removeIf(other -> other.equals(scorer) && reply.recovered());
                    if (silentIds.isEmpty()
                        || uncertain.stream().map(NodeSpec::zone).distinct().count() <= 1) {
                      result.complete(schedule);
                    }
                  },
                  loop));
    }
    Consumer<Object> failUnlessDone =
        _ ->
            result.completeExceptionally(
                ServiceException.unavailable(
                    "this scorer may lack model versions until a controller or the scorers "
                        + silentIds
                        + " answer; retry on any scorer"));
    loop.onComplete(
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)),
        failUnlessDone::accept,
        failUnlessDone::accept);
    return result;
  }

  private List<NodeSpec> listScorers() {
    return state.getMembership().getMembers(Role.SCORER).stream().map(Member::spec).toList();
  }

  private static int hashScorers(List<NodeSpec> scorers) {
    CRC32C checksum = new CRC32C();
    scorers.stream()
        .map(node -> node.id() + "/" + node.generation() + ",")
        .sorted()
        .forEach(text -> checksum.update(text.getBytes(StandardCharsets.UTF_8)));
    return (int) checksum.getValue();
  }

  /**
   * Completes once this scorer has every version and timed change of the schema that is effective
   * at {@code eventTime}, which has passed. Freshness does not prove that, since a replica group
   * may be cut off. Thread-safe.
   */
  CompletableFuture<?> confirmSchedule(long eventTime) {
    if (eventTime > getMissingChangeTime()) {
      return CompletableFuture.failedFuture(createMissingChangeFailure());
    } else if (eventTime <= completeUntil
        || (schedule.isCompleteAt(eventTime, state.getSchema()) && hasReportedChanges())) {
      return CompletableFuture.completedFuture(true);
    }
    return loop.submit(
            () -> {
              if (confirmation.isDone()) {
                confirmation = confirmPresentTime();
              }
              return confirmation;
            })
        .thenCompose(pending -> pending)
        .thenRun(
            () -> {
              // The peers' replies may have brought a notice.
              if (eventTime > getMissingChangeTime()) {
                throw createMissingChangeFailure();
              }
            });
  }

  private CompletableFuture<?> confirmPresentTime() {
    long startTime = context.getClusterClock().getEventTime();
    return collectSchedule()
        .thenCompose(
            _ -> {
              if (hasReportedChanges()) {
                return CompletableFuture.completedFuture(true);
              }
              // An announcement reaches the scorers at slightly different times.
              state.syncWithPeers();
              return loop.createDelay(GRACE_MILLIS).thenApply(_ -> true);
            })
        .thenRun(
            () -> {
              if (!hasReportedChanges()) {
                throw createMissingChangeFailure();
              }
              completeUntil = Math.max(completeUntil, startTime);
            });
  }

  private boolean hasReportedChanges() {
    return state.getSchema().countTimedChanges() >= sharedChangeCount;
  }

  /** Returns the time after which a committed change that the schema lacks may be effective. */
  private long getMissingChangeTime() {
    long time = Long.MAX_VALUE;
    for (SchemaNotice notice : schemaNotices) {
      if (isMissing(notice)) {
        time = Math.min(time, notice.time());
      }
    }
    return time;
  }

  private boolean isMissing(SchemaNotice notice) {
    return state.getSchema().countTimedChanges() < notice.timedChangeCount();
  }

  private void addNotices(List<SchemaNotice> notices) {
    saveNotices(Stream.concat(schemaNotices.stream(), notices.stream()).distinct().toList());
  }

  private void saveNotices(List<SchemaNotice> notices) {
    if (!notices.equals(schemaNotices)) {
      context.getRuntimeStore().writeValue(NOTICES_NAME, new StoredNotices(notices));
      schemaNotices = notices;
    }
  }

  private static ServiceException createMissingChangeFailure() {
    return ServiceException.unavailable(
        "this scorer lacks a policy or a retirement that may be effective at that event_time; retry on any scorer");
  }

  /**
   * The controller announces a version, or polls the scorers about it, before any cut that is as
   * late as its effective_from.
   */
  private void recordCut(CutSummary cut) {
    Optional.ofNullable(state.get(ServingProtocol.SCHEDULE)).ifPresent(this::merge);
    saveNotices(schemaNotices.stream().filter(notice -> notice.time() >= cut.time()).toList());
    completeUntil = Math.min(cut.time(), getMissingVersionTime());
  }

  /** Returns the time after which a committed version that the schedule lacks may be effective. */
  private long getMissingVersionTime() {
    return committedVersion == null
            || schedule.supersedes(committedVersion.number(), committedVersion.time())
        ? Long.MAX_VALUE
        : committedVersion.time();
  }

  /** A deposed controller's poll may arrive after that of its successor. */
  private void recordCommittedVersion(CommittedVersion version) {
    if (committedVersion == null
        || version.number() > committedVersion.number()
        || (version.number() == committedVersion.number()
            && version.time() > committedVersion.time())) {
      committedVersion = version;
      context.getRuntimeStore().writeValue(COMMITTED_NAME, version);
      completeUntil = Math.min(completeUntil, getMissingVersionTime());
    }
  }

  /** Thread-safe. */
  ModelSchedule getSchedule() {
    return schedule;
  }

  /**
   * Returns the peers to ask for a committed version's files, the likeliest to answer first.
   * Thread-safe.
   */
  List<String> getFileSources() {
    return Stream.concat(Stream.ofNullable(lastInformedPeer), peers.getGroupPeers().stream())
        .distinct()
        .toList();
  }

  void merge(ModelSchedule other) {
    if (other.supersedes(schedule.getNewestNumber(), schedule.getNewestEffectiveFrom())) {
      schedule = other;
      saveRecoveredPosition();
      listener.onSchedule(other);
    }
  }

  void pollPeers() {
    long now = context.getClock().getMonotonicMillis();
    if (now < nextPollMillis) {
      return;
    }
    nextPollMillis = now + MIN_POLL_GAP_MILLIS;
    List<String> groupPeers = peers.getGroupPeers();
    Set<String> nodeIds = new TreeSet<>(groupPeers);
    // While the group is down, the scorer logs as a non-member writer elsewhere, and must stay
    // fresh without
    // it.
    if (groupSilent) {
      Optional.ofNullable(lastInformedPeer).ifPresent(nodeIds::add);
    }
    boolean asksRandomPeer = roundCount++ % ROUNDS_PER_RANDOM_PEER == 0 || groupSilent;
    groupSilent = true;
    if (asksRandomPeer || !isFresh()) {
      Optional.ofNullable(peers.chooseRandomPeer(random)).ifPresent(nodeIds::add);
    }
    PollRound round = new PollRound(freshness.readStart(), nodeIds.size());
    Poll poll = new Poll(schedule.getNewestNumber(), schedule.getNewestEffectiveFrom(), null);
    Set<String> silentPeers = new TreeSet<>(groupPeers);
    for (String nodeId : nodeIds) {
      loop.onComplete(
          sendPoll(nodeId, poll)
              .thenCompose(
                  reply ->
                      reply.outdated()
                          ? sendPoll(
                              nodeId,
                              new Poll(poll.newestVersion(), poll.effectiveFrom(), schedule))
                          : CompletableFuture.completedFuture(reply)),
          reply -> {
            groupSilent &= !groupPeers.contains(nodeId);
            round.handleReply(nodeId, reply);
            if (silentPeers.remove(nodeId) && silentPeers.isEmpty()) {
              groupMerged = true;
            }
          },
          _ -> round.finishCall());
    }
  }

  private CompletableFuture<PollReply> sendPoll(String nodeId, Poll poll) {
    return context
        .getNetwork()
        .call(nodeId, ServingProtocol.POLL, poll, ModelSchedule.FRESHNESS_MILLIS, loop);
  }

  private PollReply answerPoll(Poll poll) {
    Optional.ofNullable(poll.schedule()).ifPresent(this::merge);
    if (poll.committed()) {
      recordCommittedVersion(new CommittedVersion(poll.newestVersion(), poll.effectiveFrom()));
    }
    return new PollReply(
        isFresh(),
        schedule.supersedes(poll.newestVersion(), poll.effectiveFrom()) ? schedule : null,
        state.getSchema().countTimedChanges(),
        directory.getStoredSchedule().supersedes(poll.newestVersion(), poll.effectiveFrom()),
        poll.newestVersion() > 0
            && !schedule.supersedes(poll.newestVersion(), poll.effectiveFrom() - 1),
        isScheduleRecovered()
            && context.getClusterClock().getLatestPossibleTime()
                <= Math.min(getMissingVersionTime(), getMissingChangeTime()),
        schemaNotices.stream().filter(this::isMissing).toList(),
        state.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1
            ? null
            : hashScorers(listScorers()));
  }

  private final class PollRound {
    private final Lease.Start start;
    private final int ownChangeCount = state.getSchema().countTimedChanges();
    private int outstandingCount;
    private int timedChangeCount;
    private boolean answered;

    PollRound(Lease.Start start, int outstandingCount) {
      this.start = start;
      this.outstandingCount = outstandingCount;
    }

    void handleReply(String nodeId, PollReply reply) {
      timedChangeCount = Math.max(timedChangeCount, reply.timedChangeCount());
      ModelSchedule newer = reply.schedule();
      if (newer != null || (reply.fresh() && !answered)) {
        lastInformedPeer = nodeId;
      }
      if (newer != null) {
        merge(newer);
      }
      sharedChangeCount = Math.max(sharedChangeCount, reply.timedChangeCount());
      if (sharedChangeCount < ownChangeCount) {
        finishCall();
        return;
      }
      if (reply.fresh()) {
        extendFreshness();
      } else if (!answered) {
        loop.scheduleMillis(GRACE_MILLIS, this::extendFreshness);
      }
      answered = true;
      finishCall();
    }

    void finishCall() {
      if (--outstandingCount == 0 && answered) {
        extendFreshness();
      }
    }

    private void extendFreshness() {
      // The scorers of a restored cluster would otherwise agree on version 0 until the controller
      // starts.
      RestorePoint restorePoint = context.getCluster().restorePoint();
      if (restorePoint != null && schedule.getNewestNumber() < restorePoint.modelVersion()) {
        return;
      }
      // The cluster agent fetches the newer schema.
      if (state.getSchema().countTimedChanges() < timedChangeCount) {
        state.syncWithPeers();
        return;
      }
      // A scorer that was cut off may have missed a revocation too, and its requests wait anyway.
      if (!isFresh() && !state.isSyncedWithPeers() && state.get(StateKeys.TOKENS) != null) {
        loop.onComplete(state.syncWithPeers(), _ -> renewFreshness(), _ -> {});
      } else {
        renewFreshness();
      }
    }

    private void renewFreshness() {
      freshness.renewFrom(start);
      listener.onFresh();
    }
  }
}
