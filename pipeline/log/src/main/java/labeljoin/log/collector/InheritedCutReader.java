package labeljoin.log.collector;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.Cuts;
import labeljoin.core.runtime.EventLoop;

/**
 * Reads the cuts of earlier terms, ahead of the join's checkpoints. The metadata has only the
 * offsets of the newest cut, so without these a new controller could truncate nothing until the
 * join has stored the whole backlog. Used on the controller's loop.
 */
public final class InheritedCutReader {
  /** See {@link Cuts#readCuts}. */
  public interface CutSource {
    CompletableFuture<List<Cut>> readCuts(long afterCut, int maxCount);
  }

  private static final int PAGE_CUT_COUNT = 256;

  private final CutSource cuts;
  private final EventLoop loop;
  private final long lastInheritedCut;
  private final Consumer<Cut> onCut;
  private long lastReadCut;
  private boolean reading;

  /** {@code onCut} receives cuts up to {@code lastInheritedCut}, in ascending order. */
  public InheritedCutReader(
      CutSource cuts, EventLoop loop, long lastInheritedCut, Consumer<Cut> onCut) {
    this.cuts = cuts;
    this.loop = loop;
    this.lastInheritedCut = lastInheritedCut;
    this.onCut = onCut;
  }

  /** Starts a read unless a page after {@code checkpointedCut} is read. It retries a failed one. */
  public void readAhead(long checkpointedCut) {
    long afterCut = Math.max(lastReadCut, checkpointedCut);
    if (reading || afterCut >= Math.min(lastInheritedCut, checkpointedCut + PAGE_CUT_COUNT)) {
      return;
    }
    reading = true;
    loop.onComplete(
        cuts.readCuts(afterCut, (int) Math.min(PAGE_CUT_COUNT, lastInheritedCut - afterCut)),
        page -> {
          reading = false;
          lastReadCut = page.isEmpty() ? afterCut : page.getLast().summary().number();
          page.forEach(onCut);
        },
        _ -> reading = false);
  }
}
