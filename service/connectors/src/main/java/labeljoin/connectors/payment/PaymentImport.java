package labeljoin.connectors.payment;

import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.Label;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.client.ScoreRequest;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.LabelFile;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.payment.PaymentTable.Payment;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.core.ServiceException;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.Schema;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Loads past payments and their labels into a cluster. Repeated payments and labels change nothing
 * there, so it can be run again at any time.
 *
 * <p>Each chunk's labels are in a cut before its payments are sent. So no example lacks its label,
 * even if the windows of that time have closed or the import is interrupted. Each later chunk also
 * waits for the join to have the earlier ones, so the import cannot outrun it.
 */
public final class PaymentImport {
  /** The chunks in progress. The client's limit of pending requests must exceed their rows. */
  private static final int CONCURRENCY = 16;

  /**
   * What is imported, beyond the table's {@link PaymentTable.Mapping}.
   *
   * @param source the source of every label, if the table has no column of sources
   */
  public record Settings(@Nullable String source, boolean skipsExpired) {}

  /** The rows so far. */
  public record Counts(long paymentCount, long labelCount, long expiredCount) {
    private Counts add(Counts other) {
      return new Counts(
          paymentCount + other.paymentCount,
          labelCount + other.labelCount,
          expiredCount + other.expiredCount);
    }
  }

  private final LabeljoinClient client;
  private final PaymentTable.Mapping mapping;
  private final Settings settings;
  private final List<String> sourceNames;
  private final LabelFile.TimeRange range;
  private final PaymentTable payments;
  private final int[] featureIndexes;
  private final Map<String, Integer> columnsByName = new HashMap<>();
  private @Nullable FileAggregates aggregates;
  private volatile Counts counts = new Counts(0, 0, 0);

  /** Checks every row of {@code table}, and sends nothing. */
  public PaymentImport(
      LabeljoinClient client,
      Table table,
      PaymentTable.Mapping mapping,
      Settings settings,
      List<String> sourceNames)
      throws IOException {
    this.client = client;
    this.mapping = mapping;
    this.settings = settings;
    this.sourceNames = sourceNames;
    range = new LabelSink(client, sourceNames.getFirst()).readTimeRange(settings.skipsExpired);
    var allFeatures = LabelSink.await(client.fetchSchema()).getFeatures();
    List<String> columnNames;
    try (RowReader reader = table.openRows(mapping.listNamed())) {
      columnNames = reader.getColumnNames();
    }
    List<String> inexactNames =
        allFeatures.stream()
            .filter(feature -> !feature.getRetired())
            .map(feature -> feature.getName())
            .filter(name -> !columnNames.contains(name))
            .toList();
    // With its retired features, a repeated row still matches its record. An active feature has
    // priority for a column, and no earlier import has read an ambiguous one.
    List<Schema.Feature> features =
        allFeatures.stream()
            .filter(
                feature ->
                    !feature.getRetired()
                        || (TableReader.findColumns(inexactNames, feature.getName()).length == 0
                            && (Collections.frequency(columnNames, feature.getName()) == 1
                                || TableReader.findColumns(columnNames, feature.getName()).length
                                    <= 1)))
            .map(
                feature ->
                    new Schema.Feature(
                        feature.getName(),
                        FileAggregates.toFeatureType(feature.getKind()),
                        feature.getRetired()))
            .toList();
    payments = new PaymentTable(table, mapping, features, payment -> checkPayment(table, payment));
    featureIndexes =
        payments.getFeatures().stream()
            .map(Schema.Feature::name)
            .mapToInt(client.getSchema()::getIndex)
            .toArray();
    payments
        .getFeatures()
        .forEach(feature -> columnsByName.put(feature.name(), columnsByName.size()));
  }

  public PaymentTable getPayments() {
    return payments;
  }

  public LabelFile.TimeRange getTimeRange() {
    return range;
  }

  /**
   * Returns once every row is durable, and counts in the aggregates of later payments.
   *
   * @param openStore see {@link FileAggregates}; not called for a cluster without aggregates
   */
  public Counts run(Function<String, KeyValueStore> openStore, Consumer<Counts> onProgress)
      throws IOException {
    Discovery cluster = LabelSink.await(client.getDiscovery());
    if (cluster.getAggregatesCount() > 0) {
      FileAggregates file = new FileAggregates(client, cluster, openStore);
      payments.readPayments(
          CONCURRENCY,
          chunk -> chunk,
          chunk ->
              chunk.forEach(payment -> file.addRow(toRow(payment), createLabelEvent(payment))));
      file.computeValues(flushCut());
      aggregates = file;
    }
    payments.readPayments(
        CONCURRENCY,
        this::sendChunk,
        sent -> {
          counts = counts.add(sent);
          onProgress.accept(counts);
        });
    if (aggregates != null) {
      aggregates.waitUntilApplied(flushCut());
    }
    return counts;
  }

  private FileAggregates.Row toRow(Payment payment) {
    return new FileAggregates.Row(
        payment.id(),
        payment.eventTime(),
        payment.merchantId(),
        name -> {
          Integer column = columnsByName.get(name);
          return column == null ? null : payment.values()[column];
        });
  }

  private @Nullable LabelEvent createLabelEvent(Payment payment) {
    return payment.label() == null
        ? null
        : FileAggregates.createLabelEvent(
            payment.id(),
            payment.labelTime(),
            LabelValue.valueOf(payment.label().name().replace("LABEL_VALUE_", "")),
            sourceNames.indexOf(findSource(payment)),
            payment.dateOnly());
  }

