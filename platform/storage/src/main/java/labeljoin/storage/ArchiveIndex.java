package labeljoin.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import labeljoin.core.format.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * The archive files that one coordinator holds, with digests that two coordinators can compare in
 * one small message.
 *
 * <p>A file's name on disk is {@code directory_name_v1_size_checksum_hash}, so a directory listing
 * rebuilds the index without opening a file. The hash tells different contents apart, which the
 * checksum cannot: all contents that end in their own CRC have the same one. Not thread-safe.
 */
final class ArchiveIndex {
  static final int BUCKET_COUNT = 1024;
  private static final String COMPONENT = "[a-z0-9][a-z0-9.-]{0,99}";
  private static final Pattern COMPONENT_PATTERN = Pattern.compile(COMPONENT);
  private static final String VERSION = "_v1_";
  private static final Pattern FILE_NAME =
      Pattern.compile(
          COMPONENT + "_" + COMPONENT + VERSION + "(\\d{1,10})_([0-9a-f]{8})_[0-9a-f]{16}");

  private final NavigableMap<String, FileRef> filesByKey = new TreeMap<>();
  private final NavigableMap<String, String> deletionBounds = new TreeMap<>();
  private final long[] bucketDigests = new long[BUCKET_COUNT];
  private long digest;

  static String createKey(String directory, String name) {
    if (!COMPONENT_PATTERN.matcher(directory).matches()
        || !COMPONENT_PATTERN.matcher(name).matches()) {
      throw ServiceException.invalid(
          "archive directory \""
              + directory
              + "\" and name \""
              + name
              + "\" must match "
              + COMPONENT);
    }
    return directory + "_" + name;
  }

  static FileRef createFileRef(String key, byte[] content) {
    int checksum = Envelope.computeChecksum(content, 0, content.length);
    return new FileRef(
        key
            + VERSION
            + content.length
            + "_"
            + HexFormat.of().toHexDigits(checksum)
            + "_"
            + HexFormat.of().toHexDigits(Hashing.komihash5_0().hashBytesToLong(content)),
        content.length,
        checksum);
  }

  static Optional<FileRef> parseFileName(String fileName) {
    Matcher matcher = FILE_NAME.matcher(fileName);
    return matcher.matches()
        ? Optional.of(
            new FileRef(
                fileName,
                Long.parseLong(matcher.group(1)),
                HexFormat.fromHexDigits(matcher.group(2))))
        : Optional.empty();
  }

  static String getKey(FileRef file) {
    return file.name().substring(0, file.name().lastIndexOf(VERSION));
  }

  @Nullable FileRef findFile(String key) {
    return filesByKey.get(key);
  }

  int getFileCount() {
    return filesByKey.size();
  }

  List<FileRef> listFiles() {
    return List.copyOf(filesByKey.values());
  }

  List<FileRef> listFiles(BitSet buckets, String afterKey, int maxCount) {
    return filesByKey.tailMap(afterKey, false).entrySet().stream()
        .filter(entry -> buckets.get(getBucket(hashKey(entry.getKey()))))
        .limit(maxCount)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns false if the file's key is deleted or holds other content. */
  boolean add(FileRef file) {
    String key = getKey(file);
    if (isDeleted(key)) {
      return false;
    }
    FileRef existing = filesByKey.putIfAbsent(key, file);
    if (existing == null) {
      toggleDigest(key);
    }
    return existing == null || existing.equals(file);
  }

  boolean remove(FileRef file) {
    boolean removed = filesByKey.remove(getKey(file), file);
    if (removed) {
      toggleDigest(getKey(file));
    }
    return removed;
  }

  boolean isDeleted(String key) {
    int separator = key.indexOf('_');
    return isBelowBound(key.substring(0, separator), key.substring(separator + 1));
  }

  boolean isBelowBound(String directory, String name) {
    return name.compareTo(deletionBounds.getOrDefault(directory, "")) < 0;
  }

  Map<String, String> getDeletionBounds() {
    return new TreeMap<>(deletionBounds);
  }

  /** Raises the directory's bound to {@code name}, and returns the files that this removes. */
  List<FileRef> deleteBefore(String directory, String name) {
    String bound =
        deletionBounds.merge(
            directory, name, (first, second) -> first.compareTo(second) > 0 ? first : second);
    List<FileRef> removed =
        List.copyOf(filesByKey.subMap(directory + "_", directory + "_" + bound).values());
    removed.forEach(this::remove);
    return removed;
  }

  long getDigest() {
    return digest;
  }

  long[] getBucketDigests() {
    return bucketDigests.clone();
  }

  BitSet findDifferingBuckets(long[] otherDigests) {
    BitSet buckets = new BitSet(BUCKET_COUNT);
    for (int bucket = 0; bucket < otherDigests.length; bucket++) {
      buckets.set(bucket, otherDigests[bucket] != bucketDigests[bucket]);
    }
    return buckets;
  }

  private void toggleDigest(String key) {
    long hash = hashKey(key);
    bucketDigests[getBucket(hash)] ^= hash;
    digest ^= hash;
  }

  private static long hashKey(String key) {
    return Hashing.komihash5_0().hashCharsToLong(key);
  }

  private static int getBucket(long hash) {
    return (int) (hash & (BUCKET_COUNT - 1));
  }
}
