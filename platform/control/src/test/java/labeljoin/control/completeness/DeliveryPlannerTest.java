package labeljoin.control.completeness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.SourceStates.ImportedLabels;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.LabelEffect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  private final List<ImportedLabels> recentImports = new ArrayList<>();
  private long importEndTime;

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
    restoreAsHistoryOfRelease030();
    addEvents(0, true, 0, 19, 10_000);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void doesNotTakeABackDatedLabelForTheEndOfTheImport() {
    restoreAsHistoryOfRelease030();
    addEvents(0, true, 0, 19, 10_000);
    history.append(batch, createCut(25 * DAY, 20 * DAY, 20 * DAY));
    batch = history.createBatch();
    addEvents(1, true, 2, 3, 1);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void doesNotLetImportedLabelsDiluteTheShareOfAPartition() {
    restoreAsHistoryOfRelease030();
    addEvents(0, true, 0, 19, 3800);
    addEvents(1, true, 10, 19, 45);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void passesAPausedFeedWhoseShareHasBeenSmallSinceTheImport() {
    restoreAsHistoryOfRelease030();
    addEvents(0, true, 0, 19, 19_000);
    addEvents(1, true, 10, 19, 45);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void waitsForAnyPartitionAfterAnImportThatOverlapsTheFeeds() {
    importEndTime = 19 * DAY;
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 10, 11, 1);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void passesAPausedFeedWhoseShareHasBeenSmallSinceAReportedImport() {
    importEndTime = 10 * DAY;
    addEvents(0, true, 0, 19, 19_000);
    addEvents(1, true, 0, 19, 95);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void passesAPausedFeedThatHasOnlySentCurrentWatermarks() {
    restoreAsHistoryOfRelease030();
    history.append(history.createBatch(), createCut(DAY, DAY, DAY));
    addEvents(0, true, 1, 19, 10_000);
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
  void findsTheImportedLabelsInAHistoryOfRelease030(int pausedFeedEventCount) {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, pausedFeedEventCount);
    restoreAsHistoryOfRelease030();
    if (pausedFeedEventCount == 0) {
      assertHeldAnHourBeforeTheWatermark();
    } else {
      assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
    }
  }

  @Test
  void passesAPausedFeedThatHasNeverHadALabel() {
    addEvents(0, true, 0, 19, 10_000);
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void doesNotLetAReportedImportDiluteTheShareOfAPartition() {
    importEndTime = 10 * DAY;
    addEvents(0, true, 0, 19, 3800);
    addEvents(1, true, 10, 19, 45);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void findsTheImportedLabelsInARebuiltHistory() {
    history.assumeUnreportedImports();
    addEvents(0, true, 0, 19, 10_000);
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  void passesAPausedFeedWithASmallShareAfterTheImportOfOneLabel() {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, 100);
    addEvents(0, true, 18, 19, 1);
    recentImports.add(new ImportedLabels(20 * DAY, 1));
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  @ExpectedToFail(
      value = "clients-76: each cohort counts all imported labels as missing",
      withExceptions = AssertionError.class)
  void passesAPausedFeedAfterASmallImportThatIsSpreadOverTheHistory() {
    addEvents(0, true, 0, 19, 2000);
    addEvents(1, true, 0, 19, 6);
    addEvents(0, true, 0, 19, 12);
    recentImports.add(new ImportedLabels(20 * DAY, 12));
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @Test
  void passesAPausedFeedAfterASmallImportThatFollowsALargeOne() {
    addEvents(0, true, 0, 19, 19_000);
    addEvents(1, true, 10, 19, 45);
    recentImports.add(new ImportedLabels(10 * DAY, 10_000));
    recentImports.add(new ImportedLabels(20 * DAY, 1));
    assertThat(planFrontier()).isEqualTo(HEALTHY_FRONTIER);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 10_000})
  void waitsForAFeedThatMayHaveCarriedTheImportedLabels(int importedCount) {
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 0, 19, 160);
    addEvents(0, true, 5, 6, importedCount);
    recentImports.add(new ImportedLabels(20 * DAY, importedCount));
    assertHeldAnHourBeforeTheWatermark();
  }

  @Test
  @ExpectedToFail(
      value = "clients-54: a live label hides the end of an import by release 0.3.0",
      withExceptions = AssertionError.class)
  void waitsForAnyPartitionAfterAnUnreportedImportThatOverlapsTheFeeds() {
    restoreAsHistoryOfRelease030();
    addEvents(0, true, 0, 19, 10_000);
    addEvents(1, true, 10, 11, 1);
    assertHeldAnHourBeforeTheWatermark();
  }

  /** The imports of that release were not reported. */
  private void restoreAsHistoryOfRelease030() {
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

  private void addEvents(int feedIndex, boolean fraud, int fromDay, int toDay, int count) {
    for (int index = 0; index < count; index++) {
      long eventTime = fromDay * DAY + (toDay - fromDay) * DAY * index / count;
      batch.add(new LabelEffect(feedIndex, fraud, eventTime, eventTime + HOUR, 1, true));
    }
  }

  private long planFrontier() {
    CutSummary cut = createCut(25 * DAY, 25 * DAY, 20 * DAY);
    history.append(batch, cut);
    SourceStates sources =
        new SourceStates(
            List.of(
                new SourceStates.SourceState(
                    List.of(new SourceStates.PartitionCount(0, 2)),
                    0,
                    false,
                    false,
                    importEndTime,
                    recentImports)));
    return new DeliveryPlanner(CONFIG, history, () -> sources)
        .planFrontiers(cut, cut.time(), cut.watermarks(), true)
        .frontiers()[0];
  }
}
