package labeljoin.join.store.state;

import java.util.Arrays;
import java.util.function.Predicate;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.SendIds;
import labeljoin.core.record.Window;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.LabelResolver;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.RecordFields;
import org.jspecify.annotations.Nullable;

/** Changes live predictions within one cut, and records in the changelog what each change did. */
final class PredictionUpdater {
  private final StoreState state;
  private final PipelineConfig config;
  private final long cut;
  private final long[] previousFrontiers;

  /** Whether a label that only changes a training change's weight is a revision. */
  private final boolean revisesStoppedPayments;

  PredictionUpdater(StoreState state, CutSummary summary, long[] previousFrontiers) {
    this.state = state;
    this.config = state.options.config();
    this.cut = summary.number();
    revisesStoppedPayments = summary.protocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
    this.previousFrontiers = previousFrontiers;
  }

  void recordHeldEvent(long idHash, LabelEvent event) {
    recordCount(
        idHash,
        ChangelogEntry.NEW_EVENT | ChangelogEntry.HELD | getWithdrawalFlag(event),
        event,
        0);
  }

  void recordClaimedEvent(long idHash, LabelEvent event) {
    recordCount(idHash, ChangelogEntry.CLAIMED | getWithdrawalFlag(event), event, 0);
  }

  void recordForwardedEvent(long aliasHash, LabelEvent event) {
    recordCount(
        aliasHash,
        ChangelogEntry.CLAIMED | ChangelogEntry.FORWARDED | getWithdrawalFlag(event),
        event,
        0);
  }

  /** Makes the change feed and the aggregates visit the row. */
  void recordErasure(Row row) {
    recordRevision(row, new Prediction(row.eventTime()));
    recordDelta(row);
  }

  /**
   * Adds a further record. The examples carry the highest attempt, and of its records the last send
   * of the call that was logged first. No example carries a {@code late} one.
   */
  void addAttempt(Row row, byte[] record, boolean late) {
    Prediction prediction = state.deltas.loadPrediction(row, cut);
    boolean highest = false;
    if (row.eventTime() >= state.expiry.getTime(cut)) {
      RowDelta.Attempt current = prediction.highestAttempt;
      byte[] carried =
          current == null ? state.finder.readFirstRecord(row) : state.attempts.readRecord(current);
      int resendDistance = late ? 0 : computeResendDistance(carried, record);
      if (!Arrays.equals(
          PredictionRecord.removeSendId(record), PredictionRecord.removeSendId(carried))) {
        highest =
            (!late && RecordFields.getAttempt(record) > RecordFields.getAttempt(carried))
                || (resendDistance > 0 && !hasLaterSend(row, record));
      } else if (resendDistance <= 1) {
        // An equal record is needed only to outrank the sends in between.
        return;
      }
    }
    state.deltas.addAttempt(row, prediction, state.attempts.addRecord(row, record, cut, highest));
    recordDelta(row);
    if (highest) {
      recordRevision(row, prediction);
    }
  }

  /**
   * Makes the examples carry {@code record}. Call it in the row's own cut, which has emitted none.
   */
  void replaceLateRecord(Row row, byte[] record) {
    state.deltas.addAttempt(
        row,
        state.deltas.loadPrediction(row, cut),
        state.attempts.addRecord(row, record, cut, /* highest= */ true));
  }

  /** Returns by how many sends {@code second} follows {@code first}, or 0 in different calls. */
  private static int computeResendDistance(byte[] first, byte[] second) {
    int firstSendId = PredictionRecord.readSendId(first);
    int secondSendId = PredictionRecord.readSendId(second);
    return SendIds.isSameCall(firstSendId, secondSendId)
            && RecordFields.getAttempt(first) == RecordFields.getAttempt(second)
            && RecordFields.getEventTime(first, 0) == RecordFields.getEventTime(second, 0)
        ? SendIds.getResendNumber(secondSendId) - SendIds.getResendNumber(firstSendId)
        : 0;
  }

