package labeljoin.join.joiner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.join.Grouping;
import labeljoin.core.join.JoinReader.CountQuery;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PredictionCountTest {
  private final JoinFixture cluster = new JoinFixture(1, 9);

  @Test
  void theJoinersCountOnlyOnceTheUpgradeIsFinalized() {
    cluster.control.publish(StateKeys.PROTOCOL_VERSION, ProtocolVersions.RELEASE_0_4_1 - 1);
    cluster.simulator.runForMillis(8000);
    long cut = cluster.getJoinedCut();
    assertThat(countPredictions(cut, null)).isEmpty();

    cluster.control.publish(StateKeys.PROTOCOL_VERSION, ProtocolVersions.RELEASE_0_4_1);
    cluster.simulator.runForMillis(100);
    long expectedCount =
        cluster
            .simulator
            .await(cluster.client.readActivity(0, cut), JoinFixture.TIMEOUT_MILLIS)
            .predictionCount();
    assertThat(expectedCount).isPositive();
    assertThat(countPredictions(cut, null).orElseThrow()).containsExactly(expectedCount);
    long[] counts = countPredictions(cut, new Grouping(0, List.of(), List.of(0.0))).orElseThrow();
    assertThat(counts[0] + counts[1]).isEqualTo(expectedCount);
  }

  private Optional<long[]> countPredictions(long cut, @Nullable Grouping grouping) {
    return cluster.simulator.await(
        cluster.client.countPredictions(
            new CountQuery(cut, 0, Long.MAX_VALUE, grouping, 1_000_000)),
        JoinFixture.TIMEOUT_MILLIS);
  }
}
