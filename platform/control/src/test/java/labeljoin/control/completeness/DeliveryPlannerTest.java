package labeljoin.control.completeness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.LabelSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feed 1 pauses on day 20, and feed 0 goes on to day 25. Every label is an hour late. */
class DeliveryPlannerTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long PROVEN_FRONTIER = 19 * DAY;
  private static final long HEALTHY_FRONTIER = 24 * DAY;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
      features: [{name: amount, type: float32}]
      label_sources: [{name: customer, partitions: 2}]
      windows: [1d]
      retention: 180d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """);

  private final DeliveryHistory history = new DeliveryHistory(CONFIG);
  private DeliveryHistory batch = history.createBatch();
  private SourceProgress progress = SourceProgress.NONE;

  @Test
  void passesAPausedFeedWithASmallShare() {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, 100);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void waitsForAFeedThatCarriedABurstThoughItsOverallShareIsSmall() {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 5, 6, 100);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void doesNotLetDeclinesStandInForFraud() {
    addEvents(0, false, 0, 19, 100_000);
    addEvents(0, true, 0, 19, 1000);
    addEvents(1, true, 0, 19, 100);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void waitsForAFeedThatCarriesTheReversals() {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, false, 0, 19, 20);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void doesNotTakeSilenceForNoFraud() {
    addEvents(0, false, 0, 19, 100_000);
    addEvents(0, true, 0, 19, 100);
    // The paused feed's watermark has not passed these, so they say nothing about its share.
    addEvents(0, true, 20, 25, 10_000);
    assertThat(planFrontier()).isEqualTo(PROVEN_FRONTIER);
  }

  @Test
  void waitsForAnyPartitionOfASourceWhoseHistoryWasImportedIntoOne() {
    addImportedEvents(0, 19, 10_000);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void doesNotTakeABackDatedLabelForTheEndOfTheImport() {
    addImportedEvents(0, 19, 10_000);
    history.append(batch, createCut(25 * DAY, 20 * DAY, 20 * DAY));
    batch = history.createBatch();
    addEvents(1, true, 2, 3, 1);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void doesNotLetImportedLabelsDiluteTheShareOfAPartition() {
    addImportedEvents(0, 10, 2000);
    addEvents(0, true, 10, 19, 1800);
    addEvents(1, true, 10, 19, 45);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void passesAPausedFeedWhoseShareHasBeenSmallSinceTheImport() {
    addImportedEvents(0, 10, 10_000);
    addEvents(0, true, 10, 19, 9000);
    addEvents(1, true, 10, 19, 45);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void waitsForAnyPartitionAfterAnImportThatOverlapsTheFeeds() {
    addImportedEvents(0, 19, 10_000);
    addEvents(1, true, 10, 11, 1);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void passesAPausedFeedWhoseShareHasBeenSmallDuringAndSinceTheImport() {
    addImportedEvents(0, 10, 10_000);
    addEvents(0, true, 10, 19, 9000);
    addEvents(1, true, 0, 19, 95);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void passesAPausedFeedOnceThereIsHistorySinceTheUpgrade() {
    addEvents(0, true, 0, 10, 5000);
    restoreAsFormat1();
    addEvents(0, true, 10, 19, 5000);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void waitsForAnyPartitionOfASourceWithTooFewDeclinesToShowTheirPartitions() {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, 100);
    addEvents(0, false, 0, 19, 7);
    assertHeldAnHourBeforeTheWatermark();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void trustsNoPartitionInAHistoryOfAnEarlierRelease(int pausedFeedEventCount) {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, pausedFeedEventCount);
    restoreAsFormat1();
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void passesAPausedFeedThatHasNeverHadALabel() {
    addEvents(0, true, 0, 19, 10_000);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void passesAPausedFeedWithASmallShareAfterTheImportOfOneLabel() {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, 100);
    addImportedEvents(18, 19, 1);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void passesAPausedFeedAfterASmallImportThatIsSpreadOverTheHistory() {
    addEvents(0, true, 0, 19, 2000);
    addEvents(1, true, 0, 19, 6);
    addImportedEvents(0, 19, 12);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void passesAPausedFeedAfterASmallImportThatFollowsALargeOne() {
    addImportedEvents(0, 10, 10_000);
    addEvents(0, true, 10, 19, 9000);
    addEvents(1, true, 10, 19, 45);
    addImportedEvents(18, 19, 1);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 10_000})
  void waitsForAFeedThatMayHaveCarriedTheImportedLabels(int importedCount) {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, 160);
    addImportedEvents(5, 6, importedCount);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void waitsForAnyPartitionAfterAnUnreportedImportThatOverlapsTheFeeds() {
    addEvents(0, true, 0, 19, 10_000);
    restoreAsFormat1();
    addEvents(1, true, 10, 11, 1);
    assertHeldAnHourBeforeTheWatermark();
  }

  @ParameterizedTest
  @ValueSource(longs = {18 * DAY, 22 * DAY, Times.NONE})
  void noEstimatePassesTheAliasWatermark(long aliasWatermark) {
    addEvents(0, true, 0, 19, 10_000);
    progress = new SourceProgress(Map.of(), Map.of(), aliasWatermark, List.of(0));
    assertThat(planFrontier()).isEqualTo(Math.max(PROVEN_FRONTIER, aliasWatermark));
  }

  @Test
  void theAliasWatermarkLimitsNoOtherSource() {
    addEvents(0, true, 0, 19, 10_000);
    progress = new SourceProgress(Map.of(), Map.of(), DAY, List.of());
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  /** The first source's second partition is paused and has never had a label. */
  @ParameterizedTest
  @CsvSource({"19,20,19", "19,23,22", "19,25,24", "5,20,24"})
  void anAddedSourceCountsByItsWatermarkUntilItHasHistory(
      int addedDay, int watermarkDay, int expectedDay) {
    PipelineConfig config =
        CONFIG.applyChange(
            ConfigChange.addSource(new LabelSource("added", 1, 0, addedDay * DAY), null));
    addEvents(0, true, 0, 19, 10_000);
    CutSummary cut = createCut(25 * DAY, 25 * DAY, 20 * DAY, watermarkDay * DAY);
    DeliveryPlanner planner = new DeliveryPlanner(CONFIG, history);
    planner.setConfig(config);
    history.append(batch, cut);

    assertThat(planner.planFrontiers(cut, cut.time(), cut.watermarks(), progress, true).frontiers())
        .containsExactly(expectedDay * DAY);
  }

  private void restoreAsFormat1() {
    record Saved(long cut, List<WindowHistory.Saved> windows) {}
    history.restore(
        new Envelope("LJDH", 1).encode(new Saved(1, List.of(batch.getWindow(0).save()))));
    batch = history.createBatch();
  }

  private static CutSummary createCut(long time, long... watermarks) {
    return new CutSummary(1, time, new long[] {PROVEN_FRONTIER}, new double[] {1}, watermarks);
  }

  private void assertHeldAnHourBeforeTheWatermark() {
    assertThat(planFrontier()).isBetween(20 * DAY - 2 * HOUR, 20 * DAY - HOUR);
  }

  private void addImportedEvents(int fromDay, int toDay, int count) {
    addEvents(0, true, fromDay, toDay, count, /* attributed= */ false);
  }

  private void addEvents(int feedIndex, boolean fraud, int fromDay, int toDay, int count) {
    addEvents(feedIndex, fraud, fromDay, toDay, count, /* attributed= */ true);
  }

  private void addEvents(
      int feedIndex, boolean fraud, int fromDay, int toDay, int count, boolean attributed) {
    for (int index = 0; index < count; index++) {
      long eventTime = fromDay * DAY + (toDay - fromDay) * DAY * index / count;
      batch.add(new LabelEffect(feedIndex, fraud, eventTime, eventTime + HOUR, 1, attributed));
    }
  }

  private long planFrontier() {
    CutSummary cut = createCut(25 * DAY, 25 * DAY, 20 * DAY);
    history.append(batch, cut);
    return new DeliveryPlanner(CONFIG, history)
        .planFrontiers(cut, cut.time(), cut.watermarks(), progress, true)
        .frontiers()[0];
  }
}
