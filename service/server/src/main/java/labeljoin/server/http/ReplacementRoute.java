package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import labeljoin.control.AdminClient;
import labeljoin.control.admin.AdminService;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.request.FieldNames;
import labeljoin.core.request.RequestRules;
import labeljoin.server.api.Blocking;
import labeljoin.server.http.json.JsonInput;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.security.Authorizer;

/** Gives a node's id to another machine. The caller then issues that machine's identity. */
record ReplacementRoute(AdminClient admin, String clusterId) {
  private static final FieldNames FIELDS = new FieldNames(1, "host", "base_port", "cluster_id");
  private static final int MAX_BASE_PORT = 65_536 - NodeSpec.PORT_COUNT;

  Route getRoute() {
    return new Route(
        HttpMethod.POST, "/v1/admin/nodes/{id}/replace", Authorizer.ADMIN, this::replaceNode);
  }

  private Reply replaceNode(Request request) {
    AdminService.Replacement replacement =
        JsonInput.readBody(
            request.body, input -> readReplacement(request.getPathString("id"), input));
    List<NodeSpec> nodes =
        Blocking.await(admin.withDeadline(request.getDeadline()).replaceNode(replacement));
    return Reply.createJson(
        json ->
            JsonOutput.writeObjects(
                json,
                "replaced_nodes",
                nodes,
                (object, node) -> {
                  object.writeStringField("id", node.id());
                  object.writeStringField("zone", node.zone());
                  JsonOutput.writeStrings(
                      object,
                      "roles",
                      node.roles().stream().map(role -> role.getPublicName()).toList());
                  object.writeStringField("host", node.host());
                  object.writeNumberField("base_port", node.basePort());
                  object.writeNumberField("generation", node.generation());
                }));
  }

  private AdminService.Replacement readReplacement(String nodeId, JsonInput input)
      throws IOException {
    String host = "";
    Integer basePort = null;
    String expectedClusterId = clusterId;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "host" -> host = input.readString(name);
        case "base_port" -> basePort = input.readOptionalCount(name);
        case "cluster_id" -> expectedClusterId = input.readString(name);
        default -> input.skipValue();
      }
    }
    FIELDS.checkRequired(seenMask);
    if (!expectedClusterId.equals(clusterId)) {
      throw ServiceException.invalid(
          "cluster_id is %s, but this cluster's is %s; the directory belongs to another cluster"
              .formatted(RequestRules.quoteName(expectedClusterId), clusterId));
    } else if (!NodeSpec.isValidHost(host)) {
      throw ServiceException.invalid(
          "host must be a DNS name or an IP address, but is " + RequestRules.quoteName(host));
    } else if (basePort != null && (basePort < 1 || basePort > MAX_BASE_PORT)) {
      throw ServiceException.invalid(
          "base_port must be from 1 to %d, but is %d".formatted(MAX_BASE_PORT, basePort));
    }
    return new AdminService.Replacement(nodeId, host, basePort);
  }
}
