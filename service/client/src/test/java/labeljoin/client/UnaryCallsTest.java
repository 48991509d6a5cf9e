package labeljoin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import labeljoin.api.v1.DiscoverRequest;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.LabeljoinGrpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class UnaryCallsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @Test
  void aRefusalOfAWriteIsCertainOnlyWithoutAFailedAttempt() {
    UnaryCalls calls = new UnaryCalls(new ChannelFactory(false, null, null));
    // No method uses its stub, so nothing connects.
    calls.setAddresses(List.of("127.0.0.1:1"));
    try {
      assertThatThrownBy(
              calls.writeWithRetries(createMethod(Status.INVALID_ARGUMENT), TIMEOUT, TIMEOUT)::join)
          .cause()
          .hasMessageStartingWith("INVALID_ARGUMENT");
      Status[] outcomes = {Status.DEADLINE_EXCEEDED, Status.INVALID_ARGUMENT};
      assertThatThrownBy(calls.writeWithRetries(createMethod(outcomes), TIMEOUT, TIMEOUT)::join)
          .cause()
          .hasMessageStartingWith("UNAVAILABLE");
      assertThatThrownBy(calls.callWithRetries(createMethod(outcomes), TIMEOUT, TIMEOUT)::join)
          .cause()
          .hasMessageStartingWith("INVALID_ARGUMENT");
    } finally {
      calls.close();
    }
  }

  /** Nothing accepts the first socket's connections, as in a paused process. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStreamAvoidsAScorerThatDoesNotAnswer() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(loopback, 0))
            .addService(new OneBatchService())
            .build()
            .start();
    UnaryCalls calls = new UnaryCalls(new ChannelFactory(false, null, null));
    try (ServerSocket paused = new ServerSocket(0, 8, loopback)) {
      calls.setAddresses(
          List.of("127.0.0.1:" + paused.getLocalPort(), "127.0.0.1:" + server.getPort()));
      for (int index = 0; index < 2; index++) {
        assertThat(openExamples(calls, TIMEOUT)).toIterable().hasSize(1);
      }

      calls.setAddresses(List.of("127.0.0.1:" + paused.getLocalPort()));
      assertThatThrownBy(openExamples(calls, Duration.ofMillis(100))::hasNext)
          .isInstanceOf(StatusRuntimeException.class)
          .hasMessageStartingWith("UNAVAILABLE");
    } finally {
      calls.close();
      server.shutdownNow();
    }
  }

  private static Iterator<ExampleBatch> openExamples(UnaryCalls calls, Duration timeout) {
    return calls.openStream(
        stub -> stub.readExamples(ExamplesRequest.getDefaultInstance()),
        Duration.ofMillis(200),
        timeout);
  }

  private static final class OneBatchService extends LabeljoinGrpc.LabeljoinImplBase {
    @Override
    public void discover(DiscoverRequest request, StreamObserver<Discovery> observer) {
      observer.onNext(Discovery.getDefaultInstance());
      observer.onCompleted();
    }

    @Override
    public void readExamples(ExamplesRequest request, StreamObserver<ExampleBatch> observer) {
      observer.onNext(ExampleBatch.getDefaultInstance());
      observer.onCompleted();
    }
  }

  @Test
  void anAttemptOutlastsTheDelayOfAThrottledBatch() {
    assertThat(LabeljoinClient.computeBatchTimeout(0)).isEqualTo(Duration.ofSeconds(2));
    assertThat(LabeljoinClient.computeBatchTimeout(10_000)).isEqualTo(Duration.ofSeconds(6));
    assertThat(LabeljoinClient.computeBatchTimeout(50_000)).isEqualTo(Duration.ofSeconds(7));
  }

  private static UnaryCalls.Method<Boolean> createMethod(Status... outcomes) {
    Iterator<Status> remaining = List.of(outcomes).iterator();
    return (stub, observer) -> observer.onError(remaining.next().asException());
  }
}
