package labeljoin.learning.learner.pattern;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import labeljoin.learning.learner.pattern.FraudPattern.Condition;
import labeljoin.learning.learner.sample.ValueWatch;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Dataset;

/**
 * Turns the values of {@link ValueWatch} into patterns. {@link PatternSearch} cannot find them in a
 * sparse sample, which has none of their rows from before the attack.
 */
public final class ValuePatterns {
  private static final int MAX_PATTERN_COUNT = 8;
  private static final int MIN_FRAUD_COUNT = 3;
  private static final double INITIAL_ODDS = 0.1;

  private record Proposal(FraudPattern pattern, long fraudCount) {}

  private ValuePatterns() {}

  /** Returns a pattern for the watched values with the most fraud that no known pattern names. */
  public static List<FraudPattern> proposePatterns(
      ValueWatch watch, Dataset training, List<FraudPattern> knownPatterns) {
    List<Column> columns = training.columns();
    Condition allTimes = new TimeIndex(columns).createCondition(0);
    List<Proposal> proposals = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      Column column = columns.get(columnIndex);
      for (int bin = 1; column.categorical() && bin < column.upperKeys().length - 1; bin++) {
        Condition value = new Condition(columnIndex, bin, bin);
        if (watch.isWatched(column.input(), column.upperKeys()[bin])
            && knownPatterns.stream().noneMatch(pattern -> pattern.conditions().contains(value))) {
          FraudPattern pattern = new FraudPattern(List.of(allTimes, value), INITIAL_ODDS);
          proposals.add(
              new Proposal(
                  pattern,
                  Arrays.stream(pattern.selectRows(columns))
                      .filter(row -> training.observations().labels[row])
                      .count()));
        }
      }
    }
    return proposals.stream()
        .filter(proposal -> proposal.fraudCount() >= MIN_FRAUD_COUNT)
        .sorted(Comparator.comparingLong(Proposal::fraudCount).reversed())
        .limit(MAX_PATTERN_COUNT)
        .map(Proposal::pattern)
        .toList();
  }
}
