package labeljoin.join.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import labeljoin.core.record.Alias;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;

/**
 * Entries that reuse few ids and times on a coarse grid, so that ties and boundaries are common.
 */
final class RandomTraffic {
  /** Whether there are aliases, and labels that name them. */
  boolean hasAliases;

  /** Whether records have the times at which they were scored. */
  boolean delaysRecords;

  private final StoreFixture fixture;
  private final RandomGenerator random;
  private final long tickMillis;
  private final int reusePercent;
  private final int labelIdPercent;
  private final int labelIdCount;
  private final Map<String, Long> lastEventTimes = new HashMap<>();
  private final List<Object> sent = new ArrayList<>();
  private final List<String> ids = new ArrayList<>(List.of("first"));

  RandomTraffic(StoreFixture fixture, RandomGenerator random, long tickMillis) {
    this.fixture = fixture;
    this.random = random;
    this.tickMillis = tickMillis;
    reusePercent = random.nextInt(5, 60);
    labelIdPercent = random.nextInt(4) * 30;
    labelIdCount = 2 << random.nextInt(4);
  }

  String pickId() {
    int recentCount = Math.min(ids.size(), random.nextBoolean() ? 10 : 500);
    return ids.get(ids.size() - 1 - random.nextInt(recentCount));
  }

  List<Object> createEntries(int count) {
    List<Object> entries = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int kind = random.nextInt(10);
      Object entry =
          kind == 0 && !sent.isEmpty()
              ? pickRedelivery()
              : kind < 6 ? createRecord() : createLabel();
      if (hasAliases && random.nextInt(3) == 0) {
        entry = createAliasEntry();
      }
      entries.add(
          delaysRecords && entry instanceof PredictionRecord record ? delayRecord(record) : entry);
      sent.add(entry);
    }
    return entries;
  }

  private StoreFixture.ScoredRecord delayRecord(PredictionRecord record) {
    long delayMillis = random.nextBoolean() ? 0 : random.nextInt(9) * tickMillis;
    return new StoreFixture.ScoredRecord(record, fixture.time - delayMillis);
  }

  private Object pickRedelivery() {
    Object entry =
        sent.get(
            sent.size()
                - 1
                - random.nextInt(Math.min(sent.size(), random.nextBoolean() ? 20 : 2000)));
    return entry instanceof LabelEvent event
        ? new LabelEvent(
            event.requestId(),
            event.labelTime(),
            event.revision(),
            event.value(),
            event.sourceIndex(),
            pickPartition(event.sourceIndex()),
            event.aliased(),
            random.nextBoolean(),
            event.labelId(),
            event.eventTime(),
            event.dateOnly())
        : entry;
  }

  private PredictionRecord createRecord() {
    String requestId = random.nextInt(100) < reusePercent ? pickId() : createId();
    PredictionRecord record =
        fixture.createRecord(requestId, pickTime(), random.nextInt(3), random.nextInt(3));
    lastEventTimes.put(requestId, record.eventTime);
    if (random.nextBoolean()) {
      record.setString(1, "country" + random.nextInt(2));
    }
    return record;
  }

  private LabelEvent createLabel() {
    int source = random.nextInt(fixture.getCurrentConfig().labelSources().size());
    String requestId = random.nextInt(8) == 0 ? createId() : pickId();
    Long eventTime = null;
    if (random.nextInt(4) == 0) {
      eventTime = random.nextBoolean() ? Long.valueOf(pickTime()) : lastEventTimes.get(requestId);
    }
    return new LabelEvent(
        requestId,
        pickTime(),
        random.nextInt(2),
        LabelValue.values()[random.nextInt(LabelValue.values().length)],
        source,
        pickPartition(source),
        false,
        random.nextBoolean(),
        random.nextInt(100) < labelIdPercent ? "dispute-" + random.nextInt(labelIdCount) : null,
        eventTime,
        random.nextInt(8) == 0);
  }

  /** Aliases are drawn from the request ids, so that the two namespaces have the same names. */
  private Object createAliasEntry() {
    if (random.nextInt(3) == 0) {
      String name = pickId();
      return new Alias(name, random.nextBoolean() ? name : pickId());
    }
    LabelEvent event =
        !sent.isEmpty() && pickRedelivery() instanceof LabelEvent earlier ? earlier : createLabel();
    return event.withName(event.requestId(), true);
  }

  private int pickPartition(int source) {
    return random.nextInt(fixture.getCurrentConfig().labelSources().get(source).partitionCount());
  }

  private String createId() {
    ids.add(
        random.nextInt(20) == 0 ? new UUID(random.nextLong(), 1).toString() : "id-" + ids.size());
    return ids.getLast();
  }

  /** Mostly recent; sometimes ahead of the clock, and sometimes before the retention. */
  private long pickTime() {
    long maxAgeTicks =
        random.nextInt(5) == 0 ? fixture.config.retentionMillis() / tickMillis + 8 : 4;
    return fixture.time
        - random.nextLong(-1, maxAgeTicks) * tickMillis
        + (random.nextInt(8) == 0 ? random.nextInt(-1, 2) : 0);
  }
}
