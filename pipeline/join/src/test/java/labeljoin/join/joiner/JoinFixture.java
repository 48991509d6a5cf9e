package labeljoin.join.joiner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Pages;
import labeljoin.core.join.Shard;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.checkpoint.CheckpointCatalog;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.query.ActivitySum;
import labeljoin.join.query.JoinClient;
import labeljoin.join.shuffle.ShuffleSource;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.partition.PartitionStore;
import labeljoin.storage.FileRef;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.testkit.TestExamples;

/**
 * The production join on simulated machines, between a {@link FakeLog} and a {@link
 * FakeControlPlane}. It checks the invariants at every cut, and compares the cluster's answers with
 * those of the reference store.
 */
final class JoinFixture {
  static final long TIMEOUT_MILLIS = 120_000;
  static final String COLD_URL = "s3://bucket/prefix";
  private static final long CUT_PERIOD_MILLIS = 250;

  final Simulator simulator;
  final FakeControlPlane control;
  final FakeLog log;
  final JoinClient client;

  /** Zones whose disk a test has damaged. Each counts as a copy for the durability invariant. */
  final Set<String> damagedZones = new TreeSet<>();

  /** Objects that a test has removed from the bucket. */
  final Set<String> removedObjects = new TreeSet<>();

  boolean makingCuts = true;

  /** The time between cuts, and between checks of the invariants. */
  long checkPeriodMillis = CUT_PERIOD_MILLIS;

  private final Map<String, CheckpointCatalog> catalogs = new HashMap<>();
  final SimulatedProcess reader;
  private final ClusterState readerState;
  private JoinProgress lastProgress = new JoinProgress(0, 0, 0, 0, 0);

  JoinFixture(long seed, int nodeCount) {
    this(seed, TestClusters.createSpec(nodeCount));
  }

  JoinFixture(long seed, ClusterSpec spec) {
    simulator = new Simulator(seed, spec);
    control = new FakeControlPlane(simulator);
    log = new FakeLog(simulator);
    control.startTerm();
    control.nodes.keySet().forEach(this::startNode);
    reader =
        simulator
            .addMachine(new NodeSpec("reader", "a", List.of(Role.TRAINER), "127.0.0.1", 0))
            .start();
    readerState = control.createView(reader);
    client = new JoinClient(reader, readerState);
    simulator.scheduleMillis(CUT_PERIOD_MILLIS, this::addCut);
  }

  void startNode(String nodeId) {
    SimulatedProcess process = simulator.getMachine(nodeId).start();
    ClusterState state = control.createView(process);
    if (process.getSelf().hasRole(Role.SCORER)) {
      ShuffleSource.start(process, state, log);
    }
    if (process.getSelf().hasRole(Role.JOINER)) {
      Joiner.start(process, state, log, _ -> listNodeIds(Role.SCORER).subList(0, 3));
    }
  }

  void addJoiner(String nodeId, String zone) {
    NodeSpec spec = new NodeSpec(nodeId, zone, List.of(Role.JOINER), "127.0.0.1", 0);
    simulator.addMachine(spec);
    control.nodes.put(nodeId, spec);
    startNode(nodeId);
  }

  List<String> listNodeIds(Role role) {
    return control.nodes.values().stream()
        .filter(node -> node.hasRole(role))
        .map(NodeSpec::id)
        .toList();
  }

  List<PartitionRecord> listRecords() {
    return control.metadata.subMap("join.partition.", "join.partition/").values().stream()
        .map(value -> JoinMetadata.PARTITION_ENVELOPE.decode(value, PartitionRecord.class))
        .toList();
  }

  long countOwnedPartitions(String nodeId) {
    return listRecords().stream().filter(record -> record.ownerId().equals(nodeId)).count();
  }

  /** Sends a command of {@link ColdStorageProtocol} to the controller. */
  <Q> ColdStorageProtocol.Status callController(
      Endpoint<Q, ColdStorageProtocol.Status> endpoint, Q request) {
    return simulator.await(startControllerCall(endpoint, request), TIMEOUT_MILLIS);
  }

  <Q, R> CompletableFuture<R> startControllerCall(Endpoint<Q, R> endpoint, Q request) {
    return readerState.callController(endpoint, request, 5000, reader.createLoop("admin"));
  }

