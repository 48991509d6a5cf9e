package labeljoin.connectors.payment;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.Label;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.column.PaymentBatchWriter;
import labeljoin.connectors.history.RowValues;
import labeljoin.connectors.label.LabelFile;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.payment.PaymentTable.Chunk;
import labeljoin.connectors.payment.PaymentTable.Payment;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Loads past payments and their labels into a cluster. Repeated payments and labels change nothing
 * there, so it can be run again at any time.
 *
 * <p>One pass checks every row and sets the labels aside, and another sends the payments. A cluster
 * with aggregates needs a third between them.
 */
public final class PaymentImport implements Closeable {
  /** The chunks in progress must fill the client's window of batches. */
  private static final int MAX_CHUNK_COUNT = 128;

  private static final long HEAP_BYTES_PER_CHUNK = 16 << 20;

  /**
   * What is imported, beyond the table's {@link PaymentTable.Mapping}.
   *
   * @param source the source of every label, if the table has no column of sources
   */
  public record Settings(@Nullable String source, boolean skipsExpired) {}

  /** The rows so far. */
  public record Counts(long paymentCount, long labelCount, long expiredCount) {}

  private final LabeljoinClient client;
  private final PaymentTable.Mapping mapping;
  private final Settings settings;
  private final List<String> sourceNames;
  private final LabelFile.TimeRange range;
  private final PaymentTable payments;

  /** The columns of the string features that are keys of aggregates. */
  private final List<String> keyColumnNames;

  private final LabelSpool labels = new LabelSpool();
  private PredictionTimes predictionTimes = new PredictionTimes();

  private LongSummaryStatistics paymentTimes = new LongSummaryStatistics();

  private final Map<String, Integer> featureIndexesByName = new HashMap<>();
  private Counts counts = new Counts(0, 0, 0);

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
    List<String> keyNames =
        LabelSink.await(client.getDiscovery()).getAggregatesList().stream()
            .filter(aggregate -> !aggregate.getState().equals("retired"))
            .map(aggregate -> aggregate.getKey())
            .toList();
    keyColumnNames =
        features.stream()
            .filter(feature -> feature.type() == FeatureType.STRING && !feature.retired())
            .map(Schema.Feature::name)
            .filter(name -> TableReader.findColumns(mapping.listNamed(), name).length == 0)
            .filter(
                name ->
                    keyNames.contains(name)
                        && TableReader.findColumns(columnNames, name).length == 1)
            .toList();
    try {
      payments = new PaymentTable(table, mapping, features, new RowChecker(table));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    for (Schema.Feature feature : payments.getFeatures()) {
      featureIndexesByName.put(feature.name(), featureIndexesByName.size());
    }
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
   * @param createDisk see {@link FileAggregates}; not called for a cluster without aggregates
   */
  public Counts run(Function<String, Disk> createDisk, Consumer<Counts> onProgress)
      throws IOException {
    Discovery cluster = LabelSink.await(client.getDiscovery());
    resolvePredictionTimes(cluster.getDedupeWindowMs());
    PaymentSender sender =
        new PaymentSender(
            client, labels, predictionTimes.openCursor(), sourceNames, mapping.times(), range);
    PredictionTimes.Cursor cursor = predictionTimes.openCursor();
    AtomicLong endRowIndex = new AtomicLong();
    if (cluster.getAggregatesCount() == 0) {
      sendChunks(
          rowCount -> {
            Map<Long, Long> retries = cursor.readRetries(endRowIndex.addAndGet(rowCount));
            return chunk ->
                sendChunk(
                    sender,
                    chunk,
                    retries,
                    row -> retries.isEmpty() || !retries.containsKey(chunk.firstRowIndex() + row),
                    (_, _) -> {});
          },
          onProgress);
      return counts;
    }
    try (FileAggregates aggregates = new FileAggregates(client, cluster, createDisk)) {
      computeAggregates(aggregates);
      sendChunks(
          rowCount -> {
            RowValues values = aggregates.readValues(rowCount);
            Map<Long, Long> retries = cursor.readRetries(endRowIndex.addAndGet(rowCount));
            // Of the rows of one prediction, only the one that the aggregates have counted is sent.
            return chunk ->
                sendChunk(
                    sender,
                    chunk,
                    retries,
                    row -> !values.isSkipped(row),
                    (rows, batch) -> aggregates.writeColumns(values, rows, batch));
          },
          onProgress);
      aggregates.waitUntilApplied(PaymentSender.flushCut(client));
    }
    return counts;
  }

  @Override
  public void close() throws IOException {
    try (labels) {
      predictionTimes.close();
    }
  }

  private void resolvePredictionTimes(long dedupeWindowMillis) {
    if (paymentTimes.getCount() > 0) {
      long cut = PaymentSender.flushCut(client);
      predictionTimes.addClusterPredictions(
          consumer ->
              FileAggregates.readClusterPredictions(
                  client,
                  cut,
                  paymentTimes.getMin() - dedupeWindowMillis,
                  paymentTimes.getMax() + dedupeWindowMillis + 1,
                  consumer));
    }
    predictionTimes.resolveTimes(dedupeWindowMillis);
  }

  private void computeAggregates(FileAggregates aggregates) throws IOException {
    payments.readPayments(
        PaymentTable.getParserCount(),
        chunk -> {
          aggregates.addRows(
              chunk.firstRowIndex(),
              chunk.payments().stream().map(payment -> toRow(chunk, payment)));
          return true;
        },
        _ -> {});
    aggregates.computeValues(PaymentSender.flushCut(client));
  }

  private void sendChunks(
      IntFunction<Function<Chunk, Counts>> createProcessor, Consumer<Counts> onProgress)
      throws IOException {
    payments.readPaymentsInStages(
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CHUNK, 4, MAX_CHUNK_COUNT),
        createProcessor,
        sent -> {
          counts =
              new Counts(
                  counts.paymentCount + sent.paymentCount,
                  Math.max(counts.labelCount, sent.labelCount),
                  counts.expiredCount + sent.expiredCount);
          onProgress.accept(counts);
        });
  }

