package labeljoin.testkit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.runtime.BlobStore;
import org.jspecify.annotations.Nullable;

/**
 * An object server with faults. Listings have short and empty pages. It fails the run if a key is
 * given other content.
 */
public final class SimulatedBucket {
  /** The kinds of request. */
  public enum Operation {
    PUT,
    READ,
    LIST,
    DELETE
  }

  private enum Fault {
    SLOW_DOWN,
    EXPIRED_CREDENTIALS,
    LOST_REQUEST,
    LOST_REPLY,
    /** The request takes effect long after its timeout. */
    DELAYED_REQUEST,
    /** A read returns damaged or truncated bytes, and reports no error. */
    DAMAGED_READ
  }

  private static final long TIMEOUT_MILLIS = 4000;
  private static final int MAX_PAGE_ENTRY_COUNT = 20;

  private final Simulator simulator;
  private final SplittableRandom random;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Map<Operation, Long> requestCounts = new EnumMap<>(Operation.class);
  private final Set<String> disconnectedNodeIds = new HashSet<>();
  private long latencyMillis = 30;
  private long readByteCount;
  private double faultProbability;
  private boolean available = true;

  /** It has a generator of its own, so that a run without a bucket keeps its trace. */
  SimulatedBucket(Simulator simulator, long seed) {
    this.simulator = simulator;
    random = new SplittableRandom(~seed);
  }

  /** Returns the objects by {@code URL/KEY}. */
  public NavigableMap<String, byte[]> getObjects() {
    return Collections.unmodifiableNavigableMap(objects);
  }

  /** Removes an object as a lifecycle rule would, or with {@code content} puts it back. */
  public void replaceObject(String path, byte @Nullable [] content) {
    objects.compute(path, (_, _) -> content);
  }

  public long getRequestCount(Operation operation) {
    return requestCounts.getOrDefault(operation, 0L);
  }

  public long getReadByteCount() {
    return readByteCount;
  }

  public void setLatencyMillis(long latencyMillis) {
    this.latencyMillis = latencyMillis;
  }

  /** Sets the share of requests that meet a fault, of a random kind. */
  public void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  /** While the bucket is unavailable, every request times out. */
  public void setAvailable(boolean available) {
    this.available = available;
  }

  /** Makes the requests of one node time out. */
  public void disconnectNode(String nodeId) {
    disconnectedNodeIds.add(nodeId);
  }

  /** Ends all faults. */
  public void heal() {
    available = true;
    faultProbability = 0;
    disconnectedNodeIds.clear();
  }

  public BlobStore connect(String nodeId, BucketLocation location) {
    return new Client(nodeId, location.url() + "/");
  }

  private final class Client implements BlobStore {
    private final String nodeId;
    private final String root;

    Client(String nodeId, String root) {
      this.nodeId = nodeId;
      this.root = root;
    }

    @Override
    public CompletableFuture<?> put(String key, byte[] content) {
      BlobStore.checkKey(key);
      return sendRequest(
          Operation.PUT,
          drawFault(),
          () -> {
            byte[] previous = objects.put(root + key, content.clone());
            if (previous != null && !Arrays.equals(previous, content)) {
              simulator.fail(new AssertionError("key " + key + " was given other content"));
            }
            return true;
          });
    }

    @Override
    public CompletableFuture<byte[]> readRange(String key, long position, int length) {
      BlobStore.checkKey(key);
      readByteCount += length;
      Fault fault = drawFault();
      return sendRequest(
          Operation.READ,
          fault,
          () -> {
            byte[] object = objects.get(root + key);
            if (object == null) {
              throw new ServiceException(ErrorCode.NOT_FOUND, root + key + " does not exist");
            }
            if (position + length > object.length) {
              throw ServiceException.unavailable(root + key + " has " + object.length + " bytes");
            }
            byte[] content = Arrays.copyOfRange(object, (int) position, (int) position + length);
            return fault == Fault.DAMAGED_READ ? damageContent(content) : content;
          });
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String token) {
      return sendRequest(
          Operation.LIST,
          drawFault(),
          () -> {
            int maxCount = random.nextInt(MAX_PAGE_ENTRY_COUNT + 1);
            List<Entry> entries = new ArrayList<>();
            for (var object : objects.tailMap(token == null ? root + prefix : token).entrySet()) {
              if (!object.getKey().startsWith(root + prefix)) {
                break;
              }
              if (entries.size() == maxCount) {
                return new Page(entries, object.getKey());
              }
              entries.add(
                  new Entry(object.getKey().substring(root.length()), object.getValue().length));
            }
            return new Page(entries, null);
          });
    }

    @Override
    public CompletableFuture<?> delete(String key) {
      BlobStore.checkKey(key);
      return sendRequest(Operation.DELETE, drawFault(), () -> objects.remove(root + key) != null);
    }

    private @Nullable Fault drawFault() {
      if (!available || disconnectedNodeIds.contains(nodeId)) {
        return Fault.LOST_REQUEST;
      }
      return random.nextDouble() < faultProbability
          ? Fault.values()[random.nextInt(Fault.values().length)]
          : null;
    }
  }

  private byte[] damageContent(byte[] content) {
    int index = random.nextInt(content.length);
    content[index] ^= 1;
    return random.nextBoolean() ? content : Arrays.copyOf(content, index);
  }

  private <T> CompletableFuture<T> sendRequest(
      Operation operation, @Nullable Fault fault, Supplier<T> handler) {
    requestCounts.merge(operation, 1L, Long::sum);
    CompletableFuture<T> reply = new CompletableFuture<>();
    long delayMillis = latencyMillis + random.nextLong(latencyMillis / 4 + 1);
    switch (fault) {
      case SLOW_DOWN -> failAfter(delayMillis, reply, "503 SlowDown");
      case EXPIRED_CREDENTIALS -> failAfter(delayMillis, reply, "400 ExpiredToken");
      case LOST_REQUEST -> failAfter(TIMEOUT_MILLIS, reply, "the request timed out");
      case LOST_REPLY, DELAYED_REQUEST -> {
        failAfter(TIMEOUT_MILLIS, reply, "the request timed out");
        handleAfter(
            fault == Fault.LOST_REPLY ? delayMillis : random.nextLong(10 * TIMEOUT_MILLIS),
            new CompletableFuture<>(),
            handler);
      }
      case DAMAGED_READ -> handleAfter(delayMillis, reply, handler);
      case null -> handleAfter(delayMillis, reply, handler);
    }
    return reply;
  }

  private <T> void handleAfter(long delayMillis, CompletableFuture<T> reply, Supplier<T> handler) {
    simulator.scheduleMillis(
        delayMillis,
        () -> {
          try {
            reply.complete(handler.get());
          } catch (ServiceException failure) {
            reply.completeExceptionally(failure);
          }
        });
  }

  private void failAfter(long delayMillis, CompletableFuture<?> reply, String message) {
    simulator.scheduleMillis(
        delayMillis, () -> reply.completeExceptionally(ServiceException.unavailable(message)));
  }
}
