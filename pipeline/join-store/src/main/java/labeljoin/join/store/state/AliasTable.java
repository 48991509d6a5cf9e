package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.record.Alias;
import labeljoin.core.record.IdHasher;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The aliases of one partition, on disk by hash. They never expire. An alias is appended without a
 * read: a key's parts stay in log order, so a name's first entry is its request id, and the others
 * are redeliveries or conflicts.
 *
 * <p>A value is decoded whole, so it keeps only a name's first ids. Whatever finds further ones, a
 * merge or a listing, moves them to a second table.
 *
 * <p>An entry of an erased id is replaced by {@link #ERASED}. As a value's first entry, it keeps
 * the alias from naming another id. Such an alias gets a tombstone, so that its conflicts with
 * other ids, which have its text too, are dropped without a read.
 *
 * <pre>
 * value: (alias | cut (varint))...
 * value of the second table: (alias hash (i64) | alias | cut (varint))...
 * </pre>
 */
public final class AliasTable {
  /** No valid alias or request id is empty. */
  static final Alias ERASED = new Alias("", "");

  /** Bounds a value of the first table. */
  private static final int MAX_CONFLICT_COUNT = 64;

  private static final int CHUNK_BYTES = 16 << 10;

  /**
   * Every label reads each file, and none expires, so the files are 16 times as large as other
   * tables'.
   */
  private static final int RUN_SIZE_FACTOR = 64;

  private record ExcessEntry(long aliasHash, Alias alias) {}

  final SortedTable table;
  final SortedTable excessTable;
  private final ErasureTable erasures;
  private final IdHasher hasher;
  private final HashRange range;
  private final int pageBytes;
  private final ByteWriter value = new ByteWriter(256);

  AliasTable(
      StoreDirectory directory,
      StoreOptions options,
      StoreManifest.Aliases state,
      ErasureTable erasures) {
    this.erasures = erasures;
    range = options.range();
    pageBytes = options.pageBytes();
    hasher = options.hasher();
    table =
        new SortedTable(
            directory,
            options,
            "aliases",
            CHUNK_BYTES,
            RUN_SIZE_FACTOR * options.maxFileBytes(),
            this::compactValue,
            state.table());
    excessTable =
        new SortedTable(
            directory,
            options,
            "conflicts",
            CHUNK_BYTES,
            this::compactExcess,
            Objects.requireNonNullElse(state.excessTable(), SortedTable.State.EMPTY));
  }

  /** Starts to read the conflicts that the cuts up to {@code cut} have logged. */
  public Cursor<AliasConflict> readConflicts(long cut) {
    Cursor<AliasConflict> first =
        scanTable(
            table,
            (page, output) ->
                page.forEach((key, encoded) -> listConflicts(key, encoded, cut, output)));
    Cursor<AliasConflict> excess =
        scanTable(excessTable, (page, output) -> listExcessConflicts(page.values(), cut, output));
    boolean[] firstEnded = {false};
    return output -> {
      List<AliasConflict> page = new ArrayList<>();
      firstEnded[0] = firstEnded[0] || !first.readPage(page);
      boolean remaining = !firstEnded[0] || excess.readPage(page);
      page.stream()
          .filter(
              conflict ->
                  !isErased(conflict.alias()) && !erasures.isErased(conflict.rejectedRequestId()))
          .forEach(output::add);
      return remaining;
    };
  }

  private Cursor<AliasConflict> scanTable(
      SortedTable source, BiConsumer<Map<Long, ByteWriter>, List<AliasConflict>> listPage) {
    long lastKey = toKey(((long) range.endSlot() << HashRange.SLOT_SHIFT) - 1);
    long[] nextKey = {toKey((long) range.startSlot() << HashRange.SLOT_SHIFT)};
    return output -> {
      SortedTable.Page page = source.readPage(nextKey[0], lastKey, pageBytes);
      listPage.accept(page.values(), output);
      nextKey[0] = page.lastKey() + 1;
      return page.lastKey() < lastKey;
    };
  }

  void addAlias(long aliasHash, Alias alias, long cut) {
    value.truncate(0);
    encodeEntry(value, alias, cut);
    table.appendPart(toKey(aliasHash), value, Long.MAX_VALUE);
  }

  /** Returns whether the alias names an erased id. */
  boolean isErased(String name) {
    String requestId = erasures.isEmpty() ? null : findRequestId(hasher.hashAlias(name), name);
    return requestId != null
        && (requestId.equals(ERASED.requestId()) || erasures.isErased(requestId));
  }

  /** Gives the alias a tombstone if it names an erased id. */
  void addTombstoneIfErased(long aliasHash, String name, long cut) {
    if (!erasures.isErased(aliasHash) && isErased(name)) {
      erasures.addTombstone(aliasHash, cut, /* hasPrediction= */ false);
    }
  }

  /**
   * Replaces the entries of erased ids and aliases in a value of the first table. The files must be
   * passed oldest first.
   */
  void purgeValue(long key, ByteWriter encoded) {
    ByteReader reader = new ByteReader(encoded.toByteArray());
    encoded.truncate(0);
    while (reader.getRemaining() > 0) {
      Alias alias = Alias.decode(reader);
      boolean hasErasedId = erasures.isErased(alias.requestId());
      if (hasErasedId) {
        addTombstoneIfErased(toKey(key), alias.name(), erasures.getPurgeCut());
      }
      encodeEntry(
          encoded,
          hasErasedId || erasures.isErased(toKey(key)) ? ERASED : alias,
          Varints.readUnsigned(reader));
    }
  }

  /** Drops the entries of erased ids and aliases from a value of the second table. */
  void purgeExcess(long key, ByteWriter encoded) {
    Map<ExcessEntry, Long> cutsByEntry = decodeExcess(encoded);
    cutsByEntry
        .keySet()
        .removeIf(
            entry ->
                erasures.isErased(entry.alias.requestId()) || erasures.isErased(entry.aliasHash));
    encoded.truncate(0);
    cutsByEntry.forEach((entry, cut) -> encodeExcess(encoded, entry, cut));
  }

  @Nullable String findRequestId(long aliasHash, String name) {
    table.readValue(toKey(aliasHash), value);
    for (ByteReader reader = openValue(value); reader.getRemaining() > 0; ) {
      Alias alias = Alias.decode(reader);
      if (alias.name().equals(name) || alias.equals(ERASED)) {
        return alias.requestId();
      }
      Varints.readUnsigned(reader);
    }
    return null;
  }

  private void listConflicts(long key, ByteWriter encoded, long cut, List<AliasConflict> output) {
    decodeAndMoveExcess(key, encoded)
        .forEach(
            (name, cutsById) -> {
              String requestId = cutsById.pollFirstEntry().getKey();
              cutsById.forEach(
                  (rejectedId, conflictCut) -> {
                    if (conflictCut <= cut) {
                      output.add(new AliasConflict(name, requestId, rejectedId, conflictCut));
                    }
                  });
            });
  }

  private void listExcessConflicts(
      Collection<ByteWriter> values, long cut, List<AliasConflict> output) {
    Map<Long, Map<String, SequencedMap<String, Long>>> entriesByHash = new HashMap<>();
    for (ByteWriter encoded : values) {
      decodeExcess(encoded)
          .forEach(
              (entry, conflictCut) -> {
                SequencedMap<String, Long> firstIds =
                    entriesByHash
                        .computeIfAbsent(
                            entry.aliasHash,
                            hash -> {
                              table.readValue(toKey(hash), value);
                              return decodeValue(value, (_, _) -> {});
                            })
                        .get(entry.alias.name());
                // A merge of later files alone can take a redelivery of a first id for a further
                // one.
                // A purge may have removed all of the first ids.
                if (conflictCut <= cut
                    && firstIds != null
                    && !firstIds.containsKey(entry.alias.requestId())) {
                  output.add(
                      new AliasConflict(
                          entry.alias.name(),
                          firstIds.firstEntry().getKey(),
                          entry.alias.requestId(),
                          conflictCut));
                }
              });
    }
  }

  private Map<String, SequencedMap<String, Long>> decodeAndMoveExcess(
      long key, ByteWriter encoded) {
    return decodeValue(
        encoded,
        (alias, cut) -> {
          // A running purge omits the new entries of the second table.
          if (erasures.isErased(alias.requestId()) || isErased(alias.name())) {
            return;
          }
          ByteWriter part = new ByteWriter(64);
          encodeExcess(part, new ExcessEntry(toKey(key), alias), cut);
          // The high half keeps the slot, and one alias's entries together.
          excessTable.appendPart(
              (key & -1L << Integer.SIZE) | hasher.hash(alias.requestId()) >>> Integer.SIZE,
              part,
              Long.MAX_VALUE);
        });
  }

  private void compactExcess(long key, ByteWriter encoded) {
    Map<ExcessEntry, Long> cutsByEntry =
        range.containsHash(toKey(key)) ? decodeExcess(encoded) : Map.of();
    encoded.truncate(0);
    cutsByEntry.forEach((entry, cut) -> encodeExcess(encoded, entry, cut));
  }

  /** Returns each distinct entry with its first cut. */
  private static Map<ExcessEntry, Long> decodeExcess(ByteWriter encoded) {
    Map<ExcessEntry, Long> cutsByEntry = LinkedHashMap.newLinkedHashMap(1);
    for (ByteReader reader = openValue(encoded); reader.getRemaining() > 0; ) {
      cutsByEntry.merge(
          new ExcessEntry(reader.readLong(), Alias.decode(reader)),
          Varints.readUnsigned(reader),
          Math::min);
    }
    return cutsByEntry;
  }

  private static void encodeExcess(ByteWriter output, ExcessEntry entry, long cut) {
    output.writeLong(entry.aliasHash);
    encodeEntry(output, entry.alias, cut);
  }

  /** Drops redeliveries and other partitions' aliases, and moves the conflicts beyond the limit. */
  private void compactValue(long key, ByteWriter encoded) {
    Map<String, SequencedMap<String, Long>> entries =
        range.containsHash(toKey(key)) ? decodeAndMoveExcess(key, encoded) : Map.of();
    encoded.truncate(0);
    entries.forEach(
        (name, cutsById) ->
            cutsById.forEach((id, cut) -> encodeEntry(encoded, new Alias(name, id), cut)));
  }

  /**
   * Returns, by name, the first distinct request ids in log order, each with its first cut, and
   * passes the others to {@code onExcess}.
   */
  private static Map<String, SequencedMap<String, Long>> decodeValue(
      ByteWriter encoded, ObjLongConsumer<Alias> onExcess) {
    Map<String, SequencedMap<String, Long>> entries = LinkedHashMap.newLinkedHashMap(1);
    for (ByteReader reader = openValue(encoded); reader.getRemaining() > 0; ) {
      Alias alias = Alias.decode(reader);
      long cut = Varints.readUnsigned(reader);
      Map<String, Long> cutsById =
          entries.computeIfAbsent(alias.name(), _ -> LinkedHashMap.newLinkedHashMap(1));
      if (cutsById.size() <= MAX_CONFLICT_COUNT) {
        cutsById.putIfAbsent(alias.requestId(), cut);
      } else if (!cutsById.containsKey(alias.requestId())) {
        onExcess.accept(alias, cut);
      }
    }
    return entries;
  }

  private static void encodeEntry(ByteWriter output, Alias alias, long cut) {
    alias.encode(output);
    Varints.writeUnsigned(output, cut);
  }

  private static ByteReader openValue(ByteWriter encoded) {
    return new ByteReader(encoded.getArray(), 0, encoded.getSize());
  }

  /** Converts between a hash and a key whose signed order is the hash's unsigned order. */
  private static long toKey(long aliasHash) {
    return aliasHash ^ Long.MIN_VALUE;
  }
}
