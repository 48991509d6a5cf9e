package labeljoin.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.Shard;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.Window;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NewestExamplesTest {
  private static final int END_TIME = 12;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          features: [{name: amount, type: float32}]
          label_sources: [{name: issuer}]
          windows: [1h, 7d, 30d]
          retention: 180d
          """);

  @Property(tries = 1000, seed = "1")
  void eachTimeIsReadOnceFromTheLongestWindowThatHasIt(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PipelineConfig config =
        CONFIG.applyChange(
            ConfigChange.addWindow(new Window("1d", 86_400_000, random.nextInt(END_TIME))));
    long[] frontiers = random.longs(4, -3, END_TIME).map(t -> t < 0 ? Times.NONE : t).toArray();
    long fromTime = random.nextBoolean() ? Long.MIN_VALUE : random.nextInt(END_TIME);
    long toTime = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(END_TIME);

    List<ExampleQuery> queries =
        NewestExamples.planQueries(
            config,
            new CutSummary(1, END_TIME, frontiers, new double[4], new long[1]),
            new ReadService.ExampleFilter("newest", null, fromTime, toTime, Shard.ALL));

    for (int time : IntStream.rangeClosed(-1, END_TIME).toArray()) {
      List<Integer> expected =
          IntStream.range(0, frontiers.length)
              .filter(_ -> fromTime <= time && time < toTime)
              .filter(i -> config.windows().get(i).startTime() < time && time <= frontiers[i])
              .boxed()
              .max(Comparator.comparingLong(index -> config.windows().get(index).lengthMillis()))
              .stream()
              .toList();
      assertThat(queries)
          .filteredOn(query -> query.fromTime() <= time && time < query.toTime())
          .map(ExampleQuery::windowIndex)
          .isEqualTo(expected);
    }
  }
}
