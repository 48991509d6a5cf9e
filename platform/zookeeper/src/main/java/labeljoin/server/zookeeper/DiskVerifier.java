package labeljoin.server.zookeeper;

import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a coordinator's database holds all that it has acknowledged. The {@link
 * RuntimeStore} gets the zxid of each fsync before its acknowledgement, without a sync. A server
 * starts in one of three states, by that zxid:
 *
 * <pre>
 * state       the zxid is             the server leads or follows
 * CURRENT     in its database         the winner of any election
 * OLDER       beyond its database     a leader that serves, or that has every zxid known to this
 *                                     node and to the reachable ones
 * UNVERIFIED  absent, after a reboot  the same, but one that does not serve yet only while every
 *                                     coordinator answers, or a majority that is CURRENT
 *
 * a first start     -> OLDER     since only other nodes can expose a copied first-start marker
 * OLDER, UNVERIFIED -> CURRENT   once the server has synchronized with a quorum
 * </pre>
 *
 * <p>{@code nodes confirm} makes {@link VoteGate} let an UNVERIFIED server go on without the other
 * coordinators. A higher zxid that some node has acted on is still required. Thread-safe.
 */
final class DiskVerifier {
  private static final String NAME = "zookeeper-position";

  private final RuntimeStore runtimeStore;

  /** Null while unverified. */
  private @Nullable Long storedZxid;

  /** The highest zxid that this process has logged. */
  private long loggedZxid;

  DiskVerifier(NodeContext context) {
    runtimeStore = context.getRuntimeStore();
    storedZxid = runtimeStore.readValue(NAME, Long.class);
    if (context.isFirstStart()) {
      recordSynchronized(0);
    }
  }

  synchronized boolean isUnverified() {
    return storedZxid == null;
  }

  synchronized boolean isCurrent(long databaseZxid) {
    return getStoredZxid() > 0 && databaseZxid >= getStoredZxid();
  }

  /** Returns the highest zxid that the server is known to have logged, or 0. */
  synchronized long getStoredZxid() {
    return storedZxid == null ? 0 : storedZxid;
  }

  /** Call it once {@code zxid} is durable, before it is acknowledged. */
  synchronized void recordLogged(long zxid) {
    loggedZxid = Math.max(loggedZxid, zxid);
    if (storedZxid != null && zxid > storedZxid) {
      storeZxid(zxid);
    }
  }

  /** Call it once the database has a quorum's history, up to {@code zxid}. */
  synchronized void recordSynchronized(long zxid) {
    storeZxid(Math.max(loggedZxid, zxid));
  }

  private void storeZxid(long zxid) {
    storedZxid = zxid;
    runtimeStore.writeValue(NAME, zxid);
  }
}
