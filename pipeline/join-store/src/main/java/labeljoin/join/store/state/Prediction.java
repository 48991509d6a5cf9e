package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.LabelResolver;
import org.jspecify.annotations.Nullable;

/** The state of one prediction after some of its deltas. It exists only while it is in use. */
final class Prediction {
  final long eventTime;

  /** By {@link LabelEvent#getKey}, in the order of matching. Empty once it has overflowed. */
  final Map<LabelEvent, RowDelta.Label> labels = LinkedHashMap.newLinkedHashMap(2);

  /** The records after the first. Empty once it has overflowed. */
  final List<RowDelta.Attempt> attempts = new ArrayList<>();

  private @Nullable LabelResolver resolver = new LabelResolver();

  /** The number of its deltas in the {@link RowDeltaTable}'s own value. */
  int deltaCount;

  /** Whether it has a {@link RowDelta.Overflow}. */
  boolean overflowed;

  /** Whether it has ever had a fraud label event. */
  boolean flagged;

  /** The record that examples carry, or null for the first one. */
  RowDelta.@Nullable Attempt highestAttempt;

  Prediction(long eventTime) {
    this.eventTime = eventTime;
  }

  void applyDelta(RowDelta delta) {
    deltaCount += overflowed ? 0 : 1;
    switch (delta) {
      case RowDelta.Label label -> {
        if (!overflowed) {
          labels.put(label.event().getKey(), label);
          if (resolver != null) {
            resolver.addEvent(label.event());
          }
        }
        flagged |= label.event().value() == LabelValue.FRAUD;
      }
      case RowDelta.MovedLabel moved -> {
        labels.remove(moved.event().getKey());
        resolver = null;
      }
      case RowDelta.Attempt attempt -> {
        if (!overflowed) {
          attempts.add(attempt);
        }
        highestAttempt = attempt.highest() ? attempt : highestAttempt;
      }
      case RowDelta.Overflow _ -> {
        resolver = getResolver();
        overflowed = true;
        labels.clear();
        attempts.clear();
      }
    }
  }

  void restoreSummary(SummaryTable.Summary summary) {
    resolver = new LabelResolver();
    summary.events().forEach(resolver::addEvent);
    highestAttempt = summary.highestAttempt();
    flagged = summary.flagged();
  }

  /**
   * Returns the resolver of the current labels, which the {@link LabelIdTree} sets once it has
   * overflowed. It is rebuilt once after any number of moves.
   */
  LabelResolver getResolver() {
    if (resolver == null) {
      LabelResolver rebuilt = new LabelResolver();
      labels.values().forEach(label -> rebuilt.addEvent(label.event()));
      resolver = rebuilt;
    }
    return resolver;
  }

  void setResolver(LabelResolver resolver) {
    this.resolver = resolver;
  }

  Outcome[] resolveOutcomes(PipelineConfig config) {
    return getResolver().getOutcomes(config, eventTime);
  }

  RevisionHistory.Snapshot createSnapshot(long cut, PipelineConfig config) {
    return new RevisionHistory.Snapshot(cut, resolveOutcomes(config), highestAttempt, flagged);
  }
}
