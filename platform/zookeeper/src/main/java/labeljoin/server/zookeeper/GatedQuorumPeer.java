package labeljoin.server.zookeeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import labeljoin.control.agent.StoredHistory;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.runtime.NodeContext;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/** A ZooKeeper server that passes its elections through a {@link VoteGate}. */
final class GatedQuorumPeer extends QuorumPeer {
  private static final int FAST_LEADER_ELECTION = 3;
  private static final int MAX_CLIENT_COUNT = 16;
  private static final long REFUSAL_DELAY_MILLIS = 200;

  /** Learns of the server's state, on the server's thread. */
  interface Listener {
    void onServing();

    /** The server is not part of a quorum, for the given reason. */
    void onWaiting(ServerWait reason);

    /** The server has elected {@code leaderId}, another coordinator, and could not follow it. */
    void onLeaderUnreachable(String leaderId);
  }

  private final ZooKeeperService.Ensemble ensemble;
  private final List<NodeSpec> coordinators;
  private final DatabaseDirectory directory;
  private final DiskVerifier disk;
  private final VoteGate gate;
  private final Listener listener;
  private final FailStopFiles files;
  private final CheckedDatabase database;
  private final DatabaseDirectory.Contents verifiedContents;
  private final Object stopLock = new Object();
  private boolean stopped;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean serving;

  /** Whether the state is {@link DiskVerifier}'s CURRENT. */
  private volatile boolean current;

  private volatile boolean gatePending = true;
  private final String selfId;
  private volatile String electedId = "";
  private volatile boolean databaseUnloaded;
  private boolean awaitsLeader;
  private boolean nodesAwaited;
  private boolean loadChecked;

  GatedQuorumPeer(
      NodeContext context,
      DatabaseDirectory directory,
      DatabaseDirectory.Contents verifiedContents,
      DiskVerifier disk,
      VoteGate gate,
      ZooKeeperService.Ensemble ensemble,
      Listener listener)
      throws IOException {
    this.directory = directory;
    this.verifiedContents = verifiedContents;
    this.disk = disk;
    this.gate = gate;
    this.listener = listener;
    selfId = context.getSelf().id();

    this.ensemble = ensemble;
    coordinators = ensemble.coordinators().get();
    boolean secure = ensemble.tls() != null;
    NodeSpec boundSelf = context.getSelf().withHost(ensemble.bindHost());
    files = new FailStopFiles(directory, disk::recordLogged, ended::countDown);
    database = new CheckedDatabase(files);
    setTxnFactory(files);
    setZKDatabase(database);
    setElectionType(FAST_LEADER_ELECTION);
    setMyid(coordinators.stream().map(NodeSpec::id).toList().indexOf(selfId) + 1L);
    setTickTime(ZooKeeperSettings.TICK_MILLIS);
    setInitLimit(ZooKeeperSettings.INIT_LIMIT_TICKS);
    setSyncLimit(ZooKeeperSettings.SYNC_LIMIT_TICKS);
    setConnectToLearnerMasterLimit(ZooKeeperSettings.CONNECT_LIMIT_TICKS);
    setMinSessionTimeout(ZooKeeperSettings.SESSION_TIMEOUT_MILLIS);
    setMaxSessionTimeout(ZooKeeperSettings.SESSION_TIMEOUT_MILLIS);
    setQuorumVerifier(
        new QuorumMaj(
            createServers(
                coordinators.stream()
                    .map(node -> node.id().equals(selfId) ? boundSelf : node)
                    .toList())),
        false);
    initConfigInZKDatabase();
    setSslQuorum(secure);
    bindClientPort(boundSelf, secure);
    initialize();
  }

  /** Returns the server's state. Thread-safe once it has started. */
  VoteGate.ServerStatus getStatus() {
    return new VoteGate.ServerStatus(
        getHistoryEnd(), serving, getMismatchZxid() != 0, readHistory(), gatePending, current);
  }

  /** Returns whether a coordinator was replaced since this server was created. Thread-safe. */
  boolean hasFormerCoordinator() {
    return !coordinators.equals(ensemble.coordinators().get());
  }

