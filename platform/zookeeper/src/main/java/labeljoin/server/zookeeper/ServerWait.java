package labeljoin.server.zookeeper;

import java.util.List;
import labeljoin.core.cluster.WaitReason.Code;

/**
 * Why a server is not part of a quorum.
 *
 * @param code its template takes the server's node id and {@code description}
 * @param isFault false if an election that is merely slow has this cause too
 */
record ServerWait(Code code, String description, boolean isFault) {
  static final ServerWait STARTING = forElection("it is starting");
  static final ServerWait LOST_QUORUM = forElection("it has lost its quorum");

  static ServerWait forFault(String description) {
    return new ServerWait(Code.ZOOKEEPER_WAITING, description, true);
  }

  static ServerWait forSilentLeader(String leaderId) {
    return forElection("the elected coordinator " + leaderId + " does not answer");
  }

  static ServerWait forUnverifiedDisk(List<String> absentIds) {
    return new ServerWait(Code.COORDINATOR_DISK_UNVERIFIED, String.join(" and ", absentIds), true);
  }

  private static ServerWait forElection(String description) {
    return new ServerWait(Code.ZOOKEEPER_WAITING, description, false);
  }
}
