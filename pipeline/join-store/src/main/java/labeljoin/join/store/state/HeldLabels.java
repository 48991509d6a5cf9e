package labeljoin.join.store.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.index.FilterBudget;
import labeljoin.join.store.index.HashIndex;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * Held and unmatched label events, on disk by id hash. An event is unmatched, not held, once its
 * label time is before the retention. An index with filters lets a new prediction skip the table,
 * and a table of deadlines keeps the count of held events exact as time passes.
 *
 * <p>An unmatched event may still be claimed: its prediction may have been live in time, but in no
 * joined cut, or without its alias.
 *
 * <p>An id's events share one value, which is decoded whole. Those beyond {@link
 * StoreOptions#getMaxInlineCount} go to an {@link OverflowTable}.
 */
public final class HeldLabels {
  /**
   * What the manifest keeps.
   *
   * @param time that of {@code heldCount} in release 0.3.1; otherwise null, for the deletion time
   * @param keptTime that of the {@link Limits}; null if it is their {@code listedTime}
   */
  record State(
      SortedTable.State events,
      HashIndex.State index,
      SortedTable.State deadlines,
      long heldCount,
      @Nullable Long time,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long keptTime) {
    static final State EMPTY =
        new State(
            SortedTable.State.EMPTY, HashIndex.State.EMPTY, SortedTable.State.EMPTY, 0, null, null);
  }

  /**
   * What decides the state of events in one cut. No time ever decreases.
   *
   * @param retainedTime an event with an earlier label time is unmatched
   * @param listedTime an event that became unmatched at an earlier retained time is not listed
   * @param keptTime an event that became unmatched at an earlier retained time has expired; at most
   *     {@code listedTime}
   */
  public record Limits(long retainedTime, long listedTime, long keptTime) {
    Limits(long retainedTime, long listedTime) {
      this(retainedTime, listedTime, listedTime);
    }

    Limits withKeptTime(long newKeptTime) {
      return new Limits(retainedTime, listedTime, newKeptTime);
    }
  }

  /**
   * After a claim, the id's claimable events name one of {@code eventTimes}, or name none and have
   * a label time before {@code endTime}. Those that were unmatched for it have a label time up to
   * {@code maxUnmatchedTime}.
   */
  private record Claim(
      String requestId, long endTime, LongSummaryStatistics eventTimes, long maxUnmatchedTime) {
    boolean mayFindEvent(String otherId, long minLabelTime, long eventTime, long minHeldTime) {
      return !requestId.equals(otherId)
          || minHeldTime <= maxUnmatchedTime
          || minLabelTime < endTime
          || (eventTime >= eventTimes.getMin() && eventTime <= eventTimes.getMax());
    }
  }

  /** Larger values stay decoded, so that each further event does not decode them again. */
  private static final int MIN_CACHED_SIZE = 32;

  private static final int MAX_CACHED_COUNT = 64;
  private static final int MAX_CLAIM_COUNT = 4096;
  private static final int SLOT_SHIFT = 48;

  private final HashRange range;

  /** The stored times are relative to it, so they stay valid when the retention changes. */
  private final long initialRetentionMillis;

  private final SortedTable events;
  private final HashIndex index;

  private final DeadlineTable deadlines;
  private final OverflowTable overflow;
  private final int maxInlineCount;

  private final Long2ObjectOpenHashMap<Map<LabelEvent, HeldEvent>> largeSets =
      new Long2ObjectOpenHashMap<>();

  /** By id hash, the last claim that read many entries, until the id gets another event. */
  private final Long2ObjectLinkedOpenHashMap<Claim> lastClaims =
      new Long2ObjectLinkedOpenHashMap<>();

  private final ByteWriter value = new ByteWriter(256);
  private long heldCount;
  private Limits limits;
  private Limits previousLimits;

