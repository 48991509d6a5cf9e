package labeljoin.connectors.payment;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import labeljoin.api.v1.AggregateInfo;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.label.LabelSink;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The {@link HistoryAggregates} of one file, for the aggregates and predictions of a cluster. */
public final class FileAggregates {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_WARNING = 300;

  /**
   * A row of the file.
   *
   * @param features returns a feature's value by name, or null if it is missing
   */
  public record Row(
      String id, long eventTime, String merchantId, Function<String, @Nullable Object> features) {}

  private final LabeljoinClient client;
  private final Schema schema;
  private final HistoryAggregates history;

  /** {@code openStore} returns an empty temporary store for a name, which the caller closes. */
  public FileAggregates(
      LabeljoinClient client, Discovery cluster, Function<String, KeyValueStore> openStore) {
    this.client = client;
    schema = createSchema(cluster);
    history =
        new HistoryAggregates(
            schema,
            cluster.getDedupeWindowMs(),
            openStore.apply("sort"),
            openStore.apply("index"),
            Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 4));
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

  public void addRow(Row row, @Nullable LabelEvent label) {
    history.addPayment(createRecord(row), label);
  }

  /** Reads the times of the cluster's predictions as of {@code cut}, and computes every value. */
  public void computeValues(long cut) {
    client
        .readExamples(
            ExamplesRequest.newBuilder()
                .setAllPredictions(true)
                .setCut(cut)
                .setFromTimeMs(history.getFromTime())
                .setToTimeMs(history.getToTime())
                .setOmitFeatures(true)
                .build())
        .forEachRemaining(batch -> addClusterPredictions(batch.getPayments()));
    history.computeValues();
  }

  /** See {@link HistoryAggregates#findValues}. */
  public @Nullable Map<String, Number> findValues(Row row) {
    return history.findValues(createRecord(row));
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

  private void addClusterPredictions(PaymentBatch payments) {
    ByteString ids = payments.getRequestIds().getData();
    for (int row = 0, offset = 0; row < payments.getEventTimesMsCount(); row++) {
      int end = offset + payments.getRequestIds().getLengths(row);
      history.addClusterPrediction(
          ids.substring(offset, end).toStringUtf8(), payments.getEventTimesMs(row));
      offset = end;
    }
  }

  private PredictionRecord createRecord(Row row) {
    PredictionRecord record = new PredictionRecord(schema);
    record.setRequestId(row.id);
    record.setMerchantId(row.merchantId);
    record.eventTime = row.eventTime;
    for (int index = 0; index < schema.features().size(); index++) {
      Schema.Feature feature = schema.features().get(index);
      if (!feature.isAggregate()) {
        PaymentTable.setValue(record, index, row.features.apply(feature.name()));
      }
    }
    return record;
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

  static FeatureType toFeatureType(FeatureKind kind) {
    return FeatureType.valueOf(kind.name().replace("FEATURE_KIND_", ""));
  }
}
