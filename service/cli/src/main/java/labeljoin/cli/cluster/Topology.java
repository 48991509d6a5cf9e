package labeljoin.cli.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import labeljoin.core.ServiceException;
import labeljoin.core.config.DefaultLayout;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.YamlField;

/** Parses and validates the list of a cluster's nodes. */
final class Topology {
  private static final Pattern NODE_ID = Pattern.compile("[a-z0-9][a-z0-9-]{0,31}");
  private static final int PORTS_PER_NODE = NodeSpec.PORT_COUNT;
  private static final int DEFAULT_BASE_PORT = 7400;
  private static final int ZONE_COUNT = 3;

  private Topology() {}

  static List<NodeSpec> parse(String yaml) {
    Set<String> ids = new HashSet<>();
    return YamlField.parse(yaml)
        .checkKeys("nodes")
        .get("nodes")
        .getList(1, DefaultLayout.MAX_NODE_COUNT)
        .stream()
        .map(item -> parseNode(item, ids))
        .toList();
  }

  private static NodeSpec parseNode(YamlField item, Set<String> ids) {
    item.checkKeys("id", "zone", "roles", "host", "base_port");
    String id = item.get("id").getUniqueName(ids);
    if (!NODE_ID.matcher(id).matches()) {
      throw item.get("id").createError("must match " + NODE_ID);
    }
    YamlField roles = item.get("roles");
    YamlField host = item.get("host");
    YamlField port = item.get("base_port");
    return new NodeSpec(
        id,
        item.get("zone").getText(),
        roles.isPresent()
            ? roles.getList(1, Role.values().length).stream()
                .map(role -> role.getEnum(Role.class))
                .distinct()
                .sorted()
                .toList()
            : List.of(Role.values()),
        host.isPresent() ? host.getText() : "127.0.0.1",
        port.isPresent() ? port.getInteger(1, 65_536 - PORTS_PER_NODE) : DEFAULT_BASE_PORT);
  }

  /** Checks that the cluster survives the loss of any zone, and that no two nodes share a port. */
  static void validate(List<NodeSpec> nodes) {
    long zoneCount = nodes.stream().map(NodeSpec::zone).distinct().count();
    if (zoneCount != ZONE_COUNT) {
      throw ServiceException.invalid(
          "nodes must span exactly " + ZONE_COUNT + " zones, not " + zoneCount);
    }
    for (Role role : Role.values()) {
      if (nodes.stream().filter(node -> node.hasRole(role)).map(NodeSpec::zone).distinct().count()
          < ZONE_COUNT) {
        throw ServiceException.invalid(
            "nodes must include a " + role.getPublicName() + " in each zone");
      }
    }
    Map<String, Long> coordinatorCounts =
        nodes.stream()
            .filter(node -> node.hasRole(Role.COORDINATOR))
            .collect(Collectors.groupingBy(NodeSpec::zone, Collectors.counting()));
    if (!List.of(List.of(1L, 1L, 1L), List.of(1L, 2L, 2L))
        .contains(coordinatorCounts.values().stream().sorted().toList())) {
      throw ServiceException.invalid(
          "nodes must include 3 coordinators, or 5 with at most 2 in a zone");
    }
    checkConflicts(nodes);
  }

  private static void checkConflicts(List<NodeSpec> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      NodeSpec node = nodes.get(index);
      if (node.basePort() < 1 || node.basePort() + PORTS_PER_NODE > 65_536) {
        throw ServiceException.invalid(
            "the base port of node " + node.id() + ", " + node.basePort() + ", is out of range");
      }
      for (NodeSpec other : nodes.subList(0, index)) {
        if (node.id().equals(other.id())) {
          throw ServiceException.invalid("the cluster already has a node with id " + node.id());
        }
        if (node.sharesPortWith(other)) {
          throw ServiceException.invalid(
              "base_port of nodes "
                  + other.id()
                  + " and "
                  + node.id()
                  + " must differ by at least "
                  + PORTS_PER_NODE);
        }
      }
    }
  }
}
