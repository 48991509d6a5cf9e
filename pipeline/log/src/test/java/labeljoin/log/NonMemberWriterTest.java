package labeljoin.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.log.History.Call;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.Test;

/** A scorer whose own group has no quorum writes to another group. */
class NonMemberWriterTest {
  private static LogCluster startGroups(int groupCount) {
    return LogCluster.startHealthy(
        1,
        IntStream.rangeClosed(1, groupCount)
            .boxed()
            .flatMap(number -> Stream.of("a" + number, "b" + number, "c" + number))
            .toArray(String[]::new));
  }

  @Test
  void commitsOnTwoMembersOfTheOnlyLiveGroupWithoutController() {
    LogCluster cluster = startGroups(6);
    cluster.stopController();
    List<String> downIds =
        cluster.getScorerIds().stream()
            .filter(id -> !Set.of("a1", "a4", "b4").contains(id))
            .toList();
    downIds.forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.simulator.runForMillis(4000);

    List<Call> calls = cluster.runLoad(3000, 5, "a1");
    assertThat(calls).allMatch(call -> call.isAcknowledged() && call.latencyMillis <= 15);
    cluster.startScorer("a1");
    cluster.simulator.waitUntil("a1 is writable", cluster.getWriter("a1")::isWritable, 4000);
    cluster.commitPredictions("a1", 1);

    cluster.getMachine("a1").kill();
    downIds.forEach(cluster::startScorer);
    cluster.startController();
    cluster.flush();
    assertThat(cluster.history.getCalls()).allMatch(Call::isJoined);
  }

  @Test
  void returnsToItsOwnGroup() {
    LogCluster cluster = startGroups(2);
    cluster.stopController();
    Stream.of("b1", "c1").forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.simulator.runForMillis(1500);
    cluster.commitPredictions("a1", 1);
    cluster.startScorer("b1");
    cluster.simulator.runForMillis(1000);

    Stream.of("a2", "b2", "c2").forEach(nodeId -> cluster.getMachine(nodeId).setPaused(true));

    assertThat(cluster.commitPredictions("a1", 1).latencyMillis).isLessThan(10);
  }

  /** The barriers of neither group could find a record that only these two nodes hold. */
  @Test
  void refusesAppendsWhenNoGroupHasTwoMembers() {
    LogCluster cluster = startGroups(2);
    cluster.stopController();
    Stream.of("b1", "c1", "a2", "c2").forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.simulator.runForMillis(3000);

    assertThatThrownBy(() -> cluster.commitPredictions("a1", 1))
        .isInstanceOf(ServiceException.class);
  }

  @Test
  void doesNotCountAnAcknowledgementFromBeforeAWipe() {
    LogCluster cluster = startGroups(2);
    Stream.of("b1", "c1").forEach(nodeId -> cluster.simulator.getNetwork().block("a1", nodeId));
    cluster.simulator.runForMillis(2000);
    Set<String> appendDroppingIds = new HashSet<>(Set.of("b2", "c2"));
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (_, receiverId, _, request) ->
                request instanceof LogProtocol.FetchRequest
                    || (request instanceof LogProtocol.AppendRequest
                        && appendDroppingIds.contains(receiverId)));
    Call call = cluster.history.appendPredictions(cluster.getWriter("a1"), 1);
    cluster.simulator.runForMillis(20);
    cluster.restartWiped("a2", "");
    cluster.simulator.runForMillis(1000);
    assertThat(cluster.getLocalHealth("a2").underReplicatedCount()).as("a2 is refilled").isZero();

    appendDroppingIds.remove("b2");
    cluster.simulator.await(call.future, 1500);
    cluster.getMachine("b2").kill();
    cluster.simulator.getNetwork().setFilter((_, _, _, _) -> false);

    cluster.flush();
    assertThat(call.isJoined()).isTrue();
  }

  @Test
  void doesNotCountAnAcknowledgementOfAReplacedMachine() {
    LogCluster cluster = startWithNonMemberWriter();
    replaceBehindPartition(cluster, "c2", "a2", "b2");
    cluster.simulator.getNetwork().block("a1", "b2");

    checkRefusalOfCallWithOneCurrentCopy(cluster);
  }

  @Test
  void doesNotCountThreeAcknowledgementsIfTwoMachinesWereReplaced() {
    LogCluster cluster = startWithNonMemberWriter();
    replaceBehindPartition(cluster, "c2", "a2", "b2");
    replaceBehindPartition(cluster, "b2", "a2", "c2");

    checkRefusalOfCallWithOneCurrentCopy(cluster);
  }

  @Test
  void commitsOnTheTwoOtherMembersBesideAReplacedMachine() {
    LogCluster cluster = startWithNonMemberWriter();
    replaceBehindPartition(cluster, "a2", "b2", "c2");

    assertThat(cluster.runLoad(1000, 5, "a1"))
        .allMatch(call -> call.isAcknowledged() && call.latencyMillis <= 15);
  }

  /** Makes a1 write to the group of a2, b2 and c2. */
  private static LogCluster startWithNonMemberWriter() {
    LogCluster cluster = startGroups(2);
    Stream.of("b1", "c1").forEach(nodeId -> cluster.simulator.getNetwork().block("a1", nodeId));
    cluster.simulator.runForMillis(2000);
    return cluster;
  }

  /** The previous machine reaches only a1, and neither of them learns of the replacement. */
  private static void replaceBehindPartition(
      LogCluster cluster, String nodeId, String... informedIds) {
    SimulatedMachine previous = cluster.replaceScorer(nodeId, informedIds);
    Stream.of(informedIds)
        .forEach(
            informedId -> cluster.simulator.getNetwork().block(previous.getAddress(), informedId));
    cluster.simulator.runForMillis(1000);
    cluster.waitUntilHealthy();
    assertThat(previous.isRunning()).isTrue();
  }

  private static void checkRefusalOfCallWithOneCurrentCopy(LogCluster cluster) {
    cluster
        .simulator
        .getNetwork()
        .setFilter((_, _, _, request) -> request instanceof LogProtocol.FetchRequest);
    Call call = cluster.history.appendPredictions(cluster.getWriter("a1"), 1);
    cluster.simulator.runUntil(call.future::isDone, 5000);
    cluster.getMachine("a2").kill();

    cluster.flush();
    assertThat(call.isAcknowledged()).isFalse();
  }
}
