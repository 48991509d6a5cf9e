package labeljoin.server.connection;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import labeljoin.server.runtime.NettyThreads;
import labeljoin.server.security.Authorizer;
import labeljoin.server.security.NodeTls;
import org.jspecify.annotations.Nullable;

/**
 * What the public servers need of the process.
 *
 * @param clientThreads for client connections, with the channel types of {@link NettyThreads}
 * @param tls null for plain text
 * @param bindHost the address that they listen on
 * @param balancer moves connections between {@code clientThreads}
 */
public record ServerResources(
    EventLoopGroup clientThreads,
    PrometheusRegistry registry,
    @Nullable NodeTls tls,
    Authorizer authorizer,
    String bindHost,
    ConnectionBalancer balancer) {
  public ServerResources(
      EventLoopGroup clientThreads,
      PrometheusRegistry registry,
      @Nullable NodeTls tls,
      Authorizer authorizer,
      String bindHost) {
    this(clientThreads, registry, tls, authorizer, bindHost, new ConnectionBalancer(clientThreads));
  }
}