  HeldLabels(
      StoreDirectory directory,
      StoreOptions options,
      long initialRetentionMillis,
      Limits limits,
      FilterBudget budget,
      State state,
      OverflowTable.State overflowState) {

    range = options.range();

    this.initialRetentionMillis = initialRetentionMillis;
    this.limits =
        limits.withKeptTime(Objects.requireNonNullElse(state.keptTime, limits.listedTime));
    previousLimits = this.limits;
    events = new SortedTable(directory, options, "held", 4096, this::compactEvents, state.events);
    index =
        new HashIndex(
            directory, options, "heldindex", options.getBufferBytes() / 16, budget, state.index);
    overflow =
        new OverflowTable(directory, options, "heldoverflow", this::compactEvents, overflowState);
    deadlines = new DeadlineTable(directory, options, overflow::isUsed, state.deadlines);
    maxInlineCount = options.getMaxInlineCount();
    heldCount = state.heldCount;
    if (state.time != null && state.time != directory.getTime()) {
      recountEvents();
    }
  }

  public long getSizeBytes() {
    return events.getSizeBytes();
  }

  /** Visits the inline events of the hashes in the inclusive, unsigned interval. */
  public void visitInlineEvents(long fromHash, long toHash, Consumer<HeldEvent> visitor) {
    events
        .readPage(getEventsKey(fromHash), getEventsKey(toHash), Long.MAX_VALUE)
        .values()
        .forEach((_, encoded) -> decodeUnclaimed(encoded).forEach(visitor));
  }

  /** Starts to read the overflowed events of all ids. */
  public Cursor<HeldEvent> readOverflowEvents() {
    long endKey = OverflowTable.createKey(getLastHash(), OverflowTable.MAX_SEQUENCE);
    long[] nextKey = {OverflowTable.createKey(getFirstHash(), 0)};
    return output -> {
      nextKey[0] =
          overflow.scanPage(
              nextKey[0],
              endKey,
              (_, encoded) -> {
                output.addAll(decodeUnclaimed(encoded));
                return true;
              });
      return nextKey[0] < endKey;
    };
  }

  long getHeldCount() {
    return heldCount;
  }

  List<RunSet<?>> getRunSets() {
    List<RunSet<?>> runSets =
        new ArrayList<>(List.of(events.getRuns(), index.getRuns(), deadlines.table.getRuns()));
    runSets.addAll(overflow.getRunSets());
    return runSets;
  }

  /** Counts the held events again, since a split has taken some away. */
  void recountEvents() {
    heldCount = sumDeadlines(DeadlineTable.TIME_LIMIT);
  }

  void advanceLimits(Limits newLimits) {
    if (heldCount > 0) {
      heldCount -= sumDeadlines(newLimits.retainedTime);
    }
    previousLimits = limits;
    limits = newLimits.withKeptTime(Math.max(limits.keptTime, newLimits.keptTime));
  }

  /** Returns whether reads show {@code held} by {@code cutLimits}. */
  public boolean isListed(HeldEvent held, Limits cutLimits) {
    return held.getExpiryTime(initialRetentionMillis) >= getMinExpiryTime(cutLimits.listedTime);
  }

  private long getMinExpiryTime(long unmatchedTime) {
    return unmatchedTime + 2 * initialRetentionMillis;
  }

  boolean mayHaveEvents(long idHash) {
    return !index.findFiltered(idHash, 0, 0).isEmpty();
  }

  /** Visits the id's held and unmatched events that are listed by {@code cutLimits}. */
  void visitEvents(long idHash, String requestId, Limits cutLimits, Consumer<HeldEvent> visitor) {
    scanEvents(idHash, requestId, cutLimits.listedTime, (held, _) -> visitor.accept(held));
  }

  /**
   * Returns whether the event was listed in the previous cut. Queries as of that cut may still list
   * it, so the current cut must not replace it.
   */
  boolean containsEvent(long idHash, LabelEvent event) {
    if (!mayHaveEvents(idHash)) {
      return false;
    }
    LabelEvent key = event.getKey();
    Predicate<Map<LabelEvent, HeldEvent>> hasEvent =
        unclaimed -> {
          HeldEvent held = unclaimed.get(key);
          return held != null && isListed(held, previousLimits);
        };
    return hasEvent.test(loadEvents(idHash))
        || overflow.containsEntry(
            idHash,
            LabelCodec.hashEvent(idHash, event),
            encoded -> hasEvent.test(HeldEvent.decodeAll(encoded, _ -> {})));
  }

