package labeljoin.node;

import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.SourceStates.HeldPartition;
import labeljoin.core.cluster.SourceStates.SourceState;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.model.ServedModels;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Window;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Exports a node's view of the whole cluster as gauges. Lags and ages are seconds of event time. A
 * value that the node has not been told is NaN, which matches no alert's comparison. So is one that
 * may have changed while the node has no controller: the alerts aggregate over the coordinators,
 * and an outdated healthy value would suppress them. An outdated age only grows.
 */
final class ClusterMetrics {
  private final NodeContext context;
  private final ClusterState state;
  private int sourceCount;
  private int windowCount;

  private ClusterMetrics(NodeContext context, ClusterState state) {
    this.context = context;
    this.state = state;
  }

  /**
   * Registers the cluster's gauges. Only coordinators do, so the series do not grow with the nodes.
   */
  static void register(NodeContext context, ClusterState state) {
    ClusterMetrics metrics = new ClusterMetrics(context, state);
    metrics.addConfigGauges();
    state.subscribe(
        StateKeys.SCHEMA, context.createLoop(Loop.CONFIG_METRICS), _ -> metrics.addConfigGauges());
    metrics.addProgressGauges();
    metrics.addTrainingGauges();
  }

  static void registerModelAge(NodeContext context, ServedModels models) {
    context
        .getMetrics()
        .addGauge(
            "served_model_age_seconds",
            "Event time since the served model took effect, which a new threshold does not reset; NaN for version 0.",
            () -> getAgeSeconds(context, models.getNewest().modelEffectiveFrom(), Double.NaN));
  }

  /** Adds the gauges of the sources and windows that have none yet. */
  private void addConfigGauges() {
    PipelineConfig config = state.getConfig(context);
    for (; sourceCount < config.labelSources().size(); sourceCount++) {
      addWatermarkGauges(config, sourceCount);
      addSourceGauges(config, sourceCount);
    }
    for (; windowCount < config.windows().size(); windowCount++) {
      addWindowGauges(config, windowCount);
    }
  }

  private void addWatermarkGauges(PipelineConfig config, int sourceIndex) {
    LabelSource source = config.labelSources().get(sourceIndex);
    for (int partition = 0; partition < source.partitionCount(); partition++) {
      int feedIndex = config.getFeedIndex(sourceIndex, partition);
      addLastValueGauge(
          "watermark_lag_seconds",
          "Cluster clock less the watermark; +Inf before the first one.",
          StateKeys.NEWEST_CUT,
          cut ->
              getAgeSeconds(
                  context,
                  feedIndex < cut.watermarks().length ? cut.watermarks()[feedIndex] : Times.NONE,
                  Double.POSITIVE_INFINITY),
          "source",
          source.name(),
          "partition",
          Integer.toString(partition));
    }
  }

  private void addSourceGauges(PipelineConfig config, int sourceIndex) {
    String name = config.labelSources().get(sourceIndex).name();
    Supplier<SourceState> source =
        () -> SourceStates.getCurrent(state, config).getSource(sourceIndex);
    addLastValueGauge(
        "rejected_messages",
        "Messages that the source's connectors could not deliver, since the cluster's start.",
        StateKeys.SOURCES,
        _ -> source.get().rejectedCount(),
        "source",
        name);
    addGauge(
        "watermarks_held",
        "1 while rejected messages hold the source's watermarks.",
        StateKeys.SOURCES,
        _ -> source.get().isHeld() ? 1 : 0,
        "source",
        name);
    addGauge(
        "held_partition",
        "The lowest partition that a rejected message holds; NaN if none does.",
        StateKeys.SOURCES,
        _ -> readFirstHold(source.get(), HeldPartition::partition),
        "source",
        name);
    addGauge(
        "held_offset",
        "The offset of that message; NaN if there is none.",
        StateKeys.SOURCES,
        _ -> readFirstHold(source.get(), HeldPartition::offset),
        "source",
        name);
    addGauge(
        "label_match_rate",
        "Share of the source's recent label events that matched a prediction.",
        StateKeys.TRAINING_PROGRESS,
        training -> training.getMatchRate(sourceIndex),
        "source",
        name);
  }

  private static double readFirstHold(
      SourceState source, Function<HeldPartition, @Nullable Number> getValue) {
    Number value = source.isHeld() ? getValue.apply(source.heldPartitions().getFirst()) : null;
    return value == null ? Double.NaN : value.doubleValue();
  }

  private void addWindowGauges(PipelineConfig config, int windowIndex) {
    Window window = config.windows().get(windowIndex);
    addLastValueGauge(
        "frontier_lag_seconds",
        "Cluster clock less the frontier and the window's length; NaN before the first frontier.",
        StateKeys.NEWEST_CUT,
        cut ->
            getAgeSeconds(context, cut.adaptToConfig(config).frontiers()[windowIndex], Double.NaN)
                - window.lengthMillis() / 1000.0,
        "window",
        window.name());
    addGauge(
        "window_completeness",
        "Estimated share of labels that have arrived, at the frontier.",
        StateKeys.NEWEST_CUT,
        cut -> cut.adaptToConfig(config).completeness()[windowIndex],
        "window",
        window.name());
  }

