package labeljoin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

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
