package labeljoin.cli.cluster;

import java.util.List;
import labeljoin.cli.common.UsageException;
import labeljoin.core.config.NodeSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option for the names that certificates have beside their node's host. */
final class CertificateNames {
  @Option(
      names = "--certificate-name",
      paramLabel = "NAME",
      description =
          "A further DNS name or IP address for each certificate, such as a load balancer's. Repeat it for several.")
  private @Nullable List<String> names;

  /** Returns null without the option. */
  @Nullable List<String> getNames() {
    for (String name : names == null ? List.<String>of() : names) {
      if (!NodeSpec.isValidHost(name.replaceFirst("^\\*\\.", ""))) {
        throw new UsageException(
            "--certificate-name must be a DNS name or an IP address, but is \"" + name + "\"");
      }
    }
    return names;
  }
}
