package labeljoin.connectors.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import labeljoin.connectors.table.BlockSplitter.Block;
import labeljoin.connectors.table.BlockSplitter.Syntax;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the records of tiny blocks with those of the relaxed parser on the whole text. */
class ParallelRecordsPropertyTest {
  private static final List<String> TOKENS =
      List.of(
          "a",
          "bc",
          ",",
          ",",
          "\t",
          "\n",
          "\n",
          "\r",
          "\r\n",
          " ",
          "\u00a0",
          "\032",
          "\"",
          "\"\"",
          ",\"x\",",
          ",\"x\r\n\"\"y\"\n",
          "\n\"z\n\"\t",
          "\n \"z\r\" \n");

  @ParameterizedTest
  @CsvSource({"44, false", "9, false", "44, true"})
  void anySplitGivesTheSameRecordsLinesAndFailure(int delimiter, boolean literalQuotes) {
    var dialect = new TableReader.Dialect(0, 0, false, literalQuotes, null);
    Random random = new Random(delimiter);
    for (int trial = 0; trial < 5000; trial++) {
      StringBuilder builder = new StringBuilder();
      random
          .ints(random.nextInt(20), 0, TOKENS.size())
          .mapToObj(TOKENS::get)
          .forEach(builder::append);
      String text = builder.toString();
      List<String> expected = new ArrayList<>();
      Block whole = new Block(text.toCharArray(), text.length(), 1, Syntax.RELAXED, true);
      addRecords(RecordReader.parseBlock(whole, (char) delimiter, dialect), expected);

      ParallelRecords records =
          new ParallelRecords(
              new StringReader(text),
              (char) delimiter,
              dialect,
              1 + random.nextInt(30),
              _ -> false);
      List<String> actual = new ArrayList<>();
      RecordReader.Result block = records.readBlock();
      while (block != null && addRecords(block, actual)) {
        block = records.readBlock();
      }

      assertThat(actual).as("%s", text.chars().boxed().toList()).isEqualTo(expected);
    }
  }

  /** Leaves out empty lines, and returns false after a failure. */
  private static boolean addRecords(RecordReader.Result block, List<String> target) {
    block.records().stream()
        .filter(record -> !String.join("|", record).isEmpty())
        .forEach(record -> target.add(record.lineNumber + ": " + String.join("|", record)));
    if (block.malformedLineNumber() > 0) {
      target.add(block.malformedLineNumber() + " is malformed");
    }
    return block.malformedLineNumber() == 0;
  }
}
