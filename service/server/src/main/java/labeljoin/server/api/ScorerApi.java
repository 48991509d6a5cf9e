package labeljoin.server.api;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.StateLookUp;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.trainer.FeatureStatistics;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.node.NodeServices;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.LabelThrottle;
import labeljoin.node.api.NewestExamples;
import labeljoin.node.api.ReadService;
import labeljoin.node.api.StatusService;
import labeljoin.scoring.ScoringService;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** What the HTTP and gRPC servers of a scorer share. Thread-safe. */
public final class ScorerApi {
  private static final long BYTES_PER_STREAM = 16 << 20;

  /** A stream holds at least one record of each partition: encoded, decoded and rendered. */
  private static final long RECORD_COPIES_PER_STREAM = 128;

  /**
   * The column bytes whose JSON a stream holds: four copies of four batches, twice for a margin.
   */
  private static final long RENDERED_BYTES_PER_STREAM = 5 << 20;

  /** The column bytes of an example without features. */
  private static final int MIN_ROW_BYTES = 64;

  public final NodeServices services;
  public final AccessCheck access;
  public final ScoringService scoring;
  public final ReadService reads;
  public final StatusService status;
  public final QualityService quality;
  public final ModelAdmin modelAdmin;
  public final Explanations explanations;

  public final ConcurrencyLimit largeHistoryLimit;

  /** Keeps the decoding of a label burst to a fraction of the cores. */
  private final ConcurrencyLimit labelDecodingLimit;

  private final LabelService labels;
  private final LabelThrottle labelThrottle;
  private final ConcurrencyLimit streamLimit;
  private final boolean tlsEnabled;
  private volatile boolean warm;

  public ScorerApi(NodeServices services, boolean tlsEnabled) {
    this.services = services;
    this.tlsEnabled = tlsEnabled;
    NodeContext context = services.context();
    access = new AccessCheck(services.state());
    scoring =
        new ScoringService(
            context, services.state(), services.log(), services.models(), services.aggregates());
    labels = new LabelService(context, services.state(), services.log());
    labelThrottle =
        new LabelThrottle(context.getClock(), scoring::getLoggedCount, this::countUnjoinedCuts);
    status = new StatusService(context, services.state(), services.cuts(), services.models());
    reads = new ReadService(context, services.state(), services.cuts(), services.join(), status);
    modelAdmin =
        new ModelAdmin(
            context, services.state(), services.cuts(), services.join(), services.archive());
    streamLimit =
        new ConcurrencyLimit(
            "streamed reads",
            Math.clamp(context.getMemoryBytes() / BYTES_PER_STREAM, 8, 256),
            5000);
    explanations = new Explanations(this);
    quality = new QualityService(this);
    largeHistoryLimit = new ConcurrencyLimit("large look-ups", 1, 5000);
    labelDecodingLimit =
        new ConcurrencyLimit(
            "label batches in decoding", Math.max(1, context.getProcessorCount() / 4), 5000);
  }

  /** Returns {@code building}, {@code active}, {@code retiring} or {@code retired}. */
  public String getAggregateState(Schema schema, Schema.Feature aggregate) {
    Aggregates aggregates = services.aggregates();
    if (aggregate.retired() || aggregate.retiring()) {
      return aggregate.retired() ? "retired" : "retiring";
    }
    return aggregates != null && aggregates.isComputed(schema.features().indexOf(aggregate))
        ? "active"
        : "building";
  }

  private long countUnjoinedCuts() {
    CutSummary newest = services.state().get(StateKeys.NEWEST_CUT);
    JoinProgress join = services.state().get(StateKeys.JOIN_PROGRESS);
    return newest == null || join == null ? 0 : newest.number() - join.joinedCut();
  }

  public PipelineConfig getConfig() {
    return services.state().getConfig(services.context());
  }

  /** Returns the configuration that {@code cut} names. */
  public PipelineConfig getConfig(CutSummary cut) {
    return services
        .context()
        .getCluster()
        .config()
        .getVersion(services.state().getSchema(), cut.configVersion());
  }

  /** Blocks until the source {@code name} is found, or throws as {@link StateLookUp} does. */
  public int findSourceIndex(String name) {
    return Blocking.await(
        StateLookUp.runConfirmed(
            services.state(), () -> LabelService.getSourceIndex(getConfig(), name)));
  }

  public SourceStates getSources() {
    return SourceStates.getCurrent(services.state(), getConfig());
  }

  /**
   * Decodes and logs a label batch, and returns its receipt. It blocks until its events are durable
   * and the {@link LabelThrottle} allows the reply.
   */
  public LabelService.Receipt appendLabels(
      Authorizer.Grant grant, Supplier<LabelService.Batch> decoder) {
    return appendThrottled(grant, decoder, batch -> batch.labels().size(), labels::append);
  }

