package labeljoin.workload.replay;

import java.util.stream.Stream;

/** The payments of a replay, of which there is at least one. They need not fit in memory. */
public interface PastPayments {
  long getCount();

  long getFirstEventTime();

  long getLastEventTime();

  /** Returns whether any label has only a date. */
  boolean hasLabelDates();

  /** Returns every payment, in event-time order. */
  Stream<PastPayment> readPayments();

  /** Returns the fraudulent payments, in the order of {@link PastPayment#getKnownTime}. */
  Stream<PastPayment> readFrauds();
}
