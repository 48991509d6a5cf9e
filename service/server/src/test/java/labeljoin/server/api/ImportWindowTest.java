package labeljoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportWindowTest {
  private static final int BATCH_BYTES = 250_000;
  private static final int CUT_INTERVAL_MILLIS = 250;

  private final ImportWindow window = new ImportWindow();

  @Test
  void closesUntilALaterCutIsJoined() {
    window.addBatch(ImportWindow.MIN_WINDOW_BYTES - 1, 7);
    assertThat(window.isOpen(0, 7)).isTrue();
    window.addBatch(1, 7);
    assertThat(window.isOpen(60_000, 7)).isFalse();
    assertThat(window.isOpen(60_000, 8)).isTrue();
  }

  /** The sender offers 500 MB a second, in steps of 1 ms. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 50_000, 300_000})
  void keepsAJoinOfAnySpeedBusyAndItsLagBounded(int joinedBytesPerMillisecond) {
    ArrayDeque<Long> cutEnds = new ArrayDeque<>();
    long sentBytes = 0;
    long appliedBytes = 0;
    long joinedCut = 0;
    for (long nowMillis = 1; nowMillis <= 60_000; nowMillis++) {
      for (int count = 0; count < 2 && window.isOpen(nowMillis, joinedCut); count++) {
        window.addBatch(BATCH_BYTES, joinedCut + cutEnds.size());
        sentBytes += BATCH_BYTES;
      }
      if (nowMillis % CUT_INTERVAL_MILLIS == 0) {
        cutEnds.add(sentBytes);
      }
      if (!cutEnds.isEmpty()) {
        appliedBytes = Math.min(cutEnds.getLast(), appliedBytes + joinedBytesPerMillisecond);
      }
      for (; !cutEnds.isEmpty() && cutEnds.getFirst() <= appliedBytes; joinedCut++) {
        cutEnds.removeFirst();
      }
      assertThat((sentBytes - appliedBytes) / joinedBytesPerMillisecond)
          .isLessThan(2 * ImportWindow.TARGET_LAG_MILLIS);
    }
    assertThat(appliedBytes).isGreaterThan(54_000L * joinedBytesPerMillisecond);
  }
}
