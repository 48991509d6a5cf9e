package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.Example;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.LabelResolver;
import org.jspecify.annotations.Nullable;

/** What a prediction's examples would say at each cut, from which their revisions follow. */
public final class RevisionHistory {
  /**
   * The prediction from {@code cut} until the next snapshot.
   *
   * @param outcomes by window index, whether or not the example has been emitted
   * @param attempt null for the prediction's first record
   * @param flagged whether it has ever had a fraud label event
   */
  public record Snapshot(
      long cut, Outcome[] outcomes, RowDelta.@Nullable Attempt attempt, boolean flagged) {
    public boolean hasSameRecord(Snapshot other) {
      return Objects.equals(attempt, other.attempt);
    }

    public boolean hasSameExample(Snapshot other, int windowIndex) {
      return outcomes[windowIndex].equals(other.outcomes[windowIndex]) && hasSameRecord(other);
    }
  }

  /** How many cuts have changed one window's example, emitted or not, and the last of them. */
  record Changes(int count, long lastCut) {}

  /** Finds an overflowed prediction's newest summary that is not after a cut. */
  interface Summaries {
    SummaryTable.@Nullable Summary findSummary(long cut);
  }

  static final Summaries NO_SUMMARIES = _ -> null;

  private static final Changes NO_CHANGES = new Changes(0, 0);

  private final PipelineConfig config;
  private final long eventTime;
  private final List<RowDelta> deltas;
  private final List<Snapshot> snapshots = new ArrayList<>();

  /** They take precedence over the snapshots. */
  private final Summaries summaries;

  RevisionHistory(
      PipelineConfig config, long eventTime, List<RowDelta> deltas, Summaries summaries) {
    this.config = config;
    this.eventTime = eventTime;
    this.deltas = deltas;
    this.summaries = summaries;
    Prediction prediction = new Prediction(eventTime);
    long cut = Long.MIN_VALUE;
    for (RowDelta delta : deltas) {
      if (delta.cut() != cut) {
        snapshots.add(prediction.createSnapshot(cut, config));
        cut = delta.cut();
      }
      prediction.applyDelta(delta);
    }
    snapshots.add(prediction.createSnapshot(cut, config));
  }

  public Snapshot getSnapshot(long cut) {
    SummaryTable.Summary summary = summaries.findSummary(cut);
    if (summary != null) {
      Prediction prediction = new Prediction(eventTime);
      prediction.restoreSummary(summary);
      return prediction.createSnapshot(summary.cut(), config);
    }
    int index = snapshots.size() - 1;
    while (snapshots.get(index).cut > cut) {
      index--;
    }
    return snapshots.get(index);
  }

  /** Returns whether its labels and attempts as of {@code cut} are in {@link OverflowLists}. */
  public boolean hasOverflowed(long cut) {
    return summaries.findSummary(cut) != null;
  }

  /** Returns the labels as of {@code cut}; once it has overflowed, only those that decide. */
  public List<LabelEvent> listLabelEvents(long cut) {
    SummaryTable.Summary summary = summaries.findSummary(cut);
    if (summary != null) {
      return summary.events();
    }
    Prediction prediction = new Prediction(eventTime);
    deltas.stream().filter(item -> item.cut() <= cut).forEach(prediction::applyDelta);
    return prediction.labels.values().stream().map(RowDelta.Label::event).toList();
  }

  /**
   * Sets the weight of each of {@code outcomes}, which are by window and as of {@code cut}, to 0 if
   * the label that applies has overridden a {@code declined}.
   */
  public void removeStoppedWeights(@Nullable Outcome[] outcomes, long cut) {
    LabelResolver resolver = null;
    for (int window = 0; window < outcomes.length; window++) {
      Outcome outcome = outcomes[window];
      if (outcome != null && outcome.weight() == 1 && outcome.sourceIndex() != Outcome.NO_SOURCE) {
        if (resolver == null) {
          resolver = new LabelResolver();
          listLabelEvents(cut).forEach(resolver::addEvent);
        }
        if (resolver.hasDeclinedLabel(eventTime, config.windows().get(window).lengthMillis())) {
          outcomes[window] = outcome.withoutWeight();
        }
      }
    }
  }

  /** Returns the highest number among {@link #listAttempts} up to {@code cut}, or 0. */
  public int getMaxAttempt(long cut) {
    return listAttempts(0, cut).stream().mapToInt(RowDelta.Attempt::number).max().orElse(0);
  }

  /** Returns the further records of {@code (afterCut, cut]}, but for those that have overflowed. */
  List<RowDelta.Attempt> listAttempts(long afterCut, long cut) {
    List<RowDelta.Attempt> attempts = new ArrayList<>();
    for (RowDelta delta : deltas) {
      if (delta instanceof RowDelta.Attempt attempt
          && attempt.cut() > afterCut
          && attempt.cut() <= cut) {
        attempts.add(attempt);
      }
    }
    return attempts;
  }

  /** Returns, as of {@code cut}, the example that was first emitted in {@code emissionCut}. */
  public Example createExample(
      byte[] record, long eventTime, int windowIndex, long emissionCut, long cut) {
    Changes changes = countChanges(windowIndex, cut);
    int revision = 1 + changes.count - countChanges(windowIndex, emissionCut).count;
    long revisionCut = revision == 1 ? emissionCut : changes.lastCut;
    Outcome outcome = getSnapshot(cut).outcomes[windowIndex];
    return new Example(record, eventTime, windowIndex, outcome, revision, revisionCut);
  }

  /** Returns, by window index, the changes if {@code next} is the state at the end of its cut. */
  List<Changes> computeChanges(Snapshot next) {
    Snapshot previous = getSnapshot(next.cut - 1);
    List<Changes> changes = new ArrayList<>();
    for (int window = 0; window < config.windows().size(); window++) {
      Changes earlier = countChanges(window, next.cut - 1);
      changes.add(
          previous.hasSameExample(next, window)
              ? earlier
              : new Changes(earlier.count + 1, next.cut));
    }
    return changes;
  }

  private Changes countChanges(int windowIndex, long cut) {
    SummaryTable.Summary summary = summaries.findSummary(cut);
    if (summary != null) {
      // A window that was added later had emitted no example, and only later changes are revisions.
      return windowIndex < summary.changes().size()
          ? summary.changes().get(windowIndex)
          : NO_CHANGES;
    }
    int count = 0;
    long lastCut = 0;
    for (int index = 1; index < snapshots.size() && snapshots.get(index).cut <= cut; index++) {
      if (!snapshots.get(index).hasSameExample(snapshots.get(index - 1), windowIndex)) {
        count++;
        lastCut = snapshots.get(index).cut;
      }
    }
    return count == 0 ? NO_CHANGES : new Changes(count, lastCut);
  }
}
