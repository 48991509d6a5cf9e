package labeljoin.join.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Alias;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;

/**
 * The rules of docs/semantics.md, computed the slow way: after every cut it recomputes every
 * example from all the events. It shares no logic with the store. Results are strings, so that they
 * compare by value.
 */
final class NaiveJoin {
  private record Logged(long cut, long eventTime, int attempt, byte[] bytes) {}

  private record Arrival(long cut, LabelEvent event) {}

  private static final class Payment {
    final String requestId;
    final List<Logged> records = new ArrayList<>();
    final List<Arrival> labels = new ArrayList<>();
    final List<Example> history = new ArrayList<>();
    final TreeMap<Long, List<LabelEvent>> eventsByCut = new TreeMap<>();
    long flaggedCut = Long.MAX_VALUE;
    boolean wasLabeled;
    long firstScoredTime;
    long firstCutTime;

    Payment(String requestId) {
      this.requestId = requestId;
    }

    long getTime() {
      return records.getFirst().eventTime;
    }

    byte[] getRecord(long cut) {
      Logged best = records.getFirst();
      for (Logged record : records) {
        best = record.cut <= cut && record.attempt > best.attempt ? record : best;
      }
      return best.bytes;
    }

    Example getExample(int window, long cut) {
      return history.reversed().stream()
          .filter(example -> example.windowIndex() == window && example.cut() <= cut)
          .findFirst()
          .orElse(null);
    }
  }

  private final long initialRetentionMillis;
  private PipelineConfig config;
  private final IdHasher hasher;
  private final List<Payment> payments = new ArrayList<>();
  private final Map<String, List<Payment>> paymentsById = new HashMap<>();
  private final List<Arrival> held = new ArrayList<>();

  /** The events that have been matched to a prediction and may be a later one's, in that order. */
  private final List<Arrival> matchedEvents = new ArrayList<>();

  private final List<Arrival> distinctEvents = new ArrayList<>();

  /** By cut: an event with an earlier label time is unmatched. */
  private final List<Long> retainedTimes = new ArrayList<>(List.of(Long.MIN_VALUE / 2));

  /** By cut: an event that became unmatched at an earlier retained time is not listed. */
  private final List<Long> listedTimes = new ArrayList<>(List.of(Long.MIN_VALUE / 2));

  private final List<Integer> windowCounts = new ArrayList<>();
  private final List<Map<String, Long>> fraudCountsByCut = new ArrayList<>(List.of(Map.of()));
  private final List<List<String>> effectsByCut = new ArrayList<>(List.of(List.of()));
  private final Map<String, String> requestIdsByAlias = new HashMap<>();
  private final Map<Alias, AliasConflict> conflicts = new HashMap<>();

  /** The events of the current cut whose alias is known. */
  private final List<Arrival> resolved = new ArrayList<>();

  /** Events that were held under an alias, each with the cut that resolved it. */
  private final List<Arrival> forwarded = new ArrayList<>();

  private final List<Long> expirableTimes = new ArrayList<>(List.of(Long.MIN_VALUE));
  private final List<long[]> frontiersByCut = new ArrayList<>(List.of(new long[0]));
  private long lastOverdueCut;

  /** An event that became unmatched at an earlier retained time cannot be claimed. */
  private long keptTime = Long.MIN_VALUE;

  private CutSummary summary;
  private boolean isExpirySuspended;
  private long deletionTime;

  /** Earlier predictions were complete, and past a retention that a longer one has replaced. */
  private long expiryStopTime = Times.NONE;

  NaiveJoin(PipelineConfig config, IdHasher hasher) {
    this.config = config;
    initialRetentionMillis = config.retentionMillis();
    windowCounts.add(config.windows().size());
    this.hasher = hasher;
  }

  void applyChange(ConfigChange change) {
    ConfigChange.Retention retention = change.retention();
    if (retention != null) {
      if (retention.lengthMillis() > config.retentionMillis()
          && retention.completeTime() != null
          && summary != null) {
        long passedTime = deletionTime - config.retentionMillis();
        expiryStopTime = Math.max(expiryStopTime, Math.min(passedTime, retention.completeTime()));
      }
      isExpirySuspended = retention.suspended();
    }
    config = config.applyChange(change);
  }

