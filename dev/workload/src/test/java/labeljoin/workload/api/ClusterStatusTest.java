package labeljoin.workload.api;

import static labeljoin.workload.api.CutInfo.NO_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.TrafficGenerator;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void aWatermarkThatMovesNoFrontierIsAnotherClientsData() {
    assertThat(createStatus(NO_TIME).hasData()).isFalse();
    assertThat(createStatus(1).hasData()).isTrue();
  }

  private static ClusterStatus createStatus(long watermark) {
    Pipeline pipeline =
        TrafficGenerator.builder(1, ArrivalSchedule.of(0, 10)).build().getPipeline();
    CutInfo cut = new CutInfo(1, 1, List.of(NO_TIME), List.of(List.of(NO_TIME, watermark)));
    return new ClusterStatus(pipeline, cut, false, 1, 1, 0, 0, 0, 0, 0, 0, 0, List.of(), List.of());
  }
}
