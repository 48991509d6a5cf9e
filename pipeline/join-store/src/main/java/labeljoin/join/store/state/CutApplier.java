package labeljoin.join.store.state;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.join.EntryId;
import labeljoin.core.record.Alias;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LogEntries;
import labeljoin.core.request.RequestRules;
import labeljoin.join.store.CorruptFileException;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.ReadPendingException;
import labeljoin.join.store.block.RecordFields;
import org.jspecify.annotations.Nullable;

/**
 * Applies one cut's entries to the state. Every decision depends only on the entries, the cuts and
 * the rows that are guaranteed to be kept, never on what merging or expiry happened to remove.
 */
public final class CutApplier {
  private static final int BATCH_ENTRY_COUNT = 64;

  /** Bounds the time of one call of {@link #prefetchEntries} to tens of milliseconds. */
  private static final int MAX_PREFETCH_ENTRY_COUNT = 16_384;

  private static final long MIN_ATTEMPT_DELAY_WALL_MILLIS = 600_000;

  /** A label time that is a date, in any time zone, precedes its payment by less than this. */
  private static final long MIN_LABEL_LEAD_MILLIS = 2 * 86_400_000;

  private final int[] batchPositions = new int[BATCH_ENTRY_COUNT];
  private final long[] batchHashes = new long[BATCH_ENTRY_COUNT];
  private final StoreState state;
  private final PredictionUpdater updater;
  private final AliasResolver aliasResolver;

  private final HashRange range;

  private final long cut;
  private final long time;
  private final long clockTime;
  private final long previousClockTime;

  /** Whether the cut follows the rules of {@code ProtocolVersions.RELEASE_0_4_1}. */
  private final boolean usesScoredTimes;

  /** An event with an earlier label time is unmatched. */
  private final long retainedTime;

  private final long maxAttemptDelay;

  /** How long a record may be scored before its event time; unlimited before release 0.4.1. */
  private final long maxRecordLead;

  /** How long a label event may precede its prediction; unlimited before release 0.4. */
  private final long maxLabelLead;

  /** Earlier predictions have expired. */
  private final long expiryTime;

  /** See {@code PartitionStore.setLastLegacyCut}. */
  private final boolean legacy;

  /** Whether an entry has been applied since the last prefetch, or none was made in this cut. */
  private boolean readsUsed = true;

  /** Begins the cut. */
  public CutApplier(StoreState state, CutSummary summary, List<ConfigChange> configChanges) {
    this.state = state;

    state.configs.appendCut(summary.number(), summary.configVersion(), configChanges);
    state.cuts.addWindowColumns();
    range = state.options.range();

    cut = summary.number();
    time = summary.getDeletionTime();
    clockTime = summary.time();
    previousClockTime = state.cuts.getClockTime(state.getAppliedCut());
    usesScoredTimes = summary.protocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
    maxAttemptDelay =
        Math.max(
            state.options.config().dedupeWindowMillis(),
            (long) (MIN_ATTEMPT_DELAY_WALL_MILLIS * state.options.config().clockSpeed()));
    maxRecordLead =
        usesScoredTimes
            ? (long) (RequestRules.MAX_LEAD_WALL_MILLIS * state.options.config().clockSpeed())
            : DeadlineTable.TIME_LIMIT;
    maxLabelLead =
        summary.expiry() == null
            ? DeadlineTable.TIME_LIMIT
            : Math.max(MIN_LABEL_LEAD_MILLIS, state.options.config().dedupeWindowMillis());
    updater = new PredictionUpdater(state, summary, state.cuts.getFrontiers(state.getAppliedCut()));
    state.cuts.appendCut(summary);
    legacy = cut <= state.lastLegacyCut;
    if (legacy) {
      state.expiry.minRetainedTime =
          Math.max(state.expiry.minRetainedTime, state.expiry.getRetainedTime(cut));
    }
    state.expiry.appendCut(state.getAppliedCut(), summary);
    expiryTime = state.expiry.getTime(cut);
    state.directory.setTime(time);
    HeldLabels.Limits limits = state.expiry.getLabelLimits(cut);
    retainedTime = limits.retainedTime();
    long minAliasedTime = retainedTime;
    if (usesScoredTimes) {
      // A postponed expiry keeps the predictions that unmatched events may belong to.
      limits =
          limits.withKeptTime(
              Math.min(limits.listedTime(), expiryTime - state.options.config().retentionMillis()));
      minAliasedTime = Math.min(retainedTime, expiryTime - maxLabelLead);
    }
    state.held.advanceLimits(limits);
    aliasResolver = new AliasResolver(state, updater, cut, minAliasedTime);
    state.changelog.beginCut(cut);
  }