  long getRetainedTime() {
    return retainedTimes.getLast();
  }

  void applyCut(CutSummary cut, List<Object> entries) {

    summary = cut;
    deletionTime = isExpirySuspended ? deletionTime : cut.time();
    expirableTimes.add(Math.max(deletionTime - config.retentionMillis(), expiryStopTime));
    frontiersByCut.add(cut.frontiers());
    for (int window = 0; window < cut.frontiers().length; window++) {
      long previous = getFrontier(cut.number() - 1, window);
      if (previous < Math.min(cut.frontiers()[window], expirableTimes.getLast())) {
        lastOverdueCut = cut.number();
      }
    }
    retainedTimes.add(Math.max(retainedTimes.getLast(), deletionTime - config.retentionMillis()));
    listedTimes.add(
        Math.max(listedTimes.getLast(), retainedTimes.getLast() - config.retentionMillis()));
    keptTime =
        Math.max(
            keptTime,
            isFinalized()
                ? Math.min(listedTimes.getLast(), getExpiryTime() - config.retentionMillis())
                : listedTimes.getLast());
    windowCounts.add(config.windows().size());
    effectsByCut.add(new ArrayList<>());
    for (Object entry : entries) {
      if (entry instanceof PredictionRecord record) {
        applyRecord(record, Times.NONE);
      } else if (entry instanceof StoreFixture.ScoredRecord scored) {
        applyRecord(scored.record(), scored.scoredTime());
      } else if (entry instanceof Alias alias) {
        applyAlias(alias);
      } else {
        applyLabel((LabelEvent) entry, false);
      }
    }
    resolved.sort(
        Comparator.comparingInt(
            arrival -> HashRange.getSlot(hasher.hashAlias(arrival.event.requestId()))));
    for (Arrival arrival : resolved) {
      LabelEvent event = arrival.event;
      applyLabel(
          event.withName(requestIdsByAlias.get(event.requestId()), false),
          arrival.cut < cut.number() && !isWithinRetention(event.labelTime()));
    }
    resolved.clear();
    Map<String, Long> fraudCounts = new TreeMap<>();
    for (Payment payment : payments) {
      emitExamples(payment);
      for (int window = 0; window < windowCounts.getFirst(); window++) {
        fraudCounts.merge("reported " + window, (long) resolve(payment, window).label(), Long::sum);
      }
      for (int source = 0; source < config.labelSources().size(); source++) {
        LabelEvent attribution =
            payment.labels.isEmpty()
                ? null
                : NaiveLabels.findFraudAttribution(getEvents(payment), source);
        if (attribution != null) {
          fraudCounts.merge("fraud " + getBucket(attribution), 1L, Long::sum);
          fraudCounts.merge(
              Descriptions.describeDay(
                  DailyCount.Kind.FRAUD_ADDED, source, payment.getTime(), attribution.labelTime()),
              1L,
              Long::sum);
        }
      }
    }
    payments.forEach(
        payment ->
            fraudCounts.merge(
                Descriptions.describeDay(DailyCount.Kind.PREDICTION, 0, payment.getTime(), 0),
                1L,
                Long::sum));
    distinctEvents.stream()
        .filter(NaiveJoin::isLabel)
        .forEach(
            arrival ->
                fraudCounts.merge(describeDay(DailyCount.Kind.EVENT, arrival), 1L, Long::sum));
    held.stream()
        .filter(NaiveJoin::isLabel)
        .forEach(
            arrival ->
                fraudCounts.merge(
                    describeDay(DailyCount.Kind.UNMATCHED_EVENT, arrival), 1L, Long::sum));
    forwarded.stream()
        .filter(NaiveJoin::isLabel)
        .forEach(
            arrival ->
                fraudCounts.merge(describeDay(DailyCount.Kind.EVENT, arrival), -1L, Long::sum));
    fraudCountsByCut.add(fraudCounts);
  }

  private static boolean isLabel(Arrival arrival) {
    return arrival.event.value() != LabelValue.WITHDRAWN;
  }

