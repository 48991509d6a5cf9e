package labeljoin.join.store.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutNumbering;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The deletion time and frontiers of each applied cut, on disk in delta-encoded chunks. A number
 * that a restore skipped has the values of the cut before it. A stored chunk has a column for each
 * window of its last cut, and one in memory for each of the newest cut.
 */
public final class CutTable {
  /**
   * What the manifest keeps.
   *
   * @param expiryLags null in a manifest before format version 4
   * @param numbering null in a manifest before release 0.3.0
   */
  record State(
      SortedTable.State chunks,
      byte[] openChunk,
      long firstCut,
      long lastCut,
      @Nullable Map<Long, Long> expiryLags,
      @Nullable CutNumbering numbering) {}

  private static final int CHUNK_CUT_COUNT = 128;
  private static final int CACHED_CHUNK_COUNT = 32;
  private static final int TIME_COLUMN = 0;

  private final SortedTable chunks;
  private final ConfigHistory configs;
  private int columnCount;

  /** Each change of {@link CutSummary#expiryLag}, by cut. There is at most one an hour. */
  private final NavigableMap<Long, Long> expiryLags;

  private final Long2ObjectLinkedOpenHashMap<long[]> cache = new Long2ObjectLinkedOpenHashMap<>();

  /** By column, the last search's result and its argument. */
  private final long[] hintIndexes = new long[1 + PipelineConfig.MAX_WINDOW_COUNT];

  private final long[] hintValues = new long[1 + PipelineConfig.MAX_WINDOW_COUNT];

  /** The mean rate of cuts, as of {@code rateIndex}. */
  private double cutsPerMilli;

  private long rateIndex;

  private CutNumbering numbering;
  private long[] openChunk;
  private long firstCut;
  private long lastCut;

  CutTable(StoreDirectory directory, StoreOptions options, ConfigHistory configs, State state) {
    this.configs = configs;
    chunks =
        new SortedTable(directory, options, "cuts", 4096, SortedTable.Compactor.NONE, state.chunks);
    columnCount = 1 + options.config().windows().size();

    openChunk = decodeChunk(new ByteReader(state.openChunk), columnCount);
    expiryLags = new TreeMap<>(Objects.requireNonNullElse(state.expiryLags, Map.of()));
    numbering = Objects.requireNonNullElse(state.numbering, CutNumbering.CONSECUTIVE);
    firstCut = state.firstCut;
    lastCut = state.lastCut;
  }

  /** Returns the oldest cut whose values are kept, and after which the changelog is complete. */
  public long getFirstCut() {
    return firstCut;
  }

  public long getNextCut(long cut) {
    return numbering.getNextNumber(cut);
  }

  public long getDeletionTime(long cut) {
    return getValue(getIndex(cut), TIME_COLUMN);
  }

  /** Returns what the cluster clock read at {@code cut}. */
  public long getClockTime(long cut) {
    return getDeletionTime(cut) + getExpiryLag(cut);
  }

  /** Returns {@code cut}, or if a restore has skipped that number the cut before it. */
  long findAppliedCut(long cut) {
    return numbering.getNumber(getIndex(cut));
  }

  private long getExpiryLag(long cut) {
    Map.Entry<Long, Long> change = expiryLags.floorEntry(cut);
    return change == null ? 0 : change.getValue();
  }

  public long[] getFrontiers(long cut) {
    long index = getIndex(cut);
    int offset = getOffset(index);
    return Arrays.copyOfRange(getChunk(index), offset + 1, offset + columnCount);
  }

  /**
   * Returns the first kept cut whose deletion time is at least {@code time}, or one past the last
   * cut.
   */
  public long findFirstCutAt(long time) {
    return findFirstCut(TIME_COLUMN, time);
  }

  /**
   * Returns the first kept cut whose clock time is at least {@code time}, or one past the last cut.
   * No earlier cut has a frontier at {@code time}.
   */
  public long findFirstCutByClock(long time) {
    for (long startCut = firstCut; ; ) {
      long cut = Math.max(startCut, findFirstCutAt(time - getExpiryLag(startCut)));
      Long nextChangeCut = expiryLags.higherKey(startCut);
      if (nextChangeCut == null || cut < nextChangeCut) {
        return cut;
      }
      startCut = nextChangeCut;
    }
  }

  /** Returns the cut that emits a prediction's example, or one past the last cut. */
  public long findEmissionCut(int windowIndex, long eventTime, long arrivalCut) {
    return eventTime <= configs.getCurrent().windows().get(windowIndex).startTime()
        ? lastCut + 1
        : Math.max(arrivalCut, findFirstCut(1 + windowIndex, eventTime));
  }

  RunSet<?> getRuns() {
    return chunks.getRuns();
  }

  /** Gives the windows that the {@link ConfigHistory} has gained a column, without frontiers. */
  void addWindowColumns() {
    int storedColumnCount = columnCount;
    if (storedColumnCount < 1 + configs.getCurrent().windows().size()) {
      byte[] encoded = encodeOpenChunk();
      columnCount = 1 + configs.getCurrent().windows().size();
      openChunk = decodeChunk(new ByteReader(encoded), storedColumnCount);
      cache.clear();
    }
  }

