package labeljoin.control.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import labeljoin.control.cut.AliasClaims.Outcome;
import labeljoin.core.ServiceException;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AliasClaimsTest {
  private record Claim(long aliasHash, long idHash, long sentMillis) {}

  private final Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
  private final SimulatedProcess process = simulator.getMachine("n1").start();
  private final AliasClaims claims =
      new AliasClaims(process.createLoop("controller"), process.getClock(), this::startFlush);

  private CompletableFuture<Boolean> flush = CompletableFuture.completedFuture(true);
  private long flushStartMillis;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noAliasIsFreeWhileAnotherIdMayBeInNoCut(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Claim> uncovered = new ArrayList<>();
    int freeCount = 0;
    for (int step = 0; step < 3000; step++) {
      simulator.runForMillis(random.nextInt(1 << random.nextInt(10)));
      if (random.nextInt(40) == 0) {
        flush.completeExceptionally(ServiceException.unavailable("no cut"));
      } else if (random.nextInt(5) == 0 && flush.complete(true)) {
        uncovered.removeIf(
            claim -> claim.sentMillis + AliasClaims.CLAIM_MILLIS <= flushStartMillis);
      }
      var claim = new Claim(random.nextInt(100), random.nextInt(1, 4), simulator.getNowMillis());

      if (claimBatch(claim.aliasHash, claim.idHash) == Outcome.FREE) {
        freeCount++;
        assertThat(uncovered)
            .noneMatch(other -> other.aliasHash == claim.aliasHash && other.idHash != claim.idHash);
      }
      uncovered.add(claim);
    }
    assertThat(freeCount).isGreaterThan(1000);
  }

  @Test
  void aNewOrFullTableCallsNoAliasFree() {
    assertThat(claimBatch(-1, 1)).isEqualTo(Outcome.UNKNOWN);
    rotateGenerations();
    assertThat(claimBatch(-2, 1)).isEqualTo(Outcome.FREE);

    claimBatch(LongStream.range(0, 2L * AliasClaims.MAX_CLAIM_COUNT).toArray());

    for (int count = 0; count < 2; count++) {
      assertThat(claimBatch(-3, 1)).isEqualTo(Outcome.UNKNOWN);
      rotateGenerations();
    }
    assertThat(claimBatch(-3, 1)).isEqualTo(Outcome.FREE);
  }

  @Test
  void whileFlushesFailOnlyAConflictWaitsAndOnlyBriefly() {
    claimBatch(-1, 1);
    claimBatch(LongStream.range(0, 2L * AliasClaims.MAX_CLAIM_COUNT).toArray());
    simulator.runForMillis(AliasClaims.CLAIM_MILLIS + 1);
    claimBatch();
    flush.completeExceptionally(ServiceException.unavailable("no cut"));
    simulator.runForMillis(1);

    assertThat(claimBatch(-2, 1)).isEqualTo(Outcome.FREE);
    assertThat(claimBatch(-1, 2)).isEqualTo(Outcome.UNKNOWN);
    rotateGenerations();
    assertThat(claimBatch(-2, 1)).isEqualTo(Outcome.UNKNOWN);
    assertThat(claimBatch(-1, 2)).isEqualTo(Outcome.CONFLICT);
  }

  private void rotateGenerations() {
    simulator.runForMillis(AliasClaims.CLAIM_MILLIS + 1);
    claimBatch();
    flush.complete(true);
    simulator.runForMillis(1);
  }

  private Outcome claimBatch(long... hashes) {
    return claims.claimBatches(new AliasClaims.Request(List.of(hashes))).outcomes().getFirst();
  }

  private CompletableFuture<?> startFlush() {
    flush = new CompletableFuture<>();
    flushStartMillis = simulator.getNowMillis();
    return flush;
  }
}
