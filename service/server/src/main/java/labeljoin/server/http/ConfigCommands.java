package labeljoin.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.AdminClient;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.YamlField;
import labeljoin.core.record.Window;
import labeljoin.server.http.json.JsonInput;

/** The commands that change the configuration. Their bodies follow the rules of its file. */
final class ConfigCommands {
  private ConfigCommands() {}

  static CompletableFuture<?> addSource(AdminClient admin, Request request) {
    YamlField body = readBody(request, "name", "partitions", "min_delay", "before");
    YamlField before = body.get("before");
    return admin.addSource(
        ConfigParser.parseSource(body, new HashSet<>()),
        before.isPresent() ? before.getText() : null);
  }

  static CompletableFuture<?> addWindow(AdminClient admin, Request request) {
    YamlField window = readBody(request, "window").get("window");
    return admin.addWindow(
        new Window(window.getText(), ConfigParser.parsePositiveDuration(window)));
  }

  static CompletableFuture<?> setRetention(AdminClient admin, Request request) {
    return admin.setRetention(
        ConfigParser.parsePositiveDuration(readBody(request, "retention").get("retention")));
  }

  /** An unknown field is refused, since a source cannot be corrected once it is added. */
  private static YamlField readBody(Request request, String... fieldNames) {
    return JsonInput.readBody(request.body, input -> readFields(input, fieldNames));
  }

  private static YamlField readFields(JsonInput input, String... fieldNames) throws IOException {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    YamlField body = new YamlField("", fields);
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      if (fields.has(name)) {
        throw body.get(name).createError("is repeated");
      }
      fields.putNull(name);
      body.checkKeys(fieldNames);
      if (name.equals("partitions") && !input.isNull()) {
        fields.put(name, input.readOptionalCount(name));
      } else if (!input.isNull()) {
        fields.put(name, input.readString(name));
      }
    }
    return body;
  }
}
