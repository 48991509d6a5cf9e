package labeljoin.workload.traffic;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.HOUR;
import static labeljoin.workload.api.Pipeline.MINUTE;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import org.jspecify.annotations.Nullable;

/**
 * The cards and devices of the network workload. The sequences below {@link #getPastCount} are the
 * history, which has each card equally often. Later payments take uniform cards, or a new one. A
 * card's id does not depend on the seed, so a later run uses the cards of an earlier one.
 * Immutable.
 */
public final class CardNetwork {
  /** The features that a model reads. The ids of the card and the device follow them. */
  public static final int FEATURE_COUNT = 152;

  public static final List<Long> WINDOW_MILLIS = List.of(MINUTE, HOUR, DAY, 30 * DAY);
  public static final List<String> FUNCTIONS = List.of("count", "sum", "max", "distinct_count");

  /** What aggregates are computed for. */
  public enum KeyKind {
    CARD("card"),
    DEVICE("device"),
    MERCHANT("merchant");

    private final String prefix;

    KeyKind(String prefix) {
      this.prefix = prefix;
    }

    /** Returns the key whose values this one's distinct counts count. */
    public KeyKind getCountedKey() {
      return this == CARD ? MERCHANT : CARD;
    }

    /** Returns an index in {@link #AGGREGATES}. */
    public int getAggregateIndex(int windowIndex, int functionIndex) {
      return (ordinal() * WINDOW_MILLIS.size() + windowIndex) * FUNCTIONS.size() + functionIndex;
    }

    private String getFeatureName() {
      return prefix + "_id";
    }
  }

  /** By key, then by window, then by function. */
  public static final List<Pipeline.Aggregate> AGGREGATES = createAggregates();

  static final int FLOAT_COUNT = FEATURE_COUNT - TrafficGenerator.STRING_COUNT;

  /** With every feature, the 80 million past payments of 20 million cards would take 100 GB. */
  private static final int COMPLETE_PAST_COUNT = 1_000_000;

  /** With the default of 15 minutes, most runs would have no round of training. */
  private static final long TRAINING_INTERVAL_MILLIS = MINUTE;

  private static final double DEVICES_PER_CARD = 0.4;
  private static final double NEW_CARD_SHARE = 0.02;
  private static final int BURST_RATE = 1000;
  private static final int MIN_BURST_STRIDE = 4;
  private static final int BURST_SECONDS = 5;
  private static final int BURST_PERIOD_SECONDS = 10;

  // Indexes of the draws from a payment's key, below those of TrafficGenerator.
  private static final int CARD_DRAW = -100;
  private static final int NEW_CARD_DRAW = -101;

  private final long seed;
  private final int cardCount;
  private final int deviceCount;
  private final long pastCount;
  private final int rate;
  private final int burstStride;

  /**
   * Creates the traffic of {@code clientCount} clients that send {@code rate} payments a second
   * together. Client 0 sends the bursts.
   */
  public CardNetwork(long seed, int cardCount, int pastCountPerCard, int rate, int clientCount) {
    this.seed = seed;
    this.cardCount = cardCount;
    deviceCount = (int) Math.ceil(cardCount * DEVICES_PER_CARD);
    pastCount = (long) cardCount * pastCountPerCard;
    this.rate = rate;
    burstStride =
        Math.max(Math.ceilDiv(MIN_BURST_STRIDE, clientCount), rate / BURST_RATE / clientCount)
            * clientCount;
  }

  /** Returns the configuration that fits this traffic. */
  public static Pipeline createPipeline(int partitionCount, boolean hasAggregates) {
    Pipeline reference = TrafficGenerator.createPipeline(FEATURE_COUNT, partitionCount);
    List<Pipeline.Feature> features = new ArrayList<>(reference.features());
    features.add(new Pipeline.Feature(KeyKind.CARD.getFeatureName(), "string", true));
    features.add(new Pipeline.Feature(KeyKind.DEVICE.getFeatureName(), "string", true));
    return new Pipeline(
        List.copyOf(features),
        reference.sources(),
        reference.windows(),
        reference.retentionMillis(),
        reference.dedupeWindowMillis(),
        TRAINING_INTERVAL_MILLIS,
        reference.completenessThreshold(),
        hasAggregates ? AGGREGATES : List.of());
  }

