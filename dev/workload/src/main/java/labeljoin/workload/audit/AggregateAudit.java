package labeljoin.workload.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Checks served aggregates against rule 14. A value must lie between those of the predictions that
 * must count and those that may. Nothing bounds when a cut is applied, so {@code fraud_count} has
 * only an upper bound here, and a prediction must count only if it had values itself.
 */
final class AggregateAudit {
  static final int MAX_SMALL_KEY_COUNT = 256;
  static final long LARGE_KEY_SLACK_WALL_MILLIS = 1000;

  /** What a large key may lack while no node has failed. */
  static final long LARGE_KEY_LAG_WALL_MILLIS = 100;

  static final int LARGE_KEY_WINDOW_DIVISOR = 30;
  static final int MAX_EXACT_DISTINCT_COUNT = 64;
  static final double DISTINCT_COUNT_ERROR = 0.05;
  static final double RELATIVE_ERROR = 1e-4;

  /** One way in which an id may count: a request's content, at one of the id's event times. */
  private record Row(ScoreRequest request, long time, List<History.ScoreCall> calls) {}

  /** {@code required} and {@code optional} are disjoint. */
  private record Window(List<Row> required, List<Row> optional) {
    Stream<Row> streamAll() {
      return Stream.concat(required.stream(), optional.stream());
    }
  }

  /** With NaN for both, the value must be missing. */
  private record Bounds(double min, double max) {}

  private final Pipeline pipeline;
  private final AuditOptions options;
  private final AuditReport report;
  private final Map<String, List<History.ScoreCall>> callsById = new LinkedHashMap<>();
  private final Map<String, List<Long>> fraudTimesById = new HashMap<>();

  /** The keys for which an id's example has a value. The sets are shared. */
  private final Map<String, Set<String>> valuedKeysById = new HashMap<>();

  private final Map<Set<String>, Set<String>> keySets = new HashMap<>();
  private final NavigableSet<Long> failureTimes = new TreeSet<>();
  private int readCount;
  private int missingCount;

  AggregateAudit(Pipeline pipeline, AuditOptions options, AuditReport report) {
    this.pipeline = pipeline;
    this.options = options;
    this.report = report;
  }

  /** Call it for every example, before {@link #checkRecords}. */
  void addExample(ServedRecord record) {
    if (!pipeline.aggregates().isEmpty()) {
      Set<String> keys =
          pipeline.aggregates().stream()
              .filter(
                  aggregate ->
                      !isFraudCount(aggregate)
                          && record.derivedFeatures().containsKey(aggregate.name()))
              .map(Pipeline.Aggregate::key)
              .collect(Collectors.toSet());
      valuedKeysById.put(record.request().requestId(), keySets.computeIfAbsent(keys, _ -> keys));
    }
  }

  /** Skips a record whose id was sent with several contents or event times. */
  void checkRecords(History history, Collection<ServedRecord> records) {
    if (pipeline.aggregates().isEmpty()) {
      return;
    } else if (options.allowsOtherClients()) {
      report.addNote("the aggregates were skipped: they may count other clients' payments");
      return;
    }
    indexHistory(history);
    for (String key :
        pipeline.aggregates().stream().map(Pipeline.Aggregate::key).distinct().toList()) {
      Map<Object, List<Row>> rowsByValue = groupRows(key);
      for (ServedRecord record : records) {
        List<History.ScoreCall> calls = callsById.get(record.request().requestId());
        if (calls != null && hasOneRequest(calls)) {
          checkKey(key, record, calls, rowsByValue.get(getValue(record.request(), key)));
        }
      }
    }
    report.expect(
        Check.AGGREGATES,
        readCount == 0 || missingCount < readCount,
        () -> "all " + readCount + " sampled keys lack their aggregates");
    report.addNote(
        "aggregates were missing for %d of %d sampled keys of current requests"
            .formatted(missingCount, readCount));
  }

  private void indexHistory(History history) {
    for (History.ScoreCall call : history.getScoreCalls()) {
      if (call.mayHaveFailureAtSend) {
        failureTimes.add(call.sendTime);
      }
      if (call.mayHaveFailureAtReply) {
        failureTimes.add(call.replyTime);
      }
    }
    for (History.ScoreCall call : history.getScoreCalls()) {
      if (!call.isRefused) {
        callsById.computeIfAbsent(call.request.requestId(), _ -> new ArrayList<>(1)).add(call);
      }
    }
    for (History.LabelCall call : history.getLabelCalls()) {
      for (Label label : call.batch.labels()) {
        if (!call.isRefused && label.value() == Label.Value.FRAUD) {
          fraudTimesById
              .computeIfAbsent(label.requestId(), _ -> new ArrayList<>(1))
              .add(label.labelTime() + (label.dateOnly() ? Pipeline.DAY : 0));
        }
      }
    }
  }