  /** Returns the objects that the committed checkpoints name, as {@code URL/KEY}. */
  Set<String> listNamedObjects() {
    Set<String> paths = new TreeSet<>();
    for (PartitionRecord record : listRecords()) {
      if (record.checkpoint().coldByteCount() > 0) {
        findZonesWithCheckpoint(record.checkpoint());
        for (ColdFile file :
            catalogs.get("join/" + record.checkpoint().getCatalogName()).listColdFiles()) {
          IntStream.range(0, file.partCount())
              .forEach(part -> paths.add(COLD_URL + "/test/" + file.id().getKey(part)));
        }
      }
    }
    return paths;
  }

  long getJoinedCut() {
    JoinProgress progress = control.get(StateKeys.JOIN_PROGRESS);
    return progress == null ? 0 : progress.joinedCut();
  }

  /** Waits until the next cut is joined. */
  void waitUntilJoined(long timeoutMillis) {
    long cut = log.getNewestCut() + 1;
    simulator.waitUntil("cut " + cut + " is joined", () -> getJoinedCut() >= cut, timeoutMillis);
  }

  /** Waits until every partition has all copies and its preferred owner. */
  void waitUntilSettled() {
    long deadlineMillis = simulator.getNowMillis() + TIMEOUT_MILLIS;
    do {
      assertThat(simulator.getNowMillis())
          .as("settling: %s", control.health)
          .isLessThan(deadlineMillis);
      simulator.runForMillis(2000);
    } while (!control.health.equals(Health.GOOD)
        || !listRecords().stream()
            .allMatch(
                record ->
                    record.ownerId().equals(record.preferredOwnerId())
                        && record.formerReplicaIds().isEmpty()));
    waitUntilJoined(TIMEOUT_MILLIS);
  }

  /**
   * Returns the zones that have every file of the checkpoint, whether or not the file is intact.
   */
  Set<String> findZonesWithCheckpoint(CheckpointPointer pointer) {
    Set<String> zones = new TreeSet<>();
    for (NodeSpec node : control.nodes.values()) {
      SimulatedDisk disk = simulator.getMachine(node.id()).getDisk();
      Set<String> paths = new HashSet<>(disk.listPaths());
      String path = "join/" + pointer.catalog().name();
      if (paths.contains(path)
          && (catalogs.containsKey(path) || loadCatalog(disk, path, pointer.catalog()))
          && catalogs.get(path).files().stream()
              .allMatch(file -> paths.contains("join/" + file.name()))) {
        zones.add(node.zone());
      }
    }
    return zones;
  }

  private boolean loadCatalog(SimulatedDisk disk, String path, FileRef file) {
    byte[] content = disk.takeSnapshot().get(path);
    if (file.matches(content)) {
      catalogs.put(path, CheckpointCatalog.decode(content));
    }
    return catalogs.containsKey(path);
  }

  void assertAllReadsMatch() {
    long cut = getJoinedCut();
    for (int kind = 0; kind < 6; kind++) {
      assertReadMatches(kind, kind % 2 == 0 ? 0 : cut / 2, cut);
    }
    if (log.hasAliases) {
      assertSameItems(client.readAliasConflicts(cut), log.reference.readAliasConflicts(cut));
    }
    makingCuts = false;
    simulator.waitUntil(
        "all cuts are joined", () -> getJoinedCut() == log.getNewestCut(), TIMEOUT_MILLIS);
    long joinedCut = getJoinedCut();
    for (FakeLog.RecordKey key : log.keys.subList(0, Math.min(log.keys.size(), 20))) {
      var history = client.lookUp(key.requestId(), joinedCut, JoinReader.MAX_HISTORY_BYTES);
      assertThat(encodeValue(simulator.await(history, TIMEOUT_MILLIS).records()))
          .isEqualTo(
              encodeValue(
                  log.reference
                      .lookUp(key.requestId(), joinedCut, JoinReader.MAX_HISTORY_BYTES)
                      .records()));
    }
    makingCuts = true;
  }

