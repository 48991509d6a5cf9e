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
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.agent.AgentProtocol.Heartbeat;
import labeljoin.control.agent.AgentProtocol.SectionValue;
import labeljoin.control.agent.AgentProtocol.Update;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.core.cluster.Section;
import labeljoin.core.cluster.Sections;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Holds a term's sections, and the nodes' heartbeats until there is an urgent change to reply with.
 *
 * <p>Heartbeats without one are answered together, on a common tick. A message that wakes the
 * controller's threads by itself costs several times as much as one in a batch.
 */
public final class SectionPublisher {
  /** A push to this many nodes is followed by a pause of 1 ms, in which changes coalesce. */
  private static final int NODES_PER_PAUSE_MILLISECOND = 10;

  private static final long TICK_MILLIS = AgentProtocol.HOLD_MILLIS / 2;
  private static final long EXPEDITED_MILLIS = 10_000;

  private record Publication(Section<?> section, Object value, SectionValue encoded) {}

  private record Poll(Heartbeat heartbeat, CompletableFuture<Update> reply, long dueTick) {}

  private final EventLoop loop;
  private final LongSupplier metadataPosition;
  private final Map<String, Publication> publications = new TreeMap<>();
  private final Map<String, List<Consumer<Object>>> listeners = new HashMap<>();
  private final Map<String, Poll> polls = new LinkedHashMap<>();
  private final Map<Role, Version> urgentVersions = new EnumMap<>(Role.class);
  private final Map<String, Long> expeditedUntilTicks = new HashMap<>();
  private Set<String> witnessIds = Set.of();
  private long tickCount;
  private Version version;
  private boolean pushScheduled;

  SectionPublisher(EventLoop loop, long epoch, LongSupplier metadataPosition) {
    this.loop = loop;
    this.metadataPosition = metadataPosition;
    version = new Version(epoch, 0);
    loop.repeatMillis(TICK_MILLIS, this::answerDuePolls);
  }

  /** Returns the version of the newest publication. */
  public Version getVersion() {
    return version;
  }

  /** Returns the sections that the heartbeat's sender lacks, once there are any or time is up. */
  public CompletableFuture<Update> awaitUpdate(String nodeId, Heartbeat heartbeat) {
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
        heartbeat.longHold() ? AgentProtocol.LONG_HOLD_MILLIS : AgentProtocol.HOLD_MILLIS;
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
  public void setWitnesses(Set<String> nodeIds) {
    witnessIds = nodeIds;
    schedulePush();
  }

  <T> void publish(Section<T> section, T value) {
    byte[] content = Codec.encode(value);
    Publication last = publications.get(section.name());
    if (last != null && Arrays.equals(last.encoded().content(), content)) {
      return;
    }
    version = new Version(version.epoch(), version.sequence() + 1);
    publications.put(
        section.name(),
        new Publication(
            section, value, new SectionValue(section.name(), version, section.durable(), content)));
    section.urgentRoles().forEach(role -> urgentVersions.put(role, version));
    for (Consumer<Object> listener : listeners.getOrDefault(section.name(), List.of())) {
      loop.execute(() -> listener.accept(value));
    }
    schedulePush();
  }

  <T> @Nullable T get(Section<T> section) {
    Publication publication = publications.get(section.name());
    return publication == null ? null : section.type().cast(publication.value());
  }

  <T> void subscribe(Section<T> section, Consumer<T> listener) {
    listeners
        .computeIfAbsent(section.name(), name -> new ArrayList<>())
        .add(value -> listener.accept(section.type().cast(value)));
    T current = get(section);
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
    if (witnessIds.contains(nodeId) || expeditedUntilTicks.containsKey(nodeId)) {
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
    List<SectionValue> values = new ArrayList<>();
    for (Publication publication : publications.values()) {
      SectionValue value = publication.encoded();
      boolean lacking =
          value.version().isAfter(heartbeat.version())
              || (includeHealth && value.name().equals(Sections.HEALTH.name()));
      if (lacking
          && !Collections.disjoint(
              publication.section().receiverRoles(), heartbeat.spec().roles())) {
        values.add(value);
      }
    }
    return new Update(version, metadataPosition.getAsLong(), values);
  }
}
