package labeljoin.join.store;

import static labeljoin.core.record.LabelValue.FRAUD;
import static labeljoin.core.record.LabelValue.LEGIT;
import static labeljoin.core.record.LabelValue.WITHDRAWN;
import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.join.Example;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** One payment with several labels of one source. */
class LabelIdTest {
  private final StoreFixture fixture = new StoreFixture();

  @Test
  void aWonDisputeLeavesTheLabelOfAnOpenOne() {
    addPayment(fixture);
    fixture.applyCut(List.of(createEvent("a", 3 * DAY, FRAUD), createEvent("b", 9 * DAY, FRAUD)));
    assertThat(listLabels()).containsExactly(0, 0, 1, 1, 1);
    fixture.applyCut(List.of(createEvent("a", 20 * DAY, WITHDRAWN)));
    assertThat(listLabels()).containsExactly(0, 0, 0, 1, 1);
    fixture.applyCut(List.of(createEvent(null, 21 * DAY, WITHDRAWN)));
    assertThat(listLabels()).containsOnly(0);
  }

  @Test
  void anIdEndsADisputeThatWasOpenedWithoutOne() {
    addPayment(fixture);
    fixture.applyCut(List.of(createEvent(null, 3 * DAY, FRAUD), createEvent("a", 9 * DAY, LEGIT)));
    assertThat(listLabels()).containsOnly(0);
  }

  @Test
  void theReadsOfAnEventGrowFarSlowerThanTheNumberOfIds() {
    assertThat(measureLastReversal(16_000)).isLessThan(8 * measureLastReversal(1000));
  }

  /** Returns the bytes that it reads. Each reversal removes the label that decides the outcome. */
  private static long measureLastReversal(int idCount) {
    StoreFixture stores = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 32);
    addPayment(stores);
    stores.applyCut(
        IntStream.range(0, idCount).mapToObj(id -> createEvent("d" + id, id, FRAUD)).toList());
    stores.applyCut(
        IntStream.range(0, idCount - 1).mapToObj(id -> createEvent("d" + id, DAY, LEGIT)).toList());
    stores.stores.getFirst().writeCheckpoint();
    stores.finishMaintenance(0);
    stores.reopenStore(0);
    assertThat(stores.readExamples(0).getFirst().outcome().label()).isOne();

    long startBytes = stores.getReadByteCount();
    stores.applyCut(List.of(createEvent("d" + (idCount - 1), DAY, LEGIT)));
    long readBytes = stores.getReadByteCount() - startBytes;
    assertThat(stores.readExamples(0).getFirst().outcome().label()).isZero();
    return readBytes;
  }

  @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
  void anOverflowedPaymentFollowsTheRuleAfterEachCut(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StoreFixture stores = new StoreFixture();
    addPayment(stores);
    int idCount = 2 << random.nextInt(6);
    List<LabelEvent> events = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      String labelId = random.nextInt(8) == 0 ? null : "d" + random.nextInt(idCount);
      // Revisions rise slowly, so that an event without an id overrides only some of the ids.
      LabelEvent event =
          new LabelEvent(
              "pay",
              ORIGIN + (HOUR << random.nextInt(12)) / 2,
              step / 20 + random.nextInt(3),
              LabelValue.values()[random.nextInt(LabelValue.values().length)],
              random.nextInt(8) == 0 ? 0 : 1,
              0,
              false,
              true,
              labelId,
              null,
              random.nextInt(4) == 0);
      events.add(event);
      stores.applyCut(List.of(event));
      if (random.nextInt(20) == 0) {
        stores.finishMaintenance(0);
        stores.reopenStore(0);
      }
      assertThat(stores.lookUp("pay", stores.cut).examples())
          .extracting(Example::outcome)
          .containsExactlyElementsOf(
              stores.config.windows().stream()
                  .map(
                      window ->
                          NaiveLabels.computeOutcome(
                              events, ORIGIN, window.lengthMillis(), LabelResolver.INDEX_ORDER))
                  .toList());
    }
  }

  private static void addPayment(StoreFixture stores) {
    stores.setTime(ORIGIN + 100 * DAY);
    stores.applyCut(List.of(stores.createRecord("pay", ORIGIN, 0, 1)));
  }

  private List<Integer> listLabels() {
    return fixture.lookUp("pay", fixture.cut).examples().stream()
        .map(Example::outcome)
        .map(Outcome::label)
        .toList();
  }

  private static LabelEvent createEvent(String labelId, long delayMillis, LabelValue value) {
    return new LabelEvent(
        "pay", ORIGIN + delayMillis, 0, value, 2, 0, false, true, labelId, null, false);
  }
}
