package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import labeljoin.control.AdminClient;
import labeljoin.control.admin.AdminService;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.request.FieldNames;
import labeljoin.server.api.Blocking;
import labeljoin.server.http.json.JsonInput;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.server.security.Authorizer;

/** Gives a node's id to another machine. The caller then issues that machine's certificate. */
record ReplacementRoute(AdminClient admin, ClusterSpec cluster, boolean usesTls) {
  private static final FieldNames FIELDS =
      new FieldNames(1, "host", "base_port", "cluster_id", "generation");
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
        Blocking.await(admin.withGuard(request.createGuard()).replaceNode(replacement));
    NodeSpec self =
        nodes.stream()
            .filter(node -> node.id().equals(replacement.nodeId()))
            .findFirst()
            .orElseThrow(
                () ->
                    new ServiceException(
                        ErrorCode.NOT_FOUND,
                        "node " + replacement.nodeId() + " was removed meanwhile"));
    NodeIdentity identity = NodeIdentity.create(cluster, self, usesTls).withAddresses(nodes);
    return Reply.createJson(json -> json.writeStringField("identity", JsonFiles.format(identity)));
  }

  private AdminService.Replacement readReplacement(String nodeId, JsonInput input)
      throws IOException {
    String clusterId = cluster.clusterId();
    String host = "";
    Integer basePort = null;
    Integer generation = null;
    String expectedClusterId = clusterId;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "host" -> host = input.readString(name);
        case "base_port" -> basePort = input.readOptionalCount(name);
        case "generation" -> generation = input.isNull() ? null : input.readOptionalCount(name);
        case "cluster_id" -> expectedClusterId = input.readString(name);
        default -> input.skipValue();
      }
    }
    FIELDS.checkRequired(seenMask);
    if (!expectedClusterId.equals(clusterId)) {
      throw ServiceException.invalid(
          "cluster_id is %s, but this cluster's is %s; the directory belongs to another cluster"
              .formatted(ServiceException.quoteName(expectedClusterId), clusterId));
    } else if (!NodeSpec.isValidHost(host)) {
      throw ServiceException.invalid(
          "host must be a DNS name or an IP address, but is " + ServiceException.quoteName(host));
    } else if (basePort != null && (basePort < 1 || basePort > MAX_BASE_PORT)) {
      throw ServiceException.invalid(
          "base_port must be from 1 to %d, but is %d".formatted(MAX_BASE_PORT, basePort));
    }
    if (usesTls) {
      NodeSpec.checkTlsHost(host);
    }
    return new AdminService.Replacement(nodeId, host, basePort, generation);
  }
}
