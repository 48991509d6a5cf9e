package labeljoin.server.http.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.AggregateStatus;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.RateInterval;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Schema;
import labeljoin.node.api.Stages;
import labeljoin.node.api.StatusService;
import labeljoin.node.api.WatermarkWaits;
import labeljoin.server.api.ScorerApi;
import org.jspecify.annotations.Nullable;

/** Writes the members of cuts, manifests and the status. Thread-safe. */
public final class ClusterWriter {
  private final ScorerApi api;

  public ClusterWriter(ScorerApi api) {
    this.api = api;
  }

  /** Writes a cut, with the configuration of its windows and sources. */
  public void writeCut(JsonGenerator json, CutSummary cut) throws IOException {
    writeCut(json, api.getConfig(cut), cut);
  }

  /** A null {@code cut} has no progress. */
  private void writeCut(JsonGenerator json, PipelineConfig config, @Nullable CutSummary cut)
      throws IOException {
    if (cut == null) {
      json.writeNullField("cut");
    } else {
      json.writeNumberField("cut", cut.number());
    }
    JsonOutput.writeTime(json, "time", cut == null ? Times.NONE : cut.time());
    if (cut != null && cut.expiry() != null) {
      JsonOutput.writeTime(json, "expiry_time", cut.getExpiryTime());
    }
    // A cut of an earlier release must read as it did then.
    if (config.version() > 0) {
      json.writeNumberField("config_version", config.version());
    }
    json.writeObjectFieldStart("windows");
    for (int index : config.listWindowsByLength()) {
      json.writeObjectFieldStart(config.windows().get(index).name());
      JsonOutput.writeTime(json, "frontier", cut == null ? Times.NONE : cut.frontiers()[index]);
      json.writeNumberField("completeness", cut == null ? 0 : cut.completeness()[index]);
      json.writeNumberField("length_ms", config.windows().get(index).lengthMillis());
      if (config.windows().get(index).startTime() != Times.NONE) {
        JsonOutput.writeTime(json, "start_time", config.windows().get(index).startTime());
      }
      json.writeEndObject();
    }
    json.writeEndObject();
    writeSources(json, config, cut);
    if (cut != null && cut.sourceProgress().aliasWatermark() != Times.NONE) {
      JsonOutput.writeTime(json, "alias_watermark", cut.sourceProgress().aliasWatermark());
    }
  }

