package labeljoin.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import labeljoin.core.ServiceException;

/**
 * A node's identity and address. It listens on up to six ports from {@code basePort}.
 *
 * @param generation how often {@code nodes replace} has given the id to another machine
 */
public record NodeSpec(
    String id,
    String zone,
    List<Role> roles,
    String host,
    int basePort,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int generation) {
  public static final int PORT_COUNT = 6;

  /** Creates a node that was never replaced. */
  public NodeSpec(String id, String zone, List<Role> roles, String host, int basePort) {
    this(id, zone, roles, host, basePort, 0);
  }

  /** Returns whether {@code host} is a DNS name or an IP address, by its syntax. */
  public static boolean isValidHost(String host) {
    return host.matches("\\w[\\w.-]{0,252}|[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,7}");
  }

  /** Throws unless a TLS client accepts {@code host}, which must have the syntax of RFC 1123. */
  public static void checkTlsHost(String host) {
    String label = "\\p{Alnum}([\\p{Alnum}-]{0,61}\\p{Alnum})?";
    if (!host.contains(":") && !host.matches("(" + label + "\\.)*" + label + "\\.?")) {
      throw ServiceException.invalid(
          "host %s cannot be verified over TLS; each of its labels must have 1 to 63 letters, digits or inner hyphens, and no underscore"
              .formatted(ServiceException.quoteName(host)));
    }
  }

  public static NodeSpec selectNewer(NodeSpec first, NodeSpec second) {
    return second.generation > first.generation ? second : first;
  }

  public NodeSpec withHost(String newHost) {
    return new NodeSpec(id, zone, roles, newHost, basePort, generation);
  }

  public NodeSpec createReplacement(String newHost, int newBasePort) {
    return new NodeSpec(id, zone, roles, newHost, newBasePort, generation + 1);
  }

  public boolean sharesPortWith(NodeSpec other) {
    return host.equals(other.host) && Math.abs(basePort - other.basePort) < PORT_COUNT;
  }

  public boolean hasRole(Role role) {
    return roles.contains(role);
  }

  /** Returns {@code host:port}, with an IPv6 address in brackets. */
  public String formatAddress(int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  public String getHttpUrl(boolean tlsEnabled) {
    return (tlsEnabled ? "https://" : "http://") + formatAddress(getHttpPort());
  }

  public String getGrpcAddress() {
    return formatAddress(getGrpcPort());
  }

  public int getHttpPort() {
    return basePort;
  }

  public int getGrpcPort() {
    return basePort + 1;
  }

  public int getPeerPort() {
    return basePort + 2;
  }

  public int getZooKeeperClientPort() {
    return basePort + 3;
  }

  public int getZooKeeperQuorumPort() {
    return basePort + 4;
  }

  public int getZooKeeperElectionPort() {
    return basePort + 5;
  }
}