  /** Like {@link #appendLabels}, whose limits it shares. Returns the number of aliases. */
  public int appendAliases(Authorizer.Grant grant, Supplier<LabelService.AliasBatch> decoder) {
    return appendThrottled(grant, decoder, batch -> batch.aliases().size(), labels::appendAliases);
  }

  private <B, R> R appendThrottled(
      Authorizer.Grant grant,
      Supplier<B> decoder,
      ToIntFunction<B> countElements,
      Function<B, CompletableFuture<R>> appender) {
    CompletableFuture<R> appended;
    long replyNanos;
    try (var _ = labelDecodingLimit.acquire()) {
      B batch = decoder.get();
      replyNanos = labelThrottle.admitBatch(countElements.applyAsInt(batch));
      access.confirmGrant(grant);
      appended = appender.apply(batch);
    }
    R receipt = Blocking.await(appended);
    Blocking.sleepNanos(replyNanos - services.context().getClock().getMonotonicNanos());
    return receipt;
  }

  /**
   * Admits a streamed read, or throws {@code UNAVAILABLE}. Large records count as more streams, and
   * so do those whose JSON is mostly feature names.
   */
  public ConcurrencyLimit.Permit acquireStreamPermit() {
    long stringCount =
        services.state().getSchema().features().stream()
            .filter(feature -> feature.type() == FeatureType.STRING)
            .count();
    long recordBytes = RECORD_COPIES_PER_STREAM * stringCount * Schema.MAX_STRING_BYTES;
    long nameBytes = 0;
    long rowBytes = MIN_ROW_BYTES;
    for (Schema.Feature feature : services.state().getSchema().features()) {
      nameBytes += feature.name().length() + "\"\":false,".length();
      rowBytes += feature.type() == FeatureType.BOOL ? 1 : Float.BYTES;
    }
    long jsonBytes = RENDERED_BYTES_PER_STREAM * nameBytes / rowBytes;
    return streamLimit.acquire(1 + (int) (Math.max(recordBytes, jsonBytes) / BYTES_PER_STREAM));
  }

  /** Blocks until it has {@link ReadService#readFeatureStatistics}, as one streamed read. */
  public FeatureStatistics readFeatureStatistics(@Nullable Long fromTime, @Nullable Long toTime) {
    try (var _ = acquireStreamPermit()) {
      return Blocking.await(
          reads.readFeatureStatistics(fromTime, toTime, ForkJoinPool.commonPool()));
    }
  }

  /**
   * Like {@link ReadService#readExamples}, but it also reads {@link NewestExamples}, and blocks.
   */
  public CompletableFuture<ReadService.Snapshot<ExampleColumns>> readExamples(
      ReadService.ExampleFilter filter, boolean omitFeatures) {
    if (!NewestExamples.WINDOW_NAME.equals(filter.window())) {
      return reads.readExamples(filter, omitFeatures);
    }
    CutSummary cut = Blocking.await(reads.readCut(filter.cut()));
    NewestExamples pages =
        new NewestExamples(
            NewestExamples.planQueries(getConfig(), cut, filter),
            query -> services.join().readExamples(query, omitFeatures));
    return CompletableFuture.completedFuture(
        new ReadService.Snapshot<>(cut.number(), pages, quality.readExposures(cut)));
  }

  public void markWarm() {
    warm = true;
  }

  /** Throws {@code UNAVAILABLE} unless this scorer is warm and {@link ScoringService#isReady}. */
  public void checkReady() {
    if (!warm) {
      throw ServiceException.unavailable("the scoring path is warming up");
    }
    if (scoring.isReady()) {
      return;
    }
    if (!services.log().isWritable()) {
      List<List<String>> groups =
          listReplicaGroups(services.context().getSelf().id()).stream()
              .map(ReplicaGroups.Group::nodeIds)
              .toList();
      throw ServiceException.unavailable(
          groups.isEmpty()
              ? "this scorer is in no replica group, and no two members of one answer"
              : "no peer in another zone accepts appends in this scorer's replica groups "
                  + groups
                  + ", nor do two members of another group; they are unreachable, or their disks are full or stalled");
    }
    throw ServiceException.unavailable(
        services.models().isFresh()
            ? "this scorer's copies of the aggregates are catching up after its start"
            : "no peer has confirmed this scorer's model versions");
  }

  /** Returns the groups in which {@code nodeId} logs. */
  public List<ReplicaGroups.Group> listReplicaGroups(String nodeId) {
    return Objects.requireNonNullElseGet(
            services.state().get(StateKeys.REPLICA_GROUPS),
            () -> ReplicaGroups.createInitial(services.context().getCluster()))
        .listOpenGroups(nodeId);
  }

  public boolean isTlsEnabled() {
    return tlsEnabled;
  }

  public String getHttpUrl(NodeSpec node) {
    return node.getHttpUrl(tlsEnabled);
  }

  /** Returns {@code up}, {@code draining} or {@code down}. */
  public static String getStateName(Membership.Member member) {
    if (!member.up()) {
      return "down";
    }
    return member.draining() ? "draining" : "up";
  }
}
