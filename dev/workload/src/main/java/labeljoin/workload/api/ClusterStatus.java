package labeljoin.workload.api;

import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import labeljoin.adminclient.Endpoints;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/status}.
 *
 * @param cut the newest joined cut, or null if the scorer knows none
 * @param isStale whether this is the scorer's cached view, since no controller answered
 * @param liveCount the predictions within the retention
 * @param diskBytes the size of one copy of the join's files, as of {@code checkpointedCut}
 * @param waitReasons what progress waits for, and why the newest model was refused
 */
public record ClusterStatus(
    Pipeline pipeline,
    @Nullable CutInfo cut,
    boolean isStale,
    long now,
    double speed,
    int modelVersion,
    long heldLabelCount,
    long underReplicatedCount,
    long liveCount,
    long diskBytes,
    long checkpointedCut,
    long trainedCut,
    List<String> waitReasons,
    List<Node> nodes) {
  /** A member of the cluster; {@code grpcAddress} is null unless it is a scorer. */
  public record Node(
      String id, String state, String zone, String httpUrl, @Nullable String grpcAddress) {}

  /** Returns the age of the newest joined cut in seconds of wall time, or NaN if there is none. */
  public double getJoinLagSeconds() {
    return cut == null ? Double.NaN : Math.max(0, now - cut.time()) / speed / 1000;
  }

  /** Orders the scorers so that each is in another zone than the one before it, where possible. */
  public Endpoints alternateZones(Endpoints endpoints) {
    Map<URI, String> zonesByUrl = new HashMap<>();
    nodes.forEach(node -> zonesByUrl.put(URI.create(node.httpUrl()), node.zone()));
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<URI, Integer> indexesInZone = new HashMap<>();
    for (URI url : endpoints.scorerUrls()) {
      indexesInZone.put(url, countsByZone.merge(zonesByUrl.getOrDefault(url, ""), 1, Integer::sum));
    }
    List<URI> urls =
        endpoints.scorerUrls().stream()
            .sorted(
                Comparator.comparing((URI url) -> indexesInZone.getOrDefault(url, 0))
                    .thenComparing(url -> zonesByUrl.getOrDefault(url, "")))
            .toList();
    return new Endpoints(urls, endpoints.token(), endpoints.authorityFile());
  }

  /** Returns whether every node is up and all data has its copies. */
  public boolean isHealed() {
    return !isStale
        && underReplicatedCount == 0
        && nodes.stream().noneMatch(node -> node.state().equals("down"));
  }

  /** Returns whether any client has written to the cluster. */
  public boolean hasData() {
    return liveCount + heldLabelCount > 0
        || (cut != null
            && cut.watermarks().stream()
                .flatMap(List::stream)
                .anyMatch(time -> time != CutInfo.NO_TIME))
        || getFrontier(0) != CutInfo.NO_TIME;
  }

  /** Returns a window's frontier, or {@link CutInfo#NO_TIME}. */
  public long getFrontier(int windowIndex) {
    return cut == null ? CutInfo.NO_TIME : cut.frontiers().get(windowIndex);
  }
}
