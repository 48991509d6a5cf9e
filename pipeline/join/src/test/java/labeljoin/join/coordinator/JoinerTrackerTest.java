package labeljoin.join.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.cluster.Membership;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class JoinerTrackerTest {
  private static final long EPOCH = 5;

  private final JoinerTracker tracker =
      new JoinerTracker(
          new Simulator(1, TestClusters.createSpec(3)).getMachine("n1").start(),
          () -> new Membership(List.of()));

  @Test
  void continuesASessionAndIgnoresOvertakenReports() {
    long sessionId = sendReport(0, 0, 1, 1);
    assertThat(sendReport(EPOCH, sessionId, 1, 3)).isEqualTo(sessionId);
    assertThat(tracker.addReport("n1", createReport(EPOCH, sessionId, 1, 2), EPOCH)).isFalse();
  }

  @Test
  void aReportFromBeforeARestartStartsANewSession() {
    long oldSessionId = sendReport(0, 0, 1, 1);
    long newSessionId = sendReport(0, 0, 2, 1);
    assertThat(sendReport(EPOCH, oldSessionId, 1, 2)).isNotIn(oldSessionId, newSessionId);
  }

  @Test
  void aSessionOfAnotherTermDoesNotContinue() {
    long sessionId = sendReport(0, 0, 1, 1);
    assertThat(sendReport(EPOCH - 1, sessionId, 1, 2)).isNotEqualTo(sessionId);
  }

  /** Returns the session id of the reply. */
  private long sendReport(long epoch, long sessionId, long incarnation, long sequence) {
    assertThat(
            tracker.addReport("n1", createReport(epoch, sessionId, incarnation, sequence), EPOCH))
        .isTrue();
    return tracker.getSessionId("n1");
  }

  private static JoinerProtocol.Report createReport(
      long epoch, long sessionId, long incarnation, long sequence) {
    return new JoinerProtocol.Report(
        epoch,
        sessionId,
        incarnation,
        sequence,
        List.of(),
        List.of(),
        List.of(),
        null,
        null,
        JoinerProtocol.BucketAccess.UNKNOWN,
        Long.MAX_VALUE);
  }
}
