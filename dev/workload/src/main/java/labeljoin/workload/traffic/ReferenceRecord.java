package labeljoin.workload.traffic;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The feature distributions of the benchmark's reference record: 14 counts, 8 flags, 5 amounts, 5
 * ratios and 8 Zipf-distributed strings. A wider record repeats the 32 float distributions. Each
 * value is a function of the payment's key alone.
 */
public final class ReferenceRecord {
  public static final int FLOAT_COUNT = 32;
  static final int FIRST_FLAG = 14;
  static final int FIRST_AMOUNT = 22;
  static final int FIRST_RATIO = 27;
  static final List<String> STRING_NAMES =
      List.of("country", "currency", "category", "channel", "network", "entry", "issuer", "city");
  static final int COUNTRY = 0;
  static final int CATEGORY = 2;
  static final int CHANNEL = 3;
  static final int ISSUER = 6;
  static final int CITY = 7;

  private static final int MERCHANT_COUNT = 12_000_000;
  private static final double HOT_MERCHANT_SHARE = 0.15;
  private static final double LOG_MERCHANT_COUNT = StrictMath.log(MERCHANT_COUNT);
  private static final String[][] VOCABULARIES = {
    createVocabulary(60, 2), createVocabulary(40, 3), createVocabulary(300, 4),
    createVocabulary(6, 8), createVocabulary(8, 9), createVocabulary(5, 9),
    createVocabulary(200, 9), createVocabulary(4000, 10)
  };
  private static final double[] LOG_VOCABULARY_SIZES =
      Arrays.stream(VOCABULARIES).mapToDouble(words -> StrictMath.log(words.length + 1)).toArray();

  // Indexes of the draws from a payment's key. Negative indexes belong to its outcome.
  private static final int MERCHANT_DRAW = 0;
  private static final int FIRST_STRING_DRAW = 1;
  private static final int FIRST_FLOAT_DRAW = 16;

  private ReferenceRecord() {}

  static String getFloatName(int index) {
    int column = index % FLOAT_COUNT;
    String suffix = index < FLOAT_COUNT ? "" : "_" + index / FLOAT_COUNT;
    if (column < FIRST_FLAG) {
      return "count_" + column + suffix;
    } else if (column < FIRST_AMOUNT) {
      return "flag_" + (column - FIRST_FLAG) + suffix;
    } else if (column < FIRST_RATIO) {
      return "amount_" + (column - FIRST_AMOUNT) + suffix;
    }
    return "ratio_" + (column - FIRST_RATIO) + suffix;
  }

  public static float drawFloat(long key, int index) {
    long bits = Hashes.drawLong(key, (long) FIRST_FLOAT_DRAW + index);
    int column = index % FLOAT_COUNT;
    if (column < FIRST_FLAG) {
      int geometric = Integer.numberOfTrailingZeros((int) bits);
      return (float) (geometric * (1 + column / 5) + Hashes.reduce(bits, 1 + column));
    } else if (column < FIRST_AMOUNT) {
      return Hashes.reduce(bits, 2 + 2 * (column - FIRST_FLAG)) == 0 ? 1 : 0;
    } else if (column < FIRST_RATIO) {
      return (100 + Hashes.reduce(bits, 500 << (int) (bits & 7))) / 100f;
    }
    return (bits >>> 40) * 0x1p-24f;
  }

  /** Returns 0 for the hot merchant, and otherwise a Zipf rank from 1. */
  public static int drawMerchantIndex(long key) {
    double uniform = Hashes.drawUniform(key, MERCHANT_DRAW);
    if (uniform < HOT_MERCHANT_SHARE) {
      return 0;
    }
    double quantile = (uniform - HOT_MERCHANT_SHARE) / (1 - HOT_MERCHANT_SHARE);
    return 1 + getZipfRank(quantile, MERCHANT_COUNT - 1, LOG_MERCHANT_COUNT);
  }

  /** Returns the share of the payments that the merchant {@code merchantIndex} has. */
  static double getMerchantShare(int merchantIndex) {
    return merchantIndex == 0
        ? HOT_MERCHANT_SHARE
        : (1 - HOT_MERCHANT_SHARE) * StrictMath.log1p(1.0 / merchantIndex) / LOG_MERCHANT_COUNT;
  }

  static List<String> getVocabulary(int index) {
    return List.of(VOCABULARIES[index]);
  }

  static int drawStringRank(long key, int index) {
    return getZipfRank(
        Hashes.drawUniform(key, (long) FIRST_STRING_DRAW + index),
        VOCABULARIES[index].length,
        LOG_VOCABULARY_SIZES[index]);
  }

  public static String drawString(long key, int index) {
    return VOCABULARIES[index][drawStringRank(key, index)];
  }

  /** Returns a rank in [0, size), from the continuous approximation of Zipf with exponent 1. */
  private static int getZipfRank(double quantile, int size, double logSizePlusOne) {
    double rank = Math.exp(quantile * logSizePlusOne);
    // Math.exp is faster, but its last bit may vary between machines. That matters near an integer.
    if (Math.abs(rank - Math.rint(rank)) < 1e-6) {
      rank = StrictMath.exp(quantile * logSizePlusOne);
    }
    return Math.min(size, (int) rank) - 1;
  }

  private static String[] createVocabulary(int size, int meanLength) {
    SplittableRandom random = new SplittableRandom(size);
    String[] words = new String[size];
    for (int rank = 0; rank < size; rank++) {
      char[] letters = new char[meanLength <= 4 ? meanLength : meanLength + random.nextInt(-2, 3)];
      for (int index = 0; index < letters.length; index++) {
        letters[index] = (char) ('a' + random.nextInt(26));
      }
      words[rank] = new String(letters);
    }
    return words;
  }
}
