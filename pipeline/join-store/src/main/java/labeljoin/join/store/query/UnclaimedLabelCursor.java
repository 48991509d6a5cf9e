package labeljoin.join.store.query;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.HeldEvent;
import labeljoin.join.store.state.HeldLabels;
import labeljoin.join.store.state.StoreState;

/**
 * The held or the unmatched label events as of a cut. Hashes are uniform, so a page of inline
 * events is an interval of them. The overflowed events follow.
 */
public final class UnclaimedLabelCursor implements Cursor<LabelEvent> {
  /** The position counts in units of the hash's high 32 bits. */
  private static final int POSITION_SHIFT = 32;

  private static final int SLOT_TO_POSITION_SHIFT = 16;

  private final StoreState state;
  private final long cut;
  private final boolean unmatched;
  private final long heldFromTime;
  private final long endPosition;
  private final long positionCount;
  private final Cursor<HeldEvent> overflowEvents;
  private long position;

  /** Selects the held events, or the unmatched ones if {@code unmatched}. */
  public UnclaimedLabelCursor(StoreState state, long cut, boolean unmatched) {
    this.unmatched = unmatched;
    this.state = state;
    this.cut = cut;
    CutRange.checkCutIsKept(state, cut);
    heldFromTime = state.expiry.getRetainedTime(cut);
    position = (long) state.options.range().startSlot() << SLOT_TO_POSITION_SHIFT;
    endPosition = (long) state.options.range().endSlot() << SLOT_TO_POSITION_SHIFT;
    positionCount = endPosition - position;
    overflowEvents = state.held.readOverflowEvents();
  }

  @Override
  public boolean readPage(List<LabelEvent> output) {
    List<HeldEvent> page = new ArrayList<>();
    if (position < endPosition) {
      readInlineEvents(page);
    }
    boolean remaining = position < endPosition || overflowEvents.readPage(page);
    HeldLabels.Limits limits = state.expiry.getLabelLimits(state.getAppliedCut());
    for (HeldEvent held : page) {
      if (held.arrivalCut() <= cut
          && (held.event().labelTime() < heldFromTime) == unmatched
          && state.held.isListed(held, limits)
          && !state.isErased(held.event())) {
        output.add(held.event());
      }
    }
    return remaining;
  }

  private void readInlineEvents(List<HeldEvent> page) {
    long pageCount = 1 + state.held.getSizeBytes() / state.options.pageBytes();
    long pageEnd = Math.min(endPosition, position + 1 + positionCount / pageCount);
    state.held.visitInlineEvents(
        position << POSITION_SHIFT, (pageEnd << POSITION_SHIFT) - 1, page::add);
    position = pageEnd;
  }
}
