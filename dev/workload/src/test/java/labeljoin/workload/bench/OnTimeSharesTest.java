package labeljoin.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.workload.audit.ReplyLog;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.ClientShare;
import org.junit.jupiter.api.Test;

class OnTimeSharesTest {
  @Test
  void worstMinuteCountsLateAndMissingRepliesOfThisClient() {
    // Two clients send 20 payments a second, and the measurement is seconds 10 to 130.
    ArrivalSchedule schedule = ArrivalSchedule.of(0, 20 * 86_400);
    ReplyLog replies = new ReplyLog(0, new ClientShare(1, 2));
    for (long sequence = 1; sequence < 20 * 130; sequence += 2) {
      long second = sequence / 20;
      boolean isLate = second == 9 || second == 10 || second == 71;
      replies.addReply(sequence, isLate ? 25_000_001 : 25_000_000, 0.5f);
    }

    OnTimeShares shares =
        new OnTimeShares(schedule, replies, index -> index / 20 != 34, 10_000, 120);

    assertThat(shares.getWorstMinuteShare()).isEqualTo(57.0 / 60);
    assertThat(shares.getMissingShare()).isEqualTo(2.0 / 120);
    assertThat(shares.getMissingCountsBySecond()[58]).isEqualTo(10);
  }
}
