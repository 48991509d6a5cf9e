package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import labeljoin.cli.common.UsageException;
import labeljoin.core.config.NodeSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a cluster's identities, certificates and tokens. */
@Command(
    name = "init",
    description = {
      "Creates a cluster for separate machines: one identity directory per node, a certificate authority and tokens.",
      "Copy OUTPUT/identities/NODE to each machine, once, and run `labeljoin node` there."
    })
public final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The pipeline's configuration (YAML). Required unless --add is given.")
  private @Nullable Path configFile;

  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "The nodes (YAML): nodes: [{id, zone, host, roles, base_port}, ...].")
  private Path topologyFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to write the cluster's files.")
  private Path outputDirectory;

  @Option(names = "--add", description = "Add the topology's nodes to the cluster in OUTPUT.")
  private boolean add;

  @Option(
      names = "--insecure",
      description =
          "Create no certificates and no tokens. Anyone who reaches a node can then read and write everything.")
  private boolean insecure;

  @Mixin private final CertificateNames certificateNames = new CertificateNames();

  @Override
  public Integer call() throws IOException {
    List<NodeSpec> nodes = Topology.parse(YamlFiles.read(topologyFile));
    ClusterDirectory directory = new ClusterDirectory(outputDirectory);
    List<String> furtherNames = certificateNames.getNames();
    if (furtherNames != null
        && (insecure || (add && !directory.readIdentities().getFirst().usesTls()))) {
      throw new UsageException("--certificate-name needs a cluster with TLS");
    }
    if (add) {
      directory.addNodes(nodes);
    } else if (configFile == null) {
      throw new UsageException("--config is required to create a cluster");
    } else {
      directory.create(YamlFiles.read(configFile), nodes, !insecure);
    }
    if (furtherNames != null) {
      directory.issueCertificates(nodes.stream().map(NodeSpec::id).toList(), furtherNames);
    }
    System.out.println(
        "Wrote the identities of " + nodes.size() + " nodes to " + directory.getIdentitiesPath());
    return 0;
  }
}
