package labeljoin.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.log.ReplicaGroups.State;
import labeljoin.core.log.Segment;
import labeljoin.core.record.LogEntries;
import labeljoin.log.History.Call;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import labeljoin.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** Cuts, barriers, truncation and the life of groups. */
class CollectorTest {
  private static boolean hasState(LogCluster cluster, long groupId, State state) {
    return cluster.getGroups().stream()
        .anyMatch(group -> group.id() == groupId && group.state() == state);
  }

  @Test
  void advancesCutsAndWatermarksWithoutWaitingForHungReplica() {
    LogCluster cluster = LogCluster.startHealthy(1, "a1", "b1", "c1");
    cluster.getMachine("c1").kill();
    cluster.runLoad(3000, 2, "a1");
    cluster.startScorer("c1");
    cluster.simulator.waitUntil(
        "c1 is catching up", () -> cluster.getMetric("c1", "log_repaired_bytes_total") > 0, 2000);
    cluster.getMachine("c1").setPaused(true);
    cluster.getController().takeLongestRoundMillis();
    for (int attempt = 0; attempt < 10; attempt++) {
      Call call = cluster.history.appendLabels(cluster.getWriter("b1"), 2, true);
      cluster.simulator.waitUntil(
          "the watermark is in a cut", () -> cluster.history.isWatermarkJoined(call), 600);
    }
    assertThat(cluster.getController().takeLongestRoundMillis()).isLessThan(20);
  }

