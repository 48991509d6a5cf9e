package labeljoin.core.cluster;

import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which an operator's command may take effect. Every node on its way may be
 * paused, so the node that applies it checks them in the same task in which it writes.
 *
 * @param deadline on the cluster clock
 * @param tokenHash the SHA-256 of the caller's token; null unless that can be revoked
 */
public record CommandGuard(long deadline, @Nullable String tokenHash) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;
  public static final CommandGuard NONE = new CommandGuard(NO_DEADLINE, null);

  public static CommandGuard ofDeadline(long deadline) {
    return new CommandGuard(deadline, null);
  }

  /** Like {@link #checkConditions(NodeContext, Tokens)}, by the term's committed tokens. */
  public void checkConditions(ControllerTerm term) {
    checkConditions(term.getContext(), term.get(StateKeys.TOKENS));
  }

  /**
   * Throws {@code UNAVAILABLE} after the deadline, and {@code UNAUTHENTICATED} unless the token is
   * one of {@code tokens} and has not expired.
   */
  public void checkConditions(NodeContext context, @Nullable Tokens tokens) {
    checkDeadline(context.getClusterClock().getEventTime());
    if (tokenHash == null) {
      return;
    }
    if (tokens == null) {
      throw ServiceException.unavailable(
          "node " + context.getSelf().id() + " has not received the cluster's tokens yet");
    }
    Tokens.Token token = tokens.tokensByHash().get(tokenHash);
    if (token == null
        || (token.expiryWallMillis() != null
            && context.getClock().getWallMillis() >= token.expiryWallMillis())) {
      throw new ServiceException(
          ErrorCode.UNAUTHENTICATED,
          "the token in the Authorization header was revoked or has expired during the command");
    }
  }

  /** Throws {@code UNAVAILABLE} if {@code now} is after the deadline. */
  public void checkDeadline(long now) {
    if (now > deadline) {
      throw ServiceException.unavailable(
          "deadline " + Times.formatTime(deadline) + " has passed, so the command was not run");
    }
  }
}
