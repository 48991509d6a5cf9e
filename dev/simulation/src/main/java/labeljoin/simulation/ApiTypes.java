package labeljoin.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.node.api.LabelService;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;

/**
 * Converts between the product's types and the auditor's, as JSON does on a real cluster. {@code
 * config} is the run's last version: earlier cuts and manifests get its sources and windows too.
 */
record ApiTypes(PipelineConfig config) {
  Pipeline toPipeline() {
    return new Pipeline(
        config.initialSchema().listCallerFeatures().stream()
            .map(feature -> new Pipeline.Feature(feature.name(), feature.type().getPublicName()))
            .toList(),
        config.sourcePrecedence().stream()
            .map(config.labelSources()::get)
            .map(
                source ->
                    new Pipeline.Source(
                        source.name(), source.partitionCount(), source.minDelayMillis()))
            .toList(),
        config.listWindowsByLength().stream()
            .map(config.windows()::get)
            .map(
                window ->
                    new Pipeline.Window(window.name(), window.lengthMillis(), window.startTime()))
            .toList(),
        config.retentionMillis(),
        config.dedupeWindowMillis(),
        config.trainingIntervalMillis(),
        config.completenessThreshold(),
        config.initialSchema().listAggregates().stream().map(this::toAggregate).toList());
  }

  private Pipeline.Aggregate toAggregate(Schema.Feature feature) {
    Aggregate aggregate = Objects.requireNonNull(feature.aggregate());
    Schema schema = config.initialSchema();
    return new Pipeline.Aggregate(
        feature.name(),
        Objects.requireNonNull(schema.findOperandName(aggregate.keyIndex())),
        aggregate.function().getPublicName(),
        schema.findOperandName(aggregate.inputIndex()),
        aggregate.windowMillis());
  }

  PredictionRecord toRecord(ScoreRequest request) {
    PredictionRecord record = new PredictionRecord(config.initialSchema());
    record.setRequestId(request.requestId());
    record.setMerchantId(request.merchantId());
    record.eventTime = request.eventTime();
    record.attempt = request.attempt();
    setValues(record, config.initialSchema().listCallerIndexes(), request.features());
    return record;
  }

  private void setValues(PredictionRecord record, int[] indexes, Map<String, ?> values) {
    for (int index : indexes) {
      switch (values.get(getFeatureName(index))) {
        case null -> {}
        case Float value -> record.setFloat32(index, value);
        case Double value -> record.setFloat64(index, value);
        case Long value -> record.setBits(index, value);
        case Boolean value -> record.setBits(index, value ? 1 : 0);
        case Object value -> record.setString(index, (String) value);
      }
    }
  }

  PredictionRecord toRecord(ServedRecord served) {
    PredictionRecord record = toRecord(served.request());
    for (int index = 0; index < record.derivedFeatures.length; index++) {
      record.derivedFeatures[index] =
          served
              .derivedFeatures()
              .getOrDefault(DerivedFeatures.NAMES.get(index), Float.NaN)
              .floatValue();
    }
    setValues(record, config.initialSchema().listAggregateIndexes(), served.derivedFeatures());
    return record;
  }

  ServedRecord toServedRecord(byte[] encoded) {
    PredictionRecord record = new PredictionRecord(config.initialSchema()).decode(encoded);
    return toServedRecord(record);
  }

  private ServedRecord toServedRecord(PredictionRecord record) {
    Map<String, Object> features = new TreeMap<>();
    for (int index : config.initialSchema().listCallerIndexes()) {
      if (record.isPresent(index)) {
        features.put(getFeatureName(index), getValue(record, index));
      }
    }
    Map<String, Number> derivedFeatures = new TreeMap<>();
    for (int index : config.initialSchema().listAggregateIndexes()) {
      if (record.isPresent(index)) {
        derivedFeatures.put(getFeatureName(index), (Number) getValue(record, index));
      }
    }
    for (int index = 0; index < record.derivedFeatures.length; index++) {
      if (!Float.isNaN(record.derivedFeatures[index])) {
        derivedFeatures.put(DerivedFeatures.NAMES.get(index), record.derivedFeatures[index]);
      }
    }
    return new ServedRecord(
        new ScoreRequest(
            record.getRequestId(),
            record.eventTime,
            record.getMerchantId(),
            features,
            record.attempt),
        new ScoreReply(record.score, record.modelVersion),
        derivedFeatures);
  }

