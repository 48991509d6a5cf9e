package labeljoin.server.connection;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Binds one client connection to an event loop, and moves it to another. It holds what must follow
 * the connection: its output, its periodic check, and the tasks that other threads give it. Use it
 * on the connection's current loop, except where a method says otherwise.
 *
 * <p>A connection moves only while it is quiescent, so its state never has two threads.
 */
public final class LoopBinding implements Executor {
  /** The protocol's side of a connection. */
  public interface Handler {
    /** Returns whether no work for the connection is pending in the objects of its loop. */
    boolean isQuiescent();

    /** Runs on the new loop, before any input. The handler takes that loop's objects. */
    void onMoved();

    /** Turns the channel's reading on again, unless the protocol has its own reason not to. */
    void resumeReading();

    void checkTimeouts();

    /**
     * Starts no further request, and calls {@link ChannelOutput#closeOutput} once those in progress
     * are answered. It is called repeatedly, until the connection is closed.
     */
    void drain();
  }

  /** Netty would shrink its reads to one request, and then split each second one. */
  private static final int MIN_READ_BYTES = 16 << 10;

  private static final int MAX_READ_BYTES = 64 << 10;

  /**
   * A busy loop polls once in each tick of the log, so this bounds a connection's throughput. A new
   * allocator has a count of 1, which allows 21 MB a second.
   */
  private static final int MAX_READ_COUNT_PER_POLL = 16;

  private static final int UNPAUSED_ATTEMPT_COUNT = 50;
  private static final int PAUSED_ATTEMPT_COUNT = 50;
  private static final long MOVE_RETRY_MILLIS = 1;

  public final ChannelOutput output;

  private final Channel channel;
  private final Handler handler;
  private final ConnectionBalancer balancer;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** Null while the channel is between two loops. */
  private volatile @Nullable EventLoop loop;

  private @Nullable ScheduledFuture<?> timeoutCheck;
  private long checkPeriodNanos;
  private boolean isPaused;

  /** It wraps around. The balancer reads it without synchronization, as an estimate. */
  private int inputByteCount;

  /** {@code maxUnsentBytes} is that of the {@link ChannelOutput}. */
  public LoopBinding(
      Channel channel, Handler handler, ConnectionBalancer balancer, long maxUnsentBytes) {
    this.channel = channel;
    this.handler = handler;
    this.balancer = balancer;
    output = new ChannelOutput(channel, maxUnsentBytes);
    loop = channel.eventLoop();
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(MAX_READ_COUNT_PER_POLL));
  }

  /** Call it once the channel is active. */
  public void start(long newCheckPeriodNanos) {
    checkPeriodNanos = newCheckPeriodNanos;
    scheduleChecks(checkPeriodNanos);
    balancer.addConnection(this);
  }

  /** Call it once the channel is inactive. */
  public void stop() {
    balancer.removeConnection(this);
    if (timeoutCheck != null) {
      timeoutCheck.cancel(false);
    }
  }

  /** Counts input as a measure of the connection's load. */
  public void countInput(int byteCount) {
    inputByteCount += byteCount;
  }

  /** Returns whether the channel's reading must stay off, since a move is in progress. */
  public boolean isPaused() {
    return isPaused;
  }

  /** Runs {@code task} on the connection's loop, in order also across a move. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    EventLoop current = loop;
    if (current != null) {
      current.execute(this::runNextTask);
    }
  }

  /** Runs {@link Handler#drain}. Thread-safe. */
  void drain() {
    execute(handler::drain);
  }

  /** Thread-safe. */
  int getInputByteCount() {
    return inputByteCount;
  }

  /** Thread-safe. */
  @Nullable EventLoop getLoop() {
    return loop;
  }

  /**
   * Tries to move the connection, for a bounded time. Call it on any thread, once the previous move
   * has completed.
   *
   * @param isUrgent whether to stop reading at once, and not only if the connection has not become
   *     quiescent by itself. That delays its calls by about one commit
   * @return completes with whether it has moved
   */
  CompletableFuture<Boolean> moveTo(EventLoop target, boolean isUrgent) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    execute(
        () ->
            tryMove(
                target, PAUSED_ATTEMPT_COUNT + (isUrgent ? 0 : UNPAUSED_ATTEMPT_COUNT), result));
    return result;
  }

  private void runNextTask() {
    EventLoop current = loop;
    Runnable task = current != null && current.inEventLoop() ? tasks.poll() : null;
    if (task != null) {
      task.run();
    }
  }

  private void tryMove(EventLoop target, int attemptCount, CompletableFuture<Boolean> result) {
    if (isQuiescent()) {
      leaveLoop(target, result);
    } else if (attemptCount > 1 && channel.isActive()) {
      if (attemptCount == PAUSED_ATTEMPT_COUNT) {
        pauseReading();
      }
      Future<?> _ =
          channel
              .eventLoop()
              .schedule(
                  () -> tryMove(target, attemptCount - 1, result),
                  MOVE_RETRY_MILLIS,
                  TimeUnit.MILLISECONDS);
    } else {
      result.complete(false);
      resumeReading();
    }
  }

  private boolean isQuiescent() {
    return channel.isActive() && output.isEmpty() && handler.isQuiescent();
  }

  /** The tasks that the old loop already has for the connection run before the second check. */
  private void leaveLoop(EventLoop target, CompletableFuture<Boolean> result) {
    EventLoop source = channel.eventLoop();
    pauseReading();
    loop = null;
    long checkDelayNanos = Objects.requireNonNull(timeoutCheck).getDelay(TimeUnit.NANOSECONDS);
    timeoutCheck.cancel(false);
    Runnable register =
        () -> {
          EventLoop next = isQuiescent() ? target : source;
          // The listener must precede the registration, after which the next loop may read at once:
          // Netty reads a half-closed socket even while reading is off.
          ChannelPromise registration = new DefaultChannelPromise(channel, next);
          registration.addListener(
              _ -> {
                try {
                  enterLoop(Math.max(0, checkDelayNanos));
                } finally {
                  result.complete(channel.eventLoop().equals(target));
                }
              });
          next.register(registration);
        };
    channel.deregister().addListener(_ -> source.execute(register));
  }

  private void enterLoop(long checkDelayNanos) {
    EventLoop current = channel.eventLoop();
    loop = current;
    for (int count = tasks.size(); count > 0; count--) {
      current.execute(this::runNextTask);
    }
    if (!channel.isRegistered()) {
      // Netty does not report that a channel without a loop was closed.
      channel.pipeline().fireChannelInactive();
      return;
    }
    output.bindToLoop();
    handler.onMoved();
    scheduleChecks(checkDelayNanos);
    resumeReading();
  }

  private void scheduleChecks(long delayNanos) {
    timeoutCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                handler::checkTimeouts, delayNanos, checkPeriodNanos, TimeUnit.NANOSECONDS);
  }

  private void pauseReading() {
    isPaused = true;
    channel.config().setAutoRead(false);
  }

  private void resumeReading() {
    if (isPaused && channel.isActive()) {
      isPaused = false;
      handler.resumeReading();
    }
  }
}
