package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;

/**
 * Serves the static files of the status page and the model page. They hold no data, so they need no
 * token.
 */
final class PageRoutes {
  private static final String STATUS_PATH = "/";
  private static final String MODEL_PATH = "/model";

  private static final String RESOURCE_DIRECTORY = "/labeljoin/server/page/";
  private static final Pattern FILE_NAME = Pattern.compile("[a-z]+\\.(html|css|js|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Allows this origin's files alone. Trusted Types make the browser refuse HTML from a string. */
  private static final String HEADERS =
      "content-security-policy: default-src 'none'; script-src 'self'; style-src 'self';"
          + " img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'\r\n"
          + "x-content-type-options: nosniff\r\n"
          + "referrer-policy: no-referrer\r\n"
          + "cache-control: no-cache\r\n";

  private PageRoutes() {}

  static boolean isPage(String uri) {
    return uri.equals(STATUS_PATH) || uri.equals(MODEL_PATH) || uri.startsWith(MODEL_PATH + "?");
  }

  static List<Route> createRoutes() {
    return List.of(
        new Route(HttpMethod.GET, STATUS_PATH, Route.PUBLIC, _ -> readFile("index.html")),
        new Route(HttpMethod.GET, MODEL_PATH, Route.PUBLIC, _ -> readFile("model.html")),
        new Route(
            HttpMethod.GET,
            "/assets/{file}",
            Route.PUBLIC,
            request -> readFile(request.getPathString("file"))));
  }

  private static Reply readFile(String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    try (InputStream input =
        matcher.matches()
            ? PageRoutes.class.getResourceAsStream(RESOURCE_DIRECTORY + name)
            : null) {
      if (input == null) {
        throw new ServiceException(
            ErrorCode.NOT_FOUND, "the status page has no file " + ServiceException.quoteName(name));
      }
      return new Reply.Complete(
          200,
          CONTENT_TYPES.get(matcher.group(1)) + "; charset=utf-8",
          HEADERS,
          input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
