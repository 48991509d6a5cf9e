package labeljoin.benchmarks;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.model.Model;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.model.Artifacts;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.CardNetwork;
import labeljoin.workload.traffic.NetworkModel;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * Measures the CPU time of scoring one row, by batch size. Usage: {@code network DIRECTORY} scores
 * the directory's model.txt, which it generates if there is none, and writes the rows with their
 * scores to rows.csv, for dev/benchmarks/lightgbm_rate.py. {@code reference ARTIFACT} scores a
 * version that was learned from the reference workload.
 */
public final class ForestBenchmark {
  private static final int[] BATCH_SIZES = {1, 4, 12, 27, 64};
  private static final int REFERENCE_ROW_COUNT = 4096;
  private static final int PASS_COUNT = 5;
  private static final int COPY_COUNT = 32;

  private ForestBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2 || !List.of("network", "reference").contains(arguments[0])) {
      System.err.println("usage: benchmark forest network DIRECTORY | reference ARTIFACT");
      System.exit(2);
    } else if (arguments[0].equals("network")) {
      measureNetwork(Files.createDirectories(Path.of(arguments[1])));
    } else {
      TrafficGenerator generator = TrafficGenerator.builder(1, ArrivalSchedule.of(0, 1e6)).build();
      List<Map<String, Object>> rows =
          LongStream.range(0, REFERENCE_ROW_COUNT)
              .mapToObj(row -> generator.toScoreRequest(generator.getPayment(row)).features())
              .<Map<String, Object>>map(Map::copyOf)
              .toList();
      measure(
          Files.readAllBytes(Path.of(arguments[1])),
          createRecords(createSchema(generator.getPipeline()), rows));
    }
  }

  private static void measureNetwork(Path directory) throws IOException {
    CardNetwork network = new CardNetwork(1, 20_000_000, 4, 80_000, 1);
    Path modelFile = directory.resolve("model.txt");
    if (!Files.exists(modelFile)) {
      Files.writeString(modelFile, NetworkModel.formatModel(1, network, true));
    }
    Schema schema = createSchema(CardNetwork.createPipeline(1, true));
    List<Map<String, Object>> rows = NetworkModel.drawRows(2, network);
    PredictionRecord[] records = createRecords(schema, rows);
    measure(ImportedModel.compileFile(Files.readAllBytes(modelFile), schema).artifact(), records);
    List<String> lines =
        new ArrayList<>(List.of(String.join(",", rows.getFirst().keySet()) + ",score"));
    for (int row = 0; row < records.length; row++) {
      String values =
          rows.get(row).values().stream().map(Object::toString).collect(Collectors.joining(","));
      lines.add(values + "," + records[row].score);
    }
    Files.write(directory.resolve("rows.csv"), lines, StandardCharsets.UTF_8);
  }

  private static Schema createSchema(Pipeline pipeline) {
    return ConfigParser.parse(pipeline.formatYaml(0, 1)).initialSchema();
  }

  private static PredictionRecord[] createRecords(Schema schema, List<Map<String, Object>> rows) {
    PredictionRecord[] records = new PredictionRecord[rows.size()];
    for (int row = 0; row < records.length; row++) {
      PredictionRecord record = new PredictionRecord(schema);
      record.setMerchantId(Integer.toString(row));
      for (int index = 0; index < schema.features().size(); index++) {
        boolean isInteger = record.getType(index) == FeatureType.INT64;
        switch (rows.get(row).get(schema.features().get(index).name())) {
          case String text -> record.setString(index, text);
          case Float number when isInteger -> record.setBits(index, number.longValue());
          case Float number when !number.isNaN() -> record.setFloat32(index, number);
          case null, default -> record.setMissing(index);
        }
      }
      records[row] = record;
    }
    return records;
  }

  private static void measure(byte[] artifact, PredictionRecord[] records) {
    long loadStartNanos = getCpuNanos();
    Model model = Artifacts.load(artifact, List.of());
    System.out.printf(
        Locale.ROOT,
        "%d trees, %,d nodes; loaded in %.0f ms%n",
        Artifacts.readForest(artifact).roots().length,
        Artifacts.readForest(artifact).children().length,
        (getCpuNanos() - loadStartNanos) / 1e6);
    // A node runs other code between two batches. Here, other copies evict a model from the caches.
    List<Model> copies =
        Stream.generate(() -> Artifacts.load(artifact, List.of())).limit(COPY_COUNT).toList();
    for (int batchSize : BATCH_SIZES) {
      scoreAll(copies, records, batchSize);
    }
    System.out.println("µs a row: median (range) with one model; with " + COPY_COUNT + " in turn");
    for (int batchSize : BATCH_SIZES) {
      System.out.printf(
          Locale.ROOT,
          "%2d rows a batch: %s; %s%n",
          batchSize,
          measurePasses(List.of(model), records, batchSize),
          measurePasses(copies, records, batchSize));
    }
  }

  private static String measurePasses(
      List<Model> models, PredictionRecord[] records, int batchSize) {
    double[] micros = new double[PASS_COUNT];
    Arrays.setAll(micros, _ -> scoreAll(models, records, batchSize));
    Arrays.sort(micros);
    return String.format(
        Locale.ROOT,
        "%.2f (%.2f to %.2f)",
        micros[PASS_COUNT / 2],
        micros[0],
        micros[PASS_COUNT - 1]);
  }

  /** Returns the microseconds per row, over at least 50 ms. */
  private static double scoreAll(List<Model> models, PredictionRecord[] records, int batchSize) {
    PredictionRecord[] batch = new PredictionRecord[batchSize];
    long startNanos = getCpuNanos();
    long rowCount = 0;
    do {
      for (int start = 0; start + batchSize <= records.length; start += batchSize) {
        System.arraycopy(records, start, batch, 0, batchSize);
        models.get(start / batchSize % models.size()).scoreBatch(batch, batchSize);
        rowCount += batchSize;
      }
    } while (getCpuNanos() - startNanos < 50_000_000);
    return (getCpuNanos() - startNanos) / 1e3 / rowCount;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
