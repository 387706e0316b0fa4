package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A proxy in front of each node, which learns who is calling from the preface. A cut is silent: its
 * bytes wait, and arrive late when it heals.
 */
final class CuttableNetwork implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int SMALL_PACKET_BYTES = 1400;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
  private final Set<List<String>> blackHoles = ConcurrentHashMap.newKeySet();

  /** Returns the address that the node should advertise. */
  String proxyFor(String node, int port) throws IOException {
    var listener = new ServerSocket(0, 50, LOOPBACK);
    var _ =
        threads.submit(
            () -> {
              try (listener) {
                while (true) {
                  Socket caller = listener.accept();
                  var _ = threads.submit(() -> serve(caller, node, port));
                }
              }
            });
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void cutOneWay(String from, String to) {
    cuts.add(List.of(from, to));
  }

  void cut(String one, String other) {
    cutOneWay(one, other);
    cutOneWay(other, one);
  }

  /** A connection stalls at the first bytes that would fill a packet, and others go on. */
  void dropLargePackets(String from, String to) {
    blackHoles.add(List.of(from, to));
  }

  void heal(String one, String other) {
    cuts.remove(List.of(one, other));
    cuts.remove(List.of(other, one));
  }

  void heal() {
    cuts.clear();
    blackHoles.clear();
  }

  private Void serve(Socket caller, String node, int port) throws Exception {
    try (caller;
        var callee = new Socket(LOOPBACK, port)) {
      var line = new ByteArrayOutputStream();
      for (int next = 0; next != '\n' && next >= 0; line.write(next)) {
        next = caller.getInputStream().read();
      }
      String dialler = Preface.parse(line.toString(US_ASCII).strip()).orElseThrow().node();
      awaitPassage(dialler, node);
      line.writeTo(callee.getOutputStream());
      var _ = threads.submit(() -> pump(callee, node, caller, dialler));
      return pump(caller, dialler, callee, node);
    }
  }

  private Void pump(Socket source, String from, Socket sink, String to) throws Exception {
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      while (true) {
        int count = source.getInputStream().read(buffer);
        awaitPassage(from, to);
        while (count > SMALL_PACKET_BYTES && blackHoles.contains(List.of(from, to))) {
          Thread.sleep(10);
        }
        if (count < 0) {
          return null;
        }
        sink.getOutputStream().write(buffer, 0, count);
      }
    }
  }

  private void awaitPassage(String from, String to) throws InterruptedException {
    while (cuts.contains(List.of(from, to))) {
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
