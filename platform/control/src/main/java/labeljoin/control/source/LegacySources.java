package labeljoin.control.source;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.control.source.PartitionFacts.Hold;
import labeljoin.control.source.PartitionFacts.Position;
import labeljoin.core.cluster.SourceStates.PartitionCount;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.format.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Converts the source state of releases up to 0.3.1, with the safe answer to whatever they did not
 * store. Release 0.3.0 wrote format 1 of a partition, and 0.3.1 format 2.
 */
final class LegacySources {
  private record OldState(
      List<PartitionCount> partitionCounts,
      long rejectedCount,
      boolean held,
      boolean awaitsResend) {}

  private record OldSource(OldState state, int resizedCount) {}

  /** Format 1 has only the first three components. */
  private record OldPosition(
      String stream,
      String streamId,
      long offset,
      long watermark,
      boolean replacesEarlierId,
      int partitionCount,
      @Nullable Integer leaderEpoch) {}

  /** {@code watermark} mixes those of the streams with those that were sent directly. */
  private record OldPartition(long watermark, List<OldPosition> positions) {}

  private LegacySources() {}

  /**
   * Returns the replacements of the old ones among {@code values}, which must be stored at once.
   */
  static Map<String, byte[]> convertValues(Map<String, byte[]> values, PipelineConfig config) {
    Map<String, byte[]> puts = new TreeMap<>();
    for (int sourceIndex = 0; sourceIndex < config.labelSources().size(); sourceIndex++) {
      byte[] header = values.get(SourceStorage.getHeaderKey(sourceIndex));
      Map<Integer, byte[]> partitions = SourceStorage.selectPartitions(values, sourceIndex);
      if ((header != null && Envelope.readFormatVersion(header) == 1)
          || partitions.values().stream()
              .anyMatch(value -> Envelope.readFormatVersion(value) < 3)) {
        SourceFacts source =
            convertSource(
                header, partitions, config.labelSources().get(sourceIndex).partitionCount());
        puts.put(
            SourceStorage.getHeaderKey(sourceIndex),
            SourceStorage.HEADER_ENVELOPE.encode(source.header()));
        for (int partition = 0; partition < source.partitions().size(); partition++) {
          puts.put(
              SourceStorage.getPartitionKey(sourceIndex, partition),
              SourceStorage.PARTITION_ENVELOPE.encode(source.getPartition(partition)));
        }
      }
    }
    return puts;
  }

  private static SourceFacts convertSource(
      byte @Nullable [] header, Map<Integer, byte[]> partitions, int configuredCount) {
    OldSource old =
        header == null
            ? new OldSource(
                new OldState(List.of(new PartitionCount(0, configuredCount)), 0, false, false), 0)
            : SourceStorage.HEADER_ENVELOPE.decode(header, OldSource.class);
    SourceFacts source =
        new SourceFacts(
            new SourceFacts.Header(
                old.state.partitionCounts,
                old.resizedCount,
                old.state.rejectedCount,
                old.state.awaitsResend,
                false),
            List.of());
    for (Map.Entry<Integer, byte[]> entry : partitions.entrySet()) {
      source = source.putPartition(entry.getKey(), convertPartition(entry.getValue()));
    }
    // The whole source was held, by messages at unknown offsets.
    for (int index = 0; old.state.held && index < source.getPartitionCount(); index++) {
      PartitionFacts partition = source.getPartition(index);
      source =
          source.putPartition(
              index,
              new PartitionFacts(
                  partition.directWatermark(),
                  partition.positions(),
                  new Hold("", null, Times.NONE)));
    }
    List<PartitionCount> counts = old.state.partitionCounts;
    // A count that no stream explains may be an operator's. One below a stream's was transient.
    return source.computeRequiredCount() < source.getPartitionCount()
        ? source.withCounts(counts, source.getPartitionCount())
        : source.updateCount(counts.getLast().firstCut() + 1);
  }

  private static PartitionFacts convertPartition(byte[] value) {
    OldPartition old = SourceStorage.PARTITION_ENVELOPE.decode(value, OldPartition.class);
    boolean isFormat1 = Envelope.readFormatVersion(value) == 1;
    List<Position> positions =
        old.positions.stream()
            .map(
                position ->
                    new Position(
                        position.stream,
                        position.streamId,
                        position.offset,
                        position.leaderEpoch,
                        isFormat1 ? old.watermark : position.watermark,
                        position.partitionCount,
                        isFormat1 || position.replacesEarlierId,
                        position.leaderEpoch == null && position.offset > 0))
            .toList();
    boolean isDirect = positions.stream().allMatch(position -> position.watermark() == Times.NONE);
    return new PartitionFacts(isDirect ? old.watermark : Times.NONE, positions, null);
  }
}
