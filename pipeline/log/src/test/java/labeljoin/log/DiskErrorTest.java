package labeljoin.log;

import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.core.log.ReplicaGroups;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disk calls that fail, on files that are intact. */
class DiskErrorTest {
  private final LogCluster cluster = LogCluster.startHealthy(1, "a1", "b1", "c1");

  @Test
  void doesNotAcknowledgeFromThePageCacheAfterAFailedSync() {
    cluster.joinPaused = true;
    cluster.commitPredictions("a1", 1);
    cluster.getMachine("c1").kill();
    cluster.getDisk("b1").failNextSync(cluster.listWalPaths("b1").getFirst());
    History.Call call = cluster.history.appendPredictions(cluster.getWriter("a1"), 3);
    cluster.simulator.waitUntil("b1 halts", () -> !cluster.getMachine("b1").isRunning(), 1000);
    cluster.startScorer("b1");
    cluster.simulator.await(call.future, 5000);
    cluster.simulator.runForMillis(100);
    cluster.getMachine("b1").losePower();
    cluster.getMachine("a1").kill();
    cluster.startScorer("b1");
    cluster.startScorer("c1");
    cluster.confirmDisk("b1");

    cluster.joinPaused = false;
    cluster.flush();
  }

  /** The longer failure outlasts the retries, so the replicas become suspect meanwhile. */
  @ParameterizedTest
  @ValueSource(longs = {1000, 100_000})
  void keepsTheLogThroughReadErrorsOnEveryReplica(long failureMillis) {
    cluster.joinPaused = true;
    cluster.runLoad(2000, 10, "a1", "b1");
    setLogUnreadable(true);
    cluster.simulator.runForMillis(failureMillis);
    setLogUnreadable(false);

    cluster.joinPaused = false;
    cluster.flush();
    cluster.waitUntilHealthy();
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 100_000})
  void keepsTheLogThroughReadErrorsDuringEveryRecovery(long failureMillis) {
    cluster.joinPaused = true;
    cluster.runLoad(2000, 10, "a1", "b1");
    setLogUnreadable(true);
    cluster.startScorers();
    cluster.simulator.runForMillis(failureMillis);
    setLogUnreadable(false);

    cluster.joinPaused = false;
    cluster.flush();
    cluster.waitUntilHealthy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromReadErrorsOnEveryReplicaAcrossRestarts(boolean restartsDuringErrors) {
    cluster.joinPaused = true;
    cluster.runLoad(2000, 10, "a1", "b1");
    setLogUnreadable(true);
    cluster.simulator.runForMillis(25_000);
    setLogUnreadable(restartsDuringErrors);
    if (restartsDuringErrors) {
      for (String nodeId : cluster.getScorerIds()) {
        cluster.startScorer(nodeId);
        cluster.simulator.runForMillis(30_000);
      }
    } else {
      cluster.startScorers();
    }

    setLogUnreadable(false);
    cluster.joinPaused = false;

    cluster.flush();
    cluster.waitUntilHealthy();
  }

  /** Each replica catches up in its open group while its peers cannot supply the retired one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnreadableFilesOfARetiredGroup(boolean restarts) {
    cluster.joinPaused = true;
    cluster.runLoad(300, 10, "a1");
    cluster.addScorer("a2");
    cluster.drainingIds.add("a1");
    cluster.simulator.runForMillis(10_000);
    assertThat(cluster.getGroups().getFirst().state()).isEqualTo(ReplicaGroups.State.RETIRED);
    cluster.removeScorer("a1");
    cluster.waitUntilHealthy();

    cluster
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.equals(LogProtocol.FETCH));
    for (String nodeId : cluster.getScorerIds()) {
      cluster.getDisk(nodeId).setUnreadable(cluster.listWalPaths(nodeId).getFirst()::equals);
      if (restarts) {
        cluster.startScorer(nodeId);
      }
      cluster.simulator.runForMillis(20_000);
    }
    setLogUnreadable(false);
    cluster.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    cluster.joinPaused = false;

    cluster.flush();
    cluster.waitUntilHealthy();
  }

  @Test
  void deletesAnUnreadableFileOnceItsDataIsCopied() {
    cluster.joinPaused = true;
    cluster.runLoad(2000, 10, "a1", "b1");
    String path = cluster.listWalPaths("b1").getFirst();

    cluster.getDisk("b1").setUnreadable(path::equals);
    cluster.startScorer("b1");

    cluster.simulator.waitUntil(
        "the file is deleted", () -> !cluster.listWalPaths("b1").contains(path), 30_000);
  }

  @Test
  void releasesTruncatedFilesAfterARestartOnFullDisks() {
    cluster.joinPaused = true;
    cluster.runLoad(2000, 10, "a1", "b1");
    cluster.simulator.runForMillis(2000);
    cluster.getScorerIds().forEach(nodeId -> cluster.getDisk(nodeId).setUsableBytes(0));
    cluster.startScorers();
    cluster.simulator.runForMillis(5000);
    boolean wasHealthyWhileFull = cluster.isHealthy();

    cluster.joinPaused = false;

    cluster.simulator.waitUntil(
        "the files are deleted", () -> cluster.listWalPaths("a1").isEmpty(), 30_000);
    assertThat(wasHealthyWhileFull).isFalse();
  }

  @Test
  void refillsAFileThatStaysUnreadable() {
    cluster.joinPaused = true;
    cluster.runLoad(2000, 10, "a1", "b1");
    cluster.getDisk("b1").setUnreadable(cluster.listWalPaths("b1").getFirst()::equals);
    cluster.startScorer("b1");
    cluster.simulator.runForMillis(1000);
    cluster.waitUntilHealthy();
    cluster.getMachine("a1").kill();
    cluster.getMachine("c1").kill();

    cluster.joinPaused = false;
    cluster.simulator.waitUntil(
        "b1 serves every cut",
        () -> cluster.history.getJoinedCutCount() == cluster.history.getCutCount(),
        10_000);
  }

  /** The third member answers, and holds a tail of its own, or has not even indexed its files. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRestartedReplicasRecoverBesideAThirdWhoseDiskHangs(boolean restartsThird) {
    cluster.runLoad(500, 10, "a1", "c1");
    cluster.getMachine("a1").kill();
    cluster.getMachine("b1").kill();
    cluster.history.appendPredictions(cluster.getWriter("c1"), 2);
    cluster.simulator.runForMillis(100);
    if (restartsThird) {
      cluster.startScorer("c1");
    }
    cluster.getDisk("c1").setHang(SimulatedDisk.Hang.ALL_CALLS);
    cluster.startScorer("a1");
    cluster.startScorer("b1");
    cluster.simulator.runForMillis(1000);
    cluster.commitPredictions("a1", 1);

    assertThat(cluster.tryFlush(10_000)).as(cluster::describeState).isTrue();
  }

  private void setLogUnreadable(boolean unreadable) {
    for (String nodeId : cluster.getScorerIds()) {
      cluster.getDisk(nodeId).setUnreadable(path -> unreadable && path.endsWith(".wal"));
    }
  }
}
