package labeljoin.join.store;

/**
 * An immutable file in a store's directory, or a version of one that grows. A name is never reused
 * for other content.
 *
 * @param checksum the CRC-32C of the whole file
 */
public record StoreFile(String name, long size, int checksum) {}
