package labeljoin.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.traffic.Payment;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final ScoreReply REPLY = new ScoreReply(0.5f, 1);

  /** Event time 0 was 10 seconds ago, at a speed of 100. */
  private final Measurement measurement =
      new Measurement(new ClusterClock(0, System.nanoTime() - 10_000_000_000L, 100), 0, 2);

  private static Payment createPayment(long eventTime) {
    return new Payment(0, 0, eventTime, 0, 0, 0.25, false, false, false);
  }

  @Test
  void latencyRunsFromTheIntendedSendTime() {
    measurement.addReply(createPayment(100_000), REPLY, System.nanoTime(), /* hadFailed= */ false);
    measurement.addReply(createPayment(200_000), REPLY, System.nanoTime(), /* hadFailed= */ false);
    assertThat(measurement.getRequestCount()).isOne();
    assertThat(measurement.getP99Millis(1)).isGreaterThanOrEqualTo(9000).isFinite();
    assertThat(measurement.getOverBoundCount()).isOne();
    assertThat(measurement.listLateRequests())
        .singleElement()
        .satisfies(
            late -> {
              assertThat(late.dueMicros()).isEqualTo(1_000_000);
              assertThat(late.sendDelayMicros()).isBetween(9_000_000L, late.latencyMicros());
            });
    assertThat(measurement.getFraudRates(Measurement.Group.ALL, 0, 2).getRatio()).isEqualTo(2);
  }

  @Test
  void failedRequestStaysInfinitelySlowAfterItsRetrySucceeds() {
    measurement.addFailure(createPayment(0), System.nanoTime());
    measurement.addReply(createPayment(0), REPLY, System.nanoTime(), /* hadFailed= */ true);
    assertThat(measurement.getRequestCount()).isOne();
    assertThat(measurement.getP99Millis(0)).isInfinite();
  }
}