  private static String describeDay(DailyCount.Kind kind, Arrival arrival) {
    return Descriptions.describeDay(
        kind, arrival.event.sourceIndex(), 0, arrival.event.labelTime());
  }

  long getHeldCount() {
    return held.stream().filter(arrival -> isWithinRetention(arrival.event.labelTime())).count();
  }

  List<String> listExamples(ExampleQuery query) {
    return payments.stream()
        .filter(payment -> isLive(payment.getTime()))
        .filter(
            payment -> payment.getTime() >= query.fromTime() && payment.getTime() < query.toTime())
        .map(payment -> payment.getExample(query.windowIndex(), query.cut()))
        .filter(Objects::nonNull)
        .map(Descriptions::describeAsExported)
        .toList();
  }

  List<String> listChanges(long afterCut, long cut) {
    return payments.stream()
        .flatMap(payment -> payment.history.stream())
        .filter(example -> isLive(example.eventTime()))
        .filter(example -> example.cut() > afterCut && example.cut() <= cut)
        .map(Descriptions::describeAsExported)
        .toList();
  }

  /** Returns the last cut that moved a frontier over an event time past the retention, or 0. */
  long getLastOverdueCut() {
    return lastOverdueCut;
  }

  /** Returns whether a frontier of these cuts emitted a now expired example past the retention. */
  boolean hasExpiredOverdueExample(long afterCut, long cut) {
    return payments.stream()
        .flatMap(payment -> payment.history.stream())
        .filter(example -> example.revision() == 1 && !isLive(example.eventTime()))
        .filter(example -> example.cut() > afterCut && example.cut() <= cut)
        .anyMatch(
            example ->
                example.eventTime() < expirableTimes.get((int) example.cut())
                    && example.eventTime() > getFrontier(example.cut() - 1, example.windowIndex()));
  }

  /** Returns whether an event time that a frontier of {@code cut} had not passed has expired. */
  boolean hasExpiredTimeAfterAFrontier(long cut) {
    return IntStream.range(0, config.windows().size())
        .anyMatch(window -> !isLive(getFrontier(cut, window) + 1));
  }

  private long getFrontier(long cut, int window) {
    long[] frontiers = frontiersByCut.get((int) cut);
    return window < frontiers.length ? frontiers[window] : Long.MIN_VALUE;
  }

  List<String> listUnmatched(long cut) {
    return held.stream()
        .filter(arrival -> arrival.cut <= cut && isListed(arrival))
        .filter(arrival -> arrival.event.labelTime() < retainedTimes.get((int) cut))
        .map(arrival -> arrival.event.toString())
        .toList();
  }

  List<String> listConflicts(long cut) {
    return conflicts.values().stream()
        .filter(conflict -> conflict.cut() <= cut)
        .map(AliasConflict::toString)
        .toList();
  }

  List<String> listEffects(long afterCut, long cut) {
    return effectsByCut.subList((int) afterCut + 1, (int) cut + 1).stream()
        .flatMap(List::stream)
        .toList();
  }

  List<String> listHistory(String requestId, long cut) {
    List<String> lines = new ArrayList<>();
    List<Arrival> labels = new ArrayList<>();
    for (Payment payment : paymentsById.getOrDefault(requestId, List.of())) {
      payment.records.stream()
          .filter(
              record -> record.cut <= cut && isLive(Math.max(payment.getTime(), record.eventTime)))
          .forEach(record -> lines.add(Descriptions.describe(record.bytes)));
      if (!isLive(payment.getTime())) {
        continue;
      }
      labels.addAll(payment.labels);
      IntStream.range(0, config.windows().size())
          .mapToObj(window -> payment.getExample(window, cut))
          .filter(Objects::nonNull)
          .forEach(example -> lines.add(Descriptions.describe(example)));
    }
    held.stream()
        .filter(
            arrival ->
                !arrival.event.aliased()
                    && arrival.event.requestId().equals(requestId)
                    && isListed(arrival))
        .forEach(labels::add);
    labels.stream()
        .filter(arrival -> arrival.cut <= cut)
        .forEach(arrival -> lines.add(arrival.event.toString()));
    return lines;
  }

