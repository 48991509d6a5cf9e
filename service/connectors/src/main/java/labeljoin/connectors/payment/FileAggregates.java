package labeljoin.connectors.payment;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import labeljoin.api.v1.AggregateInfo;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.client.column.FeatureColumnWriter;
import labeljoin.client.column.PaymentBatchWriter;
import labeljoin.connectors.history.HistoryAggregates;
import labeljoin.connectors.history.RowValues;
import labeljoin.connectors.label.LabelSink;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The {@link HistoryAggregates} of one file, for the aggregates and predictions of a cluster. */
public final class FileAggregates implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_WARNING = 300;
  private static final int ERASURE_QUERY_ROW_COUNT = 1024;

  /**
   * A row of the file.
   *
   * @param features returns a feature's value by name, or null if it is missing
   */
  public record Row(
      String id,
      long eventTime,
      String merchantId,
      Function<String, @Nullable Object> features,
      @Nullable LabelEvent label) {}

  private final LabeljoinClient client;
  private final Schema schema;

  /** The features of {@link #schema} before its aggregates. */
  private final int inputCount;

  private final HistoryAggregates history;
  private final boolean hasErasures;

  /** {@code createDisk} returns an empty temporary disk for a name, which the caller deletes. */
  public FileAggregates(
      LabeljoinClient client, Discovery cluster, Function<String, Disk> createDisk) {
    this.client = client;
    hasErasures = detectErasures(client);
    schema = createSchema(cluster);
    inputCount = schema.features().size() - schema.listAggregates().size();
    history =
        new HistoryAggregates(
            schema, cluster.getDedupeWindowMs(), createDisk, Runtime.getRuntime().maxMemory() / 4);
  }

  public static LabelEvent createLabelEvent(
      String id, long labelTime, LabelValue value, int sourceIndex, boolean dateOnly) {
    return new LabelEvent(
        id,
        labelTime,
        0,
        value,
        sourceIndex,
        0,
        /* aliased= */ false,
        /* attributed= */ false,
        null,
        null,
        dateOnly);
  }

  /**
   * Adds consecutive rows, after {@code firstRowIndex} earlier ones. A row of an erased id counts
   * for no other, and has no values. Thread-safe.
   */
  public void addRows(long firstRowIndex, Stream<Row> rows) {
    long rowIndex = firstRowIndex;
    for (var batches = Iterators.partition(rows.iterator(), ERASURE_QUERY_ROW_COUNT);
        batches.hasNext(); ) {
      List<Row> batch = batches.next();
      addBatch(rowIndex, batch);
      rowIndex += batch.size();
    }
  }

  private void addBatch(long firstRowIndex, List<Row> rows) {
    Set<String> erasedIds =
        hasErasures
            ? Set.copyOf(
                LabelSink.await(client.findErasedIds(Lists.transform(rows, Row::id)))
                    .getRequestIdsList())
            : Set.of();
    PredictionRecord record = new PredictionRecord(schema);
    history.addRows(
        writer -> {
          for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            if (!erasedIds.contains(row.id)) {
              fillRecord(row, record);
              writer.addPayment(firstRowIndex + index, record, row.label);
            }
          }
        });
  }

  /** A cluster that may still roll back to release 0.4.0 cannot tell, and imports as that did. */
  private static boolean detectErasures(LabeljoinClient client) {
    // This waits while the join is down.
    PaymentSender.flushCut(client);
    try {
      return LabelSink.await(client.findErasedIds(List.of())).getHasErasures();
    } catch (LabeljoinException e) {
      if (e.getCode() != Status.Code.FAILED_PRECONDITION
          && e.getCode() != Status.Code.UNIMPLEMENTED) {
        throw e;
      }
      LoggerFactory.getLogger(FileAggregates.class)
          .warn(
              "until `labeljoin upgrade finalize`, rows of erased ids count in the other rows' aggregates");
      return false;
    }
  }

  /** Reads the times of the cluster's predictions as of {@code cut}, and computes every value. */
  public void computeValues(long cut) {
    history.addRows(
        writer ->
            readClusterPredictions(
                client,
                cut,
                history.getFromTime(),
                history.getToTime(),
                writer::addClusterPrediction));
    history.computeValues();
  }

  /** Passes on the request id and time of each prediction in {@code [fromTime, toTime)}. */
  static void readClusterPredictions(
      LabeljoinClient client,
      long cut,
      long fromTime,
      long toTime,
      ObjLongConsumer<byte[]> consumer) {
    client
        .readExamples(
            ExamplesRequest.newBuilder()
                .setAllPredictions(true)
                .setCut(cut)
                .setFromTimeMs(fromTime)
                .setToTimeMs(toTime)
                .setOmitFeatures(true)
                .build())
        .forEachRemaining(
            batch -> {
              PaymentBatch payments = batch.getPayments();
              ByteString ids = payments.getRequestIds().getData();
              for (int row = 0, offset = 0; row < payments.getEventTimesMsCount(); row++) {
                int end = offset + payments.getRequestIds().getLengths(row);
                consumer.accept(
                    ids.substring(offset, end).toByteArray(), payments.getEventTimesMs(row));
                offset = end;
              }
            });
  }

  /** See {@link HistoryAggregates#readValues}. */
  public RowValues readValues(int rowCount) {
    return history.readValues(rowCount);
  }

  /** Returns the values of the next row that are not missing, by name. It must not be skipped. */
  public Map<String, Number> readValuesByName() {
    PredictionRecord record = new PredictionRecord(schema);
    history.readValues(1).copyValues(0, record);
    Map<String, Number> values = new LinkedHashMap<>();
    for (int index = 0; index < record.getFeatureCount(); index++) {
      if (PaymentTable.getValue(record, index) instanceof Number value) {
        values.put(schema.features().get(index).name(), value);
      }
    }
    return values;
  }

  /** Adds a column for each aggregate to {@code batch}, with the values of {@code rows}. */
  void writeColumns(RowValues values, int[] rows, PaymentBatchWriter batch) {
    List<Schema.Feature> features = schema.features();
    FeatureColumnWriter[] columns = new FeatureColumnWriter[features.size()];
    for (int index = inputCount; index < columns.length; index++) {
      Schema.Feature feature = features.get(index);
      columns[index] = batch.addAggregate(feature.name(), toFeatureKind(feature.type()));
    }
    PredictionRecord record = new PredictionRecord(schema);
    for (int row : rows) {
      values.copyValues(row, record);
      for (int index = inputCount; index < columns.length; index++) {
        if (record.isPresent(index)) {
          columns[index].addBits(record.getBits(index));
        } else {
          columns[index].addMissing();
        }
      }
    }
  }

  /** Returns once every later request counts the predictions and labels of {@code cut}. */
  public void waitUntilApplied(long cut) {
    for (int pollCount = 1; LabelSink.await(client.getAggregateCut()) < cut; pollCount++) {
      if (pollCount % POLLS_PER_WARNING == 0) {
        LoggerFactory.getLogger(FileAggregates.class)
            .warn("waiting until the copies of the aggregates have applied cut {}", cut);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public void close() {
    history.close();
  }

  private void fillRecord(Row row, PredictionRecord record) {
    record.clearFeatures();
    record.setRequestId(row.id);
    record.setMerchantId(row.merchantId);
    record.eventTime = row.eventTime;
    for (int index = 0; index < inputCount; index++) {
      PaymentTable.setValue(record, index, row.features.apply(schema.features().get(index).name()));
    }
  }

  /** Has only the aggregates' keys and inputs, and omits an aggregate of a retired feature. */
  private static Schema createSchema(Discovery cluster) {
    List<String> retiredNames =
        cluster.getFeaturesList().stream()
            .filter(FeatureInfo::getRetired)
            .map(FeatureInfo::getName)
            .toList();
    List<AggregateInfo> aggregates =
        cluster.getAggregatesList().stream()
            .filter(
                item ->
                    !retiredNames.contains(item.getKey())
                        && !retiredNames.contains(item.getFeature()))
            .toList();
    List<Schema.Feature> features = new ArrayList<>();
    for (FeatureInfo feature : cluster.getFeaturesList()) {
      String name = feature.getName();
      if (aggregates.stream()
          .anyMatch(item -> item.getKey().equals(name) || item.getFeature().equals(name))) {
        features.add(new Schema.Feature(name, toFeatureType(feature.getKind()), false));
      }
    }
    List<String> names = features.stream().map(Schema.Feature::name).toList();
    for (AggregateInfo item : aggregates) {
      var function = Aggregate.Function.valueOf(item.getFunction().toUpperCase(Locale.ROOT));
      features.add(
          Schema.Feature.createAggregate(
              item.getName(),
              toFeatureType(item.getKind()),
              new Aggregate(
                  findOperand(names, item.getKey()),
                  function,
                  function.hasInput() ? findOperand(names, item.getFeature()) : Aggregate.NO_INPUT,
                  item.getWindowMs() + "ms",
                  item.getWindowMs())));
    }
    return new Schema(features);
  }

  private static int findOperand(List<String> featureNames, String name) {
    return name.equals("merchant_id")
        ? Aggregate.MERCHANT_ID
        : Objects.checkIndex(featureNames.indexOf(name), featureNames.size());
  }

  static FeatureKind toFeatureKind(FeatureType type) {
    return FeatureKind.valueOf("FEATURE_KIND_" + type.name());
  }

  static FeatureType toFeatureType(FeatureKind kind) {
    return FeatureType.valueOf(kind.name().replace("FEATURE_KIND_", ""));
  }
}
