package labeljoin.server.zookeeper;

import labeljoin.core.cluster.WaitReason.Code;

/**
 * Why a server is not part of a quorum.
 *
 * @param code its template takes the server's node id and {@code description}
 */
record ServerWait(Code code, String description) {
  ServerWait(String description) {
    this(Code.ZOOKEEPER_WAITING, description);
  }
}
