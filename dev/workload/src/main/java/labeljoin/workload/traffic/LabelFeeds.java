package labeljoin.workload.traffic;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import labeljoin.workload.api.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a generator's labels by source partition, with honest watermarks. It holds the labels
 * that are not yet due, about 0.5% of the payments of 60 days. Not thread-safe.
 */
public final class LabelFeeds {
  private static final Comparator<ScheduledLabel> DELIVERY_ORDER =
      Comparator.comparingLong(ScheduledLabel::deliveryTime)
          .thenComparingLong(ScheduledLabel::sequence);

  /** What one partition sends. No first delivery at or below {@code watermark} follows it. */
  public record Delivery(
      int sourceIndex, int partition, List<ScheduledLabel> labels, long watermark) {}

  private record Feed(int sourceIndex, int partition, PriorityQueue<ScheduledLabel> queue) {}

  private TrafficGenerator generator;
  private long paymentCount;
  private List<FeedFault> faults;
  private final Set<FeedFault> rewoundFaults = new HashSet<>();
  private final List<List<Feed>> feedsBySource = new ArrayList<>();
  private long nextSequence;

  /** Delivers the labels of the payments with a sequence below {@code paymentCount}. */
  public LabelFeeds(TrafficGenerator generator, long paymentCount, List<FeedFault> faults) {
    this.generator = generator;
    this.paymentCount = paymentCount;
    this.faults = List.copyOf(faults);
    for (Pipeline.Source source : generator.getPipeline().sources()) {
      int sourceIndex = feedsBySource.size();
      feedsBySource.add(
          IntStream.range(0, source.partitionCount())
              .mapToObj(index -> new Feed(sourceIndex, index, new PriorityQueue<>(DELIVERY_ORDER)))
              .toList());
    }
  }

  /**
   * Returns what became due up to {@code now}: one delivery, possibly without labels, for each
   * partition that is not paused. {@code now} must not decrease between calls.
   */
  public List<Delivery> poll(long now) {
    long scanCount =
        generator.getSchedule().countPaymentsUntil(now + generator.getEarlyLeadMillis());
    for (; nextSequence < Math.min(scanCount, paymentCount); nextSequence++) {
      for (ScheduledLabel label : generator.getLabels(generator.getPayment(nextSequence))) {
        getFeed(label).queue().add(label);
      }
    }
    List<Delivery> deliveries = new ArrayList<>();
    for (List<Feed> feeds : feedsBySource) {
      for (Feed feed : feeds) {
        FeedFault fault = findActiveFault(feed, now);
        if (fault == null) {
          deliveries.add(drainFeed(feed, now));
        } else if (fault.kind() != FeedFault.Kind.PAUSED) {
          if (fault.kind() == FeedFault.Kind.REPLAYING && rewoundFaults.add(fault)) {
            rewindFeed(feed);
          }
          long startTime = generator.getSchedule().getStartTime();
          deliveries.add(drainFeed(feed, fault.getFeedTime(now, startTime)));
        }
      }
    }
    return deliveries;
  }

  /** Lowers the payment count, for a run whose end was not known at its start. */
  public void limitPaymentCount(long paymentCount) {
    if (paymentCount < nextSequence) {
      throw new IllegalStateException(
          "paymentCount " + paymentCount + " is below the " + nextSequence + " already scanned");
    }
    this.paymentCount = paymentCount;
  }

  /** Goes on with {@code next}, which has the same payments as far as they have been polled. */
  public void continueWith(TrafficGenerator next, List<FeedFault> nextFaults) {
    generator = next;
    faults = List.copyOf(nextFaults);
    paymentCount = Long.MAX_VALUE;
  }

  private Feed getFeed(ScheduledLabel label) {
    return feedsBySource.get(label.sourceIndex()).get(label.partition());
  }

  private @Nullable FeedFault findActiveFault(Feed feed, long now) {
    for (FeedFault fault : faults) {
      if (fault.sourceIndex() == feed.sourceIndex()
          && fault.partition() == feed.partition()
          && fault.isActiveAt(now)) {
        return fault;
      }
    }
    return null;
  }

  private void rewindFeed(Feed feed) {
    feed.queue().clear();
    for (long sequence = 0; sequence < nextSequence; sequence++) {
      for (ScheduledLabel label : generator.getLabels(generator.getPayment(sequence))) {
        if (label.sourceIndex() == feed.sourceIndex() && label.partition() == feed.partition()) {
          feed.queue().add(label);
        }
      }
    }
  }

  private static Delivery drainFeed(Feed feed, long feedTime) {
    List<ScheduledLabel> labels = new ArrayList<>();
    while (!feed.queue().isEmpty() && feed.queue().element().deliveryTime() <= feedTime) {
      labels.add(feed.queue().remove());
    }
    long watermark = feedTime - LabelScript.MAX_TRANSPORT_LAG;
    return new Delivery(feed.sourceIndex(), feed.partition(), labels, watermark);
  }
}
