package labeljoin.learning.trainer.coordinator;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.DeliveryPoll;
import labeljoin.core.cluster.Membership.Member;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.PolicySchedule.VersionThreshold;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.ModelSchedule;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.learning.serving.ServingProtocol.Poll;
import labeljoin.learning.serving.ServingProtocol.PollReply;
import labeljoin.learning.serving.ServingProtocol.StagedModel;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/**
 * Takes one candidate at a time from staging to an announced version. Use it on the term's loop.
 *
 * <p>The version commits once two members of each reachable replica group have loaded the model.
 * Only then is {@code effective_from} chosen. If the commit is so slow that scorers could not hear
 * of the version in time, it is written again with a later time; nobody has seen the first, and a
 * controller that lost its term meanwhile cannot write.
 *
 * <p>The announcement follows the rule of {@link DeliveryPoll}. Each poll tells the scorers that
 * the version is committed, so two zones know that they may lack it before any scorer has it.
 *
 * <p>Readers see the manifest once scorers of two zones have stored the version, and that is
 * committed. If the term ends before, or no scorer confirms the version, the controller asks all
 * scorers. It keeps the time if one has the version, and chooses a later one if none has served it.
 */
final class VersionPublisher {
  private static final long MIN_NOTICE_MILLIS = ModelSchedule.FRESHNESS_MILLIS + 100;
  private static final long SLOW_STAGING_MILLIS = 3000;
  private static final long DELIVERY_POLL_MILLIS = 10;
  private static final long RETRY_DELAY_MILLIS = 100;

  /**
   * Above this many selectable versions, publishing slows so that there are at most twice as many.
   */
  private static final int UNTHROTTLED_VERSION_COUNT = 64;

  /**
   * What must hold until a version is committed.
   *
   * @param mayRead whether the model may read the feature with an index
   * @param onCommit runs in the task of the version's first write
   */
  record Conditions(CommandGuard guard, IntPredicate mayRead, Runnable onCommit) {
    /** For the model of the newest version, which would go on serving anyway. */
    static final Conditions NONE = ofFeatures(_ -> false);

    static Conditions ofFeatures(IntPredicate mayRead) {
      return new Conditions(CommandGuard.NONE, mayRead, () -> {});
    }
  }

  private static final class Publication {
    final Candidate candidate;
    final StagedModel staged;
    final long startMillis;
    final Set<String> loadedNodeIds = new HashSet<>();
    final CompletableFuture<PublishedVersion> result = new CompletableFuture<>();
    Conditions conditions = Conditions.NONE;
    boolean chosen;
    boolean committing;
    boolean thresholdRequested;
    @Nullable VersionThreshold threshold;

    /** Whether its commit waits for the time to be known. No scorer has it then. */
    boolean waitsForTime;

    /** Whether its announcement waits for two zones' scorers. No scorer has it then either. */
    boolean waitsForNotice;

    /** Whether silent scorers may have served it. */
    boolean waitsForScorers;

    Publication(Candidate candidate, boolean chosen, StagedModel staged, long startMillis) {
      this.candidate = candidate;
      this.chosen = chosen;
      this.staged = staged;
      this.startMillis = startMillis;
    }
  }

  private final ControllerTerm term;
  private final VersionLedger ledger;
  private final LongSupplier getLostCut;
  private final DeclineThresholds thresholds;
  private final NodeContext context;
  private @Nullable Publication pending;
  private long stagingCount;
  private int suspensionCount;

  /** {@code getLostCut} returns the newest cut at the last {@code declare-data-lost}, or 0. */
  VersionPublisher(
      ControllerTerm term,
      VersionLedger ledger,
      LongSupplier getLostCut,
      DeclineThresholds thresholds) {
    this.getLostCut = getLostCut;
    this.thresholds = thresholds;
    this.term = term;
    this.ledger = ledger;
    context = term.getContext();
  }

