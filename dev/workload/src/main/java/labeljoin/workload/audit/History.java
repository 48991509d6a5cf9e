package labeljoin.workload.audit;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.jspecify.annotations.Nullable;

/**
 * What clients sent and got. Call a {@code begin} method before each transmission, retries and
 * hedges included, and settle the call when its reply arrives. A call that is never settled (503,
 * timeout, lost connection) is uncertain: it may or may not have been logged.
 *
 * <p>Thread-safe. Events are ordered by ticks of a counter, not by a clock.
 */
public final class History {
  /** The tick of something that has not happened. */
  static final long NEVER = Long.MAX_VALUE;

  private final LongSupplier clusterClock;
  private final long sampleStride;
  private final AtomicLong ticks = new AtomicLong();
  private final Queue<ScoreCall> scoreCalls = new ConcurrentLinkedQueue<>();
  private final Queue<LabelCall> labelCalls = new ConcurrentLinkedQueue<>();
  private final Queue<FlushCall> flushCalls = new ConcurrentLinkedQueue<>();
  private final Set<CutInfo> observedCuts = ConcurrentHashMap.newKeySet();
  private final Set<ModelManifest> observedManifests = ConcurrentHashMap.newKeySet();
  private volatile BooleanSupplier failureDetector = () -> true;
  private volatile boolean hasErasures;

  /** {@code clusterClock} is the client's estimate of the cluster's time. */
  public History(LongSupplier clusterClock) {
    this(clusterClock, 1);
  }

  /** Records the writes of one in {@code sampleStride} request ids, and every watermark. */
  public History(LongSupplier clusterClock, long sampleStride) {
    this.clusterClock = clusterClock;
    this.sampleStride = sampleStride;
  }

  /** One transmission of a write. */
  public abstract class Call {
    final long sendTick = ticks.incrementAndGet();
    final long sendTime = clusterClock.getAsLong();
    volatile long acknowledgeTick = NEVER;
    volatile boolean isRefused;

    /** Records a 4xx reply. */
    public void refuse() {
      isRefused = true;
    }

    boolean isAcknowledged() {
      return acknowledgeTick != NEVER;
    }
  }

  /** One transmission of {@code POST /v1/score}. */
  public final class ScoreCall extends Call {
    final ScoreRequest request;
    final @Nullable Integer namedVersion;

    /** The aggregates that an imported request carried. */
    final @Nullable Map<String, Number> importedAggregates;

    volatile @Nullable ScoreReply reply;
    volatile long replyTime;
    final boolean mayHaveFailureAtSend = failureDetector.getAsBoolean();
    volatile boolean mayHaveFailureAtReply;

    private ScoreCall(
        ScoreRequest request,
        @Nullable Integer namedVersion,
        @Nullable Map<String, Number> importedAggregates) {
      this.importedAggregates = importedAggregates;
      this.request = request;
      this.namedVersion = namedVersion;
    }

    public void acknowledge(ScoreReply reply) {
      this.reply = reply;
      replyTime = clusterClock.getAsLong();
      mayHaveFailureAtReply = failureDetector.getAsBoolean();
      acknowledgeTick = ticks.incrementAndGet();
    }
  }

  /** One transmission of {@code POST /v1/labels}. */
  public final class LabelCall extends Call {
    final LabelBatch batch;

    private LabelCall(LabelBatch batch) {
      this.batch = batch;
    }

    public void acknowledge() {
      acknowledgeTick = ticks.incrementAndGet();
    }
  }

  /** One transmission of {@code POST /v1/flush}. */
  public final class FlushCall extends Call {
    volatile long cut;

    private FlushCall() {}

    public void acknowledge(long cut) {
      this.cut = cut;
      acknowledgeTick = ticks.incrementAndGet();
    }
  }

  public ScoreCall beginScore(ScoreRequest request) {
    return beginScore(request, null);
  }

  public ScoreCall beginScore(ScoreRequest request, @Nullable Integer namedVersion) {
    return appendScore(new ScoreCall(request, namedVersion, null));
  }

  public ScoreCall beginImport(
      ScoreRequest request, int namedVersion, Map<String, Number> aggregates) {
    return appendScore(new ScoreCall(request, namedVersion, aggregates));
  }

  public LabelCall beginLabels(LabelBatch batch) {
    List<Label> labels =
        batch.labels().stream().filter(label -> isSampled(label.requestId())).toList();
    return append(
        labelCalls,
        new LabelCall(
            new LabelBatch(
                batch.source(), batch.partition(), labels, batch.watermark(), batch.attributed())));
  }

  public FlushCall beginFlush() {
    return append(flushCalls, new FlushCall());
  }

  /** Records a cut as it was seen during the run; the audit checks that it has not changed. */
  public void observeCut(CutInfo cut) {
    observedCuts.add(cut);
  }

  /** Records a manifest as it was seen during the run; the audit checks that it has not changed. */
  public void observeManifest(ModelManifest manifest) {
    observedManifests.add(manifest);
  }

  /**
   * Sets what tells whether a node is down, which widens the bounds of large keys. Without it, a
   * node may be down at any time.
   */
  public void setFailureDetector(BooleanSupplier hasFailedNode) {
    failureDetector = hasFailedNode;
  }

  long getSampleStride() {
    return sampleStride;
  }

  boolean isSampled(String requestId) {
    return HashCommon.mix((long) requestId.hashCode()) % sampleStride == 0;
  }

  List<ScoreCall> getScoreCalls() {
    return List.copyOf(scoreCalls);
  }

  List<LabelCall> getLabelCalls() {
    return List.copyOf(labelCalls);
  }

  List<FlushCall> getAcknowledgedFlushes() {
    return flushCalls.stream().filter(Call::isAcknowledged).toList();
  }

  List<CutInfo> getObservedCuts() {
    return observedCuts.stream().sorted(Comparator.comparingLong(CutInfo::cut)).toList();
  }

  List<ModelManifest> getObservedManifests() {
    return observedManifests.stream()
        .sorted(Comparator.comparingInt(ModelManifest::version))
        .toList();
  }

  private ScoreCall appendScore(ScoreCall call) {
    return isSampled(call.request.requestId()) ? append(scoreCalls, call) : call;
  }

  private static <T extends Call> T append(Queue<T> calls, T call) {
    calls.add(call);
    return call;
  }

  /** Notes that predictions were erased, so that manifests count examples that no read shows. */
  public void recordErasure() {
    hasErasures = true;
  }

  public boolean hasErasures() {
    return hasErasures;
  }
}
