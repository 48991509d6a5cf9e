package labeljoin.storage;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import labeljoin.core.format.FileVersion;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FileVersion}s in one directory: which one a copy may extend in place, and which have
 * bytes that no version covers. Used on one loop.
 */
final class VersionedFiles {
  private final Disk disk;
  private final String directory;
  private final Predicate<FileRef> isPresent;

  /** By base name, the version that was copied last. It saves a listing for each copy. */
  private final Map<String, FileRef> lastCopies = new HashMap<>();

  /** By base name, the last result of {@link #findCurrentVersion}, likewise. */
  private final Map<String, FileRef> longestVersions = new HashMap<>();

  /** The base names whose files may be longer than their longest version. */
  private final Set<String> untrimmedNames = new TreeSet<>();

  /** The versions that may share a fault of another, until they are verified or replaced. */
  private final Set<String> suspectNames = new HashSet<>();

  private boolean listedOnce;

  VersionedFiles(Disk disk, String directory, Predicate<FileRef> isPresent) {
    this.disk = disk;
    this.directory = directory;
    this.isPresent = isPresent;
  }

  /** Returns the base name of a file, also of a partial or damaged one. */
  static String getBaseName(String name) {
    int suffixIndex = name.indexOf('~');
    return FileVersion.getBaseName(suffixIndex < 0 ? name : name.substring(0, suffixIndex));
  }

  /**
   * If this node writes the damaged file {@code name}, deletes its base name, so the writer fails
   * before it adds a further version.
   */
  void stopWriter(String name) {
    FileVersion version = FileVersion.parseName(name);
    if (version != null) {
      disk.delete(directory + "/" + version.baseName());
    }
  }

  /**
   * Returns the versions that may share the fault of the file {@code name}. No copy extends one
   * before {@link #recordIntact}, or the fault could pass to new versions faster than it is found.
   */
  List<FileRef> markSuspects(String name) {
    FileVersion version = FileVersion.parseName(name);
    if (version == null) {
      return List.of();
    }
    lastCopies.remove(version.baseName());
    List<FileRef> suspects = parseVersions(listNames(version.baseName()));
    suspects.forEach(file -> suspectNames.add(file.name()));
    return suspects;
  }

  void recordIntact(FileRef file) {
    suspectNames.remove(file.name());
  }

  /** Returns whether {@code version} is present, and no fault of it is known or suspected. */
  boolean isTrusted(FileRef version) {
    return !suspectNames.contains(version.name()) && isPresent.test(version);
  }

  /**
   * Returns the longest version of the file {@code name}, if a copy may write after it. Returns
   * null if there is none, if this node writes the file itself, or if a version is damaged.
   */
  @Nullable FileRef findExtensibleVersion(String name) {
    FileVersion version = FileVersion.parseName(name);
    if (version == null) {
      return null;
    }
    FileRef last = lastCopies.remove(version.baseName());
    if (last != null && isTrusted(last) && getSize(last) == last.size()) {
      return last;
    }
    List<String> names = listNames(version.baseName());
    if (names.contains(version.baseName())
        || names.stream().anyMatch(other -> other.endsWith(FileStore.CORRUPT_SUFFIX))) {
      return null;
    }
    return findLongest(names).filter(this::isTrusted).orElse(null);
  }

  /** Returns {@code file}, unless it is a version that a longer one has replaced. */
  FileRef findCurrentVersion(FileRef file) {
    FileVersion version = FileVersion.parseName(file.name());
    try {
      if (version == null || exists(file)) {
        return file;
      }
      FileRef longest = longestVersions.get(version.baseName());
      if (longest == null || longest.size() < file.size() || !exists(longest)) {
        longest = findLongest(listNames(version.baseName())).orElse(null);
      }
      if (longest == null || longest.size() < file.size()) {
        return file;
      }
      longestVersions.put(version.baseName(), longest);
      return longest;
    } catch (UncheckedIOException e) {
      return file;
    }
  }

  void recordCopy(FileRef file) {
    FileVersion version = FileVersion.parseName(file.name());
    if (version != null) {
      lastCopies.put(version.baseName(), file);
      suspectNames.remove(file.name());
    }
  }

  /** Notes that {@code name} is deleted, or that its copy has failed. */
  void recordRemoval(String name) {
    String baseName = getBaseName(name);
    FileRef last = lastCopies.get(baseName);
    if (last != null && name.equals(last.name())) {
      lastCopies.remove(baseName);
    }
    longestVersions.remove(baseName);
    untrimmedNames.add(baseName);
  }

  /**
   * Truncates the files that continue after their longest version, as after a failover. Those bytes
   * are records that now are in another file, so no erasure or expiry would remove them here.
   *
   * @param names a recent listing of the directory
   * @param isBusy whether a copy to a base name is pending
   */
  void trimFiles(List<String> names, Predicate<String> isBusy) {
    if (!listedOnce) {
      listedOnce = true;
      parseVersions(names).forEach(file -> untrimmedNames.add(getBaseName(file.name())));
    }
    suspectNames.removeIf(name -> !disk.exists(directory + "/" + name));
    if (untrimmedNames.isEmpty()) {
      return;
    }
    // It must follow the deletion of a base name, before which its writer could add a version.
    Map<String, List<String>> namesByBase =
        disk.list(directory).stream().collect(Collectors.groupingBy(VersionedFiles::getBaseName));
    for (String baseName : List.copyOf(untrimmedNames)) {
      if (!isBusy.test(baseName)) {
        trimVersions(namesByBase.getOrDefault(baseName, List.of()));
        untrimmedNames.remove(baseName);
      }
    }
  }

  /** Any other name of the file postpones this until that name is deleted. */
  private void trimVersions(List<String> names) {
    List<FileRef> versions = parseVersions(names);
    if (versions.size() < names.size()) {
      return;
    }
    long maxSize = versions.stream().mapToLong(FileRef::size).max().orElse(0);
    for (FileRef version : versions) {
      if (getSize(version) > maxSize) {
        // Otherwise a power loss could restore the name of a longer version.
        disk.syncDirectory(directory);
        try (DiskFile file = disk.open(directory + "/" + version.name())) {
          file.truncate(maxSize);
          file.sync();
        }
      }
    }
  }

  private boolean exists(FileRef version) {
    return disk.exists(directory + "/" + version.name());
  }

  private long getSize(FileRef version) {
    try (DiskFile file = disk.open(directory + "/" + version.name())) {
      return file.getSize();
    }
  }

  private List<String> listNames(String baseName) {
    return disk.list(directory).stream()
        .filter(name -> getBaseName(name).equals(baseName))
        .toList();
  }

  private static Optional<FileRef> findLongest(List<String> names) {
    return parseVersions(names).stream().max(Comparator.comparingLong(FileRef::size));
  }

  private static List<FileRef> parseVersions(List<String> names) {
    return names.stream()
        .map(FileVersion::parseName)
        .filter(Objects::nonNull)
        .map(version -> new FileRef(version.formatName(), version.size(), version.checksum()))
        .toList();
  }
}
