package labeljoin.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import labeljoin.cli.common.PaymentOptions;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.table.Table;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.replay.PastPayment;
import labeljoin.workload.replay.RankingQuality;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ReplayFileTest {
  private static final long START_SECONDS = 1_767_225_600;
  private static final List<Pipeline.Feature> FEATURES =
      List.of(
          new Pipeline.Feature("amount", "float32"),
          new Pipeline.Feature("rate", "float64"),
          new Pipeline.Feature("card", "int64"),
          new Pipeline.Feature("online", "bool"),
          new Pipeline.Feature("country", "string"));

  private record Row(
      String id, long eventTime, Map<String, Object> features, boolean isFraud, long labelTime) {}

  @AutoClose private final ExternalSorter sorter = new ExternalSorter(1, 16 << 10);

  @TempDir private Path directory;

  /** The file has several runs of the sorter, and many rows with equal times. */
  @Test
  void returnsEveryValueInTheOrderOfEventTimeAndThenOfTheFile() throws IOException {
    Random random = new Random(1);
    List<Row> rows = new ArrayList<>();
    StringBuilder text =
        new StringBuilder("id,time,fraud,reported,amount,rate,card,online,country\n");
    for (int index = 0; index < 5000; index++) {
      long seconds = START_SECONDS + random.nextInt(1000);
      long labelSeconds = seconds + 60 + random.nextInt(1000);
      boolean isFraud = random.nextBoolean();
      Map<String, Object> features =
          new HashMap<>(
              Map.of(
                  "amount",
                  index + 0.5f,
                  "rate",
                  -index - 0.1,
                  "card",
                  random.nextLong(),
                  "online",
                  random.nextBoolean(),
                  "country",
                  "é" + index));
      features.remove(FEATURES.get(random.nextInt(FEATURES.size())).name());
      rows.add(
          new Row(
              "r" + index, 1000 * seconds, features, isFraud, isFraud ? 1000 * labelSeconds : 0));
      text.append("r" + index + "," + seconds + (isFraud ? ",1," + labelSeconds : ",0,"));
      FEATURES.forEach(feature -> text.append("," + features.getOrDefault(feature.name(), "")));
      text.append('\n');
    }
    ReplayFile file = readFile(text);

    assertThat(file.readPayments().map(ReplayFileTest::toRow).toList())
        .isEqualTo(rows.stream().sorted(Comparator.comparingLong(Row::eventTime)).toList());
    assertThat(file.readFrauds().map(ReplayFileTest::toRow).toList())
        .isEqualTo(
            rows.stream()
                .filter(Row::isFraud)
                .sorted(Comparator.comparingLong(Row::labelTime))
                .toList());
  }

  @Test
  void ranksScoresInAnyOrder() throws IOException {
    ReplayFile file = readFile("id,time,fraud,reported,amount\na,2026-01-01,1,2026-01-02,1\n");
    List<RankingQuality.Scored> ranked = new ArrayList<>();
    for (int index = 3000; index >= 0; index--) {
      ranked.add(new RankingQuality.Scored((index >> 1) / 1500f, index % 7 == 0 || index > 2900));
    }
    RankingQuality expected = RankingQuality.measure(ranked.iterator());
    Collections.shuffle(ranked, new Random(1));
    ranked.forEach(row -> file.addScore(row.score(), row.isFraud()));

    assertThat(file.measureQuality()).isEqualTo(expected);
  }

  private static Row toRow(PastPayment payment) {
    return new Row(
        payment.request().requestId(),
        payment.getEventTime(),
        payment.request().features(),
        payment.isFraud(),
        payment.isFraud() ? payment.labelTime() : 0);
  }

  private ReplayFile readFile(CharSequence text) throws IOException {
    PaymentOptions options =
        CommandLine.populateCommand(
            new PaymentOptions(),
            "--id-column=id",
            "--time-column=time",
            "--label-column=fraud",
            "--label-time-column=reported");
    Path path = Files.writeString(directory.resolve("payments.csv"), text);
    try (Table table = options.getTableOptions().openTable(path)) {
      return new ReplayFile(table, options.createReplayMapping(), FEATURES, null, sorter);
    }
  }
}
