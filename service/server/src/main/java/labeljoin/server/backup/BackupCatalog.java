package labeljoin.server.backup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifests of one cluster id in a location, which several clusters may share.
 *
 * <pre>
 * files/CLUSTER_ID/PATH/PART_INDEX
 * manifests/CLUSTER_ID/WALL_MILLIS-cut-CUT
 * indexes/CLUSTER_ID    size (i32) | {@link Index}, since a listing may omit a manifest
 * </pre>
 *
 * <p>Releases up to 0.3.1 wrote {@code manifests/WALL_MILLIS-cut-CUT} and one {@code
 * manifest-index} for all clusters. Such a manifest belongs to the cluster that it names, or to
 * every cluster if it is unreadable.
 */
final class BackupCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCatalog.class);
  private static final String MANIFEST_PREFIX = "manifests/";
  private static final String INDEX_PREFIX = "indexes/";
  private static final String SHARED_INDEX_KEY = "manifest-index";
  private static final Pattern MANIFEST_KEY =
      Pattern.compile(MANIFEST_PREFIX + "(?:([^/]+)/)?(\\d{15})-cut-(\\d{1,18})");
  private static final Envelope INDEX_ENVELOPE = new Envelope("LJBX", 1);
  private static final int MAX_INDEX_BYTES = 64 << 20;

  /**
   * The manifests in the order of their writes. One that {@code entries} lacks is from before
   * {@code startWallMillis}.
   */
  private record Index(List<Entry> entries, long startWallMillis) {}

  /**
   * A listed manifest.
   *
   * @param clusterId that in its key; null for a release up to 0.3.1
   */
  record Entry(long wallMillis, long cut, long size, @Nullable String clusterId) {
    String getKey() {
      String prefix = MANIFEST_PREFIX + (clusterId == null ? "" : clusterId + "/");
      return String.format(Locale.ROOT, "%s%015d-cut-%d", prefix, wallMillis, cut);
    }

    /** That happens only if a clock was wrong, or a copy of the cluster was backed up. */
    boolean isMisorderedSuccessorOf(Entry other) {
      return cut > other.cut && wallMillis < other.wallMillis;
    }
  }

  private final BlockingBlobStore store;
  private final String clusterId;

  /** The cluster id that each manifest of an earlier release names, or the empty string. */
  private final Map<Entry, String> ownersByEntry;

  BackupCatalog(BlockingBlobStore store, String clusterId) {
    this(store, clusterId, new HashMap<>());
  }

  private BackupCatalog(
      BlockingBlobStore store, String clusterId, Map<Entry, String> ownersByEntry) {
    this.store = store;
    this.clusterId = clusterId;
    this.ownersByEntry = ownersByEntry;
  }

  /** Returns the catalog of each cluster that has a manifest in {@code store}, sorted by id. */
  static List<BackupCatalog> listCatalogs(BlockingBlobStore store) {
    BackupCatalog unknownOwner = new BackupCatalog(store, "");
    Set<String> clusterIds = new TreeSet<>();
    unknownOwner.listEntries(SHARED_INDEX_KEY).stream()
        .map(unknownOwner::findOwner)
        .forEach(clusterIds::add);
    store.listSizes(INDEX_PREFIX).keySet().stream()
        .map(key -> key.substring(INDEX_PREFIX.length()))
        .forEach(clusterIds::add);
    if (clusterIds.size() > 1) {
      clusterIds.remove(unknownOwner.clusterId);
    }
    return clusterIds.stream()
        .map(clusterId -> new BackupCatalog(store, clusterId, unknownOwner.ownersByEntry))
        .filter(catalog -> !catalog.listManifests().isEmpty())
        .toList();
  }

  String getClusterId() {
    return clusterId;
  }

  /** Returns this cluster's manifests, oldest first. */
  List<Entry> listManifests() {
    return listEntries(INDEX_PREFIX + clusterId, SHARED_INDEX_KEY).stream()
        .filter(entry -> findOwner(entry).isEmpty() || findOwner(entry).equals(clusterId))
        .sorted(Comparator.comparingLong(Entry::wallMillis).thenComparingLong(Entry::cut))
        .toList();
  }

  /** Returns the listed manifests of all clusters, and those that only the given indexes name. */
  private List<Entry> listEntries(String... indexKeys) {
    Map<String, Entry> entriesByKey = new HashMap<>();
    store
        .listSizes(MANIFEST_PREFIX)
        .forEach(
            (key, size) -> {
              Matcher matcher = MANIFEST_KEY.matcher(key);
              if (matcher.matches()) {
                long wallMillis = Long.parseLong(matcher.group(2));
                long cut = Long.parseLong(matcher.group(3));
                entriesByKey.put(key, new Entry(wallMillis, cut, size, matcher.group(1)));
              }
            });
    for (String indexKey : indexKeys) {
      Index index = readIndex(indexKey);
      for (Entry entry : index == null ? List.<Entry>of() : index.entries) {
        entriesByKey.computeIfAbsent(
            entry.getKey(), key -> store.readIfPresent(key, 1) == null ? null : entry);
      }
    }
    return new ArrayList<>(entriesByKey.values());
  }

  private String findOwner(Entry entry) {
    return entry.clusterId != null
        ? entry.clusterId
        : ownersByEntry.computeIfAbsent(
            entry,
            _ -> {
              BackupManifest manifest = readIfIntact(entry);
              return manifest == null ? "" : manifest.constants().clusterId();
            });
  }

  /** Returns {@code entries} in the order of their writes, or null if the index lacks one. */
  @Nullable List<Entry> sortByWriteOrder(List<Entry> entries) {
    Index index = readOwnOrSharedIndex();
    return index != null && Set.copyOf(index.entries).containsAll(entries)
        ? index.entries.stream().filter(Set.copyOf(entries)::contains).toList()
        : null;
  }

  /**
   * Creates the index if it is missing or damaged, and returns the wall time from which it names
   * every manifest. The caller must hold the backup's lease.
   */
  long prepareIndex(long nowWallMillis) {
    Index stored = readOwnOrSharedIndex();
    // A clock that was ahead may have dated the index, which would stop all pruning until then.
    long startWallMillis =
        stored == null
            ? nowWallMillis
            : Math.min(stored.startWallMillis, Math.max(nowWallMillis, System.currentTimeMillis()));
    if (stored == null || startWallMillis != stored.startWallMillis) {
      writeIndex(new Index(stored == null ? listManifests() : stored.entries, startWallMillis));
    }
    return startWallMillis;
  }

  /** Returns the manifest's key. */
  String writeManifest(BackupManifest manifest, long wallMillis, long cut) {
    byte[] content = BackupManifest.ENVELOPE.encode(manifest);
    Entry entry = new Entry(wallMillis, cut, content.length, clusterId);
    List<Entry> listed = listManifests();
    List<Entry> earlier = Objects.requireNonNullElse(sortByWriteOrder(listed), listed);
    // The index goes first, so that no manifest exists without its entry.
    writeIndex(
        new Index(
            Stream.concat(earlier.stream(), Stream.of(entry)).toList(), prepareIndex(wallMillis)));
    store.put(entry.getKey(), content);
    return entry.getKey();
  }

  void deleteIndex() {
    store.delete(INDEX_PREFIX + clusterId);
  }

  private void writeIndex(Index index) {
    byte[] content = INDEX_ENVELOPE.encode(index);
    int size = Integer.BYTES + content.length;
    store.put(
        INDEX_PREFIX + clusterId, ByteBuffer.allocate(size).putInt(size).put(content).array());
  }

  /** The shared index counts until the cluster has written one, be that damaged since. */
  private @Nullable Index readOwnOrSharedIndex() {
    String key = INDEX_PREFIX + clusterId;
    Index index = readIndex(key);
    return index != null || store.listSizes(key).containsKey(key)
        ? index
        : readIndex(SHARED_INDEX_KEY);
  }

  /** Returns null if the index is absent or damaged. */
  private @Nullable Index readIndex(String key) {
    Long listedSize = store.listSizes(key).get(key);
    long maxSize = listedSize == null ? Integer.MAX_VALUE : listedSize;
    byte[] header = maxSize < Integer.BYTES ? null : store.readIfPresent(key, Integer.BYTES);
    if (header == null) {
      return null;
    }
    int size = Math.max(Integer.BYTES, ByteBuffer.wrap(header).getInt());
    try {
      byte[] content = store.read(key, Math.min(size, MAX_INDEX_BYTES));
      return INDEX_ENVELOPE.decode(
          Arrays.copyOfRange(content, Integer.BYTES, content.length), Index.class);
    } catch (CorruptDataException | ServiceException e) {
      if (e instanceof ServiceException && size <= maxSize) {
        throw e;
      }
      LOG.warn("{} is damaged, so the listing alone is used: {}", key, e.getMessage());
      return null;
    }
  }

  /** Throws {@link CorruptDataException} if the manifest is damaged, or from a later release. */
  BackupManifest readManifest(Entry entry) {
    return BackupManifest.ENVELOPE.decode(
        store.read(entry.getKey(), Math.toIntExact(entry.size)), BackupManifest.class);
  }

  /** Like {@link #readManifest}, but returns null if the manifest is damaged or deleted. */
  @Nullable BackupManifest readIfIntact(Entry entry) {
    try {
      return readManifest(entry);
    } catch (CorruptDataException e) {
      LOG.warn("{} is unreadable: {}", entry.getKey(), e.getMessage());
      return null;
    } catch (ServiceException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      LOG.warn("{} is listed, but has been deleted", entry.getKey());
      return null;
    }
  }
}
