package labeljoin.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import labeljoin.core.format.FileVersion;
import labeljoin.core.runtime.EventLoop;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Node n2 copies the versions of one append-only file, which n1 and n3 have. */
class FileVersionCopyTest {
  private static final int VERSION_COUNT = 8;

  private record Node(EventLoop loop, FileStore store) {}

  private final Map<String, Node> nodes = new HashMap<>();
  private final List<FileRef> versions = new ArrayList<>();
  private Simulator simulator;
  private byte[] content;

  @Example
  void readsOnlyTheNewBytesOfEachVersion() {
    startCluster(1);
    for (FileRef version : versions) {
      assertThat(awaitCopy(startCopy(version, true, "n1"))).isTrue();
      keepOnly(List.of(version));
      restartReceiver();
    }
    assertThat(getDisk("n1").getReadByteCount()).isEqualTo(content.length);
    assertThat(getDisk("n2").takeSnapshot().values()).containsExactly(content);
  }

  @Example
  void keepsAnUnreferencedVersionUntilItIsExtended() {
    startCluster(1);
    awaitCopy(startCopy(versions.get(5), true, "n1"));
    CompletableFuture<FileRef> copy = startCopy(versions.getLast(), false, "n1");
    keepOnly(List.of(versions.getLast()));
    assertThat(awaitCopy(copy)).isTrue();
    assertThat(getDisk("n1").getReadByteCount()).isEqualTo(content.length);
  }

  @Example
  void finishesTheCopyOfAVersionThatIsReplacedMeanwhile() {
    startCluster(1);
    getDisk("n1").setReadMicros(100_000);
    CompletableFuture<FileRef> first = startCopy(versions.get(6), false, "n1");
    simulator.runForMillis(50);
    Node source = nodes.get("n1");
    Predicate<String> isRequired = versions.getLast().name()::equals;
    source.loop.execute(
        () -> source.store.deleteUnreferenced(source.store.listNames(), isRequired));
    CompletableFuture<FileRef> second = startCopy(versions.getLast(), true, "n1");
    Node receiver = nodes.get("n2");
    receiver.loop.execute(() -> receiver.store.cancelFetchesUnless(isRequired));
    simulator.runForMillis(10);
    assertThat(first).isNotDone();

    assertThat(awaitCopy(second)).isTrue();
    assertThat(getDisk("n1").getReadByteCount()).isEqualTo(content.length);
    checkHeldVersions();
  }

  @Example
  void removesTheBytesOfAnAbandonedVersion() {
    startCluster(1);
    awaitCopy(startCopy(versions.get(2), true, "n1"));
    awaitCopy(startCopy(versions.get(3), true, "n1"));
    keepOnly(List.of(versions.get(2)));
    assertThat(getDisk("n2").takeSnapshot().values()).containsExactly(getContent(versions.get(2)));
  }

  @Example
  void doesNotExtendADamagedVersion() {
    startCluster(1);
    awaitCopy(startCopy(versions.get(2), true, "n1"));
    getDisk("n2").flipBit(getPath(versions.get(2)));
    awaitCopy(startCopy(versions.get(3), true, "n1"));
    Node receiver = nodes.get("n2");
    receiver.loop.execute(() -> receiver.store.verify(versions.get(2)));
    simulator.runForMillis(1000);
    assertThat(listHeldVersions()).isEmpty();

    assertThat(awaitCopy(startCopy(versions.get(4), true, "n1"))).isTrue();
    assertThat(listHeldVersions()).containsExactly(versions.get(4));
    checkHeldVersions();
  }

  @Example
  void repairsAFileWhoseVersionsAreReplacedFasterThanTheyAreVerified() {
    startCluster(1, 8 << 20, 10_000);
    awaitCopy(startCopy(versions.getFirst(), true, "n1"));
    getDisk("n2").flipBit(getPath(versions.getFirst()));
    getDisk("n2").setReadMicros(100);
    Node receiver = nodes.get("n2");
    receiver.loop.execute(() -> receiver.store.verify(versions.getFirst()));

    for (FileRef version : versions.subList(1, VERSION_COUNT)) {
      if (!awaitCopy(startCopy(version, true, "n1"))) {
        assertThat(awaitCopy(startCopy(version, true, "n1"))).isTrue();
      }
      receiver.loop.execute(
          () ->
              receiver.store.deleteUnreferenced(
                  receiver.store.listNames(), version.name()::equals));
    }

    assertThat(listHeldVersions()).contains(versions.getLast());
    checkHeldVersions();
  }