  /** Returns the rows of each value of {@code key}, in ascending time. */
  private Map<Object, List<Row>> groupRows(String key) {
    Map<Object, List<Row>> rowsByValue = new HashMap<>();
    for (List<History.ScoreCall> calls : callsById.values()) {
      List<ScoreRequest> requests =
          hasOneRequest(calls)
              ? List.of(calls.getFirst().request)
              : calls.stream().map(call -> call.request).toList();
      for (ScoreRequest request : requests) {
        Object value = getValue(request, key);
        if (value != null) {
          requests.stream()
              .map(ScoreRequest::eventTime)
              .filter(time -> Math.abs(time - request.eventTime()) <= pipeline.dedupeWindowMillis())
              .distinct()
              .forEach(
                  time ->
                      rowsByValue
                          .computeIfAbsent(value, _ -> new ArrayList<>(1))
                          .add(new Row(request, time, calls)));
        }
      }
    }
    rowsByValue.values().forEach(rows -> rows.sort(Comparator.comparingLong(Row::time)));
    return rowsByValue;
  }

  /** {@code rows} is null if the record lacks the key. */
  private void checkKey(
      String key, ServedRecord record, List<History.ScoreCall> calls, @Nullable List<Row> rows) {
    List<Pipeline.Aggregate> aggregates =
        pipeline.aggregates().stream().filter(aggregate -> aggregate.key().equals(key)).toList();
    ScoreRequest request = record.request();
    History.ScoreCall firstCall =
        calls.stream().min(Comparator.comparingLong(call -> call.sendTick)).orElseThrow();
    Map<String, Number> imported = firstCall.importedAggregates;
    if (imported != null) {
      report.expect(
          Check.AGGREGATES,
          aggregates.stream()
              .map(Pipeline.Aggregate::name)
              .allMatch(
                  name -> Objects.equals(imported.get(name), record.derivedFeatures().get(name))),
          () -> "the request was imported with the aggregates " + imported + ", but has " + record);
      return;
    }
    boolean hasValues =
        aggregates.stream()
            .anyMatch(aggregate -> record.derivedFeatures().containsKey(aggregate.name()));
    if (rows == null || firstCall.sendTime - request.eventTime() > options.getMaxCurrentAge()) {
      report.expect(
          Check.AGGREGATES,
          !hasValues,
          () -> "the request is old or lacks " + key + ", but has its aggregates: " + record);
      return;
    }
    readCount++;
    missingCount += hasValues ? 0 : 1;
    boolean isLarge =
        mayBeLarge(
            rows,
            aggregates.stream().mapToLong(Pipeline.Aggregate::windowMillis).max().orElseThrow());
    for (Pipeline.Aggregate aggregate : aggregates) {
      Number value = record.derivedFeatures().get(aggregate.name());
      if (value != null) {
        Bounds bounds =
            computeBounds(aggregate, request, selectRows(aggregate, firstCall, rows, isLarge));
        double error = value instanceof Long ? 0 : RELATIVE_ERROR * Math.abs(value.doubleValue());
        report.expect(
            Check.AGGREGATES,
            value.doubleValue() >= bounds.min - error && value.doubleValue() <= bounds.max + error,
            () ->
                "%s: %s is %s, expected %s to %s"
                    .formatted(
                        request.requestId(), aggregate.name(), value, bounds.min, bounds.max));
      }
    }
  }

  private static boolean mayBeLarge(List<Row> rows, long windowMillis) {
    for (int index = MAX_SMALL_KEY_COUNT; index < rows.size(); index++) {
      if (rows.get(index).time - rows.get(index - MAX_SMALL_KEY_COUNT).time <= windowMillis) {
        return true;
      }
    }
    return false;
  }

  private Window selectRows(
      Pipeline.Aggregate aggregate, History.ScoreCall call, List<Row> rows, boolean isLarge) {
    long toTime = call.request.eventTime();
    long fromTime = toTime - aggregate.windowMillis();
    long slackMillis = isLarge ? (long) (LARGE_KEY_SLACK_WALL_MILLIS * options.clockSpeed()) : 0;
    // A retry that is later than the slack lacks nothing from before the first call.
    boolean mayHaveFailure =
        !failureTimes
            .subSet(call.sendTime - slackMillis, true, call.sendTime + slackMillis, true)
            .isEmpty();
    long lagMillis =
        isLarge && !mayHaveFailure
            ? (long) (LARGE_KEY_LAG_WALL_MILLIS * options.clockSpeed())
            : slackMillis;
    long earliestTime =
        fromTime - (isLarge ? aggregate.windowMillis() / LARGE_KEY_WINDOW_DIVISOR : 0);
    Window window = new Window(new ArrayList<>(), new ArrayList<>());
    for (Row row : rows) {
      if (row.request.requestId().equals(call.request.requestId())) {
        continue;
      }
      if (isFraudCount(aggregate)) {
        if (fraudTimesById.getOrDefault(row.request.requestId(), List.of()).stream()
            .anyMatch(time -> time > earliestTime && time <= toTime + slackMillis)) {
          window.optional.add(row);
        }
      } else if (row.time > earliestTime && row.time <= toTime + slackMillis) {
        boolean isRequired =
            row.time > fromTime
                && row.time <= toTime
                && mustCount(row, aggregate.key(), call, lagMillis);
        (isRequired ? window.required : window.optional).add(row);
      }
    }
    return window;
  }

