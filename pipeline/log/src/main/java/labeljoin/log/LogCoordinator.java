package labeljoin.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.cut.Cut;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.Endpoint;
import labeljoin.log.collector.CollectorMetadata;
import labeljoin.log.collector.GroupLifecycle;
import labeljoin.log.collector.GroupProgress;
import labeljoin.log.collector.HealthAssessor;
import labeljoin.log.collector.InheritedCutReader;
import labeljoin.log.collector.InheritedCutReader.CutSource;
import labeljoin.log.collector.LossDeclaration;
import labeljoin.log.collector.OffsetPages;
import labeljoin.log.collector.ReplicaPoller;
import labeljoin.log.collector.Replies;
import labeljoin.log.collector.ScorerStatus;
import labeljoin.log.collector.SegmentPlanner;
import labeljoin.log.collector.WatermarkGate;
import labeljoin.log.protocol.LogProtocol.GroupOffsets;
import labeljoin.log.protocol.LogProtocol.PollRequest;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import labeljoin.log.protocol.Watermarks;
import org.jspecify.annotations.Nullable;

/**
 * The log's part of the controller. Each round is one poll of all scorers, which serves as the
 * barrier too: its replies give the segments, the watermarks, each group's acknowledged lengths and
 * the health.
 *
 * <p>Offsets and watermarks are committed with the cut, through the {@link Proposal}. Groups change
 * at the start of a round, when the previous proposal is known to be committed.
 */
public final class LogCoordinator implements LogCollector {
  private static final String HEALTH_COMPONENT = "log";

  /** What a round may truncate, and delete, in pages of offsets. Further ones wait for the next. */
  private static final int MAX_MAINTAINED_PAGE_COUNT = 256;

  /** Adds what scorers of a copy took from a newer node to the metadata. */
  public interface ScorerCheck {
    /** Returns those of {@code nodeIds} that have nothing to add. The future never fails. */
    CompletableFuture<Collection<String>> checkScorers(List<String> nodeIds);
  }

  private final ScorerCheck scorerCheck;
  private final CutSource cuts;
  private @Nullable Collector collector;

  public LogCoordinator(ScorerCheck scorerCheck, CutSource cuts) {
    this.cuts = cuts;
    this.scorerCheck = scorerCheck;
  }

  /**
   * Accounts for what a copy of the data directories logged before its recovery. Its watermarks are
   * ignored, since they would pass the labels that the copy lacks, and the groups that it has taken
   * from a newer node are added. Call it before the term's modules start.
   */
  public static CompletableFuture<?> prepareCopy(
      ControllerTerm term, @Nullable ReplicaGroups laterGroups) {
    return term.read(CollectorMetadata.KEY_PREFIX)
        .thenCompose(
            values -> {
              Map<String, byte[]> puts = new TreeMap<>();
              puts.put(CollectorMetadata.RECOVERY_KEY, new byte[] {1});
              ReplicaGroups stored =
                  CollectorMetadata.readGroups(values, term.getContext().getCluster());
              if (laterGroups != null && laterGroups.nextGroupId() > stored.nextGroupId()) {
                List<Group> groups = new ArrayList<>(stored.groups());
                laterGroups.groups().stream()
                    .filter(
                        group -> group.id() >= stored.nextGroupId() && group.state().needsBarrier())
                    .forEach(groups::add);
                CollectorMetadata.putGroups(
                    puts,
                    new ReplicaGroups(
                        laterGroups.version() + 1, laterGroups.nextGroupId(), groups));
              }
              return term.write(puts, Set.of());
            });
  }

  @Override
  public CompletableFuture<?> start(ControllerTerm term) {
    term.reportHealth(HEALTH_COMPONENT, new Health(1, List.of(), List.of()));
    return term.read(CollectorMetadata.KEY_PREFIX)
        .thenAccept(values -> collector = new Collector(term, values, scorerCheck, cuts));
  }

  @Override
  public CompletableFuture<Proposal> collect(long round, long cutNumber) {
    return Objects.requireNonNull(collector).collectRound(round, cutNumber);
  }

  @Override
  public CompletableFuture<List<String>> declareDataLost() {
    return Objects.requireNonNull(collector).declareDataLost();
  }

