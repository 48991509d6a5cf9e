package labeljoin.control.term;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import labeljoin.control.agent.AgentProtocol.Heartbeat;
import labeljoin.control.agent.AgentProtocol.StateEntry;
import labeljoin.control.agent.AgentProtocol.Update;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Lease;
import org.jspecify.annotations.Nullable;

/**
 * Holds a term's state entries, and the nodes' heartbeats until there is an urgent change to reply
 * with.
 *
 * <p>Heartbeats without one are answered together, on a common tick. A message that wakes the
 * controller's threads by itself costs several times as much as one in a batch.
 */
public final class StatePublisher {
  /** A push to this many nodes is followed by a pause of 1 ms, in which changes coalesce. */
  private static final int NODES_PER_PAUSE_MILLISECOND = 10;

  private static final long TICK_MILLIS = Timeouts.HEARTBEAT_MILLIS / 2;
  private static final long EXPEDITED_MILLIS = 10_000;

  private record Publication(StateKey<?> stateKey, Object value, StateEntry encoded) {}

  private record Poll(Heartbeat heartbeat, CompletableFuture<Update> reply, long dueTick) {}

  private final EventLoop loop;
  private final LongSupplier metadataPosition;
  private final Supplier<MetadataHistory> metadataHistory;
  private final Lease leadership;
  private final Map<String, Publication> publications = new TreeMap<>();
  private final Map<String, List<Consumer<Object>>> listeners = new HashMap<>();
  private final Map<String, Poll> polls = new LinkedHashMap<>();
  private final Map<Role, Version> urgentVersions = new EnumMap<>(Role.class);
  private final Map<String, Long> expeditedUntilTicks = new HashMap<>();
  private final Map<String, Version> storedVersionsByNode = new HashMap<>();
  private Set<String> rememberingPeerIds = Set.of();
  private long tickCount;
  private Version version;
  private boolean pushScheduled;

  StatePublisher(
      EventLoop loop,
      long epoch,
      LongSupplier metadataPosition,
      Supplier<MetadataHistory> metadataHistory,
      Lease leadership) {
    this.leadership = leadership;
    this.metadataHistory = metadataHistory;
    this.loop = loop;
    this.metadataPosition = metadataPosition;
    version = new Version(epoch, 0);
    loop.repeatMillis(TICK_MILLIS, this::answerDuePolls);
  }

  /** Returns the version of the newest publication. */
  public Version getVersion() {
    return version;
  }

  /**
   * Returns the state entries that the heartbeat's sender lacks, once there are any or time is up.
   */
  public CompletableFuture<Update> awaitUpdate(String nodeId, Heartbeat heartbeat) {
    if (heartbeat.stored()) {
      storedVersionsByNode.put(nodeId, heartbeat.version());
    }
    if (!heartbeat.hold()) {
      // A searching agent shows a health value of its own, which this reply replaces.
      return CompletableFuture.completedFuture(createUpdate(heartbeat, true));
    }
    answerPoll(nodeId);
    if (!pushScheduled && lacksUrgentChange(nodeId, heartbeat)) {
      return CompletableFuture.completedFuture(createUpdate(heartbeat, false));
    }
    CompletableFuture<Update> reply = new CompletableFuture<>();
    long holdMillis =
        heartbeat.longHold() ? Timeouts.LARGE_HEARTBEAT_MILLIS : Timeouts.HEARTBEAT_MILLIS;
    polls.put(nodeId, new Poll(heartbeat, reply, tickCount + holdMillis / TICK_MILLIS));
    return reply;
  }

  /** Makes every change urgent for a node, for some seconds, since a caller waits there. */
  public void expediteNode(String nodeId) {
    if (expeditedUntilTicks.put(nodeId, tickCount + EXPEDITED_MILLIS / TICK_MILLIS) == null) {
      schedulePush();
    }
  }

  /** Makes every change urgent for these nodes, in place of the previous ones. */
  public void setRememberingPeers(Set<String> nodeIds) {
    rememberingPeerIds = nodeIds;
    schedulePush();
  }

