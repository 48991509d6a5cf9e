package labeljoin.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.util.Locale;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;

/**
 * Keeps web pages of other origins from calling a node, which on loopback needs no token.
 *
 * <p>A browser marks a cross-origin request with {@code Origin} or {@code Sec-Fetch-Site}, and a
 * page can forge neither. DNS rebinding makes the request same-origin, but leaves the page's domain
 * in {@code Host}. Clients other than browsers pass, whatever their {@code Content-Type}.
 */
final class BrowserGuard {
  private static final AsciiString SEC_FETCH_SITE = AsciiString.cached("sec-fetch-site");

  private final String ownHost;
  private final boolean checksHost;

  /** {@code checksHost} is false where tokens are required, as behind a load balancer's name. */
  BrowserGuard(String ownHost, boolean checksHost) {
    this.ownHost = ownHost;
    this.checksHost = checksHost;
  }

  void checkRequest(HttpHeaders headers) {
    String site = headers.get(SEC_FETCH_SITE);
    if (site != null && !site.equals("same-origin") && !site.equals("none")) {
      throw refuseHeader("Sec-Fetch-Site", site);
    }
    String host = headers.get(HttpHeaderNames.HOST);
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && (host == null
            || !(origin.equalsIgnoreCase("http://" + host)
                || origin.equalsIgnoreCase("https://" + host)))) {
      throw refuseHeader("Origin", origin);
    }
    if (checksHost && host != null && !isTrustedHost(host)) {
      throw refuseHeader("Host", host);
    }
  }

  /** Trusts what public DNS cannot rebind: addresses, localhost and names without a dot. */
  private boolean isTrustedHost(String host) {
    if (host.startsWith("[")) {
      return true;
    }
    int portStart = host.indexOf(':');
    String name = portStart < 0 ? host : host.substring(0, portStart);
    return name.equalsIgnoreCase(ownHost)
        || name.indexOf('.') < 0
        || NetUtil.isValidIpV4Address(name)
        || name.toLowerCase(Locale.ROOT).endsWith(".localhost");
  }

  private static ServiceException refuseHeader(String header, String value) {
    return new ServiceException(
        ErrorCode.FORBIDDEN,
        "%s %s indicates a web page of another origin"
            .formatted(header, ServiceException.quoteName(value)));
  }
}
