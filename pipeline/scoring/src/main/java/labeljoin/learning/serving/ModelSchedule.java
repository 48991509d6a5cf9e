package labeljoin.learning.serving;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.config.Times;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.ClusterClock;
import org.jspecify.annotations.Nullable;

/**
 * The successive versions that a current request may select, up to the newest. Of two schedules,
 * the one with the higher newest version supersedes the other. A version changes only if its
 * announcement failed, and then gets a later {@code effective_from}.
 *
 * @param schemaPosition the controller's at the announcement; from protocol version 6
 */
public record ModelSchedule(
    List<PublishedVersion> versions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SchemaPosition schemaPosition) {
  /** A schema with {@code timedChangeCount} has every change that is effective at {@code time}. */
  public record SchemaPosition(int timedChangeCount, long time) {}

  public static final ModelSchedule EMPTY = new ModelSchedule(List.of());

  /** The wall time from a version's commit to its {@code effective_from}. */
  public static final long LEAD_MILLIS = 1500;

  /** The most that a slow commit adds to {@link #LEAD_MILLIS}. */
  public static final long MAX_EXTRA_LEAD_MILLIS = 5000;

  /**
   * How long a peer's answer is valid. A version is announced more than this before it is
   * effective.
   */
  public static final long FRESHNESS_MILLIS = 1000;

  public ModelSchedule(List<PublishedVersion> versions) {
    this(versions, null);
  }

  /**
   * Returns whether no version that this schedule lacks, and no change that {@code schema} lacks,
   * is effective at {@code eventTime}. Without a position it can vouch only for the versions.
   */
  boolean isCompleteAt(long eventTime, Schema schema) {
    return eventTime < getNewestEffectiveFrom()
        && (schemaPosition == null
            || (eventTime <= schemaPosition.time()
                && schema.countTimedChanges() >= schemaPosition.timedChangeCount()));
  }

  public @Nullable PublishedVersion getNewest() {
    return versions.isEmpty() ? null : versions.getLast();
  }

  public int getNewestNumber() {
    return versions.isEmpty() ? 0 : versions.getLast().getNumber();
  }

  public long getNewestEffectiveFrom() {
    return versions.isEmpty() ? Times.NONE : versions.getLast().getEffectiveFrom();
  }

  /** Returns whether this replaces a schedule whose newest version has the given values. */
  boolean supersedes(int number, long effectiveFrom) {
    return getNewestNumber() > number
        || (getNewestNumber() == number && getNewestEffectiveFrom() > effectiveFrom);
  }

  /** Returns the lowest version listed, or 1 if there is none. */
  public int getFirstNumber() {
    return versions.isEmpty() ? 1 : versions.getFirst().getNumber();
  }

  public @Nullable PublishedVersion findVersion(int number) {
    return versions.stream()
        .filter(version -> version.getNumber() == number)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the version that follows {@code number}, which after a restore is not the next number.
   */
  public @Nullable PublishedVersion findSuccessor(int number) {
    for (PublishedVersion version : versions) {
      if (version.manifest().parentVersion() == number) {
        return version;
      }
    }
    return null;
  }

  /** Returns the highest version with {@code effective_from <= eventTime}, or null. */
  @Nullable PublishedVersion selectVersion(long eventTime) {
    for (PublishedVersion version : versions.reversed()) {
      if (version.getEffectiveFrom() <= eventTime) {
        return version;
      }
    }
    return null;
  }

  /** Returns the version that precedes those listed, which may be 0. */
  int getPreviousNumber() {
    return versions.isEmpty() ? 0 : versions.getFirst().manifest().parentVersion();
  }

  public ModelSchedule append(PublishedVersion version) {
    return new ModelSchedule(Stream.concat(versions.stream(), Stream.of(version)).toList());
  }

  /** Drops the versions that no request with {@code eventTime} or a later one selects. */
  public ModelSchedule dropSupersededAt(long eventTime) {
    int firstIndex = Math.max(0, versions.size() - 1);
    while (firstIndex > 0 && versions.get(firstIndex).getEffectiveFrom() > eventTime) {
      firstIndex--;
    }
    return new ModelSchedule(
        List.copyOf(versions.subList(firstIndex, versions.size())), schemaPosition);
  }

  /** Returns whether a release up to 0.3.1 published {@code manifest} at a wrong, future time. */
  public static boolean isFromUndoneStep(Manifest manifest, long now, ClusterClock clock) {
    long maxLeadMillis = LEAD_MILLIS + MAX_EXTRA_LEAD_MILLIS + 2 * ClusterClock.MAX_SKEW_MILLIS;
    return manifest.effectiveFrom() - now > clock.toEventDuration(maxLeadMillis);
  }
}
