package labeljoin.workload.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import labeljoin.workload.load.LateRequests;

/**
 * A second with requests over the latency bound, and what held them. A request is attributed to the
 * most specific stall that overlaps enough of its latency.
 *
 * @param second from 1, as in the progress lines
 * @param causes in descending order of their request count
 */
record LateSecond(int second, List<CauseCount> causes) {
  /**
   * @param stage sync, pause, node, peer, client, host or unknown
   * @param detail the process and the kind of stall
   */
  record Cause(String stage, String detail) {}

  record CauseCount(Cause cause, long requestCount) {}

  /** Earlier kinds explain later ones: a collector pause also lengthens a sync and an append. */
  private static final List<Set<String>> KINDS_BY_PRIORITY =
      List.of(
          Set.of("collector", "safepoint", "descheduled"),
          Set.of("sync"),
          Set.of("busy_thread"),
          Set.of("steal", "cpu_pressure"),
          Set.of(Stall.FAULT),
          Set.of("aggregates", "append"));

  /** The probe's tick, which bounds the error of a stall's times. */
  private static final long TOLERANCE_MICROS = 4000;

  /** The kinds that are sampled by window, and thus end after the requests that they delayed. */
  private static final Set<String> SAMPLED_KINDS =
      Set.of("busy_thread", "steal", "cpu_pressure", Stall.FAULT);

  /** A stall that is longer than this stopped its node, which callers then avoid. */
  private static final long OUTAGE_MICROS = 1_000_000;

  /** {@code startMicros} is the wall time at which the measurement began. */
  static List<LateSecond> attributeRequests(
      List<LateRequests> late, List<Stall> stalls, long startMicros) {
    Map<Integer, List<LateRequests>> lateBySecond =
        late.stream()
            .collect(
                Collectors.groupingBy(
                    requests -> (int) (requests.dueMicros() / 1_000_000),
                    TreeMap::new,
                    Collectors.toList()));
    List<LateSecond> seconds = new ArrayList<>();
    lateBySecond.forEach(
        (index, groups) -> seconds.add(attributeSecond(index, groups, stalls, startMicros)));
    return seconds;
  }

  long getRequestCount() {
    return causes.stream().mapToLong(CauseCount::requestCount).sum();
  }

  private static LateSecond attributeSecond(
      int index, List<LateRequests> groups, List<Stall> stalls, long startMicros) {
    long fromMicros = startMicros + index * 1_000_000L;
    long toMicros =
        startMicros
            + groups.stream()
                .mapToLong(group -> group.dueMicros() + group.latencyMicros())
                .max()
                .orElseThrow();
    List<Stall> nearby =
        stalls.stream()
            .filter(stall -> stall.endMicros() > fromMicros && stall.startMicros() < toMicros)
            .toList();
    Map<Cause, Long> counts = new HashMap<>();
    for (LateRequests group : groups) {
      counts.merge(findCause(group, nearby, startMicros), group.count(), Long::sum);
    }
    return new LateSecond(
        index + 1,
        counts.entrySet().stream()
            .map(entry -> new CauseCount(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingLong(CauseCount::requestCount).reversed())
            .toList());
  }

  private static Cause findCause(LateRequests group, List<Stall> stalls, long startMicros) {
    long dueMicros = startMicros + group.dueMicros();
    boolean wasSentLate = group.sendDelayMicros() > group.latencyMicros() / 2;
    long endMicros = dueMicros + (wasSentLate ? group.sendDelayMicros() : group.latencyMicros());
    for (Set<String> kinds : KINDS_BY_PRIORITY) {
      Map<Cause, Long> overlaps = new HashMap<>();
      for (Stall stall : stalls) {
        if (kinds.contains(stall.kind()) && (!wasSentLate || stall.source().equals(Stall.CLIENT))) {
          long overlapMicros = computeOverlapMicros(stall, dueMicros, endMicros);
          if (overlapMicros > 0) {
            overlaps.merge(toCause(stall, endMicros), overlapMicros, Long::sum);
          }
        }
      }
      Optional<Map.Entry<Cause, Long>> longest =
          overlaps.entrySet().stream().max(Map.Entry.comparingByValue());
      if (longest.isPresent() && longest.get().getValue() >= (endMicros - dueMicros) / 4) {
        return longest.get().getKey();
      }
    }
    return wasSentLate
        ? new Cause("client", Stall.CLIENT + " late_send")
        : new Cause("unknown", "no stall");
  }

  /** A stall that outlasts the reply counts only if the request met its beginning. */
  private static long computeOverlapMicros(Stall stall, long dueMicros, long endMicros) {
    boolean wasAvoided =
        !SAMPLED_KINDS.contains(stall.kind())
            && stall.endMicros() > endMicros + TOLERANCE_MICROS
            && stall.startMicros() < dueMicros - (endMicros - dueMicros);
    return wasAvoided
        ? 0
        : Math.min(endMicros, stall.endMicros()) - Math.max(dueMicros, stall.startMicros());
  }

  private static Cause toCause(Stall stall, long replyMicros) {
    if (stall.endMicros() - replyMicros > OUTAGE_MICROS) {
      return new Cause("peer", stall.source() + " outage");
    }
    boolean isClient = stall.source().equals(Stall.CLIENT);
    String stage =
        switch (stall.kind()) {
          case "collector", "safepoint" -> isClient ? "client" : "pause";
          case "busy_thread" -> isClient ? "client" : "node";
          case "sync" -> "sync";
          case "aggregates", "append", Stall.FAULT -> "peer";
          default -> "host";
        };
    return new Cause(stage, (stall.source() + " " + stall.kind() + " " + stall.thread()).strip());
  }
}
