package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import labeljoin.control.AdminClient;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.config.Times;
import labeljoin.core.record.Schema;
import labeljoin.core.request.FieldNames;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.JsonInput;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** Lists, adds and revokes tokens. The caller creates a token, and sends only its SHA-256. */
final class TokenRoutes {
  private static final FieldNames FIELDS = new FieldNames(2, "sha256", "scopes", "expires_at");
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

  private record NewToken(String hash, List<String> scopes, @Nullable Long expiryMillis) {}

  private final ScorerApi api;
  private final AdminClient admin;

  TokenRoutes(ScorerApi api, AdminClient admin) {
    this.api = api;
    this.admin = admin;
  }

  private List<String> listKnownScopes() {
    return Stream.concat(
            Stream.of(
                Authorizer.SCORE,
                Authorizer.READ,
                Authorizer.ALIAS,
                Authorizer.MODEL,
                Authorizer.ADMIN),
            api.getConfig().labelSources().stream()
                .map(source -> Authorizer.getLabelScope(source.name())))
        .toList();
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/admin/tokens", Authorizer.ADMIN, _ -> listTokens()),
        new Route(HttpMethod.POST, "/v1/admin/tokens/{name}/add", Authorizer.ADMIN, this::addToken),
        new Route(
            HttpMethod.POST,
            "/v1/admin/tokens/{name}/revoke",
            Authorizer.ADMIN,
            this::revokeToken));
  }

  private Reply listTokens() {
    Tokens tokens = api.services.state().get(StateKeys.TOKENS);
    List<Map.Entry<String, Tokens.Token>> entries =
        tokens == null
            ? List.of()
            : tokens.tokensByHash().entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getValue().name()))
                .toList();
    return Reply.createJson(
        json ->
            JsonOutput.writeObjects(
                json,
                "tokens",
                entries,
                (object, entry) -> {
                  object.writeStringField("name", entry.getValue().name());
                  object.writeStringField("sha256", entry.getKey());
                  JsonOutput.writeStrings(object, "scopes", entry.getValue().scopes());
                  JsonOutput.writeTime(
                      object,
                      "expires_at",
                      Objects.requireNonNullElse(entry.getValue().expiryWallMillis(), Times.NONE));
                }));
  }

  private Reply addToken(Request request) {
    String name = request.getPathString("name");
    if (!Schema.isValidName(name)) {
      throw ServiceException.invalid(
          "name must have 1 to 128 characters, and no control character");
    }
    // A scope may name a source that has just been added.
    Blocking.await(api.services.state().confirmCurrent());
    NewToken token = JsonInput.readBody(request.body, this::readToken);
    Blocking.await(
        admin
            .withGuard(request.createGuard())
            .addToken(token.hash, new Tokens.Token(name, token.scopes, token.expiryMillis)));
    return Reply.createJson(_ -> {});
  }

  private Reply revokeToken(Request request) {
    Blocking.await(
        admin.withGuard(request.createGuard()).revokeToken(request.getPathString("name")));
    return Reply.createJson(_ -> {});
  }

  private NewToken readToken(JsonInput input) throws IOException {
    String hash = "";
    List<String> scopes = List.of();
    Long expiryMillis = null;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "sha256" -> hash = input.readString(name);
        case "scopes" -> scopes = readScopes(input);
        case "expires_at" -> expiryMillis = input.readTime(name);
        default -> input.skipValue();
      }
    }
    FIELDS.checkRequired(seenMask);
    if (!HASH.matcher(hash).matches()) {
      throw ServiceException.invalid("sha256 must be 64 lower-case hexadecimal digits");
    } else if (scopes.isEmpty()) {
      throw ServiceException.invalid("scopes must not be empty");
    } else if (expiryMillis != null
        && expiryMillis <= api.services.context().getClock().getWallMillis()) {
      throw ServiceException.invalid(
          "expires_at must be in the future, but is " + Times.formatTime(expiryMillis));
    }
    return new NewToken(hash, scopes, expiryMillis);
  }

  private List<String> readScopes(JsonInput input) throws IOException {
    input.checkArray("scopes");
    Set<String> scopes = new TreeSet<>();
    while (input.nextElement()) {
      String scope = input.readString("each element of scopes");
      if (!listKnownScopes().contains(scope)) {
        throw ServiceException.invalid(
            "scope "
                + ServiceException.quoteName(scope)
                + " is unknown; the scopes are "
                + listKnownScopes());
      }
      scopes.add(scope);
    }
    return List.copyOf(scopes);
  }
}
