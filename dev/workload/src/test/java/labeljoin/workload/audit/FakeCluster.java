package labeljoin.workload.audit;

import static labeljoin.workload.api.CutInfo.NO_TIME;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;

/** An in-memory cluster that keeps every promise. Tests plant faults in its public state. */
class FakeCluster implements ClusterReader {
  private record Key(String requestId, long eventTime, String window) {}

  final Map<String, List<ServedRecord>> records = new LinkedHashMap<>();
  final Map<String, List<SourcedLabel>> labels = new LinkedHashMap<>();
  final List<CutInfo> cuts = new ArrayList<>();
  final List<Example> changes = new ArrayList<>();
  final List<ModelManifest> manifests = new ArrayList<>();
  long now;

  /** Added to each frontier that the watermarks allow. */
  long frontierOffset;

  /** Whether every attempt after a prediction's first record counts as late. */
  boolean omitsAttempts;

  private final Pipeline pipeline;
  private final long[][] watermarks;
  private final Map<Key, Example> examples = new HashMap<>();

  FakeCluster(Pipeline pipeline, long now) {
    this.pipeline = pipeline;
    this.now = now;
    watermarks = new long[pipeline.sources().size()][];
    Arrays.setAll(watermarks, index -> new long[pipeline.sources().get(index).partitionCount()]);
    Arrays.stream(watermarks).forEach(row -> Arrays.fill(row, NO_TIME));
  }

  int chooseVersion(long eventTime) {
    return (int) manifests.stream().filter(m -> m.effectiveFrom() <= eventTime).count();
  }

  ScoreReply score(ScoreRequest request) {
    int version = chooseVersion(request.eventTime());
    Map<String, Number> derived = Map.of("merchant_volume", (float) version);
    ScoreReply reply = new ScoreReply(computeScore(request, derived, version), version);
    ScoreRequest copy =
        new ScoreRequest(
            request.requestId(),
            request.eventTime(),
            request.merchantId(),
            new HashMap<>(request.features()),
            request.attempt());
    addDistinct(records, request.requestId(), new ServedRecord(copy, reply, derived));
    return reply;
  }

  void addLabels(LabelBatch batch) {
    for (Label label : batch.labels()) {
      addDistinct(labels, label.requestId(), new SourcedLabel(batch.source(), label));
    }
    if (batch.watermark() != null) {
      long[] row = watermarks[pipeline.getSourceIndex(batch.source())];
      row[batch.partition()] = Math.max(row[batch.partition()], batch.watermark());
    }
  }

  void publishModel() {
    CutInfo cut = cuts.getLast();
    List<ModelManifest.WindowSummary> summaries = new ArrayList<>();
    for (Pipeline.Window window : pipeline.windows()) {
      List<Example> rows =
          examples.values().stream().filter(e -> e.window().equals(window.name())).toList();
      long positiveCount = rows.stream().filter(e -> e.outcome().label() == 1).count();
      long frontier = cut.frontiers().get(summaries.size());
      summaries.add(new ModelManifest.WindowSummary(frontier, 1, rows.size(), positiveCount));
    }
    int version = manifests.size() + 1;
    manifests.add(
        new ModelManifest(
            version, version - 1, cut.cut(), now + 1, hashArtifact(version), 0.98, summaries));
  }

  @Override
  public long flush() {
    List<Long> frontiers = pipeline.windows().stream().map(this::computeFrontier).toList();
    var lists = Arrays.stream(watermarks).map(row -> Arrays.stream(row).boxed().toList()).toList();
    CutInfo cut = new CutInfo(cuts.size() + 1, now, frontiers, lists);
    cuts.add(cut);
    records.forEach(
        (requestId, idRecords) -> {
          var predictions =
              NaiveJoin.groupAttempts(
                  idRecords,
                  ServedRecord::request,
                  pipeline.dedupeWindowMillis(),
                  (_, _) -> omitsAttempts);
          List<SourcedLabel> events = labels.getOrDefault(requestId, List.of());
          predictions.forEach(
              (time, record) ->
                  emitExamples(
                      cut,
                      time,
                      record,
                      NaiveJoin.selectLabels(
                          predictions, time, events, pipeline.dedupeWindowMillis())));
        });
    return cut.cut();
  }

