package labeljoin.server.grpc;

import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import labeljoin.api.v1.AggregateInfo;
import labeljoin.api.v1.ClusterStatus;
import labeljoin.api.v1.Cut;
import labeljoin.api.v1.Decision;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.FeatureStatistic;
import labeljoin.api.v1.FeatureStatisticsReply;
import labeljoin.api.v1.NodeInfo;
import labeljoin.api.v1.PartitionState;
import labeljoin.api.v1.SourceState;
import labeljoin.api.v1.WindowState;
import labeljoin.core.cluster.AggregateStatus;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.model.ServedModels;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.learning.trainer.FeatureStatistics;
import labeljoin.node.api.StatusService;
import labeljoin.server.api.ScorerApi;

/** Converts cuts, the status and the schema to their messages. */
public final class ClusterMessages {
  private ClusterMessages() {}

  static Cut toCut(ScorerApi api, CutSummary summary) {
    return toCut(api, api.getConfig(summary), summary);
  }

  private static Cut toCut(ScorerApi api, PipelineConfig config, CutSummary summary) {
    Cut.Builder cut =
        Cut.newBuilder().setNumber(summary.number()).setConfigVersion(config.version());
    setTime(summary.time(), cut::setTimeMs);
    setTime(summary.getExpiryTime(), cut::setExpiryTimeMs);
    setTime(summary.sourceProgress().aliasWatermark(), cut::setAliasWatermarkMs);
    for (int index : config.listWindowsByLength()) {
      WindowState.Builder window =
          cut.addWindowsBuilder()
              .setName(config.windows().get(index).name())
              .setLengthMs(config.windows().get(index).lengthMillis())
              .setCompleteness(summary.completeness()[index]);
      setTime(summary.frontiers()[index], window::setFrontierMs);
      setTime(config.windows().get(index).startTime(), window::setStartTimeMs);
    }
    for (int index : config.sourcePrecedence()) {
      SourceState.Builder state =
          cut.addSourcesBuilder()
              .setName(config.labelSources().get(index).name())
              .setRejectedCount(summary.sourceProgress().getRejectedCount(index));
      int partitionCount = api.getSources().getSource(index).getPartitionCountAt(summary.number());
      for (int partition = 0; partition < partitionCount; partition++) {
        PartitionState.Builder partitionState = state.addPartitionsBuilder();
        setTime(
            summary.watermarks()[config.getFeedIndex(index, partition)],
            partitionState::setWatermarkMs);
        setTime(summary.getWatermark(config, index, partition), partitionState::setOwnWatermarkMs);
      }
    }
    return cut.build();
  }

  static ClusterStatus toStatus(ScorerApi api, StatusService.Status status) {
    ClusterStatus.Builder message =
        ClusterStatus.newBuilder()
            .setStale(status.stale())
            .setNowMs(status.now())
            .setSpeed(api.getConfig().clockSpeed())
            .setModelVersion(status.modelVersion())
            .setHeldLabelCount(status.join().heldLabelCount())
            .setUnderReplicatedCount(status.health().underReplicatedCount())
            .setPendingCount(status.join().predictionCount())
            .setJoinDiskBytes(status.join().diskBytes())
            .addAllTrainingWarnings(status.training().warnings())
            .addAllTrainingSuggestions(status.training().suggestions())
            .addAllWaitReasons(WaitReason.formatTexts(status.waitReasons()))
            .addAllWaitReasonCodes(status.listWaitCodes());
    Optional.ofNullable(status.training().interval())
        .ifPresent(
            interval ->
                message
                    .getFraudRateNowcastBuilder()
                    .setEstimate(interval.estimate())
                    .setLow(interval.low())
                    .setHigh(interval.high())
                    .setPriorShare(interval.priorShare()));
    PipelineConfig config = api.getConfig();
    Optional.ofNullable(status.cut())
        .ifPresent(cut -> message.setCut(toCut(api, config, cut.adaptToConfig(config))));
    Optional.ofNullable(api.services.state().get(StateKeys.PROTOCOL_VERSION))
        .ifPresent(message::setProtocolVersion);
    Optional.ofNullable(status.findTrainerId()).ifPresent(message::setTrainerNode);
    Optional.ofNullable(status.training().refusalReason()).ifPresent(message::setRefusalReason);
    AggregateStatus aggregates = api.services.state().get(AggregateStatus.STATE_KEY);
    if (aggregates != null) {
      message.setAggregateMissingShare(aggregates.missingShare());
      for (AggregateStatus.Copy copy : aggregates.copies()) {
        message
            .addAggregateCopiesBuilder()
            .setSlot(copy.slot())
            .setKeyShare(copy.keyShare())
            .setNode(copy.nodeId())
            .setState(copy.state().getPublicName())
            .setLagCuts(copy.lagCutCount());
      }
    }
    status.membership().members().forEach(member -> message.addNodes(toNodeInfo(api, member)));
    return message.build();
  }

