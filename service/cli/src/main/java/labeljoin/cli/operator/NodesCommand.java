package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.cluster.ReplacementOutput;
import labeljoin.cli.common.UsageException;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.identity.NodeIdentity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, confirms, drains, removes and replaces nodes. */
@Command(
    name = "nodes",
    description = "Lists, confirms, drains, removes and replaces the nodes of a running cluster.",
    subcommands = {
      NodesCommand.ListNodes.class,
      NodesCommand.ConfirmNodes.class,
      NodesCommand.DrainNode.class,
      NodesCommand.RemoveNode.class,
      NodesCommand.ReplaceNode.class
    })
public final class NodesCommand {
  private static final int CONFLICT_STATUS = 409;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Sends a command again after a conflict or a lost reply, for {@code timeoutSeconds}. */
  private static JsonNode postWithRetries(
      OperatorClient client, String path, Map<String, ?> body, long timeoutSeconds)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return client.postJson(path, body);
      } catch (ClusterException e) {
        if ((e.isRefusal() && e.getStatus() != CONFLICT_STATUS)
            || Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() >= timeoutSeconds) {
          throw e;
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static String joinElements(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
  }

  private static String getPath(String nodeId, String action) {
    return "/v1/admin/nodes/" + OperatorClient.encodeSegment(nodeId) + "/" + action;
  }

  @Command(name = "list", description = "Lists the members, their states and their replica groups.")
  static final class ListNodes extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      List<List<String>> rows =
          new ArrayList<>(
              List.of(List.of("ID", "ZONE", "STATE", "REPLICA GROUPS", "ROLES", "URL")));
      for (JsonNode node : client.getJson("/v1/status?allow_stale=true").path("nodes")) {
        rows.add(
            List.of(
                node.path("id").asText(),
                node.path("zone").asText(),
                node.path("state").asText(),
                joinElements(node.path("replica_groups")),
                joinElements(node.path("roles")),
                node.path("http_url").asText()));
      }
      printTable(output, rows);
    }
  }

  @Command(
      name = "confirm",
      description = {
        "Confirms that the disks of rebooted nodes have not gone back, so that cuts and watermarks go on without the zone that could verify them.",
        "Never confirm a machine that was restored from a snapshot: acknowledged records could be lost."
      })
  static final class ConfirmNodes extends OperatorCommand {
    @Parameters(
        paramLabel = "NODE",
        description = "The nodes' ids. Default: every node that is up.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(names = "--yes", description = "Confirm that none of these disks is an older copy.")
    private boolean confirmed;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode status = client.getJson("/v1/status?allow_stale=true");
      if (!confirmed) {
        status
            .path("wait_reasons")
            .forEach(reason -> output.println("Waiting: " + reason.asText()));
        throw new UsageException(
            "nothing was changed; an older disk would hide acknowledged records, so confirm with --yes");
      }
      List<String> liveIds =
          status
              .path("nodes")
              .valueStream()
              .filter(node -> !node.path("state").asText().equals("down"))
              .map(node -> node.path("id").asText())
              .toList();
      for (String nodeId : nodeIds.isEmpty() ? liveIds : nodeIds) {
        client.postJson(getPath(nodeId, "confirm"), Map.of());
        output.println("The disks of node " + nodeId + " are confirmed.");
      }
    }
  }

  @Command(
      name = "drain",
      description = "Makes a node, live or dead, hand its work and data over to the others.")
  static final class DrainNode extends OperatorCommand {
    @Parameters(paramLabel = "NODE", description = "The node's id.")
    private String nodeId;

    @Option(names = "--cancel", description = "Stop the drain, and use the node again.")
    private boolean cancel;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson(getPath(nodeId, cancel ? "cancel-drain" : "drain"), Map.of());
      output.println(
          "Node " + nodeId + (cancel ? " is not draining." : " is draining; remove it next."));
    }
  }

  @Command(
      name = "remove",
      description = "Permanently removes a drained node. Its id cannot be used again.")
  static final class RemoveNode extends OperatorCommand {

    @Parameters(paramLabel = "NODE", description = "The node's id.")
    private String nodeId;

    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long to wait for the drain to finish.")
    private long waitSeconds;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output)
        throws InterruptedException {
      postWithRetries(client, getPath(nodeId, "remove"), Map.of(), waitSeconds);
      output.println(
          "Node " + nodeId + " is removed. Its process exits, and no node serves it again.");
    }
  }

  @Command(
      name = "replace",
      description = {
        "Gives a node, live or dead, a new address and identity. The old machine is refused from then on.",
        "Copy the identity to the new machine, and start it on an empty data directory. Repeating the command changes nothing."
      })
  static final class ReplaceNode extends OperatorCommand {
    @Parameters(paramLabel = "NODE", description = "The node's id.")
    private String nodeId;

    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "The new machine's DNS name or IP address.")
    private String host;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The first of its six ports. Default: the old machine's.")
    private @Nullable Integer basePort;

    @Option(
        names = "--generation",
        paramLabel = "NUMBER",
        description =
            "That of the machine to retire. Needed to replace a node again at the same address; the error without it gives the number.")
    private @Nullable Integer generation;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIRECTORY",
        description =
            "The cluster's directory from `labeljoin init`, or a new directory for the identity alone.")
    private Path outputDirectory;

    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long to wait for a controller, and until the old machine is not needed.")
    private long waitSeconds = 30;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output)
        throws IOException, InterruptedException {
      ReplacementOutput destination =
          new ReplacementOutput(outputDirectory, nodeId, connection.getAuthorityFile());
      Map<String, Object> body = new HashMap<>(Map.of("host", host));
      if (destination.getClusterId() != null) {
        body.put("cluster_id", destination.getClusterId());
      } else if (connection.usesTls()) {
        throw ReplacementOutput.createMissingIssuerFailure();
      }
      if (basePort != null) {
        body.put("base_port", basePort);
      }
      if (generation != null) {
        body.put("generation", generation);
      }
      JsonNode reply = postWithRetries(client, getPath(nodeId, "replace"), body, waitSeconds);
      NodeIdentity replaced = JsonFiles.parse(reply.path("identity").asText(), NodeIdentity.class);
      if (generation != null && replaced.self().generation() != generation + 1) {
        throw new UsageException(
            "the scorer ignored --generation %d, since it runs an earlier release; node %s has generation %d. Until `labeljoin upgrade finalize`, omit that option and choose another --host or --base-port"
                .formatted(generation, nodeId, replaced.self().generation()));
      }
      Path identity = destination.writeIdentity(replaced);
      output.println(
          "Node %s is replaced. Copy %s to %s, and start it on an empty data directory."
              .formatted(nodeId, identity, host));
    }
  }
}
