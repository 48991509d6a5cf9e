package labeljoin.connectors.sort;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.connectors.table.TemporaryFiles;

/** Reads the entries in a range of a run, which is not empty. Not thread-safe. */
final class RunCursor {
  private static final int MIN_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private final FileChannel file;
  private final long endOffset;
  private long nextOffset;
  private byte[] buffer;
  private int position;
  private int limit;
  private long prefix;

  RunCursor(FileChannel file, long startOffset, long endOffset, int bufferBytes) {
    this.file = file;
    this.endOffset = endOffset;
    nextOffset = startOffset;
    int capacity = Math.clamp(bufferBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    buffer = new byte[(int) Math.min(capacity, endOffset - startOffset)];
    loadEntry();
  }

  static Stream<Entry> mergeRuns(List<RunCursor> cursors) {
    var heap = new ObjectHeapPriorityQueue<RunCursor>(cursors, RunCursor::compareEntries);
    Iterator<Entry> entries =
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return !heap.isEmpty();
          }

          @Override
          public Entry next() {
            RunCursor cursor = heap.first();
            Entry entry = cursor.takeEntry();
            if (cursor.loadEntry()) {
              heap.changed();
            } else {
              heap.dequeue();
            }
            return entry;
          }
        };
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(entries, Spliterator.ORDERED), /* parallel= */ false);
  }

  private static int compareEntries(RunCursor first, RunCursor second) {
    return first.prefix != second.prefix
        ? Long.compare(first.prefix, second.prefix)
        : RunBuffer.compareKeys(first.buffer, first.position, second.buffer, second.position);
  }

  private Entry takeEntry() {
    int keyStart = position + RunBuffer.HEADER_BYTES;
    int valueStart = keyStart + RunBuffer.getKeyLength(buffer, position);
    position += RunBuffer.getEntryLength(buffer, position);
    return new Entry(
        Arrays.copyOfRange(buffer, keyStart, valueStart),
        Arrays.copyOfRange(buffer, valueStart, position));
  }

  /** Returns false at the end of the range. */
  private boolean loadEntry() {
    if (position == limit && nextOffset == endOffset) {
      return false;
    }
    requireBytes(RunBuffer.HEADER_BYTES);
    requireBytes(RunBuffer.getEntryLength(buffer, position));
    prefix = RunBuffer.getPrefix(buffer, position);
    return true;
  }

  private void requireBytes(int byteCount) {
    if (limit - position >= byteCount) {
      return;
    }
    byte[] target = byteCount > buffer.length ? new byte[byteCount] : buffer;
    System.arraycopy(buffer, position, target, 0, limit - position);
    buffer = target;
    limit -= position;
    position = 0;
    try {
      while (limit < byteCount) {
        int length = (int) Math.min(buffer.length - limit, endOffset - nextOffset);
        int count = file.read(ByteBuffer.wrap(buffer, limit, length), nextOffset);
        if (count <= 0) {
          throw new EOFException("a run ends within an entry");
        }
        limit += count;
        nextOffset += count;
      }
    } catch (IOException e) {
      throw TemporaryFiles.describeFailure(e);
    }
  }
}
