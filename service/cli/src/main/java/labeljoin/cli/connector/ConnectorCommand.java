package labeljoin.cli.connector;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.ConnectionOptions;
import labeljoin.client.LabeljoinClient;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that reaches a cluster through the Java client. */
abstract class ConnectorCommand implements Callable<Integer> {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--grpc-address",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "The gRPC address of a proxy or tunnel. The default is the port after that of --url.")
  private List<String> grpcAddresses = List.of();

  abstract void runCommand() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    runCommand();
    return 0;
  }

  final OperatorClient connectOverHttp() throws IOException {
    return new OperatorClient(connection.getEndpoints());
  }

  final LabeljoinClient connect() throws IOException {
    Endpoints endpoints = connection.getEndpoints();
    return LabeljoinClient.builder(
            grpcAddresses.isEmpty()
                ? endpoints.scorerUrls().stream().map(ConnectorCommand::getGrpcAddress).toList()
                : grpcAddresses)
        .setProxyDetectionEnabled(true)
        .setToken(endpoints.token())
        .setTlsEnabled(endpoints.scorerUrls().getFirst().getScheme().equals("https"))
        .setTrustedCertificates(endpoints.authorityFile())
        .connect();
  }

  /** A node's gRPC port follows its HTTP port. A URL without a port is a proxy's, for both. */
  private static String getGrpcAddress(URI url) {
    int defaultPort = url.getScheme().equals("https") ? 443 : 80;
    return url.getHost() + ":" + (url.getPort() < 0 ? defaultPort : url.getPort() + 1);
  }
}
