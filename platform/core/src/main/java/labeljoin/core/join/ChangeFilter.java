package labeljoin.core.join;

import org.jspecify.annotations.Nullable;

/**
 * Selects a part of the change feed.
 *
 * @param windowIndex null for every window
 * @param includeDeleted whether the cut that erases an example has a row for it, with {@link
 *     Example#DELETED_REVISION}
 */
public record ChangeFilter(Shard shard, @Nullable Integer windowIndex, boolean includeDeleted) {
  public static final ChangeFilter ALL = new ChangeFilter(Shard.ALL, null, false);

  public boolean includesWindow(int index) {
    return windowIndex == null || windowIndex == index;
  }
}
