package labeljoin.control.election;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import labeljoin.control.term.ElectionResult;
import labeljoin.control.term.Term;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this coordinator becomes controller.
 *
 * <p>Safety rests on one compare-and-set: a candidate replaces the epoch record, and the version
 * that results guards all of its writes. There is no lease and no ZooKeeper session, whose expiry
 * would restart with each ZooKeeper election and so add to the failover time.
 *
 * <p>The rest only decides when to try. Coordinators ping each other, and a standby runs for
 * election when it has not heard an active controller for {@link Timeouts#TAKEOVER_MILLIS} and a
 * majority of the coordinators have not either, so one that is merely cut off deposes nobody.
 * Silence is counted in ticks of this loop, so a stall of this process, or of the whole machine,
 * does not count. A controller whose term ended on a failed write runs again at once.
 */
public final class Election {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);
  private static final long TICK_MILLIS = 100;
  private static final long TICKS_PER_PING = 2;

  /** While a controller is heard, standbys are pinged just often enough to count as recent. */
  private static final long TICKS_PER_STANDBY_PING = 3 * TICKS_PER_PING;

  private static final long SUSPICION_MILLIS = 300;
  private static final long PING_TIMEOUT_MILLIS = 2000;

  private static final long MAX_RETRY_DELAY_MILLIS = 1000;
  private static final Envelope ENVELOPE = new Envelope("LJEP", 1);

  private record EpochRecord(long epoch, String holderId) {}

  /**
   * A coordinator's reply to a ping.
   *
   * @param activeEpoch the epoch of its running term, or 0
   */
  private record PeerStatus(long activeEpoch, long silenceMillis) {}

  private record PingReply(PeerStatus status, long arrivalMillis) {}

  private static final Endpoint<Empty, PeerStatus> PING =
      new Endpoint<>(
          "control.ping", 1, Empty.class, PeerStatus.class, Endpoint.TrafficClass.CONTROL);

  /** Asks a standby to replace the caller. Fails while the caller is the controller. */
  public static final Endpoint<Empty, Empty> TAKE_OVER =
      new Endpoint<>(
          "control.take-over", 1, Empty.class, Empty.class, Endpoint.TrafficClass.CONTROL);

  private final NodeContext context;
  private final EventLoop loop;
  private final MetadataStore store;
  private final Function<ElectionResult, Term> termStarter;
  private final List<String> peerIds;
  private final Map<String, PingReply> repliesByPeer = new TreeMap<>();
  private @Nullable Term term;
  private long tickCount;
  private long silenceMillis = Timeouts.TAKEOVER_MILLIS;
  private long knownEpoch;
  private boolean lastHolder;
  private boolean campaigning;
  private long nextCampaignMillis = Long.MIN_VALUE;

  public Election(
      NodeContext context,
      EventLoop loop,
      MetadataStore store,
      Function<ElectionResult, Term> termStarter) {
    this.context = context;
    this.loop = loop;
    this.store = store;
    this.termStarter = termStarter;
    peerIds =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream()
            .map(NodeSpec::id)
            .filter(id -> !id.equals(context.getSelf().id()))
            .toList();
  }

  public void start() {
    context
        .getNetwork()
        .serve(
            PING,
            loop,
            (sender, request) ->
                CompletableFuture.completedFuture(new PeerStatus(getActiveEpoch(), silenceMillis)));
    context.getNetwork().serve(TAKE_OVER, loop, (senderId, _) -> takeOverFrom(senderId));
    loop.execute(this::runTick);
    loop.repeatMillis(TICK_MILLIS, this::runTick);
  }

  /** Returns the epoch of the term that runs on this node, or 0. */
  public long getActiveEpoch() {
    return term == null || term.hasEnded() ? 0 : term.getEpoch();
  }

  /** Returns the epoch of a term that runs on another node and answers pings, or 0. */
  long getRemoteEpoch() {
    return getActiveEpoch() == 0 && !lastHolder && silenceMillis < Timeouts.TAKEOVER_SUPPORT_MILLIS
        ? knownEpoch
        : 0;
  }

  /** Replaces the controller of {@code epoch} although it is alive. */
  void deposeController(long epoch) {
    if (epoch == knownEpoch) {
      runCampaign(() -> epoch == knownEpoch);
    }
  }

  private CompletableFuture<Empty> takeOverFrom(String peerId) {
    long epoch = getRemoteEpoch();
    if (epoch == 0
        || findRecentStatus(peerId).filter(status -> status.activeEpoch() == epoch).isEmpty()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    deposeController(epoch);
    throw ServiceException.unavailable("term " + epoch + " still runs on node " + peerId);
  }

  private void runTick() {
    peerIds.stream().filter(this::isPingDue).forEach(this::pingPeer);
    tickCount++;
    if (getActiveEpoch() != 0) {
      silenceMillis = 0;
      return;
    }
    silenceMillis += TICK_MILLIS;
    if (mayTakeOver() && context.getClock().getMonotonicMillis() >= nextCampaignMillis) {
      runCampaign(this::mayTakeOver);
    }
  }

  private boolean isPingDue(String peerId) {
    boolean isStandby =
        findRecentStatus(peerId).filter(status -> status.activeEpoch() == 0).isPresent();
    boolean hasController = lastHolder ? getActiveEpoch() != 0 : silenceMillis < SUSPICION_MILLIS;
    return tickCount % (isStandby && hasController ? TICKS_PER_STANDBY_PING : TICKS_PER_PING) == 0;
  }

  private void pingPeer(String peerId) {
    loop.onComplete(
        context.getNetwork().call(peerId, PING, Empty.INSTANCE, PING_TIMEOUT_MILLIS, loop),
        status -> {
          if (status.activeEpoch() > 0 && status.activeEpoch() >= knownEpoch) {
            recordOtherHolder(status.activeEpoch());
          }
          repliesByPeer.put(peerId, new PingReply(status, context.getClock().getMonotonicMillis()));
        },
        failure -> {});
  }

  private void recordOtherHolder(long epoch) {
    knownEpoch = epoch;
    silenceMillis = 0;
    lastHolder = false;
    if (term != null) {
      term.end(ServiceException.unavailable("term " + epoch + " has begun"));
      term = null;
    }
  }

  private Optional<PeerStatus> findRecentStatus(String peerId) {
    long oldestMillis = context.getClock().getMonotonicMillis() - Timeouts.TAKEOVER_SUPPORT_MILLIS;
    return Optional.ofNullable(repliesByPeer.get(peerId))
        .filter(reply -> reply.arrivalMillis() >= oldestMillis)
        .map(PingReply::status);
  }

  private List<String> findSilentPeerIds() {
    return peerIds.stream().filter(peerId -> findRecentStatus(peerId).isEmpty()).toList();
  }

  private boolean mayTakeOver() {
    long supporterCount =
        1
            + peerIds.stream()
                .flatMap(peerId -> findRecentStatus(peerId).stream())
                .filter(status -> status.silenceMillis() >= Timeouts.TAKEOVER_SUPPORT_MILLIS)
                .count();
    return lastHolder
        || (silenceMillis >= Timeouts.TAKEOVER_MILLIS && supporterCount > (peerIds.size() + 1) / 2);
  }

  private void runCampaign(BooleanSupplier isStillNeeded) {
    if (campaigning) {
      return;
    }
    campaigning = true;
    loop.onComplete(
        store.read(ElectionResult.EPOCH_KEY),
        entries -> {
          MetadataStore.Entry entry = entries.get(ElectionResult.EPOCH_KEY);
          EpochRecord stored =
              entry == null ? null : ENVELOPE.decode(entry.value(), EpochRecord.class);
          if (stored != null
              && stored.epoch() > knownEpoch
              && !stored.holderId().equals(context.getSelf().id())) {
            // Another coordinator was elected; it gets the full time to answer a ping.
            recordOtherHolder(stored.epoch());
            campaigning = false;
          } else if (isStillNeeded.getAsBoolean()) {
            claimEpoch(stored, entry == null ? MetadataStore.ABSENT_VERSION : entry.version());
          } else {
            campaigning = false;
          }
        },
        failure -> campaigning = false);
  }

  private void claimEpoch(@Nullable EpochRecord stored, int storedVersion) {
    long epoch = stored == null ? 1 : stored.epoch() + 1;
    byte[] value = ENVELOPE.encode(new EpochRecord(epoch, context.getSelf().id()));
    loop.onComplete(
        store.commit(
            ElectionResult.EPOCH_KEY,
            storedVersion,
            Map.of(ElectionResult.EPOCH_KEY, value),
            Set.of()),
        position -> {
          campaigning = false;
          if (epoch > knownEpoch) {
            startTerm(new ElectionResult(epoch, storedVersion + 1, position, findSilentPeerIds()));
          }
        },
        failure -> campaigning = false);
  }

  private void startTerm(ElectionResult result) {
    LOG.info("node {} is the controller in term {}", context.getSelf().id(), result.epoch());
    knownEpoch = result.epoch();
    lastHolder = true;
    silenceMillis = 0;
    // Bounds the rate of elections if every term fails at its start.
    nextCampaignMillis = context.getClock().getMonotonicMillis() + MAX_RETRY_DELAY_MILLIS;
    term = termStarter.apply(result);
  }
}
