package labeljoin.workload.api;

import static labeljoin.workload.api.CutInfo.NO_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.adminclient.Endpoints;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.TrafficGenerator;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void aWatermarkThatMovesNoFrontierIsAnotherClientsData() {
    assertThat(createStatus(NO_TIME).hasData()).isFalse();
    assertThat(createStatus(1).hasData()).isTrue();
  }

  @Test
  void consecutiveScorersAreInDifferentZones() {
    List<ClusterStatus.Node> nodes =
        Stream.of("a1", "a2", "b1", "b2", "c1", "c2")
            .map(id -> new ClusterStatus.Node(id, "up", id.substring(0, 1), "http://" + id, id))
            .toList();
    List<URI> urls = nodes.stream().map(node -> URI.create(node.httpUrl())).toList();

    assertThat(createStatus(1, nodes).alternateZones(new Endpoints(urls, null, null)).scorerUrls())
        .map(URI::getHost)
        .containsExactly("a1", "b1", "c1", "a2", "b2", "c2");
  }

  private static ClusterStatus createStatus(long watermark) {
    return createStatus(watermark, List.of());
  }

  private static ClusterStatus createStatus(long watermark, List<ClusterStatus.Node> nodes) {
    Pipeline pipeline =
        TrafficGenerator.builder(1, ArrivalSchedule.of(0, 10)).build().getPipeline();
    CutInfo cut = new CutInfo(1, 1, List.of(NO_TIME), List.of(List.of(NO_TIME, watermark)));
    return new ClusterStatus(pipeline, cut, false, 1, 1, 0, 0, 0, 0, 0, 0, 0, List.of(), nodes);
  }
}
