package labeljoin.cli.load;

import static labeljoin.connectors.sort.ExternalSorter.appendLong;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.payment.FeatureValues;
import labeljoin.connectors.payment.PaymentTable;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableException;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.replay.PastPayment;
import labeljoin.workload.replay.PastPayments;
import labeljoin.workload.replay.RankingQuality;
import org.jspecify.annotations.Nullable;

/**
 * The payments of a replay and their scores, sorted on disk. Not thread-safe.
 *
 * <pre>
 * PAYMENTS | event time | row index  = payment
 * FRAUDS   | known time | row index  = payment
 * IDS      | id | row index          = line number | file
 * SCORES   | -score | score index    = score | whether it is fraud
 * </pre>
 */
final class ReplayFile implements PastPayments {
  private static final int PAYMENTS = 0;
  private static final int FRAUDS = 1;
  private static final int IDS = 2;
  private static final int SCORES = 3;

  /** Bounds the parsed chunks in memory. */
  private static final int MAX_PARSER_COUNT = 8;

  private static final int FRAUD_BIT = 1;
  private static final int DECLINED_BIT = 2;
  private static final int DATE_ONLY_BIT = 4;

  private final ExternalSorter sorter;
  private final @Nullable Long delayMillis;
  private final List<Pipeline.Feature> features;
  private final PredictionRecord record;
  private final LongSummaryStatistics eventTimes = new LongSummaryStatistics();
  private final LongSummaryStatistics fraudDelays = new LongSummaryStatistics();
  private boolean hasLabelDates;
  private long scoreCount;

  /**
   * Reads the table, whose ids must be unique, into the empty {@code sorter}.
   *
   * @param clusterFeatures null to infer the features
   * @param delayMillis the delay of every label; null if the table has label times
   */
  ReplayFile(
      Table table,
      PaymentTable.Mapping mapping,
      @Nullable List<Pipeline.Feature> clusterFeatures,
      @Nullable Long delayMillis,
      ExternalSorter sorter)
      throws IOException {
    this.sorter = sorter;
    this.delayMillis = delayMillis;
    PaymentTable rows =
        new PaymentTable(
            table,
            mapping,
            clusterFeatures == null
                ? null
                : clusterFeatures.stream()
                    .map(
                        feature ->
                            new Schema.Feature(
                                feature.name(),
                                FeatureType.valueOf(feature.type().toUpperCase(Locale.ROOT)),
                                false))
                    .toList(),
            new PaymentTable.Observer() {});
    // A replay has no range of plausible times that would expose a wrong order.
    mapping.times().checkYearOrder(table.getPath());
    features =
        rows.getFeatures().stream()
            .map(feature -> new Pipeline.Feature(feature.name(), feature.type().getPublicName()))
            .toList();
    record =
        new PredictionRecord(
            rows.getFeatures().stream().map(Schema.Feature::type).toArray(FeatureType[]::new));
    String idColumn = mapping.idColumn();
    rows.readPayments(
        Math.min(MAX_PARSER_COUNT, Runtime.getRuntime().availableProcessors()),
        chunk -> chunk,
        chunk ->
            chunk.payments().forEach(payment -> addPayment(payment, chunk.values(), idColumn)));
    sorter.flushEntries();
    if (idColumn != null) {
      checkUniqueIds(idColumn);
    }
    if (delayMillis == null && fraudDelays.getCount() == 0) {
      throw new TableException(table.getPath() + " has no fraud label");
    }
  }