  private void checkPayment(Table table, Payment payment) {
    if (!table.hasTypedNumbers()) {
      Stream.of(mapping.idColumn(), mapping.merchantColumn())
          .filter(Objects::nonNull)
          .forEach(
              name -> payment.row().getStringCell(name).checkExportedId("import it from Parquet"));
    }
    range.contains(mapping.times(), payment.row(), payment.eventTime());
    TimeColumns labelTimes = mapping.labelTimes();
    if (payment.label() != null && labelTimes != null) {
      range.checkNotAhead(labelTimes, payment.row(), payment.labelTime());
      findSource(payment);
    }
  }

  private String findSource(Payment payment) {
    String column = mapping.sourceColumn();
    if (column == null) {
      return Objects.requireNonNull(settings.source);
    }
    Cell cell = payment.row().getCell(column);
    return sourceNames.contains(cell.text())
        ? cell.text()
        : sourceNames.stream()
            .filter(cell.text()::equalsIgnoreCase)
            .findFirst()
            .orElseThrow(
                () -> cell.createError("is not a label source; the sources are " + sourceNames));
  }

  private Counts sendChunk(List<Payment> chunk) {
    long minTime = fetchMinTime();
    List<Payment> live = chunk.stream().filter(payment -> payment.eventTime() >= minTime).toList();
    long labelCount = sendLabels(live);
    // Labels and payments are in different streams, so a cut could otherwise take the payments
    // first.
    if (labelCount > 0 || counts.paymentCount() > 0) {
      flushCut();
    }
    List<CompletableFuture<?>> replies =
        live.stream().<CompletableFuture<?>>map(this::sendPayment).toList();
    long paymentCount = 0;
    for (int index = 0; index < live.size(); index++) {
      paymentCount += awaitReply(replies.get(index), live.get(index)) ? 1 : 0;
    }
    return new Counts(paymentCount, labelCount, chunk.size() - paymentCount);
  }

  /** Returns the event time before which a payment is skipped now. */
  private long fetchMinTime() {
    if (!settings.skipsExpired) {
      return range.minTime();
    }
    Discovery cluster = LabelSink.await(client.getDiscovery());
    return cluster.getClockUnconfirmed()
        ? range.minTime()
        : Math.max(range.minTime(), cluster.getNowMs() - cluster.getRetentionMs());
  }

  /** Of the rows of one prediction, only the one that the aggregates have counted is sent. */
  private CompletableFuture<?> sendPayment(Payment payment) {
    Map<String, Number> values =
        aggregates == null ? Map.of() : aggregates.findValues(toRow(payment));
    return values == null
        ? CompletableFuture.completedFuture(null)
        : client.scoreWhenReady(createRequest(payment).markImported(values));
  }

  /** Returns a joined cut with all that has been acknowledged. */
  private long flushCut() {
    while (true) {
      try {
        return LabelSink.await(client.flush()).getNumber();
      } catch (LabeljoinException e) {
        if (e.getCode() != Status.Code.UNAVAILABLE
            && e.getCode() != Status.Code.DEADLINE_EXCEEDED) {
          throw e;
        }
        // This throws if the cluster is down, and not merely behind.
        LabelSink.await(client.getDiscovery());
        LoggerFactory.getLogger(PaymentImport.class)
            .warn("the join is behind; retrying: {}", e.getMessage());
      }
    }
  }

  private long sendLabels(List<Payment> chunk) {
    Map<String, List<Label>> labelsBySource = new TreeMap<>();
    for (Payment payment : chunk) {
      if (payment.label() != null) {
        labelsBySource
            .computeIfAbsent(findSource(payment), _ -> new ArrayList<>())
            .add(
                Label.newBuilder()
                    .setRequestId(payment.id())
                    .setLabelTimeMs(payment.labelTime())
                    .setDateOnly(payment.dateOnly())
                    .setValue(payment.label())
                    .build());
      }
    }
    labelsBySource.forEach(
        (source, labels) ->
            new LabelSink(client, source)
                .send(/* partition= */ null, labels)
                .ifPresent(
                    reason -> {
                      throw new ConnectorException(reason);
                    }));
    return labelsBySource.values().stream().mapToLong(List::size).sum();
  }

  /** Returns false for a payment that has expired since the import began, if those are skipped. */
  private boolean awaitReply(CompletableFuture<?> reply, Payment payment) {
    try {
      reply.join();
      return true;
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof LabeljoinException failure)) {
        throw e;
      } else if (failure.getCode() != Status.Code.INVALID_ARGUMENT) {
        // While deletion lags, as after a restore, the refusal of an expired payment is retryable.
        if (payment.eventTime() < fetchMinTime()) {
          return false;
        }
        throw failure;
      } else if (settings.skipsExpired
          && failure.getReason().equals(ServiceException.EVENT_TIME_EXPIRED)) {
        return false;
      }
      throw mapping
          .times()
          .getCell(payment.row())
          .createError("is in a row that the cluster refused: " + failure.getMessage());
    }
  }

  private ScoreRequest createRequest(Payment payment) {
    ScoreRequest request =
        client.createRequest(payment.id(), payment.eventTime(), payment.merchantId());
    for (int column = 0; column < featureIndexes.length; column++) {
      int index = featureIndexes[column];
      switch (payment.values()[column]) {
        case null -> {}
        case Float value -> request.setFloat32(index, value);
        case Double value -> request.setFloat64(index, value);
        case Long value -> request.setInt64(index, value);
        case Boolean value -> request.setBool(index, value);
        case Object text -> request.setString(index, text.toString());
      }
    }
    return request;
  }
}
