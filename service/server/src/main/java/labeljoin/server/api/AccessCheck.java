package labeljoin.server.api;

import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.server.security.Authorizer.Grant;

/**
 * Keeps a revoked token from reading and writing, over HTTP and gRPC. Every call that may block
 * runs through it. Scoring does not, since it must not wait for another node. Thread-safe.
 */
public final class AccessCheck {
  /** What a call does, which decides when its token is checked. */
  public enum Kind {
    /** Needed in an outage, so only the tokens that this node knows count. */
    STATUS,
    /** The token is confirmed before the call and before its reply. */
    READ,
    /**
     * The token is confirmed before the call, which checks it again where it commits. What has been
     * committed is acknowledged.
     */
    WRITE
  }

  private final ClusterState state;

  AccessCheck(ClusterState state) {
    this.state = state;
  }

  /** A refusal may reveal data too, so a revoked token gets {@code UNAUTHENTICATED} instead. */
  public <R> R runCall(Grant grant, Kind kind, Supplier<R> call) {
    checkGrant(grant, kind);
    R reply;
    try {
      reply = call.get();
    } catch (ServiceException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        checkGrant(grant, kind);
      }
      throw failure;
    }
    if (kind != Kind.WRITE) {
      checkGrant(grant, kind);
    }
    return reply;
  }

  /**
   * Blocks until this node has the revocations of its peers, and throws if one ended {@code grant}.
   * A node that holds its lease asks nobody.
   */
  public void confirmGrant(Grant grant) {
    if (grant.isRevocable()) {
      Blocking.await(state.syncWithPeers());
      grant.checkNotRevoked();
    }
  }

  private void checkGrant(Grant grant, Kind kind) {
    if (kind == Kind.STATUS) {
      grant.checkNotRevoked();
    } else {
      confirmGrant(grant);
    }
  }
}
