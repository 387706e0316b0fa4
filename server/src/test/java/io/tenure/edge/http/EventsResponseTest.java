package io.tenure.edge.http;

import static io.tenure.edge.http.RawClient.bytes;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.api.Public;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import io.tenure.cluster.Layout;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The edge's side of a streamed response, on a node that asks for tokens. */
class EventsResponseTest {
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";

  public static final class Ticker extends DurableObject {
    public void post(int letters, int times) {
      for (int i = 0; i < times; i++) {
        emit("x".repeat(letters));
      }
    }

    @Override
    @Public(paths = "/open")
    protected WebResponse onRequest(WebRequest request) {
      return WebResponse.events(lastEvent());
    }

    @Override
    protected void onConnect(Connection connection) {
      throw new Rejected("no socket is admitted");
    }

    @Override
    protected void onPresence(Presence change) {
      change.joined().forEach(_ -> emit("a socket has come"));
    }
  }

  private final OneNode node = new OneNode();

  @TempDir Path folder;
  private String token;
  private RawClient client;

  @BeforeEach
  void createTheObject() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    SigningKeys keys = SigningKeys.inSecretFile(secret);
    var tokens = Optional.of(new TokenVerifier(() -> keys, null, null));
    var access = new AccessControl(tokens, Optional.empty(), ClientLimits.DEFAULTS);
    node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    var issuer = new TokenIssuer(secret, null, null);
    token =
        "Authorization: Bearer "
            + issuer.issue("ada", List.of("write:ticker/*"), Duration.ofHours(1));
    node.loop.runFor(1100);
    post(1, 1);
    client = new RawClient(node, 64 << 20);
  }

  @Test
  void aStrangerListensOnAPublicPath_itGetsLaterEventsAndKeepAlives_andNoHookHearsOfIt() {
    assertThat(listen("/open"))
        .startsWith("HTTP/1.1 200")
        .contains("transfer-encoding: chunked", "x-accel-buffering: no", "id: 1\n\n")
        .doesNotContain("content-length");
    post(2, 1);
    pass(11);

    assertThat(client.hear())
        .contains("id: 2\ndata: \"xx\"\n\n", ":\n\n")
        .doesNotContain("a socket has come");
  }

  @Test
  void itsTokenExpires_theStreamEnds_andTheConnectionServesTheNextRequest() {
    listen("/private", token);

    pass(3601);

    assertThat(client.hear()).endsWith(LAST_CHUNK);
    assertThat(client.send(TillNode.request("GET", "/healthz", "")))
        .contains(LAST_CHUNK + "HTTP/1.1 200");
  }

  @Test
  void itResumesBeyondTheLastEvent_itIsToldToReload() {
    assertThat(listen("/open", "Last-Event-ID: 99")).contains("id: 1\nevent: reset\ndata: 1\n\n");
  }

  @Test
  void itHasMuchToCatchUpWith_thatIsFetchedOnlyAsItReads() {
    post(100_000, 60);
    client.stopReading();
    listen("/open", "Last-Event-ID: 0");

    assertThat(client.countedBytes()).isLessThan(2 << 20);
    client.resumeReading();
    assertThat(client.hear()).contains("id: 61\ndata").doesNotContain("reset");
  }

  @Test
  void itReadsNothingWhileEventsKeepComing_itIsCutOff_andNothingStaysCounted() {
    listen("/open");
    long idleBytes = client.countedBytes();
    client.stopReading();

    post(100_000, 60);
    client.hear();

    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.countedBytes()).isLessThanOrEqualTo(idleBytes);
  }

  @Test
  void itReadsNothingForAMinute_itIsCutOff() {
    listen("/open");
    client.stopReading();
    post(1, 1);

    for (int i = 0; i < 8; i++) {
      pass(10);
    }

    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void theEdgeStops_theStreamEndsProperly() {
    listen("/open");

    client.channel.pipeline().fireUserEventTriggered(new ConnectionDrainer.Bell());

    assertThat(client.hear()).endsWith(LAST_CHUNK);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void itSpeaksHttp2_itsEventsAreDataFrames_andTheLastEndsItsStream() {
    String path = "/v1/http/ticker/x/open";
    String head = bytes(0x82, 0x86, 4, path.length()) + path + bytes(1, 9) + "localhost";
    client.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes(0, 0, 0, 4, 0, 0, 0, 0, 0));
    client.send(bytes(0, 0, head.length(), 1, 5, 0, 0, 0, 1) + head);
    post(2, 1);
    String event = "id: 2\ndata: \"xx\"\n\n";
    assertThat(client.hear()).endsWith(bytes(0, 0, event.length(), 0, 0, 0, 0, 0, 1) + event);

    client.channel.pipeline().fireUserEventTriggered(new ConnectionDrainer.Bell());

    assertThat(client.hear()).contains(bytes(0, 0, 0, 0, 1, 0, 0, 0, 1));
  }

  @Test
  void theClusterCannotBeReached_anEventSourceThatResumesGetsAnEmptyStreamAndOthersARefusal() {
    String accept = "Accept: text/event-stream";
    node.layout = Layout.NONE;

    assertThat(listen("/open", accept, "Last-Event-ID: 1"))
        .startsWith("HTTP/1.1 200")
        .contains("text/event-stream")
        .endsWith("\r\n\r\n:\n\n");
    for (String half : List.of(accept, "Last-Event-ID: 1")) {
      client = new RawClient(node, 1 << 20);
      assertThat(listen("/open", half)).startsWith("HTTP/1.1 503");
    }
  }

  private String listen(String path, String... headers) {
    return client.send(TillNode.request("GET", "/v1/http/ticker/x" + path, "", headers));
  }

  private void pass(int seconds) {
    client.hear();
    client.channel.advanceTimeBy(seconds, SECONDS);
    client.hear();
  }

  private void post(int letters, int times) {
    String body = "{\"letters\": %d, \"times\": %d}".formatted(letters, times);
    var writer = new RawClient(node, 64 << 20);
    assertThat(writer.send(TillNode.request("POST", "/v1/objects/ticker/x/post", body, token)))
        .startsWith("HTTP/1.1 200");
    writer.wire.hangUp();
  }
}
