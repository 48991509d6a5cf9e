package labeljoin.join.store.block;

/** The event times and arrival cuts, all inclusive, of the rows of a block or a file. */
public record Extent(long minTime, long maxTime, long minCut, long maxCut) {
  static final Extent EMPTY =
      new Extent(Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE);

  Extent computeUnion(Extent other) {
    return new Extent(
        Math.min(minTime, other.minTime),
        Math.max(maxTime, other.maxTime),
        Math.min(minCut, other.minCut),
        Math.max(maxCut, other.maxCut));
  }

  /** Returns the share of rows at or after {@code time}, if they are evenly spread. */
  public double estimateShareFrom(long time) {
    return time <= minTime
        ? 1
        : time > maxTime ? 0 : (maxTime - time + 1.0) / (maxTime - minTime + 1);
  }
}
