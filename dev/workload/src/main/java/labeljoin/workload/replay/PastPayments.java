package labeljoin.workload.replay;

import java.util.stream.Stream;

/** The payments of a replay, of which there is at least one. They need not fit in memory. */
public interface PastPayments {
  long getCount();

  long getFirstEventTime();

  long getLastEventTime();

  /** Returns every payment, in event-time order. */
  Stream<PastPayment> readPayments();

  /** Returns the fraudulent payments, in label-time order. */
  Stream<PastPayment> readFrauds();
}