  /** Returns the number of bytes before the first entry that waits for the bucket. */
  public int applyEntries(byte[] entries, int offset, int length) {
    for (int position = offset; position < offset + length; ) {
      int count = 0;
      boolean hasErasure = false;
      while (position < offset + length && count < BATCH_ENTRY_COUNT) {
        batchPositions[count] = position;
        batchHashes[count] = LogEntries.getIdHash(entries, position);
        boolean isErasure = LogEntries.getKind(entries, position) == LogEntries.ERASURE;
        hasErasure |= isErasure;
        count += range.containsHash(batchHashes[count]) || isErasure ? 1 : 0;
        position += LogEntries.getEntryLength(entries, position);
      }
      state.directory.recordProgress();
      // The hash of an erasure may be outside the range of the index.
      state.ids.prefetchHashes(batchHashes, hasErasure ? 0 : count);
      for (int index = 0; index < count; index++) {
        try {
          applyEntry(entries, batchPositions[index], batchHashes[index]);
        } catch (ReadPendingException pending) {
          return batchPositions[index] - offset;
        } catch (RuntimeException failure) {
          throw nameEntry(failure, entries, batchPositions[index]);
        }
        readsUsed = true;
      }
    }
    return length;
  }

  /**
   * Returns {@code failure} with the entry's id, unless a file caused it. An erasure has no id,
   * since it must never be skipped. The status shows only the root cause.
   */
  private RuntimeException nameEntry(RuntimeException failure, byte[] entries, int position) {
    if (failure instanceof UncheckedIOException
        || failure.getCause() instanceof CorruptFileException
        || LogEntries.getKind(entries, position) == LogEntries.ERASURE) {
      return failure;
    }
    String message =
        "cannot apply entry %s, which `labeljoin join quarantine` skips if every joiner fails on it: %s"
            .formatted(
                EntryId.identifyEntry(cut, entries, position, state.options.hasher()).formatId(),
                failure);
    RuntimeException named =
        failure instanceof CorruptDataException
            ? new CorruptDataException(message)
            : new IllegalStateException(message);
    named.addSuppressed(failure);
    return named;
  }

  /** See {@code PartitionStore.prefetchEntries}. */
  public CompletableFuture<?> prefetchEntries(Iterator<ByteBuffer> upcoming) {
    // An entry may need several blocks, so those of a repeated attempt are kept.
    if (readsUsed) {
      state.entryReads.clear();
      readsUsed = false;
    }
    int entryCount = 0;
    while (upcoming.hasNext()) {
      ByteBuffer buffer = upcoming.next();
      byte[] entries = buffer.array();
      int end = buffer.arrayOffset() + buffer.limit();
      for (int position = buffer.arrayOffset() + buffer.position();
          position < end;
          position += LogEntries.getEntryLength(entries, position)) {
        prefetchEntry(entries, position);
        if (state.entryReads.isFull() || ++entryCount == MAX_PREFETCH_ENTRY_COUNT) {
          return state.entryReads.combineReads();
        }
      }
    }
    return state.entryReads.combineReads();
  }

  /** Makes the block reads of {@link #applyEntry}, and changes nothing. */
  private void prefetchEntry(byte[] entries, int position) {
    long idHash = LogEntries.getIdHash(entries, position);
    if (!range.containsHash(idHash)
        || LogEntries.isAliasKind(LogEntries.getKind(entries, position))
        || state.erasures.isErased(idHash)) {
      return;
    }
    int bodyOffset = position + LogEntries.HEADER_BYTES;
    try {
      int kind = LogEntries.getKind(entries, position);
      if (kind == LogEntries.LABEL || kind == LogEntries.UNMATCHED_LABEL) {
        findCandidate(
            LabelEvent.decode(LogEntries.readBody(entries, position)),
            RecordFields.copyId(entries, bodyOffset),
            idHash);
      } else if (kind == LogEntries.ERASURE) {
        state.finder.findRowKeys(idHash, RecordFields.copyId(entries, bodyOffset), expiryTime);
      } else {
        findAttemptedRows(entries, bodyOffset, idHash);
        findOtherUses(entries, bodyOffset, idHash, RecordFields.getEventTime(entries, bodyOffset));
      }
    } catch (ReadPendingException started) {
      // entryReads has the reads.
    } catch (RuntimeException failure) {
      // applyEntries fails on this entry too, and names it.
    }
  }

