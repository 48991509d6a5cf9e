package labeljoin.learning.trainer.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Times;
import labeljoin.core.model.ServedModels;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.storage.Archive;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.ModelSchedule;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.serving.ServingProtocol;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's record of the committed versions, and their expiry. Use it on the term's loop.
 */
final class VersionLedger {
  /** At {@code time}, the newest version was {@code version}, with its files in {@code period}. */
  private record Mark(long time, int version, long period) {}

  /**
   * Expiry proceeds from mark to mark, so that it reads no old manifest.
   *
   * @param marks in ascending order. The first names the oldest retained version
   */
  private record Retention(List<Mark> marks) {}

  /** The committed version that the scorers may lack, or 0. */
  private record Unannounced(int version) {}

  /** Keeps a version selectable for scorers whose clocks are behind. */
  private static final long SCHEDULE_SLACK_MILLIS = 2000;

  static final String HISTORY_NAME = "versions";
  static final String NUMBERING_NAME = "numbering";

  private final ControllerTerm term;
  private final Archive archive;
  private final PagedHistory<PublishedVersion> versions;
  private final StoredValue<Retention> retention;
  private final long scheduleLength;
  private final StoredValue<VersionNumbering> numbering;
  private final StoredValue<Unannounced> unannounced;
  private final @Nullable PublishedVersion inheritedVersion;
  private boolean knowsUsedNumbers;
  private ModelSchedule schedule;

  VersionLedger(ControllerTerm term, Archive archive, Map<String, byte[]> stored) {
    this.term = term;
    this.archive = archive;
    versions = new PagedHistory<>(term, archive, stored, HISTORY_NAME, PublishedVersion.class);
    retention =
        new StoredValue<>(
            term,
            stored,
            "retention",
            Retention.class,
            new Retention(List.of(new Mark(Times.NONE, 1, 0))));
    ClusterClock clock = term.getContext().getClusterClock();
    scheduleLength =
        ServedModels.getRetryHorizon(clock) + clock.toEventDuration(SCHEDULE_SLACK_MILLIS);
    unannounced =
        new StoredValue<>(term, stored, "unannounced", Unannounced.class, new Unannounced(0));
    inheritedVersion = findUnannouncedVersion();
    if (inheritedVersion != null) {
      versions.hideNewest();
    }
    schedule = dropUnselectable(new ModelSchedule(versions.getTail()));
    numbering =
        new StoredValue<>(
            term, stored, NUMBERING_NAME, VersionNumbering.class, VersionNumbering.CONSECUTIVE);
    if (inheritedVersion == null) {
      learnUsedNumbers();
    }
  }

  /** The versions of a backup were served by other scorers, and keep their times. */
  private @Nullable PublishedVersion findUnannouncedVersion() {
    PublishedVersion newest = new ModelSchedule(versions.getTail()).getNewest();
    RestorePoint restorePoint = term.getContext().getCluster().restorePoint();
    return newest != null
            && newest.getNumber() == unannounced.getCommitted().version()
            && (restorePoint == null || newest.getNumber() > restorePoint.modelVersion())
        ? newest
        : null;
  }

  /** Returns the version that an earlier term committed, and may not have announced. */
  @Nullable PublishedVersion getInheritedVersion() {
    return inheritedVersion;
  }

  private void learnUsedNumbers() {
    term.getLoop()
        .onComplete(
            HighestVersion.exchangeWithCoordinators(term, schedule.getNewestNumber()),
            this::skipUsedNumbers,
            _ -> {});
  }

  /** Drops the versions that no current request selects. */
  private ModelSchedule dropUnselectable(ModelSchedule candidates) {
    return candidates.dropSupersededAt(term.getEventTime() - scheduleLength);
  }

  /** Writes are ordered, so the gap is committed before the version that follows it. */
  private void skipUsedNumbers(int highestUsed) {
    numbering.set(numbering.getLatest().skipPast(schedule.getNewestNumber(), highestUsed));
    knowsUsedNumbers = true;
  }

  /** Returns whether {@link #getNextNumber} is final, which it is soon after the term's start. */
  boolean knowsUsedNumbers() {
    return knowsUsedNumbers;
  }

  int getNextNumber() {
    return numbering.getLatest().getNextVersion(schedule.getNewestNumber());
  }

  ModelSchedule getSchedule() {
    return schedule;
  }

  /**
   * Returns the event time after its successor's {@code effective_from} for which a version is in
   * the schedule.
   */
  long getScheduleLength() {
    return scheduleLength;
  }

  void requireCapacity() {
    versions.requireCapacity();
  }

  /** Commits {@code version}. Until it is announced, it may be written again. */
  CompletableFuture<?> write(PublishedVersion version) {
    unannounced.set(new Unannounced(version.getNumber()));
    return versions.writeNext(version);
  }

  void announce(PublishedVersion version) {
    publishSchedule(dropUnselectable(schedule.append(version)));
  }

  /** Stops to deliver the announced version. A scorer that has it keeps it. */
  void retractAnnouncement() {
    publishSchedule(schedule);
  }

  /** A scorer may get {@code published} from a peer, and without the schema. */
  void publishSchedule(ModelSchedule published) {
    term.publish(
        ServingProtocol.SCHEDULE,
        term.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1
            ? published
            : new ModelSchedule(
                published.versions(),
                new ModelSchedule.SchemaPosition(
                    Objects.requireNonNull(term.get(StateKeys.SCHEMA)).countTimedChanges(),
                    term.getEventTime())));
  }

  /** Commits that the announced {@code version} is final, and then shows it to readers. */
  CompletableFuture<?> expose(PublishedVersion version) {
    return unannounced
        .set(new Unannounced(0))
        .thenRun(
            () -> {
              versions.expose(version);
              schedule = dropUnselectable(schedule.append(version));
              if (knowsUsedNumbers) {
                HighestVersion.exchangeWithCoordinators(term, version.getNumber());
              } else {
                learnUsedNumbers();
              }
            });
  }

  /**
   * Returns the versions from {@code firstVersion}, or from the oldest retained one if that is
   * higher.
   */
  CompletableFuture<List<PublishedVersion>> readVersions(int firstVersion, int maxCount) {
    return versions.read(
        numbering
            .getLatest()
            .getCeilingIndex(
                Math.max(firstVersion, retention.getCommitted().marks().getFirst().version())),
        maxCount);
  }

  void archiveOldVersions() {
    versions.archiveBefore(numbering.getLatest().getCeilingIndex(schedule.getFirstNumber()));
  }

  /**
   * Deletes the versions that were superseded before {@code eventTime}, except selectable ones, and
   * their files.
   */
  CompletableFuture<?> expireBefore(long eventTime) {
    List<Mark> marks = new ArrayList<>(retention.getLatest().marks());
    PublishedVersion newest = schedule.getNewest();
    if (newest != null && newest.getNumber() > marks.getLast().version()) {
      marks.add(new Mark(newest.getEffectiveFrom(), newest.getNumber(), newest.files().period()));
    }
    long expiryTime = Math.min(eventTime, term.getEventTime() - scheduleLength);
    while (marks.size() > 1 && marks.get(1).time() < expiryTime) {
      marks.removeFirst();
    }
    Mark oldest = marks.getFirst();
    return retention
        .set(new Retention(marks))
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    archive.deleteBefore(
                        ModelFiles.ARCHIVE_DIRECTORY, ModelFiles.formatSortKey(oldest.period())),
                    versions.deletePagesBefore(
                        numbering.getLatest().getCeilingIndex(oldest.version()))));
  }
}