  @Example
  void doesNotReplaceAnUnreadableVersionByALinkToTheSameBytes() {
    startCluster(1);
    FileRef unreadable = versions.get(2);
    awaitCopy(startCopy(unreadable, true, "n1"));
    awaitCopy(startCopy(versions.get(3), true, "n1"));
    getDisk("n2").setUnreadable(_ -> true);
    Node receiver = nodes.get("n2");
    receiver.loop.execute(() -> receiver.store.verify(unreadable));
    simulator.runForMillis(10);

    assertThat(awaitCopy(startCopy(unreadable, true, "n3"))).isTrue();
    assertThat(getDisk("n3").getReadByteCount()).isEqualTo(unreadable.size());
  }

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void everyNamedVersionIsIntactAfterPowerLossesAndDamagedSources(@ForAll long seed) {
    startCluster(seed);
    SplittableRandom random = simulator.getRandom().split();
    for (int step = 0; step < 30; step++) {
      FileRef version = versions.get(random.nextInt(VERSION_COUNT));
      FileRef other = versions.get(random.nextInt(VERSION_COUNT));
      getDisk("n3").flipBit(getPath(version));
      CompletableFuture<FileRef> copy = startCopy(version, random.nextBoolean(), "n3", "n1");
      CompletableFuture<FileRef> otherCopy = startCopy(other, random.nextBoolean(), "n3");
      if (random.nextBoolean()) {
        simulator.runForMillis(random.nextInt(8));
        restartReceiver();
      } else {
        // A repeated fetch of one version replaces its sources.
        assertThat(awaitCopy(copy) || version.equals(other)).isTrue();
        awaitCopy(otherCopy);
      }
      checkHeldVersions();
      List<FileRef> kept = listHeldVersions().stream().filter(_ -> random.nextBoolean()).toList();
      keepOnly(kept);
      assertThat(listHeldVersions()).isEqualTo(kept);
      checkHeldVersions();
      assertThat(getDisk("n2").takeSnapshot().values())
          .allMatch(bytes -> bytes.length <= kept.getLast().size());
    }
  }

  private void startCluster(long seed) {
    startCluster(seed, 0, 20_000);
  }

  /** The versions share {@code prefixBytes}, and each adds about {@code stepBytes}. */
  private void startCluster(long seed, int prefixBytes, int stepBytes) {
    simulator = new Simulator(seed, TestClusters.createSpec(3));
    SplittableRandom random = simulator.getRandom().split();
    List.of("n1", "n2", "n3").forEach(this::startNode);
    content = new byte[prefixBytes + VERSION_COUNT * stepBytes];
    random.nextBytes(content);
    versions.clear();
    for (int index = VERSION_COUNT - 1; index >= 0; index--) {
      int size =
          content.length - index * stepBytes - (index == 0 ? 0 : random.nextInt(stepBytes - 1000));
      byte[] prefix = Arrays.copyOf(content, size);
      int checksum = FileRef.of("", prefix).checksum();
      String name = new FileVersion("rows.blocks", size, checksum).formatName();
      versions.add(new FileRef(name, size, checksum));
      for (Node source : List.of(nodes.get("n1"), nodes.get("n3"))) {
        source.loop.execute(() -> source.store.write(name, prefix));
      }
    }
    simulator.runForMillis(1000);
  }

  private void startNode(String nodeId) {
    SimulatedProcess process = simulator.getMachine(nodeId).start();
    EventLoop loop = process.createLoop("files");
    FileStore store = new FileStore(process, loop, "files", _ -> {});
    store.startServing();
    nodes.put(nodeId, new Node(loop, store));
  }

  private void restartReceiver() {
    simulator.getMachine("n2").losePower();
    startNode("n2");
  }

  private CompletableFuture<FileRef> startCopy(FileRef file, boolean urgent, String... sourceIds) {
    Node receiver = nodes.get("n2");
    return receiver
        .loop
        .submit(() -> receiver.store.fetch(file, List.of(sourceIds), urgent))
        .thenCompose(copy -> copy);
  }

  private boolean awaitCopy(CompletableFuture<FileRef> copy) {
    return simulator.await(copy.handle((_, failure) -> failure == null), 60_000);
  }

  private void keepOnly(List<FileRef> kept) {
    Set<String> names = kept.stream().map(FileRef::name).collect(Collectors.toSet());
    Node receiver = nodes.get("n2");
    receiver.loop.execute(
        () -> receiver.store.deleteUnreferenced(receiver.store.listNames(), names::contains));
    simulator.runForMillis(1000);
  }

  private List<FileRef> listHeldVersions() {
    List<String> paths = getDisk("n2").listPaths();
    return versions.stream().filter(version -> paths.contains(getPath(version))).toList();
  }

  private void checkHeldVersions() {
    Map<String, byte[]> files = getDisk("n2").takeSnapshot();
    for (FileRef version : listHeldVersions()) {
      byte[] stored = Arrays.copyOf(files.get(getPath(version)), (int) version.size());
      assertThat(Arrays.mismatch(stored, getContent(version))).as(version.name()).isEqualTo(-1);
    }
  }

  private byte[] getContent(FileRef version) {
    return Arrays.copyOf(content, (int) version.size());
  }

  private SimulatedDisk getDisk(String nodeId) {
    return simulator.getMachine(nodeId).getDisk();
  }

  private static String getPath(FileRef version) {
    return "files/" + version.name();
  }
}