  public void sealOutbox() {
    state.outbox.sealCut(cut);
  }

  public void endCut() {
    sealOutbox();
    state.deltas.writeSummaries(cut);
    state.recordDelays.finishCut();
    state.changelog.flushChunk();

    state.finishCut(cut, time);
  }

  /**
   * Reads blocks before it changes anything, so it can be repeated after a {@link
   * ReadPendingException}.
   */
  private void applyEntry(byte[] entries, int position, long idHash) {
    int entryLength = LogEntries.getEntryLength(entries, position);
    int bodyOffset = position + LogEntries.HEADER_BYTES;
    int kind = LogEntries.getKind(entries, position);
    switch (kind) {
      case LogEntries.PREDICTION ->
          applyRecord(
              entries, bodyOffset, entryLength - LogEntries.HEADER_BYTES, idHash, Times.NONE);
      case LogEntries.ATTEMPT -> {
        int recordLength = entryLength - LogEntries.HEADER_BYTES - Long.BYTES;
        long scoredTime = ByteReader.getLong(entries, bodyOffset + recordLength);
        applyRecord(entries, bodyOffset, recordLength, idHash, scoredTime);
      }
      case LogEntries.LABEL, LogEntries.UNMATCHED_LABEL ->
          applyLabel(
              LabelEvent.decode(LogEntries.readBody(entries, position)),
              RecordFields.copyId(entries, bodyOffset),
              idHash,
              kind == LogEntries.UNMATCHED_LABEL);
      case LogEntries.ALIAS ->
          aliasResolver.applyAlias(Alias.decode(LogEntries.readBody(entries, position)), idHash);
      case LogEntries.ALIASED_LABEL ->
          aliasResolver.applyLabel(
              LabelEvent.decode(LogEntries.readBody(entries, position)), idHash);
      case LogEntries.ERASURE -> applyErasure(RecordFields.copyId(entries, bodyOffset), idHash);
      case LogEntries.BATCH ->
          throw new CorruptDataException(
              "the shuffle cannot decode this batch, and has logged why");
      default ->
          throw new IllegalArgumentException(
              "cut " + cut + " has an entry of unknown kind " + kind);
    }
  }

  private void applyErasure(byte[] requestId, long idHash) {
    if (state.erasures.isErased(idHash)) {
      return;
    }
    boolean hasPrediction = false;
    if (range.containsHash(idHash)) {
      for (Row row : state.finder.findRowKeys(idHash, requestId, expiryTime)) {
        hasPrediction = true;
        state.erasures.addRow(
            new ErasedRow(row.id(), idHash, row.eventTime(), row.arrivalCut(), cut));
        updater.recordErasure(row);
      }
      state.held.removeEvents(
          idHash,
          new String(requestId, StandardCharsets.UTF_8),
          held -> updater.recordClaimedEvent(idHash, held.event()));
    }
    state.erasures.addTombstone(idHash, cut, hasPrediction);
    state.erasures.schedulePurge(cut, time);
  }

  /**
   * The record's scorer has counted it in the aggregates, and only its features say where. So it
   * becomes a row that is erased on arrival, which no index names.
   */
  private void discardRecord(byte[] array, int offset, int length, long idHash) {
    long eventTime = RecordFields.getEventTime(array, offset);
    long rowId = state.blocks.appendRow(array, offset, length, idHash, eventTime, cut);
    state.erasures.addRow(new ErasedRow(rowId, idHash, eventTime, cut, cut));
    state.erasures.schedulePurge(cut, time);
  }

