package labeljoin.connectors.label;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Comparator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts the labels of an imported file that found no payment. If the source has too many held
 * labels for one set in memory, it compares one shard of the ids at a time.
 */
public final class LabelMatches {
  private static final Comparator<LabelFile.Row> FILE_ORDER =
      Comparator.comparing(LabelFile.Row::path).thenComparingLong(LabelFile.Row::lineNumber);

  /** The request ids, or the aliases, of a source's held labels. */
  public interface HeldIds {
    /** Passes each id to {@code consumer}, until that returns false. */
    void read(Predicate<String> consumer);
  }

  private static final int MAX_SHARD_ID_COUNT = 1 << 20;

  private long heldCount;
  private LabelFile.@Nullable Row firstHeldRow;

  private LabelMatches() {}

  public static LabelMatches count(LabelFile file, HeldIds heldIds) throws IOException {
    return count(file, heldIds, MAX_SHARD_ID_COUNT);
  }

  static LabelMatches count(LabelFile file, HeldIds heldIds, int maxShardIdCount)
      throws IOException {
    for (int shardCount = 1; ; shardCount *= 4) {
      LabelMatches matches = new LabelMatches();
      int shard = 0;
      while (shard < shardCount
          && matches.addShard(file, heldIds, shard, shardCount, maxShardIdCount)) {
        shard++;
      }
      if (shard == shardCount) {
        return matches;
      }
    }
  }

  public long getHeldCount() {
    return heldCount;
  }

  public LabelFile.@Nullable Row getFirstHeldRow() {
    return firstHeldRow;
  }

  /** Returns false if the shard has more than {@code maxIdCount} held ids. */
  private boolean addShard(
      LabelFile file, HeldIds heldIds, int shard, int shardCount, int maxIdCount)
      throws IOException {
    LongSet hashes = new LongOpenHashSet();
    heldIds.read(
        id -> {
          long hash = hashId(id);
          if (Math.floorMod(hash, shardCount) == shard) {
            hashes.add(hash);
          }
          return hashes.size() <= maxIdCount;
        });
    if (hashes.size() > maxIdCount) {
      return false;
    } else if (!hashes.isEmpty()) {
      file.read(
          row -> {
            if (hashes.contains(hashId(row.getKey()))) {
              heldCount++;
              if (firstHeldRow == null || FILE_ORDER.compare(row, firstHeldRow) < 0) {
                firstHeldRow = row;
              }
            }
          });
    }
    return true;
  }

  private static long hashId(String id) {
    return Hashing.komihash5_0().hashCharsToLong(id);
  }
}
