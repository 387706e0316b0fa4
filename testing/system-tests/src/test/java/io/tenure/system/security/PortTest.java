package io.tenure.system.security;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.security.TokensTest.as;
import static io.tenure.system.security.TokensTest.token;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.system.Newcomer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** TLS, HTTP/2 and the limits on clients. One edge has limits that are low enough to reach. */
class PortTest extends OnSecureCluster {
  private static final String HTTP2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  private static final int RATE = 5;
  private static final int CONNECTIONS_PER_ADDRESS = 12;

  private final Client edge = CLUSTER.edge("a");
  private final Credentials credentials = Credentials.at(edge.url()).orElseThrow();
  private Newcomer strict;
  private Program strictProcess;

  @BeforeAll
  void startStrictEdge() {
    strict =
        newCertifiedEdge("strict")
            .with("--https-dir", issueHttpsCertificate().toString())
            .with("--idle-timeout", "6s")
            .with("--request-timeout", "2s")
            .with("--max-rate-per-caller", Integer.toString(RATE))
            .with("--max-sockets-per-caller", "2")
            .with("--max-connections-per-address", Integer.toString(CONNECTIONS_PER_ADDRESS));
    strictProcess = strict.start();
    awaitReady(strict);
  }

  @AfterAll
  void stopStrictEdge() {
    strictProcess.close();
    strict.close();
  }