  /** {@code includesReweighted} adds the payments of which only a training weight has changed. */
  List<String> listTrainingChanges(TrainingQuery query, boolean includesReweighted) {
    List<String> changes = new ArrayList<>();
    for (Payment payment : payments) {
      long idHash = hasher.hash(payment.requestId);
      boolean flagged = payment.flaggedCut <= query.cut();
      Outcome[] before = getOutcomes(payment, query.afterCut(), query.cut());
      Outcome[] after = getOutcomes(payment, query.cut(), query.cut());
      byte[] record = payment.getRecord(query.cut());
      byte[] previous = payment.getRecord(query.afterCut());
      boolean replaced =
          payment.records.getFirst().cut <= query.afterCut() && !Arrays.equals(record, previous);
      boolean isRevised = !Arrays.equals(before, after);
      removeStoppedWeights(payment, before, query.afterCut());
      removeStoppedWeights(payment, after, query.cut());
      boolean changed =
          isRevised
              || (includesReweighted && !Arrays.equals(before, after))
              || (replaced && Arrays.stream(before).anyMatch(Objects::nonNull));
      if (changed
          && (flagged || idHash % (1L << query.sampleShift()) == 0)
          && payment.getTime() >= query.fromTime()
          && payment.getTime() < query.toTime()) {
        int weight = flagged ? 1 : 1 << query.sampleShift();
        changes.add(
            Descriptions.describe(
                new TrainingChange(
                    idHash,
                    payment.getTime(),
                    weight,
                    record,
                    replaced ? previous : null,
                    before,
                    after)));
      }
    }
    return changes;
  }

