package labeljoin.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.workload.bench.LateSecond.Cause;
import labeljoin.workload.bench.LateSecond.CauseCount;
import labeljoin.workload.load.LateRequests;
import org.junit.jupiter.api.Test;

class LateSecondTest {
  private static final long START_MICROS = 1_700_000_000_000_000L;

  /** Due at 2,100 ms, sent at once, and answered at 2,140 ms. */
  private static final LateRequests REQUESTS = new LateRequests(2_100_000, 40_000, 100, 7);

  private static Stall createStall(String source, String kind, long fromMillis, long toMillis) {
    return new Stall(
        source, kind, "", START_MICROS + 1000 * fromMillis, START_MICROS + 1000 * toMillis);
  }

  private static Cause findCause(LateRequests requests, Stall... stalls) {
    return LateSecond.attributeRequests(List.of(requests), List.of(stalls), START_MICROS)
        .getFirst()
        .causes()
        .getFirst()
        .cause();
  }

  @Test
  void mostSpecificStallIsTheCause() {
    Stall append = createStall("n1", "append", 2100, 2139);
    Stall pressure = createStall("n1", "cpu_pressure", 2090, 2190);
    Stall sync = createStall("n2", "sync", 2102, 2135);
    Stall collector = createStall("n2", "collector", 2110, 2130);
    assertThat(findCause(REQUESTS, append)).isEqualTo(new Cause("peer", "n1 append"));
    assertThat(findCause(REQUESTS, createStall("n1", "aggregates", 2100, 2139)))
        .isEqualTo(new Cause("peer", "n1 aggregates"));
    assertThat(findCause(REQUESTS, append, pressure).stage()).isEqualTo("host");
    assertThat(findCause(REQUESTS, append, pressure, sync)).isEqualTo(new Cause("sync", "n2 sync"));
    assertThat(findCause(REQUESTS, append, pressure, sync, collector))
        .isEqualTo(new Cause("pause", "n2 collector"));
  }

  @Test
  void shortOrDistantStallExplainsNothing() {
    Stall brief = createStall("n1", "collector", 2110, 2115);
    Stall earlier = createStall("n1", "sync", 2000, 2090);
    assertThat(findCause(REQUESTS, brief, earlier).stage()).isEqualTo("unknown");
  }

  @Test
  void stoppedNodeExplainsOnlyRequestsAtItsBeginning() {
    assertThat(findCause(REQUESTS, createStall("n2", "safepoint", 2099, 12_000)))
        .isEqualTo(new Cause("peer", "n2 outage"));
    assertThat(findCause(REQUESTS, createStall("n2", "safepoint", 1000, 11_000)).stage())
        .isEqualTo("unknown");
  }

  @Test
  void lateSendIsNeverBlamedOnNode() {
    LateRequests sentLate = new LateRequests(2_100_000, 40_000, 35_000, 1);
    Stall nodePause = createStall("n1", "collector", 2100, 2140);
    assertThat(findCause(sentLate, nodePause)).isEqualTo(new Cause("client", "bench late_send"));
    assertThat(findCause(sentLate, nodePause, createStall(Stall.CLIENT, "collector", 2100, 2130)))
        .isEqualTo(new Cause("client", "bench collector"));
  }

  @Test
  void countsRequestsBySecondAndCause() {
    List<LateRequests> late =
        List.of(
            new LateRequests(2_500_000, 30_000, 0, 3), REQUESTS, new LateRequests(0, 30_000, 0, 1));
    Cause unknown = new Cause("unknown", "no stall");
    assertThat(
            LateSecond.attributeRequests(
                late, List.of(createStall("n3", "sync", 2100, 2138)), START_MICROS))
        .containsExactly(
            new LateSecond(1, List.of(new CauseCount(unknown, 1))),
            new LateSecond(
                3,
                List.of(
                    new CauseCount(new Cause("sync", "n3 sync"), 7), new CauseCount(unknown, 3))));
  }
}
