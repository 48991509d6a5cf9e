package labeljoin.workload.audit;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.SourcedLabel;
import org.jspecify.annotations.Nullable;

/**
 * The API's rules for attempts, labels and examples, transcribed for one request id at a time with
 * no regard for speed. It is the oracle of every audit, and shares no code with the product.
 */
public final class NaiveJoin {
  private static final Comparator<Label> VALUE_ORDER =
      Comparator.comparingInt(Label::revision)
          .thenComparingLong(Label::labelTime)
          .thenComparing(Label::value);

  private NaiveJoin() {}

  /**
   * Groups the records of one id into predictions.
   *
   * @param records in log order
   * @return the record that each prediction's examples carry, by the prediction's event time
   */
  public static <T> NavigableMap<Long, T> groupAttempts(
      List<T> records, Function<T, ScoreRequest> getRequest, long dedupeWindowMillis) {
    return groupAttempts(records, getRequest, dedupeWindowMillis, (_, _) -> false);
  }

  /** {@code isLate} takes a prediction's first record and an attempt that no example may carry. */
  static <T> NavigableMap<Long, T> groupAttempts(
      List<T> records,
      Function<T, ScoreRequest> getRequest,
      long dedupeWindowMillis,
      BiPredicate<T, T> isLate) {
    NavigableMap<Long, T> predictions = new TreeMap<>();
    Map<Long, T> firstRecords = new TreeMap<>();
    for (T record : records) {
      ScoreRequest request = getRequest.apply(record);
      long time = request.eventTime();
      Map.Entry<Long, T> earliest = predictions.ceilingEntry(time - dedupeWindowMillis);
      if (earliest == null || earliest.getKey() > time + dedupeWindowMillis) {
        predictions.put(time, record);
        firstRecords.put(time, record);
      } else if (request.attempt() > getRequest.apply(earliest.getValue()).attempt()
          && !isLate.test(Objects.requireNonNull(firstRecords.get(earliest.getKey())), record)) {
        predictions.put(earliest.getKey(), record);
      }
    }
    return predictions;
  }

  /** Returns those of an id's {@code labels} that belong to its prediction at {@code eventTime}. */
  public static List<SourcedLabel> selectLabels(
      NavigableMap<Long, ?> predictions,
      long eventTime,
      Collection<SourcedLabel> labels,
      long dedupeWindowMillis) {
    return labels.stream()
        .filter(
            event ->
                Objects.equals(
                    findOwner(predictions, event.label(), dedupeWindowMillis), eventTime))
        .toList();
  }

  /** Returns the event time of the prediction that has {@code label}, or null if it is held. */
  static @Nullable Long findOwner(
      NavigableMap<Long, ?> predictions, Label label, long dedupeWindowMillis) {
    if (label.eventTime() != null) {
      return predictions.containsKey(label.eventTime()) ? label.eventTime() : null;
    }
    Long latest = predictions.floorKey(label.labelTime());
    if (latest != null || predictions.isEmpty()) {
      return latest;
    }
    long maxLeadMillis = Math.max(2 * Pipeline.DAY, dedupeWindowMillis);
    return predictions.firstKey() - label.labelTime() <= maxLeadMillis
        ? predictions.firstKey()
        : null;
  }

  /** Returns the outcome of one window of the prediction that has {@code labels}. */
  public static Outcome resolveOutcome(
      List<Pipeline.Source> sources,
      Collection<SourcedLabel> labels,
      long eventTime,
      long windowMillis) {
    if (labels.isEmpty()) {
      return Outcome.UNLABELLED;
    }
    for (Pipeline.Source source : sources.reversed()) {
      List<Label> events =
          labels.stream()
              .filter(event -> event.source().equals(source.name()))
              .map(SourcedLabel::label)
              .toList();
      Label.Value value =
          groupByLabelId(events).stream()
              .map(label -> resolveValue(label, eventTime, windowMillis))
              .max(Comparator.naturalOrder())
              .orElse(Label.Value.WITHDRAWN);
      if (value != Label.Value.WITHDRAWN) {
        return new Outcome(
            value == Label.Value.FRAUD ? 1 : 0,
            source.name(),
            value == Label.Value.DECLINED ? 0 : 1);
      }
    }
    return Outcome.UNLABELLED;
  }

  /** Returns the events of each label of one source. An event without an id is in every one. */
  private static List<List<Label>> groupByLabelId(List<Label> events) {
    List<List<Label>> labels =
        events.stream()
            .map(Label::labelId)
            .filter(Objects::nonNull)
            .distinct()
            .map(
                id ->
                    events.stream()
                        .filter(event -> event.labelId() == null || event.labelId().equals(id))
                        .toList())
            .toList();
    return labels.isEmpty() && !events.isEmpty() ? List.of(events) : labels;
  }

  /** Returns the value of one label in a window, or {@code WITHDRAWN} if it has none there. */
  private static Label.Value resolveValue(List<Label> events, long eventTime, long windowMillis) {
    Label.Value value = Collections.max(events, VALUE_ORDER).value();
    boolean isInWindow =
        events.stream()
            .filter(event -> value != Label.Value.FRAUD || event.value() == Label.Value.FRAUD)
            .filter(event -> !event.dateOnly() || windowMillis >= Pipeline.DAY)
            .anyMatch(event -> event.labelTime() <= eventTime + windowMillis);
    return isInWindow ? value : Label.Value.WITHDRAWN;
  }
}