  private static final class Collector {
    private final ControllerTerm term;
    private final ScorerCheck scorerCheck;
    private final CutSource cuts;
    private final LogLimits limits;
    private final ReplicaPoller poller;
    private final ScorerStatus status;
    private final GroupLifecycle lifecycle;
    private final WatermarkGate gate;
    private final TreeMap<Long, GroupProgress> progressByGroup = new TreeMap<>();

    private final ArrayDeque<String> obsoleteKeys = new ArrayDeque<>();

    /** The newest value written. Nodes see it once it is committed. */
    private ReplicaGroups groups;

    /** See {@link #prepareCopy}. They rise while {@link #recovering}. */
    private long[] ignoredWatermarks;

    private boolean recovering;

    /** Whether every coordinator had stored {@link #groups} when the round's poll began. */
    private boolean coordinatorsHaveGroups;

    /** Null if the joiners' reserve holds all that earlier terms have left untruncated. */
    private @Nullable InheritedCutReader inheritedCuts;

    /** The scorers that have passed {@link #scorerCheck} in this term. */
    private final Set<String> checkedIds = new TreeSet<>();

    /** Those of them whose watermarks this term has added to {@link #ignoredWatermarks}. */
    private final Set<String> reportedIds = new TreeSet<>();

    private Health assessedHealth = new Health(1, List.of(), List.of());

    /** The scorers that were draining when {@link #assessedHealth} was computed. */
    private Set<String> assessedDrainingIds = Set.of();

    Collector(
        ControllerTerm term, Map<String, byte[]> values, ScorerCheck scorerCheck, CutSource cuts) {
      ClusterSpec cluster = term.getContext().getCluster();
      this.term = term;
      this.scorerCheck = scorerCheck;
      this.cuts = cuts;
      this.limits = term.getContext().getLimits().log();
      this.poller = new ReplicaPoller(term, limits);
      this.status = new ScorerStatus(limits);
      this.gate = new WatermarkGate(CollectorMetadata.readWatermarks(values, term.getContext()));
      this.groups = CollectorMetadata.readGroups(values, cluster);
      this.ignoredWatermarks = CollectorMetadata.readIgnoredWatermarks(values, term.getContext());
      this.recovering = values.containsKey(CollectorMetadata.RECOVERY_KEY);
      int groupSize = ReplicaGroups.createInitial(cluster).groups().getFirst().nodeIds().size();
      this.lifecycle = new GroupLifecycle(limits, groupSize, status, this::getProgress);
      groups
          .groups()
          .forEach(
              group ->
                  progressByGroup.put(
                      group.id(),
                      new GroupProgress(CollectorMetadata.readOffsets(values, group.id()))));
      obsoleteKeys.addAll(CollectorMetadata.listObsoleteKeys(values, groups));
      term.publish(StateKeys.REPLICA_GROUPS, groups);
      term.subscribe(StateKeys.MEMBERSHIP, _ -> publishHealth());
    }

    CompletableFuture<Proposal> collectRound(long round, long cutNumber) {
      progressByGroup.values().forEach(progress -> progress.startRound(cutNumber));
      if (round == 1
          && progressByGroup.values().stream().mapToLong(GroupProgress::countRetainedBytes).sum()
              > limits.maxCutBytes()) {
        inheritedCuts =
            new InheritedCutReader(cuts, term.getLoop(), cutNumber - 1, this::addInheritedCut);
      }
      ReplicaGroups planned =
          round == 1
              ? groups
              : lifecycle.planGroups(groups, poller.getRecentReplies(), getNowMillis());
      // The round's health lets a draining node be removed, so it must follow from committed
      // groups.
      return writeGroups(planned)
          .thenCompose(
              _ -> {
                coordinatorsHaveGroups =
                    term.getContext().getCluster().getInitialNodes(Role.COORDINATOR).stream()
                        .allMatch(node -> term.hasStored(node.id(), StateKeys.REPLICA_GROUPS));
                return pollScorers(createQuorumCheck());
              })
          .thenCompose(
              replies ->
                  checkNewScorers().thenApply(_ -> createProposal(round, cutNumber, replies)));
    }

    private void addInheritedCut(Cut cut) {
      cut.segments().stream()
          .collect(Collectors.groupingBy(Segment::groupId))
          .forEach(
              (groupId, segments) -> {
                GroupProgress progress = progressByGroup.get(groupId);
                if (progress != null) {
                  progress.addInheritedCut(cut.summary().number(), segments);
                }
              });
    }

