package labeljoin.join.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;

/** A prediction's label is 1 for the requests in {@code [startTime, endTime)}. */
public record FraudSpan(long attributionTime, long startTime, long endTime) {
  /** Longer than any label's delay, since a fraud count ignores the windows. */
  private static final long UNBOUNDED_WINDOW_MILLIS = Long.MAX_VALUE / 2;

  /** Resolves the label by the events up to each of their times. */
  public static List<FraudSpan> computeSpans(
      long eventTime, List<LabelEvent> unsorted, List<Integer> sourcePrecedence) {
    List<LabelEvent> events =
        unsorted.stream().sorted(Comparator.comparingLong(LabelEvent::labelTime)).toList();
    List<FraudSpan> spans = new ArrayList<>();
    LabelResolver resolver = new LabelResolver();
    for (int index = 0; index < events.size(); index++) {
      resolver.addEvent(events.get(index));
      long startTime = events.get(index).labelTime();
      long endTime = index + 1 < events.size() ? events.get(index + 1).labelTime() : Long.MAX_VALUE;
      Outcome outcome = resolver.getOutcome(eventTime, UNBOUNDED_WINDOW_MILLIS, sourcePrecedence);
      LabelEvent attribution =
          outcome.label() == 1 ? resolver.getFraudAttribution(outcome.sourceIndex()) : null;
      if (attribution == null || startTime == endTime) {
        continue;
      }
      if (!spans.isEmpty()
          && spans.getLast().endTime == startTime
          && spans.getLast().attributionTime == attribution.labelTime()) {
        startTime = spans.removeLast().startTime;
      }
      spans.add(new FraudSpan(attribution.labelTime(), startTime, endTime));
    }
    return spans;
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
