package labeljoin.core.record;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** Turns one version of the configuration into the next. Exactly one component is set. */
public record ConfigChange(
    @Nullable NewSource source, @Nullable Window window, @Nullable Retention retention) {
  /** The start of the sources and windows of version 0. It equals {@code Times.NONE}. */
  public static final long INITIAL_TIME = Long.MIN_VALUE;

  /**
   * A source that is added.
   *
   * @param before the source directly above it in precedence; null for the highest precedence
   */
  public record NewSource(LabelSource source, @Nullable String before) {}

  /**
   * A new retention.
   *
   * @param deletionTime that of the last cut with the previous retention
   * @param suspended whether deletion stays at {@code deletionTime}, or at that of the suspension
   *     in progress, until a later change; set only from {@code ProtocolVersions.RELEASE_0_4_1} on
   * @param completeTime earlier predictions that are past the previous retention expire even if the
   *     new one is longer; null before {@code ProtocolVersions.RELEASE_0_4_1}
   * @param restore set in a restored cluster's first change
   */
  public record Retention(
      long lengthMillis,
      long deletionTime,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean suspended,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long completeTime,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Restore restore) {}

  /**
   * What a restored cluster knows of the predictions that its source has expired since the backup.
   *
   * @param time the event time of the restore
   * @param completeTime earlier predictions have all of their examples in the backup
   * @param expiryTime earlier predictions had expired at an erasure; {@code Times.NONE} if unknown
   */
  public record Restore(long time, long completeTime, long expiryTime) {}

  public static ConfigChange addSource(LabelSource source, @Nullable String before) {
    return new ConfigChange(new NewSource(source, before), null, null);
  }

  public static ConfigChange addWindow(Window window) {
    return new ConfigChange(null, window, null);
  }

  public static ConfigChange setRetention(long lengthMillis, long deletionTime) {
    return setRetention(lengthMillis, deletionTime, /* suspended= */ false, null);
  }

  public static ConfigChange setRetention(
      long lengthMillis, long deletionTime, boolean suspended, @Nullable Long completeTime) {
    return new ConfigChange(
        null, null, new Retention(lengthMillis, deletionTime, suspended, completeTime, null));
  }

  public static ConfigChange suspendExpiry(
      long lengthMillis, long deletionTime, @Nullable Restore restore) {
    return new ConfigChange(
        null,
        null,
        new Retention(lengthMillis, deletionTime, /* suspended= */ true, null, restore));
  }
}
