package labeljoin.workload.audit;

import labeljoin.workload.traffic.CardNetwork;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * One client's view of a finished run of the network workload. The history counted in the
 * aggregates before the first live payment, and the client's payments below {@code paymentCount}
 * were acknowledged.
 *
 * @param modelVersion the imported version, or a later one that copies it
 * @param mayHaveFailures whether a node may have failed, which widens the bounds of large keys
 */
public record NetworkRun(
    TrafficGenerator generator,
    CardNetwork network,
    long paymentCount,
    ReplyLog replies,
    int modelVersion,
    boolean mayHaveFailures) {
  long getEventTime(long sequence) {
    return generator.getSchedule().getEventTime(sequence);
  }

  long getValue(CardNetwork.KeyKind key, long sequence) {
    return network.getValue(key, sequence, generator.getKey(sequence));
  }
}