  /**
   * Stages {@code candidate} in place of any other, and completes when its version is announced.
   *
   * @param chosen whether an operator waits for it, who is throttled only at twice the count
   */
  CompletableFuture<PublishedVersion> publish(
      Candidate candidate, boolean chosen, Conditions conditions) {
    if (pending != null && pending.candidate.equals(candidate)) {
      if (chosen) {
        pending.chosen = true;
        pending.conditions = conditions;
      }
      return pending.result;
    }
    if (pending != null && pending.committing) {
      throw ServiceException.unavailable("another version is being committed");
    }
    checkConditions(conditions);
    validate(candidate);
    cancelStaging("another candidate replaced it");
    Publication publication =
        new Publication(
            candidate,
            chosen,
            new StagedModel(term.getEpoch(), ++stagingCount, candidate.files()),
            getMonotonicMillis());
    publication.conditions = conditions;
    pending = publication;
    term.publish(ServingProtocol.STAGED_MODEL, publication.staged);
    return publication.result;
  }

  /** Like {@link #publish}. It asks for no other threshold, unless the policy changes. */
  CompletableFuture<PublishedVersion> publishWithThreshold(
      Candidate candidate, VersionThreshold threshold) {
    CompletableFuture<PublishedVersion> result =
        publish(candidate, /* chosen= */ false, Conditions.NONE);
    Objects.requireNonNull(pending).threshold = threshold;
    return result;
  }

  /** Finishes the publication of an earlier term, if there is one. Call it first. */
  void resumePublication() {
    PublishedVersion version = ledger.getInheritedVersion();
    if (version == null) {
      return;
    }
    Manifest manifest = version.manifest();
    Publication publication =
        new Publication(
            new Candidate(
                version.sourceRound(),
                manifest.cut(),
                version.files(),
                manifest.windows(),
                manifest.notes()),
            /* chosen= */ false,
            new StagedModel(term.getEpoch(), ++stagingCount, version.files()),
            getMonotonicMillis());
    publication.committing = true;
    pending = publication;
    term.publish(ServingProtocol.STAGED_MODEL, publication.staged);
    keepOrPostpone(publication, version);
  }

