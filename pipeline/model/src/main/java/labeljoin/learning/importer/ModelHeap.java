package labeljoin.learning.importer;

import labeljoin.core.ServiceException;

/**
 * The heap that a scorer has for one more model.
 *
 * @param residentNodeCount the tree nodes that it has loaded: those of each version of the last
 *     hour
 */
public record ModelHeap(long heapBytes, long residentNodeCount) {
  static final ModelHeap UNLIMITED = new ModelHeap(Long.MAX_VALUE, 0);

  /** A loaded node takes about 70 bytes, so models leave at least 30% of the heap. */
  private static final int HEAP_BYTES_PER_RESIDENT_NODE = 100;

  /** Compiling and storing a model make temporary copies. */
  private static final int HEAP_BYTES_PER_NEW_NODE = 180;

  /** Throws {@code INVALID_ARGUMENT} unless a model of {@code nodeCount} nodes fits. */
  public void checkNodeCount(int nodeCount) {
    long availableBytes = heapBytes - residentNodeCount * HEAP_BYTES_PER_RESIDENT_NODE;
    if ((long) nodeCount * HEAP_BYTES_PER_NEW_NODE > availableBytes) {
      throw ServiceException.invalid(
          "the model has more than %d nodes, the limit for a heap of %d MiB that holds %d nodes of the last hour's versions; use fewer trees or categories, give each scorer more heap, or wait until replaced versions are unloaded"
              .formatted(
                  Math.max(0, availableBytes / HEAP_BYTES_PER_NEW_NODE),
                  heapBytes >> 20,
                  residentNodeCount));
    }
  }
}
