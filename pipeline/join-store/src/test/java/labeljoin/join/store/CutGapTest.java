package labeljoin.join.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutNumbering;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Shard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A store whose cut numbers skip a range, as after a restore, gives the results of one whose
 * numbers are consecutive.
 */
class CutGapTest {
  private static final long SKIPPED_COUNT = (1L << 39) + 37;
  private static final int CUT_COUNT = 330;
  private static final int QUERY_CUT_COUNT = 6;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
      features: [{name: amount, type: float32}, {name: country, type: string}]
      label_sources: [{name: customer, partitions: 2}, {name: issuer, partitions: 3}]
      windows: [1h, 4h, 20h]
      retention: 40h
      dedupe_window: 3h
      """);

  /** A chunk of the cut table ends with cut 127. The gap expires during the run. */
  @ParameterizedTest
  @ValueSource(longs = {1, 60, 126, 127, 128})
  void resultsDependOnTheOrderOfTheCutsAlone(long lastCut) {
    List<String> expected = describeRun(CutNumbering.CONSECUTIVE);

    assertThat(expected).hasSizeGreaterThan(1000);
    assertThat(describeRun(CutNumbering.CONSECUTIVE.addGap(lastCut, lastCut + 1 + SKIPPED_COUNT)))
        .containsExactlyElementsOf(expected);
  }

  private static List<String> describeRun(CutNumbering numbering) {
    StoreFixture fixture = new StoreFixture(CONFIG, 4096, 16);
    RandomTraffic traffic = new RandomTraffic(fixture, new SplittableRandom(1), StoreFixture.HOUR);
    List<String> results = new ArrayList<>();
    for (int index = 1; index <= CUT_COUNT; index++) {
      fixture.setTime(fixture.time + StoreFixture.HOUR);
      fixture.cut = numbering.getNumber(index) - 1;
      fixture.applyCut(traffic.createEntries(10));
      long afterCut = numbering.getNumber(Math.max(0, index - QUERY_CUT_COUNT));
      fixture.finishMaintenance(afterCut);
      if (index % 3 == 0) {
        fixture.reopenStore(0);
      }
      long cut = fixture.cut;
      Stream.concat(
              fixture.readChanges(fixture.stores.getFirst(), afterCut, cut).stream(),
              fixture
                  .readExamples(
                      new ExampleQuery(1, afterCut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL))
                  .stream())
          .map(
              example ->
                  Descriptions.describe(
                      new Example(
                          example.record(),
                          example.eventTime(),
                          example.windowIndex(),
                          example.outcome(),
                          example.revision(),
                          numbering.getIndex(example.cut()))))
          .sorted()
          .forEach(results::add);
      fixture
          .readAll(
              store ->
                  store.readTrainingChanges(
                      new TrainingQuery(afterCut, cut, Long.MIN_VALUE, Long.MAX_VALUE, 0)))
          .stream()
          .map(Descriptions::describe)
          .sorted()
          .forEach(results::add);
      results.add(
          Descriptions.sumActivity(fixture.readAll(store -> store.readActivity(afterCut, cut)))
              .toString());
    }
    return results;
  }
}
