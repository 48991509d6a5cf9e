package labeljoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.server.security.Credentials;
import labeljoin.server.security.TlsFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CertificateClockTest {
  @TempDir private Path directory;

  /** The node learns the right time only over connections on which it has accepted a peer. */
  @Test
  @ExpectedToFail(
      value = "core2-2: certificates are checked by the machine's clock, and backdated by one day",
      withExceptions = AssertionError.class)
  void aMachineWhoseClockIsAYearBehindAcceptsItsPeersCertificate() throws Exception {
    var authority =
        new CertificateAuthority(directory.resolve("ca.pem"), directory.resolve("ca-key.pem"));
    var files =
        new TlsFiles(
            directory.resolve("authority.pem"),
            directory.resolve("node.pem"),
            directory.resolve("node-key.pem"),
            directory.resolve("node-key-and-certificate.pem"));
    authority.create();
    authority.issue(
        new NodeSpec("n1", "a", List.of(Role.SCORER), "127.0.0.1", 8000), List.of(), files);
    X509Certificate certificate = Credentials.read(files).chain().getFirst();

    assertThatCode(
            () -> certificate.checkValidity(Date.from(Instant.now().minus(Duration.ofDays(365)))))
        .doesNotThrowAnyException();
  }
}