  private static Object getValue(PredictionRecord record, int index) {
    return switch (record.getType(index)) {
      case FLOAT32 -> Float.valueOf((float) record.getNumber(index));
      case FLOAT64 -> Double.valueOf(record.getNumber(index));
      case INT64 -> Long.valueOf(record.getBits(index));
      case BOOL -> Boolean.valueOf(record.getBits(index) != 0);
      case STRING -> record.getString(index);
    };
  }

  Example toExample(labeljoin.core.join.Example example) {
    PredictionRecord record = new PredictionRecord(config.initialSchema()).decode(example.record());
    record.eventTime = example.eventTime();
    int sourceIndex = example.outcome().sourceIndex();
    Outcome outcome =
        new Outcome(
            example.outcome().label(),
            sourceIndex < 0 ? null : config.labelSources().get(sourceIndex).name(),
            example.outcome().weight());
    return new Example(
        toServedRecord(record),
        config.windows().get(example.windowIndex()).name(),
        outcome,
        example.revision(),
        example.cut());
  }

  static LabelService.Batch toBatch(LabelBatch batch) {
    return new LabelService.Batch(
        batch.source(),
        batch.partition(),
        batch.labels().stream()
            .map(
                label ->
                    new LabelService.Label(
                        label.requestId(),
                        label.labelTime(),
                        LabelValue.valueOf(label.value().name()),
                        label.revision(),
                        false,
                        label.labelId(),
                        label.eventTime(),
                        label.dateOnly()))
            .toList(),
        Objects.requireNonNullElse(batch.watermark(), Times.NONE));
  }

  SourcedLabel toLabel(LabelEvent event) {
    return new SourcedLabel(
        config.labelSources().get(event.sourceIndex()).name(),
        new Label(
            SimulatedAliases.getRequestId(event),
            event.labelTime(),
            Label.Value.valueOf(event.value().name()),
            event.revision(),
            event.labelId(),
            event.eventTime(),
            event.dateOnly()));
  }

  CutInfo toCut(CutSummary summary) {
    CutSummary cut = summary.adaptToConfig(config);
    List<List<Long>> watermarks =
        config.sourcePrecedence().stream()
            .map(
                source ->
                    Arrays.stream(
                            cut.watermarks(),
                            config.getFeedIndex(source, 0),
                            config.getFeedIndex(source + 1, 0))
                        .boxed()
                        .toList())
            .toList();
    return new CutInfo(
        cut.number(),
        cut.time(),
        config.listWindowsByLength().stream().map(window -> cut.frontiers()[window]).toList(),
        watermarks);
  }

  ModelManifest toManifest(Manifest manifest) {
    return new ModelManifest(
        manifest.version(),
        manifest.parentVersion(),
        manifest.cut(),
        manifest.effectiveFrom(),
        manifest.sha256(),
        manifest.completenessThreshold(),
        config.listWindowsByLength().stream()
            .map(
                index ->
                    index < manifest.windows().size()
                        ? manifest.windows().get(index)
                        : new Manifest.WindowSummary(Times.NONE, 0, 0, 0))
            .map(
                window ->
                    new ModelManifest.WindowSummary(
                        window.frontier(),
                        window.completeness(),
                        window.exampleCount(),
                        window.positiveCount()))
            .toList());
  }

  private String getFeatureName(int index) {
    return config.initialSchema().features().get(index).name();
  }
}
