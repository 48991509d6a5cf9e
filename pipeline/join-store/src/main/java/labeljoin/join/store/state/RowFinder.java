package labeljoin.join.store.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import labeljoin.core.config.Times;
import labeljoin.join.store.ReadPendingException;
import labeljoin.join.store.block.Block;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.BlockReads;
import labeljoin.join.store.block.BlockStore;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.index.HashIndex;
import org.jspecify.annotations.Nullable;

/**
 * Finds predictions by request id: the index names candidate rows, and their blocks confirm them.
 *
 * <p>A method that needs cold blocks starts to read all of them, and throws {@link
 * ReadPendingException}. No row is ever taken for absent because the bucket did not answer.
 */
final class RowFinder {
  private final HashIndex index;
  private final BlockStore blocks;
  private final long dedupeWindowMillis;
  private final BlockReads reads;
  private long readCount;

  RowFinder(HashIndex index, BlockStore blocks, long dedupeWindowMillis, BlockReads reads) {
    this.reads = reads;
    this.index = index;
    this.blocks = blocks;
    this.dedupeWindowMillis = dedupeWindowMillis;
  }

  /**
   * Returns the id's predictions in the inclusive interval, by event time. Their records can be
   * read without waiting.
   */
  List<Row> findRows(long idHash, byte[] requestId, long fromTime, long toTime) {
    return confirmRows(
        findCandidates(idHash, fromTime, toTime), idHash, requestId, fromTime, toTime, true);
  }

  /** Returns the id's predictions from {@code fromTime}, by event time, without their records. */
  List<Row> findRowKeys(long idHash, byte[] requestId, long fromTime) {
    LongArrayList candidates = findCandidates(idHash, fromTime, Long.MAX_VALUE);
    return confirmRows(candidates, idHash, requestId, fromTime, Long.MAX_VALUE, false);
  }

  /**
   * Returns false only if the id has no row in the inclusive range of times. It reads no cold
   * block.
   */
  boolean mayHaveRow(long idHash, long fromTime, long toTime) {
    for (long rowId : findCandidates(idHash, fromTime, toTime)) {
      BlockInfo cold = blocks.findColdInfo(RowIds.getBlockId(rowId));
      if (cold != null) {
        if (cold.extent().maxTime() >= fromTime && cold.extent().minTime() <= toTime) {
          return true;
        }
        continue;
      }
      Block block = blocks.findRowKeys(rowId, reads);
      long eventTime = block == null ? Times.NONE : block.getEventTime(RowIds.getRowIndex(rowId));
      if (eventTime >= fromTime && eventTime <= toTime) {
        return true;
      }
    }
    return false;
  }

  /** Returns how many candidates have been read. */
  long getReadCount() {
    return readCount;
  }

  private LongArrayList findCandidates(long idHash, long fromTime, long toTime) {
    LongArrayList candidates = new LongArrayList();
    index.searchValues(
        idHash,
        new HashIndex.Search(fromTime, toTime) {
          @Override
          protected void acceptValue(long rowId) {
            candidates.add(rowId);
          }
        });
    return candidates;
  }

  /** Returns the candidates that have the id and are in the inclusive interval, by event time. */
  List<Row> confirmRows(
      LongArrayList candidates,
      long idHash,
      byte[] requestId,
      long fromTime,
      long toTime,
      boolean withPayload) {
    Map<Long, Row> rows = new TreeMap<>();
    ReadPendingException pending = null;
    for (int index = 0; index < candidates.size(); index++) {
      Row row = null;
      try {
        row =
            confirmRow(candidates.getLong(index), idHash, requestId, fromTime, toTime, withPayload);
      } catch (ReadPendingException e) {
        pending = e;
      }
      if (row != null && row.eventTime() >= fromTime && row.eventTime() <= toTime) {
        rows.put(row.eventTime(), row);
      }
    }
    if (pending != null) {
      throw pending;
    }
    return new ArrayList<>(rows.values());
  }

  /** Returns the live prediction that a label event belongs to, if the id has any. */
  @Nullable Row findOwner(long idHash, byte[] requestId, long labelTime, long liveFromTime) {
    OwnerSearch search = new OwnerSearch(idHash, requestId, labelTime, liveFromTime);
    index.searchValues(idHash, search);
    if (search.pending != null) {
      throw search.pending;
    }
    return search.owner;
  }

  /**
   * Returns whether an event at {@code labelTime} belongs to {@code row} rather than {@code other}.
   */
  static boolean isPreferredOwner(Row row, Row other, long labelTime) {
    return row.eventTime() > other.eventTime()
        ? row.eventTime() <= labelTime
        : other.eventTime() > labelTime && row.eventTime() < other.eventTime();
  }

  byte[] readFirstRecord(Row row) {
    Block block =
        Objects.requireNonNull(blocks.findBlock(RowIds.getBlockId(row.id()), true, reads));
    return block.readRecord(RowIds.getRowIndex(row.id()));
  }

  private @Nullable Row confirmRow(
      long rowId, long idHash, byte[] requestId, long fromTime, long toTime, boolean withPayload) {
    readCount++;
    long blockId = RowIds.getBlockId(rowId);
    BlockInfo cold = blocks.findColdInfo(blockId);
    if (cold != null && (cold.extent().maxTime() < fromTime || cold.extent().minTime() > toTime)) {
      return null;
    }
    Block block =
        withPayload ? blocks.findBlock(blockId, true, reads) : blocks.findRowKeys(rowId, reads);
    int rowIndex = RowIds.getRowIndex(rowId);
    return block == null || !block.hasId(rowIndex, requestId)
        ? null
        : new Row(rowId, idHash, block.getEventTime(rowIndex), block.getArrivalCut(rowIndex));
  }

  /** Narrows its interval to where a better owner could be, which usually ends it at the first. */
  private final class OwnerSearch extends HashIndex.Search {
    private final long idHash;
    private final byte[] requestId;
    private final long labelTime;
    private final long liveFromTime;
    private @Nullable Row owner;
    private @Nullable ReadPendingException pending;

    OwnerSearch(long idHash, byte[] requestId, long labelTime, long liveFromTime) {
      super(liveFromTime, Long.MAX_VALUE);
      this.idHash = idHash;
      this.requestId = requestId;
      this.labelTime = labelTime;
      this.liveFromTime = liveFromTime;
    }

    @Override
    protected void acceptValue(long rowId) {
      Row row = null;
      try {
        row = confirmRow(rowId, idHash, requestId, fromTime, toTime, false);
      } catch (ReadPendingException e) {
        pending = e;
      }
      if (row == null
          || row.eventTime() < liveFromTime
          || (owner != null && !isPreferredOwner(row, owner, labelTime))) {
        return;
      }
      owner = row;
      if (row.eventTime() <= labelTime) {
        fromTime = row.eventTime() + dedupeWindowMillis + 1;
        toTime = labelTime;
      } else {
        toTime = row.eventTime() - dedupeWindowMillis - 1;
      }
    }
  }
}
