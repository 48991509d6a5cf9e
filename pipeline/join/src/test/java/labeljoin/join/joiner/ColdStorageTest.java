package labeljoin.join.joiner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinReader;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.HashRange;
import labeljoin.testkit.SimulatedBucket;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The join with a bucket. A day lasts 10 s, and the reference store has no bucket. */
class ColdStorageTest {
  private static final String CONFIG_YAML =
      TestClusters.CONFIG_YAML
          + "cold_storage: {url: '"
          + JoinFixture.COLD_URL
          + "', hot_period: 6h}";
  static final PipelineConfig CONFIG = ConfigParser.parse(CONFIG_YAML);
  private static final PipelineConfig SHORT_RETENTION =
      ConfigParser.parse(CONFIG_YAML.replace(", 7d, 30d, 60d", "").replace("180d", "4d"));

  private JoinFixture cluster;
  private Simulator simulator;
  private SimulatedBucket bucket;

  @Test
  void canBeEnabledLaterAndThenKeepsItsLocation() {
    startCluster(ConfigParser.parse(TestClusters.CONFIG_YAML), 30_000);

    assertThat(bucket.getRequestCount(SimulatedBucket.Operation.PUT)).isZero();

    bucket.setAvailable(false);
    updateSettings("s3://misspelled", 1000);
    simulator.runForMillis(8000);
    assertThat(listReasons()).anyMatch(reason -> reason.contains("timed out"));
    updateSettings(JoinFixture.COLD_URL, 1000);
    bucket.heal();
    cluster.log.predictionsPerSegment = 0;
    simulator.runForMillis(20_000);
    assertThat(getStatus().coldByteCount()).isPositive();
    assertThat(listReasons()).isEmpty();
    cluster.assertAllReadsMatch();
    assertThatThrownBy(() -> updateSettings("s3://other", 1000))
        .hasMessageContaining("cannot change");
    assertThat(updateSettings(JoinFixture.COLD_URL, 2000).settings().hotPeriodMillis())
        .isEqualTo(2000);
    cluster.control.startTerm();
    simulator.runForMillis(4000);
    assertThat(getStatus().settings().hotPeriodMillis()).isEqualTo(2000);
  }

  /** With another region alone, both settings name the same objects. */
  @ParameterizedTest
  @ValueSource(strings = {"s3://bucket/misspelled", JoinFixture.COLD_URL})
  void aCorrectedLocationKeepsOnlyTheCommittedUploads(String firstUrl) {
    startCluster(ConfigParser.parse(TestClusters.CONFIG_YAML), 30_000);
    cluster.callController(
        ColdStorageProtocol.UPDATE,
        new ColdStorage(new BucketLocation(firstUrl, null, "other"), 1000));
    simulator.waitUntil(
        "an upload exists",
        () -> bucket.getObjects().keySet().stream().anyMatch(path -> !path.endsWith("probe")),
        30_000);

    assertThat(updateSettings(JoinFixture.COLD_URL, 1000).coldByteCount()).isZero();
    cluster.control.startTerm();
    simulator.runForMillis(20_000);
    cluster.log.predictionsPerSegment = 0;
    simulator.runForMillis(60_000);

    assertThat(bucket.getObjects().keySet())
        .filteredOn(path -> !path.endsWith("probe"))
        .isNotEmpty()
        .allMatch(path -> path.startsWith(JoinFixture.COLD_URL));
    assertThat(listReasons()).isEmpty();
    cluster.assertAllReadsMatch();
  }

  @Test
  void anOutageOfAnHourMovesNoPartitionAndChangesNoAnswer() {
    startCluster(CONFIG, 30_000);
    List<Long> epochs = listEpochs();
    bucket.setAvailable(false);
    simulator.runForMillis(5000);
    long joinedCut = cluster.getJoinedCut();
    cluster.makingCuts = false;

    cluster.checkPeriodMillis = 20_000;
    simulator.runForMillis(3_600_000);

    assertThat(cluster.getJoinedCut()).isEqualTo(joinedCut).isLessThan(cluster.log.getNewestCut());
    assertThat(listReasons()).anyMatch(reason -> reason.contains("the join waits"));
    assertThat(listEpochs()).isEqualTo(epochs);

    bucket.heal();
    simulator.waitUntil(
        "all cuts are joined", () -> cluster.getJoinedCut() == cluster.log.getNewestCut(), 10_000);
    cluster.assertAllReadsMatch();
  }

