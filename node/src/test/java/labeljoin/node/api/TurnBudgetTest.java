package labeljoin.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TurnBudgetTest {
  private static final long REQUEST_NANOS = 50_000;

  private long refusalNanos;
  private final ManualClock clock = new ManualClock();
  private final TurnBudget budget = new TurnBudget(clock);

  @Test
  void acceptsBurstsWithinTheFirstLimit() {
    assertThat(runTurn(5000, 1)).isEqualTo(5000);
    assertThat(runTurn(5000, 1)).isEqualTo(5000);
  }

  @Test
  void shortensTurnsUntilTheRefusalsEnd() {
    assertThat(runTurn(10_000, 1)).isEqualTo(TurnBudget.BURST_NANOS / REQUEST_NANOS + 1);
    runTurn(5000, 1);
    runTurn(5000, 1);
    assertThat(runTurn(5000, 1)).isEqualTo(TurnBudget.OVERLOADED_NANOS / REQUEST_NANOS + 1);
    clock.nowNanos += TurnBudget.RECOVERY_NANOS;
    assertThat(runTurn(5000, 1)).isEqualTo(5000);
  }

  @Test
  void recoversAlthoughShortTurnsRefuseAFewCalls() {
    runTurn(10_000, 1);
    long endNanos = clock.nowNanos + 3 * TurnBudget.RECOVERY_NANOS;
    while (clock.nowNanos < endNanos) {
      runTurn(220, 1);
    }
    assertThat(runTurn(220, 1)).isEqualTo(220);
  }

  @Test
  void keepsScoringWhenRefusalsAreSlow() {
    refusalNanos = REQUEST_NANOS;
    runTurn(10_000, 1);
    assertThat(runTurn(10_000, 1)).isEqualTo(10_000 / TurnBudget.SCORING_SHARE_DIVISOR + 1);
  }

  @Test
  void keepsLongTurnsForBatches() {
    assertThat(runTurn(200, 500)).isEqualTo(11);
    assertThat(runTurn(200, 500)).isEqualTo(11);
  }

  /** Returns the number of admitted calls. */
  private long runTurn(int callCount, int requestsPerCall) {
    long admittedCount = 0;
    for (int call = 0; call < callCount; call++) {
      if (budget.admitCall()) {
        admittedCount++;
        for (int request = 0; request < requestsPerCall; request++) {
          budget.countRequest();
          clock.nowNanos += REQUEST_NANOS;
        }
      } else {
        clock.nowNanos += refusalNanos;
      }
    }
    budget.endTurn();
    return admittedCount;
  }
}
