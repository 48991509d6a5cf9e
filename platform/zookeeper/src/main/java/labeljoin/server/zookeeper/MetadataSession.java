package labeljoin.server.zookeeper;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.MetadataStore;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.data.Stat;

/**
 * The blocking operations of {@link MetadataStore} on one Curator client, for one thread. Each key
 * is a child of one znode.
 *
 * <p>Curator must not retry: after a lost connection it would send a multi again that may have been
 * applied, and report its version conflict as a definite failure. ZooKeeper has no upsert, so a
 * commit guesses which keys exist, with operations that fail on a wrong guess; such a multi has no
 * effect, and is repeated with a fresh list of keys.
 */
final class MetadataSession implements AutoCloseable {
  private static final String ROOT = "/labeljoin";
  private static final byte[] NO_DATA = new byte[0];
  private static final int CONNECTION_TIMEOUT_MILLIS = 2000;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /**
   * Below {@code jute.maxbuffer}, beyond which the server closes the connection without a reason.
   */
  private static final int MAX_COMMIT_BYTES = 1_000_000;

  private static final int OVERHEAD_BYTES_PER_KEY = 128;

  private final CuratorFramework client;
  private final Set<String> knownKeys = new HashSet<>();

  MetadataSession(String address, boolean secure) {
    client =
        CuratorFrameworkFactory.builder()
            .connectString(address)
            .zkClientConfig(ZooKeeperSettings.createClientConfig(secure))
            .ensembleTracker(false)
            .sessionTimeoutMs(ZooKeeperSettings.SESSION_TIMEOUT_MILLIS)
            .connectionTimeoutMs(CONNECTION_TIMEOUT_MILLIS)
            .retryPolicy(new RetryNTimes(0, 0))
            .build();
    client.start();
  }

  NavigableMap<String, MetadataStore.Entry> read(String prefix) throws Exception {
    refreshKeys();
    NavigableMap<String, MetadataStore.Entry> entries = new TreeMap<>();
    for (String key : knownKeys) {
      if (key.startsWith(prefix)) {
        Stat stat = new Stat();
        byte[] value = client.getData().storingStatIn(stat).forPath(getPath(key));
        entries.put(key, new MetadataStore.Entry(value, stat.getVersion()));
      }
    }
    return entries;
  }

  long commit(String guardKey, int guardVersion, Map<String, byte[]> puts, Set<String> deletes)
      throws Exception {
    checkSize(puts, deletes);
    recordKey(guardKey, guardVersion != MetadataStore.ABSENT_VERSION);
    for (int attempt = 1; ; attempt++) {
      List<CuratorOp> operations = new ArrayList<>();
      // The root's new modification zxid is the commit's position.
      operations.add(client.transactionOp().setData().forPath(ROOT, NO_DATA));
      addGuard(operations, guardKey, guardVersion);
      int guardEnd = operations.size();
      addChanges(operations, puts, deletes);
      try {
        long zxid =
            client.transaction().forOperations(operations).getFirst().getResultStat().getMzxid();
        knownKeys.addAll(puts.keySet());
        knownKeys.removeAll(deletes);
        return zxid;
      } catch (KeeperException e) {
        int failedIndex = findFailedIndex(e);
        if (failedIndex > 0 && failedIndex < guardEnd) {
          throw new ServiceException(
              ErrorCode.CONFLICT, "key " + guardKey + " does not have version " + guardVersion);
        }
        if (failedIndex < 0 || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        refreshKeys();
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private static void checkSize(Map<String, byte[]> puts, Set<String> deletes) {
    long byteCount =
        (long) OVERHEAD_BYTES_PER_KEY * (puts.size() + deletes.size())
            + puts.values().stream().mapToLong(value -> value.length).sum();
    if (byteCount > MAX_COMMIT_BYTES) {
      throw new ServiceException(
          ErrorCode.TOO_LARGE,
          "a commit of %d bytes to %s exceeds ZooKeeper's limit of %d"
              .formatted(byteCount, puts.keySet(), MAX_COMMIT_BYTES));
    }
  }

  private void addGuard(List<CuratorOp> operations, String key, int version) throws Exception {
    if (version == MetadataStore.ABSENT_VERSION) {
      addAbsenceCheck(operations, key);
    } else {
      operations.add(client.transactionOp().check().withVersion(version).forPath(getPath(key)));
    }
  }

  private void addChanges(List<CuratorOp> operations, Map<String, byte[]> puts, Set<String> deletes)
      throws Exception {
    for (Map.Entry<String, byte[]> put : puts.entrySet()) {
      String path = getPath(put.getKey());
      operations.add(
          knownKeys.contains(put.getKey())
              ? client.transactionOp().setData().forPath(path, put.getValue())
              : client.transactionOp().create().forPath(path, put.getValue()));
    }
    for (String key : deletes) {
      if (knownKeys.contains(key) || puts.containsKey(key)) {
        operations.add(client.transactionOp().delete().forPath(getPath(key)));
      } else {
        addAbsenceCheck(operations, key);
      }
    }
  }

  /** A check operation cannot require absence, but a creation does. */
  private void addAbsenceCheck(List<CuratorOp> operations, String key) throws Exception {
    operations.add(client.transactionOp().create().forPath(getPath(key), NO_DATA));
    operations.add(client.transactionOp().delete().forPath(getPath(key)));
  }

  /** Returns the index of the operation that failed a multi, or -1 if its outcome is unknown. */
  private static int findFailedIndex(KeeperException failure) {
    List<OpResult> results = Objects.requireNonNullElse(failure.getResults(), List.of());
    return IntStream.range(0, results.size())
        .filter(
            index ->
                results.get(index) instanceof OpResult.ErrorResult error && error.getErr() != 0)
        .findFirst()
        .orElse(-1);
  }

  /** Lists the keys after a write, since only a write proves that the local server is current. */
  private void refreshKeys() throws Exception {
    try {
      client.setData().forPath(ROOT, NO_DATA);
    } catch (KeeperException.NoNodeException e) {
      client.create().orSetData().forPath(ROOT, NO_DATA);
    }
    List<String> keys = client.getChildren().forPath(ROOT);
    knownKeys.clear();
    knownKeys.addAll(keys);
  }

  private void recordKey(String key, boolean exists) {
    if (exists) {
      knownKeys.add(key);
    } else {
      knownKeys.remove(key);
    }
  }

  static String getPath(String key) {
    return ROOT + "/" + key;
  }
}
