package labeljoin.aggregates.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import labeljoin.aggregates.placement.PlacementProtocol.Report;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.cluster.AggregateStatus;
import labeljoin.core.cluster.ControllerModule;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership.Member;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Role;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the aggregates to a new layout when the scorers or the declarations change, or payments are
 * declared lost. Each step commits an epoch, and the old layout serves until the last:
 *
 * <ol>
 *   <li>The new copies are built from the join.
 *   <li>Once they are in sync, requests are written to both layouts. When two copies of each old
 *       slot know that epoch, no further request gets values from the old layout alone. Those that
 *       did are durable a lease later, so a flush from then has them.
 *   <li>Once the new copies have applied that flush, they serve. A scorer that still reads the old
 *       layout also writes to two of the new copies, and so learns of any request that it lacks.
 * </ol>
 *
 * <p>Before the last step, a move can be dropped for another. It returns to the first step if new
 * copies are emptied, since requests would lack values until those are built again. Scoring waits
 * for no step.
 */
public final class SlotMover {
  public static final String KEY = "aggregates.placement";

  /** Whether a serving slot was built before the last {@code declare-data-lost}. */
  public static final StateKey<Boolean> COUNTS_LOST_PAYMENTS =
      new StateKey<>("aggregates-count-lost-payments", Boolean.class, false)
          .withReceiverRoles(Role.COORDINATOR);

  private static final String LOST_EPOCH_KEY = KEY + "-lost-epoch";
  private static final Envelope LOST_EPOCH_ENVELOPE = new Envelope("LJSX", 1);
  private static final Logger LOG = LoggerFactory.getLogger(SlotMover.class);
  private static final Envelope ENVELOPE = new Envelope("LJSL", 1);
  private static final long POLL_PERIOD_MILLIS = 500;
  private static final long POLL_TIMEOUT_MILLIS = 1000;
  private static final long UNKNOWN_CUT = Long.MAX_VALUE;

  private final ControllerTerm term;
  private final NodeContext context;
  private final EventLoop loop;
  private final Cuts cuts;
  private final Map<String, Long> downSinceMillisByNodeId = new HashMap<>();
  private Placement placement;
  private boolean isPolling;

  /** The slots up to this epoch may count payments that the join has lost; -1 without a loss. */
  private long lostEpoch;

  /** These three describe the current epoch. */
  private Set<String> awaitedIds = Set.of();

  private boolean isFenced;
  private long fenceCut = UNKNOWN_CUT;

  private SlotMover(ControllerTerm term, Cuts cuts, Placement placement, long lostEpoch) {
    this.lostEpoch = lostEpoch;
    this.term = term;
    this.cuts = cuts;
    this.placement = placement;
    context = term.getContext();
    loop = term.getLoop();
  }

  /** Returns the module of the controller that runs a mover for one term. */
  public static ControllerModule createModule(Cuts cuts) {
    return new ControllerModule() {
      private @Nullable SlotMover mover;

      @Override
      public CompletableFuture<?> start(ControllerTerm term) {
        return term.read(KEY)
            .thenAccept(
                values -> {
                  mover = decodeMover(term, cuts, values);
                  mover.startServing();
                });
      }

      @Override
      public CompletableFuture<?> acceptDataLoss() {
        return Objects.requireNonNull(mover).replaceAllSlots();
      }
    };
  }

  private static SlotMover decodeMover(ControllerTerm term, Cuts cuts, Map<String, byte[]> values) {
    byte[] placement = values.get(KEY);
    byte[] lostEpoch = values.get(LOST_EPOCH_KEY);
    return new SlotMover(
        term,
        cuts,
        placement == null
            ? Placement.createInitial(term.getContext().getCluster())
            : ENVELOPE.decode(placement, Placement.class),
        lostEpoch == null ? -1 : LOST_EPOCH_ENVELOPE.decode(lostEpoch, Long.class));
  }

