package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Gives each payment of a cohort its {@link AgePools}. The period's pools hold for any set of
 * payments that has the period's ages. A segment, a new category, the time of one served model or a
 * range of scores whose ages differ significantly gets its own, so that no other payments' fraud
 * stands for its own.
 */
final class AgeGroups {
  private static final double MIN_Z_SCORE = 3;

  /** Higher, since the best of many limits is chosen. */
  private static final double MIN_SPLIT_Z_SCORE = 4;

  private static final int MAX_SPLIT_DEPTH = 5;

  private final List<ClassifiedPayment> payments;
  private final DelayCorrection delays;

  /** By payment. */
  private final AgePools[] pools;

  AgeGroups(List<ClassifiedPayment> payments, DelayCorrection delays, AgePools periodPools) {
    this(payments, delays, new AgePools[payments.size()]);
    Arrays.fill(pools, periodPools);
    splitByKey(IntStream.range(0, pools.length).toArray(), ClassifiedPayment::newCategory);
  }

  private AgeGroups(List<ClassifiedPayment> payments, DelayCorrection delays, AgePools[] pools) {
    this.payments = payments;
    this.delays = delays;
    this.pools = pools;
  }

  AgePools getPools(int index) {
    return pools[index];
  }

  /**
   * Returns these groups, split at {@code switchAges} and where {@code ranking} separates young
   * payments from old ones.
   */
  AgeGroups splitByScore(Ranking ranking, List<Long> switchAges) {
    AgeGroups result = new AgeGroups(payments, delays, pools.clone());
    if (!switchAges.isEmpty()) {
      long[] ages = switchAges.stream().mapToLong(Long::longValue).sorted().toArray();
      for (int[] group : listGroups(ranking)) {
        result.splitByKey(
            group, member -> DelayPredictor.countBelow(ages, member.payment().ageMillis()));
      }
    }
    result.listGroups(ranking).forEach(group -> result.splitGroup(group, ranking.getScores(), 0));
    return result;
  }

  /** Returns the indexes of each group, in the order of {@code ranking}. */
  private List<int[]> listGroups(Ranking ranking) {
    Map<AgePools, IntStream.Builder> groups = new LinkedHashMap<>();
    for (int rank = 0; rank < pools.length; rank++) {
      int index = ranking.getIndex(rank);
      groups.computeIfAbsent(pools[index], _ -> IntStream.builder()).add(index);
    }
    return groups.values().stream().map(group -> group.build().toArray()).toList();
  }

  /** Splits {@code indexes}, which have the same pools, by a key. */
  private void splitByKey(int[] indexes, ToIntFunction<ClassifiedPayment> getKey) {
    Map<Integer, IntStream.Builder> parts = new TreeMap<>();
    for (int index : indexes) {
      parts
          .computeIfAbsent(getKey.applyAsInt(payments.get(index)), _ -> IntStream.builder())
          .add(index);
    }
    for (IntStream.Builder builder : parts.values()) {
      int[] part = builder.build().toArray();
      if (hasOtherAges(part, pools[part[0]])) {
        assignPools(part, createPools(part));
      }
    }
  }

  /** Splits {@code indexes}, which have the same pools and are in the order of their scores. */
  private void splitGroup(int[] indexes, double[] scores, int depth) {
    AgePools groupPools = pools[indexes[0]];
    if (depth == MAX_SPLIT_DEPTH || !groupPools.isDue()) {
      return;
    }
    double weight = 0;
    double squaredWeight = 0;
    double exposure = 0;
    for (int index : indexes) {
      weight += getWeight(index);
      squaredWeight += getWeight(index) * getWeight(index);
      exposure += getWeight(index) * groupPools.computeExposure(payments.get(index));
    }
    double bestSquare =
        MIN_SPLIT_Z_SCORE * MIN_SPLIT_Z_SCORE * groupPools.computeExposureVariance();
    int bestCount = 0;
    double excess = 0;
    double upperWeight = 0;
    for (int count = 1; count < indexes.length; count++) {
      int index = indexes[count - 1];
      excess +=
          getWeight(index) * (groupPools.computeExposure(payments.get(index)) - exposure / weight);
      upperWeight += getWeight(index) * getWeight(index);
      double square = excess * excess / (upperWeight * (1 - upperWeight / squaredWeight));
      if (square > bestSquare && scores[index] != scores[indexes[count]]) {
        bestSquare = square;
        bestCount = count;
      }
    }
    if (bestCount > 0) {
      for (int[] part :
          List.of(
              Arrays.copyOf(indexes, bestCount),
              Arrays.copyOfRange(indexes, bestCount, indexes.length))) {
        assignPools(part, createPools(part));
        splitGroup(part, scores, depth + 1);
      }
    }
  }

  private boolean hasOtherAges(int[] indexes, AgePools otherPools) {
    double excess = 0;
    double squaredWeight = 0;
    for (int index : indexes) {
      excess += getWeight(index) * (otherPools.computeExposure(payments.get(index)) - 1);
      squaredWeight += getWeight(index) * getWeight(index);
    }
    return excess * excess
        > MIN_Z_SCORE * MIN_Z_SCORE * squaredWeight * otherPools.computeExposureVariance();
  }

  private AgePools createPools(int[] indexes) {
    return new AgePools(delays, IntStream.of(indexes).mapToObj(payments::get).toList());
  }

  private void assignPools(int[] indexes, AgePools groupPools) {
    for (int index : indexes) {
      pools[index] = groupPools;
    }
  }

  private double getWeight(int index) {
    return payments.get(index).payment().weight();
  }
}
