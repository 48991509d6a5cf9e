package labeljoin.join.partition;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.cut.Cut;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * Names a checkpoint in a few bytes, however many files it has.
 *
 * @param cutHash the {@link Cut#computeHash} of {@code cut}
 * @param catalog the file that holds the {@code CheckpointCatalog}; null if the state is empty
 * @param byteCount the size of the local files
 * @param coldByteCount the size of the files in the bucket
 * @param lostKeys objects that were declared lost since, which every store that opens it drops;
 *     null if there are none
 * @param lastLegacyCut the last cut that a release before 0.3.1 has joined, if that is after {@code
 *     cut}; otherwise 0
 */
public record CheckpointPointer(
    long cut,
    long cutHash,
    @Nullable FileRef catalog,
    long byteCount,
    long coldByteCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> lostKeys,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lastLegacyCut) {
  public static final CheckpointPointer INITIAL = createEmpty(0, 0);

  public CheckpointPointer(
      long cut, long cutHash, @Nullable FileRef catalog, long byteCount, long coldByteCount) {
    this(cut, cutHash, catalog, byteCount, coldByteCount, null, 0);
  }

  public static CheckpointPointer createEmpty(long cut, long cutHash) {
    return new CheckpointPointer(cut, cutHash, null, 0, 0);
  }

  /** Returns what identifies a checkpoint that is not empty, or null. */
  public @Nullable String getCatalogName() {
    return catalog == null ? null : catalog.name();
  }

  public List<String> listLostKeys() {
    return lostKeys == null ? List.of() : lostKeys;
  }

  public CheckpointPointer addLostKeys(List<String> keys) {
    return new CheckpointPointer(
        cut,
        cutHash,
        catalog,
        byteCount,
        coldByteCount,
        Stream.concat(listLostKeys().stream(), keys.stream()).toList(),
        lastLegacyCut);
  }

  public CheckpointPointer withLastLegacyCut(long legacyCut) {
    return new CheckpointPointer(
        cut, cutHash, catalog, byteCount, coldByteCount, lostKeys, legacyCut > cut ? legacyCut : 0);
  }
}