  /** No cut tells the copies which payments are lost, so they are built from the join again. */
  private CompletableFuture<?> replaceAllSlots() {
    lostEpoch = placement.epoch();
    publishLossState();
    return term.write(Map.of(LOST_EPOCH_KEY, LOST_EPOCH_ENVELOPE.encode(lostEpoch)), Set.of());
  }

  private void publishLossState() {
    term.publish(
        COUNTS_LOST_PAYMENTS,
        placement.serving().slots().stream().anyMatch(slot -> slot.getEpoch() <= lostEpoch));
  }

  private Set<Long> listOutdatedSlotIds(ScorerReports reports) {
    Set<Long> slotIds = new HashSet<>();
    // Until then, a replacement would be outdated as well.
    if (term.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
      slotIds.addAll(reports.listOutdatedSlotIds());
    }
    placement.listLayouts().stream()
        .flatMap(layout -> layout.slots().stream())
        .filter(slot -> slot.getEpoch() <= lostEpoch)
        .forEach(slot -> slotIds.add(slot.id()));
    return slotIds;
  }

  private void startServing() {
    publishLossState();
    if (placement.epoch() > 0) {
      term.publish(Placement.STATE_KEY, placement);
    }
    term.serve(
        PlacementProtocol.READ_PLACEMENT,
        (_, _) -> term.confirmLeadership().thenApply(_ -> placement));
    term.subscribe(StateKeys.MEMBERSHIP, _ -> reportHealth());
    term.subscribe(
        StateKeys.SCHEMA,
        schema -> {
          if (!isPolling && (placement.epoch() > 0 || !schema.listAggregates().isEmpty())) {
            isPolling = true;
            pollScorers();
          }
        });
  }

