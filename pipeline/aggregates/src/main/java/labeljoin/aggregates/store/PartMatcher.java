package labeljoin.aggregates.store;

/**
 * Compares an appended part of a value with the provisional one before it. Parts know their
 * lengths.
 */
public interface PartMatcher {
  /** Returns whether the value means the same without the provisional part. */
  boolean confirmsPart(byte[] added, int addedOffset, byte[] provisional, int provisionalOffset);
}
