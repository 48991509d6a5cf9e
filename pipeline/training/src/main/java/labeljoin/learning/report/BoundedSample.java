package labeljoin.learning.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.learning.quality.Payment;

/** Keeps up to a number of payments, by halving its sampling rate whenever it has more. */
final class BoundedSample {
  private record Entry(long hash, Payment payment) {}

  private final int maxSize;
  private final List<Entry> entries = new ArrayList<>();
  private int shift;

  BoundedSample(int maxSize) {
    this.maxSize = maxSize;
  }

  /** Calls {@code decoder} only if the payment is sampled. */
  void offerPayment(long idHash, Supplier<Payment> decoder) {
    // The product's high bits are independent of the bits by which the join has sampled.
    long hash = idHash * 0x9E3779B97F4A7C15L;
    if (Long.numberOfLeadingZeros(hash) >= shift) {
      entries.add(new Entry(hash, decoder.get()));
    }
    while (entries.size() > maxSize) {
      shift++;
      entries.removeIf(entry -> Long.numberOfLeadingZeros(entry.hash) < shift);
    }
  }

  /** Returns the payments with their weights, in an order that does not depend on their arrival. */
  Stream<Payment> streamPayments() {
    return entries.stream()
        .sorted(Comparator.comparingLong(Entry::hash))
        .map(Entry::payment)
        .map(
            payment ->
                shift == 0 ? payment : payment.withWeight(Math.scalb(payment.weight(), shift)));
  }
}
