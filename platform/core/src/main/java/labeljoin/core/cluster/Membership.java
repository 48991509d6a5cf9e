package labeljoin.core.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;

/**
 * The cluster's nodes, sorted by id. A removed node is not listed.
 *
 * @param newScorerIds those that count in no {@link DeliveryPoll} yet, since two zones' scorers may
 *     not know them
 */
public record Membership(
    List<Member> members, @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> newScorerIds) {
  private static final int LARGE_MEMBER_COUNT = 24;

  public Membership {
    newScorerIds = Objects.requireNonNullElse(newScorerIds, List.of());
  }

  public Membership(List<Member> members) {
    this(members, List.of());
  }

  /**
   * A node as the controller sees it.
   *
   * @param up whether its heartbeats arrive, and it answers the controller's calls. A silent node
   *     is down after about 1.5 s; this is a hint, never a fence
   * @param draining whether it must hand over its work and data, to be removed
   * @param incarnation changes whenever the process restarts
   */
  public record Member(NodeSpec spec, boolean up, boolean draining, long incarnation) {}

  /** Returns whether the controller's cost per node matters more than a fraction of a second. */
  public boolean isLarge() {
    return members.size() >= LARGE_MEMBER_COUNT;
  }

  public List<Member> getMembers(Role role) {
    return members.stream().filter(member -> member.spec().hasRole(role)).toList();
  }

  public Optional<Member> findMember(String nodeId) {
    return members.stream().filter(member -> member.spec().id().equals(nodeId)).findFirst();
  }
}
