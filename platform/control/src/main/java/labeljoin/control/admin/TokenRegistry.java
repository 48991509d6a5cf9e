package labeljoin.control.admin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.format.Envelope;

/** Commits and publishes {@link StateKeys#TOKENS}. */
public final class TokenRegistry {
  public static final String KEY = "control.tokens";
  private static final Envelope ENVELOPE = new Envelope("LJTK", 1);
  private static final String REVOKED_KEY = KEY + ".revoked";
  private static final int MAX_REVOKED_NAME_COUNT = 100;
  private static final int MAX_TOKEN_COUNT = 1000;

  /** Well below the size limit of a commit. */
  private static final int MAX_ENCODED_BYTES = 256 << 10;

  /** The names of the tokens that were revoked last, so that the command can be repeated. */
  private record RevokedNames(List<String> names) {}

  private final ControllerTerm term;
  private List<String> revokedNames = List.of();

  /** The tokens after every requested change, committed or not. */
  private Map<String, Tokens.Token> tokensByHash = Map.of();

  public TokenRegistry(ControllerTerm term) {
    this.term = term;
  }

  /**
   * The first term commits the tokens of its node's identity. No identity is read for them again.
   */
  public CompletableFuture<?> loadTokens() {
    return term.read(KEY)
        .thenCompose(
            values -> {
              byte[] revoked = values.get(REVOKED_KEY);
              if (revoked != null) {
                revokedNames = ENVELOPE.decode(revoked, RevokedNames.class).names();
              }
              byte[] value = values.get(KEY);
              Tokens initial =
                  Tokens.createInitial(term.getContext().getCluster().initialScopesByTokenHash());
              if (value != null) {
                Tokens stored = ENVELOPE.decode(value, Tokens.class);
                tokensByHash = stored.tokensByHash();
                term.publish(StateKeys.TOKENS, stored);
              } else if (!initial.tokensByHash().isEmpty()) {
                return commitTokens(initial.tokensByHash());
              }
              return CompletableFuture.completedFuture(null);
            });
  }

  /**
   * Commits the tokens of a run after this copy of the metadata was made. {@code term} must not
   * have loaded its tokens yet.
   */
  public static CompletableFuture<?> adoptLaterTokens(ControllerTerm term, Tokens later) {
    return term.write(Map.of(KEY, ENVELOPE.encode(later)), Set.of());
  }

  /** Adding the same token again changes nothing. */
  CompletableFuture<?> addToken(String hash, Tokens.Token token) {
    if (tokensByHash.isEmpty()) {
      throw ServiceException.invalid("this cluster has no TLS, and therefore no tokens");
    } else if (token.equals(tokensByHash.get(hash))) {
      return commitTokens(tokensByHash);
    } else if (tokensByHash.containsKey(hash) || findHash(token.name()).isPresent()) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "a token with the name " + token.name() + " or its sha256 exists");
    }
    Map<String, Tokens.Token> next = new TreeMap<>(tokensByHash);
    next.put(hash, token);
    if (next.size() > MAX_TOKEN_COUNT
        || ENVELOPE.encode(new Tokens(next)).length > MAX_ENCODED_BYTES) {
      throw ServiceException.invalid("the cluster has too many tokens; revoke some first");
    }
    return commitTokens(next);
  }

  /** Revoking a recently revoked token again changes nothing. */
  CompletableFuture<?> revokeToken(String name) {
    if (findHash(name).isEmpty() && revokedNames.contains(name)) {
      return commitTokens(tokensByHash);
    }
    String hash =
        findHash(name)
            .orElseThrow(
                () -> new ServiceException(ErrorCode.NOT_FOUND, "no token has the name " + name));
    Map<String, Tokens.Token> next = new TreeMap<>(tokensByHash);
    next.remove(hash);
    if (next.values().stream()
        .noneMatch(
            token ->
                token.scopes().contains(Tokens.ADMIN_SCOPE) && token.expiryWallMillis() == null)) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "token "
              + name
              + " is the last with the scope admin that does not expire; add another first");
    }
    revokedNames =
        Stream.concat(Stream.of(name), revokedNames.stream())
            .limit(MAX_REVOKED_NAME_COUNT)
            .toList();
    return commitTokens(next);
  }

  private Optional<String> findHash(String name) {
    return tokensByHash.entrySet().stream()
        .filter(entry -> entry.getValue().name().equals(name))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private CompletableFuture<Void> commitTokens(Map<String, Tokens.Token> next) {
    tokensByHash = next;
    Tokens tokens = new Tokens(next);
    return term.write(
            Map.of(
                KEY,
                ENVELOPE.encode(tokens),
                REVOKED_KEY,
                ENVELOPE.encode(new RevokedNames(revokedNames))),
            Set.of())
        .thenRun(() -> term.publish(StateKeys.TOKENS, tokens));
  }
}