  @Test
  void aClientSpeaksPlainHttp_getsNoAnswer() {
    var plain = new Client(URI.create("http://" + edge.url().getAuthority()));

    assertThatThrownBy(() -> plain.get("/healthz")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void overHttp2_concurrentCallsLargeBodiesAndRefusalsAllWork() throws Exception {
    Name counter = Name.fresh("counter");
    Name register = Name.fresh("register");
    String large = "\"" + "x".repeat(300_000) + "\"";
    try (HttpClient http = HttpClient.newBuilder().sslContext(credentials.tls()).build()) {
      HttpResponse<String> first = send(http, add(counter, 1)).join();
      assertThat(first.version()).isEqualTo(HttpClient.Version.HTTP_2);
      assertThat(first.headers().firstValue("Tenure-Owner")).isPresent();

      var replies = IntStream.range(0, 50).mapToObj(_ -> send(http, add(counter, 1))).toList();
      assertThat(replies.stream().map(reply -> Integer.valueOf(reply.join().body())))
          .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(2, 51).boxed().toList());

      assertThat(send(http, register.post("set", "{\"value\":" + large + "}")).join().body())
          .isEqualTo("null");
      assertThat(send(http, register.get("get")).join().body()).isEqualTo(large);
      assertThat(send(http, Call.of("HEAD", register.path() + "/get")).join().body()).isEmpty();
      assertThat(send(http, register.post("set", large.repeat(4))).join().statusCode())
          .isEqualTo(413);
      assertThat(send(http, as("forged", add(counter, 1))).join().statusCode()).isEqualTo(401);
      assertThat(send(http, counter.get("get")).join().body()).isEqualTo("51");
    }
  }

  @Test
  void theCertificateIsRenewed_newConnectionsGetItWithoutARestart() throws Exception {
    Certificate before = certificateShown();

    issueHttpsCertificate();

    Patience.await("the new certificate").until(() -> !certificateShown().equals(before));
  }

  @Test
  void clientsAreIdleOrSlow_areClosedWhileAQuietWebSocketStays() throws Exception {
    Name chat = Name.fresh("chat");
    try (Socket listener = strict.client().open(chat);
        var silent = new java.net.Socket(InetAddress.getLoopbackAddress(), port());
        SSLSocket idle = connect("GET /healthz HTTP/1.1\r\n\r\n");
        SSLSocket idleHttp2 = connect(HTTP2_PREFACE + "\0\0\0\4\0\0\0\0\0");
        SSLSocket slowHead = connect("GET /healthz HTTP/1.1\r\nX-Slow: ");
        SSLSocket slowBody =
            connect("POST /v1/objects/chat/x/post HTTP/1.1\r\nContent-Length: 9999\r\n\r\n");
        SSLSocket slowFrame = upgraded(chat)) {
      // The head of a masked text frame of 10,000 bytes.
      slowFrame.getOutputStream().write(new byte[] {(byte) 0x81, (byte) 0xfe, 39, 16, 0, 0, 0, 0});
      List<SSLSocket> dripping = new ArrayList<>(List.of(slowHead, slowBody, slowFrame));
      Patience.await("slow senders closed")
          .until(() -> dripping.removeIf(PortTest::refusesAByte) && dripping.isEmpty());
      for (java.net.Socket each : List.of(silent, idle, idleHttp2)) {
        awaitHangUp(each);
      }
      Patience.letPass(Duration.ofSeconds(2));

      listener.call(1, "post", "{\"text\":\"still here\"}");
      assertThat(listener.nextAnswer().at("/value/seq").asLong()).isEqualTo(1);
    }
  }

  @Test
  void overHttp2_aRequestIsNeverFinishedWhilePingsGoOn_theConnectionIsClosed() throws Exception {
    // An empty SETTINGS frame, and then the HEADERS of a POST whose body is still to come.
    String start = HTTP2_PREFACE + "\0\0\0\4\0\0\0\0\0";
    String post = "\0\0\6\1\4\0\0\0\1" + "\u0083\u0087\u0084\1\1x";
    byte[] ping = "\0\0\10\6\0\0\0\0\0abcdefgh".getBytes(ISO_8859_1);
    double before = closedAsSlow();
    try (SSLSocket slow = connect(start + post)) {
      Patience.await("the slow sender closed").until(() -> refuses(slow, ping));
    }

    assertThat(closedAsSlow()).isGreaterThan(before);
  }

  private double closedAsSlow() {
    String series = "tenure_edge_connections_closed_total{reason=\"slow\"} ";
    return strict
        .client()
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(series))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  @Test
  void manyAddressesTogetherOpenTooManyConnections_theRestAreClosed() throws Exception {
    List<java.net.Socket> held = new ArrayList<>();
    try (Newcomer small = newCertifiedEdge("small").with("--max-connections", "8");
        Program _ = small.start()) {
      awaitReady(small);
      int port = small.client().url().getPort();
      for (int i = 0; i < 12; i++) {
        InetAddress from = InetAddress.ofLiteral("127.0.0." + (10 + i));
        held.add(new java.net.Socket(InetAddress.getLoopbackAddress(), port, from, 0));
      }

      // This client's own connection, which was there first, is one of the eight.
      Patience.await("five refusals")
          .until(
              () ->
                  small
                      .client()
                      .get("/metrics")
                      .body()
                      .contains("closed_total{reason=\"limit\"} 5.0"));
    } finally {
      for (java.net.Socket each : held) {
        each.close();
      }
    }
  }

  @Test
  void oneAddressOpensTooManyConnections_theRestAreClosedAndOthersAreServed() throws Exception {
    InetAddress hog = InetAddress.ofLiteral("127.0.0.2");
    List<java.net.Socket> held = new ArrayList<>();
    try {
      for (int i = 0; i < CONNECTIONS_PER_ADDRESS + 3; i++) {
        held.add(new java.net.Socket(InetAddress.getLoopbackAddress(), port(), hog, 0));
      }

      Patience.await("three refusals")
          .ignoreException(UncheckedIOException.class)
          .until(
              () ->
                  strict
                      .client()
                      .get("/metrics")
                      .body()
                      .contains("closed_total{reason=\"limit\"} 3.0"));
    } finally {
      for (java.net.Socket each : held) {
        each.close();
      }
    }
  }

  @Test
  void aCallerExceedsItsRate_isRefusedOverHttpAndSocketsWhileAnotherIsServed() throws Exception {
    Client client = strict.client();
    Name diary = Name.fresh("diary");
    String greedy = token("greedy", "read:diary/*");

    Reply refusal =
        Patience.await("a refusal")
            .pollInterval(Duration.ofMillis(1))
            .until(
                () -> client.send(as(greedy, diary.get("whoAmI"))),
                reply -> reply.body().contains("over its rate"));
    assertThat(refusal.status()).isEqualTo(429);
    assertThat(client.send(as(token("modest", "read:diary/*"), diary.get("whoAmI"))).isOk())
        .isTrue();

    try (Socket socket = open(diary, token("chatty", "read:diary/*"))) {
      IntStream.range(0, 40 * RATE).forEach(id -> socket.call(id, "whoAmI", "{}"));
      assertThat(IntStream.range(0, 40 * RATE).mapToObj(_ -> socket.nextAnswer().toString()))
          .anyMatch(answer -> answer.contains("over its rate"));
    }
  }

  @Test
  void aCallerOpensTooManySockets_isRefusedUntilOneCloses() throws Exception {
    Name chat = Name.fresh("chat");
    String token = token("collector", "read:*/*");
    // A socket that is refused for another reason must not use up the caller's share.
    assertThatThrownBy(() -> open(Name.fresh("nothing"), token)).hasMessageContaining("Handshake");
    try (Socket _ = open(chat, token)) {
      try (Socket _ = open(chat, token)) {
        assertThatThrownBy(() -> open(chat, token)).hasMessageContaining("Handshake");
      }
      Patience.await("room for a socket")
          .ignoreExceptions()
          .until(() -> open(chat, token), Socket::isOpen)
          .close();
    }
  }

  private static Path issueHttpsCertificate() {
    return issue(CREDENTIALS.resolve("ca"), "strict-https", "a", "edge", "--host=127.0.0.1");
  }

  private Socket open(Name object, String token) {
    return Socket.open(
        credentials.http().newWebSocketBuilder().header("Authorization", "Bearer " + token),
        strict.client().socketUrl(object.path()));
  }

  private CompletableFuture<HttpResponse<String>> send(HttpClient http, Call call) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(edge.url() + call.path()))
            .timeout(Patience.LIMIT)
            .header("Authorization", credentials.authorizationFor(call.path()))
            .method(
                call.verb(),
                call.body().isEmpty()
                    ? BodyPublishers.noBody()
                    : BodyPublishers.ofString(call.body()));
    call.headers().forEach(request::setHeader);
    return http.sendAsync(request.build(), BodyHandlers.ofString());
  }

  private int port() {
    return strict.client().url().getPort();
  }

  private Certificate certificateShown() throws IOException {
    try (SSLSocket socket = connect("")) {
      // A session that is resumed would show the certificate of its first connection.
      socket.getSession().invalidate();
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private SSLSocket connect(String firstBytes) throws IOException {
    var socket = (SSLSocket) credentials.tls().getSocketFactory().createSocket("127.0.0.1", port());
    socket.setSoTimeout((int) Patience.LIMIT.toMillis());
    socket.startHandshake();
    socket.getOutputStream().write(firstBytes.getBytes(ISO_8859_1));
    return socket;
  }

  private SSLSocket upgraded(Name object) throws Exception {
    SSLSocket socket =
        connect(
            """
            GET %s HTTP/1.1\r
            Host: 127.0.0.1\r
            Authorization: Bearer %s\r
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """
                .formatted(object.path(), token("slow", "read:*/*")));
    assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 101");
    return socket;
  }

  private static boolean refusesAByte(SSLSocket socket) {
    return refuses(socket, new byte[] {'x'});
  }

  private static boolean refuses(SSLSocket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private static void awaitHangUp(java.net.Socket socket) throws IOException {
    socket.setSoTimeout((int) Patience.LIMIT.toMillis());
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketTimeoutException stillOpen) {
      throw stillOpen;
    } catch (IOException _) {
      // A reset is a hang-up too.
    }
  }
}
