package labeljoin.learning.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.ServedModels.Version;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class OldModelCacheTest {
  private static final byte[] ARTIFACT = Artifacts.createPrior();
  private static final byte[] TABLE = MerchantTable.encode(new long[] {1}, _ -> 1);

  private final Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
  private final List<String> readHashes = new ArrayList<>();
  private CompletableFuture<?> fetch = CompletableFuture.completedFuture(true);
  private final OldModelCache cache = createCache(2L * ARTIFACT.length + TABLE.length);

  @Test
  void evictsTheLeastRecentlyUsedModelAndCountsASharedTableOnce() {
    List.of(1, 2, 1, 3, 1, 2).forEach(number -> simulator.await(loadVersion(number), 1000));

    assertThat(readHashes).containsExactly("1", "table", "2", "3", "2");
  }

  @Test
  void loadsWaitingVersionsOnceAndInAscendingOrder() {
    List<CompletableFuture<Version>> loads =
        IntStream.of(5, 1, 4, 1, 5).mapToObj(this::loadVersion).toList();
    simulator.runForMillis(1000);

    assertThat(loads.stream().map(load -> load.resultNow().number()))
        .containsExactly(5, 1, 4, 1, 5);
    assertThat(readHashes).containsExactly("1", "table", "4", "5");
  }

  @Test
  void aFailedLoadFailsTheVersionsThatWaitedTooLongAndIsNotCached() {
    fetch = new CompletableFuture<>();
    List<CompletableFuture<Version>> loads =
        IntStream.range(1, 9).mapToObj(this::loadVersion).toList();
    simulator.runForMillis(11_000);
    fetch.completeExceptionally(ServiceException.unavailable("no source"));
    fetch = CompletableFuture.completedFuture(true);
    simulator.runForMillis(1000);

    assertThat(loads.getFirst().exceptionNow()).hasMessageContainingAll("version 1", "no source");
    assertThat(loads).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(simulator.await(loadVersion(1), 1000).number()).isEqualTo(1);
  }

  private OldModelCache createCache(long maxBytes) {
    NodeContext context = simulator.getMachines().getFirst().start();
    return new OldModelCache(
        context,
        context.createLoop("model-history"),
        (_, hash) -> {
          readHashes.add(hash);
          return fetch.thenApply(_ -> hash.equals("table") ? TABLE : ARTIFACT);
        },
        maxBytes);
  }

  private CompletableFuture<Version> loadVersion(int number) {
    return cache.loadVersion(
        new PublishedVersion(
            new Manifest(number, number - 1, 1, number, "", 1, List.of(), Map.of(), null),
            new ModelFiles(0, String.valueOf(number), List.of("table")),
            number,
            number));
  }
}
