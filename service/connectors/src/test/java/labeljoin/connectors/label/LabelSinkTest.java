package labeljoin.connectors.label;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import labeljoin.api.v1.Discovery;
import labeljoin.connectors.ConnectorException;
import org.junit.jupiter.api.Test;

class LabelSinkTest {
  private final Discovery.Builder cluster =
      Discovery.newBuilder().setNowMs(1_000_000).setRetentionMs(400_000).setSpeed(2);

  @Test
  void theTimeRangeFollowsAConfirmedClock() {
    assertThat(LabelSink.toTimeRange(cluster.build(), true))
        .isEqualTo(new LabelFile.TimeRange(600_000, 1_120_000, true));
  }

  @Test
  void labelsReachThePaymentsWhoseExpiryIsPostponed() {
    assertThat(LabelSink.toLabelTimeRange(cluster.build(), true).minTime()).isEqualTo(600_000);
    cluster.setExpiryTimeMs(500_000);
    assertThat(LabelSink.toLabelTimeRange(cluster.build(), true).minTime()).isEqualTo(500_000);
    assertThat(LabelSink.toTimeRange(cluster.build(), true).minTime()).isEqualTo(600_000);
  }

  @Test
  void anUnconfirmedClockDeclaresNoRowExpired() {
    assertThatThrownBy(() -> LabelSink.toTimeRange(cluster.setClockUnconfirmed(true).build(), true))
        .isInstanceOf(ConnectorException.class)
        .hasMessageContaining("not confirmed");
  }
}
