package labeljoin.workload.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.HttpCalls;
import labeljoin.adminclient.OperatorClient;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;
import labeljoin.workload.audit.History;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API, apart from scoring. A call retries on any scorer for up to two minutes, and then
 * throws {@link ClusterException}. Thread-safe.
 */
public final class HttpCluster implements ClusterReader, AutoCloseable {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(35);

  private final Endpoints endpoints;
  private final HttpCalls calls;
  private final ClusterStatus initialStatus;
  private final RecordJson records;

  /** Reads the cluster's configuration from the first scorer that answers, without waiting. */
  public HttpCluster(Endpoints endpoints) {
    this.endpoints = endpoints;
    calls = new HttpCalls(endpoints);
    initialStatus = readInitialStatus();
    records = new RecordJson(initialStatus.pipeline());
  }

  public Endpoints getEndpoints() {
    return endpoints;
  }

  /** Returns the status at the time when this object was created. */
  public ClusterStatus getInitialStatus() {
    return initialStatus;
  }

  public Pipeline getPipeline() {
    return initialStatus.pipeline();
  }

  public ClusterStatus getStatus() {
    return calls.callWithRetries(url -> readStatus(url, SHORT_TIMEOUT));
  }

  /** Like the other {@code poll} methods, asks one scorer once; empty if it fails. */
  public Optional<ClusterStatus> pollStatus() {
    return poll("/v1/status?allow_stale=true").map(StatusJson::decodeStatus);
  }

  public Optional<CutInfo> pollCut(long cut) {
    return poll("/v1/cuts/" + cut).map(StatusJson::decodeCut);
  }

  public Optional<ModelManifest> pollManifest(int version) {
    return poll("/v1/models?after_version=" + (version - 1))
        .flatMap(json -> StatusJson.decodeManifests(json).stream().findFirst());
  }

  /** Returns the reply of {@code /stalls} on one node; empty if it fails. */
  public Optional<JsonNode> pollStalls(URI nodeUrl, long afterMicros) {
    try {
      String path = "/stalls?after_micros=" + afterMicros;
      return Optional.of(HttpCalls.parseTree(calls.fetch(nodeUrl, path, null, SHORT_TIMEOUT)));
    } catch (ClusterException unavailable) {
      return Optional.empty();
    }
  }

