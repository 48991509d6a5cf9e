package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the incremental resolver with {@link NaiveLabels}. */
class LabelResolverPropertyTest {
  private static final int TICK_COUNT = 6;
  private static final long TICK = 8 * HOUR;
  private static final int SOURCE_COUNT = 3;

  @Property(tries = 3000, seed = "1", shrinking = ShrinkingMode.OFF)
  void followsTheRuleInAnyOrderAndFromItsDecisiveEvents(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int idPercent = random.nextInt(4) * 30;
    List<LabelEvent> events = new ArrayList<>();
    for (int count = random.nextInt(random.nextBoolean() ? 10 : 60); count > 0; count--) {
      events.addAll(Collections.nCopies(random.nextInt(1, 3), createEvent(random, idPercent)));
    }
    Collections.shuffle(events, random);
    LabelResolver resolver = new LabelResolver();
    events.forEach(resolver::addEvent);
    LabelResolver restored = new LabelResolver();
    resolver.listSharedEvents().forEach(restored::addEvent);
    resolver.listDecisiveIdEvents().forEach(restored::addEvent);
    for (LabelResolver actual : List.of(resolver, restored)) {
      for (long windowMillis = -TICK; windowMillis < TICK_COUNT * TICK; windowMillis += TICK) {
        assertThat(actual.getOutcome(0, windowMillis, LabelResolver.INDEX_ORDER))
            .as("%s", events)
            .isEqualTo(
                NaiveLabels.computeOutcome(events, 0, windowMillis, LabelResolver.INDEX_ORDER));
        assertThat(actual.hasDeclinedLabel(0, windowMillis))
            .as("%s", events)
            .isEqualTo(NaiveLabels.hasDeclinedLabel(events, 0, windowMillis));
      }
      for (int source = 0; source < SOURCE_COUNT; source++) {
        assertThat(actual.getFraudAttribution(source))
            .isEqualTo(NaiveLabels.findFraudAttribution(events, source));
      }
    }
  }

  private static LabelEvent createEvent(RandomGenerator random, int idPercent) {
    return new LabelEvent(
        "id",
        random.nextInt(TICK_COUNT) * TICK,
        random.nextInt(3),
        LabelValue.values()[random.nextInt(LabelValue.values().length)],
        random.nextInt(SOURCE_COUNT),
        0,
        false,
        true,
        random.nextInt(100) < idPercent ? "dispute-" + random.nextInt(8) : null,
        null,
        random.nextInt(4) == 0);
  }
}
