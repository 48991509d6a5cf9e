package labeljoin.server.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import labeljoin.core.config.NodeSpec;

/** The content of a node's {@link TlsFiles} at one time. */
public record Credentials(
    PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
  private static final Pattern PEM_KEY = Pattern.compile("-BEGIN PRIVATE KEY-+([^-]+)-");

  public static Credentials read(TlsFiles files) throws IOException {
    List<X509Certificate> chain = readCertificates(files.certificate());
    Matcher pem =
        PEM_KEY.matcher(Files.readString(files.privateKey(), StandardCharsets.ISO_8859_1));
    try {
      byte[] encoded = Base64.getMimeDecoder().decode(pem.find() ? pem.group(1) : "");
      return new Credentials(
          KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encoded)),
          chain,
          readCertificates(files.authorityCertificate()));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(files.privateKey() + " holds no PKCS#8 key for its certificate", e);
    }
  }

  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " holds no certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException("cannot read the certificate " + file, e);
    }
  }

  public X509Certificate[] getChainArray() {
    return chain.toArray(X509Certificate[]::new);
  }

  /** Returns the wall time at which the chain, or the last of the authorities, expires. */
  public long getExpiryMillis() {
    return Math.min(getExpiries(chain).getMin(), getExpiries(authorities).getMax());
  }

  private X509TrustManager createTrustManager() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  /** Throws unless a peer with the same authorities would accept these as those of {@code node}. */
  public void checkUsable(NodeSpec node) throws GeneralSecurityException, IOException {
    X509Certificate certificate = chain.getFirst();
    if (!NodeCertificates.isIssuedTo(certificate, node)) {
      throw new CertificateException(
          "the subject is %s; expected %s"
              .formatted(
                  certificate.getSubjectX500Principal(), NodeCertificates.formatSubject(node)));
    }
    createTrustManager().checkClientTrusted(getChainArray(), key.getAlgorithm());
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new CertificateException("the private key is not that of the certificate");
    }
  }

  private static LongSummaryStatistics getExpiries(List<X509Certificate> certificates) {
    return certificates.stream()
        .mapToLong(certificate -> certificate.getNotAfter().toInstant().toEpochMilli())
        .summaryStatistics();
  }

  @Override
  public String toString() {
    return chain.getFirst().getSubjectX500Principal().toString();
  }
}
