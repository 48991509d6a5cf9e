package labeljoin.learning.serving;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import labeljoin.core.cluster.DeliveryPoll.SchemaNotice;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/** The messages that scorers exchange about models, with each other and with the controller. */
public final class ServingProtocol {
  /**
   * A model that scorers should load before its version commits.
   *
   * @param controllerEpoch with {@code sequence}, identifies one staging
   */
  public record StagedModel(long controllerEpoch, long sequence, ModelFiles files) {}

  /** Asks for the versions from {@code firstVersion} on. */
  public record VersionQuery(int firstVersion, int maxCount) {}

  /** Consecutive versions, from the lowest unexpired one that the query covers; none at the end. */
  public record VersionPage(List<PublishedVersion> versions) {}

  /**
   * The newest version that the caller has.
   *
   * @param schedule the caller's, if the peer has answered that it lacks that version
   * @param committed set by the controller, which will announce {@code newestVersion} with a time
   *     after {@code effectiveFrom}; release 0.4.0 ignores it
   */
  public record Poll(
      int newestVersion, long effectiveFrom, @Nullable ModelSchedule schedule, boolean committed) {
    Poll(int newestVersion, long effectiveFrom, @Nullable ModelSchedule schedule) {
      this(newestVersion, effectiveFrom, schedule, false);
    }
  }

  /**
   * A peer's schedule update.
   *
   * @param fresh whether the peer has had a recent answer itself
   * @param schedule null unless it is newer than the caller's
   * @param timedChangeCount that of the peer's schema, which also decides a request's answer
   * @param stored whether a schedule that is newer than the caller's is on the peer's disk
   * @param outdated whether the peer lacks the caller's newest version
   * @param recovered whether the peer has, since its start, got any versions that its disk had
   *     lost, and lacks none that it knows to be committed and due
   * @param notices of the changes that the peer's schema lacks; from protocol version 6
   * @param scorersHash of the scorers in the peer's membership; from protocol version 6
   */
  public record PollReply(
      boolean fresh,
      @Nullable ModelSchedule schedule,
      int timedChangeCount,
      boolean stored,
      boolean outdated,
      boolean recovered,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<SchemaNotice> notices,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer scorersHash) {}

  /**
   * Asks a scorer for a model file, which it then offers for transfer.
   *
   * @param relay whether the scorer should fetch a file that it lacks, rather than fail
   */
  record FileRequest(long period, String hash, boolean relay) {}

  /** {@code file} is null while a relay is still fetching it. */
  record FileReply(@Nullable FileRef file) {}

  public static final StateKey<ModelSchedule> SCHEDULE =
      new StateKey<>("model-schedule", ModelSchedule.class, false)
          .withUrgentRoles(Role.SCORER, Role.TRAINER);
  public static final StateKey<StagedModel> STAGED_MODEL =
      new StateKey<>("staged-model", StagedModel.class, false)
          .withUrgentRoles(Role.SCORER, Role.TRAINER);

  /** On the controller: the sender has loaded the staged model. */
  public static final Endpoint<StagedModel, Empty> CONFIRM_STAGED =
      new Endpoint<>(
          "training.confirm-staged", 1, StagedModel.class, Empty.class, TrafficClass.CONTROL);

  /** On the controller. */
  public static final Endpoint<VersionQuery, VersionPage> READ_VERSIONS =
      new Endpoint<>(
          "training.read-versions", 1, VersionQuery.class, VersionPage.class, TrafficClass.CONTROL);

  /** On a scorer. */
  public static final Endpoint<Poll, PollReply> POLL =
      new Endpoint<>("models.poll", 4, Poll.class, PollReply.class, TrafficClass.CONTROL);

  static final Endpoint<FileRequest, FileReply> FIND_FILE =
      new Endpoint<>("models.find-file", 1, FileRequest.class, FileReply.class, TrafficClass.BULK);

  /** On a scorer. The page may skip versions that the scorer lacks. */
  static final Endpoint<VersionQuery, VersionPage> READ_HISTORY =
      new Endpoint<>(
          "model-history.read-versions",
          1,
          VersionQuery.class,
          VersionPage.class,
          TrafficClass.BULK);

  static final Endpoint<FileRequest, FileRef> FIND_HISTORY_FILE =
      new Endpoint<>(
          "model-history.find-file", 1, FileRequest.class, FileRef.class, TrafficClass.BULK);

  private ServingProtocol() {}
}
