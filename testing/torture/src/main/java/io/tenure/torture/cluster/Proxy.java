package io.tenure.torture.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * Stands in front of one node's port, and learns who is calling from a connection's first line.
 *
 * <p>A cut link is silent, as a real one is. Its bytes wait, and so does the news that a side has
 * closed. When it heals they arrive late, unless the connection was reset meanwhile.
 */
final class Proxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private final String node;
  private final int nodePort;
  private final Network network;
  private final ServerSocket listener = new ServerSocket(0, 256, LOOPBACK);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  private record Connection(String dialer, Socket outer, Socket inner) {}

  Proxy(String node, int nodePort, Network network) throws IOException {
    this.node = node;
    this.nodePort = nodePort;
    this.network = network;
    threads.execute(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Resets the connections of which this node is either end. */
  void resetConnectionsOf(String party) {
    for (Connection connection : connections) {
      if (party.equals(node) || party.equals(connection.dialer())) {
        List.of(connection.outer(), connection.inner()).forEach(Proxy::reset);
      }
    }
  }

  /** Resets the connections that the network now refuses. */
  void resetRefused() {
    for (Connection connection : connections) {
      if (network.refuses(connection.dialer(), node)) {
        List.of(connection.outer(), connection.inner()).forEach(Proxy::reset);
      }
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket outer = listener.accept();
        threads.execute(() -> serve(outer));
      }
    } catch (IOException | RejectedExecutionException closed) {
      // The proxy was closed.
    }
  }

  private void serve(Socket outer) {
    try (outer;
        var inner = new Socket()) {
      byte[] greeting = firstLine(outer.getInputStream());
      String line = new String(greeting, US_ASCII).strip();
      var connection = new Connection(line.substring(line.indexOf(' ') + 1), outer, inner);
      connections.add(connection);
      try {
        relay(connection, greeting);
      } finally {
        connections.remove(connection);
      }
    } catch (IOException | InterruptedException | RejectedExecutionException over) {
      // The dialer left, or the proxy was closed.
    }
  }

  private void relay(Connection connection, byte[] greeting) throws InterruptedException {
    String dialer = connection.dialer();
    if (network.refuses(dialer, node)) {
      reset(connection.outer());
      return;
    }
    network.awaitPassage(dialer, node);
    try {
      connection.inner().connect(new InetSocketAddress(LOOPBACK, nodePort));
      connection.inner().getOutputStream().write(greeting);
    } catch (IOException nodeIsDown) {
      network.awaitPassage(node, dialer);
      return;
    }
    threads.execute(() -> pump(connection.inner(), node, connection.outer(), dialer));
    pump(connection.outer(), dialer, connection.inner(), node);
  }

  private void pump(Socket source, String from, Socket sink, String to) {
    byte[] buffer = new byte[32 * 1024];
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      while (true) {
        int count = readOrEnd(source, buffer);
        network.awaitPassage(from, to);
        if (count < 0) {
          return;
        }
        try {
          sink.getOutputStream().write(buffer, 0, count);
        } catch (IOException sinkIsGone) {
          network.awaitPassage(to, from);
          return;
        }
      }
    } catch (IOException | InterruptedException over) {
      // The connection was reset, or the proxy was closed.
    }
  }

  private static int readOrEnd(Socket source, byte[] buffer) {
    try {
      return source.getInputStream().read(buffer);
    } catch (IOException broken) {
      return -1;
    }
  }

  private static byte[] firstLine(InputStream in) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = 0; next != '\n'; ) {
      next = in.read();
      if (next < 0) {
        throw new IOException("closed before its first line");
      }
      line.write(next);
    }
    return line.toByteArray();
  }

  private static void reset(Socket socket) {
    try (socket) {
      socket.setSoLinger(true, 0);
    } catch (IOException alreadyClosed) {
      // That will do.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
