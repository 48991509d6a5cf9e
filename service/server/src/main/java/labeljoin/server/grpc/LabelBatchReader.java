package labeljoin.server.grpc;

import java.util.ArrayList;
import java.util.List;
import labeljoin.api.v1.AliasBatch;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.StreamRange;
import labeljoin.control.source.SourceProtocol;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.record.Alias;
import labeljoin.core.record.LabelValue;
import labeljoin.core.request.RequestRules;
import labeljoin.node.api.LabelService;

/** Reads a {@link LabelBatch} or an {@link AliasBatch}. */
final class LabelBatchReader {
  private LabelBatchReader() {}

  static LabelService.Batch readBatch(LabelBatch batch) {
    RequestRules.checkLabelCount(batch.getLabelsCount());
    List<LabelService.Label> labels = new ArrayList<>(batch.getLabelsCount());
    for (Label label : batch.getLabelsList()) {
      try {
        labels.add(readLabel(label));
      } catch (ServiceException refusal) {
        throw LabelService.qualifyRefusal(labels.size(), refusal);
      }
    }
    return new LabelService.Batch(
        batch.getSource(),
        batch.getPartition(),
        labels,
        batch.hasWatermarkMs() ? batch.getWatermarkMs() : Times.NONE,
        batch.hasRange() ? readRange(batch.getRange()) : null,
        batch.getCoversOtherPartitions());
  }

  static LabelService.AliasBatch readAliasBatch(AliasBatch batch) {
    return new LabelService.AliasBatch(
        batch.getAliasesList().stream()
            .map(alias -> new Alias(alias.getAlias(), alias.getRequestId()))
            .toList(),
        batch.hasWatermarkMs() ? batch.getWatermarkMs() : Times.NONE);
  }

  private static SourceProtocol.StreamRange readRange(StreamRange range) {
    return new SourceProtocol.StreamRange(
        range.getStream(),
        range.getStreamId(),
        range.getPartitionCount(),
        range.getStartOffset(),
        range.getEndOffset(),
        List.copyOf(range.getRejectedOffsetsList()),
        range.getTrustsStart(),
        range.getReplacesStream(),
        range.getTruncatesStream(),
        range.getGroup(),
        range.hasStartLeaderEpoch() ? range.getStartLeaderEpoch() : null,
        range.hasEndLeaderEpoch() ? range.getEndLeaderEpoch() : null,
        range.getSkipsRejected());
  }

  private static LabelService.Label readLabel(Label label) {
    if (!label.hasLabelTimeMs()) {
      throw ServiceException.invalid("label_time_ms is required");
    }
    LabelValue value =
        switch (label.getValue()) {
          case LABEL_VALUE_FRAUD -> LabelValue.FRAUD;
          case LABEL_VALUE_LEGIT -> LabelValue.LEGIT;
          case LABEL_VALUE_DECLINED -> LabelValue.DECLINED;
          case LABEL_VALUE_WITHDRAWN -> LabelValue.WITHDRAWN;
          case LABEL_VALUE_UNSPECIFIED, UNRECOGNIZED ->
              throw ServiceException.invalid("value must be fraud, legit, declined or withdrawn");
        };
    boolean aliased = !label.getAlias().isEmpty();
    RequestRules.checkLabelKey(!label.getRequestId().isEmpty(), aliased);
    return new LabelService.Label(
        aliased ? label.getAlias() : label.getRequestId(),
        label.getLabelTimeMs(),
        value,
        label.getRevision(),
        aliased,
        label.hasLabelId() ? label.getLabelId() : null,
        label.hasEventTimeMs() ? label.getEventTimeMs() : null,
        label.getDateOnly());
  }
}
