package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.Example;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The change feed's 410 for examples that were emitted past the retention. */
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

  @Test
  @ExpectedToFail(
      value = "review-2: any later overdue cut makes the 410 depend on the frontiers alone",
      withExceptions = ServiceException.class)
  void aCutWithoutExamplesIsReadableBeforeAnOverdueCut() {
    assertThat(readCutWithoutExamples(/* hasLaterOverdueCut= */ true)).isEmpty();
  }

  @Test
  void aCutWithoutExamplesIsReadable() {
    assertThat(readCutWithoutExamples(/* hasLaterOverdueCut= */ false)).isEmpty();
  }

  /** Cut 2 is within the retention, and its frontiers precede every prediction. */
  private List<Example> readCutWithoutExamples(boolean hasLaterOverdueCut) {
    fixture.applyCut(
        hasLaterOverdueCut ? List.of(fixture.createRecord("a", ORIGIN, 0, 1)) : List.of());
    fixture.time = ORIGIN + 200 * DAY;
    Arrays.fill(fixture.frontiers, ORIGIN - DAY);
    fixture.applyCut(List.of());
    fixture.advanceTime(ORIGIN + 200 * DAY);
    fixture.advanceTime(ORIGIN + 201 * DAY);
    return fixture.readChanges(fixture.stores.getFirst(), 1, 2);
  }

  @Test
  void aCheckpointWithoutTheLastOverdueCutServesTheFeedIfNothingHasExpired() {
    fixture.applyCut(List.of(fixture.createRecord("a", ORIGIN, 0, 1)));
    fixture.advanceTime(ORIGIN + 70 * DAY);
    fixture.advanceTime(ORIGIN + 71 * DAY);
    String manifestName = fixture.stores.getFirst().writeCheckpoint().manifestName();
    fixture.stores.removeFirst().close();
    hideLastOverdueCut(StoreFixture.DIRECTORY + "/" + manifestName);

    PartitionStore store = PartitionStore.open(fixture.createOptions(HashRange.ALL), manifestName);

    assertThat(fixture.readChanges(store, 1, fixture.cut)).isNotEmpty();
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
