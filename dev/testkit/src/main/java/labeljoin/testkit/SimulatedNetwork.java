package labeljoin.testkit;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.Codec;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;

/**
 * Carries encoded requests between simulated nodes, and loses, delays, repeats or blocks them on
 * demand. As in production, a node calls and serves one generation of each peer, and an earlier one
 * exits when it is refused.
 */
public final class SimulatedNetwork {
  /** Sees each request between two nodes before it is sent. */
  public interface Filter {
    boolean shouldDrop(String senderId, String receiverId, Endpoint<?, ?> endpoint, Object request);
  }

  private record Link(String senderId, String receiverId) {}

  private record HostKey(String nodeId, int generation) {}

  private record Connection(Link link, Endpoint.TrafficClass trafficClass) {}

  private record Service<Q, R>(EventLoop loop, Endpoint.Handler<Q, R> handler) {}

  private final Simulator simulator;
  private final Map<HostKey, Host> hosts = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<Link> blockedCalls = new HashSet<>();
  private final Map<Connection, long[]> lastArrivalNanos = new HashMap<>();
  private final Map<String, Long> requestCounts = new TreeMap<>();
  private Filter filter = (sender, receiver, endpoint, request) -> false;
  private Predicate<Endpoint<?, ?>> mayDelay = _ -> true;
  private double lossProbability;
  private double duplicateProbability;
  private double delayProbability;
  private long maxDelayMillis;

  SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  /**
   * Sets the chance that a message is lost, is repeated, and is delayed past later ones by up to
   * {@code maxDelayMillis}.
   */
  public void setFaults(
      double lossProbability,
      double duplicateProbability,
      double delayProbability,
      long maxDelayMillis) {
    this.lossProbability = lossProbability;
    this.duplicateProbability = duplicateProbability;
    this.delayProbability = delayProbability;
    this.maxDelayMillis = maxDelayMillis;
  }

  /** Restricts the delays of {@link #setFaults} to these endpoints' requests and replies. */
  public void setDelayedEndpoints(Predicate<Endpoint<?, ?>> newValue) {
    mayDelay = newValue;
  }

  public void setFilter(Filter newFilter) {
    filter = newFilter;
  }

  /** Drops what {@code senderId} sends to {@code receiverId}, replies included. */
  public void block(String senderId, String receiverId) {
    blockedLinks.add(new Link(senderId, receiverId));
  }

  /** Drops the requests of {@code callerId} but not its replies, as a stateful firewall does. */
  public void blockCalls(String callerId, String receiverId) {
    blockedCalls.add(new Link(callerId, receiverId));
  }

  /** Applies {@link #blockCalls} to every call from {@code nodeId}, or else to every call to it. */
  public void blockAllCalls(String nodeId, boolean isOutbound) {
    for (SimulatedMachine other : simulator.getMachines()) {
      blockCalls(isOutbound ? nodeId : other.getId(), isOutbound ? other.getId() : nodeId);
    }
  }

  /** Blocks both directions between {@code nodeId} and every other node. */
  public void isolate(String nodeId) {
    for (SimulatedMachine machine : simulator.getMachines()) {
      block(nodeId, machine.getId());
      block(machine.getId(), nodeId);
    }
  }

  /** Removes every block. The probabilities of {@link #setFaults} stay. */
  public void heal() {
    blockedLinks.clear();
    blockedCalls.clear();
  }

  public boolean isBlocked(String senderId, String receiverId) {
    return !senderId.equals(receiverId)
        && !blockedLinks.isEmpty()
        && blockedLinks.contains(new Link(senderId, receiverId));
  }

  /** Returns how many requests each endpoint was sent. */
  public Map<String, Long> getRequestCounts() {
    return Collections.unmodifiableMap(requestCounts);
  }

  /** Returns the names of the endpoints that any running node serves. */
  public List<String> listServedEndpoints() {
    return hosts.values().stream()
        .flatMap(host -> host.services.keySet().stream())
        .distinct()
        .sorted()
        .toList();
  }

  void moveBlocks(String address, String newAddress) {
    UnaryOperator<String> rename = name -> name.equals(address) ? newAddress : name;
    for (Set<Link> links : List.of(blockedLinks, blockedCalls)) {
      List<Link> renamed =
          links.stream()
              .map(link -> new Link(rename.apply(link.senderId), rename.apply(link.receiverId)))
              .toList();
      links.clear();
      links.addAll(renamed);
    }
  }

  Host connect(SimulatedMachine machine, BooleanSupplier isAlive) {
    Host host = new Host(machine, isAlive);
    hosts.put(host.key, host);
    return host;
  }

  private void transmit(
      String senderId, String receiverId, Endpoint<?, ?> endpoint, Runnable arrival) {
    SplittableRandom random = simulator.getRandom();
    if (senderId.equals(receiverId)) {
      simulator.scheduleNanos(0, arrival);
      return;
    }
    if (isBlocked(senderId, receiverId) || random.nextDouble() < lossProbability) {
      return;
    }
    if (random.nextDouble() < duplicateProbability) {
      simulator.scheduleNanos(random.nextLong(1 + maxDelayMillis * 1_000_000), arrival);
    }
    if (random.nextDouble() < delayProbability && mayDelay.test(endpoint)) {
      simulator.scheduleNanos(random.nextLong(1 + maxDelayMillis * 1_000_000), arrival);
      return;
    }
    long[] lastArrival =
        lastArrivalNanos.computeIfAbsent(
            new Connection(new Link(senderId, receiverId), endpoint.trafficClass()),
            key -> new long[1]);
    // The latency is drawn once the sender is no longer blocked, to keep the connection's order.
    Runnable departure =
        () -> {
          lastArrival[0] =
              Math.max(
                  lastArrival[0], simulator.getNowNanos() + 100_000 + random.nextLong(900_000));
          simulator.scheduleNanos(lastArrival[0] - simulator.getNowNanos(), arrival);
        };
    if (simulator.isBlocked()) {
      simulator.scheduleNanos(0, departure);
    } else {
      departure.run();
    }
  }

