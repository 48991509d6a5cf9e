package labeljoin.cli.connector;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards connections to a port on loopback, until it is cut. */
final class TcpProxy implements Closeable {
  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  TcpProxy(int port, int targetPort) throws IOException {
    listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    Thread.ofVirtual().start(() -> acceptConnections(targetPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Closes every connection, and refuses new ones. */
  void cutConnections() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    cutConnections();
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        sockets.addAll(List.of(client, target));
        Thread.ofVirtual().start(() -> copyBytes(client, target));
        Thread.ofVirtual().start(() -> copyBytes(target, client));
      }
    } catch (IOException closed) {
      // The proxy was cut.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (source;
        target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException closed) {
      // Either side has closed the connection.
    }
  }
}
