package labeljoin.join.store.query;

import java.util.List;
import labeljoin.core.join.LabelEffect;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.Journal;
import labeljoin.join.store.state.JournalEntry;
import labeljoin.join.store.state.StoreState;

/** The label events of a range of cuts that changed a label or a weight. */
public final class LabelEffectCursor implements Cursor<LabelEffect> {
  private final StoreState state;
  private final long afterCut;
  private final Journal.Scan journal;

  public LabelEffectCursor(StoreState state, long afterCut, long cut) {
    this.state = state;
    this.afterCut = afterCut;
    journal = state.journal.startScan(afterCut, cut);
  }

  @Override
  public boolean readPage(List<LabelEffect> output) {
    CutRange.checkCutIsKept(state, afterCut);
    journal.readPage(
        entry -> {
          if (entry.hasFlag(JournalEntry.EFFECT)) {
            boolean fraud = entry.hasFlag(JournalEntry.FRAUD_EVENT);
            output.add(
                new LabelEffect(
                    entry.feedIndex(),
                    fraud,
                    entry.eventTime(),
                    entry.labelTime(),
                    entry.windowMask(),
                    entry.hasFlag(JournalEntry.ATTRIBUTED)));
          }
        });
    return !journal.isComplete();
  }
}