  <T> void publish(StateKey<T> stateKey, T value) {
    byte[] content = Codec.encode(value);
    Publication last = publications.get(stateKey.name());
    if (last != null && Arrays.equals(last.encoded().content(), content)) {
      return;
    }
    version = new Version(version.epoch(), version.sequence() + 1);
    publications.put(
        stateKey.name(),
        new Publication(
            stateKey,
            value,
            new StateEntry(stateKey.name(), version, stateKey.durable(), content)));
    stateKey.urgentRoles().forEach(role -> urgentVersions.put(role, version));
    for (Consumer<Object> listener : listeners.getOrDefault(stateKey.name(), List.of())) {
      loop.execute(() -> listener.accept(value));
    }
    schedulePush();
  }

  <T> @Nullable T get(StateKey<T> stateKey) {
    Publication publication = publications.get(stateKey.name());
    return publication == null ? null : stateKey.type().cast(publication.value());
  }

  boolean hasStored(String nodeId, StateKey<?> stateKey) {
    Publication publication = publications.get(stateKey.name());
    return publication != null
        && !publication
            .encoded()
            .version()
            .isAfter(storedVersionsByNode.getOrDefault(nodeId, Version.NONE));
  }

  <T> void subscribe(StateKey<T> stateKey, Consumer<T> listener) {
    listeners
        .computeIfAbsent(stateKey.name(), name -> new ArrayList<>())
        .add(value -> listener.accept(stateKey.type().cast(value)));
    T current = get(stateKey);
    if (current != null) {
      loop.execute(() -> listener.accept(current));
    }
  }

  private void schedulePush() {
    if (!pushScheduled) {
      pushScheduled = true;
      loop.execute(this::pushChanges);
    }
  }

  private boolean lacksUrgentChange(String nodeId, Heartbeat heartbeat) {
    if (rememberingPeerIds.contains(nodeId) || expeditedUntilTicks.containsKey(nodeId)) {
      return version.isAfter(heartbeat.version());
    }
    for (Role role : heartbeat.spec().roles()) {
      if (urgentVersions.getOrDefault(role, Version.NONE).isAfter(heartbeat.version())) {
        return true;
      }
    }
    return false;
  }

  private void answerDuePolls() {
    tickCount++;
    expeditedUntilTicks.values().removeIf(lastTick -> lastTick < tickCount);

    polls.entrySet().stream()
        .filter(entry -> entry.getValue().dueTick() <= tickCount)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::answerPoll);
  }

  private void pushChanges() {
    List<String> staleNodeIds =
        polls.entrySet().stream()
            .filter(entry -> lacksUrgentChange(entry.getKey(), entry.getValue().heartbeat()))
            .map(Map.Entry::getKey)
            .toList();
    staleNodeIds.forEach(this::answerPoll);
    long pauseMillis = staleNodeIds.size() / NODES_PER_PAUSE_MILLISECOND;
    pushScheduled = pauseMillis > 0;
    if (pushScheduled) {
      loop.scheduleMillis(pauseMillis, this::pushChanges);
    }
  }

  private void answerPoll(String nodeId) {
    Poll poll = polls.remove(nodeId);
    if (poll != null) {
      poll.reply().complete(createUpdate(poll.heartbeat(), false));
    }
  }

  private Update createUpdate(Heartbeat heartbeat, boolean includeHealth) {
    List<StateEntry> values = new ArrayList<>();
    for (Publication publication : publications.values()) {
      StateEntry value = publication.encoded();
      boolean lacking =
          value.version().isAfter(heartbeat.version())
              || (includeHealth && value.name().equals(StateKeys.HEALTH.name()));
      if (lacking
          && !Collections.disjoint(
              publication.stateKey().receiverRoles(), heartbeat.spec().roles())) {
        values.add(value);
      }
    }
    MetadataHistory history = metadataHistory.get();
    boolean knowsTerm = heartbeat.hold() && heartbeat.version().epoch() == version.epoch();
    return new Update(
        version,
        metadataPosition.getAsLong(),
        knowsTerm ? history.keepLastTerms(1) : history,
        values,
        leadership.isValid(),
        /* groupsConfirmed= */ false);
  }
}
