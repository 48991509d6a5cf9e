package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.server.runtime.Posix;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/**
 * What {@code init} writes.
 *
 * <pre>
 * identities/NODE/     copied to that node's machine
 * ca.pem               what clients trust
 * ca-key.pem           needed only to add or replace nodes, and to renew certificates
 * tokens/SCOPE.token
 * </pre>
 */
public record ClusterDirectory(Path path) {
  /** What a copy from a web page adds after a word, outside a comment. */
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("(?m)^([^#\\n]*\\w)([\\p{Cf}\\xa0])");

  public IdentityDirectory getIdentityDirectory(String nodeId) {
    return new IdentityDirectory(getIdentitiesPath().resolve(nodeId));
  }

  public Path getAuthorityCertificate() {
    return path.resolve("ca.pem");
  }

  public Path getTokenFile(String name) {
    return path.resolve("tokens").resolve(name + ".token");
  }

  public boolean exists() {
    return Files.exists(getIdentitiesPath());
  }

  /** Creates a new cluster. Its clock reads the origin now. */
  void create(String configYaml, List<NodeSpec> nodes, boolean useTls) throws IOException {
    Matcher invisible = INVISIBLE_CHARACTER.matcher(configYaml);
    if (invisible.find()) {
      throw ServiceException.invalid(
          "the configuration has the invisible character U+%04X after \"%s\"; delete it"
              .formatted((int) invisible.group(2).charAt(0), invisible.group(1).strip()));
    }
    create(
        new NodeIdentity(
            NodeIdentity.FORMAT_VERSION,
            UUID.randomUUID().toString(),
            new SecureRandom().nextLong(),
            System.currentTimeMillis(),
            configYaml,
            nodes,
            nodes.getFirst(),
            null,
            null),
        useTls);
  }

  void checkCanCreate(List<NodeSpec> nodes, boolean useTls) {
    Topology.validate(nodes);
    checkHosts(nodes, useTls);
    if (exists()) {
      throw ServiceException.invalid(path + " already holds a cluster");
    }
  }

  private static void checkHosts(List<NodeSpec> nodes, boolean useTls) {
    if (useTls) {
      nodes.forEach(node -> NodeSpec.checkTlsHost(node.host()));
    }
  }

  /** Creates the cluster that {@code template} describes, with a new authority and new tokens. */
  void create(NodeIdentity template, boolean useTls) throws IOException {
    PipelineConfig config = ConfigParser.parse(template.configYaml());
    checkCanCreate(template.initialNodes(), useTls);
    Posix.restrictFileCreation();
    Files.createDirectories(path);
    if (useTls) {
      getAuthority().create();
    }
    NodeIdentity identity = template.withTokens(useTls ? createTokens(config) : null);
    for (NodeSpec node : template.initialNodes()) {
      writeIdentity(identity.withSelf(node), List.of()).createFirstStartMarker();
    }
  }

  /** Creates identities for further nodes, which join the cluster when they first start. */
  void addNodes(List<NodeSpec> nodes) throws IOException {
    List<NodeIdentity> identities = readIdentities();
    if (nodes.stream().anyMatch(node -> node.hasRole(Role.COORDINATOR))) {
      throw ServiceException.invalid(
          "roles of an added node cannot include coordinator: the coordinators are fixed at creation; `labeljoin nodes replace` moves one");
    }
    Topology.validate(
        Stream.concat(identities.stream().map(NodeIdentity::self), nodes.stream()).toList());
    checkHosts(nodes, identities.getFirst().usesTls());
    Posix.restrictFileCreation();
    for (NodeSpec node : nodes) {
      writeIdentity(identities.getFirst().withSelf(node).withoutTokens(), List.of())
          .createFirstStartMarker();
    }
  }

  /** Returns the cluster's id, or throws unless this directory can issue its identities. */
  public String checkCanIssue() throws IOException {
    NodeIdentity identity = readIdentities().getFirst();
    if (identity.usesTls()) {
      getAuthority().checkFiles();
    }
    if (!Files.isWritable(getIdentitiesPath())) {
      throw ServiceException.invalid(getIdentitiesPath() + " is not writable");
    }
    return identity.clusterId();
  }

