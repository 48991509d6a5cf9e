package labeljoin.core.join;

import org.jspecify.annotations.Nullable;

/**
 * Selects a part of the change feed.
 *
 * @param windowIndex null for every window
 */
public record ChangeFilter(Shard shard, @Nullable Integer windowIndex) {
  public static final ChangeFilter ALL = new ChangeFilter(Shard.ALL, null);

  public boolean includesWindow(int index) {
    return windowIndex == null || windowIndex == index;
  }
}
