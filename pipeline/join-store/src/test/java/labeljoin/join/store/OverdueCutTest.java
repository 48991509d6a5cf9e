package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import labeljoin.core.format.Envelope;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;

/** The change feed's 410 after a failover from a joiner of release 0.4.0. */
class OverdueCutTest {
  private final StoreFixture fixture = new StoreFixture();

  @Test
  void aCheckpointWithoutTheLastOverdueCutReportsMissedExamples() {
    fixture.applyCut(List.of(fixture.createRecord("a", ORIGIN, 0, 1)));
    fixture.advanceTime(ORIGIN + 200 * DAY);
    fixture.advanceTime(ORIGIN + 201 * DAY);
    String manifestName = fixture.stores.getFirst().writeCheckpoint().manifestName();
    fixture.stores.removeFirst().close();
    hideLastOverdueCut(StoreFixture.DIRECTORY + "/" + manifestName);

    PartitionStore store = PartitionStore.open(fixture.createOptions(HashRange.ALL), manifestName);

    assertThatThrownBy(() -> fixture.readChanges(store, 1, fixture.cut))
        .hasMessageContaining("past the retention");
  }

  /** The decoder skips an unknown name. */
  private void hideLastOverdueCut(String path) {
    byte[] bytes = fixture.disk.readAll(path);
    Envelope envelope = new Envelope("LJJM", Envelope.readFormatVersion(bytes));
    String content = new String(envelope.unwrap(bytes), StandardCharsets.ISO_8859_1);
    fixture.disk.writeAtomically(
        path,
        envelope.wrap(
            content
                .replace("lastOverdueCut", "anUnknownField")
                .getBytes(StandardCharsets.ISO_8859_1)));
  }
}