  @Test
  void aLookUpMissesNoJoinedRecordWhileAReplayReadsTheBucket() {
    startCluster(CONFIG, 30_000);
    cluster.makingCuts = false;
    simulator.waitUntil(
        "all cuts are joined", () -> cluster.getJoinedCut() == cluster.log.getNewestCut(), 10_000);
    long hotFromTime = simulator.getEventTime() - 6 * 3_600_000;
    bucket.setLatencyMillis(200);
    simulator.getMachine("n1").kill();

    var lookUps =
        cluster.log.keys.stream()
            .filter(key -> key.eventTime() > hotFromTime)
            .map(key -> cluster.client.lookUp(key.requestId(), cluster.getJoinedCut(), 1 << 20))
            .toList();
    simulator.runForMillis(JoinFixture.TIMEOUT_MILLIS);

    assertThat(lookUps.stream().filter(lookUp -> !lookUp.isCompletedExceptionally()))
        .isNotEmpty()
        .noneMatch(lookUp -> lookUp.resultNow().records().isEmpty());
  }

  @Test
  void aJoinerThatAloneCannotUseTheBucketGivesUpItsPartitions() {
    startCluster(CONFIG, 30_000);
    bucket.disconnectNode("n1");
    simulator.waitUntil("n1 owns nothing", () -> cluster.countOwnedPartitions("n1") == 0, 45_000);
    cluster.waitUntilJoined(15_000);
    cluster.assertAllReadsMatch();
    assertThat(listReasons()).anyMatch(reason -> reason.contains("joiner n1"));

    bucket.heal();
    cluster.waitUntilSettled();
    assertThat(cluster.countOwnedPartitions("n1")).isPositive();
  }

  @Test
  void aRestartedJoinerGetsNoPartitionBackBeforeItHasReachedTheBucket() {
    startCluster(CONFIG, 20_000);
    simulator.getMachine("n1").kill();
    simulator.waitUntil("n1 owns nothing", () -> cluster.countOwnedPartitions("n1") == 0, 10_000);
    List<Long> epochs = listEpochs();
    bucket.disconnectNode("n1");
    cluster.startNode("n1");
    simulator.runForMillis(20_000);
    assertThat(listEpochs()).isEqualTo(epochs);

    bucket.heal();
    simulator.waitUntil(
        "n1 owns a partition", () -> cluster.countOwnedPartitions("n1") > 0, 45_000);
  }

