package labeljoin.join.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;

/** Rules 4, 5 and 12 of docs/semantics.md, applied to a prediction's whole list of events. */
final class NaiveLabels {
  private static final List<LabelValue> TIE_ORDER =
      List.of(LabelValue.WITHDRAWN, LabelValue.DECLINED, LabelValue.LEGIT, LabelValue.FRAUD);

  private NaiveLabels() {}

  static Outcome computeOutcome(
      List<LabelEvent> events, long eventTime, long windowMillis, List<Integer> precedence) {
    for (int source : precedence.reversed()) {
      List<LabelValue> values =
          groupByLabel(events, source).stream()
              .filter(label -> isInWindow(label, eventTime, windowMillis))
              .map(NaiveLabels::findValue)
              .toList();
      if (values.contains(LabelValue.FRAUD)) {
        return new Outcome(1, 1, source);
      } else if (values.contains(LabelValue.LEGIT)) {
        return new Outcome(0, 1, source);
      } else if (values.contains(LabelValue.DECLINED)) {
        return new Outcome(0, 0, source);
      }
    }
    return Outcome.UNLABELED;
  }

  static boolean hasDeclinedLabel(List<LabelEvent> events, long eventTime, long windowMillis) {
    List<List<LabelEvent>> labels = new ArrayList<>();
    for (int source : events.stream().map(LabelEvent::sourceIndex).distinct().toList()) {
      labels.addAll(groupByLabel(events, source));
      List<LabelEvent> shared =
          events.stream()
              .filter(event -> event.sourceIndex() == source && event.labelId() == null)
              .toList();
      for (LabelEvent declined : shared) {
        if (declined.value() == LabelValue.DECLINED
            && shared.stream().noneMatch(event -> retractsDecline(event, declined))
            && findValue(shared) != LabelValue.DECLINED
            && shared.stream()
                .anyMatch(event -> isInWindow(List.of(event), eventTime, windowMillis))) {
          return true;
        }
      }
    }
    return labels.stream()
        .anyMatch(
            label ->
                findValue(label) == LabelValue.DECLINED
                    && isInWindow(label, eventTime, windowMillis));
  }

  private static boolean retractsDecline(LabelEvent event, LabelEvent declined) {
    return event.revision() > declined.revision()
        || (event.value() == LabelValue.WITHDRAWN
            && event.revision() == declined.revision()
            && event.labelTime() > declined.labelTime());
  }

  /** Of simultaneous events it returns that of the lowest label id, where none is the lowest. */
  static LabelEvent findFraudAttribution(List<LabelEvent> events, int source) {
    return groupByLabel(events, source).stream()
        .filter(label -> findValue(label) == LabelValue.FRAUD)
        .flatMap(List::stream)
        .filter(event -> event.value() == LabelValue.FRAUD)
        .min(
            Comparator.comparingLong(LabelEvent::labelTime)
                .thenComparing(event -> Objects.requireNonNullElse(event.labelId(), "")))
        .orElse(null);
  }

  /** Returns the events of each of the source's labels. */
  private static List<List<LabelEvent>> groupByLabel(List<LabelEvent> events, int source) {
    List<LabelEvent> ofSource =
        events.stream().filter(event -> event.sourceIndex() == source).toList();
    List<String> ids =
        ofSource.stream().map(LabelEvent::labelId).filter(Objects::nonNull).distinct().toList();
    if (ids.isEmpty()) {
      return ofSource.isEmpty() ? List.of() : List.of(ofSource);
    }
    return ids.stream()
        .map(
            id ->
                ofSource.stream()
                    .filter(event -> event.labelId() == null || event.labelId().equals(id))
                    .toList())
        .toList();
  }

  private static LabelValue findValue(List<LabelEvent> label) {
    return Collections.max(
            label,
            Comparator.comparingInt(LabelEvent::revision)
                .thenComparingLong(LabelEvent::labelTime)
                .thenComparingInt(event -> TIE_ORDER.indexOf(event.value())))
        .value();
  }

  private static boolean isInWindow(List<LabelEvent> label, long eventTime, long windowMillis) {
    boolean fraud = findValue(label) == LabelValue.FRAUD;
    return label.stream()
        .filter(event -> !fraud || event.value() == LabelValue.FRAUD)
        .filter(event -> !event.dateOnly() || windowMillis >= StoreFixture.DAY)
        .anyMatch(event -> event.labelTime() <= eventTime + windowMillis);
  }
}
