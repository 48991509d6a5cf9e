package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.column.PaymentBatchWriter;
import labeljoin.core.ServiceException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The rows of a batch, whose times are checked together, get what each would get alone. */
@Timeout(120)
class BatchTimesTest {
  private static final long MINUTE = 60_000;

  /** A time that is expired, old, current under each of two versions, and too far ahead. */
  private static final long[] OFFSETS = {
    -100_000 * MINUTE, -120 * MINUTE, -20 * MINUTE, -5 * MINUTE, 30 * MINUTE
  };

  private static final int[] EXPECTED_VERSIONS = {-1, 1, 2, 3, -1};

  private final FakeScorer scorer = new FakeScorer();
  private final ManagedChannel channel =
      Grpc.newChannelBuilder(scorer.getGrpcAddress(), InsecureChannelCredentials.create()).build();
  private final long now = System.currentTimeMillis();

  @AfterEach
  void stopScorer() {
    channel.shutdownNow();
    scorer.close();
  }

  @Test
  void givesEachRowTheVersionOrRefusalOfItsOwnTime() throws Exception {
    scorer.models.oldVersion = 1;
    scorer.models.newestVersion = 3;
    scorer.models.newestEffectiveFrom = now - 10 * MINUTE;
    SplittableRandom random = new SplittableRandom(1);
    var stream = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    for (int count = 0; count < 200; count++) {
      int firstKind = random.nextInt(OFFSETS.length);
      int endKind = Math.min(OFFSETS.length, firstKind + random.nextInt(1, 3));
      List<Integer> kinds = random.ints(random.nextInt(1, 9), firstKind, endKind).boxed().toList();
      stream.write(
          createBatch(kinds.stream().map(kind -> OFFSETS[kind] + random.nextInt(1000)).toList()));
      assertThat(stream.read().getModelVersionsList())
          .isEqualTo(kinds.stream().map(kind -> EXPECTED_VERSIONS[kind]).toList());
    }
  }

  @Test
  void checksTheScheduleAgainForTheNextBatch() throws Exception {
    var stream = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    stream.write(createBatch(List.of(0L, 0L, 0L)));
    assertThat(stream.read().getModelVersionsList()).containsOnly(0);

    scorer.models.fresh = false;
    scorer.models.refresh = CompletableFuture.failedFuture(ServiceException.unavailable("no peer"));
    for (List<Long> offsets : List.of(List.of(0L), List.of(0L, 0L, 0L))) {
      stream.write(createBatch(offsets));
      assertThat(stream.read().getModelVersionsList()).containsOnly(-1);
    }
  }

  private PaymentBatch createBatch(List<Long> offsets) {
    PaymentBatchWriter writer = new PaymentBatchWriter(offsets.size());
    offsets.forEach(offset -> writer.addRow("a", now + offset, "m"));
    return writer.build();
  }
}