  /**
   * @param scoredTime {@link Times#NONE} if the entry has none, and {@link Long#MAX_VALUE} if the
   *     scorer's clock was not confirmed
   */
  private void applyRecord(byte[] array, int offset, int length, long idHash, long scoredTime) {
    if (state.erasures.isErased(idHash)) {
      discardRecord(array, offset, length, idHash);
      return;
    }
    List<Row> attemptedRows = findAttemptedRows(array, offset, idHash);
    if (!attemptedRows.isEmpty()) {
      applyAttempt(attemptedRows, Arrays.copyOfRange(array, offset, offset + length), scoredTime);
      return;
    }
    long eventTime = RecordFields.getEventTime(array, offset);
    boolean mayTakeLabel = mayTakeLabel(idHash, eventTime);
    List<Row> otherUses =
        mayTakeLabel ? findOtherUses(array, offset, idHash, eventTime) : List.of();
    long rowId = state.blocks.appendRow(array, offset, length, idHash, eventTime, cut);
    state.uses.addRow(array, offset, idHash, rowId, eventTime);
    if (eventTime < expiryTime) {
      return;
    }
    if (usesScoredTimes) {
      long delayMillis = scoredTime == Times.NONE ? 0 : clockTime - Math.min(scoredTime, clockTime);
      state.recordDelays.addRow(rowId, cut, clockTime, delayMillis, scoredTime != Long.MAX_VALUE);
    }
    if (!otherUses.isEmpty()) {
      moveLabels(new Row(rowId, idHash, eventTime, cut), otherUses);
    }
    // An earlier live use would have the expired uses' events already.
    if (mayTakeLabel
        && !legacy
        && (otherUses.isEmpty() || otherUses.getFirst().eventTime() > eventTime)) {
      takeLateLabels(
          new Row(rowId, idHash, eventTime, cut),
          otherUses.isEmpty() ? Long.MAX_VALUE : otherUses.getFirst().eventTime());
    }
    if (state.held.mayHaveEvents(idHash)) {
      claimLabels(
          new Row(rowId, idHash, eventTime, cut),
          RecordFields.copyId(array, offset),
          getMinHeldTime(eventTime, scoredTime));
    }
  }

  /** A record of an unconfirmed clock may have waited for this cut since the previous one. */
  private long estimateScoredTime(long scoredTime) {
    return usesScoredTimes && scoredTime == Long.MAX_VALUE
        ? previousClockTime
        : Math.min(scoredTime, clockTime);
  }

  /** Returns the earliest label time that was within the retention when a record was scored. */
  private long getMinHeldTime(long eventTime, long scoredTime) {
    if (!usesScoredTimes) {
      return retainedTime;
    }
    long earlierRetainedTime =
        scoredTime == Times.NONE
            ? retainedTime
            : state.options.config().getRetainedTime(estimateScoredTime(scoredTime));
    return Math.min(eventTime, Math.min(retainedTime, earlierRetainedTime));
  }

  /** A record is kept until its own expiry, also if the examples of its prediction are final. */
  private void applyAttempt(List<Row> rows, byte[] record, long scoredTime) {
    Row row = rows.getFirst();
    boolean live = row.eventTime() >= expiryTime;
    if ((live || (!legacy && RecordFields.getEventTime(record, 0) >= expiryTime))
        && rows.stream().noneMatch(other -> hasRecord(other, record))) {
      if (live && showsThatRowIsLate(row, record, scoredTime)) {
        state.recordDelays.replaceDelay(row, clockTime, clockTime - scoredTime);
        updater.replaceLateRecord(row, record);
      } else {
        updater.addAttempt(
            row,
            record,
            !live || estimateScoredTime(scoredTime) > getArrivalTime(row) + maxAttemptDelay);
      }
    }
  }

  /**
   * A cut orders its records by stream, so after an outage a late attempt may precede the first
   * record. Only a row's first record has a stored time, so that must be its only one.
   */
  private boolean showsThatRowIsLate(Row row, byte[] record, long scoredTime) {
    if (!usesScoredTimes
        || row.arrivalCut() != cut
        || scoredTime == Times.NONE
        || scoredTime >= clockTime - maxAttemptDelay
        || RecordFields.getEventTime(record, 0) != row.eventTime()
        || !state.recordDelays.precedesFirstRecord(
            row,
            clockTime - Math.max(scoredTime, row.eventTime() - maxRecordLead) - maxAttemptDelay)) {
      return false;
    }
    boolean[] hasAttempt = {false};
    state.deltas.visitAttempts(
        row,
        _ -> {
          hasAttempt[0] = true;
          return false;
        });
    return !hasAttempt[0];
  }

  private List<Row> findAttemptedRows(byte[] array, int offset, long idHash) {
    return state.uses.findAttemptedRows(
        array, offset, idHash, legacy ? Long.MIN_VALUE : state.expiry.minRetainedTime, expiryTime);
  }

  /** Returns the predictions from which a new one at {@code eventTime} may take a label. */
  private List<Row> findOtherUses(byte[] array, int offset, long idHash, long eventTime) {
    return !mayTakeLabel(idHash, eventTime)
        ? List.of()
        : state.uses.findNeighbors(
            idHash, RecordFields.copyId(array, offset), eventTime, expiryTime);
  }

  private boolean mayTakeLabel(long idHash, long eventTime) {
    return eventTime >= expiryTime
        && !state.movableLabels.findFiltered(idHash, eventTime, eventTime).isEmpty();
  }

