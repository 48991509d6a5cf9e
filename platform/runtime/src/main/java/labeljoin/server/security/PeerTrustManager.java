package labeljoin.server.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Validates a peer's certificate without relying on the machine's wall clock, which a node corrects
 * only over the connections that it has accepted. Thread-safe.
 *
 * <p>It is the JDK's validation at another time: the supplied lower bound of the current time, or
 * the chain's latest {@code notBefore} if that is later.
 */
final class PeerTrustManager extends X509ExtendedTrustManager {
  private final List<X509Certificate> authorities;
  private final LongSupplier minWallMillis;

  PeerTrustManager(List<X509Certificate> authorities, LongSupplier minWallMillis) {
    this.authorities = authorities;
    this.minWallMillis = minWallMillis;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createDelegate(chain).checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    createDelegate(chain).checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    createDelegate(chain).checkClientTrusted(chain, authType, engine);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createDelegate(chain).checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    createDelegate(chain).checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    createDelegate(chain).checkServerTrusted(chain, authType, engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.toArray(X509Certificate[]::new);
  }

  private X509ExtendedTrustManager createDelegate(X509Certificate[] chain)
      throws CertificateException {
    long validationMillis = minWallMillis.getAsLong();
    for (X509Certificate certificate : chain) {
      // The sender may append an authority, whose dates the validation ignores.
      if (!authorities.contains(certificate)) {
        validationMillis =
            Math.max(validationMillis, certificate.getNotBefore().toInstant().toEpochMilli());
      }
    }
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              authorities.stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()),
              null);
      parameters.setRevocationEnabled(false);
      parameters.setDate(Date.from(Instant.ofEpochMilli(validationMillis)));
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new CertificateException("cannot create a validator for the cluster's authorities", e);
    }
  }
}
