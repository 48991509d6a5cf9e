package labeljoin.aggregates.store;

/** Compares an appended part of a value with the provisional one before it. */
public interface PartMatcher {
  /** Returns whether the value means the same without the provisional part. */
  boolean confirmsPart(
      byte[] added,
      int addedOffset,
      int addedLength,
      byte[] provisional,
      int provisionalOffset,
      int provisionalLength);
}
