package labeljoin.learning.learner.pattern;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;

/**
 * Handles the patterns whose payments the caller declines, and whose outcomes are therefore unseen.
 *
 * <p>A search would lose such a pattern, since its region's fraud has stopped rising. So the next
 * fit starts from it. It ends once the payments that a policy explores show that.
 */
public final class BlockedPatterns {
  /** Of a pattern's payments, and more than twice the share among all payments. */
  private static final double MIN_DECLINED_SHARE = 0.25;

  /** A {@link FraudPattern} in keys, since each fit has other bins. */
  public record StoredPattern(List<Bound> bounds, double addedOdds) {
    public boolean namesValue(Input input, long hash) {
      return bounds.stream()
          .anyMatch(
              bound -> bound.input().hasSameSource(input) && (int) bound.lowKey() == (int) hash);
    }
  }

  /** Holds for the keys in {@code [lowKey, highKey]}. */
  public record Bound(Input input, long lowKey, long highKey) {}

  private final TrainingSample sample;
  private final List<SampledRow> rows;
  private final List<Column> columns;
  private final double minDeclinedShare;

  /** {@code columns} are those of all {@code rows}. */
  public BlockedPatterns(TrainingSample sample, List<SampledRow> rows, List<Column> columns) {
    this.sample = sample;
    this.rows = rows;
    this.columns = List.copyOf(columns);
    minDeclinedShare =
        Math.max(
            MIN_DECLINED_SHARE,
            2 * computeDeclinedShare(IntStream.range(0, rows.size()).toArray()));
  }

  public StoredPattern storePattern(FraudPattern pattern) {
    return new StoredPattern(
        pattern.conditions().stream()
            .map(
                condition -> {
                  Column column = columns.get(condition.columnIndex());
                  return new Bound(
                      column.input(),
                      column.getLowerKey(condition.lowBin()),
                      column.upperKeys()[condition.highBin()]);
                })
            .toList(),
        pattern.addedOdds());
  }

  /** Returns those of the previous fit's {@code patterns} that are blocked. */
  public List<FraudPattern> restoreBlocked(List<StoredPattern> patterns) {
    return patterns.stream()
        .flatMap(pattern -> restorePattern(pattern).stream())
        .filter(pattern -> computeDeclinedShare(pattern.selectRows(columns)) > minDeclinedShare)
        .toList();
  }

  /** Returns no pattern if a feature was retired, or a string's value has no bin any more. */
  private Optional<FraudPattern> restorePattern(StoredPattern pattern) {
    List<FraudPattern.Condition> conditions = new ArrayList<>();
    for (Bound bound : pattern.bounds()) {
      Input input = new Input(bound.input().kind(), bound.input().index(), null);
      int columnIndex = columns.stream().map(Column::input).toList().indexOf(input);
      int lowBin = columnIndex < 0 ? -1 : columns.get(columnIndex).findBin(bound.lowKey());
      if (lowBin < 0) {
        return Optional.empty();
      }
      conditions.add(
          new FraudPattern.Condition(
              columnIndex, lowBin, columns.get(columnIndex).findBin(bound.highKey())));
    }
    return Optional.of(new FraudPattern(conditions, pattern.addedOdds()));
  }

  private double computeDeclinedShare(int[] rowIndexes) {
    double declinedCount = 0;
    double paymentCount = 1;
    for (int index : rowIndexes) {
      SampledRow row = rows.get(index);
      double weight = sample.getWeight(row);
      declinedCount += row.isDeclined() ? weight : 0;
      paymentCount += weight;
    }
    return declinedCount / paymentCount;
  }
}