  private void writeSources(JsonGenerator json, PipelineConfig config, @Nullable CutSummary cut)
      throws IOException {
    json.writeObjectFieldStart("sources");
    for (int index : config.sourcePrecedence()) {
      LabelSource source = config.labelSources().get(index);
      int partitionCount =
          api.getSources()
              .getSource(index)
              .getPartitionCountAt(cut == null ? Long.MAX_VALUE : cut.number());
      json.writeObjectFieldStart(source.name());
      json.writeArrayFieldStart("watermarks");
      for (int partition = 0; partition < partitionCount; partition++) {
        JsonOutput.writeTime(
            json,
            cut == null ? Times.NONE : cut.watermarks()[config.getFeedIndex(index, partition)]);
      }
      json.writeEndArray();
      if (cut != null && cut.sourceProgress().partitionWatermarks().containsKey(index)) {
        json.writeArrayFieldStart("own_watermarks");
        for (int partition = 0; partition < partitionCount; partition++) {
          JsonOutput.writeTime(json, cut.getWatermark(config, index, partition));
        }
        json.writeEndArray();
      }
      json.writeNumberField("partitions", partitionCount);
      json.writeNumberField("min_delay_ms", source.minDelayMillis());
      // The cuts of earlier releases have no count, which is not the same as 0.
      if (cut != null && cut.sourceProgress().getRejectedCount(index) > 0) {
        json.writeNumberField("rejected_count", cut.sourceProgress().getRejectedCount(index));
      }
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  public void writeManifest(JsonGenerator json, Manifest manifest) throws IOException {
    if (manifest.windows().size() > api.getConfig().windows().size()) {
      throw ServiceException.unavailable(
          "version " + manifest.version() + " has a window that this scorer does not know yet");
    }
    json.writeNumberField("version", manifest.version());
    json.writeNumberField("parent_version", manifest.parentVersion());
    json.writeNumberField("cut", manifest.cut());
    JsonOutput.writeTime(json, "effective_from", manifest.effectiveFrom());
    json.writeStringField("sha256", manifest.sha256());
    json.writeNumberField("completeness_threshold", manifest.completenessThreshold());
    json.writeObjectFieldStart("windows");
    PipelineConfig config = api.getConfig();
    for (int index : config.listWindowsByLength()) {
      if (index >= manifest.windows().size()) {
        continue;
      }
      Manifest.WindowSummary window = manifest.windows().get(index);
      json.writeObjectFieldStart(config.windows().get(index).name());
      JsonOutput.writeTime(json, "frontier", window.frontier());
      json.writeNumberField("completeness", window.completeness());
      json.writeNumberField("example_count", window.exampleCount());
      json.writeNumberField("positive_count", window.positiveCount());
      json.writeEndObject();
    }
    json.writeEndObject();
    if (manifest.threshold() != null) {
      PolicyJson.writeThreshold(json, manifest.threshold().score());
    }
    json.writeObjectFieldStart("notes");
    for (Map.Entry<String, String> note : new TreeMap<>(manifest.notes()).entrySet()) {
      json.writeStringField(note.getKey(), note.getValue());
    }
    json.writeEndObject();
  }

  public void writeStatus(JsonGenerator json, StatusService.Status status) throws IOException {
    // It lists a new source or window before a joined cut has that.
    PipelineConfig config = api.getConfig();
    CutSummary cut = status.cut() == null ? null : status.cut().adaptToConfig(config);
    writeCut(json, config, cut);
    json.writeBooleanField("stale", status.stale());
    JsonOutput.writeTime(json, "now", status.now());
    json.writeNumberField("speed", config.clockSpeed());
    json.writeNumberField("model_version", status.modelVersion());
    json.writeStringField("trainer_node", status.findTrainerId());
    json.writeNumberField("held_label_count", status.join().heldLabelCount());
    json.writeNumberField("under_replicated_count", status.health().underReplicatedCount());
    json.writeNumberField("pending_count", status.join().predictionCount());
    json.writeNumberField("join_disk_bytes", status.join().diskBytes());
    json.writeNumberField("checkpointed_cut", status.join().checkpointedCut());
    JsonOutput.writeStrings(json, "wait_reasons", WaitReason.formatTexts(status.waitReasons()));
    JsonOutput.writeStrings(json, "wait_reason_codes", status.listWaitCodes());
    writeStages(json, status);
    writeTraining(json, config, status.training());
    PolicyJson.writePolicy(json, status.schema(), api.services.models().getNewest().threshold());
    Integer protocolVersion = api.services.state().get(StateKeys.PROTOCOL_VERSION);
    if (protocolVersion != null) {
      json.writeNumberField("protocol_version", protocolVersion);
    }
    json.writeNumberField("retention_ms", config.retentionMillis());
    json.writeNumberField("dedupe_window_ms", config.dedupeWindowMillis());
    json.writeNumberField("training_interval_ms", config.trainingIntervalMillis());
    json.writeNumberField("completeness_threshold", config.completenessThreshold());
    writeSourceStates(json, config, cut);
    writeFeatures(json, status.schema());
    JsonOutput.writeObjects(json, "nodes", status.membership().members(), this::writeNode);
  }

  private void writeStages(JsonGenerator json, StatusService.Status status) throws IOException {
    json.writeObjectFieldStart("stages");
    for (Stages.Stage stage : api.status.listStages(status)) {
      json.writeObjectFieldStart(stage.name());
      json.writeStringField("state", stage.state().name().toLowerCase(Locale.ROOT));
      json.writeStringField("detail", stage.detail());
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private void writeSourceStates(
      JsonGenerator json, PipelineConfig config, @Nullable CutSummary cut) throws IOException {
    json.writeObjectFieldStart("source_states");
    for (int index : config.sourcePrecedence()) {
      SourceStates.SourceState source = api.getSources().getSource(index);
      json.writeObjectFieldStart(config.labelSources().get(index).name());
      json.writeNumberField("partitions", source.getPartitionCount());
      json.writeNumberField("rejected_count", source.rejectedCount());
      json.writeBooleanField("watermarks_held", source.isHeld());
      JsonOutput.writeObjects(
          json, "held_partitions", source.heldPartitions(), ClusterWriter::writeHeldPartition);
      json.writeArrayFieldStart("blocking_partitions");
      if (cut != null) {
        for (int partition :
            WatermarkWaits.listBlockingPartitions(config, api.getSources(), cut, index)) {
          json.writeNumber(partition);
        }
      }
      json.writeEndArray();
      json.writeBooleanField("uses_aliases", source.usesAliases());
      if (source.awaitsResend()) {
        json.writeBooleanField("awaits_resend", true);
      }
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private static void writeHeldPartition(JsonGenerator json, SourceStates.HeldPartition held)
      throws IOException {
    json.writeNumberField("partition", held.partition());
    Long offset = held.offset();
    if (offset != null) {
      json.writeStringField("topic", held.stream());
      json.writeNumberField("offset", offset);
    }
  }

  private void writeFeatures(JsonGenerator json, Schema schema) throws IOException {
    JsonOutput.writeObjects(
        json, "features", schema.listCallerFeatures(), ClusterWriter::writeFeature);
    JsonOutput.writeObjects(
        json,
        "aggregates",
        schema.listAggregates(),
        (output, feature) -> writeAggregate(output, schema, feature));
    AggregateStatus status = api.services.state().get(AggregateStatus.STATE_KEY);
    if (status != null) {
      json.writeNumberField("aggregate_missing_share", status.missingShare());
      JsonOutput.writeObjects(json, "aggregate_copies", status.copies(), ClusterWriter::writeCopy);
    }
  }

  private static void writeCopy(JsonGenerator json, AggregateStatus.Copy copy) throws IOException {
    json.writeStringField("slot", copy.slot());
    json.writeNumberField("key_share", copy.keyShare());
    json.writeStringField("node", copy.nodeId());
    json.writeStringField("state", copy.state().getPublicName());
    json.writeNumberField("lag_cuts", copy.lagCutCount());
  }

  private void writeAggregate(JsonGenerator json, Schema schema, Schema.Feature feature)
      throws IOException {
    Aggregate aggregate = Objects.requireNonNull(feature.aggregate());
    json.writeStringField("name", feature.name());
    json.writeStringField("type", feature.type().getPublicName());
    json.writeStringField("key", schema.findOperandName(aggregate.keyIndex()));
    json.writeStringField("function", aggregate.function().getPublicName());
    json.writeStringField("feature", schema.findOperandName(aggregate.inputIndex()));
    json.writeStringField("window", aggregate.window());
    json.writeNumberField("window_ms", aggregate.windowMillis());
    json.writeStringField("state", api.getAggregateState(schema, feature));
  }

  private void writeTraining(JsonGenerator json, PipelineConfig config, TrainingProgress training)
      throws IOException {
    json.writeBooleanField("training_paused", training.paused());
    if (training.pinned()) {
      json.writeNumberField("pinned_version", training.modelVersion());
    } else {
      json.writeNullField("pinned_version");
    }
    json.writeNumberField("trained_cut", training.trainedCut());
    json.writeStringField("refusal_reason", training.refusalReason());
    json.writeArrayFieldStart("training_warnings");
    for (String warning : training.warnings()) {
      json.writeString(warning);
    }
    json.writeEndArray();
    json.writeObjectFieldStart("match_rates");
    for (int index : config.sourcePrecedence()) {
      JsonOutput.writeOptionalNumber(
          json, config.labelSources().get(index).name(), training.getMatchRate(index));
    }
    json.writeEndObject();
    JsonOutput.writeOptionalNumber(json, "predicted_fraud_rate", training.predictedFraudRate());
    JsonOutput.writeOptionalNumber(json, "observed_fraud_rate", training.observedFraudRate());
    JsonOutput.writeStrings(json, "training_suggestions", training.suggestions());
    RateInterval interval = training.interval();
    if (interval == null) {
      json.writeNullField("fraud_rate_nowcast");
    } else {
      json.writeObjectFieldStart("fraud_rate_nowcast");
      json.writeNumberField("estimate", interval.estimate());
      json.writeNumberField("low", interval.low());
      json.writeNumberField("high", interval.high());
      json.writeNumberField("prior_share", interval.priorShare());
      json.writeEndObject();
    }
  }

  private static void writeFeature(JsonGenerator json, Schema.Feature feature) throws IOException {
    json.writeStringField("name", feature.name());
    json.writeStringField("type", feature.type().getPublicName());
    json.writeBooleanField("retired", feature.retired());
    json.writeBooleanField("retiring", feature.retiring());
    json.writeBooleanField("log_only", feature.logOnly());
  }

  private void writeNode(JsonGenerator json, Membership.Member member) throws IOException {
    NodeSpec node = member.spec();
    json.writeStringField("id", node.id());
    json.writeStringField("zone", node.zone());
    JsonOutput.writeStrings(json, "roles", node.roles().stream().map(Role::getPublicName).toList());
    json.writeStringField("state", ScorerApi.getStateName(member));
    json.writeArrayFieldStart("replica_groups");
    for (ReplicaGroups.Group group : api.listReplicaGroups(node.id())) {
      json.writeNumber(group.id());
    }
    json.writeEndArray();
    json.writeStringField("http_url", api.getHttpUrl(node));
    json.writeStringField("grpc_address", node.hasRole(Role.SCORER) ? node.getGrpcAddress() : null);
  }
}