  /** A scorer serves a version only while a peer answers it, and that peer then has it too. */
  private void keepOrPostpone(Publication publication, PublishedVersion version) {
    // Until the version is effective, a scorer that has it may not have polled a peer yet.
    boolean conclusive =
        term.getEventTime() >= version.getEffectiveFrom()
            || getMonotonicMillis() - publication.startMillis >= ModelSchedule.LEAD_MILLIS;
    pollScorers(
        Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).getMembers(Role.SCORER).stream()
            .map(Member::spec)
            .toList(),
        version,
        reply -> reply.schedule() != null,
        poll -> {
          ReplicaGroups groups = term.get(StateKeys.REPLICA_GROUPS);
          boolean isUnserved = groups != null && poll.isUnserved(groups);
          publication.waitsForScorers = !poll.hasHolder() && !isUnserved;
          if (poll.hasHolder()) {
            announce(publication, version);
          } else if (conclusive && isUnserved) {
            commit(
                publication,
                time -> version.withEffectiveFrom(Math.max(time, version.getEffectiveFrom() + 1)),
                ModelSchedule.LEAD_MILLIS);
          } else {
            term.getLoop()
                .scheduleMillis(RETRY_DELAY_MILLIS, () -> keepOrPostpone(publication, version));
          }
        });
  }

  /** Tells {@code scorers} that {@code version} is committed, and asks whether they have it. */
  private void pollScorers(
      List<NodeSpec> scorers,
      PublishedVersion version,
      Predicate<PollReply> hasVersion,
      Consumer<DeliveryPoll> listener) {
    Poll poll =
        new Poll(version.getNumber(), version.getEffectiveFrom() - 1, null, /* committed= */ true);
    term.getLoop()
        .onComplete(
            DeliveryPoll.pollScorers(
                scorers,
                nodeId ->
                    context
                        .getNetwork()
                        .call(
                            nodeId,
                            ServingProtocol.POLL,
                            poll,
                            DeliveryPoll.TIMEOUT_MILLIS,
                            term.getLoop())
                        .thenApply(hasVersion::test)),
            listener,
            _ -> {});
  }

  /** Runs {@code action} once scorers of two zones know that {@code version} is committed. */
  private void notifyScorers(Publication publication, PublishedVersion version, Runnable action) {
    pollScorers(
        DeliveryPoll.sampleLiveScorers(term),
        version,
        _ -> true,
        poll -> {
          publication.waitsForNotice = !poll.isAnsweredInTwoZones();
          if (publication.waitsForNotice) {
            term.getLoop()
                .scheduleMillis(
                    RETRY_DELAY_MILLIS, () -> notifyScorers(publication, version, action));
          } else {
            action.run();
          }
        });
  }

  /** Drops a staged candidate, and completes when no version is being committed. */
  CompletableFuture<?> cancelStaging(String reason) {
    Publication publication = pending;
    if (publication != null && publication.committing) {
      // It cannot be dropped, and must not block the operator while the clock is held.
      publication.chosen = true;
      return publication.result;
    }
    if (publication != null) {
      pending = null;
      publication.result.completeExceptionally(
          TrainingProtocol.createConflict("the candidate was dropped: " + reason));
    }
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Runs {@code task} once no version is being committed, and commits none until its future has
   * completed on the term's loop.
   */
  <T> CompletableFuture<T> suspendCommits(Supplier<CompletableFuture<T>> task) {
    if (pending != null && pending.committing) {
      return pending.result.thenComposeAsync(_ -> suspendCommits(task), term.getLoop());
    }
    suspensionCount++;
    return ServiceException.captureFailure(task).whenComplete((_, _) -> suspensionCount--);
  }

  /** Returns whether an operator's version is staged or being committed. */
  boolean hasChosenVersion() {
    return pending != null && pending.chosen;
  }

  boolean isIdle() {
    return pending == null;
  }

  /** Completes when no version is being committed. */
  CompletableFuture<?> awaitCommit() {
    return pending != null && pending.committing && !pending.waitsForTime && !pending.waitsForNotice
        ? pending.result
        : CompletableFuture.completedFuture(true);
  }

  void confirmStaged(String nodeId, StagedModel model) {
    if (pending != null && pending.staged.equals(model)) {
      pending.loadedNodeIds.add(nodeId);
      commitIfStaged();
    }
  }

  /** Returns the model that is effective now, and those that are published or staged to follow. */
  List<ModelFiles> listCurrentAndLaterModels() {
    return Stream.concat(
            ledger.getSchedule().dropSupersededAt(term.getEventTime()).versions().stream()
                .map(PublishedVersion::files),
            Stream.ofNullable(pending).map(publication -> publication.candidate.files()))
        .toList();
  }

  /** Returns the policy for which {@code publication} still needs a threshold, or null. */
  private @Nullable Policy findUnresolvedPolicy(Publication publication) {
    PolicySchedule.Entry entry = thresholds.getNewestEntry();
    Policy policy = entry.policy();
    boolean resolved =
        publication.threshold != null
            && publication.threshold.policyNumber() == entry.number()
            && !thresholds.isSettingThreshold();
    return policy != null && policy.hasDeclineRate() && !resolved ? policy : null;
  }

  private void requestThreshold(Publication publication) {
    Policy policy = findUnresolvedPolicy(publication);
    if (policy == null || publication.thresholdRequested || thresholds.isSettingThreshold()) {
      return;
    }
    int policyNumber = thresholds.getNewestEntry().number();
    publication.thresholdRequested = true;
    term.getLoop()
        .onComplete(
            thresholds.findThreshold(policy, publication.candidate.files()),
            threshold -> {
              publication.thresholdRequested = false;
              publication.threshold = new VersionThreshold(policyNumber, threshold.score());
              commitIfStaged();
            },
            _ -> publication.thresholdRequested = false);
  }

  void commitIfStaged() {
    Publication publication = pending;
    if (publication == null || publication.committing) {
      return;
    }
    try {
      checkConditions(publication.conditions);
    } catch (ServiceException refusal) {
      pending = null;
      publication.result.completeExceptionally(refusal);
      return;
    }
    requestThreshold(publication);
    if (suspensionCount == 0
        && ledger.knowsUsedNumbers()
        && !isThrottled(publication)
        && findStagingWaitReason(publication) == null) {
      publication.committing = true;
      publication.conditions.onCommit().run();
      commit(
          publication,
          time -> createVersion(publication.candidate, publication.threshold, time),
          ModelSchedule.LEAD_MILLIS);
    }
  }

  private void checkConditions(Conditions conditions) {
    conditions.guard().checkConditions(term);
    TrainingRound.requireNoRetiredFeature(
        Objects.requireNonNull(term.get(StateKeys.SCHEMA)), conditions.mayRead());
  }

  /** Returns what a slow publication waits for, or null. */
  @Nullable WaitReason getWaitReason() {
    if (pending != null && (pending.waitsForNotice || pending.waitsForScorers)) {
      return WaitReason.Code.PUBLISHING_QUORUM_MISSING.createReason();
    }
    return pending == null
            || pending.committing
            || getMonotonicMillis() - pending.startMillis < SLOW_STAGING_MILLIS
        ? null
        : findStagingWaitReason(pending);
  }

  private void validate(Candidate candidate) {
    ledger.requireCapacity();
    PublishedVersion newest = ledger.getSchedule().getNewest();
    if (newest != null && candidate.files().period() < newest.files().period()) {
      throw TrainingProtocol.createConflict(
          "the candidate's files are in period "
              + candidate.files().period()
              + ", before period "
              + newest.files().period()
              + " of the newest version");
    }
  }

  private boolean isThrottled(Publication publication) {
    long now = term.getEventTime();
    ModelSchedule selectable =
        ledger.getSchedule().dropSupersededAt(now - ledger.getScheduleLength());
    return selectable.versions().size() >= (publication.chosen ? 2 : 1) * UNTHROTTLED_VERSION_COUNT
        && !isFromUndoneStep(selectable.versions().getLast())
        && now
            < selectable.versions().getLast().getEffectiveFrom()
                + ledger.getScheduleLength() / UNTHROTTLED_VERSION_COUNT;
  }

  private @Nullable WaitReason findStagingWaitReason(Publication publication) {
    if (!hasUsableTime(publication)) {
      return WaitReason.Code.PUBLISHING_TIME_UNKNOWN.createReason();
    }
    if (findUnresolvedPolicy(publication) != null) {
      return WaitReason.Code.PUBLISHING_THRESHOLD_MISSING.createReason();
    }
    ReplicaGroups groups = term.get(StateKeys.REPLICA_GROUPS);
    Set<String> upNodeIds =
        Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).members().stream()
            .filter(Member::up)
            .map(member -> member.spec().id())
            .collect(Collectors.toSet());
    boolean anyReachable = false;
    for (ReplicaGroups.Group group :
        groups == null ? List.<ReplicaGroups.Group>of() : groups.groups()) {
      if (group.acceptsStreams()
          && group.nodeIds().stream().filter(upNodeIds::contains).count() >= 2) {
        anyReachable = true;
        if (group.nodeIds().stream().filter(publication.loadedNodeIds::contains).count() < 2) {
          return WaitReason.Code.PUBLISHING_MODEL_NOT_LOADED.createReason(group.nodeIds());
        }
      }
    }
    return anyReachable ? null : WaitReason.Code.PUBLISHING_QUORUM_MISSING.createReason();
  }

  /**
   * An operator's version does not wait for a held clock. Payments of the later time are ahead of
   * the cluster clock, so their retries may get that version.
   */
  private boolean hasUsableTime(Publication publication) {
    return publication.chosen ? term.isTimeKnownOrHeld() : term.isTimeKnown();
  }

  private void commit(
      Publication publication, LongFunction<PublishedVersion> versionFactory, long leadMillis) {
    publication.waitsForTime = !hasUsableTime(publication);
    if (publication.waitsForTime) {
      term.getLoop()
          .scheduleMillis(
              RETRY_DELAY_MILLIS, () -> commit(publication, versionFactory, leadMillis));
      return;
    }
    long startMillis = getMonotonicMillis();
    PublishedVersion version =
        versionFactory.apply(
            term.getEventTime() + context.getClusterClock().toEventDuration(leadMillis));
    Runnable announceIfInTime =
        () -> {
          long elapsedMillis = getMonotonicMillis() - startMillis;
          if (leadMillis - elapsedMillis < MIN_NOTICE_MILLIS || !hasUsableTime(publication)) {
            commit(
                publication,
                versionFactory,
                ModelSchedule.LEAD_MILLIS
                    + Math.min(elapsedMillis, ModelSchedule.MAX_EXTRA_LEAD_MILLIS));
            return;
          }
          announce(publication, version);
        };
    term.getLoop()
        .onComplete(
            ledger.write(version),
            _ -> notifyScorers(publication, version, announceIfInTime),
            publication.result::completeExceptionally);
  }

  private void announce(Publication publication, PublishedVersion version) {
    ledger.announce(version);
    exposeWhenDelivered(publication, version, getMonotonicMillis() + MIN_NOTICE_MILLIS);
  }

  /**
   * The deadline is for scorers that cannot be called or cannot store the version. If none is known
   * to have it then, they may have scored later payments without it.
   */
  private void exposeWhenDelivered(
      Publication publication, PublishedVersion version, long deadlineMillis) {
    boolean overdue = getMonotonicMillis() >= deadlineMillis;
    pollScorers(
        DeliveryPoll.sampleLiveScorers(term),
        version,
        reply -> overdue ? reply.schedule() != null : reply.stored(),
        poll -> {
          if (!poll.hasHolder() && overdue) {
            ledger.retractAnnouncement();
            keepOrPostpone(publication, version);
            return;
          }
          if (!poll.isHeldInTwoZones() && !overdue) {
            term.getLoop()
                .scheduleMillis(
                    DELIVERY_POLL_MILLIS,
                    () -> exposeWhenDelivered(publication, version, deadlineMillis));
            return;
          }
          term.getLoop()
              .onComplete(
                  ledger.expose(version),
                  _ -> {
                    pending = null;
                    publication.result.complete(version);
                  },
                  publication.result::completeExceptionally);
        });
  }

  private PublishedVersion createVersion(
      Candidate candidate, @Nullable VersionThreshold threshold, long effectiveFrom) {
    PublishedVersion parent = ledger.getSchedule().getNewest();
    int parentNumber = ledger.getSchedule().getNewestNumber();
    Map<String, String> notes = new TreeMap<>(candidate.notes());
    if (getLostCut.getAsLong() > 0 && candidate.cut() > 0) {
      // The counts include the lost examples, and again those of a payment that is scored again.
      notes.put("data_lost_until_cut", Long.toString(getLostCut.getAsLong()));
    }
    Manifest manifest =
        new Manifest(
            ledger.getNextNumber(),
            parentNumber,
            candidate.cut(),
            parent == null || isFromUndoneStep(parent)
                ? effectiveFrom
                : Math.max(effectiveFrom, parent.getEffectiveFrom() + 1),
            candidate.files().artifactHash(),
            context.getCluster().config().completenessThreshold(),
            candidate.windows(),
            notes,
            threshold);
    return new PublishedVersion(
        manifest,
        candidate.files(),
        candidate.round(),
        parent == null ? candidate.round() : Math.max(candidate.round(), parent.publishedRound()));
  }

  private boolean isFromUndoneStep(PublishedVersion version) {
    return ModelSchedule.isFromUndoneStep(
        version.manifest(), term.getEventTime(), context.getClusterClock());
  }

  private long getMonotonicMillis() {
    return context.getClock().getMonotonicMillis();
  }
}
