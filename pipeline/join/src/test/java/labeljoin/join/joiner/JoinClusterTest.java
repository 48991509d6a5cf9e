package labeljoin.join.joiner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.format.Envelope;
import labeljoin.core.format.FileVersion;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Pages;
import labeljoin.core.join.Shard;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.join.checkpoint.CheckpointCopy;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.query.PageWriter;
import labeljoin.join.query.QueryProtocol;
import labeljoin.join.shuffle.CutFeed;
import labeljoin.join.store.HashRange;
import labeljoin.testkit.PlantedBug;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestExamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One fault at a time. All durations are simulated. */
class JoinClusterTest {
  private final JoinFixture cluster = new JoinFixture(1, 9);
  private final Simulator simulator = cluster.simulator;
  private final List<String> joinerIds = cluster.listNodeIds(Role.JOINER);
  private final SimulatedMachine joiner = simulator.getMachine(joinerIds.getFirst());

  JoinClusterTest() {
    simulator.runForMillis(8000);
  }

  @Test
  void matchesOneStoreAndCheckpointsInEveryZone() {
    simulator.runForMillis(10_000);
    cluster.assertAllReadsMatch();
    JoinProgress progress = cluster.control.get(StateKeys.JOIN_PROGRESS);
    assertThat(progress.checkpointedCut()).isGreaterThan(progress.joinedCut() - 30);
    assertThat(progress.heldLabelCount())
        .isPositive()
        .isEqualTo(cluster.log.heldLabelCounts.get(progress.joinedCut()));
    assertThat(cluster.listRecords())
        .allMatch(
            record ->
                record.epoch() == 1
                    && cluster.findZonesWithCheckpoint(record.checkpoint()).size() == 3);
    assertThat(cluster.control.metadata.values()).allMatch(value -> value.length < 512);
  }

  @Test
  void anUpgradeMarksTheJoinedCutsUntilACheckpointHasThem() {
    cluster.makingCuts = false;
    simulator.runForMillis(5000);
    joinerIds.forEach(id -> simulator.getMachine(id).losePower());
    long joinedCut = cluster.getJoinedCut();
    cluster
        .control
        .metadata
        .subMap("join.partition.", "join.partition/")
        .replaceAll(
            (_, value) ->
                new Envelope("LJJP", 1).wrap(JoinMetadata.PARTITION_ENVELOPE.unwrap(value)));
    cluster.control.startTerm();
    simulator.runForMillis(1000);
    assertThat(cluster.listRecords())
        .map(PartitionRecord::checkpoint)
        .filteredOn(checkpoint -> checkpoint.cut() < joinedCut)
        .isNotEmpty()
        .allMatch(checkpoint -> checkpoint.lastLegacyCut() == joinedCut);

    joinerIds.forEach(cluster::startNode);
    cluster.makingCuts = true;
    simulator.runForMillis(20_000);
    assertThat(cluster.listRecords()).allMatch(record -> record.checkpoint().lastLegacyCut() == 0);
    cluster.assertAllReadsMatch();
  }

  @Test
  void failsOverAndBack() {
    joiner.losePower();
    cluster.waitUntilJoined(2500);
    assertThat(joinerIds.stream().map(cluster::countOwnedPartitions)).containsExactly(0L, 6L, 6L);
    cluster.assertAllReadsMatch();
    assertThat(cluster.control.health.underReplicatedCount()).isEqualTo(12);
    cluster.startNode(joiner.getId());
    cluster.waitUntilSettled();
    assertThat(cluster.countOwnedPartitions(joiner.getId())).isEqualTo(4);
    cluster.assertAllReadsMatch();
  }

  @Test
  void aReadWaitsThroughAFailover() {
    joiner.setPaused(true);
    cluster.assertReadMatches(0, 0, cluster.getJoinedCut());
  }

  @Test
  void anExportSucceedsWithABrokenLinkToOneOwner() {
    simulator.getNetwork().block("reader", joiner.getId());
    cluster.assertReadMatches(0, 0, cluster.getJoinedCut());
  }

