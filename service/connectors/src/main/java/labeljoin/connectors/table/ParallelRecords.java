package labeljoin.connectors.table;

import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses the blocks of a text ahead of their use, in the common pool. Not thread-safe. */
final class ParallelRecords {
  static final int BLOCK_CHARS = 128 << 10;

  private static final int MAX_PENDING_BLOCK_COUNT = 16;

  private final BlockSplitter splitter;
  private final char delimiter;
  private final TableReader.Dialect dialect;
  private final Predicate<TextRecord> isSkipped;
  private final ArrayDeque<CompletableFuture<RecordReader.Result>> pendingBlocks =
      new ArrayDeque<>();

  /** It is thrown after the records of the earlier blocks. */
  private @Nullable TableException readFailure;

  /** {@code isSkipped} is called on any thread. */
  ParallelRecords(
      Reader text,
      char delimiter,
      TableReader.Dialect dialect,
      int blockChars,
      Predicate<TextRecord> isSkipped) {
    splitter = createSplitter(text, delimiter, dialect, blockChars);
    this.delimiter = delimiter;
    this.dialect = dialect;
    this.isSkipped = isSkipped;
  }

  /** Parses a short text as one block, on this thread. */
  static RecordReader.Result parseText(String text, char delimiter, TableReader.Dialect dialect) {
    BlockSplitter splitter =
        createSplitter(new StringReader(text), delimiter, dialect, text.length() + 1);
    return RecordReader.parseBlock(
        Objects.requireNonNull(splitter.readBlock()), delimiter, dialect);
  }

  /** Returns the next block's records, or null at the end. */
  RecordReader.@Nullable Result readBlock() {
    try {
      BlockSplitter.Block block;
      while (readFailure == null
          && pendingBlocks.size() < MAX_PENDING_BLOCK_COUNT
          && (block = splitter.readBlock()) != null) {
        pendingBlocks.add(startParsing(block));
        // A large block holds a large record, and few of those fit into the heap.
        if (block.length() > 2 * BLOCK_CHARS) {
          break;
        }
      }
    } catch (TableException e) {
      readFailure = e;
    }
    if (pendingBlocks.isEmpty() && readFailure != null) {
      throw readFailure;
    }
    return pendingBlocks.isEmpty() ? null : pendingBlocks.remove().join();
  }

  private CompletableFuture<RecordReader.Result> startParsing(BlockSplitter.Block block) {
    return CompletableFuture.supplyAsync(
        () -> {
          RecordReader.Result result = RecordReader.parseBlock(block, delimiter, dialect);
          return new RecordReader.Result(
              result.records().stream().filter(isSkipped.negate()).toList(),
              result.malformedLineNumber());
        });
  }

  private static BlockSplitter createSplitter(
      Reader text, char delimiter, TableReader.Dialect dialect, int blockChars) {
    return new BlockSplitter(
        dialect.backslashEscapes() ? new BackslashReader(text, delimiter) : text,
        delimiter,
        dialect.getQuote(),
        blockChars);
  }
}
