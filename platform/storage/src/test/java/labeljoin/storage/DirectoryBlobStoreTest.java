package labeljoin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.BlobStore;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class DirectoryBlobStoreTest {
  private final Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
  private final SimulatedMachine machine = simulator.getMachine("n1");
  private BlobStore store = openStore();

  @Test
  void putsAndDeletionsSurviveAPowerLoss() {
    await(store.put("a/kept", new byte[] {1, 2, 3}));
    await(store.put("a/deleted", new byte[1]));
    await(store.delete("a/deleted"));
    machine.losePower();
    store = openStore();

    assertThat(await(store.readRange("a/kept", 1, 2))).containsExactly(2, 3);
    assertFailure(store.readRange("a/kept", 2, 2), ErrorCode.UNAVAILABLE);
    assertFailure(store.readRange("a/deleted", 0, 1), ErrorCode.NOT_FOUND);
  }

  @Test
  void listsAPrefixInPages() {
    await(store.put("b/other", new byte[1]));
    for (int index = 0; index <= 1000; index++) {
      await(store.put("a/%04d".formatted(index), new byte[2]));
    }

    BlobStore.Page first = await(store.list("a/", null));
    BlobStore.Page second = await(store.list("a/", first.nextToken()));

    assertThat(first.entries()).hasSize(1000).startsWith(new BlobStore.Entry("a/0000", 2));
    assertThat(second.entries()).containsExactly(new BlobStore.Entry("a/1000", 2));
    assertThat(second.nextToken()).isNull();
  }

  @Test
  void refusesAKeyThatLeavesTheDirectory() {
    assertThatThrownBy(() -> store.put("../a", new byte[1])).hasMessageContaining("must match");
  }

  private BlobStore openStore() {
    SimulatedProcess process = machine.start();
    return new DirectoryBlobStore(process.getDisk(), "blobs", process.createLoop("blobs"));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulator.await(future, 1000);
  }

  private void assertFailure(CompletableFuture<?> future, ErrorCode code) {
    assertThatThrownBy(() -> await(future))
        .isInstanceOfSatisfying(
            ServiceException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }
}
