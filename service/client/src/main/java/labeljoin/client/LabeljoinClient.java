package labeljoin.client;

import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.AggregateCut;
import labeljoin.api.v1.AggregateCutRequest;
import labeljoin.api.v1.AliasBatch;
import labeljoin.api.v1.AliasReceipt;
import labeljoin.api.v1.CandidatesReply;
import labeljoin.api.v1.CandidatesRequest;
import labeljoin.api.v1.ClusterStatus;
import labeljoin.api.v1.Cut;
import labeljoin.api.v1.DiscoverRequest;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ErasedIds;
import labeljoin.api.v1.ErasedIdsRequest;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.ExplanationReply;
import labeljoin.api.v1.ExplanationRequest;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureStatisticsReply;
import labeljoin.api.v1.FeatureStatisticsRequest;
import labeljoin.api.v1.FlushRequest;
import labeljoin.api.v1.ImportReceipt;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.NodeInfo;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.QualityReply;
import labeljoin.api.v1.QualityRequest;
import labeljoin.api.v1.StatusRequest;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. Thread-safe; share one per process.
 *
 * <p>It discovers the scorers, batches requests, spreads them, hedges slow ones and retries failed
 * ones. Futures fail with a {@link LabeljoinException}. They complete on the client's I/O threads,
 * so their callbacks must not block.
 */
public final class LabeljoinClient implements AutoCloseable {
  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

  /** The lowest rate to which a scorer slows labels and aliases, and its longest delay. */
  private static final long MIN_LABELS_PER_SECOND = 2500;

  private static final long MAX_LABEL_DELAY_MILLIS = 5000;
  private static final Duration STATUS_ATTEMPT_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(35);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(90);

  /** Leaves time for a second attempt, which takes twice as long, after a paused scorer. */
  private static final Duration CLUSTER_TIME_TIMEOUT = ATTEMPT_TIMEOUT.multipliedBy(3);

  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(2);

  /**
   * How many consecutive discoveries must have fewer features before the client drops the others.
   */
  private static final int SHORTER_SCHEMA_REPLY_COUNT = 4;

  /** The settings of a client. */
  public static final class Builder {
    private final List<String> addresses;
    private Duration hedgeDelay = Duration.ofMillis(8);
    private Duration batchInterval = Duration.ofMillis(1);
    private Duration timeout = Duration.ofSeconds(10);
    private int maxPendingCount = 100_000;
    private int threadCount = 1;
    private boolean discoveryEnabled = true;
    private boolean proxyDetectionEnabled;
    private boolean tlsEnabled;
    private @Nullable String token;
    private @Nullable Path trustedCertificates;

    private Builder(List<String> addresses) {
      checkArgument(!addresses.isEmpty(), "addresses must name at least one scorer");
      this.addresses = List.copyOf(addresses);
    }

    /** Sets the shortest time after which a request is also sent to another scorer. */
    public Builder setHedgeDelay(Duration hedgeDelay) {
      checkArgument(hedgeDelay.compareTo(Duration.ZERO) > 0, "hedgeDelay must be positive");
      this.hedgeDelay = hedgeDelay;
      return this;
    }

    /** Sets the shortest time between two batches that are not full. */
    public Builder setBatchInterval(Duration batchInterval) {
      checkArgument(!batchInterval.isNegative(), "batchInterval must not be negative");
      this.batchInterval = batchInterval;
      return this;
    }

    /**
     * Sets how long a score or an imported batch is retried, and how long {@link #connect} may
     * take.
     */
    public Builder setTimeout(Duration timeout) {
      checkArgument(timeout.compareTo(Duration.ZERO) > 0, "timeout must be positive");
      this.timeout = timeout;
      return this;
    }

    /** Sets how many scoring requests may await an answer. */
    public Builder setMaxPendingCount(int maxPendingCount) {
      checkArgument(maxPendingCount > 0, "maxPendingCount must be positive");
      this.maxPendingCount = maxPendingCount;
      return this;
    }

    /** Sets the number of threads that encode and send scoring requests. */
    public Builder setThreadCount(int threadCount) {
      checkArgument(threadCount > 0, "threadCount must be positive");
      this.threadCount = threadCount;
      return this;
    }

    /** If false, only the given addresses are used, as behind a proxy. */
    public Builder setDiscoveryEnabled(boolean discoveryEnabled) {
      this.discoveryEnabled = discoveryEnabled;
      return this;
    }

    /**
     * If true, the other scorers are used only if the cluster advertises one of the given
     * addresses. Any other address is a proxy or a tunnel, from whose side the advertised ones mean
     * nothing.
     */
    public Builder setProxyDetectionEnabled(boolean proxyDetectionEnabled) {
      this.proxyDetectionEnabled = proxyDetectionEnabled;
      return this;
    }

