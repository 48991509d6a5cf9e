package labeljoin.core.cluster;

import java.util.List;
import java.util.Locale;
import labeljoin.core.config.Role;

/**
 * The copies of the aggregates, as the controller last polled them.
 *
 * @param missingShare of the last 30 to 60 s of reads, those that two copies did not answer
 */
public record AggregateStatus(double missingShare, List<Copy> copies) {
  /** Absent on a cluster that has never had an aggregate. */
  public static final StateKey<AggregateStatus> STATE_KEY =
      new StateKey<>(
          "aggregate-status", AggregateStatus.class, false, List.of(Role.SCORER), List.of());

  /** The state of a {@link Copy}. */
  public enum State {
    IN_SYNC,
    CATCHING_UP,
    /** It belongs to the layout to which the slots move. */
    BUILDING,
    DOWN;

    public String getPublicName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One scorer's copy of a slot.
   *
   * @param keyShare the slot's share of the keys
   * @param lagCutCount the joined cuts that the copy has not reported as applied
   */
  public record Copy(String slot, double keyShare, String nodeId, State state, long lagCutCount) {}
}