  private void addProgressGauges() {
    addLastValueGauge(
        "newest_cut", "The newest committed cut.", StateKeys.NEWEST_CUT, CutSummary::number);
    addLastValueGauge(
        "cut_age_seconds",
        "Event time since the newest committed cut.",
        StateKeys.NEWEST_CUT,
        cut -> getAgeSeconds(context, cut.time(), Double.NaN));
    addGauge(
        "join_lag_cuts",
        "Committed cuts that are not joined.",
        StateKeys.JOIN_PROGRESS,
        join -> countCutsAfter(join.joinedCut()));
    addGauge(
        "checkpoint_lag_cuts",
        "Committed cuts that some partition's checkpoint lacks.",
        StateKeys.JOIN_PROGRESS,
        join -> countCutsAfter(join.checkpointedCut()));
    addGauge(
        "live_predictions",
        "Predictions within the retention.",
        StateKeys.JOIN_PROGRESS,
        JoinProgress::predictionCount);
    addGauge(
        "held_labels",
        "Label events that wait for their prediction.",
        StateKeys.JOIN_PROGRESS,
        JoinProgress::heldLabelCount);
    addGauge(
        "join_disk_bytes",
        "Size of one copy of the join's checkpoints.",
        StateKeys.JOIN_PROGRESS,
        JoinProgress::diskBytes);
    addLastValueGauge(
        "under_replicated",
        "Streams, partitions and files with too few copies.",
        StateKeys.HEALTH,
        Health::underReplicatedCount);
    addGauge(
        "nodes_down",
        "Members that the controller does not hear or cannot call.",
        StateKeys.MEMBERSHIP,
        membership -> membership.members().stream().filter(member -> !member.up()).count());
  }

  private void addTrainingGauges() {
    StateKey<TrainingProgress> stateKey = StateKeys.TRAINING_PROGRESS;
    addGauge(
        "training_lag_cuts",
        "Committed cuts that are not trained on.",
        stateKey,
        training -> countCutsAfter(training.trainedCut()));
    addGauge(
        "training_paused",
        "1 while an operator or a rollback has paused training.",
        stateKey,
        training -> training.paused() ? 1 : 0);
    addGauge(
        "model_pinned",
        "1 while a version is pinned.",
        stateKey,
        training -> training.pinned() ? 1 : 0);
    addGauge(
        "training_refused",
        "1 if the newest round was held or its model refused.",
        stateKey,
        training -> training.refusalReason() == null ? 0 : 1);
    addGauge(
        "degraded_feeds",
        "Warnings on label sources and partitions that lose labels, match no payment or have changed.",
        stateKey,
        training -> countWarnings(training, "feed_"));
    addGauge(
        "level_held",
        "1 if the gate has corrected the newest candidate's fraud rate.",
        stateKey,
        training -> countWarnings(training, "level_held"));
    addGauge(
        "declined_labels_missing",
        "1 if payments with high scores get no labels at all.",
        stateKey,
        training -> countWarnings(training, "declined_labels_missing"));

    addGauge(
        "predicted_fraud_rate",
        "Recent mean of the served scores.",
        stateKey,
        TrainingProgress::predictedFraudRate);
    addGauge(
        "observed_fraud_rate",
        "Recent fraud rate by labels, corrected for their delay.",
        stateKey,
        TrainingProgress::observedFraudRate);
  }

  private static double countWarnings(TrainingProgress training, String codePrefix) {
    return (double)
        training.warnings().stream().filter(warning -> warning.startsWith(codePrefix)).count();
  }

  private <T> void addGauge(
      String name,
      String help,
      StateKey<T> stateKey,
      ToDoubleFunction<T> getValue,
      String... labels) {
    addLastValueGauge(
        name,
        help,
        stateKey,
        value -> state.isControllerDown() ? Double.NaN : getValue.applyAsDouble(value),
        labels);
  }

  private <T> void addLastValueGauge(
      String name,
      String help,
      StateKey<T> stateKey,
      ToDoubleFunction<T> getValue,
      String... labels) {
    context.getMetrics().addGauge(name, help, () -> readStateEntry(stateKey, getValue), labels);
  }

  private <T> double readStateEntry(StateKey<T> stateKey, ToDoubleFunction<T> getValue) {
    T value = state.get(stateKey);
    return value == null ? Double.NaN : getValue.applyAsDouble(value);
  }

  private double countCutsAfter(long cutNumber) {
    return readStateEntry(StateKeys.NEWEST_CUT, cut -> Math.max(0, cut.number() - cutNumber));
  }

  private static double getAgeSeconds(NodeContext context, long time, double ageOfNone) {
    return time == Times.NONE
        ? ageOfNone
        : (context.getClusterClock().getEventTime() - time) / 1000.0;
  }
}
