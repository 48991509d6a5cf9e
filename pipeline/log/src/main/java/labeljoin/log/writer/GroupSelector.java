package labeljoin.log.writer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.log.ReplicaGroups.State;
import labeljoin.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the group for a writer's new streams.
 *
 * <p>A scorer that is in no open group (it is new, draining, or was replaced while it was down), or
 * whose groups have no quorum, writes to another group as a non-member writer. It watches only a
 * few such groups at a time, and moves on to the next ones while none has a quorum. This needs no
 * controller: barriers already cover every stream of a group, whoever writes it.
 *
 * <p>If no group has space for predictions, the other kinds of data go to one that accepts them.
 */
final class GroupSelector {
  private static final int MAX_NON_MEMBER_GROUPS = 2;

  /** Peers count as down until their first reply, so a starting scorer waits this long for them. */
  private static final long FALLBACK_DELAY_MILLIS = 300;

  private static final long ROTATION_MILLIS = 1000;

  private final String selfId;
  private final Clock clock;
  private final ReplicaView replica;
  private final long firstFallbackMillis;
  private @Nullable Group selected;

  /** The group for the other kinds, which is {@link #selected} unless that is null. */
  private @Nullable Group reserveGroup;

  private long nextRotationMillis;
  private long firstNonMemberIndex;

  GroupSelector(String selfId, Clock clock, ReplicaView replica) {
    this.selfId = selfId;
    this.clock = clock;
    this.replica = replica;
    firstFallbackMillis = clock.getMonotonicMillis() + FALLBACK_DELAY_MILLIS;
    nextRotationMillis = firstFallbackMillis + ROTATION_MILLIS;
    firstNonMemberIndex = selfId.hashCode();
  }

  /** Returns the best group, or null if none has a quorum that accepts appends of {@code use}. */
  @Nullable Group getSelected(Use use) {
    if (selected != null || use == Use.PREDICTIONS) {
      return selected;
    }
    return reserveGroup != null && hasQuorum(reserveGroup, use) ? reserveGroup : null;
  }

  /** Keeps the selected group unless another is strictly better. */
  void updateSelection() {
    long nowMillis = clock.getMonotonicMillis();
    if (selected != null) {
      nextRotationMillis = nowMillis + ROTATION_MILLIS;
    } else if (nowMillis >= nextRotationMillis) {
      nextRotationMillis = nowMillis + ROTATION_MILLIS;
      firstNonMemberIndex += MAX_NON_MEMBER_GROUPS;
    }
    List<Group> candidates = listCandidates(nowMillis);
    replica.setCandidateGroups(candidates);
    selected = chooseGroup(candidates, Use.PREDICTIONS, selected);
    reserveGroup =
        selected != null ? selected : chooseGroup(candidates, Use.WATERMARKS, reserveGroup);
  }

  private @Nullable Group chooseGroup(List<Group> candidates, Use use, @Nullable Group previous) {
    long previousId = previous == null ? -1 : previous.id();
    return candidates.stream()
        .filter(group -> hasQuorum(group, use))
        .max(
            Comparator.comparing(Group::acceptsStreams)
                .thenComparing(group -> hasQuorum(group, Use.LABELS))
                .thenComparing(this::isMember)
                .thenComparingLong(group -> countAcceptingMembers(group, use))
                .thenComparing(group -> group.id() == previousId))
        .orElse(null);
  }

  private List<Group> listCandidates(long nowMillis) {
    List<Group> candidates = new ArrayList<>();
    List<Group> nonMemberGroups = new ArrayList<>();
    for (Group group : replica.getGroups().groups()) {
      if (isMember(group) && (group.acceptsStreams() || group.state() == State.CLOSING)) {
        candidates.add(group);
      } else if (group.acceptsStreams()) {
        nonMemberGroups.add(group);
      }
    }
    if (candidates.stream().noneMatch(Group::acceptsStreams)
        || (nowMillis >= firstFallbackMillis
            && candidates.stream()
                .noneMatch(group -> group.acceptsStreams() && hasQuorum(group, Use.PREDICTIONS)))) {
      for (int index = 0;
          index < Math.min(MAX_NON_MEMBER_GROUPS, nonMemberGroups.size());
          index++) {
        candidates.add(
            nonMemberGroups.get(
                Math.floorMod(firstNonMemberIndex + index, nonMemberGroups.size())));
      }
      // The rotation looks for space for predictions, and must not move the other kinds' streams.
      if (selected == null
          && reserveGroup != null
          && nonMemberGroups.contains(reserveGroup)
          && !candidates.contains(reserveGroup)) {
        candidates.add(reserveGroup);
      }
    }
    return candidates;
  }

  private boolean isMember(Group group) {
    return group.nodeIds().contains(selfId);
  }

  private boolean hasQuorum(Group group, Use use) {
    return countAcceptingMembers(group, use) >= OutgoingStream.QUORUM_SIZE;
  }

  private long countAcceptingMembers(Group group, Use use) {
    return group.nodeIds().stream().filter(nodeId -> replica.isAccepting(nodeId, use)).count();
  }
}