  /**
   * Writes the identity of a replaced node unless this directory has it, and its addresses into
   * every other one.
   */
  public IdentityDirectory recordReplacement(NodeIdentity replacement) throws IOException {
    Posix.restrictFileCreation();
    NodeSpec node = replacement.self();
    if (readIdentities().stream()
        .map(NodeIdentity::self)
        .noneMatch(self -> self.id().equals(node.id()) && self.generation() >= node.generation())) {
      writeIdentity(replacement, readFurtherNames(node.id()));
    }
    for (NodeIdentity identity : readIdentities()) {
      NodeIdentity updated = identity.withAddresses(replacement.initialNodes());
      if (!updated.equals(identity)) {
        getIdentityDirectory(identity.self().id()).write(updated);
      }
    }
    return getIdentityDirectory(node.id());
  }

  /**
   * Renews the authority, and issues new keys and certificates.
   *
   * @param nodeIds if empty, every node
   * @param furtherNames those beside each node's host; null keeps each node's own
   * @return the ids of those nodes
   */
  List<String> renewCertificates(List<String> nodeIds, @Nullable List<String> furtherNames)
      throws IOException {
    checkCanIssue();
    List<NodeIdentity> identities = readIdentities();
    if (!identities.getFirst().usesTls()) {
      throw ServiceException.invalid(path + " holds a cluster without TLS");
    }
    List<String> knownIds = identities.stream().map(identity -> identity.self().id()).toList();
    for (String nodeId : nodeIds) {
      if (!knownIds.contains(nodeId)) {
        throw ServiceException.invalid(
            "node " + nodeId + " is unknown; " + path + " has " + knownIds);
      }
    }
    Posix.restrictFileCreation();
    getAuthority().renew();
    List<String> renewedIds = nodeIds.isEmpty() ? knownIds : nodeIds;
    issueCertificates(renewedIds, furtherNames);
    return renewedIds;
  }

  /** See {@link #renewCertificates}. */
  void issueCertificates(List<String> nodeIds, @Nullable List<String> furtherNames)
      throws IOException {
    for (String nodeId : nodeIds) {
      IdentityDirectory directory = getIdentityDirectory(nodeId);
      getAuthority()
          .issue(
              directory.read().self(),
              furtherNames == null ? readFurtherNames(nodeId) : furtherNames,
              directory.getTlsFiles());
    }
  }

  /** The first name of a certificate is the node's host. */
  private List<String> readFurtherNames(String nodeId) throws IOException {
    return CertificateAuthority.readNames(getIdentityDirectory(nodeId).getTlsFiles()).stream()
        .skip(1)
        .toList();
  }

  /** Returns every node's identity, in the order of their ports. */
  List<NodeIdentity> readIdentities() throws IOException {
    if (!exists()) {
      throw ServiceException.invalid(path + " holds no cluster");
    }
    List<NodeIdentity> identities = new ArrayList<>();
    try (Stream<Path> directories = Files.list(getIdentitiesPath())) {
      for (Path directory : directories.toList()) {
        identities.add(new IdentityDirectory(directory).read());
      }
    }
    identities.sort(Comparator.comparingInt(identity -> identity.self().basePort()));
    return identities;
  }

  Path getIdentitiesPath() {
    return path.resolve("identities");
  }

  private CertificateAuthority getAuthority() {
    return new CertificateAuthority(getAuthorityCertificate(), path.resolve("ca-key.pem"));
  }

  private IdentityDirectory writeIdentity(NodeIdentity identity, List<String> furtherNames)
      throws IOException {
    IdentityDirectory directory = getIdentityDirectory(identity.self().id());
    Files.createDirectories(directory.path());
    if (identity.usesTls()) {
      getAuthority().issue(identity.self(), furtherNames, directory.getTlsFiles());
    }
    directory.write(identity);
    return directory;
  }

  private Map<String, List<String>> createTokens(PipelineConfig config) throws IOException {
    Files.createDirectories(path.resolve("tokens"));
    List<String> scopes =
        new ArrayList<>(List.of(Authorizer.SCORE, Authorizer.READ, Authorizer.ADMIN));
    config.labelSources().forEach(source -> scopes.add(Authorizer.getLabelScope(source.name())));
    Map<String, List<String>> scopesByTokenHash = new TreeMap<>();
    for (String scope : scopes) {
      String token = Authorizer.generateToken();
      String name =
          java.net.URLEncoder.encode(scope.replaceFirst(":", "-"), StandardCharsets.UTF_8)
              .replace(".", "%2E");
      JsonFiles.writeBytes(getTokenFile(name), (token + "\n").getBytes(StandardCharsets.US_ASCII));
      scopesByTokenHash.put(Authorizer.hashToken(token), List.of(scope));
    }
    return scopesByTokenHash;
  }
}
