package labeljoin.join.store.table;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.ReadBuffer;
import labeljoin.join.store.file.RunHeader;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;

/**
 * A log-structured merge tree from a {@code long} key to a byte string that is only appended to.
 */
public final class SortedTable {
  /** Receives parts of values. It must not use the table. */
  public interface Visitor {
    /** Returns false to end the scan. */
    boolean visitPart(long key, byte[] array, int offset, int length);
  }

  /** Shortens consecutive parts of a value without changing their meaning. */
  public interface Compactor {
    Compactor NONE = (key, value) -> {};

    void compactValue(long key, ByteWriter value);
  }

  /** What the manifest keeps of a table; a small write buffer is inline, to save a file. */
  public record State(List<TableRun.Descriptor> runs, byte[] buffer, long bufferHorizon) {
    public static final State EMPTY = new State(List.of(), new byte[0], Long.MIN_VALUE);
  }

  /** The whole values of all keys from some key to {@code lastKey}, inclusive. */
  public record Page(NavigableMap<Long, ByteWriter> values, long lastKey) {}

  /** Keeps the lowest keys that fit, and at least one. */
  private static final class PageBuilder implements Visitor {
    private final NavigableMap<Long, ByteWriter> values = new TreeMap<>();
    private final long maxBytes;
    private long byteCount;
    private long lastKey;

    PageBuilder(long lastKey, long maxBytes) {
      this.lastKey = lastKey;
      this.maxBytes = maxBytes;
    }

    @Override
    public boolean visitPart(long key, byte[] array, int offset, int length) {
      if (key > lastKey) {
        return false;
      }
      values.computeIfAbsent(key, _ -> new ByteWriter(length)).writeBytes(array, offset, length);
      byteCount += length;
      while (byteCount > maxBytes && values.size() > 1) {
        byteCount -= values.pollLastEntry().getValue().getSize();
        lastKey = values.lastKey();
      }
      return true;
    }
  }

  private static final int HEAP_BYTES_PER_KEY = 80;
  private static final int MAX_INLINE_HEAP_BYTES = 64 << 10;

  private final StoreDirectory directory;
  private final String name;
  private final int chunkBytes;
  private final long maxBufferBytes;
  private final Compactor compactor;
  private final RunSet<TableRun> runs;
  private final Long2ObjectSortedMap<ByteWriter> buffer = new Long2ObjectRBTreeMap<>();
  private final ReadBuffer readBuffer = new ReadBuffer();
  private long bufferBytes;
  private long lastFlushTime = Long.MIN_VALUE;
  private long bufferHorizon = Long.MIN_VALUE;

  /** Opens a table. {@code chunkBytes} is the unit of a read; see {@link TableRun} for the heap. */
  public SortedTable(
      StoreDirectory directory,
      StoreOptions options,
      String name,
      int chunkBytes,
      Compactor compactor,
      State state) {
    this(directory, options, name, chunkBytes, 4 * options.maxFileBytes(), compactor, state);
  }

  /** Opens a table whose merges write files of up to {@code maxRunBytes}. */
  public SortedTable(
      StoreDirectory directory,
      StoreOptions options,
      String name,
      int chunkBytes,
      long maxRunBytes,
      Compactor compactor,
      State state) {
    this.directory = directory;
    this.name = name;
    this.chunkBytes = chunkBytes;
    this.compactor = compactor;
    maxBufferBytes = options.getBufferBytes() / 8;
    var policy =
        new RunSet.Policy(
            4, 16 << 10, maxRunBytes, 1, () -> options.config().retentionMillis() / 4);
    runs =
        new RunSet<>(
            directory,
            policy,
            in -> new TableMerge(in, createWriter(), compactor, file -> RunHeader.merge(file, in)));
    for (TableRun.Descriptor run : state.runs) {
      runs.restoreRun(new TableRun(run, directory.attachFile(run.header().file())));
    }
    for (ByteReader reader = new ByteReader(state.buffer); reader.getRemaining() > 0; ) {
      long key = reader.readLong();
      int length = reader.readInt();
      appendToBuffer(key, state.buffer, reader.skip(length), length, state.bufferHorizon);
    }
  }

  public RunSet<TableRun> getRuns() {
    return runs;
  }

  /** Appends {@code part} to the key's value; see {@link RunHeader#horizon}. */
  public void appendPart(long key, ByteWriter part, long horizon) {
    appendToBuffer(key, part.getArray(), 0, part.getSize(), horizon);
    if (bufferBytes >= maxBufferBytes) {
      flushBuffer();
    }
  }

  /**
   * Visits the parts with keys from {@code fromKey} to {@code toKey}, inclusive: run by run from
   * the oldest, and within a run by key. So each key's parts come in the order of their appends.
   */
  public void scanRange(long fromKey, long toKey, Visitor visitor) {
    if (fromKey > toKey) {
      return;
    }
    for (TableRun run : runs.getRuns()) {
      if (!scanRun(run, fromKey, toKey, visitor)) {
        return;
      }
    }
    scanBuffer(fromKey, toKey, visitor);
  }

  /** Returns about {@code maxBytes} of the first values from {@code fromKey} to {@code toKey}. */
  public Page readPage(long fromKey, long toKey, long maxBytes) {
    PageBuilder page = new PageBuilder(toKey, maxBytes);
    for (TableRun run : runs.getRuns()) {
      scanRun(run, fromKey, page.lastKey, page);
    }
    scanBuffer(fromKey, page.lastKey, page);
    return new Page(page.values, page.lastKey);
  }

  /** Replaces the content of {@code value} with the key's whole value. */
  public void readValue(long key, ByteWriter value) {
    value.truncate(0);
    scanRange(
        key,
        key,
        (ignored, array, offset, length) -> {
          value.writeBytes(array, offset, length);
          return true;
        });
  }