  @Test
  void aLookUpSucceedsWithABrokenLinkToItsOwner() {
    simulator.getNetwork().block("reader", joiner.getId());
    for (int index = 0; index < 20; index++) {
      var history = cluster.client.lookUp("unknown-" + index, cluster.getJoinedCut(), 1 << 20);
      assertThat(simulator.await(history, 10_000).records()).isEmpty();
    }
  }

  @Test
  void aScanThatLosesItsCursorFails() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    Pages<ExampleColumns> pages =
        cluster.client.readExampleChanges(0, cluster.getJoinedCut(), ChangeFilter.ALL, false);
    assertThat(simulator.await(pages.readNext(), 1000)).isNotEmpty();
    cluster.startNode(joiner.getId());
    assertThatThrownBy(() -> cluster.readAll(pages))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void aSlowConsumerGetsThroughTheChangeFeed() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    cluster.log.predictionsPerSegment = 0;
    long cut = cluster.getJoinedCut();
    int expectedCount =
        countRows(
            cluster.readAll(cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false)));
    Pages<ExampleColumns> pages =
        cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false);
    int rowCount = 0;
    for (int readCount = 0; readCount < 8; readCount++) {
      rowCount += countRows(simulator.await(pages.readNext(), 1000));
      simulator.runForMillis(100_000);
    }
    assertThat(rowCount).isLessThan(expectedCount);
    assertThat(rowCount + countRows(cluster.readAll(pages))).isEqualTo(expectedCount);
  }

  @Test
  void anExportKeepsItsCursorsWhileItsConsumerReadsOnePage() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    cluster.log.predictionsPerSegment = 0;
    long cut = cluster.getJoinedCut();
    int expectedCount =
        countRows(
            cluster.readAll(cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false)));
    Pages<ExampleColumns> pages =
        cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false);
    int rowCount = countRows(simulator.await(pages.readNext(), 1000));
    cluster.checkPeriodMillis = 5000;
    simulator.runForMillis(200_000);
    assertThat(rowCount + countRows(cluster.readAll(pages))).isEqualTo(expectedCount);
  }

  @Test
  void partitionsThatWaitForTheReplayOfAnotherDoNotMove() {
    String survivorId = joinerIds.get(2);
    simulator.getMachine(survivorId).getProcess().setProcessorCount(16);
    simulator.getMachine(joinerIds.get(0)).kill();
    simulator.runForMillis(4000);
    // No checkpoint commits while the two survivors cannot copy files.
    simulator.getNetwork().block(joinerIds.get(1), survivorId);
    simulator.getNetwork().block(survivorId, joinerIds.get(1));
    simulator.runForMillis(15_000);
    cluster.log.cutReadMillis = 500;
    simulator.getMachine(joinerIds.get(1)).kill();
    for (int second = 0; second < 25; second++) {
      simulator.runForMillis(1000);
      assertThat(cluster.control.health.formatReasons())
          .noneMatch(reason -> reason.contains("makes no progress"));
    }
    assertThat(cluster.countOwnedPartitions(survivorId)).isEqualTo(12);
  }

  @Test
  void theShardsOfTheChangeFeedPartitionIt() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    long cut = cluster.getJoinedCut();
    Function<Shard, List<String>> readShard =
        shard ->
            cluster
                .readAll(
                    cluster.client.readExampleChanges(
                        0, cut, new ChangeFilter(shard, null, false), false))
                .stream()
                .flatMap(batch -> TestExamples.decodeExamples(batch).stream())
                .map(
                    example ->
                        Arrays.toString(example.record())
                            + example.windowIndex()
                            + "/"
                            + example.revision())
                .sorted()
                .toList();
    List<List<String>> shards =
        IntStream.range(0, 3).mapToObj(index -> readShard.apply(new Shard(index, 3))).toList();
    assertThat(shards).noneMatch(List::isEmpty);
    assertThat(shards.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(readShard.apply(Shard.ALL));
  }

  @Test
  void aScanOutlivesSplitsAndHandovers() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    cluster.log.predictionsPerSegment = 1;
    long cut = cluster.getJoinedCut();
    int expectedCount =
        countRows(
            cluster.readAll(cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false)));
    Pages<ExampleColumns> pages =
        cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false);
    int firstCount = countRows(simulator.await(pages.readNext(), 1000));
    IntStream.range(0, 12)
        .forEach(
            index ->
                cluster.addJoiner(
                    "added-" + index,
                    simulator.getMachine(joinerIds.get(index % 3)).getSpec().zone()));
    cluster.control.drainingIds.add(joiner.getId());
    cluster.waitUntilSettled();
    simulator.runForMillis(3000);
    assertThat(joiner.getDisk().listPaths()).isNotEmpty();
    assertThat(firstCount + countRows(cluster.readAll(pages))).isEqualTo(expectedCount);
    simulator.runForMillis(3000);
    assertThat(joiner.getDisk().listPaths()).isEmpty();
  }

  @Test
  void refusesNewExportsBeforeHarmingRunningOnesOrTraining() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    cluster.log.predictionsPerSegment = 1;
    long cut = cluster.getJoinedCut();
    int expectedCount =
        countRows(
            cluster.readAll(cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false)));
    List<Pages<ExampleColumns>> scans =
        IntStream.range(0, 16)
            .mapToObj(_ -> cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false))
            .toList();
    List<Integer> firstCounts =
        scans.stream().map(pages -> countRows(simulator.await(pages.readNext(), 1000))).toList();
    assertThatThrownBy(() -> cluster.assertReadMatches(0, 0, cut))
        .hasMessageContaining("limit of 16 open scans");
    cluster.assertReadMatches(2, 0, cut);
    for (int index = 0; index < scans.size(); index++) {
      assertThat(firstCounts.get(index) + countRows(cluster.readAll(scans.get(index))))
          .isEqualTo(expectedCount);
    }
    cluster.assertReadMatches(0, 0, cut);
  }

  /** A move of 14 slots builds this many copies of the aggregates. */
  @Test
  void buildsOfAggregatesBlockNoOtherScan() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    cluster.log.predictionsPerSegment = 1;
    long cut = cluster.getJoinedCut();
    for (int count = 0; count < 42; count++) {
      CompletableFuture<?> _ = readAggregateChanges(0, cut).readNext();
    }
    simulator.runForMillis(500);

    cluster.assertReadMatches(0, 0, cut);
    cluster.assertReadMatches(2, 0, cut);
    assertThat(cluster.readAll(readAggregateChanges(1, cut))).isNotEmpty();
  }

  /** The copies of the slot with the rows each keep a cursor open on every partition. */
  @Test
  void admitsTheScansOfManySmallCopiesAtOnce() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    cluster.log.predictionsPerSegment = 1;
    long cut = cluster.getJoinedCut();
    int slotIndex =
        IntStream.range(0, 50)
            .filter(index -> !cluster.readAll(readAggregateChanges(1, cut, index, 50)).isEmpty())
            .findFirst()
            .orElseThrow();

    List<CompletableFuture<List<byte[]>>> firstPages =
        IntStream.range(0, 150)
            .mapToObj(_ -> readAggregateChanges(1, cut, slotIndex, 50).readNext())
            .toList();
    simulator.runForMillis(4000);

    assertThat(firstPages).allSatisfy(page -> assertThat(page).isCompleted());
  }

  /** Each export opens cursors, but gets no reply. */
  @Test
  void aScanThatFailsBeforeItsFirstPageClosesItsCursors() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(5000);
    cluster.log.predictionsPerSegment = 1;
    long cut = cluster.getJoinedCut();
    List<Pages<ExampleColumns>> scans =
        IntStream.range(0, 16)
            .mapToObj(_ -> cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false))
            .toList();
    simulator.getNetwork().block(joiner.getId(), cluster.reader.getSelf().id());
    scans.forEach(Pages::readNext);
    simulator.runForMillis(500);
    simulator.getNetwork().heal();
    scans.forEach(Pages::close);
    simulator.runForMillis(4000);

    cluster.assertReadMatches(0, 0, cut);
  }

  private Pages<byte[]> readAggregateChanges(long afterCut, long cut) {
    return readAggregateChanges(afterCut, cut, 0, 1);
  }

  private Pages<byte[]> readAggregateChanges(
      long afterCut, long cut, int slotIndex, int slotCount) {
    Aggregate count =
        new Aggregate(
            Aggregate.MERCHANT_ID, Aggregate.Function.COUNT, Aggregate.NO_INPUT, "1h", 3_600_000);
    return cluster.client.readAggregateChanges(
        new JoinReader.AggregateQuery(
            List.of(new Declaration(0, count)),
            afterCut,
            cut,
            SeriesKey.POSITION_COUNT * slotIndex / slotCount,
            SeriesKey.POSITION_COUNT * (slotIndex + 1) / slotCount,
            0,
            3));
  }

  @Test
  void admitsFewerExportsOfLargeRecords() {
    cluster.log.predictionsPerSegment = 100;
    simulator.runForMillis(3000);
    cluster.log.predictionsPerSegment = 0;
    publishLargestSchema();
    simulator.runForMillis(100);
    long cut = cluster.getJoinedCut();
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 2; count++) {
                simulator.await(
                    cluster.client.readExampleChanges(0, cut, ChangeFilter.ALL, false).readNext(),
                    JoinFixture.TIMEOUT_MILLIS);
              }
            })
        .hasMessageContaining("limit of 1 open scans");
  }

  @Test
  void aReplyWithLargeRecordsOfManyPartitionsFitsInAMessage() {
    var process =
        simulator
            .addMachine(new NodeSpec("extra", "a", List.of(Role.JOINER), "127.0.0.1", 0))
            .start();
    List<Integer> pageCounts = new ArrayList<>();
    process
        .getNetwork()
        .serve(
            QueryProtocol.SCAN,
            process.createLoop("joiner"),
            (_, request) -> {
              pageCounts.add(request.positions().size());
              return CompletableFuture.completedFuture(
                  new QueryProtocol.ScanReply(
                      request.positions().stream()
                          .map(_ -> new PageWriter().takePage(0, 0, true))
                          .toList()));
            });
    cluster.makingCuts = false;
    publishLargestSchema();
    cluster.control.publish(
        PartitionTable.STATE_KEY,
        new PartitionTable(
            IntStream.range(0, 64)
                .mapToObj(
                    index ->
                        new PartitionTable.Route(
                            new HashRange(1024 * index, 1024 * (index + 1)), "extra", 1))
                .toList()));
    simulator.runForMillis(100);

    assertThat(cluster.readAll(cluster.client.readExampleChanges(0, 1, ChangeFilter.ALL, false)))
        .isEmpty();
    assertThat(pageCounts.stream().mapToInt(count -> count).sum()).isEqualTo(64);
    assertThat(Collections.max(pageCounts) * Schema.MAX_FEATURE_COUNT * Schema.MAX_STRING_BYTES)
        .isLessThan(Codec.MAX_MESSAGE_BYTES);
  }

  @Test
  void refusesAScanWhoseOnlyStoreHasJustClosed() {
    var process =
        simulator
            .addMachine(new NodeSpec("extra", "a", List.of(Role.JOINER), "127.0.0.1", 0))
            .start();
    var state = cluster.control.createView(process);
    var loop = process.createLoop("joiner");
    var feed = new CutFeed(process, state, cluster.log, _ -> List.of(), loop);
    var partitions = new OwnedPartitions(process, state, feed, null);
    var pointer = CheckpointPointer.createEmpty(0, 0);
    partitions.openPartition(
        new JoinerProtocol.Assignment(HashRange.ALL, 1, List.of("extra"), pointer, null),
        new CheckpointCopy(pointer),
        null);
    feed.removeSink(partitions.findRunner(HashRange.ALL));
    partitions.findRunner(HashRange.ALL).retire();
    new QueryServer(partitions, state).start(process.getNetwork(), loop);
    simulator.runForMillis(100);
    var request =
        new QueryProtocol.ScanRequest(
            1,
            QueryProtocol.ScanQuery.ofCuts(QueryProtocol.ScanKind.ACTIVITY, 0, 0),
            0,
            1024,
            List.of(new QueryProtocol.PagePosition(HashRange.ALL, 0, 0, 0)));
    assertThatThrownBy(
            () ->
                simulator.await(
                    process.getNetwork().call("extra", QueryProtocol.SCAN, request, 1000, loop),
                    2000))
        .hasMessageContaining("has not applied cut 0");
  }

  @Test
  void aFormerOwnerChangesNothing() {
    pauseAndResumeJoiner();
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
  }

  @Test
  void detectsThePlantedStaleOwner() {
    String failure =
        PlantedBug.STALE_CHECKPOINT_OWNER.call(
            () -> String.valueOf(catchThrowable(new JoinClusterTest()::pauseAndResumeJoiner)));
    assertThat(failure).contains("the checkpointed cut");
  }

  @Test
  void skipsASilentScorer() {
    simulator.getMachine(cluster.listNodeIds(Role.SCORER).getFirst()).setPaused(true);
    cluster.waitUntilJoined(1500);
    cluster.waitUntilJoined(500);
  }

  @Test
  void leavesAJoinerThatCannotReachTheLog() {
    cluster
        .listNodeIds(Role.SCORER)
        .forEach(id -> simulator.getNetwork().block(id, joiner.getId()));
    cluster.waitUntilJoined(20_000);
    assertThat(cluster.countOwnedPartitions(joiner.getId())).isZero();
  }

  @Test
  void refillsEachWipedJoinerInTurn() {
    for (String nodeId : joinerIds) {
      simulator.getMachine(nodeId).kill();
      simulator.getMachine(nodeId).getDisk().wipe("");
      cluster.startNode(nodeId);
      cluster.waitUntilSettled();
    }
    cluster.assertAllReadsMatch();
  }

  @Test
  void repairsADiskOnWhichEveryFileIsDamaged() {
    cluster.damagedZones.add(joiner.getSpec().zone());
    Map<String, byte[]> intact = joiner.getDisk().takeSnapshot();
    // Nothing reads the reserve's content, and its size varies.
    intact.remove(CheckpointReserve.PATH);
    intact.keySet().forEach(joiner.getDisk()::flipBit);
    simulator.runForMillis(30_000);
    cluster.waitUntilSettled();
    joiner
        .getDisk()
        .takeSnapshot()
        .forEach(
            (path, content) -> {
              // The bytes after a version belong to no checkpoint.
              FileVersion version = FileVersion.parseName(path);
              UnaryOperator<byte[]> trim =
                  bytes -> version == null ? bytes : Arrays.copyOf(bytes, (int) version.size());
              assertThat(trim.apply(content))
                  .as(path)
                  .isEqualTo(trim.apply(intact.getOrDefault(path, content)));
            });
    cluster.assertAllReadsMatch();
  }

  @Test
  void leavesAFullDiskAndReturns() {
    joiner.getDisk().setFull(true);
    simulator.runForMillis(10_000);
    cluster.waitUntilJoined(1000);
    assertThat(cluster.countOwnedPartitions(joiner.getId())).isZero();
    assertThat(cluster.control.health.formatReasons())
        .contains("joiner " + joiner.getId() + " is unavailable: its disk is full");
    joiner.getDisk().setFull(false);
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
  }

  @Test
  void leavesAHungDiskUntilItAnswers() {
    joiner.getDisk().setSyncMicros(60_000_000);
    simulator.waitUntil(
        "the joiner owns nothing", () -> cluster.countOwnedPartitions(joiner.getId()) == 0, 25_000);
    joiner.getDisk().setSyncMicros(100);
    for (int second = 0; second < 25; second++) {
      simulator.runForMillis(1000);
      assertThat(cluster.countOwnedPartitions(joiner.getId())).isZero();
    }
    assertThat(cluster.control.get(StateKeys.JOIN_PROGRESS).checkpointedCut())
        .isGreaterThan(cluster.getJoinedCut() - 40);
    cluster.makingCuts = false;
    simulator.waitUntil(
        "the joiner is healthy",
        () -> cluster.control.health.formatReasons().isEmpty(),
        10 * JoinFixture.TIMEOUT_MILLIS);
    cluster.makingCuts = true;
    cluster.waitUntilSettled();
    assertThat(cluster.countOwnedPartitions(joiner.getId())).isEqualTo(4);
  }

  @Test
  void joinsWithOneZoneButMovesNoCheckpoint() {
    joinerIds.subList(1, 3).forEach(id -> simulator.getMachine(id).kill());
    simulator.runForMillis(4000);
    List<PartitionRecord> records = cluster.listRecords();
    simulator.runForMillis(5000);
    cluster.waitUntilJoined(1000);
    assertThat(cluster.listRecords()).isEqualTo(records);
    assertThat(cluster.control.health.formatReasons())
        .contains("join checkpoints wait for a joiner in a second zone");
  }

  @Test
  void splitsForAddedJoinersAndDrainsTheFirstOnes() {
    for (int index = 0; index < 12; index++) {
      cluster.addJoiner(
          "added-" + index, simulator.getMachine(joinerIds.get(index % 3)).getSpec().zone());
    }
    cluster.waitUntilSettled();
    assertThat(cluster.listNodeIds(Role.JOINER))
        .allMatch(id -> cluster.countOwnedPartitions(id) > 0);
    cluster.control.drainingIds.addAll(joinerIds);
    simulator.runForMillis(300);
    assertThat(cluster.control.health.requiredNodeIds()).isEqualTo(joinerIds);
    cluster.waitUntilSettled();
    simulator.runForMillis(3000);
    for (String nodeId : joinerIds) {
      assertThat(simulator.getMachine(nodeId).getDisk().listPaths()).isEmpty();
      simulator.getMachine(nodeId).kill();
      cluster.control.nodes.remove(nodeId);
    }
    cluster.waitUntilJoined(1000);
    cluster.assertAllReadsMatch();
  }

  @Test
  void replacesALostReplicaFromItsZone() {
    cluster.addJoiner("spare", joiner.getSpec().zone());
    cluster.waitUntilSettled();
    joiner.kill();
    simulator.runForMillis(3000);
    assertThat(cluster.control.health.underReplicatedCount()).isPositive();
    simulator.runForMillis(10_000);
    cluster.waitUntilSettled();
    assertThat(cluster.listRecords()).noneMatch(record -> record.hasNode(joiner.getId()));
  }

  @Test
  void aZoneThatReturnsLateAndEmptyGetsBackExactlyItsShare() {
    JoinFixture large = new JoinFixture(1, 27);
    large.waitUntilSettled();
    List<SimulatedMachine> zone =
        large.listNodeIds(Role.JOINER).stream()
            .map(large.simulator::getMachine)
            .filter(machine -> machine.getSpec().zone().equals("a"))
            .toList();
    Supplier<List<List<Object>>> getPlacement =
        () ->
            large.listRecords().stream()
                .map(record -> List.of(record.preferredOwnerId(), record.replicaIds()))
                .toList();
    List<List<Object>> expected = getPlacement.get();
    zone.forEach(SimulatedMachine::kill);
    large.simulator.runForMillis(14_000);
    for (SimulatedMachine machine : zone) {
      machine.getDisk().wipe("");
      large.startNode(machine.getId());
      large.simulator.runForMillis(3000);
      assertThat(getPlacement.get()).isEqualTo(expected);
    }
    large.waitUntilSettled();
    assertThat(getPlacement.get()).isEqualTo(expected);
    large.assertAllReadsMatch();
  }

  @Test
  void waitsForLostCheckpointsUntilAnOperatorGivesThemUp() {
    assertThat(simulator.await(cluster.control.declareDataLost(), 1000)).isEmpty();
    for (String nodeId : joinerIds) {
      cluster.damagedZones.add(simulator.getMachine(nodeId).getSpec().zone());
      simulator.getMachine(nodeId).kill();
      simulator.getMachine(nodeId).getDisk().wipe("");
      cluster.startNode(nodeId);
    }
    simulator.runForMillis(1000);
    long joinedCut = cluster.getJoinedCut();
    simulator.runForMillis(20_000);
    assertThat(cluster.getJoinedCut()).isEqualTo(joinedCut);
    assertThat(cluster.control.health.formatReasons())
        .anyMatch(reason -> reason.contains("waits for a complete copy"));
    assertThat(simulator.await(cluster.control.declareDataLost(), 1000)).hasSize(12);
    cluster.waitUntilSettled();
    assertThat(
            simulator
                .await(
                    cluster.client.lookUp(
                        cluster.log.keys.get(cluster.log.keys.size() - 100).requestId(),
                        cluster.getJoinedCut(),
                        JoinReader.MAX_HISTORY_BYTES),
                    1000)
                .records())
        .isNotEmpty();
  }

  @Test
  void givesUpNoPartitionWhoseHolderIsUpBeforeItsJoinerReports() {
    joinerIds.forEach(nodeId -> simulator.getMachine(nodeId).kill());
    simulator.runForMillis(10_000);
    var _ = joiner.start();
    simulator.runForMillis(1000);

    assertThatThrownBy(() -> simulator.await(cluster.control.declareDataLost(), 1000))
        .hasMessageContaining("has not reported");

    joiner.kill();
    joinerIds.forEach(cluster::startNode);
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15, 25})
  void givesUpAPartitionWhoseRecordIsBeingWritten(int delayMillis) {
    for (String nodeId : joinerIds) {
      cluster.damagedZones.add(simulator.getMachine(nodeId).getSpec().zone());
      simulator.getMachine(nodeId).kill();
      simulator.getMachine(nodeId).getDisk().wipe("");
      cluster.startNode(nodeId);
    }
    simulator.runForMillis(20_000);

    // The update writes every partition's record.
    var _ =
        cluster.startControllerCall(
            ColdStorageProtocol.UPDATE,
            new ColdStorage(new BucketLocation(JoinFixture.COLD_URL, null, null), 3_600_000));
    simulator.runForMillis(delayMillis);

    assertThat(simulator.await(cluster.control.declareDataLost(), 1000)).hasSize(12);
  }

  @Test
  void catchesUpOnCutsThatAreLargerThanItsBuffers() {
    joinerIds.forEach(id -> simulator.getMachine(id).losePower());
    cluster.log.predictionsPerSegment = 1500;
    simulator.runForMillis(500);
    cluster.log.predictionsPerSegment = 1;
    simulator.runForMillis(60_000);
    joinerIds.forEach(cluster::startNode);
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
  }

  @Test
  void stopsAtAForkedHistory() {
    cluster.waitUntilJoined(1000);
    cluster.log.forkHistory();
    assertThatThrownBy(() -> simulator.runForMillis(2000)).hasMessageContaining("forked");
  }

  private void pauseAndResumeJoiner() {
    joiner.setPaused(true);
    simulator.runForMillis(9000);
    joiner.setPaused(false);
    simulator.runForMillis(3000);
  }

  private static int countRows(List<ExampleColumns> batches) {
    return batches.stream().mapToInt(ExampleColumns::getRowCount).sum();
  }

  private void publishLargestSchema() {
    List<Schema.Feature> features =
        new ArrayList<>(cluster.control.get(StateKeys.SCHEMA).features());
    while (features.size() < Schema.MAX_FEATURE_COUNT) {
      features.add(new Schema.Feature("text" + features.size(), FeatureType.STRING, false));
    }
    cluster.control.publish(StateKeys.SCHEMA, new Schema(features));
  }
}
