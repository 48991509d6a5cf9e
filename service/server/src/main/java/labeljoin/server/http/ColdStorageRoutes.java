package labeljoin.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.AdminClient;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.YamlField;
import labeljoin.core.request.FieldNames;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.JsonInput;
import labeljoin.server.security.Authorizer;

/** Shows and sets where the join keeps its old blocks. A call may be sent again after a 503. */
final class ColdStorageRoutes {
  private static final String PATH = "/v1/admin/cold-storage";
  private static final List<String> FIELD_NAMES =
      List.of("url", "endpoint", "region", "hot_period");
  private static final FieldNames FIELDS = new FieldNames(1, FIELD_NAMES.toArray(String[]::new));
  private static final long TIMEOUT_MILLIS = 5000;

  private final ClusterState state;
  private final AdminClient admin;
  private final EventLoop loop;

  ColdStorageRoutes(ScorerApi api, AdminClient admin) {
    this.admin = admin;
    state = api.services.state();
    loop = api.services.context().createLoop(Loop.COLD_STORAGE_ADMIN);
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            HttpMethod.GET,
            PATH,
            Authorizer.ADMIN,
            _ ->
                awaitStatus(
                    state.callController(
                        ColdStorageProtocol.GET_STATUS,
                        Endpoint.Empty.INSTANCE,
                        TIMEOUT_MILLIS,
                        loop))),
        new Route(
            HttpMethod.POST,
            PATH + "/enable",
            Authorizer.ADMIN,
            request ->
                awaitStatus(
                    admin
                        .withGuard(request.createGuard())
                        .sendSupportedForm(
                            ColdStorageProtocol.UPDATE,
                            JsonInput.readBody(request.body, ColdStorageRoutes::readSettings)))));
  }

  private static Reply awaitStatus(CompletableFuture<ColdStorageProtocol.Status> call) {
    ColdStorageProtocol.Status status = Blocking.await(call);
    ColdStorage settings = status.settings();
    return Reply.createJson(
        json -> {
          json.writeBooleanField("enabled", settings != null);
          if (settings != null) {
            json.writeStringField("url", settings.location().url());
            json.writeStringField("endpoint", settings.location().endpoint());
            json.writeStringField("region", settings.location().region());
            json.writeNumberField("hot_period_millis", settings.hotPeriodMillis());
          }
          json.writeNumberField("local_bytes", status.localByteCount());
          json.writeNumberField("cold_bytes", status.coldByteCount());
        });
  }

  /** An unknown field is refused, since a misspelled endpoint would send the data elsewhere. */
  private static ColdStorage readSettings(JsonInput input) throws IOException {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    YamlField body = new YamlField("", fields);
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = FIELDS.markSeen(seenMask, name);
      if (!FIELD_NAMES.contains(name)) {
        throw body.get(name)
            .createError("is unknown; expected one of " + String.join(", ", FIELD_NAMES));
      }
      fields.put(name, input.readString(name));
    }
    return ConfigParser.parseColdStorage(body);
  }
}
