package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.record.LabelEvent;
import org.jspecify.annotations.Nullable;

/**
 * Reads one prediction's {@link OverflowDeltas} by cut. A list's cuts ascend, so a range of cuts
 * costs a binary search and its own entries, however long the list is.
 */
public final class OverflowLists {
  /** The entries of a range of cuts. */
  public interface Scan {
    /** Passes a page to the scan's visitor, and returns whether more may follow. */
    boolean readPage();
  }

  private final OverflowTable table;
  private final AttemptRecords attempts;
  private final long rowId;
  private final long eventTime;

  OverflowLists(OverflowTable table, AttemptRecords attempts, long rowId, long eventTime) {
    this.table = table;
    this.attempts = attempts;
    this.rowId = rowId;
    this.eventTime = eventTime;
  }

  /** Returns the labels as of {@code cut}, or null if it has had over {@code maxCount} by then. */
  public @Nullable List<LabelEvent> listLabelEvents(long cut, int maxCount) {
    List<LabelEvent> events = new ArrayList<>();
    int[] count = {0};
    table.scanList(
        OverflowDeltas.hashRow(rowId),
        (_, value) -> {
          Entry entry = decodeEntry(value);
          if (entry == null || !(entry.delta instanceof RowDelta.Label label)) {
            return true;
          } else if (label.cut() <= cut && entry.movedCut > cut) {
            events.add(label.event());
          }
          return label.cut() <= cut && ++count[0] <= maxCount;
        });
    return count[0] > maxCount ? null : events;
  }

  /** Visits the labels that it got in {@code (afterCut, cut]}, moved ones included. */
  public Scan scanLabels(long afterCut, long cut, Consumer<LabelEvent> visitor) {
    return new RangeScan(
        OverflowDeltas.hashRow(rowId),
        afterCut,
        cut,
        delta -> {
          if (delta instanceof RowDelta.Label label) {
            visitor.accept(label.event());
          }
        });
  }

  /** Visits its further records of {@code (afterCut, cut]}. */
  public Scan scanAttempts(long afterCut, long cut, Consumer<byte[]> visitor) {
    return new RangeScan(
        ~OverflowDeltas.hashRow(rowId),
        afterCut,
        cut,
        delta -> {
          if (delta instanceof RowDelta.Attempt attempt) {
            visitor.accept(attempts.readRecord(attempt));
          }
        });
  }

  private record Entry(RowDelta delta, long movedCut) {}

  /** Returns null for another row's entry. */
  private @Nullable Entry decodeEntry(ByteWriter value) {
    ByteReader reader = new ByteReader(value.getArray(), 0, value.getSize());
    if (Varints.readUnsigned(reader) != rowId) {
      return null;
    }
    RowDelta delta = RowDelta.decode(reader, eventTime);
    return new Entry(
        delta,
        reader.getRemaining() == 0 ? Long.MAX_VALUE : RowDelta.decode(reader, eventTime).cut());
  }

  private final class RangeScan implements Scan {
    private final long cut;
    private final Consumer<RowDelta> visitor;
    private final long endKey;
    private long nextKey;

    RangeScan(long listHash, long afterCut, long cut, Consumer<RowDelta> visitor) {
      this.cut = cut;
      this.visitor = visitor;
      endKey = table.getEndKey(listHash);
      nextKey = OverflowTable.createKey(listHash, 0);
      for (long highKey = endKey; afterCut > 0 && nextKey < highKey; ) {
        long middleKey = nextKey + (highKey - nextKey) / 2;
        if (findNextCut(middleKey) > afterCut) {
          highKey = middleKey;
        } else {
          nextKey = middleKey + 1;
        }
      }
    }

    /** Returns the cut of the first entry from {@code fromKey} on. */
    private long findNextCut(long fromKey) {
      long[] nextCut = {Long.MAX_VALUE};
      for (long key = fromKey; key < endKey; ) {
        key =
            table.scanPage(
                key,
                endKey,
                (_, value) -> {
                  Entry entry = decodeEntry(value);
                  if (entry != null) {
                    nextCut[0] = entry.delta.cut();
                  }
                  return entry == null;
                });
      }
      return nextCut[0];
    }

    @Override
    public boolean readPage() {
      if (nextKey < endKey) {
        nextKey = table.scanPage(nextKey, endKey, (_, value) -> visitEntry(decodeEntry(value)));
      }
      return nextKey < endKey;
    }

    private boolean visitEntry(@Nullable Entry entry) {
      if (entry == null) {
        return true;
      } else if (entry.delta.cut() > cut) {
        return false;
      }
      visitor.accept(entry.delta);
      return true;
    }
  }
}
