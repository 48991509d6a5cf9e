package labeljoin.core.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that the cluster accepts, by their SHA-256 in lower-case hexadecimal. */
public record Tokens(Map<String, Token> tokensByHash) {
  /** The scope that includes every other. */
  public static final String ADMIN_SCOPE = "admin";

  private static final int NAME_SUFFIX_LENGTH = 8;

  /**
   * A token's unique name, and what it allows.
   *
   * @param expiryWallMillis from then on each node refuses it by its own clock, so that needs no
   *     message; null if it does not expire
   */
  public record Token(
      String name,
      List<String> scopes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long expiryWallMillis) {
    public Token(String name, List<String> scopes) {
      this(name, scopes, null);
    }
  }

  /** Names each token after its scopes, as {@code init} names its file. */
  public static Tokens createInitial(Map<String, List<String>> scopesByTokenHash) {
    Map<String, Token> tokens = new TreeMap<>();
    new TreeMap<>(scopesByTokenHash)
        .forEach(
            (hash, scopes) -> {
              String name = String.join("-", scopes).replaceFirst(":", "-");
              boolean isTaken = tokens.values().stream().anyMatch(token -> token.name.equals(name));
              tokens.put(
                  hash,
                  new Token(
                      isTaken ? name + "-" + hash.substring(0, NAME_SUFFIX_LENGTH) : name, scopes));
            });
    return new Tokens(tokens);
  }
}