  void appendCut(CutSummary summary) {
    if (summary.number() <= lastCut || summary.frontiers().length != columnCount - 1) {
      throw new IllegalArgumentException(
          "expected a cut after "
              + lastCut
              + " with "
              + (columnCount - 1)
              + " frontiers; got cut "
              + summary.number()
              + " with "
              + summary.frontiers().length);
    }
    long index = numbering.getIndex(lastCut) + 1;
    int offset = getOffset(index);
    for (int column = 0; column < columnCount; column++) {
      long value =
          column == TIME_COLUMN ? summary.getDeletionTime() : summary.frontiers()[column - 1];
      if (value < getValue(index - 1, column)) {
        throw new IllegalArgumentException(
            "the time or a frontier decreases in cut " + summary.number());
      }
      openChunk[offset + column] = value;
    }
    if (summary.number() > lastCut + 1) {
      numbering = numbering.addGap(lastCut, summary.number());
    }
    lastCut = summary.number();
    if (summary.expiryLag() != getExpiryLag(lastCut)) {
      expiryLags.put(lastCut, summary.expiryLag());
    }
    if ((index + 1) % CHUNK_CUT_COUNT == 0) {
      chunks.appendPart(index / CHUNK_CUT_COUNT, encodeChunk(openChunk.length), lastCut);
      cacheChunk(index / CHUNK_CUT_COUNT, openChunk);
      openChunk = decodeChunk(new ByteReader(new byte[0]), columnCount);
    }
  }

  /** Drops runs of cuts before {@code cut}, given the last cut that the changelog has dropped. */
  void expireCuts(long cut, long droppedChangelogCut) {
    long droppedCut = Math.max(droppedChangelogCut, chunks.getRuns().expireRuns(cut));
    firstCut = Math.max(firstCut, numbering.getNextNumber(droppedCut));
    expiryLags.headMap(Objects.requireNonNullElse(expiryLags.floorKey(firstCut), firstCut)).clear();
  }

  State saveState(List<PagedFile> files) {
    return new State(
        chunks.saveState(files),
        encodeOpenChunk(),
        firstCut,
        lastCut,
        new TreeMap<>(expiryLags),
        numbering);
  }

  /** An exponential search from an estimate, and then a binary search. */
  private long findFirstCut(int column, long value) {
    long firstIndex = numbering.getIndex(firstCut);
    long lastIndex = numbering.getIndex(lastCut);
    long high = estimateIndex(column, value, firstIndex, lastIndex);
    long low = high - 1;
    for (long step = 1; high <= lastIndex && getValue(high, column) < value; step *= 2) {
      low = high;
      high = Math.min(lastIndex + 1, high + step);
    }
    for (long step = 1; low >= firstIndex && getValue(low, column) >= value; step *= 2) {
      high = low;
      low = Math.max(firstIndex - 1, low - step);
    }
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (getValue(middle, column) >= value) {
        high = middle;
      } else {
        low = middle;
      }
    }
    hintIndexes[column] = high;
    hintValues[column] = value;
    return numbering.getNumber(high);
  }

  /** Extrapolates from the last search, since every column advances with the clock on average. */
  private long estimateIndex(int column, long value, long firstIndex, long lastIndex) {
    if (lastIndex - rateIndex >= CHUNK_CUT_COUNT) {
      rateIndex = lastIndex;
      long startIndex = Math.min(firstIndex + 1, lastIndex);
      cutsPerMilli =
          (lastIndex - startIndex)
              / Math.max(
                  1, (double) getValue(lastIndex, TIME_COLUMN) - getValue(startIndex, TIME_COLUMN));
    }
    double estimate = hintIndexes[column] + ((double) value - hintValues[column]) * cutsPerMilli;
    return Math.clamp(Math.round(estimate), firstIndex, lastIndex + 1);
  }

  private long getValue(long index, int column) {
    return getChunk(index)[getOffset(index) + column];
  }

  private int getOffset(long index) {
    return (int) (index % CHUNK_CUT_COUNT) * columnCount;
  }

  private long getIndex(long cut) {
    if (cut < firstCut || cut > lastCut) {
      throw new IllegalStateException("cut " + cut + " is outside " + firstCut + " to " + lastCut);
    }
    return numbering.getIndex(cut);
  }

  private long[] getChunk(long index) {
    long chunkIndex = index / CHUNK_CUT_COUNT;
    if (chunkIndex == (numbering.getIndex(lastCut) + 1) / CHUNK_CUT_COUNT) {
      return openChunk;
    }
    long[] chunk = cache.getAndMoveToLast(chunkIndex);
    if (chunk == null) {
      ByteWriter value = new ByteWriter(0);
      chunks.readValue(chunkIndex, value);
      long endCut = numbering.getNumber((chunkIndex + 1) * CHUNK_CUT_COUNT - 1);
      chunk =
          decodeChunk(
              new ByteReader(value.getArray(), 0, value.getSize()),
              1 + configs.getConfigAt(endCut).windows().size());
      cacheChunk(chunkIndex, chunk);
    }
    return chunk;
  }

  private void cacheChunk(long chunkIndex, long[] chunk) {
    if (cache.size() == CACHED_CHUNK_COUNT) {
      cache.removeFirst();
    }
    cache.put(chunkIndex, chunk);
  }

  private byte[] encodeOpenChunk() {
    return encodeChunk(getOffset(numbering.getIndex(lastCut) + 1)).toByteArray();
  }

  private ByteWriter encodeChunk(int valueCount) {
    ByteWriter writer = new ByteWriter(2 * valueCount);
    for (int index = 0; index < valueCount; index++) {
      long previous = index < columnCount ? 0 : openChunk[index - columnCount];
      Varints.writeSigned(writer, openChunk[index] - previous);
    }
    return writer;
  }

  /** Values that were never written, such as those of cut 0, are {@link Times#NONE}. */
  private long[] decodeChunk(ByteReader reader, int storedColumnCount) {
    long[] chunk = new long[CHUNK_CUT_COUNT * columnCount];
    Arrays.fill(chunk, Times.NONE);
    for (int count = 0; reader.getRemaining() > 0; count++) {
      int index = count / storedColumnCount * columnCount + count % storedColumnCount;
      chunk[index] =
          Varints.readSigned(reader) + (index < columnCount ? 0 : chunk[index - columnCount]);
    }
    return chunk;
  }
}
