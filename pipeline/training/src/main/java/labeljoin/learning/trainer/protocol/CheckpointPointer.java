package labeljoin.learning.trainer.protocol;

import labeljoin.core.config.Times;
import labeljoin.core.storage.Archive;
import labeljoin.learning.serving.ModelFiles;

/**
 * Names a trainer checkpoint in the {@link Archive}.
 *
 * @param round the checkpoint holds the state after this round; 0 is the initial state, which has
 *     no file
 * @param base whether it is kept until its oldest record has expired, to reproduce versions from.
 *     Any other is deleted once it has two successors
 * @param firstEventTime no record in it is older; 0 for a checkpoint of release 0.2.0
 */
public record CheckpointPointer(
    long round, long cut, long cutTime, String hash, boolean base, long firstEventTime) {
  public static final CheckpointPointer INITIAL =
      new CheckpointPointer(0, 0, Times.NONE, "", true, Long.MAX_VALUE);
  public static final String BASE_DIRECTORY = "trainer-base-checkpoints";
  public static final String RECENT_DIRECTORY = "trainer-checkpoints";

  /**
   * Returns the time at which its oldest record expires. It holds none that had expired at its cut.
   */
  public long getFirstExpiryTime(long retentionMillis) {
    // A checkpoint without a record counts as one whose records are all new.
    return Math.max(cutTime, Math.min(firstEventTime, cutTime) + retentionMillis);
  }

  public String getDirectory() {
    return base ? BASE_DIRECTORY : RECENT_DIRECTORY;
  }

  public String getName() {
    return ModelFiles.formatSortKey(round) + "-" + hash;
  }
}
