package labeljoin.server.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;
import labeljoin.core.config.NodeSpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's credentials, which follow its files. Open connections keep theirs. Files that are half
 * copied, or that peers would refuse, are ignored. Thread-safe.
 */
public final class NodeTls {
  public static final long RELOAD_INTERVAL_MILLIS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);

  /** Builds what a listener or a client needs, such as a TLS context. */
  public interface Factory<T> {
    T create(Credentials credentials) throws GeneralSecurityException, IOException;
  }

  private static final class Derived<T> implements Supplier<T> {
    private final Factory<T> factory;
    private volatile T value;

    Derived(Factory<T> factory, Credentials credentials)
        throws GeneralSecurityException, IOException {
      this.factory = factory;
      value = factory.create(credentials);
    }

    /** Returns the action that makes the value of {@code credentials} the current one. */
    Runnable prepareUpdate(Credentials credentials) throws GeneralSecurityException, IOException {
      T next = factory.create(credentials);
      return () -> value = next;
    }

    @Override
    public T get() {
      return value;
    }
  }

  private final TlsFiles files;
  private final NodeSpec self;
  private final List<Derived<?>> derivedValues = new ArrayList<>();
  private volatile Credentials credentials;
  private volatile LongSupplier verifiedWallMillis = () -> Long.MAX_VALUE;
  private @Nullable String loggedFailure;

  public NodeTls(TlsFiles files, NodeSpec self) throws IOException {
    this.files = files;
    this.self = self;
    credentials = Credentials.read(files);
  }

  public TlsFiles getFiles() {
    return files;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  /**
   * Makes a peer's certificate expire only once the cluster's verified time has passed its end too,
   * since the machine's clock may be ahead.
   *
   * @param wallMillis returns {@link Long#MAX_VALUE} while that time is unknown
   */
  public void setVerifiedClock(LongSupplier wallMillis) {
    verifiedWallMillis = wallMillis;
  }

  /** Returns the validator of other nodes' certificates, for the authorities of {@code trusted}. */
  public X509TrustManager createPeerTrustManager(Credentials trusted) {
    return new PeerTrustManager(
        trusted.authorities(),
        () -> Math.min(System.currentTimeMillis(), verifiedWallMillis.getAsLong()));
  }

  /** Returns a supplier, which never blocks, of the value for the current credentials. */
  public synchronized <T> Supplier<T> deriveValue(Factory<T> factory) {
    try {
      Derived<T> derived = new Derived<>(factory, credentials);
      derivedValues.add(derived);
      return derived;
    } catch (GeneralSecurityException | IOException e) {
      throw new UncheckedIOException(
          "cannot load the certificate " + files.certificate(), new IOException(e));
    }
  }

  /** Reads the files, and uses them if they have changed and are valid. */
  public synchronized void reloadFiles() {
    try {
      Credentials next = Credentials.read(files);
      if (!next.equals(credentials)) {
        next.checkUsable(self);
        List<Runnable> updates = new ArrayList<>();
        for (Derived<?> derived : derivedValues) {
          updates.add(derived.prepareUpdate(next));
        }
        updates.forEach(Runnable::run);
        credentials = next;
        LOG.info(
            "loaded {}, which is valid until {}",
            files.certificate(),
            Instant.ofEpochMilli(next.getExpiryMillis()));
      }
      loggedFailure = null;
    } catch (GeneralSecurityException | IOException e) {
      if (!Objects.equals(loggedFailure, e.getMessage())) {
        loggedFailure = e.getMessage();
        LOG.warn(
            "keeping the previous certificate, since {} cannot be used: {}",
            files.certificate(),
            e.toString());
      }
    }
  }
}