  /**
   * Removes the values whose {@code getTime} is before {@code threshold}, from a run that has one
   * before {@code dueTime}, or from the buffer after {@code flushDelayMillis}. A run of unknown age
   * is rewritten too, so only {@code onErased} shows that a value is gone.
   */
  public void eraseValues(
      long threshold,
      long dueTime,
      long flushDelayMillis,
      ToLongFunction<ByteWriter> getTime,
      Runnable onErased) {
    if (!buffer.isEmpty() && lastFlushTime < directory.getTime() - flushDelayMillis) {
      flushBuffer();
    }
    runs.rewriteRun(
        run ->
            Objects.requireNonNullElse(run.getHeader().oldestRecordTime(), Long.MIN_VALUE)
                < dueTime,
        run -> {
          LongSummaryStatistics keptTimes = new LongSummaryStatistics();
          Compactor eraser =
              (_, value) -> {
                long time = getTime.applyAsLong(value);
                if (time < threshold) {
                  onErased.run();
                  value.truncate(0);
                } else {
                  keptTimes.accept(time);
                }
              };
          return new TableMerge(
              List.of(run),
              createWriter(),
              eraser,
              file -> run.getHeader().replaceFile(file, keptTimes.getMin()));
        });
  }

  /** Marks all that the table has now for {@link #purgeRun}. */
  public void startPurge() {
    flushIfBuffered();
    runs.markRuns(_ -> true);
  }

  public void flushIfBuffered() {
    if (!buffer.isEmpty()) {
      flushBuffer();
    }
  }

  /**
   * Starts to rewrite the oldest marked run through {@code eraser}; returns false once none
   * remains.
   */
  public boolean purgeRun(Compactor eraser) {
    Compactor compactAndErase =
        (key, value) -> {
          compactor.compactValue(key, value);
          if (value.getSize() > 0) {
            eraser.compactValue(key, value);
          }
        };
    return runs.purgeRun(
        run -> run.equals(runs.getRuns().stream().filter(runs::isMarked).findFirst().orElseThrow()),
        run ->
            new TableMerge(
                List.of(run), createWriter(), compactAndErase, run.getHeader()::replaceFile));
  }

  public long getSizeBytes() {
    return bufferBytes
        + runs.getRuns().stream().mapToLong(run -> run.getHeader().file().size()).sum();
  }

  /** Returns the state, and adds the files that it refers to to {@code files}. */
  public State saveState(List<PagedFile> files) {
    if (bufferBytes > Math.min(MAX_INLINE_HEAP_BYTES, maxBufferBytes / 4)) {
      flushBuffer();
    }
    ByteWriter inline = new ByteWriter(0);
    for (Long2ObjectMap.Entry<ByteWriter> entry : buffer.long2ObjectEntrySet()) {
      inline.writeLong(entry.getLongKey());
      inline.writeInt(entry.getValue().getSize());
      inline.writeBytes(entry.getValue().getArray(), 0, entry.getValue().getSize());
    }
    runs.collectFiles(files);
    return new State(
        runs.getRuns().stream().map(TableRun::getDescriptor).toList(),
        inline.toByteArray(),
        bufferHorizon);
  }

  /** Returns false if {@code visitor} has ended the scan. */
  private boolean scanRun(TableRun run, long fromKey, long toKey, Visitor visitor) {
    if (run.getDescriptor().maxKey() < fromKey || run.getDescriptor().minKey() > toKey) {
      return true;
    }
    TableRunReader reader = new TableRunReader(run, readBuffer, fromKey, toKey);
    while (reader.readNext()) {
      if (!visitor.visitPart(
          reader.key, reader.getArray(), reader.valueOffset, reader.valueLength)) {
        return false;
      }
    }
    return true;
  }

  private void scanBuffer(long fromKey, long toKey, Visitor visitor) {
    if (fromKey == toKey) {
      ByteWriter value = buffer.get(fromKey);
      if (value != null) {
        visitor.visitPart(fromKey, value.getArray(), 0, value.getSize());
      }
      return;
    }
    for (Long2ObjectMap.Entry<ByteWriter> entry : buffer.tailMap(fromKey).long2ObjectEntrySet()) {
      ByteWriter value = entry.getValue();
      if (entry.getLongKey() > toKey
          || !visitor.visitPart(entry.getLongKey(), value.getArray(), 0, value.getSize())) {
        return;
      }
    }
  }

  private void appendToBuffer(long key, byte[] part, int offset, int length, long horizon) {
    ByteWriter value = buffer.get(key);
    if (value == null) {
      value = new ByteWriter(length);
      buffer.put(key, value);
      bufferBytes += HEAP_BYTES_PER_KEY;
    }
    value.writeBytes(part, offset, length);
    bufferBytes += length;
    bufferHorizon = Math.max(bufferHorizon, horizon);
  }

  private void flushBuffer() {
    TableRunWriter writer = createWriter();
    for (Long2ObjectMap.Entry<ByteWriter> entry : buffer.long2ObjectEntrySet()) {
      compactor.compactValue(entry.getLongKey(), entry.getValue());
      writer.addEntry(entry.getLongKey(), entry.getValue());
    }
    long time = directory.getTime();
    lastFlushTime = time;
    TableRun run = writer.finishRun(file -> new RunHeader(file, time, time, bufferHorizon));
    buffer.clear();
    bufferBytes = 0;
    bufferHorizon = Long.MIN_VALUE;
    runs.addRun(run);
  }

  private TableRunWriter createWriter() {
    return new TableRunWriter(directory.createFile(name), chunkBytes);
  }
}
