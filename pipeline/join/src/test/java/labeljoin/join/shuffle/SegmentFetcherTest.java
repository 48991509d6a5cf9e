package labeljoin.join.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.EventLoop;
import labeljoin.join.store.HashRange;
import labeljoin.testkit.FakeClusterState;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class SegmentFetcherTest {
  private static final int READ_COUNT = 20;
  private static final int SEGMENT_BYTES = 200 << 10;

  private final Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
  private final List<ShuffleProtocol.Request> requests = new ArrayList<>();

  @Test
  void recentCutsAreFetchedInSeveralLargeRequestsAtOnce() {
    sendFirstRequests(/* catchUp= */ false);
    assertThat(requests).hasSize(3).allMatch(request -> request.maxBytes() > 3 * SEGMENT_BYTES);
  }

  @Test
  void aCatchUpHasOneSmallRequestInFlight() {
    sendFirstRequests(/* catchUp= */ true);
    assertThat(requests).hasSize(1).allMatch(request -> request.maxBytes() < SEGMENT_BYTES);
  }

  private void sendFirstRequests(boolean catchUp) {
    SimulatedProcess scorer = simulator.getMachine("n2").start();
    scorer
        .getNetwork()
        .serve(
            ShuffleProtocol.READ,
            scorer.createLoop("shuffle"),
            (_, request) -> {
              requests.add(request);
              return new CompletableFuture<>();
            });
    SimulatedProcess joiner = simulator.getMachine("n1").start();
    EventLoop loop = joiner.createLoop("joiner");
    var state = FakeClusterState.withMembers(simulator.getCluster().initialNodes());
    var fetcher = new SegmentFetcher(joiner, state, loop, _ -> List.of("n2"), 4 << 20, () -> {});
    for (int cut = 1; cut <= READ_COUNT; cut++) {
      var segment =
          new Segment("stream", 1, (cut - 1L) * SEGMENT_BYTES, (long) cut * SEGMENT_BYTES);
      fetcher.addRead(new SegmentRead(cut, segment, List.of(HashRange.ALL), catchUp, true));
    }
    loop.execute(fetcher::sendRequests);
    simulator.runForMillis(100);
  }
}
