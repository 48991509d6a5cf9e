package labeljoin.control.agent;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;

/** The newest {@link Health} of each component. Thread-safe. */
public final class HealthReports {
  private static final int MAX_REASON_COUNT = 32;

  private final NavigableMap<String, Health> reports = new TreeMap<>();

  /** Adds up reports. The result has each reason once, and a bounded number of them. */
  public static Health computeSum(Collection<Health> reports) {
    long underReplicatedCount = 0;
    Set<WaitReason> reasons = new LinkedHashSet<>();
    Set<String> requiredNodeIds = new TreeSet<>();
    for (Health report : reports) {
      underReplicatedCount += report.underReplicatedCount();
      reasons.addAll(report.waitReasons());
      requiredNodeIds.addAll(report.requiredNodeIds());
    }
    return new Health(
        underReplicatedCount,
        reasons.stream().limit(MAX_REASON_COUNT).toList(),
        List.copyOf(requiredNodeIds));
  }

  public synchronized void putReport(String component, Health health) {
    reports.put(component, health);
  }

  public synchronized Health getSum() {
    return computeSum(reports.values());
  }

  /** Returns whether the component that stores data for each role of {@code node} has reported. */
  public synchronized boolean isComplete(NodeSpec node) {
    return node.roles().stream()
        .allMatch(
            role ->
                switch (role) {
                  case SCORER -> hasReport("log");
                  case JOINER -> hasReport("join");
                  case COORDINATOR -> hasReport("archive");
                  case TRAINER -> true;
                });
  }

  private boolean hasReport(String componentPrefix) {
    String component = reports.ceilingKey(componentPrefix);
    return component != null && component.startsWith(componentPrefix);
  }
}
