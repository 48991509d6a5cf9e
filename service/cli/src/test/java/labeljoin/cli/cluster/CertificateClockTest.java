package labeljoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.server.security.Credentials;
import labeljoin.server.security.NodeTls;
import labeljoin.server.security.TlsFiles;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node learns the right time only over connections on which it has accepted a peer. */
class CertificateClockTest {
  private static final NodeSpec NODE =
      new NodeSpec("n1", "a", List.of(Role.SCORER), "127.0.0.1", 8000);

  private final Instant now = Instant.now();
  @TempDir private Path directory;
  private NodeTls tls;
  private PrivateKey authorityKey;

  @BeforeEach
  void issueCertificate() throws Exception {
    var authority =
        new CertificateAuthority(directory.resolve("ca.pem"), directory.resolve("ca-key.pem"));
    var files =
        new TlsFiles(
            directory.resolve("authority.pem"),
            directory.resolve("node.pem"),
            directory.resolve("node-key.pem"),
            directory.resolve("node-key-and-certificate.pem"));
    authority.create();
    authority.issue(NODE, List.of(), files);
    tls = new NodeTls(files, NODE);
    try (var parser = new PEMParser(Files.newBufferedReader(authority.keyFile()))) {
      authorityKey = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parser.readObject());
    }
  }

  @Test
  void aMachineWhoseClockIsAYearBehindAcceptsItsPeersCertificate() {
    X509Certificate certificate = tls.getCredentials().chain().getFirst();

    assertThatCode(() -> certificate.checkValidity(Date.from(now.minus(Duration.ofDays(365)))))
        .doesNotThrowAnyException();
  }

  /** All days are relative to the machine's clock, and odd or even so that none are equal. */
  @Test
  void refusesACertificateOnlyAfterBothTheMachinesAndTheVerifiedTimeHavePassedItsEnd()
      throws Exception {
    SplittableRandom random = new SplittableRandom(1);

    for (int index = 0; index < 100; index++) {
      int endDay = 2 * random.nextInt(-2000, 2000) + 1;
      int startDay = endDay - random.nextInt(1, 3650);
      int verifiedDay = 2 * random.nextInt(-2000, 2000);
      long verifiedMillis = now.plus(Duration.ofDays(verifiedDay)).toEpochMilli();
      tls.setVerifiedClock(() -> verifiedMillis);

      assertThat(isTrusted(createCertificate(startDay, endDay, authorityKey)))
          .as("valid from day %d to %d, verified day %d", startDay, endDay, verifiedDay)
          .isEqualTo(endDay > Math.min(0, verifiedDay));
    }
  }

  @Test
  void usesTheMachinesClockForTheEndWithoutAVerifiedTime() throws Exception {
    assertThat(isTrusted(createCertificate(365, 730, authorityKey))).isTrue();
    assertThat(isTrusted(createCertificate(-730, -1, authorityKey))).isFalse();
  }

  @Test
  void refusesACertificateThatTheAuthorityHasNotSigned() throws Exception {
    assertThat(isTrusted(createCertificate(365, 730, tls.getCredentials().key()))).isFalse();
  }

  private X509Certificate createCertificate(int startDay, int endDay, PrivateKey signingKey)
      throws Exception {
    Credentials credentials = tls.getCredentials();
    X509Certificate template = credentials.chain().getFirst();
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    credentials.authorities().getFirst(),
                    BigInteger.ONE,
                    Date.from(now.plus(Duration.ofDays(startDay))),
                    Date.from(now.plus(Duration.ofDays(endDay))),
                    template.getSubjectX500Principal(),
                    template.getPublicKey())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
  }

  private boolean isTrusted(X509Certificate certificate) {
    try {
      tls.createPeerTrustManager(tls.getCredentials())
          .checkClientTrusted(new X509Certificate[] {certificate}, "EC");
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }
}