  static ExternalSorter createSorter() {
    return new ExternalSorter(1, (int) Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 16));
  }

  List<Pipeline.Feature> getFeatures() {
    return features;
  }

  /** Returns the shortest delay of a fraud label. */
  long getMinDelayMillis() {
    return delayMillis == null ? fraudDelays.getMin() : delayMillis;
  }

  long getMaxDelayMillis() {
    // A date alone enters no window that is shorter than a day.
    return delayMillis == null
        ? Math.max(fraudDelays.getMax(), hasLabelDates ? Pipeline.DAY : 0)
        : delayMillis;
  }

  @Override
  public long getCount() {
    return eventTimes.getCount();
  }

  @Override
  public long getFirstEventTime() {
    return eventTimes.getMin();
  }

  @Override
  public long getLastEventTime() {
    return eventTimes.getMax();
  }

  @Override
  public boolean hasLabelDates() {
    return hasLabelDates;
  }

  @Override
  public Stream<PastPayment> readPayments() {
    return sorter.readPartition(PAYMENTS).map(entry -> decodePayment(entry.value()));
  }

  @Override
  public Stream<PastPayment> readFrauds() {
    return sorter.readPartition(FRAUDS).map(entry -> decodePayment(entry.value()));
  }

  /** Adds a row to {@link #measureQuality}. The bits of a probability have its order. */
  void addScore(float score, boolean isFraud) {
    ByteWriter value = new ByteWriter(Float.BYTES + 1);
    value.writeFloat(score);
    value.writeByte(isFraud ? 1 : 0);
    putEntry(
        appendLong(appendLong(createKey(SCORES), -Float.floatToIntBits(score)), scoreCount++),
        value);
  }

  RankingQuality measureQuality() {
    sorter.flushEntries();
    return RankingQuality.measure(
        sorter
            .readPartition(SCORES)
            .map(entry -> new ByteReader(entry.value()))
            .map(row -> new RankingQuality.Scored(row.readFloat(), row.readUnsignedByte() == 1))
            .iterator());
  }

  private void addPayment(
      PaymentTable.Payment payment, FeatureValues values, @Nullable String idColumn) {
    long rowIndex = getCount();
    long labelTime = delayMillis == null ? payment.labelTime() : payment.eventTime() + delayMillis;
    ByteWriter encoded = encodePayment(payment, values, labelTime);
    putEntry(appendLong(appendLong(createKey(PAYMENTS), payment.eventTime()), rowIndex), encoded);
    eventTimes.accept(payment.eventTime());
    hasLabelDates |= payment.dateOnly();
    if (payment.label() == LabelValue.LABEL_VALUE_FRAUD) {
      long knownTime = payment.dateOnly() ? labelTime + Pipeline.DAY : labelTime;
      putEntry(appendLong(appendLong(createKey(FRAUDS), knownTime), rowIndex), encoded);
      fraudDelays.accept(Math.max(0, labelTime - payment.eventTime()));
    }
    if (idColumn != null) {
      ByteWriter key = createKey(IDS);
      LabelEvent.writeId(key, payment.id());
      Cell id = payment.row().getCell(idColumn);
      ByteWriter value = new ByteWriter(64);
      value.writeLong(id.lineNumber());
      value.writeBytes(id.file().toString().getBytes(StandardCharsets.UTF_8));
      putEntry(appendLong(key, rowIndex), value);
    }
  }

  private static ByteWriter createKey(int partition) {
    ByteWriter key = new ByteWriter(64);
    key.writeByte(partition);
    return key;
  }

  private void putEntry(ByteWriter key, ByteWriter value) {
    sorter.putEntries(writer -> writer.accept(key, value));
  }

  private void checkUniqueIds(String idColumn) {
    Cell previous = null;
    for (var entries = sorter.readPartition(IDS).iterator(); entries.hasNext(); ) {
      ExternalSorter.Entry entry = entries.next();
      byte[] value = entry.value();
      Cell id =
          new Cell(
              LabelEvent.readId(new ByteReader(entry.key(), 1, entry.key().length - 1)),
              Path.of(
                  new String(value, Long.BYTES, value.length - Long.BYTES, StandardCharsets.UTF_8)),
              ByteReader.getLong(value, 0),
              idColumn);
      if (previous != null && previous.text().equals(id.text())) {
        throw id.createError("is also the id on line " + previous.lineNumber());
      }
      previous = id;
    }
  }

  private ByteWriter encodePayment(
      PaymentTable.Payment payment, FeatureValues values, long labelTime) {
    record.setRequestId(payment.id());
    record.setMerchantId(payment.merchantId());
    record.eventTime = payment.eventTime();
    record.clearFeatures();
    for (int index = 0; index < features.size(); index++) {
      values.copyValue(payment.index(), index, record, index);
    }
    ByteWriter writer = new ByteWriter(256);
    writer.writeByte(
        (payment.label() == LabelValue.LABEL_VALUE_FRAUD ? FRAUD_BIT : 0)
            | (payment.label() == LabelValue.LABEL_VALUE_DECLINED ? DECLINED_BIT : 0)
            | (payment.dateOnly() ? DATE_ONLY_BIT : 0));
    writer.writeLong(labelTime);
    record.encode(writer);
    return writer;
  }

  private PastPayment decodePayment(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    int flags = reader.readUnsignedByte();
    long labelTime = reader.readLong();
    record.decode(reader);
    @Nullable Object[] values = new Object[features.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = PaymentTable.getValue(record, index);
    }
    return new PastPayment(
        new ScoreRequest(
            record.getRequestId(),
            record.eventTime,
            record.getMerchantId(),
            new FeatureMap(features, index -> values[index]),
            0),
        (flags & FRAUD_BIT) != 0,
        (flags & DECLINED_BIT) != 0,
        labelTime,
        (flags & DATE_ONLY_BIT) != 0);
  }
}