    /** Enables TLS with the system's authorities, unless {@link #setTrustedCertificates} is set. */
    public Builder setTlsEnabled(boolean tlsEnabled) {
      this.tlsEnabled = tlsEnabled;
      return this;
    }

    public Builder setToken(@Nullable String token) {
      this.token = token;
      return this;
    }

    /** Enables TLS, trusting the certificate authorities in a PEM file, unless it is null. */
    public Builder setTrustedCertificates(@Nullable Path trustedCertificates) {
      this.trustedCertificates = trustedCertificates;
      return this;
    }

    /** Blocks until a scorer has named the features and the other scorers. */
    public LabeljoinClient connect() {
      return new LabeljoinClient(this);
    }

    private static void checkArgument(boolean valid, String message) {
      if (!valid) {
        throw new IllegalArgumentException(message);
      }
    }
  }

  private final List<String> seedAddresses;
  private final boolean discoveryEnabled;
  private final long timeoutNanos;
  private final ClientCounters counters;
  private final UnaryCalls calls;
  private final ScorePipelines pipelines;
  private final ImportPipeline imports;
  private volatile FeatureSchema schema = new FeatureSchema(List.of());

  /** Used on the thread of {@link #calls}. */
  private int shorterSchemaCount;

  private LabeljoinClient(Builder settings) {
    seedAddresses = settings.addresses;
    timeoutNanos = settings.timeout.toNanos();
    counters = new ClientCounters(settings.maxPendingCount);
    ChannelFactory channels =
        new ChannelFactory(settings.tlsEnabled, settings.trustedCertificates, settings.token);
    calls = new UnaryCalls(channels);
    calls.setAddresses(seedAddresses);
    imports = new ImportPipeline(channels, settings.timeout);
    Duration hedgeDelay = settings.hedgeDelay;
    Duration batchInterval = settings.batchInterval;
    pipelines =
        new ScorePipelines(
            settings.threadCount,
            () -> new ScorePipeline(channels, counters, hedgeDelay, batchInterval));
    try {
      Discovery discovery = callDiscover(settings.timeout).join();
      discoveryEnabled =
          settings.discoveryEnabled
              && (!settings.proxyDetectionEnabled || advertisesSeedAddress(discovery));
      confirmDiscovery(discovery).join();
    } catch (CompletionException e) {
      close();
      throw e.getCause() instanceof LabeljoinException failure ? failure : e;
    }
    calls.repeatTask(
        DISCOVERY_INTERVAL,
        () -> callDiscover(ATTEMPT_TIMEOUT).thenCompose(this::confirmDiscovery));
    CompletableFuture.allOf(
            pipelines.getAll().stream()
                .map(ScorePipeline::getFirstReady)
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(READINESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((ready, failure) -> true)
        .join();
  }

  /** Starts from the gRPC addresses, as {@code host:port}, of one or more scorers. */
  public static Builder builder(List<String> addresses) {
    return new Builder(addresses);
  }

  /** Returns the features. One that is added to the cluster appears within a few seconds. */
  public FeatureSchema getSchema() {
    return schema;
  }

  /** Returns the features, with every change whose command has returned before this call. */
  public CompletableFuture<FeatureSchema> fetchSchema() {
    return fetchSchema(CALL_TIMEOUT);
  }

  private CompletableFuture<FeatureSchema> fetchSchema(Duration timeout) {
    return calls
        .<Discovery>callWithRetries(
            (stub, observer) ->
                stub.discover(
                    DiscoverRequest.getDefaultInstance(), new ConfirmedDiscoveryObserver(observer)),
            ATTEMPT_TIMEOUT,
            timeout)
        .thenApply(
            discovery -> {
              applyDiscovery(discovery);
              return schema;
            });
  }

  public ClientStatistics getStatistics() {
    return counters.getStatistics();
  }

  /** Creates a request. A retry of the payment repeats {@code requestId} and its event time. */
  public ScoreRequest createRequest(String requestId, long eventTimeMillis, String merchantId) {
    return new ScoreRequest(schema, requestId, eventTimeMillis, merchantId);
  }

  /** Scores without blocking. It fails with {@code RESOURCE_EXHAUSTED} at the pending limit. */
  public CompletableFuture<ScoreResult> score(ScoreRequest request) {
    Objects.requireNonNull(request, "request");
    if (counters.pendingSlots.tryAcquire()) {
      return submitRequest(request);
    }
    counters.requestCount.increment();
    counters.failedCount.increment();
    return CompletableFuture.failedFuture(
        new LabeljoinException(
            Status.Code.RESOURCE_EXHAUSTED, "maxPendingCount requests already await an answer"));
  }

  /**
   * Scores, first blocking while the client is at its pending limit, or has batches that the
   * scorers cannot take yet.
   */
  public CompletableFuture<ScoreResult> scoreWhenReady(ScoreRequest request) {
    Objects.requireNonNull(request, "request");
    pipelines.awaitBacklogEnd(request);
    counters.pendingSlots.acquireUninterruptibly();
    return submitRequest(request);
  }

  /**
   * Logs past payments, which get no decision, and no aggregates but those of {@code batch}. Build
   * it with a {@link labeljoin.client.column.PaymentBatchWriter}, from about 1,000 rows.
   *
   * <p>It first blocks while a few megabytes for each scorer are in progress, so it must not be
   * called from a callback. The future waits for as long as the join lags.
   */
  public CompletableFuture<ImportReceipt> importPayments(PaymentBatch batch) {
    return imports.importPayments(batch);
  }

  /**
   * Stores a batch whole, and returns the number of accepted labels. Send a watermark only after
   * the futures of the earlier labels that it covers have completed.
   */
  public CompletableFuture<Integer> sendLabels(LabelBatch batch) {
    return sendLabelsForReceipt(batch).thenApply(LabelReceipt::getAcceptedCount);
  }

  /** Is {@link #sendLabels} with the whole reply, which a batch with a stream's range needs. */
  public CompletableFuture<LabelReceipt> sendLabelsForReceipt(LabelBatch batch) {
    return calls.writeWithRetries(
        (stub, observer) -> stub.sendLabels(batch, observer),
        computeBatchTimeout(batch.getLabelsCount()),
        CALL_TIMEOUT);
  }

  /** A scorer logs a batch before it delays the reply, so an earlier retry would log it twice. */
  static Duration computeBatchTimeout(int labelCount) {
    return ATTEMPT_TIMEOUT.plusMillis(
        Math.min(MAX_LABEL_DELAY_MILLIS, 1000L * labelCount / MIN_LABELS_PER_SECOND));
  }

  /** Is {@link #sendLabels} for aliases. */
  public CompletableFuture<Integer> sendAliases(AliasBatch batch) {
    return calls
        .<AliasReceipt>writeWithRetries(
            (stub, observer) -> stub.sendAliases(batch, observer),
            computeBatchTimeout(batch.getAliasesCount()),
            CALL_TIMEOUT)
        .thenApply(AliasReceipt::getAcceptedCount);
  }

  /** Returns a joined cut that holds all that was acknowledged before the call. */
  public CompletableFuture<Cut> flush() {
    return calls.callWithRetries(
        (stub, observer) -> stub.flush(FlushRequest.getDefaultInstance(), observer),
        STATUS_ATTEMPT_TIMEOUT,
        FLUSH_TIMEOUT);
  }

  /** Returns the newest cut that the aggregates reflect, or 0 if that is unknown. */
  public CompletableFuture<Long> getAggregateCut() {
    return calls
        .<AggregateCut>callWithRetries(
            (stub, observer) ->
                stub.getAggregateCut(AggregateCutRequest.getDefaultInstance(), observer),
            ATTEMPT_TIMEOUT,
            CALL_TIMEOUT)
        .thenApply(AggregateCut::getNumber);
  }

  /** Returns those of up to 4,096 {@code requestIds} that are erased. It needs the scope admin. */
  public CompletableFuture<ErasedIds> findErasedIds(List<String> requestIds) {
    ErasedIdsRequest request = ErasedIdsRequest.newBuilder().addAllRequestIds(requestIds).build();
    return calls.callWithRetries(
        (stub, observer) -> stub.findErasedIds(request, observer),
        STATUS_ATTEMPT_TIMEOUT,
        FLUSH_TIMEOUT);
  }

  /**
   * Returns a scorer's reading of the cluster clock. Any token may ask for it. It fails with {@code
   * UNAVAILABLE} if no other node has confirmed that scorer's clock yet.
   */
  public CompletableFuture<Long> getClusterTime() {
    return callDiscover(CLUSTER_TIME_TIMEOUT).thenApply(LabeljoinClient::getConfirmedTime);
  }

  /** Returns a scorer's description of the cluster. Any token may ask for it. */
  public CompletableFuture<Discovery> getDiscovery() {
    return callDiscover(CALL_TIMEOUT);
  }

  private static long getConfirmedTime(Discovery discovery) {
    if (discovery.getClockUnconfirmed()) {
      throw new LabeljoinException(Status.Code.UNAVAILABLE, "the scorer's clock is not confirmed");
    }
    return discovery.getNowMs();
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    return calls.callWithRetries(
        (stub, observer) -> stub.getStatus(StatusRequest.getDefaultInstance(), observer),
        STATUS_ATTEMPT_TIMEOUT,
        CALL_TIMEOUT);
  }

  /** Returns what each feature added to the log-odds of a logged score. */
  public CompletableFuture<ExplanationReply> explainPrediction(ExplanationRequest request) {
    return calls.callWithRetries(
        (stub, observer) -> stub.explainPrediction(request, observer), CALL_TIMEOUT, FLUSH_TIMEOUT);
  }

  /** Returns the models that can be promoted. */
  public CompletableFuture<CandidatesReply> listCandidates() {
    return calls.callWithRetries(
        (stub, observer) -> stub.listCandidates(CandidatesRequest.getDefaultInstance(), observer),
        STATUS_ATTEMPT_TIMEOUT,
        CALL_TIMEOUT);
  }

  /** Returns estimates of some models' precision, recall and calibration. It can take seconds. */
  public CompletableFuture<QualityReply> getQuality(QualityRequest request) {
    return calls.callWithRetries(
        (stub, observer) -> stub.getQuality(request, observer),
        REPORT_TIMEOUT,
        REPORT_TIMEOUT.multipliedBy(2));
  }

  /** Returns each feature's missing share and drift among the payments of a period. */
  public CompletableFuture<FeatureStatisticsReply> getFeatureStatistics(
      FeatureStatisticsRequest request) {
    return calls.callWithRetries(
        (stub, observer) -> stub.getFeatureStatistics(request, observer),
        CALL_TIMEOUT,
        FLUSH_TIMEOUT);
  }

  /**
   * Returns a blocking iterator, which must be read to its end. It throws {@link
   * StatusRuntimeException} if the stream fails; read the same cut again in that case.
   */
  public Iterator<ExampleBatch> readExamples(ExamplesRequest request) {
    return calls.openStream(
        stub -> stub.readExamples(request), ATTEMPT_TIMEOUT, CLUSTER_TIME_TIMEOUT);
  }

  /** Returns an iterator like that of {@link #readExamples}. */
  public Iterator<ExampleBatch> readExampleChanges(ExampleChangesRequest request) {
    return calls.openStream(
        stub -> stub.readExampleChanges(request), ATTEMPT_TIMEOUT, CLUSTER_TIME_TIMEOUT);
  }

  /** Fails the calls that are pending, and releases the connections and threads. */
  @Override
  public void close() {
    calls.close();
    pipelines.close();
    imports.close();
  }

  private CompletableFuture<ScoreResult> submitRequest(ScoreRequest request) {
    counters.requestCount.increment();
    long nowNanos = System.nanoTime();
    CompletableFuture<ScoreResult> result = new CompletableFuture<>();
    pipelines.submit(new PendingBatch.Row(request, nowNanos + timeoutNanos, result), nowNanos);
    return result;
  }

  private boolean advertisesSeedAddress(Discovery discovery) {
    List<InetSocketAddress> seeds =
        seedAddresses.stream().map(LabeljoinClient::resolveAddress).toList();
    return discovery.getScorersList().stream()
        .anyMatch(scorer -> seeds.contains(resolveAddress(scorer.getGrpcAddress())));
  }

  private static InetSocketAddress resolveAddress(String address) {
    HostAndPort parts = HostAndPort.fromString(address);
    return new InetSocketAddress(parts.getHost(), parts.getPortOrDefault(443));
  }

  private CompletableFuture<?> confirmDiscovery(Discovery discovery) {
    applyDiscovery(discovery);
    return discovery.getStateUnconfirmed()
        ? fetchSchema(ATTEMPT_TIMEOUT).exceptionally(failure -> schema)
        : CompletableFuture.completedFuture(schema);
  }

  private CompletableFuture<Discovery> callDiscover(Duration timeout) {
    return calls.<Discovery>callWithRetries(
        (stub, observer) -> stub.discover(DiscoverRequest.getDefaultInstance(), observer),
        ATTEMPT_TIMEOUT,
        timeout);
  }

  /**
   * One scorer's shorter list may be stale. A list that stays shorter, or differs, is from a
   * restore.
   */
  private void updateSchema(Discovery discovery) {
    List<FeatureInfo> features = discovery.getFeaturesList();
    int commonCount = schema.countCommonFeatures(features);
    boolean isExtension = schema.isExtendedBy(features);
    if (discovery.getStateUnconfirmed() && !(isExtension && commonCount < features.size())) {
      return;
    }
    if (isExtension
        || commonCount < features.size()
        || ++shorterSchemaCount == SHORTER_SCHEMA_REPLY_COUNT) {
      schema = schema.createSuccessor(features);
      shorterSchemaCount = 0;
    }
  }

  private void applyDiscovery(Discovery discovery) {
    updateSchema(discovery);
    List<String> addresses =
        discoveryEnabled && discovery.getScorersCount() > 0
            ? discovery.getScorersList().stream().map(NodeInfo::getGrpcAddress).toList()
            : seedAddresses;
    calls.setAddresses(addresses);
    imports.setAddresses(addresses);
    pipelines.setCluster(discovery, addresses);
  }
}
