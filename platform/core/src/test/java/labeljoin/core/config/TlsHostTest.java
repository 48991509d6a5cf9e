package labeljoin.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.SplittableRandom;
import java.util.stream.Collectors;
import javax.net.ssl.SNIHostName;
import org.junit.jupiter.api.Test;

class TlsHostTest {
  @Test
  void acceptsAddressesAndRefusesAnUnderscore() {
    NodeSpec.checkTlsHost("::1");
    NodeSpec.checkTlsHost("10.0.0.1");
    assertThat(catchThrowable(() -> NodeSpec.checkTlsHost("labeljoin_2")))
        .hasMessageContaining("host");
  }

  /** The JDK refuses a peer whose name is no {@link SNIHostName}. */
  @Test
  void acceptsTheNamesThatTheJdkVerifies() {
    SplittableRandom random = new SplittableRandom(1);
    String[] parts = {"a", "Z", "7", "-", "_", ".", "b".repeat(30)};
    for (int count = 0; count < 5000; count++) {
      String host =
          random
                  .ints(random.nextInt(7), 0, parts.length)
                  .mapToObj(index -> parts[index])
                  .collect(Collectors.joining())
              + "x";
      assertThat(catchThrowable(() -> NodeSpec.checkTlsHost(host)) == null)
          .as(host)
          .isEqualTo(catchThrowable(() -> new SNIHostName(host)) == null);
    }
  }
}