    private CompletableFuture<?> checkNewScorers() {
      if (!recovering) {
        return CompletableFuture.completedFuture(true);
      }
      Replies replies = poller.getRecentReplies();
      return scorerCheck
          .checkScorers(listUnreportedIds(replies).stream().filter(replies::hasReply).toList())
          .thenAccept(checkedIds::addAll);
    }

    CompletableFuture<List<String>> declareDataLost() {
      Map<Long, GroupOffsets> polledOffsets = new HashMap<>();
      progressByGroup.forEach(
          (groupId, progress) -> polledOffsets.put(groupId, progress.getCommitted()));
      return pollScorers(_ -> false)
          .thenCompose(
              replies -> {
                LossDeclaration declaration = new LossDeclaration(replies);
                return writeGroups(declaration.applyLosses(groups, polledOffsets))
                    .thenApply(_ -> declaration.getDescriptions());
              });
    }

    private CompletableFuture<Replies> pollScorers(Predicate<Replies> isSufficient) {
      Map<String, List<GroupOffsets>> offsetsByNode = new HashMap<>();
      for (Group group : groups.groups()) {
        group
            .getHolderIds()
            .forEach(
                nodeId ->
                    offsetsByNode
                        .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                        .add(getProgress(group).getCommitted()));
      }
      return poller.pollScorers(
          nodeId ->
              new PollRequest(offsetsByNode.getOrDefault(nodeId, List.of()), groups.version()),
          isSufficient);
    }

    /** One poll's replies only accumulate, so a group that has a quorum is not checked again. */
    private Predicate<Replies> createQuorumCheck() {
      ArrayDeque<Group> pending = new ArrayDeque<>(groups.groups());
      pending.removeIf(group -> !group.state().needsBarrier());
      return replies -> {
        while (!pending.isEmpty() && replies.hasQuorum(pending.getFirst())) {
          pending.removeFirst();
        }
        return pending.isEmpty();
      };
    }

    private Proposal createProposal(long round, long cutNumber, Replies roundReplies) {
      Replies recentReplies = poller.getRecentReplies();
      List<Segment> segments = coverDurableSegments(round, cutNumber, recentReplies);
      Map<String, byte[]> puts = new TreeMap<>();
      JoinProgress join = term.get(StateKeys.JOIN_PROGRESS);
      long checkpointedCut = join == null ? 0 : join.checkpointedCut();
      if (inheritedCuts != null && join != null) {
        inheritedCuts.readAhead(checkpointedCut);
      }
      int remainingPageCount = MAX_MAINTAINED_PAGE_COUNT;
      for (Group group : groups.groups()) {
        GroupProgress progress = getProgress(group);
        progress.advanceBarriers(round, group, roundReplies, coordinatorsHaveGroups);
        remainingPageCount -=
            progress.advanceTruncation(checkpointedCut, getNowMillis(), limits, remainingPageCount);
        progress.putChangedOffsets(puts);
      }
      Set<String> deletes = new TreeSet<>();
      while (!obsoleteKeys.isEmpty() && deletes.size() < MAX_MAINTAINED_PAGE_COUNT) {
        deletes.add(obsoleteKeys.remove());
      }
      // Replicas may truncate a covered watermark stream, so its content is committed with its
      // offsets.
      boolean sawNewWatermark = gate.observeReplies(roundReplies);
      if (gate.observeReplies(recentReplies) || sawNewWatermark) {
        CollectorMetadata.putWatermarks(puts, gate.getSeen());
      }
      if (recovering) {
        ignoredWatermarks = gate.getSeen();
        checkedIds.stream()
            .filter(nodeId -> recentReplies.hasAllWatermarks(nodeId, groups.groups()))
            .forEach(reportedIds::add);
        recovering = !listUnreportedIds(recentReplies).isEmpty();
        if (!recovering) {
          CollectorMetadata.putIgnoredWatermarks(puts, ignoredWatermarks);
          deletes.add(CollectorMetadata.RECOVERY_KEY);
        }
      }
      long barrierRound = findLowestRound(GroupProgress::getCoveredRound, round);
      gate.finishRound(
          round, findLowestRound(GroupProgress::getAnsweredRound, round), barrierRound);
      reportHealth(recentReplies);
      long[] watermarks = gate.copyReleased();
      Arrays.setAll(
          watermarks,
          feed ->
              watermarks[feed] > Watermarks.getWatermark(ignoredWatermarks, feed)
                  ? watermarks[feed]
                  : Times.NONE);
      return new Proposal(
          segments, watermarks, Math.min(barrierRound, gate.getReleasedRound()), puts, deletes);
    }

