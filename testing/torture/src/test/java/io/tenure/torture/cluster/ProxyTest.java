package io.tenure.torture.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProxyTest {
  private static final byte[] GREETING = "TENURE/1 dialer\n".getBytes(US_ASCII);
  private static final List<String> DIALER = List.of("dialer");
  private static final List<String> NODE = List.of("node");

  private final Network network = new Network();
  private Proxy proxy;
  private Socket dialer;
  private Socket node;

  @BeforeEach
  void connect() throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (var listener = new ServerSocket(0, 1, loopback)) {
      proxy = new Proxy("node", listener.getLocalPort(), network);
      dialer = new Socket(loopback, proxy.port());
      dialer.getOutputStream().write(GREETING);
      node = listener.accept();
    }
    assertThat(node.getInputStream().readNBytes(GREETING.length)).isEqualTo(GREETING);
  }

  @AfterEach
  void disconnect() throws IOException {
    proxy.close();
    dialer.close();
    node.close();
  }

  @Test
  void oneWayCut_holdsThatDirectionUntilItHeals() throws IOException {
    network.cutOneWay(DIALER, NODE);
    dialer.getOutputStream().write(1);
    node.getOutputStream().write(2);

    assertThat(next(dialer)).isEqualTo(2);
    assertSilent(node);
    network.heal();
    assertThat(next(node)).isEqualTo(1);
  }

  @Test
  void deathBehindACut_goesUnnoticedUntilItHeals() throws IOException {
    network.cut(DIALER, NODE);
    node.close();

    assertSilent(dialer);
    network.heal();
    assertThat(next(dialer)).isEqualTo(-1);
  }

  @Test
  void reset_dropsWhatWasHeld() throws IOException {
    network.cut(DIALER, NODE);
    dialer.getOutputStream().write(1);
    assertSilent(node);

    proxy.resetConnectionsOf("dialer");
    network.heal();
    assertThat(next(node)).isEqualTo(-1);
  }

  @Test
  void refusal_endsOpenConnectionsAndNewOnes() throws IOException {
    network.refuse(NODE, DIALER);
    proxy.resetRefused();

    assertThat(next(dialer)).isEqualTo(-1);
    try (var again = new Socket(dialer.getInetAddress(), proxy.port())) {
      again.getOutputStream().write(GREETING);
      assertThat(next(again)).isEqualTo(-1);
    }
  }

  private static int next(Socket socket) throws IOException {
    socket.setSoTimeout(30_000);
    try {
      return socket.getInputStream().read();
    } catch (SocketException reset) {
      return -1;
    }
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(300);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
  }
}
