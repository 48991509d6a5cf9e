package labeljoin.control.agent;

import java.util.List;
import java.util.Map;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;

/** The messages between a node's agent, the controller and other agents. */
public final class AgentProtocol {

  /** Orders the publications of all terms. */
  public record Version(long epoch, long sequence) {
    public static final Version NONE = new Version(0, 0);

    public boolean isAfter(Version other) {
      return epoch != other.epoch ? epoch > other.epoch : sequence > other.sequence;
    }
  }

  /** A state entry's value, encoded by {@link Codec}. */
  public record StateEntry(String name, Version version, boolean durable, byte[] content) {
    public static StateEntry selectNewer(StateEntry first, StateEntry second) {
      return second.version.isAfter(first.version) ? second : first;
    }
  }

  /**
   * A node's report, and its long poll for state entries.
   *
   * @param number rises within an incarnation, so that a delayed heartbeat can be ignored
   * @param silenceMillis as in {@link Probe}
   * @param healthComplete whether every component of the node has reported since its start
   * @param version the newest publication that the node has applied
   * @param stored whether the durable state entries of {@code version} are on its disk
   * @param hold whether the reply should wait for a change
   * @param longHold whether it may wait for {@link Timeouts#LARGE_HEARTBEAT_MILLIS}
   * @param linkCongested whether the node asks to count as down; release 0.4.0 omits it
   */
  public record Heartbeat(
      NodeSpec spec,
      long incarnation,
      long number,
      long wallMillis,
      long silenceMillis,
      Health health,
      boolean healthComplete,
      Version version,
      boolean stored,
      boolean hold,
      boolean longHold,
      boolean linkCongested) {}

  /**
   * StateKeys that the caller lacks.
   *
   * @param metadataPosition a position in the metadata store's history that covers the state
   *     entries
   * @param history covers the state entries too; it omits the terms that the caller has
   * @param renewsLease whether the sender is a controller with a recent commit
   * @param groupsConfirmed an agent's {@link GroupsWitness#isConfirmed}; release 0.4.0 omits it
   */
  public record Update(
      Version version,
      long metadataPosition,
      MetadataHistory history,
      List<StateEntry> stateEntries,
      boolean renewsLease,
      boolean groupsConfirmed) {}

  /** Says that a term has begun on the sender. */
  public record Announcement(long epoch) {}

  /** The versions of the caller's durable state entries, by name. */
  public record KnownVersions(Map<String, Version> versions) {}

  /**
   * What a node knows of the controller.
   *
   * @param silenceMillis the time since a controller last replied to it, or since its start
   * @param metadataPosition the highest position in the metadata store's history that it has seen
   */
  public record Probe(long silenceMillis, long metadataPosition) {}

  /** The state entries that a newer peer had given a copy of a data directory. */
  public record DiscardedEntries(List<StateEntry> values) {}

  public static final Endpoint<Heartbeat, Update> HEARTBEAT =
      new Endpoint<>("control.heartbeat", 1, Heartbeat.class, Update.class, TrafficClass.CONTROL);
  public static final Endpoint<Announcement, Empty> ANNOUNCE =
      new Endpoint<>("agent.announce", 1, Announcement.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<KnownVersions, Update> FETCH_STATE_ENTRIES =
      new Endpoint<>(
          "agent.fetch-sections", 1, KnownVersions.class, Update.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, DiscardedEntries> FETCH_DISCARDED_ENTRIES =
      new Endpoint<>(
          "agent.fetch-discarded", 1, Empty.class, DiscardedEntries.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, Probe> PROBE =
      new Endpoint<>("agent.probe", 1, Empty.class, Probe.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, Health> READ_HEALTH =
      new Endpoint<>("agent.health", 1, Empty.class, Health.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, Empty> CONFIRM_DISK =
      new Endpoint<>("agent.confirm-disk", 1, Empty.class, Empty.class, TrafficClass.CONTROL);

  public static final Endpoint<Empty, ProtocolVersions> READ_PROTOCOL_VERSIONS =
      new Endpoint<>(
          "agent.protocol-versions", 1, Empty.class, ProtocolVersions.class, TrafficClass.CONTROL);

  private AgentProtocol() {}
}