  /**
   * Returns a time shortly after that at which the row's first record was scored. A held clock
   * dates that too early, which the row's event time may prove.
   */
  private long getArrivalTime(Row row) {
    long minTime = Math.max(expiryTime, row.eventTime() - maxRecordLead);
    return row.arrivalCut() < state.cuts.getFirstCut()
        ? minTime
        : Math.max(
            minTime,
            state.cuts.getClockTime(row.arrivalCut()) - state.recordDelays.findDelayMillis(row));
  }

  private boolean hasRecord(Row row, byte[] record) {
    return Arrays.equals(record, state.finder.readFirstRecord(row))
        || state.deltas.containsAttempt(
            row,
            state.deltas.loadPrediction(row, cut),
            state.attempts.hashRecord(record),
            attempt ->
                attempt.eventTime() == RecordFields.getEventTime(record, 0)
                    && Arrays.equals(record, state.attempts.readRecord(attempt)));
  }

  private void applyLabel(LabelEvent event, byte[] requestId, long idHash, boolean isUnmatched) {
    if (state.erasures.isErased(idHash)) {
      return;
    }
    Row owner = findCandidate(event, requestId, idHash);
    boolean early = owner == null || event.labelTime() < owner.eventTime();
    if (owner != null
        && (event.eventTime() != null
            ? event.eventTime() != owner.eventTime()
            : early && event.labelTime() < findMinLabelTime(owner))) {
      owner = null;
    }
    if (owner != null && early && isUnmatched && wasUnmatchedBefore(event, owner)) {
      owner = null;
    }
    if ((owner == null || early) && state.held.containsEvent(idHash, event)) {
      return;
    }
    if (owner == null) {
      state.held.holdEvent(idHash, event, cut);
      updater.recordHeldEvent(idHash, event);
    } else {
      updater.addLabel(owner, state.deltas.loadPrediction(owner, cut), event, cut, true);
    }
  }

  /** Returns whether {@code event} had certainly passed the retention when the row was scored. */
  private boolean wasUnmatchedBefore(LabelEvent event, Row row) {
    return row.arrivalCut() >= state.cuts.getFirstCut()
        && state.cuts.getClockTime(row.arrivalCut()) >= expiryTime
        && event.labelTime()
            < state.expiry.getRetainedTime(row.arrivalCut())
                - state.recordDelays.findMaxDelayMillis(row);
  }

  /** Returns the only prediction to which the event may belong. */
  private @Nullable Row findCandidate(LabelEvent event, byte[] requestId, long idHash) {
    long time = Objects.requireNonNullElse(event.eventTime(), event.labelTime());
    return state.uses.findOwner(idHash, requestId, time, expiryTime);
  }

  private long findMinLabelTime(Row row) {
    return legacy
        ? Long.MIN_VALUE
        : Math.max(
            row.eventTime() - maxLabelLead, state.labeledUses.findMinLabelTime(row, expiryTime));
  }

  /** Gives the new prediction {@code row} the held events that belong to no other use of its id. */
  private void claimLabels(Row row, byte[] requestId, long minHeldTime) {
    String id = new String(requestId, StandardCharsets.UTF_8);
    Prediction prediction = state.deltas.loadPrediction(row, cut);
    Long[] minLabelTime = {null};
    state.held.claimEvents(
        row.idHash(),
        id,
        () -> {
          if (minLabelTime[0] == null) {
            minLabelTime[0] = findMinLabelTime(row);
          }
          return minLabelTime[0];
        },
        row.eventTime(),
        minHeldTime,
        cut,
        held -> {
          updater.recordClaimedEvent(row.idHash(), held.event());
          updater.addLabel(row, prediction, held.event(), held.arrivalCut(), false);
        });
  }

  /**
   * Gives the new prediction {@code row} the events of its id's other uses that now belong to it.
   */
  private void moveLabels(Row row, List<Row> otherUses) {
    Prediction prediction = state.deltas.loadPrediction(row, cut);
    otherUses.forEach(other -> updater.moveLabels(other, row, prediction));
  }

  /**
   * Gives the new prediction {@code row} the events from its time until {@code nextUseTime} that
   * were matched to expired uses of its id.
   */
  private void takeLateLabels(Row row, long nextUseTime) {
    Prediction prediction = state.deltas.loadPrediction(row, cut);
    state.lateLabels.visitEvents(
        row.idHash(),
        row.eventTime(),
        nextUseTime,
        (event, arrivalCut) -> updater.addLabel(row, prediction, event, arrivalCut, false));
  }
}
