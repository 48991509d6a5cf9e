package labeljoin.aggregates.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import labeljoin.aggregates.placement.PlacementProtocol.CopyReport;
import labeljoin.aggregates.placement.PlacementProtocol.Report;
import labeljoin.core.cluster.AggregateStatus;
import labeljoin.core.cluster.AggregateStatus.State;

/** The replies to one poll of the scorers. */
record ScorerReports(Map<String, Report> reportsByNodeId) {
  Optional<Placement> findNewerPlacement() {
    return reportsByNodeId.values().stream()
        .map(Report::newerPlacement)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Placement::epoch));
  }

  /**
   * Returns the scorers for which {@code layout} waits: each copy must have applied {@code minCut},
   * and be in sync with the others. One copy of a slot may be on a node of {@code absentIds}.
   */
  Set<String> listUnreadyIds(Layout layout, long minCut, Set<String> absentIds) {
    Set<String> unreadyIds = new TreeSet<>();
    for (Slot slot : layout.slots()) {
      List<String> requiredIds = new ArrayList<>(slot.nodeIds());
      slot.nodeIds().stream().filter(absentIds::contains).limit(1).forEach(requiredIds::remove);
      for (String nodeId : requiredIds) {
        List<String> peerIds = requiredIds.stream().filter(id -> !id.equals(nodeId)).toList();
        if (findCopy(slot, nodeId)
            .filter(copy -> copy.appliedCut() >= minCut)
            .filter(copy -> copy.syncedPeerIds().containsAll(peerIds))
            .isEmpty()) {
          unreadyIds.add(nodeId);
        }
      }
    }
    return unreadyIds;
  }

  /** Returns whether an empty copy leaves a slot that does not serve yet with fewer than two. */
  boolean hasLostNewCopies(Placement placement) {
    for (Slot slot : placement.getNewestLayout().slots()) {
      List<CopyReport> copies =
          slot.nodeIds().stream().flatMap(nodeId -> findCopy(slot, nodeId).stream()).toList();
      long builtCount = copies.stream().filter(copy -> copy.appliedCut() > 0).count();
      if (builtCount < 2
          && builtCount < copies.size()
          && !placement.serving().slots().contains(slot)) {
        return true;
      }
    }
    return false;
  }

  Set<Long> listOutdatedSlotIds() {
    return reportsByNodeId.values().stream()
        .flatMap(report -> report.copies().stream())
        .filter(CopyReport::isOutdated)
        .map(CopyReport::slotId)
        .collect(Collectors.toSet());
  }

  /** Returns the members that could still form a quorum of a serving slot in an earlier epoch. */
  Set<String> listUnfencedIds(Placement placement, Set<String> memberIds) {
    Set<String> unfencedIds = new TreeSet<>();
    for (Slot slot : placement.serving().slots()) {
      List<String> staleIds =
          slot.nodeIds().stream()
              .filter(memberIds::contains)
              .filter(nodeId -> getEpoch(nodeId) < placement.epoch())
              .toList();
      if (staleIds.size() > 1) {
        unfencedIds.addAll(staleIds);
      }
    }
    return unfencedIds;
  }

  AggregateStatus createStatus(Placement placement, long joinedCut) {
    List<AggregateStatus.Copy> copies = new ArrayList<>();
    for (Slot slot :
        placement.listLayouts().stream()
            .flatMap(layout -> layout.slots().stream())
            .distinct()
            .toList()) {
      for (String nodeId : slot.nodeIds()) {
        long appliedCut = findCopy(slot, nodeId).map(CopyReport::appliedCut).orElse(0L);
        copies.add(
            new AggregateStatus.Copy(
                slot.formatName(),
                slot.getKeyShare(),
                nodeId,
                getState(placement, slot, nodeId),
                Math.max(0, joinedCut - appliedCut)));
      }
    }
    long readCount = reportsByNodeId.values().stream().mapToLong(Report::readCount).sum();
    long unansweredCount =
        reportsByNodeId.values().stream().mapToLong(Report::unansweredCount).sum();
    return new AggregateStatus((double) unansweredCount / Math.max(1, readCount), copies);
  }

  private State getState(Placement placement, Slot slot, String nodeId) {
    if (!reportsByNodeId.containsKey(nodeId)) {
      return State.DOWN;
    } else if (!placement.serving().slots().contains(slot)) {
      return State.BUILDING;
    }
    return findCopy(slot, nodeId)
        .filter(copy -> !copy.syncedPeerIds().isEmpty())
        .map(_ -> State.IN_SYNC)
        .orElse(State.CATCHING_UP);
  }

  private long getEpoch(String nodeId) {
    Report report = reportsByNodeId.get(nodeId);
    return report == null ? -1 : report.epoch();
  }

  private Optional<CopyReport> findCopy(Slot slot, String nodeId) {
    return Optional.ofNullable(reportsByNodeId.get(nodeId)).stream()
        .flatMap(report -> report.copies().stream())
        .filter(copy -> copy.slotId() == slot.id())
        .findFirst();
  }
}
