package labeljoin.core.model;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.join.Pages;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.runtime.ClusterClock;
import org.jspecify.annotations.Nullable;

/**
 * The model versions of a scorer. Thread-safe. Futures complete on any thread, and fail with a
 * {@link ServiceException}.
 */
public interface ServedModels {
  long MIN_HORIZON_EVENT_MILLIS = 3_600_000;
  long MIN_HORIZON_WALL_MILLIS = 10_000;

  /** Returns the age, in event time, from which a request is old. */
  static long getRetryHorizon(ClusterClock clock) {
    return Math.max(MIN_HORIZON_EVENT_MILLIS, clock.toEventDuration(MIN_HORIZON_WALL_MILLIS));
  }

  /**
   * A loaded version. Version 0 is the prior, effective from {@link Times#NONE}.
   *
   * @param modelEffectiveFrom see {@link Manifest#getModelEffectiveFrom}; only a resident version
   *     is sure to have it
   * @param trainedUntil the latest time of a payment or label that it can have learned from
   * @param threshold see {@link Manifest}
   */
  record Version(
      int number,
      long effectiveFrom,
      long modelEffectiveFrom,
      long trainedUntil,
      Model model,
      PolicySchedule.@Nullable VersionThreshold threshold) {
    public Version(int number, long effectiveFrom, long trainedUntil, Model model) {
      this(number, effectiveFrom, effectiveFrom, trainedUntil, model, null);
    }
  }

  /**
   * Returns whether this scorer has refreshed the schedule recently. If not, the caller awaits
   * {@link #refresh} before it scores.
   */
  boolean isFresh();

  /**
   * Completes once a peer has answered and the versions that it named are loaded, or cannot be had.
   */
  CompletableFuture<?> refresh();

  /**
   * Returns the resident version for a current request. Returns null if the request is old, or no
   * such version is loaded; the caller then uses {@link #loadEffectiveVersion}.
   */
  @Nullable Version select(long eventTime);

  /**
   * Returns the highest version with {@code effectiveFrom <= eventTime}, and never another. The
   * future is complete if that version is in memory. Fails with {@code UNAVAILABLE}.
   */
  CompletableFuture<Version> loadEffectiveVersion(long eventTime);

  /** Returns the highest version that is effective now. */
  Version getNewest();

  /** Returns the tree nodes of all resident versions; a shared forest counts once. */
  long getResidentNodeCount();

  /**
   * Returns any version within the retention. Callers that wait for one version share a future.
   * Fails with {@code NOT_FOUND}, {@code EXPIRED} or {@code UNAVAILABLE}.
   */
  CompletableFuture<Version> loadVersion(int number);

  CompletableFuture<byte[]> readArtifact(int version);

  /**
   * Returns the manifests of the later versions, in order; that includes every version that has
   * scored a request.
   */
  Pages<Manifest> readManifests(int afterVersion);
}
