package labeljoin.server.zookeeper;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;
import labeljoin.core.config.NodeSpec;
import labeljoin.server.security.NodeCertificates;
import labeljoin.server.security.NodeTls;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Trusts only the certificates that the cluster's authority issued to the current coordinators.
 * ZooKeeper creates the nested classes by name, so their settings are static.
 */
public final class CoordinatorTrust implements X509TrustManager {
  private record Settings(
      NodeTls tls, Supplier<X509TrustManager> authority, Supplier<List<NodeSpec>> coordinators) {}

  private static volatile @Nullable Settings settings;

  /** Secures the client port. */
  public static final class ClientPortProvider extends X509AuthenticationProvider {
    public ClientPortProvider() {
      super(new CoordinatorTrust(), new CurrentKey());
    }
  }

  /** Secures the quorum and election ports, and the connections to every port. */
  public static final class QuorumContextSupplier implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      try {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(
            new KeyManager[] {new CurrentKey()}, new TrustManager[] {new CoordinatorTrust()}, null);
        return context;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("cannot load the node's certificates for ZooKeeper", e);
      }
    }
  }

  /** Presents the node's current certificate. */
  private static final class CurrentKey extends X509ExtendedKeyManager {
    private static final String ALIAS = "node";

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
      return getServerAliases(keyType, issuers);
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
      return new String[] {ALIAS};
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
      return ALIAS;
    }

    @Override
    public String chooseEngineClientAlias(
        String[] keyTypes, Principal[] issuers, SSLEngine engine) {
      return ALIAS;
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
      return ALIAS;
    }

    @Override
    public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
      return ALIAS;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return getSettings().tls.getCredentials().getChainArray();
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return getSettings().tls.getCredentials().key();
    }
  }

  private CoordinatorTrust() {}

  static void configure(NodeTls tls, Supplier<List<NodeSpec>> coordinators) {
    settings = new Settings(tls, tls.deriveValue(tls::createPeerTrustManager), coordinators);
  }

  private static Settings getSettings() {
    return Objects.requireNonNull(settings);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    getSettings().authority.get().checkClientTrusted(chain, authType);
    checkCoordinator(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    getSettings().authority.get().checkServerTrusted(chain, authType);
    checkCoordinator(chain[0]);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return getSettings().authority.get().getAcceptedIssuers();
  }

  private static void checkCoordinator(X509Certificate certificate) throws CertificateException {
    if (getSettings().coordinators.get().stream()
        .noneMatch(node -> NodeCertificates.isIssuedTo(certificate, node))) {
      throw new CertificateException(
          "the certificate's subject, "
              + certificate.getSubjectX500Principal()
              + ", is not a current coordinator");
    }
  }
}
