package labeljoin.aggregates.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.storage.KeyValueStore;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedStore;
import org.junit.jupiter.api.Test;

/** A copy's queue, cache and store stay bounded, whatever arrives. */
class OverloadTest {
  private final ManualLoop loop = new ManualLoop();

  @Test
  void aLoopRefusesRequestsWhileOneHasWaitedForTooLong() {
    SheddingLoop shedding = new SheddingLoop(loop, loop, 200);
    loop.skipMillis(1000);
    shedding.execute(() -> {});
    loop.skipMillis(200);
    assertThat(shedding.isStalled()).isFalse();
    loop.skipMillis(1);
    assertThat(shedding.isStalled()).isTrue();

    loop.runForMillis(0);

    assertThat(shedding.isStalled()).isFalse();
  }

  @Test
  void aFloodOfNewKeysLeavesTheStoreAsFastAsItArrives() {
    int keysPerMillisecond = 10;
    int cacheBytes = 64 << 10;
    Schema schema =
        ConfigParser.parse(
                """
                features: []
                aggregates: [{name: count, key: merchant_id, function: count, window: 2s}]
                label_sources: [{name: issuer}]
                """)
            .initialSchema();
    List<Series> allSeries =
        Series.listSeries(Declaration.listDeclarations(schema), new IdHasher(1));
    KeyValueStore store = new SimulatedStore(SimulatedDisk.createStandalone(), "a");
    SeriesIndex index =
        new SeriesIndex(store, allSeries, SeriesIndex.Shape.DEFAULT, cacheBytes, 0, 0);
    new ExpirySweep(index, loop, 125).start();
    PredictionRecord record = new PredictionRecord(schema);

    for (int time = 0; time < 10_000; time++) {
      for (int count = 0; count < keysPerMillisecond; count++) {
        record.setMerchantId(time + "-" + count);
        KeyRows request = Objects.requireNonNull(allSeries.getFirst().createChange(record));
        allSeries.getFirst().addPayment(request.rows(), record, time, 0, 0);
        index.countRequest(request);
      }
      index.raiseMinRequestTime(time);
      loop.runForMillis(1);
    }

    assertThat(index.getCacheBytes()).isLessThanOrEqualTo(cacheBytes);
    assertThat(store.listEntries(new byte[0], Integer.MAX_VALUE).size())
        .isBetween(1900 * keysPerMillisecond, 2700 * keysPerMillisecond);
  }
}
