package labeljoin.aggregates.store;

/**
 * A store's file cannot be read or is corrupt. The owner must {@link HashStore#clear} the store.
 */
public final class DamagedStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedStoreException(RuntimeException cause) {
    super(cause.getMessage(), cause);
  }
}
