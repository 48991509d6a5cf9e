package labeljoin.server.http.json;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.Alias;
import labeljoin.core.request.FieldNames;
import labeljoin.core.request.RequestRules;
import labeljoin.node.api.LabelService;

/** Decodes the body of {@code /v1/aliases}. */
public final class AliasBatchParser {
  private static final FieldNames BATCH_FIELDS = new FieldNames(1, "aliases", "watermark");
  private static final FieldNames ALIAS_FIELDS = new FieldNames(2, "alias", "request_id");

  private AliasBatchParser() {}

  public static LabelService.AliasBatch parseBatch(ByteWriter body) {
    return JsonInput.readBody(body, AliasBatchParser::readBatch);
  }

  private static LabelService.AliasBatch readBatch(JsonInput input) throws IOException {
    List<Alias> aliases = List.of();
    long watermark = Times.NONE;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = BATCH_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "aliases" -> aliases = readAliases(input);
        case "watermark" -> watermark = input.isNull() ? Times.NONE : input.readTime(name);
        default -> input.skipValue();
      }
    }
    // As with labels, a watermark alone is a heartbeat.
    if (watermark == Times.NONE) {
      BATCH_FIELDS.checkRequired(seenMask);
    }
    return new LabelService.AliasBatch(aliases, watermark);
  }

  private static List<Alias> readAliases(JsonInput input) throws IOException {
    input.checkArray("aliases");
    List<Alias> aliases = new ArrayList<>();
    while (input.nextElement()) {
      RequestRules.checkBatchSize("aliases", aliases.size() + 1);
      input.checkObject("each element of aliases");
      try {
        aliases.add(readAlias(input));
      } catch (ServiceException refusal) {
        throw LabelService.qualifyRefusal("aliases", aliases.size(), refusal);
      }
    }
    return aliases;
  }

  private static Alias readAlias(JsonInput input) throws IOException {
    String alias = "";
    String requestId = "";
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = ALIAS_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "alias" -> alias = input.readString(name);
        case "request_id" -> requestId = input.readString(name);
        default -> input.skipValue();
      }
    }
    ALIAS_FIELDS.checkRequired(seenMask);
    return new Alias(alias, requestId);
  }
}