  /**
   * ZooKeeper calls a peer back at the address that the peer announces, which is its bind address,
   * or that of a replaced machine. This manager uses the configured host, and resolves it again for
   * each call, since its record may have changed.
   */
  @Override
  public QuorumCnxManager createCnxnManager() {
    return new QuorumCnxManager(
        this,
        getMyId(),
        getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        tickTime * syncLimit,
        false,
        quorumCnxnThreadsSize,
        false) {
      @Override
      public boolean initiateConnectionAsync(MultipleAddresses announced, Long serverId) {
        recreateSocketAddresses(serverId);
        QuorumServer server = getView().get(serverId);
        return server != null && super.initiateConnectionAsync(server.electionAddr, serverId);
      }
    };
  }

  private long getHistoryEnd() {
    try {
      // Elections compare the epoch first, and an epoch may have no transaction yet.
      long epochStart = ZxidUtils.makeZxid(getCurrentEpoch(), 0);
      long zxid = database.getDataTreeLastProcessedZxid();
      return zxid < 0 ? zxid : Math.max(zxid, epochStart);
    } catch (IOException e) {
      throw ServiceException.unavailable("cannot read ZooKeeper's epoch: " + e.getMessage());
    }
  }

  private MetadataHistory readHistory() {
    try {
      return StoredHistory.decodeHistory(
          key -> {
            DataNode node = database.getNode(MetadataSession.getPath(key));
            return node == null ? null : node.getData();
          });
    } catch (CorruptDataException e) {
      return MetadataHistory.NONE;
    }
  }