  private boolean hasLaterSend(Row row, byte[] record) {
    boolean[] found = {false};
    state.deltas.visitAttempts(
        row,
        attempt -> {
          found[0] =
              attempt.eventTime() == RecordFields.getEventTime(record, 0)
                  && computeResendDistance(record, state.attempts.readRecord(attempt)) > 0;
          return !found[0];
        });
    return found[0];
  }

  /**
   * Matches the event, unless the prediction has it. {@code arriving} is false if it was stored.
   */
  void addLabel(
      Row row, Prediction prediction, LabelEvent labelEvent, long arrivalCut, boolean arriving) {
    LabelEvent event = labelEvent.withName(LabelCodec.NO_ID, false);
    state.labeledUses.addUse(row);
    if (state.deltas.containsLabel(row, prediction, event)) {
      return;
    }
    boolean wasFlagged = prediction.flagged;
    boolean wasStopped = hasDeclinedLabel(row, prediction);
    LabelEvent oldAttribution = prediction.getResolver().getFraudAttribution(event.sourceIndex());
    Outcome[] before = prediction.resolveOutcomes(config);
    state.deltas.addLabel(row, prediction, new RowDelta.Label(cut, arrivalCut, event));
    Outcome[] after = prediction.resolveOutcomes(config);

    int windowMask = 0;
    boolean revised =
        prediction.flagged != wasFlagged
            || (revisesStoppedPayments && (wasStopped || hasDeclinedLabel(row, prediction)));
    for (int window = 0; window < after.length; window++) {
      revised |=
          row.eventTime() <= previousFrontiers[window] && !before[window].equals(after[window]);
      if (event.labelTime() <= row.eventTime() + config.windows().get(window).lengthMillis()
          && (before[window].label() != after[window].label()
              || before[window].weight() != after[window].weight())) {
        windowMask |= 1 << window;
      }
    }
    int flags =
        (arriving ? ChangelogEntry.NEW_EVENT | getWithdrawalFlag(event) : 0)
            | (windowMask != 0 ? ChangelogEntry.EFFECT : 0)
            | (windowMask != 0 && event.attributed() ? ChangelogEntry.ATTRIBUTED : 0)
            | (revised ? getRevisionFlags(row, prediction) : 0);
    if (flags != 0) {
      flags |= event.value() == LabelValue.FRAUD ? ChangelogEntry.FRAUD_EVENT : 0;
      int slot = HashRange.getSlot(row.idHash());
      state.changelog.addEntry(
          new ChangelogEntry(
              slot,
              flags,
              getFeedIndex(event),
              event.labelTime(),
              row.eventTime(),
              windowMask,
              row.id()));
    }
    recordAttribution(
        row, oldAttribution, prediction.getResolver().getFraudAttribution(event.sourceIndex()));
    recordWindowLabels(row, before, after);
    indexIfMovable(row, event, arrivalCut);
    if (prediction.flagged) {
      recordDelta(row);
    }
  }

  /**
   * Gives {@code target}, the state of {@code targetRow}, the labels of {@code row} that are its.
   */
  void moveLabels(Row row, Row targetRow, Prediction target) {
    Prediction prediction = state.deltas.loadPrediction(row, cut);
    LabelResolver before = prediction.getResolver();
    Outcome[] outcomesBefore = prediction.resolveOutcomes(config);
    Predicate<RowDelta.Label> moveIfPreferred =
        label -> {
          boolean preferred =
              label.event().eventTime() == null
                  && RowFinder.isPreferredOwner(targetRow, row, label.event().labelTime());
          if (preferred) {
            addLabel(targetRow, target, label.event(), label.arrivalCut(), false);
          }
          return preferred;
        };
    if (!state.deltas.removeLabels(row, prediction, cut, moveIfPreferred)) {
      return;
    }
    for (int source = 0; source < config.labelSources().size(); source++) {
      recordAttribution(
          row,
          before.getFraudAttribution(source),
          prediction.getResolver().getFraudAttribution(source));
    }
    recordWindowLabels(row, outcomesBefore, prediction.resolveOutcomes(config));
    recordRevision(row, prediction);
    recordDelta(row);
  }