  /** Returns a metric of each node of the initial status that answers with it, by node id. */
  public Map<String, Double> readMetric(String name) {
    Map<String, Double> valuesByNode = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ClusterStatus.Node node : getInitialStatus().nodes()) {
        executor.execute(
            () ->
                readMetric(URI.create(node.httpUrl()), name)
                    .ifPresent(value -> valuesByNode.put(node.id(), value)));
      }
    }
    return valuesByNode;
  }

  private Optional<Double> readMetric(URI nodeUrl, String name) {
    try {
      byte[] body = calls.fetch(nodeUrl, "/metrics", null, SHORT_TIMEOUT);
      Matcher metric =
          Pattern.compile("^" + name + " (\\S+)", Pattern.MULTILINE)
              .matcher(new String(body, StandardCharsets.UTF_8));
      return metric.find() ? Optional.of(Double.parseDouble(metric.group(1))) : Optional.empty();
    } catch (ClusterException unavailable) {
      return Optional.empty();
    }
  }

  /** Sends {@code batch} until it is acknowledged, and records each transmission. */
  public void sendLabels(LabelBatch batch, @Nullable History history) {
    byte[] body = RequestJson.encodeLabels(batch);
    Duration timeout = SHORT_TIMEOUT.plusMillis(batch.labels().size());
    calls.callWithRetries(
        url -> {
          History.LabelCall call = history == null ? null : history.beginLabels(batch);
          try {
            byte[] reply = calls.fetch(url, "/v1/labels", body, timeout);
            if (call != null) {
              call.acknowledge();
            }
            return reply;
          } catch (ClusterException failure) {
            if (call != null && failure.isRefusal()) {
              call.refuse();
            }
            throw failure;
          }
        });
  }

  /** Imports and pins a model without a review, and returns its manifest's effective time. */
  public long importModel(byte[] file) {
    JsonNode manifest = HttpCalls.parseTree(post("/v1/admin/models/import?force=true", file));
    return StatusJson.parseTime(manifest.required("effective_from").asText());
  }

  @Override
  public long flush() {
    return HttpCalls.parseTree(post("/v1/flush", new byte[0])).required("cut").asLong();
  }

  @Override
  public Optional<CutInfo> findCut(long cut) {
    return find("/v1/cuts/" + cut, 410).map(HttpCalls::parseTree).map(StatusJson::decodeCut);
  }

  @Override
  public Prediction getPrediction(String requestId) {
    String id = OperatorClient.encodeSegment(requestId);
    return find("/v1/predictions/" + id, 404)
        .map(body -> RecordJson.decodeBody(body, records::decodePrediction))
        .orElse(Prediction.NOT_FOUND);
  }

  @Override
  public void readExamples(ExampleQuery query, Consumer<Example> consumer) {
    String path = "/v1/examples?window=" + query.window() + "&cut=" + query.cut();
    if (query.fromTime() != null) {
      path += "&from_time=" + Instant.ofEpochMilli(query.fromTime());
    }
    if (query.toTime() != null) {
      path += "&to_time=" + Instant.ofEpochMilli(query.toTime());
    }
    readExampleLines(path, consumer);
  }

  @Override
  public void readExampleChanges(long afterCut, long cut, Consumer<Example> consumer) {
    String path = "/v1/example-changes?after_cut=" + afterCut + "&cut=" + cut;
    readExampleLines(path, consumer);
  }

  @Override
  public void readUnmatchedLabels(Consumer<SourcedLabel> consumer) {
    readLines("/v1/unmatched-labels", RecordJson::decodeLabel, consumer);
  }

  @Override
  public List<ModelManifest> getManifests(int afterVersion) {
    byte[] body = get("/v1/models?after_version=" + afterVersion);
    return StatusJson.decodeManifests(HttpCalls.parseTree(body));
  }

  @Override
  public byte[] getArtifact(int version) {
    return get("/v1/models/" + version + "/artifact");
  }

  @Override
  public float rescore(ServedRecord record) {
    String path = "/v1/models/" + record.reply().modelVersion() + "/score";
    byte[] reply = post(path, RequestJson.encodeRescore(record));
    return RecordJson.decodeBody(reply, RecordJson::decodeReply).score();
  }

  @Override
  public long getClusterTime() {
    return getStatus().now();
  }

  @Override
  public long getHeldLabelCount() {
    return getStatus().heldLabelCount();
  }

  @Override
  public void close() {
    calls.close();
  }

  private ClusterStatus readInitialStatus() {
    for (int callCount = 1; ; callCount++) {
      try {
        return calls.callOnce(url -> readStatus(url, READ_TIMEOUT));
      } catch (ClusterException failure) {
        if (failure.isRefusal() || callCount >= endpoints.scorerUrls().size()) {
          calls.close();
          throw failure;
        }
      }
    }
  }

  private ClusterStatus readStatus(URI url, Duration timeout) {
    byte[] body = calls.fetch(url, "/v1/status?allow_stale=true", null, timeout);
    return StatusJson.decodeStatus(HttpCalls.parseTree(body));
  }

  private Optional<JsonNode> poll(String path) {
    try {
      byte[] body = calls.callOnce(url -> calls.fetch(url, path, null, SHORT_TIMEOUT));
      return Optional.of(HttpCalls.parseTree(body));
    } catch (ClusterException unavailable) {
      return Optional.empty();
    }
  }

  private byte[] get(String path) {
    return calls.callWithRetries(url -> calls.fetch(url, path, null, READ_TIMEOUT));
  }

  private byte[] post(String path, byte[] body) {
    return calls.callWithRetries(url -> calls.fetch(url, path, body, READ_TIMEOUT));
  }

  private Optional<byte[]> find(String path, int absentStatus) {
    try {
      return Optional.of(get(path));
    } catch (ClusterException failure) {
      if (failure.getStatus() == absentStatus) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private void readExampleLines(String path, Consumer<Example> consumer) {
    ResumableStream.read(
        stream ->
            readLines(
                path,
                records::decodeExample,
                example -> {
                  ScoreRequest request = example.record().request();
                  long variant = Objects.hash(example.window(), example.revision());
                  if (stream.isNew(request.requestId(), request.eventTime() ^ variant << 32)) {
                    consumer.accept(example);
                  }
                }));
  }

  private <T> void readLines(String path, RecordJson.Decoder<T> decoder, Consumer<T> consumer) {
    try (InputStream body =
            calls.callWithRetries(url -> calls.openStream(url, path, READ_TIMEOUT));
        JsonParser json = RecordJson.FACTORY.createParser(body)) {
      while (json.nextToken() != null) {
        consumer.accept(decoder.decode(json));
      }
    } catch (IOException e) {
      throw new ClusterException(path + " failed part-way: " + e, e);
    }
  }
}