  /** The history does not say which call logged the example's record, so each must have ended. */
  private boolean mustCount(Row row, String key, History.ScoreCall reader, long lagMillis) {
    return valuedKeysById.getOrDefault(row.request.requestId(), Set.of()).contains(key)
        && row.calls.stream()
            .allMatch(
                call ->
                    call.acknowledgeTick < reader.sendTick
                        && call.replyTime + lagMillis <= reader.sendTime)
        && hasOneRequest(row.calls);
  }

  private static Bounds computeBounds(
      Pipeline.Aggregate aggregate, ScoreRequest request, Window window) {
    if (aggregate.feature() == null) {
      return new Bounds(window.required.size(), (double) window.streamAll().count());
    }
    String feature = aggregate.feature();
    if (aggregate.function().equals("distinct_count")) {
      double min = (double) streamValues(window.required.stream(), feature).distinct().count();
      double max = (double) streamValues(window.streamAll(), feature).distinct().count();
      return new Bounds(
          max > MAX_EXACT_DISTINCT_COUNT ? min * (1 - DISTINCT_COUNT_ERROR) : min,
          max > MAX_EXACT_DISTINCT_COUNT ? max * (1 + DISTINCT_COUNT_ERROR) : max);
    }
    double[] required =
        streamValues(window.required.stream(), feature)
            .mapToDouble(AggregateAudit::toNumber)
            .toArray();
    double[] optional =
        streamValues(window.optional.stream(), feature)
            .mapToDouble(AggregateAudit::toNumber)
            .sorted()
            .toArray();
    double sum = DoubleStream.of(required).sum();
    return switch (aggregate.function()) {
      case "sum" ->
          new Bounds(
              sum + DoubleStream.of(optional).filter(value -> value < 0).sum(),
              sum + DoubleStream.of(optional).filter(value -> value > 0).sum());
      case "max" ->
          new Bounds(
              DoubleStream.of(required)
                  .max()
                  .orElse(optional.length > 0 ? optional[0] : Double.NaN),
              DoubleStream.concat(DoubleStream.of(required), DoubleStream.of(optional))
                  .max()
                  .orElse(Double.NaN));
      case "mean" -> computeMeanBounds(sum, required.length, optional);
      case "ratio_to_mean" ->
          computeRatioBounds(
              getValue(request, feature), computeMeanBounds(sum, required.length, optional));
      default -> throw new IllegalArgumentException("unknown function " + aggregate.function());
    };
  }

  /** The extreme means add a prefix or a suffix of the sorted {@code optional} values. */
  private static Bounds computeMeanBounds(double sum, int count, double[] optional) {
    double min = count > 0 ? sum / count : Double.POSITIVE_INFINITY;
    double max = count > 0 ? sum / count : Double.NEGATIVE_INFINITY;
    double lowSum = sum;
    double highSum = sum;
    for (int addedCount = 1; addedCount <= optional.length; addedCount++) {
      lowSum += optional[addedCount - 1];
      highSum += optional[optional.length - addedCount];
      min = Math.min(min, lowSum / (count + addedCount));
      max = Math.max(max, highSum / (count + addedCount));
    }
    return count + optional.length == 0 ? new Bounds(Double.NaN, Double.NaN) : new Bounds(min, max);
  }

  private static Bounds computeRatioBounds(@Nullable Object ownValue, Bounds mean) {
    if (ownValue == null) {
      return new Bounds(Double.NaN, Double.NaN);
    } else if (mean.min <= 0 && mean.max >= 0) {
      return new Bounds(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
    }
    double first = toNumber(ownValue) / mean.min;
    double second = toNumber(ownValue) / mean.max;
    return new Bounds(Math.min(first, second), Math.max(first, second));
  }

  private static Stream<Object> streamValues(Stream<Row> rows, String feature) {
    return rows.map(row -> getValue(row.request, feature)).filter(Objects::nonNull);
  }

  private static @Nullable Object getValue(ScoreRequest request, String name) {
    return name.equals("merchant_id") ? request.merchantId() : request.features().get(name);
  }

  private static double toNumber(Object value) {
    return value instanceof Boolean flag ? (flag ? 1 : 0) : ((Number) value).doubleValue();
  }

  private static boolean isFraudCount(Pipeline.Aggregate aggregate) {
    return aggregate.function().equals("fraud_count");
  }

  private static boolean hasOneRequest(List<History.ScoreCall> calls) {
    return calls.stream().skip(1).allMatch(call -> call.request.equals(calls.getFirst().request));
  }
}
