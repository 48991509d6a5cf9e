package labeljoin.core.cluster;

import labeljoin.core.aggregate.RecentErasures;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.WatermarkGenerations;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.LostRange;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.Schema;

/** The state entries that more than one module reads. */
public final class StateKeys {
  /**
   * Never null: before the first update it lists the initial nodes. Published by {@code control}.
   */
  public static final StateKey<Membership> MEMBERSHIP =
      new StateKey<>("membership", Membership.class, true);

  /**
   * Never null. A node that sees a cut in {@link #NEWEST_CUT} has the schema of its records.
   * Published by {@code control}.
   */
  public static final StateKey<Schema> SCHEMA = new StateKey<>("schema", Schema.class, true);

  /** Read it with {@link SourceStates#getCurrent}. Published by {@code control}. */
  public static final StateKey<SourceStates> SOURCES =
      new StateKey<>("sources", SourceStates.class, true);

  /** The one of the {@link ProtocolVersions} that every node uses. Published by {@code control}. */
  public static final StateKey<Integer> PROTOCOL_VERSION =
      new StateKey<>("protocol-version", Integer.class, true);

  /** Absent on a cluster without TLS. Published by {@code control}. */
  public static final StateKey<Tokens> TOKENS = new StateKey<>("tokens", Tokens.class, true);

  /** Published by {@code control}. */
  public static final StateKey<RemovedNodes> REMOVED_NODES =
      new StateKey<>("removed-nodes", RemovedNodes.class, true);

  /** The longest history that this node has acted on. Its own agent sets it. */
  public static final StateKey<MetadataHistory> METADATA_HISTORY =
      new StateKey<>("metadata-history", MetadataHistory.class, false);

  /** Present once this node hands over its roles before it stops. Its own agent sets it. */
  public static final StateKey<Boolean> NODE_STOPPING =
      new StateKey<>("node-stopping", Boolean.class, false);

  /**
   * Present once an operator has confirmed that this node's disks have not gone back. Its own agent
   * sets it.
   */
  public static final StateKey<Boolean> DISK_CONFIRMED =
      new StateKey<>("disk-confirmed", Boolean.class, false);

  /** The newest committed cut. Published by {@code control}. */
  public static final StateKey<CutSummary> NEWEST_CUT =
      new StateKey<>("newest-cut", CutSummary.class, false)
          .withUrgentRoles(Role.JOINER, Role.TRAINER);

  /** Published by {@code control}. */
  public static final StateKey<WatermarkGenerations> WATERMARK_GENERATIONS =
      new StateKey<>("watermark-generations", WatermarkGenerations.class, true);

  /**
   * Whether the controller polls the log so rarely that a scorer with new data must call {@link
   * LogCollector#WAKE_UP}. Published by {@code control}.
   */
  public static final StateKey<Boolean> CUTS_IDLE =
      new StateKey<>("cuts-idle", Boolean.class, false).withReceiverRoles(Role.SCORER);

  /** Published by {@code log}. */
  public static final StateKey<ReplicaGroups> REPLICA_GROUPS =
      new StateKey<>("replica-groups", ReplicaGroups.class, true);

  /** Published by {@code join}. */
  public static final StateKey<JoinProgress> JOIN_PROGRESS =
      new StateKey<>("join-progress", JoinProgress.class, false).withUrgentRoles(Role.TRAINER);

  /** Published by {@code learning}. */
  public static final StateKey<TrainingProgress> TRAINING_PROGRESS =
      new StateKey<>("training-progress", TrainingProgress.class, false).withUrgentRoles();

  /**
   * The sum of the health reports of nodes and controller modules. Published by {@code control}.
   */
  public static final StateKey<Health> HEALTH = new StateKey<>("health", Health.class, false);

  /**
   * The cut that a partition must have applied before it answers a client, even as of an earlier
   * cut. Absent until the first erasure, and {@link Long#MAX_VALUE} until that of a restore is
   * joined. Published by {@code node}.
   */
  public static final StateKey<Long> ERASURE_CUT = new StateKey<>("erasure-cut", Long.class, false);

  /**
   * Absent until the join has lost predictions. Published by {@code join}, for every node that may
   * train.
   */
  public static final StateKey<LostRange.History> LOST_RANGES =
      new StateKey<>("lost-ranges", LostRange.History.class, false)
          .withReceiverRoles(Role.TRAINER, Role.JOINER);

  /** Absent until the first erasure after {@code upgrade finalize}. Published by {@code node}. */
  public static final StateKey<RecentErasures> RECENT_ERASURES =
      new StateKey<>("recent-erasures", RecentErasures.class, true).withReceiverRoles(Role.SCORER);

  private StateKeys() {}
}
