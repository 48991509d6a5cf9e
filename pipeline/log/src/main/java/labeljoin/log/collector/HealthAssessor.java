package labeljoin.log.collector;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.log.collector.Replies.HolderReport;
import labeljoin.log.protocol.LogProtocol;

/** Sums up what the groups lack, from one round's replies. */
public final class HealthAssessor {
  private static final int MAX_WAIT_REASONS = 8;

  private final Replies replies;
  private final ScorerStatus status;
  private final List<WaitReason> waitReasons = new ArrayList<>();
  private final TreeSet<String> requiredNodeIds = new TreeSet<>();
  private long underReplicatedCount;

  public HealthAssessor(Replies replies, ScorerStatus status) {
    this.replies = replies;
    this.status = status;
  }

  public Health getHealth() {
    return new Health(
        underReplicatedCount,
        waitReasons.stream().limit(MAX_WAIT_REASONS).toList(),
        List.copyOf(requiredNodeIds));
  }

  public void addGroup(Group group, GroupProgress progress) {
    if (group.state().needsBarrier()) {
      assessMembers(group);
    }
    boolean hasCopiesWithoutDraining = assessStreams(group, progress);
    if (group.state().needsBarrier() || !hasCopiesWithoutDraining) {
      group.getHolderIds().stream().filter(this::isDraining).forEach(requiredNodeIds::add);
    }
  }

  private void assessMembers(Group group) {
    List<String> upToDateIds =
        replies.listUpToDateReports(group).stream().map(HolderReport::getNodeId).toList();
    List<String> absentIds =
        group.nodeIds().stream().filter(nodeId -> !upToDateIds.contains(nodeId)).toList();
    underReplicatedCount +=
        absentIds.size()
            + upToDateIds.stream()
                .map(replies::findReply)
                .filter(reply -> reply != null && !reply.writable())
                .count();
    if (upToDateIds.size() < Replies.QUORUM_SIZE) {
      waitReasons.addFirst(createQuorumReason(group, absentIds));
      return;
    }
    List<String> lostIds = group.nodeIds().stream().filter(status::isLost).toList();
    if (group.acceptsStreams() && !lostIds.isEmpty()) {
      waitReasons.add(
          WaitReason.Code.LOG_REPLACEMENT_MISSING.createReason(group.id(), describeNodes(lostIds)));
    }
  }

  private WaitReason createQuorumReason(Group group, List<String> absentIds) {
    List<String> unverifiedIds =
        replies.listMemberReports(group).stream()
            .filter(holder -> holder.report().unverified())
            .map(HolderReport::getNodeId)
            .toList();
    return unverifiedIds.isEmpty()
        ? WaitReason.Code.LOG_QUORUM_MISSING.createReason(group.id(), describeNodes(absentIds))
        : WaitReason.Code.LOG_DISK_UNVERIFIED.createReason(
            String.join(" ", unverifiedIds), group.id(), describeNodes(absentIds));
  }

  /** Returns whether every retained stream has all its copies on nodes that are not draining. */
  private boolean assessStreams(Group group, GroupProgress progress) {
    List<HolderReport> reports = replies.listHolderReports(group);
    boolean hasCopiesWithoutDraining = true;
    int unreachableCount = 0;
    for (String streamId : progress.listRetainedStreams()) {
      List<HolderReport> holders =
          reports.stream().filter(holder -> holder.holdsCoveredPrefix(streamId)).toList();
      underReplicatedCount += countZones(holders.stream()) < group.nodeIds().size() ? 1 : 0;
      unreachableCount += holders.isEmpty() ? 1 : 0;
      hasCopiesWithoutDraining &=
          countZones(holders.stream().filter(holder -> !holder.node().draining()))
              >= group.nodeIds().size();
    }
    if (unreachableCount > 0) {
      waitReasons.addFirst(
          WaitReason.Code.LOG_STREAMS_INCOMPLETE.createReason(
              unreachableCount, group.id(), String.join(", ", group.getHolderIds())));
    }
    return hasCopiesWithoutDraining;
  }

  private static long countZones(Stream<HolderReport> holders) {
    return holders.map(HolderReport::getZone).distinct().count();
  }

  private boolean isDraining(String nodeId) {
    Membership.Member scorer = replies.findScorer(nodeId);
    return scorer != null && scorer.draining();
  }

  private String describeNodes(List<String> nodeIds) {
    return nodeIds.stream()
        .map(nodeId -> nodeId + " " + describeNode(nodeId))
        .collect(Collectors.joining(", "));
  }

  private String describeNode(String nodeId) {
    LogProtocol.PollReply reply = replies.findReply(nodeId);
    if (replies.findScorer(nodeId) == null) {
      return "was removed";
    }
    if (reply == null) {
      return "is unreachable";
    }
    if (!reply.writable()) {
      return "cannot write to its disk";
    }
    return isDraining(nodeId) ? "is draining" : "is catching up or suspect";
  }
}