  /** One process's end of the network. */
  final class Host implements Network {
    private final SimulatedMachine machine;
    private final HostKey key;
    private final BooleanSupplier isAlive;
    private final Map<String, Service<?, ?>> services = new HashMap<>();

    Host(SimulatedMachine machine, BooleanSupplier isAlive) {
      this.machine = machine;
      key = new HostKey(machine.getId(), machine.getSpec().generation());
      this.isAlive = isAlive;
    }

    void disconnect() {
      hosts.remove(key);
    }

    @Override
    public <Q, R> void serve(
        Endpoint<Q, R> endpoint, EventLoop loop, Endpoint.Handler<Q, R> handler) {
      services.put(endpoint.name(), new Service<>(loop, handler));
    }

    @Override
    public void addNode(NodeSpec node) {
      machine.addGeneration(node.id(), node.generation());
    }

    @Override
    public int getGeneration(String nodeId) {
      return machine.getGeneration(nodeId);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String receiverId,
        Endpoint<Q, R> endpoint,
        Q request,
        long timeoutMillis,
        EventLoop replyLoop) {
      HostKey receiver = new HostKey(receiverId, getGeneration(receiverId));
      Call<Q, R> call = new Call<>(machine, receiver, endpoint, replyLoop, timeoutMillis);
      Link link = call.getLink();
      if (isAlive.getAsBoolean()
          && (key.equals(receiver)
              || (!blockedCalls.contains(link)
                  && !filter.shouldDrop(link.senderId, link.receiverId, endpoint, request)))) {
        requestCounts.merge(endpoint.name(), 1L, Long::sum);
        Q copy = call.copy(request, endpoint.requestType());
        transmit(link.senderId, link.receiverId, endpoint, () -> call.deliver(copy));
      }
      return call.result;
    }
  }

  private final class Call<Q, R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final SimulatedMachine sender;
    private final HostKey receiver;
    private final String senderId;
    private final String receiverId;
    private final Endpoint<Q, R> endpoint;
    private final EventLoop replyLoop;
    private final EventLoop.Timer timeout;

    Call(
        SimulatedMachine sender,
        HostKey receiver,
        Endpoint<Q, R> endpoint,
        EventLoop replyLoop,
        long timeoutMillis) {
      this.sender = sender;
      this.receiver = receiver;
      senderId = sender.getId();
      receiverId = receiver.nodeId;
      this.endpoint = endpoint;
      this.replyLoop = replyLoop;
      timeout =
          replyLoop.scheduleMillis(
              timeoutMillis,
              () ->
                  result.completeExceptionally(
                      ServiceException.unavailable(
                          endpoint.name() + " on " + receiverId + " timed out")));
    }

    Link getLink() {
      return new Link(sender.getAddress(), simulator.getAddress(receiverId, receiver.generation));
    }

    <T> T copy(T message, Class<T> type) {
      if (senderId.equals(receiverId)) {
        return message;
      }
      byte[] encoded = Codec.encode(Objects.requireNonNull(message, endpoint.name()));
      if (encoded.length > Codec.MAX_MESSAGE_BYTES) {
        simulator.fail(
            new AssertionError(endpoint.name() + " has a message of " + encoded.length + " bytes"));
      }
      simulator.recordTrace(Envelope.computeChecksum(encoded, 0, encoded.length));
      return Codec.decode(encoded, type);
    }

    @SuppressWarnings("unchecked")
    void deliver(Q request) {
      Host host = hosts.get(receiver);
      int expectedGeneration =
          host == null ? sender.getSpec().generation() : host.getGeneration(senderId);
      if (expectedGeneration != sender.getSpec().generation()) {
        sendReply(
            () -> {
              sender.addGeneration(senderId, expectedGeneration);
              result.completeExceptionally(
                  ServiceException.unavailable(
                      receiverId + " serves generation " + expectedGeneration + " of " + senderId));
            });
        return;
      }
      Service<Q, R> service =
          host == null ? null : (Service<Q, R>) host.services.get(endpoint.name());
      if (host == null || service == null) {
        sendFailure(
            ServiceException.unavailable(receiverId + " does not serve " + endpoint.name()));
        return;
      }
      service.loop.serve(
          () -> service.handler.handle(senderId, request),
          reply -> {
            if (host.isAlive.getAsBoolean()) {
              R copy = copy(reply, endpoint.replyType());
              sendReply(() -> result.complete(copy));
            }
          },
          this::sendFailure);
    }

    private void sendFailure(ServiceException failure) {
      sendReply(() -> result.completeExceptionally(failure));
    }

    private void sendReply(Runnable completion) {
      Link link = getLink();
      transmit(
          /* senderId= */ link.receiverId,
          /* receiverId= */ link.senderId,
          endpoint,
          () ->
              replyLoop.execute(
                  () -> {
                    timeout.cancel();
                    if (sender.getGeneration(receiverId) == receiver.generation) {
                      completion.run();
                    } else {
                      result.completeExceptionally(
                          ServiceException.unavailable(receiverId + " was replaced"));
                    }
                  }));
    }
  }
}
