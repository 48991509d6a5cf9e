package labeljoin.control.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.cut.CutStore;
import labeljoin.control.source.SourceRegistry;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.DeliveryPoll;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.AggregateParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.config.YamlField;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;
import labeljoin.core.format.Envelope;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Threshold;
import labeljoin.core.record.Window;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Commits and publishes {@link StateKeys#SCHEMA}. Every change is idempotent.
 *
 * <p>A retirement, a restoration or a policy takes effect at an event time of which the scorers
 * learn beforehand, as a model version does, so that it does not change the answer to a retry. It
 * follows the rule of {@link DeliveryPoll}: it is refused unless scorers of two zones answer, and
 * if the term ends before any scorer has learned of it, the next term undoes it.
 *
 * <p>A {@link ConfigChange} takes effect with the next cut that is planned. Writes are committed in
 * order, so that cut is committed and published after the change.
 */
public final class SchemaRegistry {
  private static final String KEY = "control.schema";

  /** Holds the schema before such a change, until that is in effect. */
  private static final String PREVIOUS_KEY = KEY + "-previous";

  /**
   * Exists from such a change's commit until two zones have its notice. From protocol version 6.
   */
  private static final String UNANNOUNCED_KEY = KEY + "-unannounced";

  private static final Set<String> PENDING_KEYS = Set.of(PREVIOUS_KEY, UNANNOUNCED_KEY);

  private static final String RESTORE_KEY = KEY + "-restore";
  private static final Envelope RESTORE_ENVELOPE = new Envelope("LJRX", 1);

  /** What {@code labeljoin restore} contributes to a {@link ConfigChange.Restore}. */
  private record RestoreTimes(long wallMillis, long expiryTime) {}

  private static final long RETRY_DELAY_MILLIS = 100;
  private static final Envelope ENVELOPE = new Envelope("LJSC", 3, 1);

  /** The wall time from choosing a change's time until it takes effect. */
  private static final long LEAD_MILLIS = 1500;

  /** A scorer learns of a published change within 1 s, or waits before it scores. */
  private static final long MIN_NOTICE_MILLIS = 1100;

  private final ControllerTerm term;

  /** The features after every started change, committed or not. */
  private final List<Schema.Feature> features = new ArrayList<>();

  private PolicySchedule policies = PolicySchedule.EMPTY;
  private List<ConfigChange> configChanges = List.of();
  private PipelineConfig config;
  private @Nullable RestoreTimes restoreTimes;
  private CompletableFuture<?> lastChange = CompletableFuture.completedFuture(true);

  /** Whether scorers of two zones answered just before the present change started. */
  private boolean reachesScorers;

  public SchemaRegistry(ControllerTerm term) {
    this.term = term;
    config = term.getContext().getCluster().config();
  }

  /**
   * Stores {@code later} if it has more features or sources, since a copy of the data directories
   * may have logged records and labels with them. Call it before the term's modules start.
   */
  public static CompletableFuture<?> adoptLaterSchema(ControllerTerm term, @Nullable Schema later) {
    return term.read(KEY)
        .thenCompose(
            values ->
                later != null && later.extendsSchema(decodeSchema(term, values))
                    ? term.write(Map.of(KEY, ENVELOPE.encode(later)), PENDING_KEYS)
                        .thenApply(_ -> true)
                    : CompletableFuture.completedFuture(true));
  }

  /** Returns the newest configuration in {@code metadata}, such as that of a backup. */
  public static PipelineConfig decodeConfig(PipelineConfig initial, Map<String, byte[]> metadata) {
    byte[] value = metadata.get(KEY);
    return value == null
        ? initial
        : initial.applyChanges(ENVELOPE.decode(value, Schema.class).configChanges());
  }

  /**
   * Adds the time of its restore to a backup's {@code metadata}.
   *
   * @param expiryTime one that the backup's cluster has reached, or {@link Times#NONE}
   */
  public static void addRestoreTimes(
      Map<String, byte[]> metadata, long wallMillis, long expiryTime) {
    metadata.put(RESTORE_KEY, RESTORE_ENVELOPE.encode(new RestoreTimes(wallMillis, expiryTime)));
  }

  private static Schema decodeSchema(ControllerTerm term, Map<String, byte[]> values) {
    byte[] value = values.get(KEY);
    return value == null
        ? term.getContext().getCluster().config().initialSchema()
        : ENVELOPE.decode(value, Schema.class);
  }

  public CompletableFuture<?> loadSchema() {
    return term.read(KEY)
        .thenCompose(
            values -> {
              Schema schema = decodeSchema(term, values);
              byte[] restore = values.get(RESTORE_KEY);
              restoreTimes =
                  restore == null ? null : RESTORE_ENVELOPE.decode(restore, RestoreTimes.class);
              byte[] previous = values.get(PREVIOUS_KEY);
              if (previous == null) {
                setSchema(schema);
                term.publish(StateKeys.SCHEMA, schema);
                return CompletableFuture.completedFuture(true);
              }
              Schema earlier = ENVELOPE.decode(previous, Schema.class);
              return (values.containsKey(UNANNOUNCED_KEY)
                      ? CompletableFuture.completedFuture(
                          SchemaRecovery.undoChange(earlier, schema))
                      : SchemaRecovery.recoverSchema(term, earlier, schema))
                  .thenCompose(
                      recovered -> {
                        setSchema(recovered);
                        return commitSchema().thenApply(_ -> true);
                      });
            });
  }

  /** Returns the configuration after every started change, committed or not. */
  public PipelineConfig getConfig() {
    return config;
  }

  CompletableFuture<?> addSource(CommandGuard guard, ConfigChange.NewSource request) {
    LabelSource source = request.source();
    return changeConfig(
        guard,
        time ->
            ConfigChange.addSource(
                new LabelSource(
                    source.name(), source.partitionCount(), source.minDelayMillis(), time),
                request.before()));
  }

  CompletableFuture<?> addWindow(CommandGuard guard, Window window) {
    return changeConfig(
        guard,
        time -> ConfigChange.addWindow(new Window(window.name(), window.lengthMillis(), time)));
  }

  /** The earlier retention ends with the last cut that {@code cuts} has begun to commit. */
  CompletableFuture<?> setRetention(CommandGuard guard, long retentionMillis, CutStore cuts) {
    return changeConfig(
        guard,
        _ ->
            ConfigChange.setRetention(
                retentionMillis,
                cuts.getPlannedTime(),
                config.isExpirySuspended(),
                getCompleteTime(cuts)));
  }

  private @Nullable Long getCompleteTime(CutStore cuts) {
    Expiry expiry = cuts.getNewestSummary().expiry();
    if (expiry == null || term.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      return null;
    }
    // After a restore, the longer retention is that of the source, which may have kept them all.
    return config.isExpirySuspended() ? expiry.time() : expiry.completeTime();
  }

  /**
   * Suspends all expiry from a restore until the first {@code sources resume}, before which the
   * operator repeats a longer retention that the backup lacks. Call it before the term's first cut
   * and command.
   */
  public void suspendExpiryUntilResume(SourceRegistry sources, CutStore cuts) {
    ConfigChange.Restore restore = findNewRestore(cuts.getNewestSummary());
    if (sources.awaitsFirstResume()
        && (!config.isExpirySuspended() || restore != null)
        && cuts.getNewestSummary().number() > 0
        && term.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
      appendChange(
          ConfigChange.suspendExpiry(config.retentionMillis(), cuts.getPlannedTime(), restore));
      var _ = commitSchema();
    }
    term.subscribe(
        StateKeys.SOURCES,
        _ -> {
          if (config.isExpirySuspended() && !sources.awaitsFirstResume()) {
            var _ = enqueueChange(CommandGuard.NONE, () -> resumeExpiry(cuts));
          }
        });
  }

  /** Returns the restore that the configuration lacks, or null. */
  private ConfigChange.@Nullable Restore findNewRestore(CutSummary backupCut) {
    if (restoreTimes == null) {
      return null;
    }
    long time = term.getContext().getClusterClock().toEventTime(restoreTimes.wallMillis);
    ConfigChange.Restore previous = config.restore();
    return previous != null && previous.time() == time
        ? null
        : new ConfigChange.Restore(
            time,
            Expiry.computeCompleteTime(config, backupCut.adaptToConfig(config).frontiers()),
            Math.max(restoreTimes.expiryTime, config.getSourceExpiryTime()));
  }

  private CompletableFuture<?> resumeExpiry(CutStore cuts) {
    if (config.isExpirySuspended()) {
      appendChange(ConfigChange.setRetention(config.retentionMillis(), cuts.getPlannedTime()));
    }
    return commitSchema();
  }

  private void appendChange(ConfigChange change) {
    configChanges = Stream.concat(configChanges.stream(), Stream.of(change)).toList();
    config = config.applyChange(change);
  }

  /** {@code createChange} is given the event time at which the change starts. */
  private CompletableFuture<?> changeConfig(
      CommandGuard guard, LongFunction<ConfigChange> createChange) {
    return enqueueChange(
        guard,
        () -> {
          requireKnownTime("the configuration");
          ConfigChange change = createChange.apply(term.getEventTime());
          if (ConfigRules.checkChange(config, getSchema(), change)) {
            appendChange(change);
          }
          return commitSchema();
        });
  }

  /** Adds a feature, or restores a retired one of the same type. */
  CompletableFuture<?> addFeature(
      CommandGuard guard, String name, FeatureType type, boolean logOnly) {
    return enqueueChange(guard, () -> startAddition(name, type, logOnly));
  }

  /** Unless {@code immediate}, the feature stays in records until {@link #finishRetirement}. */
  CompletableFuture<?> retireFeature(CommandGuard guard, String name, boolean immediate) {
    return enqueueChange(guard, () -> startRetirement(name, immediate));
  }

  /** Adds the aggregate that {@code declaration} describes in YAML, or restores a retired one. */
  CompletableFuture<?> addAggregate(CommandGuard guard, String declaration) {
    return enqueueChange(guard, () -> startAggregateAddition(YamlField.parse(declaration)));
  }

  /** Retires it as {@link #retireFeature} does a feature. */
  CompletableFuture<?> retireAggregate(CommandGuard guard, String name, boolean immediate) {
    return enqueueChange(
        guard,
        () -> {
          int index = findIndex(name);
          if (index < 0 || !features.get(index).isAggregate()) {
            throw new ServiceException(
                ErrorCode.NOT_FOUND, "aggregate " + name + " is not in the schema");
          }
          return startRetirement(index, immediate);
        });
  }

  CompletableFuture<?> finishRetirement(int index) {
    return enqueueChange(
        CommandGuard.NONE,
        () ->
            features.get(index).retiring()
                ? setRetired(index, true)
                : CompletableFuture.completedFuture(true));
  }

  /** Completes once {@code policy}, or for null its absence, is in effect. */
  CompletableFuture<?> setPolicy(CommandGuard guard, @Nullable Policy policy) {
    return enqueueChange(guard, () -> startPolicyChange(policy));
  }

  CompletableFuture<?> setThreshold(int policyNumber, Threshold threshold) {
    return enqueueChange(
        CommandGuard.NONE,
        () -> {
          Policy policy = policies.getNewest().policy();
          return policy != null && policies.getNewest().number() == policyNumber
              ? startPolicyChange(policy.withThreshold(threshold))
              : CompletableFuture.completedFuture(true);
        });
  }

  /** Runs one change at a time, so that none publishes another's tentative time. */
  private CompletableFuture<?> enqueueChange(
      CommandGuard guard, Supplier<CompletableFuture<?>> change) {
    lastChange =
        lastChange
            .handle((_, _) -> true)
            .thenCompose(_ -> callScorers(AgentProtocol.PROBE, Endpoint.Empty.INSTANCE))
            .thenCompose(
                poll -> {
                  reachesScorers = poll.isAnsweredInTwoZones();
                  guard.checkConditions(term);
                  return change.get();
                });
    return lastChange;
  }

  /**
   * Commits {@code schema}, and returns whether two zones know of its change, and so refuse old
   * requests that would lack it. Until that is committed too, the next term undoes the change.
   */
  private CompletableFuture<Boolean> commitAndNotify(
      Schema previous, Schema schema, long changeTime) {
    Map<String, byte[]> values =
        new TreeMap<>(
            Map.of(KEY, ENVELOPE.encode(schema), PREVIOUS_KEY, ENVELOPE.encode(previous)));
    if (term.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      return term.write(values, Set.of()).thenApply(_ -> true);
    }
    values.put(UNANNOUNCED_KEY, new byte[] {1});
    return term.write(values, Set.of())
        .thenCompose(
            _ ->
                callScorers(
                    DeliveryPoll.NOTIFY_SCHEMA_CHANGE,
                    new DeliveryPoll.SchemaNotice(schema.countTimedChanges(), changeTime - 1)))
        .thenCompose(
            poll ->
                poll.isAnsweredInTwoZones()
                    ? term.write(Map.of(), Set.of(UNANNOUNCED_KEY)).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  private <Q> CompletableFuture<DeliveryPoll> callScorers(Endpoint<Q, ?> endpoint, Q request) {
    return DeliveryPoll.pollScorers(
        DeliveryPoll.sampleLiveScorers(term),
        nodeId ->
            term.getContext()
                .getNetwork()
                .call(nodeId, endpoint, request, DeliveryPoll.TIMEOUT_MILLIS, term.getLoop())
                .thenApply(_ -> true));
  }

  private CompletableFuture<?> startAddition(String name, FeatureType type, boolean logOnly) {
    Schema.Feature feature = new Schema.Feature(name, type, false, logOnly);
    int index = findFeatureIndex(name);
    if (index >= 0) {
      FeatureType existingType = features.get(index).type();
      if (existingType != type) {
        throw new ServiceException(
            ErrorCode.CONFLICT,
            "feature "
                + name
                + " has the type "
                + existingType.getPublicName()
                + ", which cannot change");
      }
      if (features.get(index).logOnly() != logOnly) {
        throw new ServiceException(
            ErrorCode.CONFLICT,
            "feature %s has log_only %b, which cannot change".formatted(name, !logOnly));
      }
      features.set(index, features.get(index).withRetiring(false));
      return setRetired(index, false);
    } else if (!Schema.isValidName(name)) {
      throw ServiceException.invalid(
          "name must have 1 to 128 characters, and no control character");
    } else if (getSchema().listCallerFeatures().size() >= Schema.MAX_FEATURE_COUNT) {
      throw ServiceException.invalid(
          "features has " + Schema.MAX_FEATURE_COUNT + " entries already, retired ones included");
    } else {
      features.add(feature);
    }
    return commitSchema();
  }

  private CompletableFuture<?> startAggregateAddition(YamlField declaration) {
    Schema schema = getSchema();
    Schema.Feature added =
        AggregateParser.parseAddition(declaration, schema, config.retentionMillis());
    Aggregate aggregate = Objects.requireNonNull(added.aggregate());
    checkOperand("key", aggregate.keyIndex());
    checkOperand("feature", aggregate.inputIndex());
    int index = findIndex(added.name());
    if (index >= 0) {
      if (!aggregate.hasSameValues(Objects.requireNonNull(features.get(index).aggregate()))) {
        throw new ServiceException(
            ErrorCode.CONFLICT,
            "name "
                + added.name()
                + " belongs to an aggregate with another declaration, which cannot change");
      }
      features.set(index, features.get(index).withRetiring(false));
      return setRetired(index, false);
    } else if (schema.listAggregates().size() >= Aggregate.MAX_AGGREGATE_COUNT) {
      throw ServiceException.invalid(
          "aggregates has "
              + Aggregate.MAX_AGGREGATE_COUNT
              + " entries already, retired ones included");
    }
    features.add(added);
    return commitSchema();
  }

  private void checkOperand(String field, int index) {
    if (index >= 0 && (features.get(index).retired() || features.get(index).retiring())) {
      throw new ServiceException(
          ErrorCode.CONFLICT, field + " names the retired feature " + features.get(index).name());
    }
  }

  private CompletableFuture<?> startRetirement(String name, boolean immediate) {
    int index = findFeatureIndex(name);
    if (index < 0) {
      throw new ServiceException(ErrorCode.NOT_FOUND, "feature " + name + " is not in the schema");
    }
    return startRetirement(index, immediate);
  }

  private CompletableFuture<?> startRetirement(int index, boolean immediate) {
    String name = features.get(index).name();
    if (getLimitIndex(policies.getNewest().policy()) == index) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "feature " + name + " is the policy's explore_limit; change the policy first");
    }
    if (immediate || features.get(index).retired()) {
      return setRetired(index, true);
    }
    for (Schema.Feature feature : features) {
      Aggregate aggregate = feature.aggregate();
      if (aggregate != null
          && !feature.retired()
          && (aggregate.keyIndex() == index || aggregate.inputIndex() == index)) {
        // The next model would still read the aggregate, whose values the retirement changes.
        throw new ServiceException(
            ErrorCode.CONFLICT,
            "feature %s is read by the aggregate %s, so retire that first, or use --immediately"
                .formatted(name, feature.name()));
      }
    }
    features.set(index, features.get(index).withRetiring(true));
    return commitSchema();
  }

  private CompletableFuture<?> startPolicyChange(@Nullable Policy policy) {
    int limitIndex = getLimitIndex(policy);
    if (limitIndex >= 0
        && (features.get(limitIndex).retired() || features.get(limitIndex).retiring())) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "explore_limit names the retired feature " + features.get(limitIndex).name());
    }
    // The serving version's own threshold may hide an equal one of a policy with a rate.
    if (Objects.equals(policy, policies.getNewest().policy())
        && (policy == null || !policy.hasDeclineRate())) {
      return commitSchema();
    }
    requireDeliverable("the policy");
    CutSummary cut = Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT));
    if (cut.number() > 0) {
      policies = policies.dropSupersededAt(config.getRetainedTime(cut.time()));
    }
    return commitTimedChange(time -> policies = policies.appendPolicy(policy, time));
  }

  private static int getLimitIndex(@Nullable Policy policy) {
    return policy == null || policy.exploreLimit() == null
        ? -1
        : policy.exploreLimit().featureIndex();
  }

  /** Completes once the change is in effect. */
  private CompletableFuture<?> setRetired(int index, boolean retired) {
    if (features.get(index).retired() == retired) {
      return commitSchema();
    }
    requireDeliverable("feature " + features.get(index).name());
    Schema.Feature previous = features.get(index);
    return commitTimedChange(
        changeTime -> {
          List<Long> changeTimes =
              Stream.concat(
                      previous.changeTimes().stream().map(time -> Math.min(time, changeTime)),
                      Stream.of(changeTime))
                  .toList();
          features.set(index, previous.withRetirement(retired, changeTimes));
        });
  }

  private void requireDeliverable(String subject) {
    requireKnownTime(subject);
    if (!reachesScorers) {
      throw createUndeliverable(subject);
    }
  }

  private static ServiceException createUndeliverable(String subject) {
    return ServiceException.unavailable(
        "the change of " + subject + " waits for the controller to reach scorers in two zones");
  }

  private void requireKnownTime(String subject) {
    if (!term.isTimeKnown()) {
      throw ServiceException.unavailable(
          "the change of "
              + subject
              + " waits for two zones to agree with the cluster clock; `labeljoin status` names the cause");
    }
  }

  /** {@code change} modifies this registry's fields, given the event time at which it applies. */
  private CompletableFuture<Boolean> commitTimedChange(LongConsumer change) {
    return commitTimedChange(getSchema(), change, LEAD_MILLIS);
  }

  /** After a commit that leaves too little notice, it writes a later time. */
  private CompletableFuture<Boolean> commitTimedChange(
      Schema previous, LongConsumer change, long leadMillis) {
    if (!term.isTimeKnown()) {
      return term.getLoop()
          .createDelay(RETRY_DELAY_MILLIS)
          .thenCompose(_ -> commitTimedChange(previous, change, leadMillis));
    }
    NodeContext context = term.getContext();
    long startMillis = context.getClock().getMonotonicMillis();
    setSchema(previous);
    long changeTime = term.getEventTime() + context.getClusterClock().toEventDuration(leadMillis);
    change.accept(changeTime);
    Schema schema = getSchema();
    return commitAndNotify(previous, schema, changeTime)
        .thenCompose(
            isNotified -> {
              if (!isNotified) {
                setSchema(SchemaRecovery.undoChange(previous, schema));
                return commitSchema()
                    .thenCompose(
                        _ -> CompletableFuture.failedFuture(createUndeliverable("the schema")));
              }
              long elapsedMillis = context.getClock().getMonotonicMillis() - startMillis;
              if (leadMillis - elapsedMillis < MIN_NOTICE_MILLIS || !term.isTimeKnown()) {
                return commitTimedChange(previous, change, LEAD_MILLIS + elapsedMillis);
              }
              term.publish(StateKeys.SCHEMA, schema);
              return term.getLoop()
                  .createDelay(leadMillis - elapsedMillis + ClusterClock.MAX_SKEW_MILLIS)
                  .thenCompose(_ -> commitSchema())
                  .thenApply(_ -> true);
            });
  }

  private Schema getSchema() {
    return new Schema(List.copyOf(features), policies, configChanges);
  }

  private void setSchema(Schema schema) {
    features.clear();
    features.addAll(schema.features());
    policies = schema.policies();
    configChanges = schema.configChanges();
    config = config.applyChanges(configChanges);
  }

  private int findIndex(String name) {
    return features.stream().map(Schema.Feature::name).toList().indexOf(name);
  }

  /** Returns the index of a caller's feature, or -1. Throws {@code CONFLICT} for an aggregate. */
  private int findFeatureIndex(String name) {
    int index = findIndex(name);
    if (index >= 0 && features.get(index).isAggregate()) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "name " + name + " belongs to an aggregate, not to a feature");
    }
    return index;
  }

  private CompletableFuture<?> commitSchema() {
    Schema schema = getSchema();
    return term.write(Map.of(KEY, ENVELOPE.encode(schema)), PENDING_KEYS)
        .thenRun(() -> term.publish(StateKeys.SCHEMA, schema));
  }
}
