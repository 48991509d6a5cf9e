package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Shard;
import labeljoin.core.record.LabelEvent;
import labeljoin.learning.trainer.FeatureStatistics;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.ReadService;
import labeljoin.node.api.ReadService.Snapshot;
import labeljoin.node.api.StatusService;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ConcurrencyLimit;
import labeljoin.server.api.Explanations;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.AliasBatchParser;
import labeljoin.server.http.json.ClusterWriter;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.http.json.LabelBatchParser;
import labeljoin.server.http.json.RecordWriter;
import labeljoin.server.security.Authorizer;

/** The calls that write labels and aliases, and that read cuts and the join. */
final class DataRoutes {
  private static final String NDJSON = "application/x-ndjson";

  /** Larger histories are read one at a time, so that concurrent look-ups cannot fill the heap. */
  private static final int SMALL_HISTORY_BYTES = 256 << 10;

  private final ScorerApi api;
  private final ClusterWriter clusterWriter;

  DataRoutes(ScorerApi api) {
    this.api = api;
    clusterWriter = new ClusterWriter(api);
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(HttpMethod.POST, "/v1/labels", Route.ANY_TOKEN, this::appendLabels),
        new Route(HttpMethod.POST, "/v1/aliases", Authorizer.ALIAS, this::appendAliases),
        new Route(
            HttpMethod.GET, "/v1/alias-conflicts", Authorizer.READ, _ -> readAliasConflicts()),
        new Route(HttpMethod.POST, "/v1/flush", Authorizer.READ, _ -> flush()),
        new Route(HttpMethod.GET, "/v1/status", Authorizer.READ, this::readStatus),
        new Route(HttpMethod.GET, "/v1/cuts/{cut}", Authorizer.READ, this::readCut),
        // The next route matches this one's paths too, since an id may contain slashes.
        new Route(
            HttpMethod.GET,
            "/v1/predictions/{request_id}/explanation",
            Authorizer.READ,
            this::explainPrediction),
        new Route(
            HttpMethod.GET, "/v1/predictions/{request_id}", Authorizer.READ, this::readHistory),
        new Route(HttpMethod.GET, "/v1/examples", Authorizer.READ, this::readExamples),
        new Route(HttpMethod.GET, "/v1/example-changes", Authorizer.READ, this::readChanges),
        new Route(
            HttpMethod.GET,
            "/v1/unmatched-labels",
            Authorizer.READ,
            _ -> streamLabels(api.reads.readUnmatchedLabels())),
        new Route(
            HttpMethod.GET, "/v1/feature-statistics", Authorizer.READ, this::readFeatureStatistics),
        new Route(HttpMethod.GET, "/v1/held-labels", Route.ANY_TOKEN, this::readHeldLabels));
  }

  private Reply appendLabels(Request request) {
    int acceptedCount =
        api.appendLabels(
                request.grant,
                () -> {
                  LabelService.Batch batch = LabelBatchParser.parseBatch(request.body);
                  request.grant.check(Authorizer.getLabelScope(batch.source()));
                  return batch;
                })
            .acceptedCount();
    return Reply.createJson(json -> json.writeNumberField("accepted_count", acceptedCount));
  }

  private Reply appendAliases(Request request) {
    int acceptedCount =
        api.appendAliases(request.grant, () -> AliasBatchParser.parseBatch(request.body));
    return Reply.createJson(json -> json.writeNumberField("accepted_count", acceptedCount));
  }

  private Reply readAliasConflicts() {
    Snapshot<AliasConflict> snapshot = Blocking.await(api.reads.readAliasConflicts());
    return streamObjects(snapshot, createRecordWriter()::writeAliasConflict);
  }

  private Reply flush() {
    CutSummary cut = Blocking.await(api.reads.flush());
    return Reply.createJson(json -> clusterWriter.writeCut(json, cut));
  }

  private Reply readStatus(Request request) {
    StatusService.Status status =
        Blocking.await(
            request.getFlag("allow_stale")
                ? api.status.readStatus()
                : api.status.readCurrentStatus());
    return Reply.createJson(json -> clusterWriter.writeStatus(json, status));
  }

  private Reply readCut(Request request) {
    CutSummary cut = Blocking.await(api.reads.readCut(request.getPathNumber("cut")));
    return Reply.createJson(json -> clusterWriter.writeCut(json, cut));
  }

  private Reply readHistory(Request request) {
    String requestId = request.getPathString("request_id");
    try {
      JoinReader.History history =
          Blocking.await(api.reads.readHistory(requestId, SMALL_HISTORY_BYTES));
      return Reply.createBytes(
          Reply.JSON, HistoryChunks.renderWhole(history, createRecordWriter()));
    } catch (ServiceException failure) {
      if (failure.getCode() != ErrorCode.TOO_LARGE) {
        throw failure;
      }
      return streamLargeHistory(requestId);
    }
  }

  private Reply explainPrediction(Request request) {
    Explanations.Result result =
        api.explanations.explainPrediction(
            request.getPathString("request_id"),
            request.findTime("event_time"),
            request.findNumber("attempt"));
    return Reply.createJson(
        json -> {
          json.writeStringField("event_time", Times.formatTime(result.record().eventTime));
          json.writeNumberField("attempt", result.record().attempt);
          json.writeNumberField("model_version", result.record().modelVersion);
          json.writeNumberField("score", result.record().score);
          json.writeNumberField("base_logit", result.explanation().baseLogit());
          json.writeObjectFieldStart("contributions");
          for (Map.Entry<String, Double> entry : result.explanation().contributions().entrySet()) {
            json.writeNumberField(entry.getKey(), entry.getValue());
          }
          json.writeEndObject();
        });
  }

  private Reply streamLargeHistory(String requestId) {
    ConcurrencyLimit.Permit permit = api.largeHistoryLimit.acquire();
    try {
      JoinReader.History history =
          Blocking.await(api.reads.readHistory(requestId, JoinReader.MAX_HISTORY_BYTES));
      return new Reply.Streamed(
          Reply.JSON, "", new HistoryChunks(history, createRecordWriter(), permit::close));
    } catch (RuntimeException failure) {
      permit.close();
      throw failure;
    }
  }

  private Reply readExamples(Request request) {

    ReadService.ExampleFilter filter =
        new ReadService.ExampleFilter(
            request.getRequiredString("window"),
            request.findNumber("cut"),
            request.getTime("from_time", Long.MIN_VALUE),
            request.getTime("to_time", Long.MAX_VALUE),
            readShard(request));
    return streamExamples(api.readExamples(filter, /* omitFeatures= */ false));
  }

  private Reply readFeatureStatistics(Request request) {
    FeatureStatistics statistics =
        api.readFeatureStatistics(request.findTime("from_time"), request.findTime("to_time"));
    return Reply.createJson(
        json -> {
          json.writeNumberField("cut", statistics.cut());
          json.writeNumberField("payment_count", statistics.paymentCount());
          json.writeObjectFieldStart("features");
          for (FeatureStatistics.Feature feature : statistics.features()) {
            json.writeObjectFieldStart(feature.name());
            JsonOutput.writeOptionalNumber(json, "missing_share", feature.missingShare());
            JsonOutput.writeOptionalNumber(json, "drift", feature.drift());
            json.writeEndObject();
          }
          json.writeEndObject();
        });
  }

  private static Shard readShard(Request request) {
    int shardCount = request.getInt("shard_count", 1);
    if (shardCount > 1 && request.findNumber("shard") == null) {
      throw ServiceException.invalid("shard is required with shard_count");
    }
    return new Shard(request.getInt("shard", 0), shardCount);
  }

  private Reply readChanges(Request request) {
    long afterCut = Objects.requireNonNullElse(request.findNumber("after_cut"), 0L);
    return streamExamples(
        api.reads.readExampleChanges(
            afterCut,
            request.findNumber("cut"),
            request.findString("window"),
            readShard(request),
            request.getFlag("include_deleted"),
            /* omitFeatures= */ false));
  }

  /** A source's own token may list its held labels, so that its sender can count what matched. */
  private Reply readHeldLabels(Request request) {
    String source = request.findString("source");
    if (source == null || !request.grant.hasScope(Authorizer.getLabelScope(source))) {
      request.grant.check(Authorizer.READ);
    }
    if (request.getFlag("flush")) {
      Blocking.await(api.reads.flush());
    }
    return streamLabels(api.reads.readHeldLabels(source));
  }

  private Reply streamLabels(CompletableFuture<Snapshot<LabelEvent>> opened) {
    return streamObjects(Blocking.await(opened), createRecordWriter()::writeLabel);
  }

  private <T> Reply streamObjects(Snapshot<T> snapshot, BiConsumer<ByteWriter, T> objectWriter) {
    return streamLines(
        snapshot,
        PagedChunks.MAX_ROWS_PER_CHUNK,
        items -> {
          ByteWriter output = new ByteWriter(0);
          for (T item : items) {
            objectWriter.accept(output, item);
            output.writeByte('\n');
          }
          return output.toByteArray();
        });
  }

  private Reply streamExamples(CompletableFuture<Snapshot<ExampleColumns>> opened) {
    Snapshot<ExampleColumns> snapshot = Blocking.await(opened);
    ExampleLines lines =
        new ExampleLines(
            createRecordWriter(), snapshot.exposures(), api.services.context().getProcessorCount());
    return streamLines(snapshot, lines.getBatchesPerChunk(), lines);
  }

  private <T> Reply streamLines(
      Snapshot<T> snapshot, int itemsPerChunk, PagedChunks.Renderer<T> renderer) {
    return new Reply.Streamed(
        NDJSON,
        "labeljoin-cut: " + snapshot.cut() + "\r\n",
        new PagedChunks<>(api::acquireStreamPermit, snapshot.pages(), itemsPerChunk, renderer));
  }

  private RecordWriter createRecordWriter() {
    return new RecordWriter(api.getConfig(), api.services.state().getSchema());
  }
}