  private void pollScorers() {
    Map<String, Report> reports = new HashMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    var poll = new PlacementProtocol.Poll(placement.epoch());
    for (Member scorer : listScorers()) {
      String nodeId = scorer.spec().id();
      if (scorer.up()) {
        calls.add(
            context
                .getNetwork()
                .call(nodeId, PlacementProtocol.POLL, poll, POLL_TIMEOUT_MILLIS, loop)
                .thenAccept(report -> reports.put(nodeId, report)));
      }
    }
    loop.onComplete(
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).handle((_, _) -> true),
        _ -> handleReports(new ScorerReports(reports)),
        _ -> {});
  }

  private void handleReports(ScorerReports reports) {
    JoinProgress progress = term.get(StateKeys.JOIN_PROGRESS);
    term.publish(
        AggregateStatus.STATE_KEY,
        reports.createStatus(placement, progress == null ? 0 : progress.joinedCut()));
    Placement planned = reports.findNewerPlacement().orElseGet(() -> planStep(reports));
    if (planned.epoch() == placement.epoch()) {
      reportHealth();
      loop.scheduleMillis(POLL_PERIOD_MILLIS, this::pollScorers);
    } else {
      loop.onComplete(
          term.write(Map.of(KEY, ENVELOPE.encode(planned)), Set.of()),
          _ -> startEpoch(planned),
          _ -> {});
    }
  }

  private void startEpoch(Placement committed) {
    LOG.info(
        "aggregates, epoch {}: {}",
        committed.epoch(),
        committed.next() == null
            ? "serving " + committed.serving().slots().size() + " slots"
            : committed.writesNext() ? "writing to both layouts" : "building new copies");
    placement = committed;
    isFenced = false;
    fenceCut = UNKNOWN_CUT;
    term.publish(Placement.STATE_KEY, placement);
    publishLossState();
    reportHealth();
    loop.scheduleMillis(POLL_PERIOD_MILLIS, this::pollScorers);
  }

  /** Returns the placement of the next epoch, or the current one. */
  private Placement planStep(ScorerReports reports) {
    Set<String> absentIds = updateAbsentIds();
    Layout serving = placement.serving();
    Layout target =
        LayoutPlanner.planLayout(
            placement,
            LayoutPlanner.listZones(context.getCluster()),
            Declaration.listDeclarations(Objects.requireNonNull(term.get(StateKeys.SCHEMA))),
            listScorers(),
            absentIds,
            listOutdatedSlotIds(reports));
    long epoch = placement.epoch() + 1;
    if (!target.equals(placement.getNewestLayout())) {
      awaitedIds = reports.listUnreadyIds(target, 0, absentIds);
      return new Placement(
          epoch, serving, placement.minCut(), target.equals(serving) ? null : target, false);
    } else if (placement.next() == null) {
      return placement;
    } else if (!placement.writesNext()) {
      awaitedIds = reports.listUnreadyIds(target, 0, absentIds);
      return awaitedIds.isEmpty()
          ? new Placement(epoch, serving, placement.minCut(), target, true)
          : placement;
    } else if (reports.hasLostNewCopies(placement)) {
      return new Placement(epoch, serving, placement.minCut(), target, false);
    } else if (!isFenced) {
      awaitedIds = reports.listUnfencedIds(placement, listScorerIds());
      isFenced = awaitedIds.isEmpty();
      if (isFenced) {
        long fencedEpoch = placement.epoch();
        loop.scheduleMillis(PlacementProtocol.LEASE_WAIT_MILLIS, () -> findFenceCut(fencedEpoch));
      }
      return placement;
    }
    awaitedIds = reports.listUnreadyIds(target, fenceCut, absentIds);
    return awaitedIds.isEmpty() && fenceCut != UNKNOWN_CUT
        ? new Placement(epoch, target, fenceCut, null, false)
        : placement;
  }

  private void findFenceCut(long epoch) {
    if (epoch == placement.epoch()) {
      loop.onComplete(
          cuts.flush(PlacementProtocol.FLUSH_TIMEOUT_MILLIS),
          cut -> fenceCut = epoch == placement.epoch() ? cut.number() : fenceCut,
          _ -> loop.scheduleMillis(POLL_PERIOD_MILLIS, () -> findFenceCut(epoch)));
    }
  }

  /**
   * Returns the scorers that are removed, or have been down for as long as the join waits for a
   * node. One that is down and has no slot gets none, so a new term does not undo a substitution.
   */
  private Set<String> updateAbsentIds() {
    long nowMillis = context.getClock().getMonotonicMillis();
    Layout newest = placement.getNewestLayout();
    Set<String> absentIds = new HashSet<>();
    newest.scorersByZone().forEach(absentIds::addAll);
    absentIds.removeAll(listScorerIds());
    downSinceMillisByNodeId.keySet().retainAll(listScorerIds());
    for (Member scorer : listScorers()) {
      String nodeId = scorer.spec().id();
      if (scorer.up()) {
        downSinceMillisByNodeId.remove(nodeId);
        continue;
      }
      long downMillis = nowMillis - downSinceMillisByNodeId.computeIfAbsent(nodeId, _ -> nowMillis);
      if (downMillis >= context.getLimits().join().replacementMillis()
          || newest.listSlots(nodeId).isEmpty()) {
        absentIds.add(nodeId);
      }
    }
    return absentIds;
  }

  /** A scorer that is down may be removed, since a move that it blocks can then go on. */
  private void reportHealth() {
    List<String> requiredIds =
        listScorers().stream()
            .filter(scorer -> scorer.draining() && scorer.up())
            .map(scorer -> scorer.spec().id())
            .filter(
                nodeId ->
                    placement.listLayouts().stream()
                        .anyMatch(layout -> !layout.listSlots(nodeId).isEmpty()))
            .toList();
    List<WaitReason> reasons =
        placement.next() == null
            ? List.of()
            : List.of(WaitReason.Code.AGGREGATES_MOVING.createReason(awaitedIds));
    term.reportHealth("aggregates", new Health(0, reasons, requiredIds));
  }

  private List<Member> listScorers() {
    return Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).getMembers(Role.SCORER);
  }

  private Set<String> listScorerIds() {
    return listScorers().stream().map(scorer -> scorer.spec().id()).collect(Collectors.toSet());
  }
}
