package labeljoin.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.AdminClient;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.record.IdHasher;
import labeljoin.core.request.FieldNames;
import labeljoin.core.request.RequestRules;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.node.erasure.ErasureProtocol.ReusedIdAction;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.JsonInput;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.security.Authorizer;

/** Starts erasure jobs and shows their state. A call may be sent again after a 503. */
final class ErasureRoutes {
  private static final String PATH = "/v1/admin/erasures";
  private static final FieldNames FIELDS =
      new FieldNames(1, "feature", "value", "request_ids", "reused_ids", "after_request_id");
  private static final long TIMEOUT_MILLIS = 8000;

  private final ClusterState state;
  private final String lineageId;
  private final IdHasher hasher;
  private final AdminClient admin;
  private final EventLoop loop;

  ErasureRoutes(ScorerApi api, AdminClient admin) {
    this.admin = admin;
    state = api.services.state();
    lineageId = Long.toString(api.services.context().getCluster().clockAnchorWallMillis());
    hasher = new IdHasher(api.services.context().getCluster().idHashKey());
    loop = api.services.context().createLoop(Loop.ERASURE_ADMIN);
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(HttpMethod.POST, PATH, Authorizer.ADMIN, this::startJob),
        new Route(
            HttpMethod.GET,
            PATH + "/{job_id}",
            Authorizer.ADMIN,
            request ->
                awaitStatus(
                    state.callController(
                        ErasureProtocol.GET_STATUS,
                        new ErasureProtocol.JobId(
                            request.getPathNumber("job_id"),
                            request.getFlag("acknowledge")
                                && state.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1),
                        TIMEOUT_MILLIS,
                        loop))));
  }

  private Reply startJob(Request request) {
    // The feature may have just been added.
    Blocking.await(state.confirmCurrent());
    return awaitStatus(
        admin
            .withGuard(request.createGuard())
            .sendSupportedForm(
                ErasureProtocol.START, JsonInput.readBody(request.body, this::readSelection)));
  }

  private Reply awaitStatus(CompletableFuture<ErasureProtocol.Status> call) {
    ErasureProtocol.Status status = Blocking.await(call);
    CutSummary newestCut = state.get(StateKeys.NEWEST_CUT);
    return Reply.createJson(
        json -> {
          json.writeNumberField("job_id", status.jobId());
          json.writeStringField("state", status.state().name().toLowerCase(Locale.ROOT));
          json.writeStringField("message", status.message());
          writeIds(json, "matched_request_ids", status.result().matchedIds());
          writeIds(json, "reused_request_ids", status.result().reusedIds());
          writeIds(json, "unmatched_request_ids", status.result().unmatchedIds());
          json.writeStringField("next_after_request_id", status.result().nextAfterRequestId());
          json.writeStringField("lineage_id", lineageId);
          JsonOutput.writeTime(
              json, "expiry_time", newestCut == null ? Times.NONE : newestCut.getExpiryTime());
        });
  }

  private static void writeIds(JsonGenerator json, String field, List<String> requestIds)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (String requestId : requestIds) {
      json.writeString(requestId);
    }
    json.writeEndArray();
  }

  /** An unknown field is refused, since an erasure cannot be undone. */
  private ErasureProtocol.Selection readSelection(JsonInput input) throws IOException {
    String feature = null;
    String value = null;
    List<String> requestIds = null;
    ReusedIdAction reusedIdAction = ReusedIdAction.REFUSE;
    String afterRequestId = null;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "feature" -> feature = input.readString(name);
        case "value" -> value = input.readString(name);
        case "request_ids" -> requestIds = readRequestIds(input);
        case "reused_ids" -> reusedIdAction = parseAction(input.readString(name));
        case "after_request_id" -> afterRequestId = input.readString(name);
        default ->
            throw ServiceException.invalid(
                ServiceException.quoteName(name)
                    + " is unknown; expected feature, value, reused_ids, after_request_id or request_ids");
      }
    }
    if (feature != null && value != null && requestIds == null) {
      RequestRules.checkStringLength("value", RequestRules.encodeUtf8("value", value).length);
      return new ErasureProtocol.Selection(
          new ErasureProtocol.FeatureQuery(
              FeatureMatch.parse(state.getSchema(), hasher, feature, value),
              reusedIdAction,
              afterRequestId),
          List.of());
    } else if (feature == null && value == null && requestIds != null) {
      if (reusedIdAction != ReusedIdAction.REFUSE || afterRequestId != null) {
        throw ServiceException.invalid("reused_ids and after_request_id need feature and value");
      }
      return new ErasureProtocol.Selection(null, requestIds);
    }
    throw ServiceException.invalid("give either feature and value, or request_ids");
  }

  private static ReusedIdAction parseAction(String name) {
    return switch (name) {
      case "refuse" -> ReusedIdAction.REFUSE;
      case "erase" -> ReusedIdAction.ERASE;
      case "keep" -> ReusedIdAction.KEEP;
      default -> throw ServiceException.invalid("reused_ids must be refuse, erase or keep");
    };
  }

  private static List<String> readRequestIds(JsonInput input) throws IOException {
    input.checkArray("request_ids");
    List<String> requestIds = new ArrayList<>();
    while (input.nextElement()) {
      String field = "request_ids[" + requestIds.size() + "]";
      requestIds.add(input.readString(field));
      RequestRules.checkId(field, requestIds.getLast());
      RequestRules.checkBatchSize("request_ids", requestIds.size());
    }
    return requestIds;
  }
}