  /** With a source that answers everything except fetches. */
  @Test
  void catchesUpFromOtherPeerWhenFetchesHang() {
    LogCluster cluster = LogCluster.startHealthy(2, "a1", "b1", "c1");
    cluster.checkpointsPaused = true;
    cluster.runLoad(1000, 2, "a1");
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (_, receiver, endpoint, _) ->
                receiver.equals("a1") && endpoint.equals(LogProtocol.FETCH));
    cluster.restartWiped("c1", "");
    cluster.simulator.waitUntil("c1 is refilled", cluster::isHealthy, 4000);
    assertThat(cluster.getMetric("c1", "log_repaired_bytes_total")).isGreaterThanOrEqualTo(100_000);
  }

  @Test
  void holdsWatermarkUntilLabelsOfAnotherGroupAreCovered() {
    LogCluster cluster = LogCluster.startHealthy(3, "a1", "a2", "b1", "b2", "c1", "c2");
    Stream.of("a1", "b1")
        .forEach(nodeId -> cluster.simulator.getNetwork().block(LogCluster.CONTROLLER_ID, nodeId));
    Call labels = cluster.history.appendLabels(cluster.getWriter("a1"), 2, false);
    cluster.simulator.await(labels.future, 100);
    Call heartbeat = cluster.history.appendLabels(cluster.getWriter("a2"), 0, true);
    Call predictions = cluster.commitPredictions("a2", 1);
    cluster.simulator.runForMillis(2000);
    assertThat(predictions.isJoined()).isTrue();
    assertThat(cluster.history.isWatermarkJoined(heartbeat)).isFalse();

    // The watermark's stream has been truncated by now, so the next term has it from the metadata
    // alone.
    cluster.startScorers();
    cluster.startController();
    cluster.simulator.getNetwork().heal();
    cluster.flush();
    assertThat(cluster.history.isWatermarkJoined(heartbeat)).isTrue();
  }

  @Test
  void splitsBacklogIntoBoundedCutsInWriterOrder() {
    LogCluster cluster = LogCluster.startHealthy(4, "a1", "a2", "b1", "b2", "c1", "c2");
    cluster.stopController();
    List<Call> calls = new ArrayList<>();
    for (int restart = 0; restart < 3; restart++) {
      calls.addAll(cluster.runLoad(1000, 2, "a1"));
      cluster.runLoad(1000, 2, "a2", "b1", "b2", "c1", "c2");
      cluster.startScorer("a1");
    }
    cluster.simulator.runForMillis(1000);
    cluster.startController();
    cluster.flush();
    List<Integer> cutNumbers = calls.stream().map(call -> call.cutNumber).toList();
    assertThat(cutNumbers).isSorted();
    assertThat(Set.copyOf(cutNumbers)).hasSizeGreaterThan(9);
  }

  @Test
  void truncatesOnlyWhatIsCheckpointedAndKeepsStateBounded() {
    LogCluster cluster = LogCluster.startHealthy(5, "a1", "b1", "c1");
    cluster.checkpointsPaused = true;
    cluster.runLoad(5000, 2, "a1");
    assertThat(cluster.getMetric("b1", "log_stored_bytes")).isGreaterThan(500_000);
    cluster.checkpointsPaused = false;
    for (int restart = 0; restart < 100; restart++) {
      cluster.startScorer("a1");
      assertThat(cluster.runLoad(600, 20, "a1", "b1")).allMatch(Call::isAcknowledged);
    }
    cluster.flush();
    cluster.simulator.runForMillis(5000);
    assertThat(cluster.getGroups())
        .singleElement()
        .satisfies(group -> assertThat(group.id()).isGreaterThan(1));
    assertThat(cluster.getMetric("b1", "log_streams")).isLessThanOrEqualTo(24);
    assertThat(cluster.getMetric("b1", "log_stored_bytes")).isLessThan(100_000);
    assertThat(cluster.metadata.values().stream().mapToInt(value -> value.length).sum())
        .isLessThan(2500);
  }

  @Test
  void truncatesThePreviousControllersCutsAsTheyAreCheckpointed() {
    LogCluster cluster = LogCluster.startHealthy(5, "a1", "b1", "c1");
    cluster.checkpointsPaused = true;
    List<Integer> cutCounts = new ArrayList<>();
    for (int step = 0; step < 3; step++) {
      cluster.runLoad(4000, 2, "a1");
      cluster.flush();
      cutCounts.add(cluster.history.getJoinedCutCount());
    }
    double fullBytes = cluster.getMetric("b1", "log_stored_bytes");
    cluster.stopController();
    cluster.startController();

    for (int step = 1; step <= 2; step++) {
      int cut = cutCounts.get(step - 1);
      cluster.published.setValue(StateKeys.JOIN_PROGRESS, new JoinProgress(cut, cut, 0, 0, 0));
      cluster.simulator.runForMillis(5000);
      double expectedShare = 1 - step / 3.0;
      assertThat(cluster.getMetric("b1", "log_stored_bytes") / fullBytes)
          .isBetween(expectedShare - 0.05, expectedShare + 0.15);
    }
  }

  @Test
  void ignoresStreamsOfDeletedGroupOnOldDisk() {
    LogCluster cluster = LogCluster.startHealthy(6, "a1", "b1", "c1");
    cluster.runLoad(300, 5, "a1", "b1");
    Map<String, byte[]> snapshot = cluster.getDisk("c1").takeSnapshot();
    while (cluster.getGroups().getFirst().id() == 0) {
      cluster.startScorer("a1");
      cluster.runLoad(500, 50, "a1");
    }
    cluster.getMachine("c1").kill();
    cluster.getDisk("c1").restoreSnapshot(snapshot);
    cluster.uninformedIds.add("c1");
    cluster.startScorer("c1");
    cluster.waitUntilHealthy();
    cluster.commitPredictions("c1", 1);
    cluster.flush();
    assertThat(cluster.getMetric("c1", "log_streams")).isLessThan(12);
  }

  @Test
  void replacesScorerThatIsGoneForGoodAndNamesItUntilThen() {
    LogCluster cluster = LogCluster.startHealthy(7, "a1", "b1", "c1");
    cluster.joinPaused = true;
    cluster.runLoad(500, 5, "a1", "c1");
    cluster.getMachine("c1").kill();
    assertThat(cluster.runLoad(5000, 20, "a1", "b1")).allMatch(Call::isAcknowledged);
    assertThat(cluster.getController().getHealth().underReplicatedCount()).isPositive();
    assertThat(cluster.getController().getHealth().formatReasons())
        .singleElement()
        .asString()
        .contains("c1 is unreachable");

    cluster.addScorer("c2");
    assertThat(cluster.runLoad(5000, 20, "a1", "b1")).allMatch(Call::isAcknowledged);
    cluster.waitUntilHealthy();
    assertThat(hasState(cluster, 0, State.RETIRED)).isTrue();

    // The spare has the old data, and the retired group no longer needs a quorum.
    cluster.restartWiped("a1", "");
    cluster.waitUntilHealthy();
    cluster.getMachine("b1").kill();
    cluster.joinPaused = false;
    cluster.flush();
    cluster.startScorer("b1");
    cluster.removeScorer("c1");
    cluster.simulator.waitUntil(
        "group 0 is deleted", () -> !hasState(cluster, 0, State.RETIRED), 10_000);
  }

  /** c1 misses the retirement of its group, and a1 forgets it. */
  @Test
  void coversButDoesNotAcknowledgeWhatStaleWriterAppendsToRetiredGroup() {
    LogCluster cluster = LogCluster.startHealthy(8, "a1", "b1", "c1", "c2");
    cluster.simulator.waitUntil("c1 is writable", cluster.getWriter("c1")::isWritable, 1000);
    cluster.getMachine("c1").setPaused(true);
    cluster.simulator.waitUntil(
        "group 0 is retired", () -> hasState(cluster, 0, State.RETIRED), 20_000);
    cluster.simulator.runForMillis(3000);
    cluster.uninformedIds.addAll(List.of("a1", "c1"));
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, _) ->
                endpoint.equals(LogProtocol.SYNC) || endpoint.equals(LogProtocol.POLL));
    cluster.getMachine("c1").setPaused(false);
    Call refused = cluster.history.appendPredictions(cluster.getWriter("c1"), 1);
    cluster.simulator.runForMillis(500);
    assertThat(refused.future).isNotDone();

    cluster.restartWiped("a1", "");
    cluster.simulator.waitUntil("the call completes", refused.future::isDone, 5000);
    assertThat(refused.isAcknowledged()).isFalse();
    cluster.uninformedIds.clear();
    cluster.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    cluster.simulator.waitUntil("the call is in a cut", refused::isJoined, 5000);
  }

  @Test
  void scoresAsNonMemberWithoutControllerAfterBeingReplaced() {
    LogCluster cluster = LogCluster.startHealthy(9, "a1", "b1", "c1", "c2");
    cluster.getMachine("c1").kill();
    cluster.simulator.waitUntil(
        "group 0 is retired", () -> hasState(cluster, 0, State.RETIRED), 20_000);
    cluster.stopController();
    cluster.startScorer("c1");
    cluster.simulator.runForMillis(500);
    Call call = cluster.commitPredictions("c1", 1);
    cluster.startController();
    cluster.flush();
    assertThat(call.isJoined()).isTrue();
  }

  @Test
  void drainsScorerWithoutFailingCallAndKeepsItUntilItsDataIsCopied() {
    LogCluster cluster = LogCluster.startHealthy(10, "a1", "b1", "c1");
    cluster.joinPaused = true;
    cluster.drainingIds.add("c1");
    assertThat(cluster.runLoad(2000, 10, "a1", "c1")).allMatch(Call::isAcknowledged);
    assertThat(cluster.getController().getHealth().requiredNodeIds()).containsExactly("c1");
    cluster.addScorer("c2");
    assertThat(cluster.runLoad(5000, 10, "a1", "c1")).allMatch(Call::isAcknowledged);
    assertThat(cluster.getController().getHealth()).isEqualTo(Health.GOOD);

    cluster.simulator.runForMillis(500);
    Stream.of("a1", "b1", "c1").forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.joinPaused = false;
    cluster.simulator.waitUntil(
        "c2 alone has served every call",
        () -> cluster.history.getCalls().stream().allMatch(Call::isJoined),
        5000);
  }

  @Test
  void requiresAScorerThatIsDrainedWhileNoRoundRuns() {
    LogCluster cluster = LogCluster.startHealthy(30, "a1", "b1", "c1");
    cluster.getController().stopRounds();
    cluster.runLoad(1000, 10, "a1");

    cluster.drainingIds.add("c1");
    cluster.simulator.runForMillis(1000);

    assertThat(cluster.getController().getHealth().requiredNodeIds()).containsExactly("c1");
  }

  @Test
  void mergesGroupsAsClusterGrowsOneScorerAtATime() {
    LogCluster cluster = LogCluster.startHealthy(11, "a1", "b1", "c1");
    for (int index = 2; index <= 5; index++) {
      for (String zone : List.of("a", "b", "c")) {
        cluster.addScorer(zone + index);
        assertThat(cluster.runLoad(1500, 100, "a1", "b1")).allMatch(Call::isAcknowledged);
      }
    }
    cluster.simulator.runForMillis(20_000);
    assertThat(cluster.getGroups()).hasSize(5).allMatch(Group::acceptsStreams);
    assertThat(cluster.getGroups().stream().flatMap(group -> group.nodeIds().stream()))
        .containsExactlyInAnyOrderElementsOf(cluster.getScorerIds());
  }

  @Test
  void fitsRoundOf150ScorersIntoSmallCommit() {
    String[] nodeIds =
        IntStream.range(0, 150)
            .mapToObj(index -> "abc".charAt(index % 3) + Integer.toString(index))
            .toArray(String[]::new);
    LogCluster cluster = LogCluster.startHealthy(12, nodeIds);
    cluster.getScorerIds().stream()
        .filter(id -> id.startsWith("c"))
        .forEach(id -> cluster.getMachine(id).setPaused(true));
    cluster.getController().takeLongestRoundMillis();
    String[] liveIds = Stream.of(nodeIds).filter(id -> !id.startsWith("c")).toArray(String[]::new);
    assertThat(cluster.runLoad(1000, 100, liveIds)).allMatch(Call::isAcknowledged);
    cluster.flush();
    assertThat(cluster.getController().takeLongestRoundMillis()).isLessThan(100);
    assertThat(cluster.metadata.values().stream().mapToInt(value -> value.length).sum())
        .isLessThan(16 << 10);
  }

  /** One stream has carried 40,000 records a second for 180 days, all of it truncated. */
  @Test
  void storesRepairsAndReportsAtTheOffsetsOfHalfAYear() {
    long offset = 40_000L * 270 * 86_400 * 180;
    String streamId = StreamIds.createId("a1", StreamKind.PREDICTIONS, 1, 1, Integer.MAX_VALUE);
    LogCluster cluster = LogCluster.startHealthy(9, "a1", "b1", "c1");
    cluster.stopController();

    byte[] entries = LogEntries.createPadding(100);
    SimulatedProcess writer = cluster.getMachine("a1").getProcess();
    for (String nodeId : List.of("a1", "b1")) {
      writer
          .getNetwork()
          .call(
              nodeId,
              StreamKind.PREDICTIONS.createAppendEndpoint(),
              new LogProtocol.AppendRequest(List.of(new Chunk(streamId, 0, offset, true, entries))),
              1000,
              writer.createLoop("writer"));
    }
    cluster.simulator.runForMillis(100);
    cluster.startScorers();

    cluster.simulator.runForMillis(3000);

    SimulatedProcess poller = cluster.getMachine("a1").getProcess();
    LogProtocol.PollRequest poll =
        new LogProtocol.PollRequest(
            List.of(
                new LogProtocol.GroupOffsets(
                    0, Map.of(streamId, new LogProtocol.StreamOffsets(offset, offset)))));
    LogProtocol.PollReply reply =
        cluster.simulator.await(
            poller
                .getNetwork()
                .call("c1", LogProtocol.POLL, poll, 1000, poller.createLoop("poller")),
            1000);
    assertThat(reply.groups().getFirst().streams())
        .extracting(LogProtocol.StreamReport::length)
        .containsExactly(offset + entries.length);
    Segment segment = new Segment(streamId, 0, offset, offset + entries.length);
    assertThat(cluster.simulator.await(cluster.getReader("c1").read(segment, offset, 1000), 1000))
        .isEqualTo(entries);
  }

  @Test
  void aCopyIgnoresTheWatermarksFromBeforeItsRecovery() {
    LogCluster cluster = LogCluster.startHealthy(31, "a1", "b1", "c1");
    cluster.stopController();
    Call early = cluster.history.appendLabels(cluster.getWriter("a1"), 2, false);
    cluster.simulator.await(early.future, 1000);
    // Its watermark bypasses the history, which would require it in a cut.
    cluster.simulator.await(cluster.getWriter("a1").appendLabels(new byte[0], 0, early.id), 1000);
    prepareCopy(cluster, null);

    for (int term = 0; term < 2; term++) {
      cluster.startController();
      cluster.simulator.runForMillis(3000);
      assertThat(early.isJoined()).isTrue();
      assertThat(cluster.history.isWatermarkJoined(early)).isFalse();
    }

    Call later = cluster.history.appendLabels(cluster.getWriter("a1"), 2, true);
    cluster.simulator.waitUntil(
        "a later watermark is in a cut", () -> cluster.history.isWatermarkJoined(later), 3000);
  }

  @Test
  void aCopyIgnoresAWatermarkThatOnlyItsLastStartedMemberLogged() {
    LogCluster cluster = LogCluster.startHealthy(33, "a1", "b1", "c1");
    cluster.stopController();
    Call early = cluster.history.appendLabels(cluster.getWriter("c1"), 2, false);
    cluster.simulator.await(early.future, 1000);
    cluster.simulator.runForMillis(100);
    Stream.of("a1", "b1").forEach(nodeId -> cluster.getMachine(nodeId).kill());
    // Without a quorum, c1 logs this watermark but does not acknowledge it.
    var _ = cluster.getWriter("c1").appendLabels(new byte[0], 0, early.id);
    cluster.simulator.runForMillis(1000);
    cluster.getMachine("c1").kill();
    Stream.of("a1", "b1").forEach(cluster::startScorer);
    prepareCopy(cluster, null);
    cluster.startController();
    cluster.simulator.runForMillis(3000);

    cluster.startScorer("c1");
    cluster.simulator.runForMillis(10_000);

    assertThat(early.isJoined()).as("the labels are joined").isTrue();
    assertThat(cluster.history.isWatermarkJoined(early))
        .as("the watermark from before the recovery is in a cut")
        .isFalse();
  }

  @Test
  void aCopyJoinsWhatItLoggedInTheGroupOfANewerNode() {
    LogCluster cluster = LogCluster.startHealthy(32, "a1", "b1", "c1");
    cluster.stopController();
    ReplicaGroups laterGroups =
        new ReplicaGroups(
            9, 3, List.of(new ReplicaGroups.Group(2, List.of("a1", "b1", "c2"), State.ACCEPTING)));
    cluster.addScorer("c2");
    cluster.startController();
    cluster.getController().stopRounds();
    cluster.simulator.runForMillis(100);
    cluster.published.setValue(StateKeys.REPLICA_GROUPS, laterGroups);
    cluster.simulator.runForMillis(2000);
    Call call = cluster.commitPredictions("a1", 2);
    cluster.removeScorer("c2");
    prepareCopy(cluster, laterGroups);

    cluster.startController();

    cluster.simulator.waitUntil("the call is joined", call::isJoined, 10_000);
  }

  private static void prepareCopy(LogCluster cluster, ReplicaGroups laterGroups) {
    cluster.startController();
    FakeController term = cluster.getController();
    term.stopRounds();
    cluster.simulator.await(
        term.getLoop()
            .submit(() -> LogCoordinator.prepareCopy(term, laterGroups).thenApply(_ -> true))
            .thenCompose(written -> written),
        1000);
  }
}
