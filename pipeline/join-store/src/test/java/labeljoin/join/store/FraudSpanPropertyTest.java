package labeljoin.join.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the spans with rules 4 and 14, applied at each hour. */
class FraudSpanPropertyTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;

  @Property(tries = 1000, seed = "1", shrinking = ShrinkingMode.OFF)
  void aDateCountsFromTheEndOfItsDayOrByTheOldRuleFromItsStart(
      @ForAll long seed, @ForAll boolean countsDatesFromDayEnd) {
    RandomGenerator random = new SplittableRandom(seed);
    List<LabelEvent> events =
        Stream.generate(() -> createEvent(random)).limit(random.nextInt(1, 6)).toList();

    List<FraudSpan> spans =
        FraudSpan.computeSpans(0, events, LabelResolver.INDEX_ORDER, countsDatesFromDayEnd);

    for (long hour = 0; hour < 5 * 24; hour++) {
      long time = hour * HOUR;
      assertThat(
              spans.stream()
                  .filter(span -> span.startTime() <= time && time < span.endTime())
                  .map(FraudSpan::attributionTime))
          .as("hour %d of %s", hour, events)
          .containsExactlyElementsOf(
              findAttribution(events, time, countsDatesFromDayEnd ? DAY : 0).stream()
                  .boxed()
                  .toList());
    }
  }

  private static LabelEvent createEvent(RandomGenerator random) {
    boolean dateOnly = random.nextBoolean();
    return new LabelEvent(
        "p",
        dateOnly ? random.nextInt(3) * DAY : random.nextInt(12) * 6L * HOUR,
        random.nextInt(4) / 3,
        random.nextBoolean() ? LabelValue.FRAUD : LabelValue.values()[random.nextInt(4)],
        random.nextInt(2),
        0,
        /* aliased= */ false,
        /* attributed= */ true,
        null,
        null,
        dateOnly);
  }

  private static OptionalLong findAttribution(List<LabelEvent> events, long time, long dateDelay) {
    for (int sourceIndex : List.of(1, 0)) {
      List<LabelEvent> known =
          events.stream()
              .filter(event -> event.sourceIndex() == sourceIndex)
              .filter(event -> event.labelTime() + (event.dateOnly() ? dateDelay : 0) <= time)
              .toList();
      LabelValue value =
          known.stream()
              .max(
                  Comparator.comparingInt(LabelEvent::revision)
                      .thenComparingLong(LabelEvent::labelTime)
                      .thenComparingInt(event -> event.value().getTieRank()))
              .map(LabelEvent::value)
              .orElse(LabelValue.WITHDRAWN);
      if (value != LabelValue.WITHDRAWN) {
        return known.stream()
            .filter(event -> value == LabelValue.FRAUD && event.value() == LabelValue.FRAUD)
            .mapToLong(event -> event.labelTime() + (event.dateOnly() ? dateDelay : 0))
            .min();
      }
    }
    return OptionalLong.empty();
  }
}
