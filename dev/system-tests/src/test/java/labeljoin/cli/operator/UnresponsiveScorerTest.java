package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.HttpCalls;
import org.junit.jupiter.api.Test;

class UnresponsiveScorerTest {
  @Test
  void aCallEndsOnceItsScorerMissesAHealthCheck() throws Exception {
    try (ServerSocket paused = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        ServerSocket other = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        HttpCalls calls =
            new HttpCalls(new Endpoints(List.of(toUrl(paused), toUrl(other)), null, null))) {
      assertThatThrownBy(
              () ->
                  calls.fetchWhileResponsive(
                      toUrl(paused), "/v1/flush", new byte[1], Duration.ofMinutes(2)))
          .hasMessageContaining("no reply to /healthz");
    }
  }

  private static URI toUrl(ServerSocket socket) {
    return URI.create("http://127.0.0.1:" + socket.getLocalPort());
  }
}
