package labeljoin.cli.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.payment.PaymentTable;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.replay.PastPayment;
import org.jspecify.annotations.Nullable;

/**
 * The payments of a replay, in memory and in event-time order.
 *
 * @param minDelayMillis the shortest delay of a fraud label
 */
record ReplayFile(
    List<Pipeline.Feature> features,
    List<PastPayment> payments,
    long minDelayMillis,
    long maxDelayMillis) {
  /**
   * Reads the table, whose ids must be unique.
   *
   * @param clusterFeatures null to infer the features
   * @param delayMillis the delay of every label; null if the table has label times
   */
  static ReplayFile read(
      Table table,
      PaymentTable.Mapping mapping,
      @Nullable List<Pipeline.Feature> clusterFeatures,
      @Nullable Long delayMillis)
      throws IOException {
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
            _ -> {});
    // A replay has no range of plausible times that would expose a wrong order.
    mapping.times().checkYearOrder(table.getPath());
    List<Pipeline.Feature> features =
        rows.getFeatures().stream()
            .map(feature -> new Pipeline.Feature(feature.name(), feature.type().getPublicName()))
            .toList();
    List<PastPayment> payments = new ArrayList<>();
    Map<String, Long> linesById = new HashMap<>();
    rows.readPayments(
        Runtime.getRuntime().availableProcessors(),
        chunk -> chunk,
        chunk -> {
          for (PaymentTable.Payment payment : chunk) {
            checkUniqueId(payment, mapping.idColumn(), linesById);
            payments.add(toPastPayment(payment, features, delayMillis));
          }
        });
    payments.sort(Comparator.comparingLong(PastPayment::getEventTime));
    if (delayMillis != null) {
      return new ReplayFile(features, payments, delayMillis, delayMillis);
    }
    LongSummaryStatistics delays =
        payments.stream()
            .filter(PastPayment::isFraud)
            .mapToLong(fraud -> fraud.labelTime() - fraud.getEventTime())
            .summaryStatistics();
    if (delays.getCount() == 0) {
      throw new TableException(table.getPath() + " has no fraud label");
    }
    // A date alone enters no window that is shorter than a day.
    long minLongestWindow = payments.stream().anyMatch(PastPayment::dateOnly) ? Pipeline.DAY : 0;
    return new ReplayFile(
        features, payments, delays.getMin(), Math.max(delays.getMax(), minLongestWindow));
  }

  private static void checkUniqueId(
      PaymentTable.Payment payment, @Nullable String idColumn, Map<String, Long> linesById) {
    if (idColumn != null) {
      Cell id = payment.row().getCell(idColumn);
      Long earlierLine = linesById.put(payment.id(), id.lineNumber());
      if (earlierLine != null) {
        throw id.createError("is also the id on line " + earlierLine);
      }
    }
  }

  private static PastPayment toPastPayment(
      PaymentTable.Payment payment, List<Pipeline.Feature> features, @Nullable Long delayMillis) {
    @Nullable Object[] values = payment.values();
    return new PastPayment(
        new ScoreRequest(
            payment.id(),
            payment.eventTime(),
            payment.merchantId(),
            new FeatureMap(features, index -> values[index]),
            0),
        payment.label() == LabelValue.LABEL_VALUE_FRAUD,
        payment.label() == LabelValue.LABEL_VALUE_DECLINED,
        delayMillis == null ? payment.labelTime() : payment.eventTime() + delayMillis,
        payment.dateOnly());
  }
}
