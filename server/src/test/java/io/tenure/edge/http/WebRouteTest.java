package io.tenure.edge.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.legacy.ProtoOperation;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Formats;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests to a {@link Depot}, on a node that asks for tokens. */
class WebRouteTest {
  private static final String DEPOT = "/v1/http/depot/x";

  private final OneNode node = new OneNode();
  private final List<Message> messages = new ArrayList<>();

  @TempDir Path folder;
  private TokenIssuer issuer;
  private String writer;

  @BeforeEach
  void askForTokens() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    SigningKeys keys = SigningKeys.inSecretFile(secret);
    var tokens = Optional.of(new TokenVerifier(() -> keys, null, null));
    var access = new AccessControl(tokens, Optional.empty(), ClientLimits.DEFAULTS);
    node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    node.layout = new Layout(node.layout.map().toBuilder().setFormat(Formats.NEWEST).build());
    node.network =
        (message, delivery) -> {
          messages.add(message);
          node.loop.execute(delivery);
        };
    issuer = new TokenIssuer(secret, null, null);
    writer = bearer("write:depot/*");
    node.loop.runFor(1100);
  }

  @Test
  void requestHasAnyMethodAndBytes_theHandlerSeesThem_andChoosesItsResponse() {
    String body = RawClient.bytes(IntStream.range(0, 300_000).toArray());

    String response =
        send("PUT", DEPOT + "/a%2Fb/c+d?file=x", body, writer, "Content-Encoding: gzip");

    assertThat(response.endsWith("\r\n\r\n" + body)).isTrue();
    assertThat(response.substring(0, response.indexOf("\r\n\r\n")))
        .startsWith("HTTP/1.1 201 Created\r\n")
        .contains("x-seen: PUT /a%2Fb/c+d [a/b, c+d]", "x-caller: ada", "content-encoding=gzip")
        .contains("content-type: image/png", "Tenure-Owner: a-1", "cache-control: no-store")
        .contains("content-security-policy: sandbox ", "x-content-type-options: nosniff")
        .doesNotContain("allow-same-origin");
  }

  @Test
  void pathIsNotPublic_itNeedsAScope_andAStrangerLearnsNothing() throws Exception {
    create();
    messages.clear();
    String refusal = send("POST", DEPOT + "/private", "", "Idempotency-Key: k");

    assertThat(refusal).startsWith("HTTP/1.1 401");
    for (String path :
        List.of(
            "/depot/x/hook/",
            "/depot/x/%68ook",
            "/depot/x/opens",
            "/depot/y/a",
            "/counter/x/a",
            "/none/x")) {
      assertThat(send("POST", "/v1/http" + path, "")).isEqualTo(refusal);
    }
    assertThat(send("GET", DEPOT + "/open/%2e%2e/private", "")).startsWith("HTTP/1.1 400");
    assertThat(send("GET", DEPOT, "", bearer("write:depot/y"))).startsWith("HTTP/1.1 403");
    assertThat(send("POST", DEPOT, "", bearer("read:depot/x"))).startsWith("HTTP/1.1 403");
    assertThat(send("GET", DEPOT, "", bearer("read:depot/x"))).contains("x-count: 1");
    assertThat(operations()).isEmpty();
  }

  @Test
  void pathIsPublic_anybodyMayUseIt_butOnlyOnAnObjectThatExists() {
    assertThat(send("POST", DEPOT + "/hook", "")).startsWith("HTTP/1.1 404").contains("not_found");
    assertThat(send("GET", DEPOT + "/open/a", "", writer)).startsWith("HTTP/1.1 404");
    assertThat(operations()).isEmpty();
    assertThat(messages).noneMatch(ClaimAhead.class::isInstance);

    // A refused call gives the name a home, but no state.
    assertThat(send("POST", DEPOT + "?reject", "", writer)).startsWith("HTTP/1.1 409");
    assertThat(send("POST", DEPOT + "/hook", "")).startsWith("HTTP/1.1 404");

    create();
    assertThat(send("POST", DEPOT + "/hook", "")).contains("x-count: 2", "x-caller: nobody");
    assertThat(send("POST", "/v1/http/letterbox/new/any", "")).endsWith("\r\n\r\n1");
  }

  @Test
  void requestHasCredentials_theHandlerSeesOnlyThoseThatAreNotTheClusters() throws Exception {
    create();

    assertThat(
            send("POST", DEPOT + "/hook", "", "Authorization: Bearer senders-own", "Cookie: a=b"))
        .contains("authorization=Bearer senders-own")
        .doesNotContain("cookie");
    for (String token : List.of(writer, bearer("write:counter/*"))) {
      assertThat(send("POST", DEPOT + "/hook", "", token)).contains("201").doesNotContain("Bearer");
    }
  }

  @Test
  void requestComesFromAForeignPage_itReachesOnlyPublicPaths() {
    node.security = HttpSecurity.OPEN;
    create();

    assertThat(send("POST", DEPOT + "/private", "", "Origin: null")).startsWith("HTTP/1.1 403");
    assertThat(send("POST", DEPOT + "/hook", "", "Origin: null")).contains("x-count: 2");
  }

  @Test
  void keyIsRepeated_theFirstResponseComesAgain_toAStrangerOnlyWithTheSameHeaders() {
    create();
    String first = send("POST", DEPOT + "/hook", "a", "Idempotency-Key: k", "Signed-At: 1");

    assertThat(send("POST", DEPOT + "/hook", "a", "Idempotency-Key: k", "Signed-At: 1"))
        .isEqualTo(first);
    assertThat(send("POST", DEPOT + "/hook", "a", "Idempotency-Key: k", "Signed-At: 2"))
        .startsWith(first.substring(0, first.indexOf("\r\n")))
        .doesNotContain(
            "x-count", "x-seen", "x-caller", "x-headers", "content-disposition", "image/png")
        .endsWith("\r\n\r\n");
    assertThat(send("POST", DEPOT + "/hook", "b", "Idempotency-Key: k")).contains("key_reused");
    assertThat(send("PUT", DEPOT + "/hook", "a", "Idempotency-Key: k")).contains("key_reused");
    assertThat(send("POST", DEPOT + "/hook", "a", "Idempotency-Key: k", writer))
        .as("a stranger has not spoilt the caller's key")
        .contains("x-count: 3")
        .isEqualTo(send("POST", DEPOT + "/hook", "a", "Idempotency-Key: k", writer, "Later: 1"));
  }

  @Test
  void getWritesOrTheHandlerThrows_nothingIsSaved() {
    create();

    assertThat(send("GET", DEPOT + "?write", "", writer))
        .contains("object_failed", "may not write");
    assertThat(send("POST", DEPOT + "?reject", "", writer)).contains("not today");
    assertThat(send("HEAD", DEPOT, "", writer)).contains("x-seen: GET", "x-count: 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status=101",
        "status=600",
        "status=200&value=a%0D%0AInjected:%20b",
        "status=200&value=%00",
        "status=200&name=a:%20b%0D%0AInjected",
        "status=200&name=Content-Length&value=0",
        "status=200&name=Set-Cookie",
        "status=200&name=Service-Worker-Allowed&value=/",
        "status=200&name=X-Accel-Redirect&value=/console",
        "status=200&name=Tenure-Owner"
      })
  void responseMayNotBeSent_itsTurnFails(String query) {
    assertThat(send("POST", DEPOT + "?" + query, "", writer))
        .contains("object_failed")
        .doesNotContainIgnoringCase("injected");
    assertThat(send("GET", DEPOT, "", writer)).contains("x-count: 0");
  }

  @Test
  void headerHasAUsersText_itStaysText() {
    // The low bytes of these two letters are those of a line break.
    assertThat(send("GET", DEPOT + "?status=204&value=%C4%8D%C4%8A", "", writer))
        .contains("x-own: " + RawClient.bytes(0xc4, 0x8d, 0xc4, 0x8a) + "\r\n")
        .doesNotContain("content-length");
    assertThat(send("GET", DEPOT + "?file=a%22%0D%0A%C3%A9.txt", "", writer))
        .contains("attachment; filename=\"a____.txt\"; filename*=UTF-8''a%22%0D%0A%C3%A9.txt\r\n");
  }

  @Test
  void clientNamesAnInternalMethodOrTheHandler_itIsUnknown() {
    create();

    for (String method : List.of("clear", "peek", "onRequest", "nothing")) {
      for (String verb : List.of("GET", "POST")) {
        assertThat(send(verb, "/v1/objects/depot/x/" + method, "", writer, "Idempotency-Key: k"))
            .startsWith("HTTP/1.1 404")
            .contains("unknown_method", "it has [add, get, say, skip]");
      }
    }
    assertThat(send("POST", "/v1/objects/depot/x/onRequest(WebRequest)", "", writer))
        .contains("unknown_method");
    var client = new RawClient(node, 1 << 20);
    client.openSocket("/v1/objects/depot/x", writer + "\r\n");
    assertThat(client.send(RawClient.frame(0x81, "{\"t\":\"call\",\"id\":1,\"method\":\"clear\"}")))
        .contains("unknown_method");
    client.wire.hangUp();
    assertThat(send("GET", DEPOT, "", writer)).contains("x-count: 1");
  }

  @Test
  void bodyIsOneArgument_andTheResultIsBytesIfTheClientTakesThem() {
    String target = "/v1/objects/depot/x/skip?first=1";
    String raw = "Accept: application/json, application/octet-stream";
    String largest = RawClient.bytes(IntStream.range(0, 1 << 20).toArray());

    assertThat(send("POST", target, "\0\1\2\3", writer, "Tenure-Body: data"))
        .endsWith("\r\n\r\n\"AQID\"");
    assertThat(send("POST", target, "\0\1\2\3", writer, "Tenure-Body: data", raw))
        .contains("content-type: application/octet-stream")
        .endsWith("\r\n\r\n\1\2\3");
    assertThat(
            send("POST", target, largest, writer, "Tenure-Body: data", raw)
                .endsWith("\r\n\r\n" + largest.substring(1)))
        .isTrue();
    assertThat(send("POST", "/v1/objects/depot/x/say", "{\"text\":\"AQID\"}", writer, raw))
        .endsWith("\"AQID\"");
    assertThat(send("POST", target, "", writer, "Tenure-Body: first")).contains("given twice");
    assertThat(send("POST", "/v1/objects/depot/x/skip", "{\"first\":0,\"data\":{}}", writer))
        .contains("in base64");
  }

  private void create() {
    assertThat(send("POST", "/v1/objects/depot/x/add", "", writer)).endsWith("1");
  }

  private List<ProtoOperation> operations() {
    return messages.stream()
        .flatMap(
            it -> it instanceof Batch batch ? Batches.operationsOf(batch).stream() : Stream.empty())
        .filter(it -> it.hasClaim() || it.hasCommit())
        .toList();
  }

  private String bearer(String scope) throws Exception {
    return "Authorization: Bearer " + issuer.issue("ada", List.of(scope), Duration.ofHours(1));
  }

  private String send(String method, String target, String body, String... headers) {
    var client = new RawClient(node, 64 << 20);
    String lines = Stream.of(headers).map(it -> it + "\r\n").collect(joining());
    String response =
        client.send(
            "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s"
                .formatted(method, target, body.length(), lines, body));
    client.wire.hangUp();
    return response;
  }
}
