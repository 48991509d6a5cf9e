package labeljoin.join.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import labeljoin.core.cluster.Membership;
import org.jspecify.annotations.Nullable;

/** The members by id, rebuilt when the membership changes. Not thread-safe. */
public final class MemberIndex {
  private final Supplier<Membership> source;
  private final Map<String, Membership.Member> membersById = new HashMap<>();
  private @Nullable Membership indexed;

  public MemberIndex(Supplier<Membership> source) {
    this.source = source;
  }

  @SuppressWarnings("ReferenceEquality") // A comparison by value would cost as much as the rebuild.
  public Membership.@Nullable Member findMember(String nodeId) {
    Membership membership = source.get();
    if (membership != indexed) {
      indexed = membership;
      membersById.clear();
      membership.members().forEach(member -> membersById.put(member.spec().id(), member));
    }
    return membersById.get(nodeId);
  }

  public boolean isUp(String nodeId) {
    Membership.Member member = findMember(nodeId);
    return member != null && member.up();
  }

  /** Returns the empty string for a removed node. */
  public String getZone(String nodeId) {
    Membership.Member member = findMember(nodeId);
    return member == null ? "" : member.spec().zone();
  }
}
