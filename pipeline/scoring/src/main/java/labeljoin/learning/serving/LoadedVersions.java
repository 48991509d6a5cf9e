package labeljoin.learning.serving;

import java.util.List;
import labeljoin.core.config.Times;
import labeljoin.core.model.ServedModels.Version;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of the versions that a scorer can score with. */
final class LoadedVersions {
  private final Version[] versions;
  private final ModelSchedule loadedSchedule;
  private final long loadingFrom;

  /**
   * Creates a snapshot.
   *
   * @param versions in ascending order; at least one
   * @param loadedSchedule the schedule that this snapshot reflects
   * @param loadingFrom the earliest {@code effective_from} of a version that is worth waiting for,
   *     or {@link Long#MAX_VALUE}
   */
  LoadedVersions(List<Version> versions, ModelSchedule loadedSchedule, long loadingFrom) {
    this.versions = versions.toArray(Version[]::new);
    this.loadedSchedule = loadedSchedule;
    this.loadingFrom = loadingFrom;
  }

  /**
   * Returns the highest loaded version that is effective at {@code eventTime}, or null. Version 0
   * never replaces a published one.
   */
  @Nullable Version select(long eventTime) {
    for (int index = versions.length - 1; index >= 0; index--) {
      if (versions[index].effectiveFrom() <= eventTime) {
        return versions[index].number() == 0
                && (loadedSchedule.getPreviousNumber() > 0
                    || loadedSchedule.selectVersion(eventTime) != null)
            ? null
            : versions[index];
      }
    }
    return null;
  }

  Version getOldest() {
    return versions[0];
  }

  @Nullable Version findVersion(int number) {
    for (Version version : versions) {
      if (version.number() == number) {
        return version;
      }
    }
    return null;
  }

  /**
   * Returns the earliest event time for which a version of {@code schedule} may still be loading.
   */
  long getIncompleteFrom(ModelSchedule schedule) {
    int scheduleVersion = loadedSchedule.getNewestNumber();
    long effectiveFrom = loadedSchedule.getNewestEffectiveFrom();
    if (!schedule.supersedes(scheduleVersion, effectiveFrom)) {
      return loadingFrom;
    }
    PublishedVersion same = schedule.findVersion(scheduleVersion);
    if (same != null && same.getEffectiveFrom() != effectiveFrom) {
      return Math.min(loadingFrom, effectiveFrom);
    }
    PublishedVersion next = schedule.findSuccessor(scheduleVersion);
    return next == null ? Times.NONE : Math.min(loadingFrom, next.getEffectiveFrom());
  }
}