  @Test
  void aLostObjectIsReportedAndNeverTakenForAMissingRow() {
    startCluster(CONFIG, 30_000);
    cluster.log.predictionsPerSegment = 0;
    Map<String, byte[]> objects = new TreeMap<>(bucket.getObjects());
    cluster.removedObjects.addAll(objects.keySet());
    objects.keySet().forEach(path -> bucket.replaceObject(path, null));
    simulator.runForMillis(7000);
    cluster.listNodeIds(Role.JOINER).forEach(cluster::startNode);
    simulator.runForMillis(25_000);

    assertThat(listReasons())
        .anyMatch(reason -> reason.matches(".*(has lost objects|not exist).*"));
    assertThatThrownBy(
            () ->
                simulator.await(
                    cluster.client.lookUp(
                        "id-0", cluster.getJoinedCut(), JoinReader.MAX_HISTORY_BYTES),
                    JoinFixture.TIMEOUT_MILLIS))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));

    objects.forEach(bucket::replaceObject);
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
  }

  @Test
  void anEmptyDiskCopiesNoColdBlock() {
    startCluster(CONFIG, 20_000);
    cluster.log.predictionsPerSegment = 0;
    // The last open block is sealed after 38 s, and then moves too.
    simulator.runForMillis(70_000);
    SimulatedMachine machine = simulator.getMachine("n1");

    machine.kill();
    cluster.damagedZones.add(machine.getSpec().zone());
    machine.getDisk().restoreSnapshot(Map.of());
    cluster.startNode("n1");
    simulator.runForMillis(3000);
    cluster.waitUntilSettled();

    assertThat(machine.getDisk().listPaths())
        .anyMatch(path -> path.endsWith(".cold"))
        .noneMatch(path -> path.endsWith(".blocks"));
    assertThat(
            machine.getProcess().getMetrics().getValue("bucket_bytes_total", "operation", "read"))
        .isZero();
    cluster.assertAllReadsMatch();
  }

  @Test
  void expiryFreesTheBucketAfterSplitsAndSparesWhatIsNotItsOwn() {
    startCluster(SHORT_RETENTION, 20_000);
    String ownKey = new ColdFileId(HashRange.ALL, 1, "abandoned").getKey(0);
    String futureKey = new ColdFileId(HashRange.ALL, 1 << 30, "later").getKey(0);
    Set<String> sparedPaths =
        Set.of(
            JoinFixture.COLD_URL + "/other-cluster/" + ownKey,
            JoinFixture.COLD_URL + "/test/" + futureKey,
            JoinFixture.COLD_URL + "/test/blocks/0/notes.txt",
            JoinFixture.COLD_URL + "/test/probe");
    sparedPaths.forEach(path -> bucket.replaceObject(path, new byte[1]));
    bucket.replaceObject(JoinFixture.COLD_URL + "/test/" + ownKey, new byte[1]);
    int partitionCount = cluster.listRecords().size();
    IntStream.range(0, 12)
        .forEach(
            index ->
                cluster.addJoiner("added-" + index, "abc".substring(index % 3, index % 3 + 1)));
    cluster.waitUntilSettled();
    assertThat(cluster.listRecords()).hasSizeGreaterThan(partitionCount);

    // Until the trainer advances, nothing expires, and only the orphans go.
    cluster.log.predictionsPerSegment = 0;
    simulator.runForMillis(40_000);
    Set<String> expectedPaths = new TreeSet<>(cluster.listNamedObjects());
    assertThat(expectedPaths).isNotEmpty();
    expectedPaths.addAll(sparedPaths);
    assertThat(bucket.getObjects().keySet()).isEqualTo(expectedPaths);

    simulator.runForMillis(15_000);
    cluster.control.publish(StateKeys.TRAINING_PROGRESS, createProgress(cluster.getJoinedCut()));
    simulator.runForMillis(40_000);
    assertThat(bucket.getObjects().keySet()).isEqualTo(sparedPaths);
  }

  @Test
  void aBackupKeepsOnlyWhatBecameGarbageWhileItRan() {
    startCluster(CONFIG, 10_000);
    cluster.control.publish(JoinBackup.BACKUP_CUT, 1L);
    String path =
        JoinFixture.COLD_URL + "/test/" + new ColdFileId(HashRange.ALL, 1, "abandoned").getKey(0);
    bucket.replaceObject(path, new byte[1]);
    simulator.runForMillis(40_000);
    assertThat(bucket.getObjects()).containsKey(path);

    cluster.control.publish(JoinBackup.BACKUP_CUT, 2L);
    simulator.runForMillis(25_000);
    assertThat(bucket.getObjects().keySet()).doesNotContain(path);
  }

  @Test
  void anOlderCopyOfTheClusterDeletesNoObjectOfTheOriginal() {
    JoinFixture original = new JoinFixture(2, TestClusters.createSpec(3, CONFIG));
    original.simulator.runForMillis(20_000);
    Set<String> paths = original.listNamedObjects();
    assertThat(paths).isNotEmpty();

    startCluster(CONFIG, 0);
    paths.forEach(path -> bucket.replaceObject(path, new byte[1]));
    simulator.runForMillis(50_000);
    assertThat(bucket.getObjects().keySet()).containsAll(paths);
    assertThat(listReasons()).anyMatch(reason -> reason.contains("another copy of this cluster"));
  }

  @Test
  void aMarkedCopyReadsTheBucketAndChangesNoObject() {
    startCluster(CONFIG, 20_000);
    List<String> joinerIds = cluster.listNodeIds(Role.JOINER);
    for (String nodeId : joinerIds) {
      simulator
          .getMachine(nodeId)
          .start()
          .getIdentityDisk()
          .writeAtomically(NodeContext.COPY_MARKER, new byte[0]);
    }
    simulator.runForMillis(1000);
    putLegacyObject(1);
    Set<String> paths = Set.copyOf(bucket.getObjects().keySet());
    long readCount = bucket.getRequestCount(SimulatedBucket.Operation.READ);

    joinerIds.forEach(cluster::startNode);
    simulator.runForMillis(50_000);

    assertThat(bucket.getObjects().keySet()).isEqualTo(paths);
    assertThat(bucket.getRequestCount(SimulatedBucket.Operation.READ)).isGreaterThan(readCount);
    assertThat(listReasons()).anyMatch(reason -> reason.contains("a copy of the data directories"));
  }

  @Test
  void anUpgradedCopyDeletesNoLaterUploadOfAnEarlierRelease() {
    startCluster(CONFIG, 10_000);
    cluster.makingCuts = false;
    simulator.runForMillis(5000);
    List<String> joinerIds = cluster.listNodeIds(Role.JOINER);
    joinerIds.forEach(id -> simulator.getMachine(id).losePower());
    cluster
        .control
        .metadata
        .subMap("join.partition.", "join.partition/")
        .replaceAll(
            (_, value) ->
                new Envelope("LJJP", 1).wrap(JoinMetadata.PARTITION_ENVELOPE.unwrap(value)));
    String ownPath = putLegacyObject(cluster.log.getNewestCut());
    String foreignPath = putLegacyObject(cluster.log.getNewestCut() + 1);
    cluster.control.startTerm();
    simulator.runForMillis(1000);
    joinerIds.forEach(cluster::startNode);
    cluster.makingCuts = true;
    for (int termCount = 0; termCount < 2; termCount++) {
      simulator.runForMillis(35_000);
      assertThat(bucket.getObjects().keySet()).contains(foreignPath);
      assertThat(listReasons()).anyMatch(reason -> reason.contains("another copy of this cluster"));
      cluster.control.startTerm();
    }

    bucket.replaceObject(foreignPath, null);
    simulator.waitUntil(
        "the copy deletes its own garbage",
        () -> !bucket.getObjects().containsKey(ownPath),
        40_000);
  }

  /** Returns the path of a new object whose key names no {@code UploadOrigin}. */
  private String putLegacyObject(long startCut) {
    String path =
        JoinFixture.COLD_URL
            + "/test/"
            + new ColdFileId(HashRange.ALL, startCut, "legacy").getKey(0);
    bucket.replaceObject(path, new byte[1]);
    return path;
  }

  @Test
  void declaringDataLostGivesUpALostObject() {
    startCluster(CONFIG, 20_000);
    cluster.removedObjects.addAll(bucket.getObjects().keySet());
    cluster.removedObjects.forEach(path -> bucket.replaceObject(path, null));
    cluster.listNodeIds(Role.JOINER).forEach(cluster::startNode);
    simulator.runForMillis(25_000);
    assertThat(simulator.await(cluster.control.declareDataLost(), 5000)).isNotEmpty();
    cluster.waitUntilJoined(30_000);
    // Backups copy the objects that a checkpoint names.
    simulator.waitUntil(
        "no lost object is named",
        () -> Collections.disjoint(cluster.listNamedObjects(), cluster.removedObjects),
        30_000);
  }

  @Test
  void declaringDataLostRecoversAnObjectThatNoCheckpointNames() {
    startCluster(ConfigParser.parse(TestClusters.CONFIG_YAML), 10_000);
    updateSettings(JoinFixture.COLD_URL, 1000);
    cluster.log.predictionsPerSegment = 100;
    simulator.waitUntil(
        "an upload exists",
        () -> bucket.getObjects().keySet().stream().anyMatch(path -> !path.endsWith("probe")),
        30_000);
    simulator.runForMillis(100);
    cluster.removedObjects.addAll(bucket.getObjects().keySet());
    cluster.removedObjects.removeAll(cluster.listNamedObjects());
    cluster.removedObjects.removeIf(path -> path.endsWith("probe"));
    cluster.removedObjects.forEach(path -> bucket.replaceObject(path, null));
    simulator.runForMillis(1000);
    cluster.log.predictionsPerSegment = 0;
    simulator.runForMillis(25_000);
    assertThat(listReasons()).anyMatch(reason -> reason.contains("the join waits"));

    List<String> losses = simulator.await(cluster.control.declareDataLost(), 5000);
    cluster.waitUntilJoined(30_000);
    assertThat(losses).isEmpty();
  }

  @Test
  void declaringDataLostGivesUpAnObjectInBothHalvesOfASplit() {
    String upperOwnerId = removeObjectOfSplitPartition();
    // Its new process does not know of the loss.
    simulator.getMachine(upperOwnerId).kill();
    cluster.startNode(upperOwnerId);
    simulator.runForMillis(1000);

    assertThat(simulator.await(cluster.control.declareDataLost(), 20_000)).hasSizeGreaterThan(1);

    simulator.waitUntil(
        "no lost object is named",
        () -> Collections.disjoint(cluster.listNamedObjects(), cluster.removedObjects),
        60_000);
  }

  @Test
  void theUpperHalfOfASplitReportsALostObjectOfItsParent() {
    String upperOwnerId = removeObjectOfSplitPartition();

    assertThat(listReasons())
        .anyMatch(reason -> reason.contains(upperOwnerId + ": the bucket has lost objects"));
  }

  /**
   * Removes an object that partitions of different owners share, and waits for their listings.
   * Returns the owner of the last of those partitions.
   */
  private String removeObjectOfSplitPartition() {
    startCluster(CONFIG, 20_000);
    cluster.log.predictionsPerSegment = 0;
    Set<String> paths = cluster.listNamedObjects();
    for (int index = 0; index < 6; index++) {
      cluster.addJoiner("added-" + index, "abc".substring(index % 3, index % 3 + 1));
    }
    cluster.waitUntilSettled();
    PartitionTable table = cluster.control.get(PartitionTable.STATE_KEY);
    for (String path : paths) {
      HashRange range = ColdFileId.parseKey(path.substring(path.indexOf("blocks/"))).range();
      String upperOwnerId = table.findRoute(range.endSlot() - 1).ownerId();
      if (!upperOwnerId.equals(table.findRoute(range.startSlot()).ownerId())) {
        cluster.removedObjects.add(path);
        bucket.replaceObject(path, null);
        simulator.runForMillis(35_000);
        return upperOwnerId;
      }
    }
    throw new AssertionError("no cold object is shared by partitions of different owners");
  }

  @Test
  void declaringDataLostSparesAnObjectThatIsUnreachableOrHasReturned() {
    startCluster(CONFIG, 20_000);
    Map<String, byte[]> objects = new TreeMap<>(bucket.getObjects());
    cluster.removedObjects.addAll(objects.keySet());
    objects.keySet().forEach(path -> bucket.replaceObject(path, null));
    simulator.runForMillis(15_000);
    objects.forEach(bucket::replaceObject);
    bucket.setAvailable(false);
    assertThat(simulator.await(cluster.control.declareDataLost(), 5000)).isEmpty();
    bucket.heal();
    assertThat(simulator.await(cluster.control.declareDataLost(), 5000)).isEmpty();
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
  }

  @Test
  void theObjectsOfAnEarlierCheckpointStayWhileTheyHaveLiveRows() {
    startCluster(CONFIG, 0);
    // A file mixes rows that have expired with ones that stay live.
    cluster.log.maxAgeMillis = CONFIG.retentionMillis() + 20 * 86_400_000L;
    simulator.runForMillis(20_000);
    Set<String> paths = cluster.listNamedObjects();
    cluster.log.predictionsPerSegment = 0;
    cluster.control.publish(StateKeys.TRAINING_PROGRESS, createProgress(cluster.getJoinedCut()));
    simulator.runForMillis(45_000);
    assertThat(bucket.getObjects().keySet()).containsAll(paths);
  }

  private void startCluster(PipelineConfig config, long runMillis) {
    cluster = new JoinFixture(1, TestClusters.createSpec(3, config));
    simulator = cluster.simulator;
    bucket = simulator.getBucket();
    simulator.runForMillis(runMillis);
  }

  private static TrainingProgress createProgress(long cut) {
    return new TrainingProgress(
        null,
        0,
        cut,
        cut,
        false,
        false,
        null,
        Double.NaN,
        Double.NaN,
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  private ColdStorageProtocol.Status getStatus() {
    return cluster.callController(ColdStorageProtocol.GET_STATUS, Endpoint.Empty.INSTANCE);
  }

  private ColdStorageProtocol.Status updateSettings(String url, long hotPeriodMillis) {
    return cluster.callController(
        ColdStorageProtocol.UPDATE,
        new ColdStorage(new BucketLocation(url, null, null), hotPeriodMillis));
  }

  private List<Long> listEpochs() {
    return cluster.listRecords().stream().map(PartitionRecord::epoch).toList();
  }

  private List<String> listReasons() {
    return cluster.control.nodeReasons.values().stream().flatMap(List::stream).toList();
  }
}