  void holdEvent(long idHash, LabelEvent event, long cut) {
    lastClaims.remove(idHash);
    HeldEvent held = new HeldEvent(event, cut, limits.retainedTime + initialRetentionMillis);
    long expiryTime = held.getExpiryTime(initialRetentionMillis);
    if (mayHaveEvents(idHash) && loadEvents(idHash).size() >= maxInlineCount) {
      overflow.addEntry(
          idHash, LabelCodec.hashEvent(idHash, event), encodeEvent(held, false), expiryTime);
    } else {
      events.appendPart(getEventsKey(idHash), encodeEvent(held, false), expiryTime);
      Map<LabelEvent, HeldEvent> cached = largeSets.get(idHash);
      if (cached != null) {
        cached.put(event.getKey(), held);
      }
    }
    index.addEntry(idHash, 0, 0, Long.MAX_VALUE, expiryTime);
    countEvent(idHash, held, 1);
  }

  /**
   * Removes and passes on the id's events of this cut, or from {@code minHeldTime} on: those that
   * name {@code eventTime}, and those from {@code minLabelTime} that name none. An alias, whose
   * {@code eventTime} is {@link Times#NONE}, takes all.
   *
   * @param minLabelTime is at most {@code eventTime}. It reads a table, and most claims do not need
   *     it
   * @param minHeldTime an event with an earlier label time was unmatched before its prediction was
   *     live
   */
  void claimEvents(
      long idHash,
      String requestId,
      LongSupplier minLabelTime,
      long eventTime,
      long minHeldTime,
      long cut,
      Consumer<HeldEvent> claimant) {
    Claim last = lastClaims.getAndMoveToLast(idHash);
    if (last != null
        && !last.mayFindEvent(requestId, minLabelTime.getAsLong(), eventTime, minHeldTime)) {
      return;
    }
    LongSummaryStatistics otherEventTimes = new LongSummaryStatistics();
    LongSummaryStatistics unmatchedTimes = new LongSummaryStatistics();
    long overflowCount =
        scanEvents(
            idHash,
            requestId,
            limits.keptTime,
            (held, overflowKey) -> {
              Long namedTime = held.event().eventTime();
              long labelTime = held.event().labelTime();
              if (labelTime < minHeldTime && held.arrivalCut() != cut) {
                unmatchedTimes.accept(labelTime);
                return;
              }
              if (namedTime == null
                  && labelTime < eventTime
                  && labelTime < minLabelTime.getAsLong()) {
                return;
              }
              if (namedTime != null && namedTime != eventTime && eventTime != Times.NONE) {
                otherEventTimes.accept(namedTime);
                return;
              }
              removeEvent(idHash, held, overflowKey);
              claimant.accept(held);
            });
    largeSets.remove(idHash);
    if (overflowCount > 0) {
      lastClaims.put(
          idHash,
          new Claim(requestId, minLabelTime.getAsLong(), otherEventTimes, unmatchedTimes.getMax()));
      if (lastClaims.size() > MAX_CLAIM_COUNT) {
        lastClaims.removeFirst();
      }
    }
  }

  /** Removes all of the id's events, and passes each on. */
  void removeEvents(long idHash, String requestId, Consumer<HeldEvent> listener) {
    scanEvents(
        idHash,
        requestId,
        limits.keptTime,
        (held, overflowKey) -> {
          removeEvent(idHash, held, overflowKey);
          listener.accept(held);
        });
    largeSets.remove(idHash);
  }

  /** Returns the tables whose values are {@link HeldEvent}s. */
  List<SortedTable> listEventTables() {
    return List.of(events, overflow.entries);
  }

  private void removeEvent(long idHash, HeldEvent held, @Nullable Long overflowKey) {
    long expiryTime = held.getExpiryTime(initialRetentionMillis);
    if (overflowKey == null) {
      events.appendPart(getEventsKey(idHash), encodeEvent(held, true), expiryTime);
    } else {
      overflow.appendToEntry(overflowKey, encodeEvent(held, true), expiryTime);
    }
    countEvent(idHash, held, -1);
  }

  private long getFirstHash() {
    return (long) range.startSlot() << SLOT_SHIFT;
  }

  private long getLastHash() {
    return ((long) range.endSlot() << SLOT_SHIFT) - 1;
  }

