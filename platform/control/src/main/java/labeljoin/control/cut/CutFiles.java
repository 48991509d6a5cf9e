package labeljoin.control.cut;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.core.storage.ArchivedPages;

/**
 * The formats of cuts, and their blocks and pages in the archive. A file is named by its first cut.
 */
public final class CutFiles {
  private static final Envelope CUT_ENVELOPE = new Envelope("LJCU", 2, 1);
  private static final Envelope BLOCK_ENVELOPE = new Envelope("LJCB", 1);
  private static final Envelope PAGE_ENVELOPE = new Envelope("LJCP", 2, 1);

  private record Block(List<byte[]> encodedCuts) {}

  private record Page(List<CutSummary> summaries) {}

  private final ArchivedPages<Block> blocks;
  private final ArchivedPages<Page> pages;

  public CutFiles(Archive archive) {
    blocks = new ArchivedPages<>(archive, "cut-blocks", 19, BLOCK_ENVELOPE, Block.class);
    pages = new ArchivedPages<>(archive, "cut-pages", 19, PAGE_ENVELOPE, Page.class);
  }

  /** Returns the summary of cut 0, the empty prefix. Its time is the cluster clock's origin. */
  public static CutSummary createEmptySummary(NodeContext context) {
    PipelineConfig config = context.getCluster().config();
    long[] frontiers = new long[config.windows().size()];
    long[] watermarks = new long[config.getFeedCount()];
    Arrays.fill(frontiers, Times.NONE);
    Arrays.fill(watermarks, Times.NONE);
    long origin =
        context.getClusterClock().toEventTime(context.getCluster().clockAnchorWallMillis());
    return new CutSummary(0, origin, frontiers, new double[frontiers.length], watermarks);
  }

  public static Cut decodeCut(byte[] bytes) {
    return CUT_ENVELOPE.decode(bytes, Cut.class);
  }

  /** Returns whether a release up to 0.3.1 wrote the cut in {@code bytes}. */
  static boolean hasFirstFormat(byte[] bytes) {
    return Envelope.readFormatVersion(bytes) == 1;
  }

  static byte[] encodeCut(Cut cut) {
    return CUT_ENVELOPE.encode(cut);
  }

  /** Returns {@code cut} as text that sorts in numerical order. */
  static String formatNumber(long cut) {
    return String.format(Locale.ROOT, "%019d", cut);
  }

  /** Reads and decodes a block; the decoding runs on {@code loop}. */
  public CompletableFuture<List<Cut>> readBlock(long firstCut, EventLoop loop) {
    return blocks
        .readPage(firstCut, loop)
        .thenApply(block -> block.encodedCuts().stream().map(CutFiles::decodeCut).toList());
  }

  /** Reads and decodes a page; the decoding runs on {@code loop}. */
  public CompletableFuture<List<CutSummary>> readPage(long firstCut, EventLoop loop) {
    return pages.readPage(firstCut, loop).thenApply(Page::summaries);
  }

  CompletableFuture<?> writeBlock(long firstCut, List<byte[]> encodedCuts) {
    return blocks.writePage(firstCut, new Block(encodedCuts));
  }

  CompletableFuture<?> writePage(long firstCut, List<CutSummary> summaries) {
    return pages.writePage(firstCut, new Page(summaries));
  }

  /** Deletes the files that {@code index} no longer names. */
  CompletableFuture<?> deleteUnusedFiles(CutIndex index) {
    return CompletableFuture.allOf(
        blocks.deleteBefore(index.firstBlockCut()), pages.deleteBefore(index.firstPagedCut()));
  }
}