  /** Notes the event times at which another use of the id would be the event's owner. */
  private void indexIfMovable(Row row, LabelEvent event, long arrivalCut) {
    if (event.eventTime() != null) {
      return;
    }
    long labelTime = event.labelTime();
    long eventTime = row.eventTime();
    long dedupeWindowMillis = config.dedupeWindowMillis();
    if (labelTime > eventTime + dedupeWindowMillis) {
      state.movableLabels.addEntry(
          row.idHash(), 0, eventTime + dedupeWindowMillis, labelTime, labelTime);
      state.lateLabels.addEvent(row.idHash(), event, arrivalCut);
    } else if (labelTime < eventTime) {
      state.movableLabels.addEntry(
          row.idHash(), 0, Long.MIN_VALUE, eventTime - dedupeWindowMillis, eventTime);
    }
  }

  private void recordAttribution(Row row, @Nullable LabelEvent before, @Nullable LabelEvent after) {
    if (before != null && !before.equals(after)) {
      recordCount(
          row.idHash(),
          ChangelogEntry.FRAUD_REMOVED | ChangelogEntry.DATED,
          before,
          row.eventTime());
    }
    if (after != null && !after.equals(before)) {
      recordCount(
          row.idHash(), ChangelogEntry.FRAUD_ADDED | ChangelogEntry.DATED, after, row.eventTime());
    }
  }

  private void recordWindowLabels(Row row, Outcome[] before, Outcome[] after) {
    for (int label = 0; label <= 1; label++) {
      int windowMask = 0;
      for (int window = 0; window < after.length; window++) {
        if (before[window].label() != label && after[window].label() == label) {
          windowMask |= 1 << window;
        }
      }
      if (windowMask != 0) {
        int flags = ChangelogEntry.WINDOW_LABELS | (label == 1 ? ChangelogEntry.FRAUD_EVENT : 0);
        int slot = HashRange.getSlot(row.idHash());
        state.changelog.addEntry(
            new ChangelogEntry(slot, flags, 0, row.eventTime(), row.eventTime(), windowMask, 0));
      }
    }
  }

  private void recordCount(long idHash, int flags, LabelEvent event, long eventTime) {
    state.changelog.addEntry(
        new ChangelogEntry(
            HashRange.getSlot(idHash),
            flags,
            getFeedIndex(event),
            event.labelTime(),
            eventTime,
            0,
            0));
  }

  private void recordDelta(Row row) {
    if (row.arrivalCut() < cut) {
      int slot = HashRange.getSlot(row.idHash());
      state.changelog.addEntry(
          new ChangelogEntry(slot, ChangelogEntry.UPDATED, 0, 0, 0, 0, row.id()));
    }
  }

  private boolean hasDeclinedLabel(Row row, Prediction prediction) {
    return prediction
        .getResolver()
        .hasDeclinedLabel(
            row.eventTime(),
            config.windows().stream().mapToLong(Window::lengthMillis).max().orElse(0));
  }

  private void recordRevision(Row row, Prediction prediction) {
    int flags = getRevisionFlags(row, prediction);
    if (flags != 0) {
      int slot = HashRange.getSlot(row.idHash());
      state.changelog.addEntry(
          new ChangelogEntry(slot, flags, 0, row.eventTime(), row.eventTime(), 0, row.id()));
    }
  }

  /** Returns 0 if no earlier cut has emitted an example of the row, since none can be revised. */
  private int getRevisionFlags(Row row, Prediction prediction) {
    boolean emitted = false;
    for (long frontier : previousFrontiers) {
      emitted |= row.eventTime() <= frontier;
    }
    if (!emitted || row.arrivalCut() == cut) {
      return 0;
    }
    boolean trained = prediction.flagged || BlockInfo.isSampledHash(row.idHash());
    return ChangelogEntry.REVISION | (trained ? ChangelogEntry.TRAINING : 0);
  }

  private static int getWithdrawalFlag(LabelEvent event) {
    return event.value() == LabelValue.WITHDRAWN ? ChangelogEntry.WITHDRAWAL : 0;
  }

  private int getFeedIndex(LabelEvent event) {
    return config.getFeedIndex(event.sourceIndex(), event.partition());
  }
}