  void expireEvents(Limits appliedLimits) {
    long minExpiryTime = getMinExpiryTime(Math.min(appliedLimits.listedTime, limits.keptTime));
    events.getRuns().expireRuns(minExpiryTime);
    index.getRuns().expireRuns(minExpiryTime);
    overflow.expireEntries(minExpiryTime);
    deadlines.table.getRuns().expireRuns(appliedLimits.retainedTime);
  }

  State saveState(List<PagedFile> files) {
    return new State(
        events.saveState(files),
        index.saveState(files),
        deadlines.table.saveState(files),
        heldCount,
        null,
        limits.keptTime < limits.listedTime ? limits.keptTime : null);
  }

  OverflowTable.State saveOverflowState(List<PagedFile> files) {
    return overflow.saveState(files);
  }

  private boolean isHeld(HeldEvent held) {
    return held.event().labelTime() >= limits.retainedTime;
  }

  /**
   * Visits the id's events that become unmatched from {@code unmatchedTime} on, in the order of
   * arrival, each with its key in the overflow table, or null. Within one cut, the inline events
   * arrived first. Returns the number of overflow entries that it read.
   */
  private long scanEvents(
      long idHash,
      String requestId,
      long unmatchedTime,
      BiConsumer<HeldEvent, @Nullable Long> visitor) {
    Predicate<HeldEvent> isSelected =
        held ->
            held.event().requestId().equals(requestId)
                && held.getExpiryTime(initialRetentionMillis) >= getMinExpiryTime(unmatchedTime);
    Queue<HeldEvent> inline =
        loadEvents(idHash).values().stream()
            .filter(isSelected)
            .sorted(Comparator.comparingLong(HeldEvent::arrivalCut))
            .collect(Collectors.toCollection(ArrayDeque::new));
    long[] overflowCount = {0};
    overflow.scanList(
        idHash,
        (key, encoded) -> {
          overflowCount[0]++;
          for (HeldEvent held : decodeUnclaimed(encoded)) {
            while (!inline.isEmpty() && inline.element().arrivalCut() <= held.arrivalCut()) {
              visitor.accept(inline.remove(), null);
            }
            if (isSelected.test(held)) {
              visitor.accept(held, key);
            }
          }
          return true;
        });
    inline.forEach(held -> visitor.accept(held, null));
    return overflowCount[0];
  }

  private ByteWriter encodeEvent(HeldEvent held, boolean claimed) {
    value.truncate(0);
    held.encode(value, claimed);
    return value;
  }

  private static Collection<HeldEvent> decodeUnclaimed(ByteWriter encoded) {
    return HeldEvent.decodeAll(encoded, _ -> {}).values();
  }

  private void countEvent(long idHash, HeldEvent held, int change) {
    if (isHeld(held)) {
      deadlines.addChange(idHash, held.event().labelTime(), change);
      heldCount += change;
    }
  }

  private Map<LabelEvent, HeldEvent> loadEvents(long idHash) {
    Map<LabelEvent, HeldEvent> loaded = largeSets.get(idHash);
    if (loaded == null) {
      events.readValue(getEventsKey(idHash), value);
      loaded = HeldEvent.decodeAll(value, _ -> {});
      if (loaded.size() >= MIN_CACHED_SIZE) {
        if (largeSets.size() == MAX_CACHED_COUNT) {
          largeSets.clear();
        }
        largeSets.put(idHash, loaded);
      }
    }
    return loaded;
  }

  /** Counts the held events whose label time is before {@code endTime}. */
  private long sumDeadlines(long endTime) {
    return deadlines.countEvents(Math.max(limits.retainedTime, -DeadlineTable.TIME_LIMIT), endTime);
  }

  /** Drops other partitions' events, and each claim together with its hold. */
  private void compactEvents(long key, ByteWriter encoded) {
    if (!range.containsHash(getEventsKey(key))) {
      encoded.truncate(0);
      return;
    }
    List<HeldEvent> claims = new ArrayList<>();
    Collection<HeldEvent> unclaimed = HeldEvent.decodeAll(encoded, claims::add).values();
    encoded.truncate(0);
    claims.forEach(held -> held.encode(encoded, true));
    unclaimed.forEach(held -> held.encode(encoded, false));
  }

  /** Converts between a hash and a key whose signed order is the hash's unsigned order. */
  private static long getEventsKey(long idHash) {
    return idHash ^ Long.MIN_VALUE;
  }
}
