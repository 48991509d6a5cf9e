package labeljoin.core.cluster;

import java.util.List;

/**
 * What a component lacks or waits for.
 *
 * @param underReplicatedCount streams, partitions or files with fewer copies than they should have
 * @param requiredNodeIds draining nodes that cannot be removed yet
 */
public record Health(
    long underReplicatedCount, List<WaitReason> waitReasons, List<String> requiredNodeIds) {
  public static final Health GOOD = new Health(0, List.of(), List.of());

  public List<String> formatReasons() {
    return WaitReason.formatTexts(waitReasons);
  }
}
