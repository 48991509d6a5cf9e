package labeljoin.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.regex.Pattern;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.server.security.Authorizer;

/** Decides from a request's head alone which route serves it, or why none does. Thread-safe. */
final class Router {
  /** The outcome of routing. */
  sealed interface Decision {}

  record Accepted(Route route, String pathParameter, String query, Authorizer.Grant grant)
      implements Decision {}

  record Refused(Reply.Complete reply) implements Decision {}

  private static final Pattern ABSOLUTE_FORM_PREFIX = Pattern.compile("^(?i)https?://[^/]*");

  private final List<Route> routes;
  private final Authorizer authorizer;
  private final BrowserGuard browserGuard;
  private final String notFoundHint;

  Router(List<Route> routes, Authorizer authorizer, NodeSpec self) {
    this.routes = routes;
    this.authorizer = authorizer;
    browserGuard = new BrowserGuard(self.host(), !authorizer.isEnabled());
    notFoundHint = self.hasRole(Role.SCORER) ? "" : "; this node is not a scorer";
  }

  Decision route(HttpRequest request) {
    try {
      // A link on another site may open a page, which is static.
      if (!PageRoutes.isPage(request.uri())) {
        browserGuard.checkRequest(request.headers());
      }
      return findRoute(request);
    } catch (ServiceException refusal) {
      return new Refused(Reply.createError(refusal));
    }
  }

  private Decision findRoute(HttpRequest request) {
    String uri = request.uri();
    if (!uri.startsWith("/")) {
      uri = ABSOLUTE_FORM_PREFIX.matcher(uri).replaceFirst("");
    }
    int queryStart = uri.indexOf('?');
    String path = queryStart < 0 ? uri : uri.substring(0, queryStart);
    String query = queryStart < 0 ? "" : uri.substring(queryStart + 1);
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    for (Route route : routes) {
      String parameter = route.matchPath(path);
      if (parameter == null) {
        continue;
      }
      if (route.method().equals(method)) {
        return new Accepted(route, parameter, query, authorize(route, request));
      }
      return new Refused(
          Reply.createError(
              405,
              "method_not_allowed",
              "the method of " + route.path() + " is " + route.method(),
              "allow: " + route.method() + "\r\n"));
    }
    throw new ServiceException(
        ErrorCode.NOT_FOUND,
        "no call has the path " + ServiceException.quoteName(path) + notFoundHint);
  }

  private Authorizer.Grant authorize(Route route, HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    boolean isOptional = route.scope().equals(Route.OPTIONAL_TOKEN);
    if (route.scope().equals(Route.PUBLIC)
        || (isOptional && header == null && authorizer.isEnabled())) {
      return Authorizer.Grant.NONE;
    }
    Authorizer.Grant grant = authorizer.authenticate(header);
    if (!isOptional && !route.scope().equals(Route.ANY_TOKEN)) {
      grant.check(route.scope());
    }
    return grant;
  }
}
