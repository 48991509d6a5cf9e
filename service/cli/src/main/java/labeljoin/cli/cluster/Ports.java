package labeljoin.cli.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import labeljoin.cli.common.UsageException;
import labeljoin.core.config.NodeSpec;
import labeljoin.server.runtime.LoopbackPorts;

/** Checks the loopback ports of a local cluster. */
final class Ports {
  private Ports() {}

  static void checkFree(List<NodeSpec> nodes) {
    for (NodeSpec node : nodes) {
      for (int port = node.basePort(); port <= node.getZooKeeperElectionPort(); port++) {
        if (!LoopbackPorts.isFree(port)) {
          throw new UsageException("port " + port + " is in use; choose another --base-port");
        }
      }
    }
  }

  /** Refuses to start {@code node} if another process would answer its readiness probe. */
  static void checkNoListener(LocalNode node) {
    URI url = URI.create(node.httpUrl());
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), 1000);
    } catch (IOException noListener) {
      return;
    }
    throw new UsageException(
        "port "
            + url.getPort()
            + " of node "
            + node.id()
            + " is in use by another process; stop that first");
  }
}
