package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.Schema;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the fraud counts of small and large keys with a list of spans. */
class FraudIndexPropertyTest {
  private static final long[] WINDOWS_MILLIS = {1000, 3000};
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: []
              aggregates:
                - {name: frauds_1, key: merchant_id, function: fraud_count, window: 1s}
                - {name: frauds_3, key: merchant_id, function: fraud_count, window: 3s}
              label_sources: [{name: issuer}]
              """)
          .initialSchema();

  private record Span(SeriesKey key, long idHash, long eventTime, long startTime, long endTime) {}

  @Property(seed = "1", tries = 10)
  void countsAsAListOfSpansDoes(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    IndexFixture fixture =
        new IndexFixture(SCHEMA, new SeriesIndex.Shape(8, 4, 3), 20, random.nextInt(1 << 20));
    List<SeriesKey> keys = random.longs(8).mapToObj(hash -> new SeriesKey(hash, ~hash)).toList();
    List<Span> spans = new ArrayList<>();
    long minEventTime = -1000;
    for (long now = 0; now < 6000; now += 1 + random.nextInt(10)) {
      SeriesKey key = keys.get(Math.min(7, Integer.numberOfTrailingZeros(random.nextInt())));
      long startTime = now - random.nextInt(200);
      spans.add(
          new Span(
              key, random.nextLong(), startTime - random.nextInt(500), startTime, Long.MAX_VALUE));
      fixture.index.applyChange(createRows(fixture, spans.getLast(), now + 1));
      int index = spans.size() - 1 - random.nextInt(Math.min(spans.size(), 100));
      Span span = spans.get(index);
      if (random.nextInt(5) == 0) {
        spans.set(index, new Span(span.key, span.idHash, span.eventTime, span.startTime, now));
        fixture.index.applyChange(createRows(fixture, spans.get(index), now + 2));
        now++;
      }
      // A retry of a fraud does not count its own label.
      long idHash = random.nextBoolean() ? span.idHash : random.nextLong();
      long time = random.nextBoolean() ? span.eventTime + random.nextInt(200) : now;
      Rows request = fixture.series.createRows();
      request.addRow(time, idHash, 0, 0, false);

      double[] values = fixture.answerRequest(new KeyRows(0, span.key, request));

      for (int window = 0; window < WINDOWS_MILLIS.length; window++) {
        int expectedCount = 0;
        for (Span other : spans) {
          boolean isOwn =
              other.idHash == idHash
                  && Math.abs(other.eventTime - time) <= IndexFixture.DEDUPE_WINDOW_MILLIS;
          boolean isInWindow =
              other.startTime > time - WINDOWS_MILLIS[window] && other.startTime <= time;
          if (other.key.equals(span.key)
              && !isOwn
              && isInWindow
              && time < other.endTime
              && other.eventTime >= minEventTime) {
            expectedCount++;
          }
        }
        assertThat(values[window]).isEqualTo(expectedCount);
      }
      if (random.nextInt(100) == 0) {
        fixture.reopenIndex(random.nextInt(1 << 20));
        minEventTime = Math.max(minEventTime, now - 2500);
        fixture.index.raiseMinEventTime(minEventTime);
        fixture.sweepStore();
      }
    }

    fixture.index.raiseMinEventTime(Integer.MAX_VALUE);
    fixture.sweepStore();
    fixture.sweepStore();
    assertThat(fixture.store.getEntryCount()).isZero();
  }

  private static KeyRows createRows(IndexFixture fixture, Span span, long cut) {
    Rows rows = fixture.series.createRows();
    rows.addRow(span.startTime, ~span.idHash, 0, cut, false);
    rows.setValue(0, Series.FRAUD_START_TIME, span.startTime);
    rows.setValue(0, Series.FRAUD_END_TIME, span.endTime);
    rows.setValue(0, Series.FRAUD_ID_HASH, span.idHash);
    rows.setValue(0, Series.FRAUD_EVENT_TIME, span.eventTime);
    return new KeyRows(0, span.key, rows);
  }
}
