package labeljoin.core.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects by key, in a bucket or a directory. Thread-safe, and no call blocks.
 *
 * <p>Futures complete on any thread, within a bounded time. They fail with a {@link
 * ServiceException}: {@code NOT_FOUND} if the object is absent, and otherwise {@code UNAVAILABLE},
 * after which a write may or may not have taken effect. Content is not verified here: give it a
 * checksum. A key consists of segments of {@code [A-Za-z0-9._-]}, separated by {@code /}.
 */
public interface BlobStore {
  /** No segment starts with a dot, so none leaves its directory. */
  Pattern KEY_PATTERN = Pattern.compile("[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*");

  /** A listed object. */
  record Entry(String key, long size) {}

  /**
   * A part of a listing, in key order. It may be empty without being the last.
   *
   * @param nextToken null on the last page
   */
  record Page(List<Entry> entries, @Nullable String nextToken) {}

  /**
   * Completes once the object is durable. A key must always be given the same content, and {@code
   * content} must not be changed afterwards.
   */
  CompletableFuture<?> put(String key, byte[] content);

  /** Returns exactly {@code length} bytes, which must be above 0. */
  CompletableFuture<byte[]> readRange(String key, long position, int length);

  /**
   * Lists the objects whose key starts with {@code prefix}. The pages contain every object that
   * exists throughout the listing.
   *
   * @param token null, or the previous page's {@link Page#nextToken}
   */
  CompletableFuture<Page> list(String prefix, @Nullable String token);

  /** Succeeds also if the object is absent. */
  CompletableFuture<?> delete(String key);

  /** Throws {@link IllegalArgumentException} unless {@code key} matches {@link #KEY_PATTERN}. */
  static void checkKey(String key) {
    if (!KEY_PATTERN.matcher(key).matches()) {
      throw new IllegalArgumentException("key \"" + key + "\" must match " + KEY_PATTERN);
    }
  }
}