  Map<String, Long> countActivity(long afterCut, long cut) {
    Map<String, Long> counts = new TreeMap<>(fraudCountsByCut.get((int) cut));
    fraudCountsByCut
        .get((int) afterCut)
        .forEach((key, count) -> counts.merge(key, -count, Long::sum));
    distinctEvents.stream()
        .filter(arrival -> arrival.cut > afterCut && arrival.cut <= cut)
        .forEach(arrival -> counts.merge("events " + getBucket(arrival.event), 1L, Long::sum));
    forwarded.stream()
        .filter(arrival -> arrival.cut > afterCut && arrival.cut <= cut)
        .forEach(arrival -> counts.merge("events " + getBucket(arrival.event), -1L, Long::sum));
    for (Payment payment : payments) {
      long arrivalCut = payment.records.getFirst().cut;
      counts.merge("predictions", arrivalCut > afterCut && arrivalCut <= cut ? 1L : 0L, Long::sum);
      payment.history.stream()
          .filter(
              example ->
                  example.revision() == 1 && example.cut() > afterCut && example.cut() <= cut)
          .forEach(example -> counts.merge("examples " + example.windowIndex(), 1L, Long::sum));
    }
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private void applyRecord(PredictionRecord record, long scoredTime) {
    Logged logged = new Logged(summary.number(), record.eventTime, record.attempt, record.encode());
    List<Payment> uses =
        paymentsById.computeIfAbsent(record.getRequestId(), _ -> new ArrayList<>());
    List<Payment> fitting =
        uses.stream()
            .filter(payment -> isLive(payment.getTime() + config.dedupeWindowMillis()))
            .filter(
                payment ->
                    Math.abs(payment.getTime() - record.eventTime) <= config.dedupeWindowMillis())
            .sorted(Comparator.comparingLong(Payment::getTime))
            .toList();
    if (!fitting.isEmpty() && precedesLateRecord(fitting, logged, scoredTime)) {
      List<Logged> records = fitting.getFirst().records;
      records.set(0, new Logged(logged.cut, logged.eventTime, -1, records.getFirst().bytes));
      records.add(logged);
      fitting.getFirst().firstScoredTime = scoredTime;
      return;
    } else if (!fitting.isEmpty()) {
      boolean carried = isLive(fitting.getFirst().getTime());
      boolean isLate =
          scoredTime
                  > Math.max(fitting.getFirst().firstScoredTime, getExpiryTime())
                      + config.dedupeWindowMillis()
              && (!isFinalized()
                  || scoredTime
                      > fitting.getFirst().getTime()
                          - StoreFixture.MINUTE
                          + config.dedupeWindowMillis());
      if ((carried || isLive(record.eventTime))
          && fitting.stream()
              .flatMap(payment -> payment.records.stream())
              .noneMatch(other -> Arrays.equals(other.bytes, logged.bytes))) {
        fitting
            .getFirst()
            .records
            .add(
                carried && !isLate
                    ? logged
                    : new Logged(logged.cut, logged.eventTime, -1, logged.bytes));
      }
      return;
    }
    Payment payment = new Payment(record.getRequestId());
    payment.records.add(logged);
    payment.firstCutTime = summary.time();
    payment.firstScoredTime =
        isFinalized() && scoredTime != Times.NONE ? scoredTime : summary.time();
    payments.add(payment);
    uses.add(payment);
    if (isLive(record.eventTime)) {
      claimLabels(payment);
    }
  }

  private boolean precedesLateRecord(List<Payment> fitting, Logged logged, long scoredTime) {
    Payment payment = fitting.getFirst();
    return isFinalized()
        && scoredTime != Times.NONE
        && payment.records.size() == 1
        && payment.records.getFirst().cut == logged.cut
        && payment.getTime() == logged.eventTime
        && isLive(logged.eventTime)
        && Math.max(scoredTime, logged.eventTime - StoreFixture.MINUTE)
                + config.dedupeWindowMillis()
            < payment.firstScoredTime
        && fitting.stream()
            .flatMap(other -> other.records.stream())
            .noneMatch(other -> Arrays.equals(other.bytes, logged.bytes));
  }

  private void claimLabels(Payment payment) {
    List<Arrival> claimed = new ArrayList<>();
    for (Payment other : getLivePayments(payment.requestId)) {
      List<Arrival> moved =
          other.labels.stream()
              .filter(arrival -> payment.equals(findOwner(arrival.event)))
              .toList();
      other.labels.removeAll(moved);
      claimed.addAll(moved);
    }
    matchedEvents.stream()
        .filter(
            arrival ->
                arrival.event.requestId().equals(payment.requestId)
                    && arrival.event.labelTime() >= payment.getTime()
                    && payment.equals(findOwner(arrival.event)))
        .forEach(claimed::add);
    for (Arrival arrival : List.copyOf(held)) {
      if (!arrival.event.aliased()
          && arrival.event.requestId().equals(payment.requestId)
          && (arrival.event.eventTime() == null || arrival.event.eventTime() == payment.getTime())
          && !isTooEarly(arrival.event, payment)
          && isClaimable(
              arrival,
              Math.min(payment.getTime(), config.getRetainedTime(payment.firstScoredTime)))) {
        held.remove(arrival);
        claimed.add(arrival);
      }
    }
    claimed.forEach(arrival -> matchLabel(payment, arrival));
  }

  /** An unmatched event from {@code minLabelTime} on may have had a live prediction in time. */
  private boolean isClaimable(Arrival arrival, long minLabelTime) {
    return isWithinRetention(arrival.event.labelTime())
        || arrival.cut == summary.number()
        || (isFinalized()
            && arrival.event.labelTime() >= minLabelTime
            && isListed(arrival, keptTime));
  }

  private boolean isFinalized() {
    return summary.protocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
  }

  private long getExpiryTime() {
    return Math.max(summary.expiry().time(), Long.MIN_VALUE / 2);
  }

  private long getMaxLabelLead() {
    return Math.max(2 * StoreFixture.DAY, config.dedupeWindowMillis());
  }

  private boolean isTooEarly(LabelEvent event, Payment payment) {
    return (event.eventTime() == null && payment.getTime() - event.labelTime() > getMaxLabelLead())
        || belongsToEarlierUse(event, payment);
  }

  private boolean belongsToEarlierUse(LabelEvent event, Payment payment) {
    return event.eventTime() == null
        && event.labelTime() < payment.getTime()
        && paymentsById.get(payment.requestId).stream()
            .filter(other -> other.wasLabeled && other.getTime() < payment.getTime())
            .anyMatch(
                other ->
                    isLive(other.getTime())
                        || (other.getTime() + 2 * initialRetentionMillis >= event.labelTime()
                            && isLive(other.getTime() + 2 * initialRetentionMillis)));
  }

  private void applyAlias(Alias alias) {
    boolean isNew = !requestIdsByAlias.containsKey(alias.name());
    String requestId = requestIdsByAlias.computeIfAbsent(alias.name(), _ -> alias.requestId());
    if (!requestId.equals(alias.requestId())) {
      conflicts.putIfAbsent(
          alias, new AliasConflict(alias.name(), requestId, alias.requestId(), summary.number()));
    }
    for (Arrival arrival : List.copyOf(held)) {
      if (isNew
          && arrival.event.aliased()
          && arrival.event.requestId().equals(alias.name())
          && isClaimable(arrival, getExpiryTime() - getMaxLabelLead())) {
        held.remove(arrival);
        resolved.add(arrival);
        forwarded.add(new Arrival(summary.number(), arrival.event));
      }
    }
  }

  private boolean wasUnmatchedBefore(LabelEvent event, Payment payment) {
    long maxDelayMillis = payment.firstCutTime - payment.firstScoredTime + 5000;
    return event.labelTime() < payment.getTime()
        && isLive(payment.firstCutTime)
        && event.labelTime()
            < retainedTimes.get((int) payment.records.getFirst().cut) - maxDelayMillis;
  }

  private void applyLabel(LabelEvent event, boolean isUnmatched) {
    Payment owner = event.aliased() ? null : findOwner(event);
    if (owner != null
        && (isTooEarly(event, owner) || (isUnmatched && wasUnmatchedBefore(event, owner)))) {
      owner = null;
    }
    boolean matched = owner != null;
    long previousTime = listedTimes.get(listedTimes.size() - 2);
    if (held.stream()
            .anyMatch(
                arrival -> isListed(arrival, previousTime) && isSameEvent(arrival.event, event))
        || (matched
            && owner.labels.stream().anyMatch(arrival -> isSameEvent(arrival.event, event)))) {
      return;
    }
    if (event.aliased() && requestIdsByAlias.containsKey(event.requestId())) {
      resolved.add(new Arrival(summary.number(), event));
      return;
    }
    Arrival arrival = new Arrival(summary.number(), event);
    distinctEvents.add(arrival);
    if (!matched) {
      held.add(arrival);
    } else {
      matchLabel(owner, arrival);
    }
  }

  private void matchLabel(Payment payment, Arrival arrival) {
    if (payment.labels.stream().anyMatch(other -> isSameEvent(other.event, arrival.event))) {
      return;
    }
    payment.wasLabeled = true;
    List<Outcome> before =
        IntStream.range(0, config.windows().size())
            .mapToObj(window -> resolve(payment, window))
            .toList();
    payment.labels.add(arrival);
    if (arrival.event.eventTime() == null
        && arrival.event.labelTime() > payment.getTime() + config.dedupeWindowMillis()) {
      matchedEvents.add(arrival);
    }
    LabelEvent event = arrival.event;
    boolean fraud = event.value() == LabelValue.FRAUD;
    payment.flaggedCut = Math.min(payment.flaggedCut, fraud ? summary.number() : Long.MAX_VALUE);
    int mask = 0;
    for (int window = 0; window < before.size(); window++) {
      Outcome after = resolve(payment, window);
      boolean changed =
          after.label() != before.get(window).label()
              || after.weight() != before.get(window).weight();
      mask |= changed && event.labelTime() <= getWindowEnd(payment, window) ? 1 << window : 0;
    }
    if (mask != 0) {
      effectsByCut
          .getLast()
          .add(
              new LabelEffect(
                      getFeed(event),
                      fraud,
                      payment.getTime(),
                      event.labelTime(),
                      mask,
                      event.attributed())
                  .toString());
    }
  }

  private Payment findOwner(LabelEvent event) {
    List<Payment> live = getLivePayments(event.requestId());
    if (event.eventTime() != null) {
      return live.stream()
          .filter(payment -> payment.getTime() == event.eventTime())
          .findFirst()
          .orElse(null);
    }
    return live.reversed().stream()
        .filter(payment -> payment.getTime() <= event.labelTime())
        .findFirst()
        .orElse(live.isEmpty() ? null : live.getFirst());
  }

  private List<Payment> getLivePayments(String requestId) {
    return paymentsById.getOrDefault(requestId, List.of()).stream()
        .filter(payment -> isLive(payment.getTime()))
        .sorted(Comparator.comparingLong(Payment::getTime))
        .toList();
  }

  private void emitExamples(Payment payment) {
    if (!payment.labels.isEmpty() || !payment.eventsByCut.isEmpty()) {
      payment.eventsByCut.put(summary.number(), getEvents(payment));
    }
    for (int window = 0; window < config.windows().size() && isLive(payment.getTime()); window++) {
      Example last = payment.getExample(window, summary.number());
      Outcome outcome = resolve(payment, window);
      byte[] record = payment.getRecord(summary.number());
      if (payment.getTime() <= summary.frontiers()[window]
          && payment.getTime() > config.windows().get(window).startTime()
          && (last == null
              || !last.outcome().equals(outcome)
              || !Arrays.equals(last.record(), record))) {
        int revision = last == null ? 1 : last.revision() + 1;
        payment.history.add(
            new Example(record, payment.getTime(), window, outcome, revision, summary.number()));
      }
    }
  }

  private Outcome resolve(Payment payment, int window) {
    return NaiveLabels.computeOutcome(
        getEvents(payment),
        payment.getTime(),
        config.windows().get(window).lengthMillis(),
        config.sourcePrecedence());
  }

  private static List<LabelEvent> getEvents(Payment payment) {
    return payment.labels.stream().map(Arrival::event).toList();
  }

  private Outcome[] getOutcomes(Payment payment, long cut, long lastCut) {
    return IntStream.range(0, windowCounts.get((int) lastCut))
        .mapToObj(window -> payment.getExample(window, cut))
        .map(example -> example == null ? null : example.outcome())
        .toArray(Outcome[]::new);
  }

  private void removeStoppedWeights(Payment payment, Outcome[] outcomes, long cut) {
    var events = payment.eventsByCut.floorEntry(cut);
    for (int window = 0; window < outcomes.length && events != null; window++) {
      long windowMillis = config.windows().get(window).lengthMillis();
      if (outcomes[window] != null
          && outcomes[window].sourceIndex() != Outcome.NO_SOURCE
          && NaiveLabels.hasDeclinedLabel(events.getValue(), payment.getTime(), windowMillis)) {
        outcomes[window] = outcomes[window].withoutWeight();
      }
    }
  }

  private static boolean isSameEvent(LabelEvent first, LabelEvent second) {
    return first.requestId().equals(second.requestId())
        && first.aliased() == second.aliased()
        && first.labelTime() == second.labelTime()
        && first.revision() == second.revision()
        && first.value() == second.value()
        && Objects.equals(first.labelId(), second.labelId())
        && Objects.equals(first.eventTime(), second.eventTime())
        && first.dateOnly() == second.dateOnly()
        && first.sourceIndex() == second.sourceIndex();
  }

  private boolean isLive(long time) {
    return time >= summary.expiry().time();
  }

  private boolean isWithinRetention(long time) {
    return time >= retainedTimes.getLast();
  }

  private boolean isListed(Arrival arrival) {
    return isListed(arrival, listedTimes.getLast());
  }

  private boolean isListed(Arrival arrival, long listedTime) {
    return Math.max(arrival.event.labelTime(), retainedTimes.get((int) arrival.cut)) >= listedTime;
  }

  private long getWindowEnd(Payment payment, int window) {
    return payment.getTime() + config.windows().get(window).lengthMillis();
  }

  private int getFeed(LabelEvent event) {
    return config.getFeedIndex(event.sourceIndex(), event.partition());
  }

  private String getBucket(LabelEvent event) {
    return getFeed(event)
        + " "
        + Math.floorDiv(event.labelTime(), JoinActivity.BUCKET_MILLIS) * JoinActivity.BUCKET_MILLIS;
  }
}
