package labeljoin.cli.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import labeljoin.cli.TestCluster;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.cluster.LocalNode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Clients' sockets on a cluster with TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
class ClientConnectionTest {
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  private TestCluster running;
  private LocalCluster cluster;

  @BeforeAll
  void startCluster() throws Exception {
    running = TestCluster.startWithTls("{features: [], label_sources: [{name: issuer}]}");
    cluster = running.get();
  }

  @AfterAll
  void stopCluster() throws Exception {
    running.close();
  }

  @Test
  void aClientGetsItsRepliesAfterItsCloseNotify() throws Exception {
    URI url = URI.create(cluster.getNode("n1").httpUrl());
    String token = Files.readString(cluster.getDirectory().getTokenFile("admin")).strip();
    String body =
        "{\"request_id\":\"a\",\"event_time\":\"%s\",\"merchant_id\":\"m\"}"
            .formatted(Instant.now());
    String head = "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n";
    String requests =
        head.formatted("/v1/score", token, body.length())
            + body
            + head.formatted("/v1/flush", token, 0);

    try (SSLSocket socket =
        (SSLSocket)
            createTlsContext().getSocketFactory().createSocket(url.getHost(), url.getPort())) {
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      socket.setEnabledProtocols(new String[] {"TLSv1.3"});
      // A record of two bytes is as long as a close_notify.
      socket.getOutputStream().write(requests.substring(0, requests.length() - 2).getBytes(UTF_8));
      socket.getOutputStream().write("\r\n".getBytes(UTF_8));
      socket.shutdownOutput();

      String replies = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(replies.split("HTTP/1.1 ", -1)).as(replies).hasSize(3);
    }
  }

  /** The limit by the heap is at least 1,024 connections. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void idleConnectionsLeaveFileDescriptorsFree() throws Exception {
    LocalNode node = cluster.getNode("n2");
    URI url = URI.create(node.httpUrl());
    Process command =
        new ProcessBuilder("prlimit", "--pid=" + node.pid(), "--nofile=1400:").start();
    assertThat(command.waitFor()).isZero();
    List<Socket> sockets = new ArrayList<>();
    try {
      SSLSocketFactory factory = createTlsContext().getSocketFactory();
      IOException refusal = null;
      while (refusal == null && sockets.size() < 800) {
        SSLSocket socket = (SSLSocket) factory.createSocket(url.getHost(), url.getPort());
        sockets.add(socket);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        refusal = catchIOException(socket::startHandshake);
      }

      assertThat(sockets).hasSizeBetween(600, 701);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private SSLContext createTlsContext() throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null);
    try (InputStream pem = Files.newInputStream(cluster.getDirectory().getAuthorityCertificate())) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