  /** Returns whether the server's thread ended, or a write failed, within {@code timeout}. */
  boolean awaitEnd(Duration timeout) throws InterruptedException {
    return ended.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the first failure of a write, after which the server must be shut down, or null. */
  @Nullable IOException getWriteFailure() {
    return files.getFailure();
  }

  /** Call it periodically, on one thread. */
  void checkDigest() {
    if (serving) {
      database.checkDigest();
    }
  }

  /** Returns why the content is known to be wrong, or null. Thread-safe. */
  @Nullable String getDamage() {
    return database.getMismatch();
  }

  /** Returns the zxid of a recent transaction whose digest did not match, or 0. Thread-safe. */
  long getMismatchZxid() {
    return database.getUnresolvedMismatchZxid();
  }

  /** Returns the node id of the last election's winner. Thread-safe. */
  String getElectedId() {
    return electedId;
  }

  boolean hasWonElection() {
    return electedId.equals(selfId);
  }

  /** Returns whether the server has ended because ZooKeeper could not read its files again. */
  boolean isDatabaseUnloaded() {
    return databaseUnloaded;
  }

  /**
   * Shuts the server down, once. It leaves the quorum at once, but the call returns only when its
   * pending writes have.
   */
  void stopServer() {
    synchronized (stopLock) {
      if (!stopped) {
        stopped = true;
        ended.countDown();
        // Otherwise it would go on announcing its old role to the next election.
        if (getElectionAlg() != null) {
          getElectionAlg().shutdown();
        }
        shutdown();
      }
    }
  }

  /** A start calls this between loading the database and the first vote. */
  @Override
  public synchronized void startLeaderElection() {
    try {
      if (!loadChecked) {
        DatabaseDirectory.checkLoaded(this, verifiedContents);
        current = disk.isCurrent(getHistoryEnd());
        loadChecked = true;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    super.startLeaderElection();
  }

  @Override
  public void run() {
    try {
      super.run();
    } finally {
      ended.countDown();
    }
  }

  @Override
  public void setZabState(ZabState state) {
    super.setZabState(state);
    boolean wasServing = serving;
    serving = state == ZabState.BROADCAST;
    if (serving) {
      disk.recordSynchronized(getHistoryEnd());
      current = true;
      awaitsLeader = false;
      listener.onServing();
    } else if (wasServing) {
      listener.onWaiting(new ServerWait("it has lost its quorum"));
    }
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    files.runWrite(
        () -> {
          super.setCurrentEpoch(epoch);
          directory.syncDirectory();
        });
    disk.recordLogged(ZxidUtils.makeZxid(epoch, 0));
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    files.runWrite(
        () -> {
          directory.writeEpochBound(Math.max(epoch, getAcceptedEpoch()));
          super.setAcceptedEpoch(epoch);
          directory.syncDirectory();
        });
  }

  @Override
  protected Election makeLEStrategy() {
    return new GatedElection(super.makeLEStrategy());
  }

  private final class GatedElection implements Election {
    private final Election election;

    GatedElection(Election election) {
      this.election = election;
    }

    @Override
    public @Nullable Vote lookForLeader() throws InterruptedException {
      if (!database.isInitialized()) {
        // ZooKeeper would load the files without verification, and retry a failure without a delay.
        databaseUnloaded = true;
        ended.countDown();
        while (isRunning()) {
          Thread.sleep(REFUSAL_DELAY_MILLIS);
        }
        return null;
      }
      if (awaitsLeader) {
        awaitsLeader = false;
        listener.onLeaderUnreachable(electedId);
      }
      gatePending = !current;
      if (!current && !nodesAwaited) {
        gate.awaitNodes();
        nodesAwaited = true;
      }
      for (Vote vote; (vote = election.lookForLeader()) != null; ) {
        setCurrentVote(vote);
        electedId = coordinators.get((int) vote.getId() - 1).id();
        boolean follows = !electedId.equals(selfId);
        ServerWait refusalReason = current ? null : gate.findRefusalReason(electedId);
        boolean checksFork = refusalReason == null && follows;
        if (checksFork) {
          refusalReason = gate.findForkReason(electedId);
        }
        if (refusalReason == null) {
          if (follows) {
            withdrawLaterEpoch(electedId);
          }
          gatePending = false;
          awaitsLeader = follows;
          return vote;
        }
        if (checksFork || (follows && !gate.isServerRunning(electedId))) {
          listener.onLeaderUnreachable(electedId);
        }
        setPeerState(ServerState.LOOKING);
        listener.onWaiting(refusalReason);
        Thread.sleep(REFUSAL_DELAY_MILLIS);
      }
      return null;
    }

    /**
     * ZooKeeper refuses a leader whose epoch is below the accepted one. While that leader and a
     * majority serve, the later epoch cannot have begun.
     */
    private void withdrawLaterEpoch(String leaderId) throws InterruptedException {
      try {
        if (getAcceptedEpoch() > getCurrentEpoch()
            && gate.isServingBeforeEpoch(leaderId, getAcceptedEpoch())) {
          setAcceptedEpoch(getCurrentEpoch());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void shutdown() {
      election.shutdown();
    }
  }

  private void bindClientPort(NodeSpec self, boolean secure) throws IOException {
    InetSocketAddress address = new InetSocketAddress(self.host(), self.getZooKeeperClientPort());
    if (secure) {
      // Only the Netty factory supports TLS, and its constructor is not public.
      System.setProperty(
          ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
      ServerCnxnFactory factory = ServerCnxnFactory.createFactory();
      factory.configure(address, MAX_CLIENT_COUNT, -1, true);
      setSecureCnxnFactory(factory);
    } else {
      ServerCnxnFactory factory = new NIOServerCnxnFactory();
      factory.configure(address, MAX_CLIENT_COUNT, -1, false);
      setCnxnFactory(factory);
    }
  }

  /** Numbers the servers from 1, in the order of the cluster's specification. */
  private static Map<Long, QuorumServer> createServers(List<NodeSpec> coordinators) {
    Map<Long, QuorumServer> servers = new HashMap<>();
    for (NodeSpec node : coordinators) {
      long id = servers.size() + 1L;
      servers.put(
          id,
          new QuorumServer(
              id,
              new InetSocketAddress(node.host(), node.getZooKeeperQuorumPort()),
              new InetSocketAddress(node.host(), node.getZooKeeperElectionPort())));
    }
    return servers;
  }
}