  /**
   * Compares one of six kinds of read with the reference, or throws the read's {@link
   * ServiceException}.
   */
  void assertReadMatches(int kind, long afterCut, long cut) {
    PartitionStore reference = log.reference;
    JoinReader.ExampleQuery examples =
        new JoinReader.ExampleQuery(
            (int) (cut % 2), cut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
    JoinReader.TrainingQuery training =
        new JoinReader.TrainingQuery(afterCut, cut, Long.MIN_VALUE, Long.MAX_VALUE, 1);
    var layout = ExampleColumns.Layout.of(simulator.getCluster().config().initialSchema(), false);
    switch (kind) {
      case 0 ->
          assertThat(
                  assertSameExamples(
                      client.readExampleChanges(afterCut, cut, ChangeFilter.ALL, false),
                      reference.readExampleChanges(
                          afterCut, cut, Shard.ALL, layout, Integer.MAX_VALUE)))
              .isSortedAccordingTo(Comparator.comparingLong(Example::cut));
      case 1 ->
          assertSameExamples(
              client.readExamples(examples, false),
              reference.readExamples(examples, layout, Integer.MAX_VALUE));
      case 2 ->
          assertSameItems(
              client.readTrainingChanges(training), reference.readTrainingChanges(training));
      case 3 ->
          assertSameItems(
              client.readLabelEffects(afterCut, cut), reference.readLabelEffects(afterCut, cut));
      case 4 -> {
        ActivitySum expected = new ActivitySum();
        readAll(reference.readActivity(afterCut, cut)).forEach(expected::add);
        assertThat(encodeValue(simulator.await(client.readActivity(afterCut, cut), TIMEOUT_MILLIS)))
            .isEqualTo(encodeValue(expected.toActivity()));
      }
      default -> {
        String requestId = "id-" + simulator.getRandom().nextInt(log.keys.size() + 10);
        assertThat(
                encodeValue(
                    simulator.await(
                        client.lookUp(requestId, cut, JoinReader.MAX_HISTORY_BYTES),
                        TIMEOUT_MILLIS)))
            .isEqualTo(encodeValue(reference.lookUp(requestId, cut)));
      }
    }
  }

  <T> List<T> readAll(Pages<T> pages) {
    List<T> items = new ArrayList<>();
    while (items.addAll(simulator.await(pages.readNext(), TIMEOUT_MILLIS))) {}
    return items;
  }

  static List<Example> toExamples(List<ExampleColumns> batches) {
    return batches.stream().flatMap(batch -> TestExamples.decodeExamples(batch).stream()).toList();
  }

  private List<Example> assertSameExamples(
      Pages<ExampleColumns> pages, Cursor<ExampleColumns> cursor) {
    return assertSameItems(toExamples(readAll(pages)), toExamples(readAll(cursor)));
  }

  private <T> void assertSameItems(Pages<T> pages, Cursor<T> cursor) {
    assertSameItems(readAll(pages), readAll(cursor));
  }

  private static <T> List<T> assertSameItems(List<T> actual, List<T> expected) {
    assertThat(actual.size()).as("item count").isEqualTo(expected.size());
    assertThat(actual.stream().map(JoinFixture::encodeValue).sorted().toList())
        .isEqualTo(expected.stream().map(JoinFixture::encodeValue).sorted().toList());
    return actual;
  }

  private static <T> List<T> readAll(Cursor<T> cursor) {
    List<T> items = new ArrayList<>();
    while (cursor.readPage(items)) {}
    return items;
  }

  private static String encodeValue(Object value) {
    return new String(Codec.encode(value), StandardCharsets.ISO_8859_1);
  }

  private void addCut() {
    if (makingCuts) {
      control.publish(StateKeys.NEWEST_CUT, log.addCut());
    }
    checkInvariants();
    simulator.scheduleMillis(checkPeriodMillis, this::addCut);
  }

  private void checkInvariants() {
    for (JoinProgress progress : control.takePublishedProgress()) {
      assertThat(progress.joinedCut())
          .as("the joined cut")
          .isGreaterThanOrEqualTo(lastProgress.joinedCut());
      assertThat(progress.checkpointedCut())
          .as("the checkpointed cut")
          .isBetween(lastProgress.checkpointedCut(), progress.joinedCut());
      lastProgress = progress;
    }
    log.deletedCut = lastProgress.checkpointedCut();
    Set<String> missingObjects = listNamedObjects();
    missingObjects.removeIf(simulator.getBucket().getObjects()::containsKey);
    assertThat(missingObjects)
        .as("the missing objects of committed checkpoints")
        .isSubsetOf(removedObjects);
    for (PartitionRecord record : listRecords()) {
      if (record.checkpoint().catalog() != null) {
        Set<String> zones = findZonesWithCheckpoint(record.checkpoint());
        zones.addAll(damagedZones);
        assertThat(zones).as("the zones that hold %s", record).hasSizeGreaterThanOrEqualTo(2);
      }
    }
  }
}
