package labeljoin.control.source;

import io.grpc.Status;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.StreamRange;
import labeljoin.client.Refusals;
import labeljoin.connectors.kafka.LabelTarget;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.core.cluster.SourceStates.SourceState;
import labeljoin.core.config.Times;
import labeljoin.core.request.RequestRules;

/** One source with two partitions, on the production facts. It makes a cut after each change. */
public final class FakeCluster implements LabelTarget {
  /** What {@link #restoreBackup} brings back. */
  public static final class Backup {
    private final SourceFacts facts;
    private final Set<String> labelIds;
    private final long[] watermarks;

    private Backup(FakeCluster cluster) {
      facts = cluster.facts;
      labelIds = Set.copyOf(cluster.labelIds);
      watermarks = cluster.watermarks.clone();
    }
  }

  private final LongSupplier clock;
  private SourceFacts facts = SourceFacts.create(2);
  private Set<String> labelIds = new HashSet<>();
  private long[] watermarks = {Times.NONE, Times.NONE};

  /** Creates a cluster whose {@code clock} gives milliseconds. */
  public FakeCluster(LongSupplier clock) {
    this.clock = clock;
  }

  public Set<String> getLabelIds() {
    return labelIds;
  }

  public long[] getWatermarks() {
    return watermarks.clone();
  }

  public SourceState getState() {
    return facts.getState();
  }

  public Backup createBackup() {
    return new Backup(this);
  }

  public void restoreBackup(Backup backup) {
    labelIds = new HashSet<>(backup.labelIds);
    watermarks = backup.watermarks.clone();
    commitFacts(backup.facts.requireResend());
  }

  public void resumeSource() {
    commitFacts(facts.resume());
  }

  /** Stores an offset as the conversion of one of release 0.3.0 does. */
  public void putOffsetWithoutEpoch(int partition, String topic, String topicId, long offset) {
    PartitionFacts.Position position =
        new PartitionFacts.Position(topic, topicId, offset, null, Times.NONE, 0, true, true);
    commitFacts(
        facts.putPartition(partition, new PartitionFacts(Times.NONE, List.of(position), null)));
  }

  @Override
  public CompletableFuture<Discovery> getDiscovery() {
    return CompletableFuture.completedFuture(
        Discovery.newBuilder().setNowMs(clock.getAsLong()).setSpeed(1).build());
  }

  @Override
  public CompletableFuture<LabelReceipt> sendBatch(LabelBatch batch) {
    long now = clock.getAsLong();
    if (batch.getLabelsList().stream()
        .anyMatch(label -> label.getLabelTimeMs() > now + RequestRules.MAX_LEAD_WALL_MILLIS)) {
      return CompletableFuture.failedFuture(
          Refusals.createFailure(Status.Code.INVALID_ARGUMENT, "label_time is in the future"));
    }
    batch.getLabelsList().forEach(label -> labelIds.add(label.getRequestId()));
    SourceProtocol.StreamRange range = convertRange(batch.getRange());
    SourceFacts.Transition transition =
        facts.applyReport(
            new SourceProtocol.Report(
                0,
                batch.getPartition(),
                batch.hasWatermarkMs() ? batch.getWatermarkMs() : Times.NONE,
                range),
            1);
    commitFacts(transition.facts());
    Outcome outcome = transition.outcome();
    LabelReceipt.Builder receipt =
        LabelReceipt.newBuilder()
            .setReplacesEarlierId(outcome.replacesEarlierId())
            .setAwaitsResend(outcome.awaitsResend());
    Optional.ofNullable(outcome.resumeOffset()).ifPresent(receipt::setResumeOffset);
    Optional.ofNullable(outcome.resumeLeaderEpoch()).ifPresent(receipt::setResumeLeaderEpoch);
    Optional.ofNullable(outcome.knownStreamId()).ifPresent(receipt::setKnownStreamId);
    return CompletableFuture.completedFuture(receipt.build());
  }

  private void commitFacts(SourceFacts next) {
    facts = next;
    long[] derived =
        SourceWatermarks.deriveFeedWatermarks(
            SourceWatermarks.derivePartitionWatermarks(facts), watermarks.length);
    Arrays.setAll(watermarks, feed -> Math.max(watermarks[feed], derived[feed]));
  }

  private static SourceProtocol.StreamRange convertRange(StreamRange range) {
    return new SourceProtocol.StreamRange(
        range.getStream(),
        range.getStreamId(),
        range.getPartitionCount(),
        range.getStartOffset(),
        range.getEndOffset(),
        range.getRejectedOffsetsList(),
        range.getTrustsStart(),
        range.getReplacesStream(),
        range.getTruncatesStream(),
        range.getGroup(),
        range.hasStartLeaderEpoch() ? range.getStartLeaderEpoch() : null,
        range.hasEndLeaderEpoch() ? range.getEndLeaderEpoch() : null,
        range.getSkipsRejected());
  }
}
