package io.tenure.torture.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Patience;
import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.history.Request;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One socket, whose other end says nothing after the handshake, as if it had lost power. */
class DeadSocketTest {
  private static final Name ROOM = new Name(Name.CHAT, "x");
  private static final Request READ = Request.of(ROOM, "history", Json.object());
  private static final int PING_FRAME = 0x89;
  private static final int TEXT_FRAME = 0x81;

  @TempDir Path folder;
  private Recorder recorder;
  private Caller caller;
  private Edge edge;
  private Session session;
  private Socket otherEnd;

  @BeforeEach
  void connect() throws Exception {
    recorder = new Recorder(folder.resolve("history"), 0, Duration.ZERO, _ -> {});
    caller = new Caller(recorder);
    try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      edge = new Edge("a", URI.create("http://127.0.0.1:" + listener.getLocalPort()));
      var opening = CompletableFuture.supplyAsync(() -> caller.open(edge, ROOM, 0));
      otherEnd = listener.accept();
      otherEnd.setSoTimeout((int) Patience.LIMIT.toMillis());
      shakeHands();
      session = opening.join();
    }
  }

  @AfterEach
  void disconnect() throws IOException {
    session.leave(0);
    otherEnd.close();
    recorder.close();
  }

  @Test
  void callThatIsDisconnected_pingsTheSocketsOfItsEdge() throws IOException {
    failCall(edge, new ConnectException());
    assertThat(otherEnd.getInputStream().read()).isEqualTo(PING_FRAME);
  }

  @Test
  void slowEdgeOrAnotherOnesDeath_leavesTheSocketQuiet() throws IOException {
    failCall(edge, new HttpTimeoutException("slow"));
    failCall(new Edge("b", edge.url()), new ConnectException());
    var _ = session.call(READ);
    assertThat(otherEnd.getInputStream().read()).isEqualTo(TEXT_FRAME);
  }

  private void failCall(Edge through, IOException why) {
    caller.call(
        through,
        READ,
        Purpose.LOAD,
        _ -> {
          throw new UncheckedIOException(why);
        });
  }

  private void shakeHands() throws Exception {
    var request = new BufferedReader(new InputStreamReader(otherEnd.getInputStream(), US_ASCII));
    String key = "";
    for (String line = request.readLine(); !line.isEmpty(); line = request.readLine()) {
      if (line.startsWith("Sec-WebSocket-Key:")) {
        key = line.split(":", 2)[1].strip();
      }
    }
    byte[] salted = (key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(US_ASCII);
    byte[] digest = MessageDigest.getInstance("SHA-1").digest(salted);
    String response =
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            + "Sec-WebSocket-Accept: "
            + Base64.getEncoder().encodeToString(digest)
            + "\r\n\r\n";
    otherEnd.getOutputStream().write(response.getBytes(US_ASCII));
  }
}
