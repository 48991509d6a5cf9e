package labeljoin.server.security;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.format.Sha256;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens, of which a node knows only the SHA-256. Thread-safe. */
public final class Authorizer {
  public static final String SCORE = "score";
  public static final String READ = "read";

  /** An alias directs the labels of every source, so no label scope includes it. */
  public static final String ALIAS = "alias";

  /** For a training job: importing, promoting and deleting candidates. Includes {@link #READ}. */
  public static final String MODEL = "model";

  /** Includes every other scope. */
  public static final String ADMIN = Tokens.ADMIN_SCOPE;

  /** Allows everything: for a cluster on loopback, or an insecure one. */
  public static final Authorizer DISABLED = new Authorizer(null, null);

  private static final String BEARER = "Bearer ";
  private static final int TOKEN_BYTES = 32;

  private final @Nullable Supplier<@Nullable Tokens> tokenSource;
  private final @Nullable String recoveryTokenHash;
  private final BooleanSupplier areTokensCurrent;

  /** Accepts a fixed set of tokens. */
  public Authorizer(Map<String, List<String>> scopesByTokenHash) {
    Tokens tokens = Tokens.createInitial(scopesByTokenHash);
    tokenSource = () -> tokens;
    recoveryTokenHash = null;
    areTokensCurrent = () -> true;
  }

  /**
   * Accepts the tokens that are current at each check.
   *
   * @param tokenSource returns null while this node does not know them, and must be cheap
   * @param recoveryTokenHash a further admin token, for this node alone
   */
  public Authorizer(
      @Nullable Supplier<@Nullable Tokens> tokenSource, @Nullable String recoveryTokenHash) {
    this(tokenSource, recoveryTokenHash, () -> true);
  }

  /** Unless {@code areTokensCurrent}, an unknown token may be new, and gets {@code UNAVAILABLE}. */
  public Authorizer(
      @Nullable Supplier<@Nullable Tokens> tokenSource,
      @Nullable String recoveryTokenHash,
      BooleanSupplier areTokensCurrent) {
    this.areTokensCurrent = areTokensCurrent;
    this.tokenSource = tokenSource;
    this.recoveryTokenHash = recoveryTokenHash;
  }

  /**
   * The scopes of one credential. A connection may keep it, since each check notices a revocation
   * or an expiry.
   */
  public static final class Grant {
    /** The grant of a caller that sent no token. */
    public static final Grant NONE = new Grant(List.of(), null, () -> false);

    private static final Grant ALL = new Grant(List.of(ADMIN), null, () -> false);

    private final List<String> scopes;
    private final @Nullable String tokenHash;
    private final BooleanSupplier revocationCheck;

    private Grant(
        List<String> scopes, @Nullable String tokenHash, BooleanSupplier revocationCheck) {
      this.tokenHash = tokenHash;
      this.scopes = scopes;
      this.revocationCheck = revocationCheck;
    }

    /** Returns whether the grant comes from one of the cluster's tokens. */
    public boolean isRevocable() {
      return tokenHash != null;
    }

    /** Returns the guard of a command that is given with this grant. */
    public CommandGuard createGuard(long deadline) {
      return new CommandGuard(deadline, tokenHash);
    }

    public boolean isRevoked() {
      return revocationCheck.getAsBoolean();
    }

    /** Throws {@code UNAUTHENTICATED} after a revocation. */
    public void checkNotRevoked() {
      if (isRevoked()) {
        throw createUnknownFailure();
      }
    }

    public boolean hasScope(String scope) {
      return (scopes.contains(scope)
              || scopes.contains(ADMIN)
              || (scope.equals(READ) && scopes.contains(MODEL)))
          && !isRevoked();
    }

    /**
     * Throws {@code UNAUTHENTICATED} after a revocation, or {@code FORBIDDEN} without {@code
     * scope}.
     */
    public void check(String scope) {
      if (!hasScope(scope)) {
        throw isRevoked()
            ? createUnknownFailure()
            : new ServiceException(ErrorCode.FORBIDDEN, "the token lacks the scope " + scope);
      }
    }
  }

  public static String getLabelScope(String sourceName) {
    return "label:" + sourceName;
  }

  public static String generateToken() {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  public static String hashToken(String token) {
    return Sha256.computeHash(token.getBytes(StandardCharsets.UTF_8));
  }

  public boolean isEnabled() {
    return tokenSource != null;
  }

  /** Throws {@code UNAVAILABLE} while this node cannot check a token. */
  public void checkReady() {
    if (isEnabled()) {
      getTokens();
    }
  }

  /**
   * Returns the grant of an {@code Authorization} header's value, or throws {@code UNAUTHENTICATED}
   * or {@code UNAVAILABLE}.
   */
  public Grant authenticate(@Nullable String header) {
    if (!isEnabled()) {
      return Grant.ALL;
    }
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new ServiceException(
          ErrorCode.UNAUTHENTICATED, "the Authorization header must hold a bearer token");
    }
    String hash = hashToken(header.substring(BEARER.length()).strip());
    if (hash.equals(recoveryTokenHash)) {
      return Grant.ALL;
    }
    boolean current = areTokensCurrent.getAsBoolean();
    Tokens.Token token = getTokens().tokensByHash().get(hash);
    if (token == null) {
      throw current
          ? createUnknownFailure()
          : ServiceException.unavailable(
              "the token in the Authorization header is unknown, but this node's tokens may be outdated; retry on any scorer");
    }
    if (hasExpired(token)) {
      throw createUnknownFailure();
    }
    return new Grant(token.scopes(), hash, new RevocationCheck(token, hash));
  }

  /** Looks the token up only when the tokens have changed, since every request is checked. */
  private final class RevocationCheck implements BooleanSupplier {
    private final Tokens.Token token;
    private final String hash;
    private volatile @Nullable Tokens confirmingTokens;

    RevocationCheck(Tokens.Token token, String hash) {
      this.token = token;
      this.hash = hash;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Changed tokens are a new object.
    public boolean getAsBoolean() {
      if (hasExpired(token)) {
        return true;
      }
      Tokens tokens = getTokens();
      if (tokens != confirmingTokens) {
        if (!token.equals(tokens.tokensByHash().get(hash))) {
          return true;
        }
        confirmingTokens = tokens;
      }
      return false;
    }
  }

  private static boolean hasExpired(Tokens.Token token) {
    Long expiryMillis = token.expiryWallMillis();
    return expiryMillis != null && System.currentTimeMillis() >= expiryMillis;
  }

  /** The identity's initial tokens are no fallback, since some of them may have been revoked. */
  private Tokens getTokens() {
    Tokens tokens = tokenSource == null ? null : tokenSource.get();
    if (tokens == null) {
      throw ServiceException.unavailable("this node has not received the cluster's tokens yet");
    }
    return tokens;
  }

  private static ServiceException createUnknownFailure() {
    return new ServiceException(
        ErrorCode.UNAUTHENTICATED,
        "the token in the Authorization header is unknown or revoked, or has expired");
  }
}
