package labeljoin.control.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import labeljoin.core.cluster.ProtocolVersions;
import org.junit.jupiter.api.Test;

class ProtocolRegistryTest {
  private static final List<String> MEMBER_IDS = List.of("n1", "n2", "n3");
  private static final ProtocolVersions OLD = new ProtocolVersions(5, 5);
  private static final ProtocolVersions NEW = new ProtocolVersions(5, 6);

  @Test
  void raisesTheVersionOnceEveryMemberSupportsIt() {
    assertThat(
            ProtocolRegistry.chooseVersion(5, MEMBER_IDS, Map.of("n1", NEW, "n2", NEW, "n3", NEW)))
        .isEqualTo(6);
  }

  @Test
  void namesEachMemberThatMayNotSupportIt() {
    assertThatThrownBy(
            () -> ProtocolRegistry.chooseVersion(5, MEMBER_IDS, Map.of("n1", NEW, "n2", OLD)))
        .hasMessageContaining("n2 runs an earlier release, n3 does not answer");
  }

  @Test
  void aRepeatedCommandNeedsNoAnswerAndNeverLowersTheVersion() {
    assertThat(ProtocolRegistry.chooseVersion(6, MEMBER_IDS, Map.of("n1", NEW))).isEqualTo(6);
    assertThat(ProtocolRegistry.chooseVersion(6, MEMBER_IDS, Map.of("n1", OLD))).isEqualTo(6);
  }
}
