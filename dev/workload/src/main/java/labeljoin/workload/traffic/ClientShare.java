package labeljoin.workload.traffic;

/** One of {@code count} clients that send a run together. It sends every {@code count}th item. */
public record ClientShare(int index, int count) {
  public static final ClientShare ALL = new ClientShare(0, 1);

  public boolean owns(int itemIndex) {
    return itemIndex % count == index;
  }
}
