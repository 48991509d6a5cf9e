package labeljoin.join.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;

/** A prediction's label is 1 for the requests in {@code [startTime, endTime)}. */
public record FraudSpan(long attributionTime, long startTime, long endTime) {
  /** Longer than any label's delay, since a fraud count ignores the windows. */
  private static final long UNBOUNDED_WINDOW_MILLIS = Long.MAX_VALUE / 2;

  /**
   * Resolves the label by the events that were known at each time.
   *
   * @param countsDatesFromDayEnd whether an event with {@code dateOnly} counts from the end of its
   *     day, as rule 14 requires. Release 0.4.0 counts it from the start
   */
  public static List<FraudSpan> computeSpans(
      long eventTime,
      List<LabelEvent> unsorted,
      List<Integer> sourcePrecedence,
      boolean countsDatesFromDayEnd) {
    ToLongFunction<LabelEvent> getTime = event -> getStartTime(event, countsDatesFromDayEnd);
    List<LabelEvent> events = unsorted.stream().sorted(Comparator.comparingLong(getTime)).toList();
    List<FraudSpan> spans = new ArrayList<>();
    LabelResolver resolver = new LabelResolver();
    for (int index = 0; index < events.size(); index++) {
      resolver.addEvent(events.get(index));
      long startTime = getTime.applyAsLong(events.get(index));
      long endTime =
          index + 1 < events.size() ? getTime.applyAsLong(events.get(index + 1)) : Long.MAX_VALUE;
      Outcome outcome = resolver.getOutcome(eventTime, UNBOUNDED_WINDOW_MILLIS, sourcePrecedence);
      LabelEvent attribution =
          outcome.label() == 1 ? resolver.getFraudAttribution(outcome.sourceIndex()) : null;
      if (attribution == null || startTime == endTime) {
        continue;
      }
      long attributionTime =
          countsDatesFromDayEnd
              ? resolver.getFraudKnownTime(outcome.sourceIndex())
              : attribution.labelTime();
      if (!spans.isEmpty()
          && spans.getLast().endTime == startTime
          && spans.getLast().attributionTime == attributionTime) {
        startTime = spans.removeLast().startTime;
      }
      spans.add(new FraudSpan(attributionTime, startTime, endTime));
    }
    return spans;
  }

  /** Returns the earliest request time for which {@code event} counts. */
  public static long getStartTime(LabelEvent event, boolean countsDatesFromDayEnd) {
    return countsDatesFromDayEnd ? LabelResolver.getKnownTime(event) : event.labelTime();
  }

  /** Adds this span of the prediction {@code idHash} at {@code eventTime} to a series of frauds. */
  public void addRow(Rows rows, long idHash, long eventTime, long cut, boolean removed) {
    // The uses of an id differ in their event time, and their spans in their start.
    long id = idHash + 31 * Long.rotateLeft(eventTime, 21) + startTime;
    int added = rows.addRow(attributionTime, id, 0, cut, removed);
    rows.setValue(added, Series.FRAUD_START_TIME, startTime);
    rows.setValue(added, Series.FRAUD_END_TIME, endTime);
    rows.setValue(added, Series.FRAUD_ID_HASH, idHash);
    rows.setValue(added, Series.FRAUD_EVENT_TIME, eventTime);
  }
}
