package labeljoin.core.config;

/**
 * Where the join keeps its old blocks.
 *
 * @param hotPeriodMillis predictions stay on the joiners' disks for at least this much event time
 */
public record ColdStorage(BucketLocation location, long hotPeriodMillis) {
  /**
   * Returns the part of the bucket that belongs to cluster {@code clusterId}, so that clusters can
   * share a prefix.
   */
  public BucketLocation getClusterLocation(String clusterId) {
    return new BucketLocation(
        location.url() + "/" + clusterId, location.endpoint(), location.region());
  }
}
