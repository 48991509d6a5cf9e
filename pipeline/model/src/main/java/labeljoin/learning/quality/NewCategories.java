package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The merchants and other categories that are frequent among the period's youngest payments, and
 * were rare before. Older payments cannot stand for theirs.
 */
final class NewCategories {
  static final int NONE = -1;

  private static final int MAX_COUNT = 64;

  /** Of the youngest payments. */
  private static final double MIN_SHARE = 0.005;

  /** A category is new if its share has grown by this factor. */
  private static final double MIN_GROWTH = 10;

  private static final int CODE_COUNT = 1 << Short.SIZE;

  private record Category(int featureIndex, short code, double share) {}

  /** The largest first. */
  private final List<Category> categories;

  /** The youngest payments have ages up to {@code maxAge}. */
  NewCategories(QualitySample sample, long maxAge) {
    List<Payment> youngest =
        sample.period().stream().filter(payment -> payment.ageMillis() <= maxAge).toList();
    List<Payment> older =
        Stream.concat(sample.earlier().stream(), sample.period().stream())
            .filter(payment -> payment.ageMillis() > maxAge)
            .toList();
    List<Category> found = new ArrayList<>();
    for (int featureIndex : sample.categoryIndexes()) {
      double[] shares = computeShares(youngest, featureIndex);
      double[] olderShares = computeShares(older, featureIndex);
      for (int code = 0; code < CODE_COUNT; code++) {
        if (shares[code] >= Math.max(MIN_SHARE, MIN_GROWTH * olderShares[code])) {
          found.add(new Category(featureIndex, (short) code, shares[code]));
        }
      }
    }
    categories =
        found.stream()
            .sorted(Comparator.comparingDouble(category -> -category.share))
            .limit(MAX_COUNT)
            .toList();
  }

  /** Returns the index of the smallest category that {@code payment} has, or {@link #NONE}. */
  int findIndex(Payment payment) {
    for (int index = categories.size() - 1; index >= 0; index--) {
      Category category = categories.get(index);
      if (payment.featureCodes()[category.featureIndex] == category.code) {
        return index;
      }
    }
    return NONE;
  }

  private static double[] computeShares(List<Payment> payments, int featureIndex) {
    double weight = payments.stream().mapToDouble(Payment::weight).sum();
    double[] shares = new double[CODE_COUNT];
    for (Payment payment : payments) {
      shares[Short.toUnsignedInt(payment.featureCodes()[featureIndex])] +=
          payment.weight() / weight;
    }
    return shares;
  }
}
