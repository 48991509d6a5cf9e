package labeljoin.learning.trainer.coordinator;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.learning.serving.PublishedVersion;

/** Reads and changes training's values in the metadata of a backup. */
public final class TrainingRestore {
  private static final String VERSION_KEY_PREFIX =
      StoredValue.KEY_PREFIX + VersionLedger.HISTORY_NAME + ".";
  private static final String NUMBERING_KEY = StoredValue.KEY_PREFIX + VersionLedger.NUMBERING_NAME;

  private TrainingRestore() {}

  /** Returns 0 if no version was published. */
  public static int getNewestVersion(Map<String, byte[]> metadata) {
    return metadata.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(VERSION_KEY_PREFIX))
        .mapToInt(
            entry ->
                StoredValue.ENVELOPE.decode(entry.getValue(), PublishedVersion.class).getNumber())
        .max()
        .orElse(0);
  }

  /**
   * Like {@link #skipVersions(Map, int)}, in the metadata of a term whose modules have not started.
   */
  public static CompletableFuture<?> skipVersions(ControllerTerm term, int highestUsed) {
    return term.read(StoredValue.KEY_PREFIX)
        .thenCompose(
            stored -> {
              Map<String, byte[]> metadata = new TreeMap<>(stored);
              skipVersions(metadata, highestUsed);
              metadata.keySet().retainAll(Set.of(NUMBERING_KEY));
              return term.write(metadata, Set.of());
            });
  }

  /** Makes the next version's number higher than {@code highestUsed}. */
  public static void skipVersions(Map<String, byte[]> metadata, int highestUsed) {
    byte[] stored = metadata.get(NUMBERING_KEY);
    VersionNumbering numbering =
        stored == null
            ? VersionNumbering.CONSECUTIVE
            : StoredValue.ENVELOPE.decode(stored, VersionNumbering.class);
    int newestVersion = getNewestVersion(metadata);
    metadata.put(
        NUMBERING_KEY,
        StoredValue.ENVELOPE.encode(
            numbering.skipPast(
                newestVersion, Math.max(highestUsed, numbering.getNextVersion(newestVersion)))));
  }
}
