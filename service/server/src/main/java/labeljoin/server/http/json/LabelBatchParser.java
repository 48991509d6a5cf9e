package labeljoin.server.http.json;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.LabelValue;
import labeljoin.core.request.FieldNames;
import labeljoin.core.request.RequestRules;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.LabelService.Label;

/** Decodes the body of {@code /v1/labels}. */
public final class LabelBatchParser {
  private static final FieldNames BATCH_FIELDS =
      new FieldNames(1, "source", "partition", "labels", "watermark", "covers_other_partitions");
  private static final FieldNames LABEL_FIELDS =
      new FieldNames(
          2,
          "label_time",
          "label",
          "request_id",
          "alias",
          "revision",
          "label_id",
          "event_time",
          "date_only");

  private LabelBatchParser() {}

  public static LabelService.Batch parseBatch(ByteWriter body) {
    return JsonInput.readBody(body, LabelBatchParser::readBatch);
  }

  private static LabelService.Batch readBatch(JsonInput input) throws IOException {
    String source = "";
    int partition = 0;
    boolean coversOtherPartitions = false;
    List<Label> labels = List.of();
    long watermark = Times.NONE;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = BATCH_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "source" -> source = input.readString(name);
        case "partition" -> partition = input.readOptionalCount(name);
        case "covers_other_partitions" ->
            coversOtherPartitions = !input.isNull() && input.readBool(name);
        case "labels" -> labels = input.isNull() ? List.of() : readLabels(input);
        case "watermark" -> watermark = input.isNull() ? Times.NONE : input.readTime(name);
        default -> input.skipValue();
      }
    }
    BATCH_FIELDS.checkRequired(seenMask);
    return new LabelService.Batch(
        source, partition, labels, watermark, null, coversOtherPartitions);
  }

  private static List<Label> readLabels(JsonInput input) throws IOException {
    input.checkArray("labels");
    List<Label> labels = new ArrayList<>();
    while (input.nextElement()) {
      RequestRules.checkLabelCount(labels.size() + 1);
      input.checkObject("each element of labels");
      try {
        labels.add(readLabel(input));
      } catch (ServiceException refusal) {
        throw LabelService.qualifyRefusal(labels.size(), refusal);
      }
    }
    return labels;
  }

  private static Label readLabel(JsonInput input) throws IOException {
    String requestId = null;
    String alias = null;
    long labelTime = 0;
    LabelValue value = LabelValue.DECLINED;
    int revision = 0;
    String labelId = null;
    Long eventTime = null;
    boolean dateOnly = false;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = LABEL_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "request_id" -> requestId = input.isNull() ? null : input.readString(name);
        case "alias" -> alias = input.isNull() ? null : input.readString(name);
        case "label_time" -> labelTime = input.readTime(name);
        case "label" -> value = RequestRules.parseLabelValue(input.readString(name));
        case "revision" -> revision = input.readOptionalCount(name);
        case "label_id" -> labelId = input.isNull() ? null : input.readString(name);
        case "event_time" -> eventTime = input.isNull() ? null : input.readTime(name);
        case "date_only" -> dateOnly = !input.isNull() && input.readBool(name);
        default -> input.skipValue();
      }
    }
    RequestRules.checkLabelKey(requestId != null, alias != null);
    LABEL_FIELDS.checkRequired(seenMask);
    return new Label(
        Objects.requireNonNull(alias == null ? requestId : alias),
        labelTime,
        value,
        revision,
        alias != null,
        labelId,
        eventTime,
        dateOnly);
  }
}
