package labeljoin.server.zookeeper;

import java.util.List;
import java.util.Map;
import labeljoin.server.security.TlsFiles;
import org.apache.zookeeper.client.ZKClientConfig;

/** The settings that ZooKeeper reads from system properties, and the ensemble's timeouts. */
final class ZooKeeperSettings {
  static final int TICK_MILLIS = 200;

  /**
   * Followers disconnect from a silent leader after this many ticks. It bounds the failover time.
   */
  static final int SYNC_LIMIT_TICKS = 5;

  /** A follower gives up connecting to its leader after this many ticks. */
  static final int CONNECT_LIMIT_TICKS = 10;

  static final int INIT_LIMIT_TICKS = 25;
  static final int SESSION_TIMEOUT_MILLIS = 4000;

  private static final Map<String, String> PROPERTIES =
      Map.ofEntries(
          // Without its first-start marker, a server with an empty database does not vote.
          Map.entry("zookeeper.db.autocreate", "false"),
          Map.entry("zookeeper.admin.enableServer", "false"),
          Map.entry("zookeeper.4lw.commands.whitelist", ""),
          Map.entry("zookeeper.sasl.client", "false"),
          // Sizes are in KiB.
          Map.entry("zookeeper.preAllocSize", "1024"),
          Map.entry("zookeeper.snapSizeLimitInKb", "32768"),
          Map.entry("zookeeper.snapCount", "5000"),
          Map.entry("zookeeper.commitLogCount", "100"),
          // The defaults back off to a minute between votes, and wait seconds for a silent peer.
          Map.entry("zookeeper.fastleader.minNotificationInterval", "100"),
          Map.entry("zookeeper.fastleader.maxNotificationInterval", "400"),
          Map.entry("zookeeper.cnxTimeout", "1000"),
          Map.entry("zookeeper.leader.maxTimeToWaitForEpoch", "1000"),
          Map.entry("zookeeper.tcpKeepAlive", "true"),
          // Closing a TLS socket blocks while the peer is paused.
          Map.entry("zookeeper.learner.closeSocketAsync", "true"),
          Map.entry("zookeeper.leader.closeSocketAsync", "true"),
          // There is one client, so worker pools would only add threads and hand-offs.
          Map.entry("zookeeper.nio.numSelectorThreads", "1"),
          Map.entry("zookeeper.nio.numWorkerThreads", "0"),
          Map.entry("zookeeper.commitProcessor.numWorkerThreads", "0"),
          Map.entry("zookeeper.maxResponseCacheSize", "0"),
          Map.entry("zookeeper.maxGetChildrenResponseCacheSize", "0"));

  private ZooKeeperSettings() {}

  /** Sets the properties. Call it before any ZooKeeper class is initialized. */
  static void setSystemProperties() {
    PROPERTIES.forEach(System::setProperty);
  }

  /** Makes every port require a certificate that {@link CoordinatorTrust} accepts. */
  static void setTlsProperties(TlsFiles tls) {
    System.setProperty(
        "zookeeper.authProvider.x509", CoordinatorTrust.ClientPortProvider.class.getName());
    System.setProperty("zookeeper.ssl.authProvider", "x509");
    System.setProperty(
        "zookeeper.ssl.quorum.context.supplier.class",
        CoordinatorTrust.QuorumContextSupplier.class.getName());
    for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
      System.setProperty(prefix + "keyStore.location", tls.keyAndCertificate().toString());
      System.setProperty(prefix + "keyStore.type", "PEM");
      System.setProperty(prefix + "trustStore.location", tls.authorityCertificate().toString());
      System.setProperty(prefix + "trustStore.type", "PEM");
      System.setProperty(prefix + "clientAuth", "NEED");
      System.setProperty(prefix + "protocol", "TLSv1.3");
      // A caller proves itself by the cluster's authority; its source address may be any of its
      // own.
      System.setProperty(prefix + "clientHostnameVerification", "false");
    }
  }

  static ZKClientConfig createClientConfig(boolean secure) {
    ZKClientConfig config = new ZKClientConfig();
    if (secure) {
      config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      config.setProperty(
          "zookeeper.ssl.context.supplier.class",
          CoordinatorTrust.QuorumContextSupplier.class.getName());
      // The client calls its own process, at a bind address that the certificate need not name.
      config.setProperty("zookeeper.ssl.hostnameVerification", "false");
      config.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET,
          "org.apache.zookeeper.ClientCnxnSocketNetty");
    }
    return config;
  }
}