  private long computeFrontier(Pipeline.Window window) {
    long lowest = Long.MAX_VALUE;
    for (int source = 0; source < watermarks.length; source++) {
      if (pipeline.sources().get(source).minDelayMillis() < window.lengthMillis()) {
        lowest = Math.min(lowest, Arrays.stream(watermarks[source]).min().orElseThrow());
      }
    }
    return lowest == NO_TIME ? NO_TIME : lowest - window.lengthMillis() + frontierOffset;
  }

  private void emitExamples(
      CutInfo cut, long time, ServedRecord winner, List<SourcedLabel> events) {
    ScoreRequest sent = winner.request();
    ScoreRequest request =
        new ScoreRequest(
            sent.requestId(), time, sent.merchantId(), sent.features(), sent.attempt());
    ServedRecord record = new ServedRecord(request, winner.reply(), winner.derivedFeatures());
    for (int index = 0; index < pipeline.windows().size(); index++) {
      Pipeline.Window window = pipeline.windows().get(index);
      Outcome outcome =
          NaiveJoin.resolveOutcome(pipeline.sources(), events, time, window.lengthMillis());
      Key key = new Key(request.requestId(), time, window.name());
      Example old = examples.get(key);
      if (time <= cut.frontiers().get(index)
          && (old == null || !old.outcome().equals(outcome) || !old.record().equals(record))) {
        int revision = old == null ? 1 : old.revision() + 1;
        changes.add(new Example(record, window.name(), outcome, revision, cut.cut()));
        examples.put(key, changes.getLast());
      }
    }
  }

  @Override
  public Optional<CutInfo> findCut(long cut) {
    return Optional.of(cuts.get((int) cut - 1));
  }

  @Override
  public Prediction getPrediction(String requestId) {
    return new Prediction(
        List.copyOf(records.getOrDefault(requestId, List.of())),
        List.copyOf(labels.getOrDefault(requestId, List.of())),
        List.of());
  }

  @Override
  public void readExamples(ExampleQuery query, Consumer<Example> consumer) {
    Map<Key, Example> latest = new LinkedHashMap<>();
    for (Example change : changes) {
      ScoreRequest request = change.record().request();
      if (change.cut() <= query.cut()
          && change.window().equals(query.window())
          && (query.fromTime() == null || request.eventTime() >= query.fromTime())
          && (query.toTime() == null || request.eventTime() < query.toTime())) {
        latest.put(new Key(request.requestId(), request.eventTime(), change.window()), change);
      }
    }
    latest.values().forEach(consumer);
  }

  @Override
  public void readExampleChanges(long afterCut, long cut, Consumer<Example> consumer) {
    changes.stream().filter(e -> e.cut() > afterCut && e.cut() <= cut).forEach(consumer);
  }

  @Override
  public void readUnmatchedLabels(Consumer<SourcedLabel> consumer) {}

  @Override
  public List<ModelManifest> getManifests(int afterVersion) {
    return List.copyOf(manifests.subList(afterVersion, manifests.size()));
  }

  @Override
  public byte[] getArtifact(int version) {
    return new byte[] {(byte) version};
  }

  @Override
  public float rescore(ServedRecord record) {
    return computeScore(record.request(), record.derivedFeatures(), record.reply().modelVersion());
  }

  @Override
  public long getClusterTime() {
    return now;
  }

  @Override
  public long getHeldLabelCount() {
    return labels.entrySet().stream()
        .filter(entry -> !records.containsKey(entry.getKey()))
        .mapToLong(entry -> entry.getValue().size())
        .sum();
  }

  private static float computeScore(
      ScoreRequest request, Map<String, Number> derived, int version) {
    return (Objects.hash(request.features(), derived, version) & 0xFFFF) / 65536f;
  }

  private static String hashArtifact(int version) {
    try {
      byte[] artifact = {(byte) version};
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(artifact));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  private static <T> void addDistinct(Map<String, List<T>> lists, String key, T item) {
    List<T> list = lists.computeIfAbsent(key, _ -> new ArrayList<>());
    if (!list.contains(item)) {
      list.add(item);
    }
  }
}
