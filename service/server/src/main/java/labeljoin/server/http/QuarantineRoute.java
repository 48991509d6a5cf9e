package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import labeljoin.core.join.EntryId;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.join.partition.Quarantine;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.security.Authorizer;

/** Adds an entry to the join's {@link Quarantine}. The call may be sent again after a 503. */
final class QuarantineRoute {
  private static final long TIMEOUT_MILLIS = 8000;

  private QuarantineRoute() {}

  static Route createRoute(ScorerApi api) {
    EventLoop loop = api.services.context().createLoop(Loop.QUARANTINE_ADMIN);
    return new Route(
        HttpMethod.POST,
        "/v1/admin/quarantine/{entry}",
        Authorizer.ADMIN,
        request -> {
          EntryId entry = EntryId.parseId(request.getPathString("entry"));
          Quarantine quarantine =
              Blocking.await(
                  api.services
                      .state()
                      .callController(Quarantine.ADD_ENTRY, entry, TIMEOUT_MILLIS, loop));
          return Reply.createJson(
              json -> {
                json.writeArrayFieldStart("entries");
                for (EntryId id : quarantine.entries()) {
                  json.writeString(id.formatId());
                }
                json.writeEndArray();
              });
        });
  }
}
