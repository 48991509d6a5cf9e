package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import labeljoin.control.AdminClient;
import labeljoin.core.join.EntryId;
import labeljoin.join.partition.Quarantine;
import labeljoin.server.api.Blocking;
import labeljoin.server.security.Authorizer;

/** Adds an entry to the join's {@link Quarantine}. The call may be sent again after a 503. */
final class QuarantineRoute {

  private QuarantineRoute() {}

  static Route createRoute(AdminClient admin) {
    return new Route(
        HttpMethod.POST,
        "/v1/admin/quarantine/{entry}",
        Authorizer.ADMIN,
        request -> {
          EntryId entry = EntryId.parseId(request.getPathString("entry"));
          Quarantine quarantine =
              Blocking.await(
                  admin
                      .withGuard(request.createGuard())
                      .sendSupportedForm(Quarantine.ADD_ENTRY, entry));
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
