package labeljoin.join.store.block;

/** Selects the rows whose records a {@link BlockFilePurge} removes. */
public interface RowEraser {
  /** Returns false only if {@link #isErased} accepts no row of {@code block} that has a record. */
  boolean mayHaveErasedRows(BlockInfo block);

  boolean isErased(Block block, int rowIndex);
}