  public int getCardCount() {
    return cardCount;
  }

  public long getPastCount() {
    return pastCount;
  }

  int getDeviceCount() {
    return deviceCount;
  }

  int getRate() {
    return rate;
  }

  /** Returns whether {@code sequence} is one of a device's burst. */
  public boolean isInBurst(long sequence) {
    long offset = sequence - pastCount;
    return offset >= 0
        && offset % burstStride == 0
        && offset / rate % BURST_PERIOD_SECONDS < BURST_SECONDS;
  }

  /**
   * Returns the number of a payment's card, device or merchant.
   *
   * @param paymentKey {@link Payment#key}
   */
  public long getValue(KeyKind key, long sequence, long paymentKey) {
    return switch (key) {
      case CARD -> getCard(sequence, paymentKey);
      case DEVICE -> getDevice(sequence, getCard(sequence, paymentKey));
      case MERCHANT -> ReferenceRecord.drawMerchantIndex(paymentKey);
    };
  }

  /** Returns the feature that the sums and maxima read. */
  public static float getAmount(long paymentKey) {
    return ReferenceRecord.drawFloat(paymentKey, ReferenceRecord.FIRST_AMOUNT);
  }

  ScoreRequest toScoreRequest(Payment payment, List<Pipeline.Feature> features) {
    boolean isComplete = payment.sequence() >= pastCount - COMPLETE_PAST_COUNT;
    FeatureMap.Values values =
        new FeatureMap.Values() {
          @Override
          public @Nullable Object getValue(int index) {
            if (index >= FEATURE_COUNT) {
              KeyKind key = index == FEATURE_COUNT ? KeyKind.CARD : KeyKind.DEVICE;
              long value = CardNetwork.this.getValue(key, payment.sequence(), payment.key());
              return HexFormat.of().toHexDigits(Hashes.drawLong(key.ordinal(), value));
            } else if (!isPresent(index)) {
              return null;
            }
            return index < FLOAT_COUNT ? getFloat(index) : payment.getString(index - FLOAT_COUNT);
          }

          @Override
          public float getFloat(int index) {
            return index < FLOAT_COUNT && isPresent(index) ? payment.getFloat(index) : Float.NaN;
          }

          private boolean isPresent(int index) {
            return isComplete || index == ReferenceRecord.FIRST_AMOUNT;
          }
        };
    return new ScoreRequest(
        payment.getRequestId(),
        payment.eventTime(),
        payment.getMerchantId(),
        new FeatureMap(features, values),
        0);
  }

  private long getCard(long sequence, long paymentKey) {
    if (sequence < pastCount) {
      long rotation = Hashes.reduce(Hashes.drawLong(seed, sequence / cardCount), cardCount);
      return (sequence + rotation) % cardCount;
    } else if (Hashes.drawUniform(paymentKey, NEW_CARD_DRAW) < NEW_CARD_SHARE) {
      return cardCount + sequence - pastCount;
    }
    return Hashes.reduce(Hashes.drawLong(paymentKey, CARD_DRAW), cardCount);
  }

  /** A new card has a new device. */
  private long getDevice(long sequence, long card) {
    if (isInBurst(sequence)) {
      long burstIndex = (sequence - pastCount) / rate / BURST_PERIOD_SECONDS;
      return Hashes.reduce(Hashes.drawLong(~seed, burstIndex), deviceCount);
    }
    return card < cardCount ? card % deviceCount : card;
  }

  private static List<Pipeline.Aggregate> createAggregates() {
    List<Pipeline.Aggregate> aggregates = new ArrayList<>();
    for (KeyKind key : KeyKind.values()) {
      for (long windowMillis : WINDOW_MILLIS) {
        for (String function : FUNCTIONS) {
          String feature =
              switch (function) {
                case "count" -> null;
                case "distinct_count" -> key.getCountedKey().getFeatureName();
                default -> ReferenceRecord.getFloatName(ReferenceRecord.FIRST_AMOUNT);
              };
          String name = key.prefix + "_" + function + "_" + Pipeline.formatDuration(windowMillis);
          aggregates.add(
              new Pipeline.Aggregate(name, key.getFeatureName(), function, feature, windowMillis));
        }
      }
    }
    return List.copyOf(aggregates);
  }
}
