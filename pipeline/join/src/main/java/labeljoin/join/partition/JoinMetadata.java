package labeljoin.join.partition;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.LostRange;
import org.jspecify.annotations.Nullable;

/** The keys and encodings of the join's values in the metadata store. */
public final class JoinMetadata {
  public static final String KEY_PREFIX = "join.";
  public static final Envelope PARTITION_ENVELOPE = new Envelope("LJJP", 2, 1);

  private static final String PARTITION_PREFIX = KEY_PREFIX + "partition.";
  private static final String PROGRESS_KEY = KEY_PREFIX + "progress";
  private static final Envelope PROGRESS_ENVELOPE = new Envelope("LJJG", 1);
  private static final String COLD_STORAGE_KEY = KEY_PREFIX + "cold-storage";
  private static final Envelope COLD_STORAGE_ENVELOPE = new Envelope("LJCS", 1);

  /** Release 0.4.0 ignores it. */
  private static final String FORMER_COLD_STORAGE_KEY = KEY_PREFIX + "former-cold-storage";

  private static final String LOST_RANGES_KEY = KEY_PREFIX + "lost-ranges";
  private static final Envelope LOST_RANGES_ENVELOPE = new Envelope("LJLO", 1);

  private record FormerColdStorage(List<ColdStorage> settings) {}

  private JoinMetadata() {}

  public static List<PartitionRecord> decodeRecords(Map<String, byte[]> values) {
    return values.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(PARTITION_PREFIX))
        .map(entry -> PARTITION_ENVELOPE.decode(entry.getValue(), PartitionRecord.class))
        .toList();
  }

  /** Returns a mutable map. */
  public static Map<String, byte[]> encodeRecords(List<PartitionRecord> records) {
    Map<String, byte[]> values = new TreeMap<>();
    records.forEach(
        record ->
            values.put(
                PARTITION_PREFIX + record.range().startSlot(), PARTITION_ENVELOPE.encode(record)));
    return values;
  }

  /** Returns whether a partition's record has format version 1. */
  public static boolean hasLegacyRecord(Map<String, byte[]> values) {
    return values.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().startsWith(PARTITION_PREFIX)
                    && Envelope.readFormatVersion(entry.getValue()) == 1);
  }

  public static void replacePartitions(
      Map<String, byte[]> values, List<PartitionRecord> records, JoinProgress progress) {
    values.keySet().removeIf(key -> key.startsWith(PARTITION_PREFIX));
    values.putAll(encodeRecords(records));
    values.putAll(encodeProgress(progress));
  }

  public static @Nullable JoinProgress findProgress(Map<String, byte[]> values) {
    byte[] value = values.get(PROGRESS_KEY);
    return value == null ? null : PROGRESS_ENVELOPE.decode(value, JoinProgress.class);
  }

  public static Map<String, byte[]> encodeProgress(JoinProgress progress) {
    return Map.of(PROGRESS_KEY, PROGRESS_ENVELOPE.encode(progress));
  }

  public static List<LostRange> findLostRanges(Map<String, byte[]> values) {
    byte[] value = values.get(LOST_RANGES_KEY);
    return value == null
        ? List.of()
        : LOST_RANGES_ENVELOPE.decode(value, LostRange.History.class).ranges();
  }

  public static Map<String, byte[]> encodeLostRanges(List<LostRange> ranges) {
    return Map.of(LOST_RANGES_KEY, LOST_RANGES_ENVELOPE.encode(new LostRange.History(ranges)));
  }

  public static @Nullable ColdStorage findColdStorage(Map<String, byte[]> values) {
    byte[] value = values.get(COLD_STORAGE_KEY);
    return value == null ? null : COLD_STORAGE_ENVELOPE.decode(value, ColdStorage.class);
  }

  /** Returns the settings of each earlier location. */
  public static List<ColdStorage> findFormerColdStorage(Map<String, byte[]> values) {
    byte[] value = values.get(FORMER_COLD_STORAGE_KEY);
    return value == null
        ? List.of()
        : COLD_STORAGE_ENVELOPE.decode(value, FormerColdStorage.class).settings();
  }

  public static Map<String, byte[]> encodeFormerColdStorage(List<ColdStorage> settings) {
    return Map.of(
        FORMER_COLD_STORAGE_KEY, COLD_STORAGE_ENVELOPE.encode(new FormerColdStorage(settings)));
  }

  public static Map<String, byte[]> encodeColdStorage(ColdStorage settings) {
    return Map.of(COLD_STORAGE_KEY, COLD_STORAGE_ENVELOPE.encode(settings));
  }
}
