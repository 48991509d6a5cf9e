package labeljoin.aggregates.index;

import labeljoin.aggregates.store.PartMatcher;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.format.ByteReader;

/**
 * Finds a scorer's row that the join has repeated. It can be dropped, since a copy that has missed
 * it ends with the same rows. Not thread-safe.
 */
final class ChangeMatcher implements PartMatcher {
  private final Rows joinRows = new Rows(0);
  private final Rows scorerRows = new Rows(0);

  /** The rows must have the same id. */
  static boolean repeatsRow(Rows rows, int row, Rows earlierRows, int earlierRow) {
    return rows.getTime(row) == earlierRows.getTime(earlierRow)
        && rows.getAttempt(row) == earlierRows.getAttempt(earlierRow)
        && rows.hasSameContent(row, earlierRows, earlierRow);
  }

  @Override
  public boolean confirmsPart(
      byte[] added,
      int addedOffset,
      int addedLength,
      byte[] provisional,
      int provisionalOffset,
      int provisionalLength) {
    RowCodec.readRows(new ByteReader(added, addedOffset + 1, addedLength - 1), joinRows);
    RowCodec.readRows(
        new ByteReader(provisional, provisionalOffset + 1, provisionalLength - 1), scorerRows);
    return scorerRows.getCount() == 1
        && scorerRows.getCut(0) == 0
        && joinRows.getCount() > 0
        && joinRows.getId(0) == scorerRows.getId(0)
        && repeatsRow(joinRows, 0, scorerRows, 0);
  }
}
