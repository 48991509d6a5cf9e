package labeljoin.core.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * What progress waits for. Programs decide by the {@code code}; the text is for the operator alone.
 *
 * @param arguments the values of the code's template
 */
public record WaitReason(Code code, List<String> arguments) {
  /** The status shows these names in lower case, so they are permanent. */
  public enum Code {
    // Nodes and the controller
    NODE_DOWN("node %s is down"),
    NODE_UNREACHABLE(
        "node %s is down: its heartbeats arrive, but the controller cannot connect to it"),
    NODE_NOT_REPORTED("node %s has not reported its state yet"),
    NODE_REFUSED("%s"),
    DISK_STALLED("the disk of node %s is stalled, so other nodes do its work"),
    ROLE_FAILED("the %s of node %s failed with %s; it restarts after %s s"),
    ROLE_RESTARTED("the %s of node %s failed with %s; it has restarted"),
    CONTROLLER_STARTING("the controller is starting"),
    CONTROLLER_UNREACHABLE(
        "node %s reaches no controller; a majority of the coordinators must be up, with the newest metadata"),
    HEALTH_UNKNOWN("This node has no health report from a controller."),
    ZOOKEEPER_WAITING("ZooKeeper on %s waits: %s"),
    COORDINATOR_DISK_UNVERIFIED(
        "cuts wait for %2$s to verify the disk of coordinator %1$s, which has rebooted; if that disk was not restored from a snapshot, run `labeljoin nodes confirm %1$s --yes`"),
    METADATA_FORKED(
        "the metadata history has forked, since disks went back to an older copy: node %s has the other branch, is refused, and may hold the only copy of acknowledged records. See the runbook"),
    ARCHIVE_INCOMPLETE("node %s: %s"),
    ARCHIVE_BACKLOG("cuts wait for the archive to store older cuts in two zones"),

    // Clocks
    CLOCK_SKEWED("node %s ignores its wall clock, which is more than %s ms off the cluster's"),
    ZONE_CLOCKS_DIFFER(
        "the clocks of zones %s and %s differ by %s ms, and no other zone is up; the cluster clock goes on from the last agreed time"),
    TIME_UNKNOWN(
        "the clocks of zones %s and %s differ by %s ms, and no other zone is up; watermarks and new models wait until two zones agree"),
    CLOCK_STEP_UNCONFIRMED(
        "the machines' clocks have stepped to %s, after an outage or because they are wrong, so the cluster clock goes on from %s, and no trained model is published; run `labeljoin clock confirm --yes` if their time is right, and otherwise correct it"),

    // The log
    LOG_QUORUM_MISSING(
        "watermarks and flush wait for a second member of log group %s: %s; if their data is permanently unreachable, declare it lost"),
    LOG_DISK_UNVERIFIED(
        "watermarks and flush wait for a second member of log group %2$s: %3$s; after a reboot a member needs both others to verify its disk, so if no disk of %1$s was restored from a snapshot, run `labeljoin nodes confirm %1$s --yes`"),
    LOG_REPLACEMENT_MISSING("log group %s waits for a replacement scorer in the same zone: %s"),
    LOG_STREAMS_INCOMPLETE(
        "the join may wait for %s streams of log group %s that have no complete copy on %s"),
    COPY_RECOVERING(
        "this copy of the data directories ignores watermarks until the scorers %s are started or removed"),

    // Aggregates
    AGGREGATES_UNSYNCED(
        "the aggregates on node %s catch up, which needs the join and a scorer of another zone"),
    AGGREGATES_MOVING(
        "the aggregates move to new copies, which needs the join and waits for the scorers %s"),
    AGGREGATES_DISK_FULL(
        "the %s copies of aggregates on node %s wait for disk space; add space or scorers, or retire aggregates"),

    // Sources
    WATERMARK_LOWERED(
        "a scorer with a fast clock logged the watermark %s for source %s, partition %s; it was lowered to the cluster clock"),
    WATERMARK_MISSING("Source %s partition %s holds back %s: it has sent no watermark."),
    WATERMARK_LAGGING("Source %s partition %s holds back %s: its watermark is %s."),
    ALIAS_WATERMARK_LAGGING("Aliases hold back %s: their watermark is %s."),
    MESSAGE_REJECTED(
        "the watermark of source %1$s partition %2$s is held, since the message at offset %3$s of topic %4$s was rejected; send the rejected labels again, then run `labeljoin sources resume %1$s`"),
    SOURCE_HELD(
        "the watermarks of source %1$s are held, since many of its messages were rejected; send those labels again, then run `labeljoin sources resume %1$s`"),
    RESEND_UNCONFIRMED(
        "the watermarks of source %1$s are not accepted since the restore; send the aliases since the backup again, and its labels that no connector reads, then run `labeljoin sources resume %1$s`"),

    TOPIC_LAGGING(
        "topic %2$s holds back topic %3$s in source %1$s; start its connector or, if it gets no more labels, run `labeljoin sources resume %1$s --retire-topic %2$s`"),

    // The join
    JOIN_BEHIND("the join is at least %s cuts behind"),
    JOIN_STREAM_UNREACHABLE("the join waits for log stream %s, which no reachable scorer holds"),
    JOINER_UNAVAILABLE("joiner %s is unavailable: %s"),
    JOINER_DRAINING("draining joiner %s waits for another joiner in zone %s"),
    CHECKPOINT_UNREACHABLE(
        "%s waits for a complete copy of its checkpoint on one of the joiners %s"),
    CHECKPOINT_ZONE_MISSING("join checkpoints wait for a joiner in a second zone"),
    COLD_STORAGE_FAILING("cold storage on joiner %s: %s"),
    EXPIRY_POSTPONED(
        "the frontier of window %s postpones expiry: predictions are kept beyond retention until they have that example; send the missing watermarks"),

    // Training
    TRAINING_PAUSED("Training is paused until `labeljoin models resume`."),
    TRAINER_MISSING("Training waits for a node with the trainer role."),
    TRAINER_FAILING("The trainer %s."),
    MODELS_HELD(
        "New models are held (%s) until the missing labels or corrections arrive, or `labeljoin models resume`."),
    FEATURE_RETIRING(
        "The retirement of feature %s waits for a model without it, or `labeljoin features retire --immediately`."),
    PUBLISHING_THRESHOLD_MISSING(
        "Publishing waits for the trainer to compute the candidate's threshold for the policy's decline rate."),
    PUBLISHING_TIME_UNKNOWN(
        "Publishing waits for two zones' clocks to agree with each other and with the cluster clock."),
    PUBLISHING_MODEL_NOT_LOADED(
        "Publishing waits for two of the scorers %s to load the candidate model."),
    PUBLISHING_QUORUM_MISSING("Publishing waits for a replica group with two live scorers.");

    private final String template;

    Code(String template) {
      this.template = template;
    }

    public WaitReason createReason(Object... arguments) {
      return new WaitReason(this, Arrays.stream(arguments).map(String::valueOf).toList());
    }

    public String getPublicName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public String formatText() {
    return String.format(Locale.ROOT, code.template, arguments.toArray());
  }

  public static List<String> formatTexts(List<WaitReason> reasons) {
    return reasons.stream().map(WaitReason::formatText).toList();
  }
}
