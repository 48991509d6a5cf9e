package labeljoin.aggregates.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.cluster.Membership.Member;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.record.Aggregate;
import org.junit.jupiter.api.Test;

/** A node id starts with its zone, and ends with "-" if it is draining. */
class LayoutPlannerTest {
  private static final List<Declaration> DECLARATIONS =
      List.of(
          new Declaration(
              0,
              new Aggregate(
                  Aggregate.MERCHANT_ID,
                  Aggregate.Function.COUNT,
                  Aggregate.NO_INPUT,
                  "1s",
                  1000)));
  private static final Layout EMPTY =
      new Layout(List.of(), List.of(List.of(), List.of(), List.of()), List.of());

  private final Layout initial = planLayout(EMPTY, -1, "a1 a2 b1 b2 c1 c2", Set.of());

  @Test
  void eachZoneDividesTheKeysEvenly() {
    Layout layout = planLayout(initial, 0, "a1 a2 a3 b1 b2 c1", Set.of());

    assertThat(formatSlots(layout))
        .containsExactly("1-0 a1 b1 c1", "1-1 a2 b1 c1", "1-2 a2 b2 c1", "1-3 a3 b2 c1");
    assertThat(layout.listSlots("a2").stream().mapToDouble(Slot::getKeyShare).sum())
        .isBetween(0.333, 0.334);
  }

  @Test
  void aSuccessorChangesOnlyTheSlotsOfTheScorerThatItReplaces() {
    assertThat(formatSlots(planLayout(initial, 0, "a1- a2 a3 b1 b2 c1 c2", Set.of())))
        .containsExactly("1-0 a3 b1 c1", "0-1 a2 b2 c2");
  }

  @Test
  void anAbsentScorerChangesOnlyItsOwnSlots() {
    assertThat(formatSlots(planLayout(initial, 0, "a1 a2 b1 b2 c1 c2", Set.of("b2"))))
        .containsExactly("0-0 a1 b1 c1", "1-1 a2 b1 c2");
  }

  @Test
  void aZoneWithoutAnAlternativeKeepsItsScorers() {
    assertThat(planLayout(initial, 0, "a1- a2- b1 b2", Set.of("b1", "b2", "c1", "c2")))
        .isEqualTo(initial);
  }

  private static Layout planLayout(Layout serving, long epoch, String ids, Set<String> absentIds) {
    List<Member> scorers =
        Stream.of(ids.split(" "))
            .map(
                id ->
                    new Member(
                        new NodeSpec(
                            id.substring(0, 2),
                            id.substring(0, 1),
                            List.of(Role.SCORER),
                            "host",
                            1),
                        true,
                        id.endsWith("-"),
                        0))
            .toList();
    return LayoutPlanner.planLayout(
        new Placement(epoch, serving, 0, null, false),
        List.of("a", "b", "c"),
        DECLARATIONS,
        scorers,
        absentIds,
        Set.of());
  }

  private static List<String> formatSlots(Layout layout) {
    return layout.slots().stream()
        .map(slot -> slot.formatName() + " " + String.join(" ", slot.nodeIds()))
        .toList();
  }
}
