package labeljoin.workload.audit;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.RecordReader;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.traffic.CardNetwork;
import labeljoin.workload.traffic.CardNetwork.KeyKind;

/**
 * Reads the record of each live payment of one client. It checks that each exists once, with the
 * reply's score and the imported model, and learns which lack aggregates. {@link KeyAudit} then
 * checks the values of a sample, of all payments in bursts, and of those whose key is near 256
 * rows.
 */
public final class NetworkAudit {
  private static final int THREAD_COUNT = 8;
  private static final int SLICE_SIZE = 200_000;
  private static final int SAMPLE_SIZE = 20_000;

  // A payment's flags. Each lower bit says that the key of that ordinal has all its values.
  private static final int ALL_KEYS = (1 << KeyKind.values().length) - 1;
  private static final int IS_STORED = ALL_KEYS + 1;

  private final NetworkRun run;
  private final ReplyLog replies;
  private final List<Pipeline.Aggregate> aggregates;
  private final AuditReport report;

  /** By index in {@link #replies}. */
  private final byte[] flags;

  private final Queue<KeyAudit.Sample> samples = new ConcurrentLinkedQueue<>();
  private IntPredicate isAtBoundary = _ -> false;

  /** {@code aggregates} is empty or {@link CardNetwork#AGGREGATES}. */
  public NetworkAudit(NetworkRun run, List<Pipeline.Aggregate> aggregates, AuditReport report) {
    this.run = run;
    replies = run.replies();
    this.aggregates = aggregates;
    this.report = report;
    flags = new byte[replies.getIndex(run.paymentCount())];
  }

  /** {@code cut} must hold every payment of this client. */
  public void checkRecords(RecordReader reader, long cut, AuditOptions options) {
    // Parallel streams that start in a pool stay in it.
    try (ForkJoinPool pool = new ForkJoinPool(THREAD_COUNT)) {
      KeyAudit keys =
          aggregates.isEmpty()
              ? null
              : pool.submit(() -> new KeyAudit(run, this::hasValues, options, report)).join();
      isAtBoundary = index -> keys != null && keys.isAtBoundary(index);
      pool.submit(() -> readRecords(reader, cut, options)).join();
      if (keys != null) {
        pool.submit(() -> keys.checkSamples(List.copyOf(samples))).join();
      }
    }
  }

  /** Returns whether the reply at {@code index} of the reply log had every aggregate. */
  public boolean hasAllValues(int index) {
    return (flags[index] & ALL_KEYS) == ALL_KEYS;
  }

  private boolean hasValues(KeyKind key, int index) {
    return (flags[index] & (1 << key.ordinal())) != 0;
  }

  private void readRecords(RecordReader reader, long cut, AuditOptions options) {
    long firstSequence = run.network().getPastCount();
    long count = run.paymentCount() - firstSequence;
    int sliceCount = (int) Math.ceilDiv(count, SLICE_SIZE);
    long fromTime = run.getEventTime(firstSequence);
    long spanMillis = run.getEventTime(run.paymentCount() - 1) + 1 - fromTime;
    IntStream.range(0, sliceCount)
        .parallel()
        .forEach(
            slice ->
                reader.readRecords(
                    cut,
                    fromTime + spanMillis * slice / sliceCount,
                    fromTime + spanMillis * (slice + 1) / sliceCount,
                    (id, time, reply, values) -> checkRecord(id, time, reply, values, options)));
    for (int index = 0; index < flags.length; index++) {
      long sequence = replies.getSequence(index);
      report.expect(
          Check.NO_LOST_RECORD,
          (flags[index] & IS_STORED) != 0,
          () -> run.generator().getRequestId(sequence) + " was acknowledged, but has no record");
    }
  }

  private void checkRecord(
      String requestId, long eventTime, ScoreReply reply, double[] values, AuditOptions options) {
    long sequence = run.generator().findSequence(requestId);
    if (sequence < 0 || sequence >= run.paymentCount()) {
      report.expect(
          Check.NO_PHANTOM_DATA,
          options.allowsOtherClients(),
          () -> requestId + " has a record, but was never sent");
      return;
    } else if (!replies.ownsSequence(sequence)) {
      return;
    }
    int index = replies.getIndex(sequence);
    report.expect(
        Check.NO_PHANTOM_DATA,
        flags[index] == 0 && eventTime == run.getEventTime(sequence),
        () -> requestId + " has a second prediction, or one at the wrong time " + eventTime);
    report.expect(
        Check.VERSION_RULE,
        reply.modelVersion() >= run.modelVersion(),
        () -> requestId + " got " + reply + ", expected version " + run.modelVersion());
    report.expect(
        Check.FEATURES_AS_SERVED,
        replies.hasScore(index, reply.score()),
        () -> requestId + " carries " + reply + ", which is not the reply that was used");
    flags[index] = (byte) (IS_STORED | findValuedKeys(values));
    long sampleStride = Math.max(1, flags.length / SAMPLE_SIZE);
    if (run.network().isInBurst(sequence)
        || isAtBoundary.test(index)
        || run.generator().getKey(sequence) % sampleStride == 0) {
      samples.add(new KeyAudit.Sample(sequence, values.clone()));
    }
  }

  /** The maximum of a window without payments is missing by definition, which does not count. */
  private static int findValuedKeys(double[] values) {
    int valuedKeys = ALL_KEYS;
    int functionCount = CardNetwork.FUNCTIONS.size();
    for (int first = 0; first < values.length; first += functionCount) {
      int missingCount = 0;
      for (int index = first; index < first + functionCount; index++) {
        missingCount += Double.isNaN(values[index]) ? 1 : 0;
      }
      if (missingCount > (values[first] == 0 ? 1 : 0)) {
        valuedKeys &= ~(1 << (first * KeyKind.values().length / values.length));
      }
    }
    return valuedKeys;
  }
}