    /** A quorum does not suffice: one scorer may hold a watermark that was never acknowledged. */
    private List<String> listUnreportedIds(Replies replies) {
      return replies.getScorers().stream()
          .map(scorer -> scorer.spec().id())
          .filter(nodeId -> !reportedIds.contains(nodeId))
          .toList();
    }

    private List<Segment> coverDurableSegments(long round, long cutNumber, Replies replies) {
      SegmentPlanner planner = new SegmentPlanner(limits);
      groups.groups().forEach(group -> planner.addGroup(group, getProgress(group), replies));
      List<Segment> segments = planner.planSegments(round);
      segments.forEach(
          segment ->
              Objects.requireNonNull(progressByGroup.get(segment.groupId()))
                  .coverSegment(segment, cutNumber));
      return segments.stream()
          .filter(segment -> !StreamIds.hasKind(segment.streamId(), StreamKind.WATERMARKS))
          .toList();
    }

    private long findLowestRound(ToLongFunction<GroupProgress> getRound, long currentRound) {
      return progressByGroup.values().stream().mapToLong(getRound).min().orElse(currentRound);
    }

    private void reportHealth(Replies replies) {
      status.updateStatus(replies, getNowMillis());
      HealthAssessor assessor = new HealthAssessor(replies, status);
      groups.groups().forEach(group -> assessor.addGroup(group, getProgress(group)));
      assessedHealth = assessor.getHealth();
      if (recovering) {
        List<WaitReason> reasons = new ArrayList<>(assessedHealth.waitReasons());
        reasons.add(WaitReason.Code.COPY_RECOVERING.createReason(listUnreportedIds(replies)));
        assessedHealth =
            new Health(
                assessedHealth.underReplicatedCount(), reasons, assessedHealth.requiredNodeIds());
      }
      assessedDrainingIds = listDrainingIds(replies.getScorers());
      publishHealth();
    }

    /** Rounds may stop, so a draining scorer is required until one has assessed it. */
    private void publishHealth() {
      Membership membership = term.get(StateKeys.MEMBERSHIP);
      Set<String> requiredIds =
          listDrainingIds(membership == null ? List.of() : membership.getMembers(Role.SCORER));
      requiredIds.removeAll(assessedDrainingIds);
      requiredIds.addAll(assessedHealth.requiredNodeIds());
      term.reportHealth(
          HEALTH_COMPONENT,
          new Health(
              assessedHealth.underReplicatedCount(),
              assessedHealth.waitReasons(),
              List.copyOf(requiredIds)));
    }

    private static Set<String> listDrainingIds(Collection<Membership.Member> scorers) {
      return scorers.stream()
          .filter(Membership.Member::draining)
          .map(scorer -> scorer.spec().id())
          .collect(Collectors.toCollection(TreeSet::new));
    }

    private CompletableFuture<?> writeGroups(ReplicaGroups next) {
      if (next.version() == groups.version()) {
        return CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE);
      }
      groups = next;
      List<String> deletedKeys = new ArrayList<>();
      for (long groupId : List.copyOf(progressByGroup.keySet())) {
        if (next.isDeleted(groupId)) {
          deletedKeys.addAll(Objects.requireNonNull(progressByGroup.remove(groupId)).listKeys());
        }
      }
      next.groups()
          .forEach(
              group ->
                  progressByGroup.computeIfAbsent(
                      group.id(),
                      groupId -> new GroupProgress(new OffsetPages(groupId, List.of()))));
      Map<String, byte[]> puts = new TreeMap<>();
      CollectorMetadata.putGroups(puts, next);
      return term.write(puts, Set.of())
          .thenRun(
              () -> {
                obsoleteKeys.addAll(deletedKeys);
                term.publish(StateKeys.REPLICA_GROUPS, next);
              });
    }

    private GroupProgress getProgress(Group group) {
      return Objects.requireNonNull(progressByGroup.get(group.id()));
    }

    private long getNowMillis() {
      return term.getContext().getClock().getMonotonicMillis();
    }
  }
}