  /** Returns the chunk's counts of payments, and the number of all labels so far. */
  private Counts sendChunk(
      PaymentSender sender,
      Chunk chunk,
      Map<Long, Long> retries,
      IntPredicate isSent,
      BiConsumer<int[], PaymentBatchWriter> writeAggregates) {
    int rowCount = chunk.payments().size();
    int[] liveRows = sender.selectLiveRows(chunk, retries);
    int[] sentRows = Arrays.stream(liveRows).filter(isSent).toArray();
    int durableCount =
        sender.sendRows(
            chunk,
            sentRows,
            rows -> {
              PaymentBatchWriter batch = writeRows(chunk, rows);
              writeAggregates.accept(rows, batch);
              return batch.build();
            });
    int paymentCount = liveRows.length - (sentRows.length - durableCount);
    return new Counts(paymentCount, sender.getLabelCount(), rowCount - paymentCount);
  }

  private PaymentBatchWriter writeRows(Chunk chunk, int[] rows) {
    PaymentBatchWriter batch = new PaymentBatchWriter(rows.length);
    for (int row : rows) {
      Payment payment = chunk.payments().get(row);
      batch.addRow(payment.id(), payment.eventTime(), payment.merchantId());
    }
    List<Schema.Feature> features = payments.getFeatures();
    for (int index = 0; index < features.size(); index++) {
      Schema.Feature feature = features.get(index);
      FeatureKind kind = FileAggregates.toFeatureKind(feature.type());
      chunk.values().writeColumn(index, rows, batch.addFeature(feature.name(), kind));
    }
    return batch;
  }

  private final class RowChecker implements PaymentTable.Observer {
    private final Table table;

    RowChecker(Table table) {
      this.table = table;
    }

    @Override
    public void startPass() {
      labels.clear();
      paymentTimes = new LongSummaryStatistics();
      predictionTimes.close();
      predictionTimes = new PredictionTimes();
    }

    @Override
    public void checkChunk(Chunk chunk) {
      chunk.payments().forEach(payment -> checkPayment(table, payment));
      predictionTimes.addRows(chunk);
    }

    @Override
    public void addChunk(Chunk chunk) {
      spoolLabels(chunk);
    }
  }

  private void spoolLabels(Chunk chunk) {
    for (Payment payment : chunk.payments()) {
      paymentTimes.accept(payment.eventTime());
      if (payment.label() != null) {
        labels.addEntry(
            new LabelSpool.Entry(
                chunk.firstRowIndex() + payment.index(),
                payment.eventTime(),
                sourceNames.indexOf(findSource(payment)),
                Label.newBuilder()
                    .setRequestId(payment.id())
                    .setLabelTimeMs(payment.labelTime())
                    .setDateOnly(payment.dateOnly())
                    .setValue(payment.label())
                    .build()));
      }
    }
  }

  private FileAggregates.Row toRow(Chunk chunk, Payment payment) {
    return new FileAggregates.Row(
        payment.id(),
        payment.eventTime(),
        payment.merchantId(),
        name -> {
          Integer index = featureIndexesByName.get(name);
          return index == null ? null : chunk.values().getValue(payment.index(), index);
        },
        createLabelEvent(payment));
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
      checkExportedId(payment, mapping.idColumn());
      checkExportedId(payment, mapping.merchantColumn());
      for (String column : keyColumnNames) {
        payment.row().getStringCell(column).checkExportedKey("import it from Parquet");
      }
    }
    range.contains(mapping.times(), payment.row(), payment.eventTime());
    TimeColumns labelTimes = mapping.labelTimes();
    if (payment.label() != null && labelTimes != null) {
      range.checkNotAhead(labelTimes, payment.row(), payment.labelTime());
      findSource(payment);
    }
  }

  private static void checkExportedId(Payment payment, @Nullable String column) {
    if (column != null) {
      payment.row().getStringCell(column).checkExportedId("import it from Parquet");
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
}
