package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.config.Times;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.record.Alias;
import labeljoin.node.api.LabelService;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each alias is acknowledged for one request id, and then sent for another, to any scorer. */
class AliasOrderTest {
  private static final int ALIAS_COUNT = 20;

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Simulator(1, TestClusters.createSpec(3)));

  @Test
  void theFirstIdStaysIfAFlushSeparatesThem() {
    assertFirstIdsStay(cluster::flush);
  }

  @Test
  @ExpectedToFail(
      value = "feeds-1: a cut orders the scorers' entries by stream, and not by time",
      withExceptions = AssertionError.class)
  void theFirstIdStaysWithinACut() {
    assertFirstIdsStay(() -> {});
  }

  private void assertFirstIdsStay(Runnable betweenCalls) {
    for (int index = 0; index < ALIAS_COUNT; index++) {
      sendAlias(new Alias("charge-" + index, "first"));
      betweenCalls.run();
      sendAlias(new Alias("charge-" + index, "second"));
    }
    cluster.flush();
    List<AliasConflict> conflicts =
        cluster.callUntilAvailable(
            scorer ->
                scorer
                    .reads()
                    .readAliasConflicts()
                    .thenCompose(snapshot -> SimulatedCluster.readAll(snapshot.pages())));
    assertThat(conflicts)
        .hasSize(ALIAS_COUNT)
        .extracting(AliasConflict::requestId)
        .containsOnly("first");
  }

  private void sendAlias(Alias alias) {
    cluster.callUntilAvailable(
        scorer ->
            scorer.labels().appendAliases(new LabelService.AliasBatch(List.of(alias), Times.NONE)));
  }
}
