package labeljoin.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepVerifierTest {
  private static final long DAY_MILLIS = 86_400_000;

  private long suspendedMillis;
  private final StepVerifier verifier =
      new StepVerifier(
          new Clock() {
            @Override
            public long getMonotonicNanos() {
              return 0;
            }

            @Override
            public long getWallMillis() {
              return 0;
            }

            @Override
            public long getSuspendedMillis() {
              return suspendedMillis;
            }
          });

  @ParameterizedTest
  @CsvSource({
    "true, true, 60000",
    "true, false, 60000",
    "false, false, 60000",
    "false, true, 600000"
  })
  void onlyTheControllerAllowsForARebootOfEveryMachine(
      boolean isContinuous, boolean isController, long maxStepMillis) {
    verifier.addEvidence(0, isContinuous);

    assertThat(verifier.followOffset(maxStepMillis + 1, isController)).isZero();
    assertThat(verifier.followOffset(maxStepMillis, isController)).isEqualTo(maxStepMillis);
  }

  @Test
  void aSuspendVerifiesItsOwnDurationOnce() {
    verifier.addEvidence(0, true);
    suspendedMillis = DAY_MILLIS;

    assertThat(verifier.followOffset(DAY_MILLIS, false)).isEqualTo(DAY_MILLIS);
    assertThat(verifier.followOffset(2 * DAY_MILLIS, false)).isEqualTo(DAY_MILLIS);
  }

  @Test
  void theCorrectionOfAStepBackIsFollowed() {
    verifier.addEvidence(0, true);

    assertThat(verifier.followOffset(-DAY_MILLIS, false)).isEqualTo(-DAY_MILLIS);
    assertThat(verifier.followOffset(0, false)).isZero();
  }

  @Test
  void aNodeWithoutEvidenceVerifiesNothing() {
    assertThat(verifier.followOffset(DAY_MILLIS, false)).isEqualTo(DAY_MILLIS);
    assertThat(verifier.getState()).isNull();

    verifier.addEvidence(0, false);

    assertThat(verifier.followOffset(DAY_MILLIS, false)).isZero();
  }
}
