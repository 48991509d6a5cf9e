package labeljoin.simulation;

/**
 * What a simulation can inject. Each seed uses a random subset, so that no fault always masks
 * another.
 */
public enum Fault {
  KILL,
  POWER_LOSS,
  /** In the middle of a task, between two disk operations. */
  POWER_LOSS_DURING_WRITE,
  POWER_LOSS_EVERYWHERE,
  PAUSE,
  ISOLATION,
  ONE_WAY_PARTITION,
  /** A firewall drops the connections that one node opens, or those that are opened to it. */
  ONE_WAY_CONNECTIONS,
  ZONE_OUTAGE,
  LOSSY_NETWORK,
  METADATA_FAILURES,
  SLOW_DISK,
  FULL_DISK,
  CLOCK_STEP,
  /** Every clock of one zone, by 1 s to twice the retention, in either direction. */
  ZONE_CLOCK_ERROR,
  /** Two zones cannot reach each other, and both reach the third. */
  ZONE_PARTITION,
  HUNG_DISK,
  /** Random disk calls fail. */
  DISK_ERRORS,
  /** Every read fails, on one machine or on all. */
  UNREADABLE_DISK,
  /** An fsync fails, and leaves its data in the page cache alone. */
  FAILED_SYNC,
  /** An exception on a loop of the joiner, the trainer or another supervised role. */
  ROLE_FAILURE,
  WIPE,
  /** Only one component's directory is emptied. */
  PARTIAL_WIPE,
  /** The data directory goes back, and the process restarts. */
  ROLLBACK,
  CORRUPTION,
  ADD_NODE,
  REMOVE_NODE,
  /** The data and identity directories go back, and the machine reboots. */
  SNAPSHOT_RESTORE
}
