package labeljoin.workload.load;

import java.util.ArrayList;
import java.util.List;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.audit.GeneratedRun;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.traffic.Payment;

/** A hash sample of replies, with fraud over-represented, that thins itself to a bounded size. */
final class ReplySample {
  private static final int MAX_SIZE = 40_000;

  /** A fraud is 2 to this power times as likely to be sampled as another payment. */
  private static final int FRAUD_SHIFT = 8;

  private record Entry(int level, GeneratedRun.SampledReply reply) {}

  private final ClusterClock clock;
  private final List<Entry> entries = new ArrayList<>();
  private volatile int minLevel;

  ReplySample(ClusterClock clock) {
    this.clock = clock;
  }

  /** Thread-safe. */
  void offer(Payment payment, ScoreReply reply, long sendNanos) {
    int level = Long.numberOfTrailingZeros(payment.key()) + (payment.isFraud() ? FRAUD_SHIFT : 0);
    if (level >= minLevel) {
      long sendTime = clock.toTime(sendNanos);
      var sample = new GeneratedRun.SampledReply(payment.sequence(), reply, sendTime);
      add(new Entry(level, sample));
    }
  }

  synchronized List<GeneratedRun.SampledReply> getReplies() {
    return entries.stream().map(Entry::reply).toList();
  }

  private synchronized void add(Entry entry) {
    entries.add(entry);
    if (entries.size() > MAX_SIZE) {
      int level = minLevel + 1;
      minLevel = level;
      entries.removeIf(old -> old.level() < level);
    }
  }
}
