package labeljoin.workload.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Pipeline;
import org.jspecify.annotations.Nullable;

/** Decodes the status, cuts and manifests. Windows and sources are in the configuration's order. */
final class StatusJson {

  private StatusJson() {}

  static long parseTime(@Nullable String text) {
    return text == null ? CutInfo.NO_TIME : Instant.parse(text).toEpochMilli();
  }

  static ClusterStatus decodeStatus(JsonNode json) {
    List<String> waitReasons = new ArrayList<>(map(json.path("wait_reasons"), JsonNode::asText));
    if (json.hasNonNull("refusal_reason")) {
      waitReasons.add(json.path("refusal_reason").asText());
    }
    return new ClusterStatus(
        decodePipeline(json),
        json.hasNonNull("cut") ? decodeCut(json) : null,
        json.path("stale").asBoolean(),
        getTime(json.required("now")),
        json.required("speed").asDouble(),
        json.required("model_version").asInt(),
        json.required("held_label_count").asLong(),
        json.required("under_replicated_count").asLong(),
        json.path("pending_count").asLong(),
        json.path("join_disk_bytes").asLong(),
        json.path("checkpointed_cut").asLong(),
        json.path("trained_cut").asLong(),
        waitReasons,
        map(
            json.required("nodes"),
            node ->
                new ClusterStatus.Node(
                    node.required("id").asText(),
                    node.required("state").asText(),
                    node.path("zone").asText(),
                    node.path("http_url").asText(),
                    node.path("grpc_address").textValue())));
  }

  static CutInfo decodeCut(JsonNode json) {
    return new CutInfo(
        json.required("cut").asLong(),
        getTime(json.required("time")),
        map(json.required("windows"), window -> getTime(window.required("frontier"))),
        map(json.required("sources"), s -> map(s.required("watermarks"), StatusJson::getTime)));
  }

  static List<ModelManifest> decodeManifests(JsonNode json) {
    return map(
        json.required("models"),
        model ->
            new ModelManifest(
                model.required("version").asInt(),
                model.required("parent_version").asInt(),
                model.required("cut").asLong(),
                getTime(model.required("effective_from")),
                model.required("sha256").asText(),
                model.required("completeness_threshold").asDouble(),
                map(model.required("windows"), StatusJson::decodeWindowSummary)));
  }

  private static ModelManifest.WindowSummary decodeWindowSummary(JsonNode window) {
    return new ModelManifest.WindowSummary(
        getTime(window.required("frontier")),
        window.required("completeness").asDouble(),
        window.required("example_count").asLong(),
        window.required("positive_count").asLong());
  }

  private static Pipeline decodePipeline(JsonNode json) {
    return new Pipeline(
        map(
            json.required("features"),
            feature ->
                new Pipeline.Feature(
                    feature.path("name").asText(),
                    feature.path("type").asText(),
                    feature.path("log_only").asBoolean())),
        json.required("sources")
            .propertyStream()
            .map(
                source ->
                    new Pipeline.Source(
                        source.getKey(),
                        source.getValue().required("watermarks").size(),
                        source.getValue().required("min_delay_ms").asLong()))
            .toList(),
        json.required("windows")
            .propertyStream()
            .map(
                w ->
                    new Pipeline.Window(
                        w.getKey(),
                        w.getValue().required("length_ms").asLong(),
                        getTime(w.getValue().path("start_time"))))
            .toList(),
        json.required("retention_ms").asLong(),
        json.required("dedupe_window_ms").asLong(),
        json.required("training_interval_ms").asLong(),
        json.required("completeness_threshold").asDouble(),
        map(json.path("aggregates"), StatusJson::decodeAggregate));
  }

  private static Pipeline.Aggregate decodeAggregate(JsonNode json) {
    return new Pipeline.Aggregate(
        json.required("name").asText(),
        json.required("key").asText(),
        json.required("function").asText(),
        json.required("feature").textValue(),
        json.required("window_ms").asLong());
  }

  private static long getTime(JsonNode value) {
    return parseTime(value.textValue());
  }

  private static <T> List<T> map(JsonNode container, Function<JsonNode, T> decoder) {
    return container.valueStream().map(decoder).toList();
  }
}
