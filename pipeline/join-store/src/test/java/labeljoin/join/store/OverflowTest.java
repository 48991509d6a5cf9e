package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.Shard;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;

/** One request id with far more label events and records than the store's memory holds. */
class OverflowTest {
  private static final int MEMORY_BYTES = 256 << 10;
  private static final int EVENT_COUNT = 60_000;
  private static final int EVENTS_PER_CUT = 100;
  private static final int CUT_COUNT = EVENT_COUNT / EVENTS_PER_CUT;

  /** Decoding all events once would allocate about ten times as much. */
  private static final long MAX_ALLOCATED_BYTES = 1 << 20;

  private final StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, MEMORY_BYTES, 512);

  @Test
  void aLabelAndAReadAllocateLittleAfterManyEventsAndRevisions() {
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(List.of(fixture.createRecord("p", ORIGIN, 0, 1)));
    applyInCuts(index -> createLabel(index, index / EVENTS_PER_CUT % 2 == 0));
    fixture.reopenStore(0);
    Runnable redeliverAndRead =
        () -> {
          fixture.applyCut(List.of(createLabel(0, true)));
          fixture.readExamples(0);
        };
    redeliverAndRead.run();
    fixture.reopenStore(0);

    assertThat(measureAllocatedBytes(redeliverAndRead)).isLessThan(MAX_ALLOCATED_BYTES);
    for (int cut : new int[] {1, 2, 3, CUT_COUNT / 2, CUT_COUNT + 1}) {
      var query = new ExampleQuery(0, cut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
      Example example = fixture.readExamples(query).getFirst();
      assertThat(example.revision()).isEqualTo(cut);
      assertThat(example.outcome().label()).isEqualTo(1 - cut % 2);
    }
    assertThat(getStore().lookUp("p", fixture.cut).labels()).hasSize(EVENT_COUNT);
  }

  @Test
  void aRecordAllocatesLittleAfterManyRecords() {
    fixture.setTime(ORIGIN + HOUR);
    applyInCuts(index -> fixture.createRecord("p", ORIGIN, index % 1000, index));
    Runnable redeliver = () -> fixture.applyCut(List.of(fixture.createRecord("p", ORIGIN, 7, 7)));
    redeliver.run();
    fixture.reopenStore(0);

    assertThat(measureAllocatedBytes(redeliver)).isLessThan(MAX_ALLOCATED_BYTES);
    assertThat(getStore().lookUp("p", fixture.cut).records()).hasSize(EVENT_COUNT);
    assertThat(fixture.readExamples(0)).extracting(Example::revision).containsExactly(10);
  }

  @Test
  void aLookUpStopsAtItsSizeLimit() {
    applyInCuts(index -> createLabel(index, true));
    Runnable lookUp =
        () ->
            assertThatThrownBy(() -> getStore().lookUp("p", fixture.cut, 1000))
                .isInstanceOfSatisfying(
                    ServiceException.class,
                    e -> assertThat(e.getCode()).isEqualTo(ErrorCode.TOO_LARGE));
    lookUp.run();
    fixture.reopenStore(0);

    assertThat(measureAllocatedBytes(lookUp)).isLessThan(MAX_ALLOCATED_BYTES);
  }

  @Test
  void unmatchedEventsAreCountedOnceAndListedInSmallPages() {
    applyInCuts(index -> createLabel(index, true));
    fixture.splitStore(0, new SplittableRandom(1));
    fixture.applyCut(List.of(createLabel(0, true), createLabel(EVENT_COUNT - 1, true)));
    assertThat(fixture.getHeldLabelCount()).isEqualTo(EVENT_COUNT);
    fixture.advanceTime(ORIGIN + 181 * DAY);
    assertThat(fixture.getHeldLabelCount()).isZero();

    Set<LabelEvent> listed = new HashSet<>();
    Cursor<LabelEvent> cursor = fixture.findOwner("p").readUnmatchedLabels(fixture.cut);
    for (boolean remaining = true; remaining; ) {
      List<LabelEvent> page = new ArrayList<>();
      remaining = cursor.readPage(page);
      assertThat(page.size()).isLessThan(EVENT_COUNT / 20);
      page.forEach(event -> assertThat(listed.add(event)).isTrue());
    }
    assertThat(listed.size()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void aClaimAndAMoveOfManyEventsReportProgress() {
    applyInCuts(index -> createLabel(index, true));
    fixture.setTime(ORIGIN + HOUR);
    long progressCount = getStore().getProgressCount();
    fixture.applyCut(List.of(fixture.createRecord("p", ORIGIN - 10 * DAY, 0, 1)));
    assertThat(fixture.getHeldLabelCount()).isZero();
    assertThat(getStore().getProgressCount()).isGreaterThan(progressCount + 20);
    fixture.applyCut(List.of(fixture.createRecord("p", ORIGIN, 0, 2)));

    JoinReader.History history = getStore().lookUp("p", fixture.cut);
    assertThat(history.labels().size()).isEqualTo(EVENT_COUNT);
    assertThat(history.examples().stream().filter(example -> example.outcome().label() == 1))
        .extracting(Example::eventTime)
        .containsExactly(ORIGIN);
  }

  @Test
  void aCheckpointWithMoreInlineEventsThanTheLimitOpensAndOverflows() {
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(List.of(fixture.createRecord("p", ORIGIN, 0, 1)));
    fixture.applyCut(IntStream.range(0, 50).mapToObj(index -> createLabel(index, true)).toList());
    getStore().writeCheckpoint();
    fixture.memoryBytes = 4 << 10;
    fixture.reopenStore(0);
    fixture.applyCut(List.of(createLabel(49, true), createLabel(50, false)));
    fixture.reopenStore(0);

    JoinReader.History history = getStore().lookUp("p", fixture.cut);
    assertThat(history.labels()).hasSize(51);
    assertThat(history.examples()).extracting(Example::revision).containsExactly(3);
  }

  private PartitionStore getStore() {
    return fixture.stores.getFirst();
  }

  private void applyInCuts(IntFunction<Object> createEntry) {
    for (int first = 0; first < EVENT_COUNT; first += EVENTS_PER_CUT) {
      fixture.applyCut(
          IntStream.range(first, first + EVENTS_PER_CUT).mapToObj(createEntry).toList());
      fixture.finishMaintenance(0);
    }
  }

  private static LabelEvent createLabel(int revision, boolean fraud) {
    return new LabelEvent("p", ORIGIN, revision, fraud ? LabelValue.FRAUD : LabelValue.LEGIT, 0, 0);
  }

  private static long measureAllocatedBytes(Runnable action) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
