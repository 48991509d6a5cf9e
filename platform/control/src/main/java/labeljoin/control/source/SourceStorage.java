package labeljoin.control.source;

import java.util.Map;
import java.util.TreeMap;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.format.Envelope;

/**
 * The sources' keys in the metadata store: {@code INDEX} for a source's header, {@code
 * INDEX.PARTITION} for a partition's facts, and one for the alias watermark.
 */
public final class SourceStorage {
  public static final String KEY_PREFIX = "control.source.";
  static final Envelope HEADER_ENVELOPE = new Envelope("LJQS", 2, 1);
  static final Envelope PARTITION_ENVELOPE = new Envelope("LJQP", 3, 1);
  private static final Envelope ALIAS_ENVELOPE = new Envelope("LJQA", 1);
  private static final String ALIAS_KEY = KEY_PREFIX + "aliases.watermark";

  private record StoredAliases(long watermark) {}

  private SourceStorage() {}

  /**
   * Returns whether {@code key} holds watermarks or offsets. A backup reads those before it fixes
   * its cut, so that they cover no label that the cut lacks.
   */
  public static boolean isProgressKey(String key) {
    return key.startsWith(KEY_PREFIX) && key.indexOf('.', KEY_PREFIX.length()) >= 0;
  }

  /** Makes every source in the {@code metadata} of a backup wait for `sources resume`. */
  public static void requireResend(Map<String, byte[]> metadata, PipelineConfig config) {
    metadata.putAll(LegacySources.convertValues(metadata, config));
    for (int sourceIndex = 0; sourceIndex < config.labelSources().size(); sourceIndex++) {
      SourceFacts stored = decodeSource(metadata, config, sourceIndex);
      metadata.putAll(encodeChanges(sourceIndex, stored, stored.requireResend()));
    }
  }

  /** Reads a source from {@code values} of the current formats. */
  static SourceFacts decodeSource(
      Map<String, byte[]> values, PipelineConfig config, int sourceIndex) {
    SourceFacts source =
        SourceFacts.create(config.labelSources().get(sourceIndex).partitionCount());
    byte[] header = values.get(getHeaderKey(sourceIndex));
    if (header != null) {
      source =
          new SourceFacts(
              HEADER_ENVELOPE.decode(header, SourceFacts.Header.class), source.partitions());
    }
    for (Map.Entry<Integer, byte[]> entry : selectPartitions(values, sourceIndex).entrySet()) {
      source =
          source.putPartition(
              entry.getKey(), PARTITION_ENVELOPE.decode(entry.getValue(), PartitionFacts.class));
    }
    return source;
  }

  static Map<Integer, byte[]> selectPartitions(Map<String, byte[]> values, int sourceIndex) {
    String prefix = getHeaderKey(sourceIndex) + ".";
    Map<Integer, byte[]> partitions = new TreeMap<>();
    values.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            partitions.put(Integer.valueOf(key.substring(prefix.length())), value);
          }
        });
    return partitions;
  }

  /** Returns the values that turn the stored {@code previous} into {@code next}. */
  static Map<String, byte[]> encodeChanges(
      int sourceIndex, SourceFacts previous, SourceFacts next) {
    Map<String, byte[]> puts = new TreeMap<>();
    if (!next.header().equals(previous.header())) {
      puts.put(getHeaderKey(sourceIndex), HEADER_ENVELOPE.encode(next.header()));
    }
    for (int partition = 0; partition < next.partitions().size(); partition++) {
      PartitionFacts facts = next.getPartition(partition);
      if (!facts.equals(previous.getPartition(partition))) {
        puts.put(getPartitionKey(sourceIndex, partition), PARTITION_ENVELOPE.encode(facts));
      }
    }
    return puts;
  }

  static long decodeAliasWatermark(Map<String, byte[]> values) {
    byte[] value = values.get(ALIAS_KEY);
    return value == null ? Times.NONE : ALIAS_ENVELOPE.decode(value, StoredAliases.class).watermark;
  }

  static Map<String, byte[]> encodeAliasWatermark(long watermark) {
    return Map.of(ALIAS_KEY, ALIAS_ENVELOPE.encode(new StoredAliases(watermark)));
  }

  static String getHeaderKey(int sourceIndex) {
    return KEY_PREFIX + sourceIndex;
  }

  static String getPartitionKey(int sourceIndex, int partition) {
    return getHeaderKey(sourceIndex) + "." + partition;
  }
}
