package labeljoin.join.store.query;

import java.util.List;
import labeljoin.core.join.LabelEffect;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.ChangelogEntry;
import labeljoin.join.store.state.CutChangelog;
import labeljoin.join.store.state.StoreState;

/** The label events of a range of cuts that changed a label or a weight. */
public final class LabelEffectCursor implements Cursor<LabelEffect> {
  private final StoreState state;
  private final long afterCut;
  private final CutChangelog.Scan changelog;

  public LabelEffectCursor(StoreState state, long afterCut, long cut) {
    this.state = state;
    this.afterCut = afterCut;
    changelog = state.changelog.startScan(afterCut, cut);
  }

  @Override
  public boolean readPage(List<LabelEffect> output) {
    CutRange.checkCutIsKept(state, afterCut);
    changelog.readPage(
        entry -> {
          if (entry.hasFlag(ChangelogEntry.EFFECT)) {
            boolean fraud = entry.hasFlag(ChangelogEntry.FRAUD_EVENT);
            output.add(
                new LabelEffect(
                    entry.feedIndex(),
                    fraud,
                    entry.eventTime(),
                    entry.labelTime(),
                    entry.windowMask(),
                    entry.hasFlag(ChangelogEntry.ATTRIBUTED)));
          }
        });
    return !changelog.isComplete();
  }
}
