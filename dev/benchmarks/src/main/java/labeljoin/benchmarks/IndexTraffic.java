package labeljoin.benchmarks;

import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.RequestEncoder;
import labeljoin.core.aggregate.Series;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.workload.traffic.ReferenceRecord;

/** Generates the keys of the network workload, as the rows that one copy receives. */
final class IndexTraffic {
  /** The cost of a key depends on its row count. */
  enum KeyClass {
    CARD_OR_DEVICE,
    SMALL_MERCHANT,
    LARGE_MERCHANT,
    TOP_100_MERCHANT
  }

  /** The merchant of rank r has this share of the payments, divided by r. */
  private static final double ZIPF_SHARE = 0.052;

  private final SplittableRandom random = new SplittableRandom();
  private final int shardCount;
  private final Schema schema = createSchema();
  private final PredictionRecord record = new PredictionRecord(schema);
  private final RequestEncoder encoder = new RequestEncoder();
  private final long cardCount;
  private final double maxLargeRank;

  final List<Series> allSeries =
      Series.listSeries(Declaration.listDeclarations(schema), new IdHasher(1));

  private int merchantRank;

  IndexTraffic(long cardCount, long pastPaymentCount) {
    this(cardCount, pastPaymentCount, 1);
  }

  /** The counts are those of one of {@code shardCount} shards. */
  IndexTraffic(long cardCount, long pastPaymentCount, int shardCount) {
    this.shardCount = shardCount;
    this.cardCount = cardCount;
    maxLargeRank = ZIPF_SHARE * shardCount * pastPaymentCount / 256;
  }

  private static Schema createSchema() {
    StringBuilder yaml =
        new StringBuilder(
            """
            features: [{name: amount, type: float32}, {name: card, type: int64}, {name: device, type: int64}]
            label_sources: [{name: issuer}]
            aggregates:
            """);
    for (String key : List.of("card", "device", "merchant_id")) {
      for (String window : List.of("1m", "1h", "1d", "30d")) {
        for (String function : List.of("count", "sum", "max", "distinct_count")) {
          String input =
              switch (function) {
                case "count" -> "";
                case "distinct_count" ->
                    ", feature: " + (key.equals("card") ? "merchant_id" : "card");
                default -> ", feature: amount";
              };
          yaml.append(
              "  - {name: %s_%s_%s, key: %s, function: %s, window: %s%s}%n"
                  .formatted(key, function, window, key, function, window, input));
        }
      }
    }
    return ConfigParser.parse(yaml.toString()).initialSchema();
  }

  void drawPayment(long eventTime) {
    int rank;
    do {
      rank = ReferenceRecord.drawMerchantIndex(random.nextLong());
    } while (rank % shardCount != 0);
    drawPayment(eventTime, rank);
  }

  void drawPayment(long eventTime, int merchantRank) {
    long card = random.nextLong(cardCount);
    this.merchantRank = merchantRank;
    record.setRequestId(Long.toString(random.nextLong(), 32));
    record.setMerchantId(Integer.toString(merchantRank));
    record.eventTime = eventTime;
    record.setFloat32(0, random.nextFloat(1000));
    record.setBits(1, card);
    record.setBits(2, card * 2 / 5);
  }

  PredictionRecord getRecord() {
    return record;
  }

  KeyClass getKeyClass(Series series) {
    if (series != allSeries.getLast()) {
      return KeyClass.CARD_OR_DEVICE;
    } else if (merchantRank < 100) {
      return KeyClass.TOP_100_MERCHANT;
    }
    return merchantRank < maxLargeRank ? KeyClass.LARGE_MERCHANT : KeyClass.SMALL_MERCHANT;
  }

  /** {@code cut} is 0 for a scorer's row. */
  void writeRow(Series series, long cut, ByteWriter writer) {
    encoder.prepareRow(series, record, record.eventTime, 0, cut);
    encoder.writeRequest(writer);
  }
}
