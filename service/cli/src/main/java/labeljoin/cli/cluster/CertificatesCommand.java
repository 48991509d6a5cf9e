package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Renews the nodes' certificates. */
@Command(
    name = "certificates",
    description = "Renews the nodes' certificates.",
    subcommands = CertificatesCommand.RenewCertificates.class)
public final class CertificatesCommand {
  @Command(
      name = "renew",
      description = {
        "Issues new keys and certificates for ten years. Each keeps its further names, unless --certificate-name is given.",
        "Copy OUTPUT/identities/NODE/*.pem to each machine. A running node loads them within seconds."
      })
  static final class RenewCertificates implements Callable<Integer> {
    @Parameters(paramLabel = "NODE", description = "The nodes' ids. Default: every node.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The cluster's directory, from `labeljoin init`.")
    private Path outputDirectory;

    @Mixin private final CertificateNames names = new CertificateNames();

    @Override
    public Integer call() throws IOException {
      ClusterDirectory directory = new ClusterDirectory(outputDirectory);
      List<String> renewedIds = directory.renewCertificates(nodeIds, names.getNames());
      System.out.println(
          "Renewed the certificates of %s in %s. Copy each node's *.pem to its machine, and %s to the clients."
              .formatted(
                  String.join(", ", renewedIds),
                  directory.getIdentitiesPath(),
                  directory.getAuthorityCertificate()));
      return 0;
    }
  }
}
