package labeljoin.control.agent;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import labeljoin.control.agent.AgentProtocol.StateEntry;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * A node's state entries. One loop writes, and any thread reads. The state entries of one update
 * become visible together, and a value is decoded only if somebody asks for it.
 */
public final class StateCache {
  /** An encoded value. Equal content keeps its instance, so identity means "unchanged". */
  private static final class Content {
    private final byte[] bytes;
    private volatile @Nullable Object decoded;

    Content(byte[] bytes) {
      this.bytes = bytes;
    }

    <T> T decode(Class<T> type) {
      Object value = decoded;
      if (value == null) {
        value = Codec.decode(bytes, type);
        decoded = value;
      }
      return type.cast(value);
    }
  }

  /** Queues at most one task on the listener's loop, however slow that loop is. */
  private final class Subscription<T> {
    private final StateKey<T> stateKey;
    private final EventLoop loop;
    private final Consumer<T> listener;
    private final AtomicBoolean queued = new AtomicBoolean();
    private @Nullable Content delivered;

    Subscription(StateKey<T> stateKey, EventLoop loop, Consumer<T> listener) {
      this.stateKey = stateKey;
      this.loop = loop;
      this.listener = listener;
    }

    void scheduleDelivery() {
      if (queued.compareAndSet(false, true)) {
        loop.execute(this::deliverValue);
      }
    }

    private void deliverValue() {
      queued.set(false);
      Content content = contents.get(stateKey.name());
      if (content != null && !content.equals(delivered)) {
        delivered = content;
        listener.accept(content.decode(stateKey.type()));
      }
    }
  }

  private final Map<String, StateEntry> received = new TreeMap<>();
  private final List<Subscription<?>> subscriptions = new CopyOnWriteArrayList<>();
  private volatile Map<String, Content> contents = new HashMap<>();

  public <T> @Nullable T get(StateKey<T> stateKey) {
    Content content = contents.get(stateKey.name());
    return content == null ? null : content.decode(stateKey.type());
  }

  public <T> void subscribe(StateKey<T> stateKey, EventLoop loop, Consumer<T> listener) {
    Subscription<T> subscription = new Subscription<>(stateKey, loop, listener);
    subscriptions.add(subscription);
    subscription.scheduleDelivery();
  }

  /** Shows a value of this node's own, until {@link #applyValues} brings a published one. */
  public <T> void setLocalValue(StateKey<T> stateKey, T value) {
    showContents(Map.of(stateKey.name(), Codec.encode(value)));
  }

  /**
   * Applies the values that are not older than the known ones; returns if a durable one was new.
   */
  public boolean applyValues(List<StateEntry> values) {
    boolean durableChanged = false;
    Map<String, byte[]> accepted = new TreeMap<>();
    for (StateEntry value : values) {
      StateEntry known = received.get(value.name());
      if (known == null || !known.version().isAfter(value.version())) {
        durableChanged |=
            value.durable() && (known == null || value.version().isAfter(known.version()));
        received.put(value.name(), value);
        accepted.put(value.name(), value.content());
      }
    }
    if (!accepted.isEmpty()) {
      showContents(accepted);
    }
    return durableChanged;
  }

  public List<StateEntry> getDurableValues() {
    return received.values().stream().filter(StateEntry::durable).toList();
  }

  /** Returns {@link Version#NONE} unless a published value has been applied. */
  public Version getVersion(StateKey<?> stateKey) {
    StateEntry entry = received.get(stateKey.name());
    return entry == null ? Version.NONE : entry.version();
  }

  public Map<String, Version> getDurableVersions() {
    Map<String, Version> versions = new TreeMap<>();
    getDurableValues().forEach(value -> versions.put(value.name(), value.version()));
    return versions;
  }

  private void showContents(Map<String, byte[]> values) {
    Map<String, Content> next = new HashMap<>(contents);
    Set<String> changedNames = new HashSet<>();
    values.forEach(
        (name, bytes) -> {
          Content old = next.get(name);
          if (old == null || !Arrays.equals(old.bytes, bytes)) {
            next.put(name, new Content(bytes));
            changedNames.add(name);
          }
        });
    contents = next;
    for (Subscription<?> subscription : subscriptions) {
      if (changedNames.contains(subscription.stateKey.name())) {
        subscription.scheduleDelivery();
      }
    }
  }
}
