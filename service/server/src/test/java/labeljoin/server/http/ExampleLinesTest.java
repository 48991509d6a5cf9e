package labeljoin.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.server.http.json.RecordWriter;
import labeljoin.testkit.TestExamples;
import org.junit.jupiter.api.Test;

class ExampleLinesTest {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          "{features: [{name: note, type: string}], label_sources: [{name: issuer}], windows: [1h]}");

  @Test
  void rendersConcurrentBatchesInOrderAndAsSingleExamples() {
    Schema schema = CONFIG.initialSchema();
    RecordWriter writer = new RecordWriter(CONFIG, schema);
    ExampleLines lines = new ExampleLines(writer, List.of(), 8);
    for (int batchCount : new int[] {4, 1, 3, 0}) {
      ByteWriter expected = new ByteWriter(0);
      List<ExampleColumns> batches = new ArrayList<>();
      for (int cut = 0; cut < batchCount; cut++) {
        List<Example> examples = createExamples(schema, 1000 >> cut, cut);
        for (Example example : examples) {
          writer.writeExample(expected, example);
          expected.writeByte('\n');
        }
        batches.add(TestExamples.encodeExamples(examples, ExampleColumns.Layout.of(schema, false)));
      }
      assertThat(lines.render(batches)).isEqualTo(expected.toByteArray());
    }
  }

  private static List<Example> createExamples(Schema schema, int count, long cut) {
    List<Example> examples = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      PredictionRecord record = new PredictionRecord(schema);
      record.setRequestId("id-" + row);
      record.setMerchantId("m");
      if (row % 3 > 0) {
        record.setString(0, "\"" + row);
      }
      examples.add(new Example(record.encode(), row, 0, Outcome.UNLABELED, 1, cut));
    }
    return examples;
  }
}
