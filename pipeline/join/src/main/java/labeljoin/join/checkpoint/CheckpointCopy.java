package labeljoin.join.checkpoint;

import labeljoin.join.partition.CheckpointPointer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of a checkpoint, for as long as the controller lists it without interruption.
 * The joiner's loop creates it and the file loop fills it in. A checkpoint that is listed again
 * gets a new instance, so a status never predates a deletion.
 */
public final class CheckpointCopy {
  /** Whether all files are durable here. */
  public enum Status {
    UNKNOWN,
    INCOMPLETE,
    HELD
  }

  public final CheckpointPointer pointer;
  public volatile Status status;
  public volatile @Nullable CheckpointCatalog catalog;

  public CheckpointCopy(CheckpointPointer pointer) {
    this.pointer = pointer;
    status = pointer.catalog() == null ? Status.HELD : Status.UNKNOWN;
  }
}
