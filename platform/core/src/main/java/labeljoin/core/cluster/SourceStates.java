package labeljoin.core.cluster;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import org.jspecify.annotations.Nullable;

/** What can change about the label sources while the cluster runs, by source index. */
public record SourceStates(List<SourceState> sources) {
  /** The partition count of the cuts from {@code firstCut} on. */
  public record PartitionCount(long firstCut, int count) {}

  /**
   * The first rejected message of a partition since its source was last resumed.
   *
   * @param offset null if an earlier release held the source, since it stored none
   */
  public record HeldPartition(int partition, String stream, @Nullable Long offset) {}

  /**
   * One source.
   *
   * @param partitionCounts in cut order; the first is the configured one
   * @param rejectedCount the messages that its connectors could not deliver
   * @param heldPartitions those whose watermarks wait for an operator, ascending
   * @param awaitsResend whether the cluster was restored, and no operator has confirmed that the
   *     later labels were sent again. Only a watermark with a stream's range is accepted then
   * @param usesAliases whether any of its labels has named an alias
   */
  public record SourceState(
      List<PartitionCount> partitionCounts,
      long rejectedCount,
      List<HeldPartition> heldPartitions,
      boolean awaitsResend,
      boolean usesAliases) {
    public SourceState {
      heldPartitions = Objects.requireNonNullElse(heldPartitions, List.of());
    }

    public boolean isHeld() {
      return !heldPartitions.isEmpty();
    }

    public int getPartitionCount() {
      return partitionCounts.getLast().count();
    }

    public int getPartitionCountAt(long cut) {
      int index = partitionCounts.size() - 1;
      while (index > 0 && partitionCounts.get(index).firstCut() > cut) {
        index--;
      }
      return partitionCounts.get(index).count();
    }
  }

  public static SourceStates createInitial(PipelineConfig config) {
    return new SourceStates(List.of()).addMissingSources(config);
  }

  /**
   * Returns the newest states that {@code state} knows, of at least the sources of {@code config}.
   */
  public static SourceStates getCurrent(ClusterState state, PipelineConfig config) {
    SourceStates published = state.get(StateKeys.SOURCES);
    return published == null ? createInitial(config) : published.addMissingSources(config);
  }

  private SourceStates addMissingSources(PipelineConfig config) {
    Stream<SourceState> missing =
        config.labelSources().stream()
            .skip(sources.size())
            .map(
                source ->
                    new SourceState(
                        List.of(new PartitionCount(0, source.partitionCount())),
                        0,
                        List.of(),
                        awaitsAnyResend(),
                        false));
    return new SourceStates(Stream.concat(sources.stream(), missing).toList());
  }

  /** Returns whether the cluster was restored, and a source has not been resumed since. */
  public boolean awaitsAnyResend() {
    return sources.stream().anyMatch(SourceState::awaitsResend);
  }

  public SourceState getSource(int sourceIndex) {
    return sources.get(sourceIndex);
  }
}
