package labeljoin.core.aggregate;

import java.util.Arrays;

/**
 * The hashes of the request ids that were erased last. A scorer counts no write of those in the
 * aggregates. One of any other erased id counts until the join has discarded it.
 */
public record RecentErasures(long[] sortedIdHashes) {
  /** Every scorer receives and stores all of them after each erasure. */
  public static final int MAX_ID_COUNT = 16_384;

  public static RecentErasures sortHashes(long[] idHashes) {
    return new RecentErasures(Arrays.stream(idHashes).sorted().toArray());
  }

  public boolean containsHash(long idHash) {
    return Arrays.binarySearch(sortedIdHashes, idHash) >= 0;
  }
}
