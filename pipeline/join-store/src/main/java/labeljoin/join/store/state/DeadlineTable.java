package labeljoin.join.store.state;

import java.util.function.BooleanSupplier;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;

/**
 * When held label events become unmatched, which keeps their count exact as time passes.
 *
 * <pre>
 * key: label time | slot's high byte
 * value: (slot's low byte | change of the count (i8), or 0 and a larger change (varint))...
 * </pre>
 */
final class DeadlineTable {
  private interface ChangeVisitor {
    void visitChange(int slotByte, long change);
  }

  /** The range of times that a key can hold. */
  static final long TIME_LIMIT = 1L << 54;

  private static final int SLOT_BYTE_COUNT = 1 << Byte.SIZE;
  private static final int MIN_COMPACTED_BYTES = 4096;

  final SortedTable table;
  private final HashRange range;
  private final BooleanSupplier mayCompact;
  private final ByteWriter part = new ByteWriter(2);

  /** {@code mayCompact} says whether the manifest's format version allows larger changes. */
  DeadlineTable(
      StoreDirectory directory,
      StoreOptions options,
      BooleanSupplier mayCompact,
      SortedTable.State state) {
    table = new SortedTable(directory, options, "deadlines", 4096, this::compactChanges, state);
    range = options.range();
    this.mayCompact = mayCompact;
  }

  /** {@code change} is 1 or -1. */
  void addChange(long idHash, long labelTime, int change) {
    int slot = HashRange.getSlot(idHash);
    part.truncate(0);
    part.writeByte(slot);
    part.writeByte(change);
    table.appendPart(labelTime << Byte.SIZE | slot >> Byte.SIZE, part, labelTime);
  }

  /** Counts this store's events with a label time in {@code [fromTime, toTime)}. */
  long countEvents(long fromTime, long toTime) {
    long[] sum = {0};
    table.scanRange(
        fromTime << Byte.SIZE,
        (toTime << Byte.SIZE) - 1,
        (key, array, offset, length) -> {
          int firstSlot = (int) (key & 0xFF) << Byte.SIZE;
          visitChanges(
              new ByteReader(array, offset, length),
              (slotByte, change) ->
                  sum[0] += range.containsSlot(firstSlot | slotByte) ? change : 0);
          return true;
        });
    return sum[0];
  }

  private void compactChanges(long unusedKey, ByteWriter value) {
    if (value.getSize() < MIN_COMPACTED_BYTES || !mayCompact.getAsBoolean()) {
      return;
    }
    long[] sums = new long[SLOT_BYTE_COUNT];
    visitChanges(
        new ByteReader(value.getArray(), 0, value.getSize()),
        (slotByte, change) -> sums[slotByte] += change);
    value.truncate(0);
    for (int slotByte = 0; slotByte < sums.length; slotByte++) {
      if (sums[slotByte] != 0) {
        value.writeByte(slotByte);
        value.writeByte(0);
        Varints.writeSigned(value, sums[slotByte]);
      }
    }
  }

  private static void visitChanges(ByteReader reader, ChangeVisitor visitor) {
    while (reader.getRemaining() > 0) {
      int slotByte = reader.readUnsignedByte();
      long change = (byte) reader.readUnsignedByte();
      visitor.visitChange(slotByte, change == 0 ? Varints.readSigned(reader) : change);
    }
  }
}