  static FeatureStatisticsReply toFeatureStatistics(FeatureStatistics statistics) {
    FeatureStatisticsReply.Builder reply =
        FeatureStatisticsReply.newBuilder()
            .setCut(statistics.cut())
            .setPaymentCount(statistics.paymentCount());
    for (FeatureStatistics.Feature feature : statistics.features()) {
      FeatureStatistic.Builder values = FeatureStatistic.newBuilder();
      if (!Double.isNaN(feature.missingShare())) {
        values.setMissingShare(feature.missingShare());
      }
      if (!Double.isNaN(feature.drift())) {
        values.setDrift(feature.drift());
      }
      reply.putFeatures(feature.name(), values.build());
    }
    return reply.build();
  }

  /** Nothing expires before the first frontiers, so the cluster then has all that it accepted. */
  private static long getExpiryTime(ScorerApi api) {
    CutSummary cut = api.services.state().get(StateKeys.NEWEST_CUT);
    if (cut != null && cut.expiry() != null && cut.expiry().time() != Times.NONE) {
      return cut.expiry().time();
    }
    ClusterSpec cluster = api.services.context().getCluster();
    return api.services.context().getClusterClock().toEventTime(cluster.clockAnchorWallMillis())
        - cluster.config().retentionMillis();
  }

  static Discovery toDiscovery(ScorerApi api) {
    boolean isCurrent = api.services.state().isCurrent();
    if (!isCurrent) {
      // A client needs no confirmation to score. One that needs it asks again.
      var _ = api.services.state().syncWithPeers();
    }
    long now = api.services.context().getClusterClock().getEventTime();
    Discovery.Builder discovery =
        Discovery.newBuilder()
            .setStateUnconfirmed(!isCurrent)
            .setClockUnconfirmed(!api.services.context().getClusterClock().isConfirmed())
            .setNowMs(now)
            .setUsesWallClock(
                api.getConfig().clockOrigin() == null && api.getConfig().clockSpeed() == 1)
            .setDedupeWindowMs(api.getConfig().dedupeWindowMillis())
            .setRetentionMs(now - api.getConfig().getMinEventTime(now))
            .setExpiryTimeMs(getExpiryTime(api))
            .setRetryHorizonMs(
                ServedModels.getRetryHorizon(api.services.context().getClusterClock()))
            .setSpeed(api.getConfig().clockSpeed());
    for (Membership.Member member : api.services.state().getMembership().getMembers(Role.SCORER)) {
      if (!member.draining()) {
        discovery.addScorers(toNodeInfo(api, member));
      }
    }
    Schema schema = api.services.state().getSchema();
    schema
        .listAggregates()
        .forEach(feature -> discovery.addAggregates(toAggregateInfo(api, schema, feature)));
    for (Schema.Feature feature : schema.listCallerFeatures()) {
      discovery
          .addFeaturesBuilder()
          .setName(feature.name())
          .setKind(toKind(feature.type()))
          .setLogOnly(feature.logOnly())
          .setRetiring(feature.retiring())
          .setRetired(feature.retired());
    }
    for (int index : api.getConfig().sourcePrecedence()) {
      discovery
          .addSourcesBuilder()
          .setName(api.getConfig().labelSources().get(index).name())
          .setMinDelayMs(api.getConfig().labelSources().get(index).minDelayMillis())
          .setPartitionCount(api.getSources().getSource(index).getPartitionCount());
    }
    return discovery.build();
  }

  private static AggregateInfo toAggregateInfo(
      ScorerApi api, Schema schema, Schema.Feature feature) {
    Aggregate aggregate = Objects.requireNonNull(feature.aggregate());
    return AggregateInfo.newBuilder()
        .setName(feature.name())
        .setKind(toKind(feature.type()))
        .setKey(Objects.requireNonNull(schema.findOperandName(aggregate.keyIndex())))
        .setFunction(aggregate.function().getPublicName())
        .setFeature(Objects.requireNonNullElse(schema.findOperandName(aggregate.inputIndex()), ""))
        .setWindowMs(aggregate.windowMillis())
        .setState(api.getAggregateState(schema, feature))
        .build();
  }

  public static FeatureKind toKind(FeatureType type) {
    return switch (type) {
      case FLOAT32 -> FeatureKind.FEATURE_KIND_FLOAT32;
      case FLOAT64 -> FeatureKind.FEATURE_KIND_FLOAT64;
      case INT64 -> FeatureKind.FEATURE_KIND_INT64;
      case BOOL -> FeatureKind.FEATURE_KIND_BOOL;
      case STRING -> FeatureKind.FEATURE_KIND_STRING;
    };
  }

  /** {@code decision} is packed by {@link Decisions}. */
  static Decision toDecision(float decision) {
    if (!Decisions.isPresent(decision)) {
      return Decision.DECISION_UNSPECIFIED;
    }
    return Decisions.isApproval(decision) ? Decision.DECISION_APPROVE : Decision.DECISION_DECLINE;
  }

  private static NodeInfo toNodeInfo(ScorerApi api, Membership.Member member) {
    NodeSpec node = member.spec();
    return NodeInfo.newBuilder()
        .setId(node.id())
        .setZone(node.zone())
        .addAllRoles(node.roles().stream().map(Role::getPublicName).toList())
        .setState(ScorerApi.getStateName(member))
        .setHttpUrl(api.getHttpUrl(node))
        .setGrpcAddress(node.hasRole(Role.SCORER) ? node.getGrpcAddress() : "")
        .build();
  }

  private static void setTime(long time, LongConsumer setter) {
    if (time != Times.NONE) {
      setter.accept(time);
    }
  }
}
