package labeljoin.core.runtime;

import java.util.Locale;

/** The event loops of a node's components, and the kind of thread that each is assigned. */
public enum Loop {
  // Every node.
  CLUSTER_AGENT(Priority.INTERACTIVE),
  CLUSTER_STORAGE(Priority.BACKGROUND),
  MEMBER_CHECK(Priority.INTERACTIVE),
  CUTS(Priority.INTERACTIVE),
  ARCHIVE_CLIENT(Priority.BACKGROUND),
  JOIN_LOOK_UP(Priority.INTERACTIVE),
  JOIN_SCAN(Priority.BACKGROUND),
  SUPERVISOR(Priority.INTERACTIVE),
  HANDOVER(Priority.INTERACTIVE),
  LINK_CHECK(Priority.INTERACTIVE),

  // A scorer.
  LOG(Priority.SCORING),
  LOG_COMMIT(Priority.INTERACTIVE),
  LOG_ALLOCATION(Priority.INTERACTIVE),
  LOG_STATE(Priority.INTERACTIVE),
  LOG_POSITION(Priority.BACKGROUND),
  LOG_READ(Priority.BACKGROUND),
  LOG_MAINTENANCE(Priority.BACKGROUND),
  SHUFFLE(Priority.BACKGROUND),
  AGGREGATE_CALLS(Priority.SCORING),
  AGGREGATES(Priority.INTERACTIVE),
  AGGREGATE_FILES(Priority.BACKGROUND),
  AGGREGATE_COMPACTION(Priority.BACKGROUND),
  MODEL_GOSSIP(Priority.INTERACTIVE),
  /** Requests wait for a version that is effective and still loading. */
  MODEL_LOADER(Priority.INTERACTIVE),
  MODEL_WRITER(Priority.BACKGROUND),
  MODEL_HISTORY(Priority.BACKGROUND),
  SERVED_SCORES(Priority.INTERACTIVE),
  LABELS(Priority.INTERACTIVE),
  IMPORT(Priority.BACKGROUND),
  STATUS(Priority.INTERACTIVE),
  TRAFFIC(Priority.INTERACTIVE),
  ADMIN(Priority.BACKGROUND),
  MODEL_ADMIN(Priority.BACKGROUND),
  REPORTS(Priority.BACKGROUND),
  COLD_STORAGE_ADMIN(Priority.BACKGROUND),
  BACKUP(Priority.BACKGROUND),
  ERASURE(Priority.BACKGROUND),
  ERASURE_ADMIN(Priority.BACKGROUND),

  // A joiner.
  JOINER(Priority.INTERACTIVE),
  JOIN_FILES(Priority.BACKGROUND),
  JOIN_STORE(Priority.BACKGROUND),

  // A joiner or a coordinator.
  SYNC_PROBE(Priority.INTERACTIVE),

  // A trainer.
  TRAINER(Priority.INTERACTIVE),
  LEARNER(Priority.BACKGROUND),
  THRESHOLDS(Priority.BACKGROUND),

  // A coordinator.
  CONTROLLER(Priority.INTERACTIVE),
  ZOOKEEPER(Priority.INTERACTIVE),
  ARCHIVE(Priority.BACKGROUND),
  CONFIG_METRICS(Priority.BACKGROUND),
  HIGHEST_VERSION(Priority.BACKGROUND);

  private enum Priority {
    SCORING,
    INTERACTIVE,
    BACKGROUND
  }

  private final Priority priority;

  Loop(Priority priority) {
    this.priority = priority;
  }

  /** Creates a loop of this kind, whose name ends with {@code suffix}. */
  public EventLoop createInstance(NodeContext context, String suffix) {
    String name = name().toLowerCase(Locale.ROOT).replace('_', '-') + suffix;
    return switch (priority) {
      case SCORING -> context.createScoringLoop(name);
      case INTERACTIVE -> context.createLoop(name);
      case BACKGROUND -> context.createBackgroundLoop(name);
    };
  }
}
