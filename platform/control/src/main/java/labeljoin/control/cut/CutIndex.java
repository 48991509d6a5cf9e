package labeljoin.control.cut;

import labeljoin.core.cut.CutNumbering;
import org.jspecify.annotations.Nullable;

/**
 * Says where each cut is kept. Cuts pass through three tiers, oldest first:
 *
 * <pre>
 * [1, firstPagedCut)               expired
 * [firstPagedCut, firstBlockCut)   summaries alone, in archive pages
 * [firstBlockCut, firstStoredCut)  whole cuts, in archive blocks
 * [firstStoredCut, newest]         whole cuts, in the metadata store
 * </pre>
 *
 * @param cutsPerPage a multiple of {@code cutsPerBlock}; both are fixed for the cluster's life
 * @param numbering null without a gap. The other components, and the files' names, are its indexes
 */
public record CutIndex(
    long firstPagedCut,
    long firstBlockCut,
    long firstStoredCut,
    int cutsPerBlock,
    int cutsPerPage,
    @Nullable CutNumbering numbering) {
  public CutNumbering getNumbering() {
    return numbering == null ? CutNumbering.CONSECUTIVE : numbering;
  }

  /** Returns the index of the oldest cut whose number is at least {@code cut}. */
  public long getCeilingIndex(long cut) {
    return getNumbering().getCeilingIndex(cut);
  }

  CutIndex addGap(long lastCut, long nextCut) {
    return new CutIndex(
        firstPagedCut,
        firstBlockCut,
        firstStoredCut,
        cutsPerBlock,
        cutsPerPage,
        getNumbering().addGap(lastCut, nextCut));
  }

  /** Returns the first cut of the block that holds {@code cut}. */
  public long getBlockStart(long cut) {
    return cut - (cut - 1) % cutsPerBlock;
  }

  /** Returns the first cut of the page that holds {@code cut}. */
  public long getPageStart(long cut) {
    return cut - (cut - 1) % cutsPerPage;
  }

  CutIndex addBlock() {
    return new CutIndex(
        firstPagedCut,
        firstBlockCut,
        firstStoredCut + cutsPerBlock,
        cutsPerBlock,
        cutsPerPage,
        numbering);
  }

  CutIndex addPage() {
    return new CutIndex(
        firstPagedCut,
        firstBlockCut + cutsPerPage,
        firstStoredCut,
        cutsPerBlock,
        cutsPerPage,
        numbering);
  }

  CutIndex removePage() {
    return new CutIndex(
        firstPagedCut + cutsPerPage,
        firstBlockCut,
        firstStoredCut,
        cutsPerBlock,
        cutsPerPage,
        numbering);
  }
}
