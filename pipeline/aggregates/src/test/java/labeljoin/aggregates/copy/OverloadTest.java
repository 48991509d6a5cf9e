package labeljoin.aggregates.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.RequestEncoder;
import labeljoin.core.aggregate.Series;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.testkit.SimulatedDisk;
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
    int memoryBytes = 1 << 20;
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
    HashStore store = new HashStore(SimulatedDisk.createStandalone(), "a", loop);
    SeriesIndex index =
        new SeriesIndex(store, allSeries, SeriesIndex.Shape.DEFAULT, memoryBytes, 0, 0);
    new IndexMaintenance(
            index, store, loop, loop, new IndexMaintenance.SweepPeriod(125, () -> 1 << 20, 125))
        .start();
    RequestEncoder encoder = new RequestEncoder();
    ByteWriter requests = new ByteWriter(1 << 10);
    PredictionRecord record = new PredictionRecord(schema);

    for (int time = 0; time < 10_000; time++) {
      for (int count = 0; count < keysPerMillisecond; count++) {
        record.setMerchantId(time + "-" + count);
        record.eventTime = time;
        encoder.prepareRequest(allSeries.getFirst(), record);
        encoder.writeRequest(requests);
      }
      index.storeRequests(requests.toByteArray());
      requests.truncate(0);
      index.raiseMinRequestTime(time);
      loop.runForMillis(1);
      assertThat(index.getMemoryBytes()).isLessThanOrEqualTo(memoryBytes);
    }

    assertThat(store.getEntryCount())
        .isBetween(1900L * keysPerMillisecond, 2700L * keysPerMillisecond);
  }
}
