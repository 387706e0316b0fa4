package io.tenure.system.security;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.security.Tokens.claims;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.file.Files;
import java.security.KeyPair;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Forged, expired and wrongly scoped tokens, over HTTP and on sockets. */
class TokensTest extends OnSecureCluster {
  private static final String EVERYTHING = "write:*/*";
  private static final long HOUR = 3600;

  private final Client edge = CLUSTER.edge("a");

  @Test
  void aTokenIsMissingForgedOrExpired_theCallIsRefusedAndNotApplied() throws Exception {
    Name counter = Name.fresh("counter");
    ObjectNode sound = claims("mallory", EVERYTHING, HOUR);
    String[] weak = token("mallory", "read:chat/x").split("\\.", -1);
    long inAnHour = Instant.now().getEpochSecond() + HOUR;
    List<String> tokens =
        List.of(
            "",
            "nonsense",
            Tokens.unsigned("{'alg':'none'}", sound) + ".",
            Tokens.unsigned("{'alg':'HS256'}", sound) + ".",
            Tokens.unsigned("{'alg':'HS256'}", sound) + "." + weak[2],
            Tokens.signed("another secret, just as long as the real one".getBytes(UTF_8), sound),
            signed(claims("mallory", EVERYTHING, -1)),
            signed(sound.deepCopy().put("nbf", inAnHour)),
            signed(sound.deepCopy().without("exp")),
            signed(sound.deepCopy().without("sub")),
            signed(sound.deepCopy().put("sub", "")),
            adminToken());

    for (String token : tokens) {
      assertRefused(edge.send(as(token, add(counter, 1))), 401, "unauthenticated");
      assertSocketRefused(counter, token, 401);
    }
    assertThat(edge.send(as(signed(sound), add(counter, 1))).value().asLong()).isEqualTo(1);
  }

  @Test
  void aTokenHasScopes_reachesOnlyThoseTypesAndNames() throws Exception {
    String token = token("ann", "openid write:counter/team-7-* write:counter/a%2Fb");

    for (String name : List.of("team-7-", "team-7-x", "a%2Fb")) {
      assertThat(
              edge.insist(as(token, Call.of("GET", "/v1/objects/counter/" + name + "/get"))).isOk())
          .isTrue();
    }
    for (String object :
        List.of(
            "counter/team-8-x",
            "counter/team-7",
            "counter/a%2Fbc",
            "register/team-7-x",
            "counter/..%2Fteam-7-x")) {
      assertRefused(
          edge.send(as(token, Call.of("GET", "/v1/objects/" + object + "/get"))), 403, "forbidden");
    }
    assertSocketRefused(Name.fresh("chat"), token, 403);
  }

  @Test
  void aTokenMayOnlyRead_readsEveryWayAndWritesNoWay() throws Exception {
    Name diary = Name.fresh("diary");
    String reader = token("ann", "read:diary/*");

    assertRefused(edge.send(as(reader, diary.post("sign", "{}"))), 403, "forbidden");
    assertThat(edge.send(as(reader, diary.post("whoAmI", "{}"))).value().asString())
        .isEqualTo("ann");
    try (Socket socket = openAsBrowser(diary, reader)) {
      socket.call(1, "sign", "{}");
      assertThat(socket.nextAnswer().at("/error/code").asString()).isEqualTo("forbidden");
      socket.call(2, "whoAmI", "{}");
      assertThat(socket.nextAnswer().get("value").asString()).isEqualTo("ann");
    }
    assertThat(edge.send(diary.post("sign", "{}")).value().asString()).isEqualTo("dev 1");
  }

  @Test
  void manyCallersReadAtOnce_eachIsSeenAsItselfWithItsClaims() throws Exception {
    Name diary = Name.fresh("diary");
    edge.send(diary.post("sign", "{}")).value();
    List<String> tokens =
        List.of(
            signed(claims("ann", EVERYTHING, HOUR).put("team", "red")), token("bob", EVERYTHING));

    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, 200)
            .mapToObj(i -> edge.sendAsync(as(tokens.get(i % 2), diary.get("team"))))
            .toList();

    for (int i = 0; i < replies.size(); i++) {
      Reply reply = replies.get(i).join();
      if (!reply.isRetryable()) {
        assertThat(reply.value().asString()).isEqualTo(i % 2 == 0 ? "red" : "none");
      }
    }
  }

  @Test
  void oneCallerUsesAnothersKey_getsItsOwnResultAndTheFirstKeepsItsOwn() throws Exception {
    for (String key : List.of(Keys.timed(), Keys.opaque())) {
      Name diary = Name.fresh("diary");
      Call sign = diary.post("sign", "{}").withKey(key);

      assertThat(edge.insist(as(token("ann", EVERYTHING), sign)).value().asString())
          .isEqualTo("ann 1");
      assertThat(edge.insist(as(token("bob", EVERYTHING), sign)).value().asString())
          .isEqualTo("bob 2");
      String annsNext = token("ann", "write:diary/*");
      assertThat(CLUSTER.edge("b").insist(as(annsNext, sign)).value().asString())
          .isEqualTo("ann 1");
      try (Socket socket = openAsBrowser(diary, token("bob", EVERYTHING))) {
        socket.call(1, "sign", "{}", key);
        assertThat(socket.nextAnswer().get("value").asString()).isEqualTo("bob 2");
      }
    }
  }

  @Test
  void aSocketsTokenExpires_itClosesUnlessTheSameCallerRefreshedIt() throws Exception {
    Name chat = Name.fresh("chat");
    edge.insist(chat.post("post", "{\"text\":\"first\"}").withKey(Keys.timed())).value();
    String lasting = token("ann", "write:chat/*");
    String brief = signed(claims("ann", "read:chat/*", 8));
    try (Socket refreshed = openAsBrowser(chat, brief);
        Socket neglected =
            Socket.open(
                anonymousSocket(), edge.socketUrl(chat.path() + "?access_token=" + brief))) {
      assertThat(refreshed.subprotocol()).isEqualTo("tenure");
      assertThat(refresh(refreshed, lasting).at("/value/expires").asLong()).isPositive();
      Map<String, String> unfit =
          Map.of(
              token("bob", EVERYTHING),
              "forbidden",
              token("ann", "write:board/*"),
              "forbidden",
              lasting + "x",
              "unauthenticated");
      unfit.forEach(
          (token, code) ->
              assertThat(refresh(neglected, token).at("/error/code").asString()).isEqualTo(code));

      assertThat(neglected.awaitCloseCode()).isEqualTo(4401);

      refreshed.call(2, "post", "{\"text\":\"second\"}");
      assertThat(refreshed.nextAnswer().at("/value/seq").asLong()).isEqualTo(2);
    }
    assertRefused(edge.send(as(brief, chat.get("history"))), 401, "unauthenticated");
  }

  @Test
  void adminPathsAndMetrics_takeOnlyAnAdminToken() throws Exception {
    String monitor = "a token that is good only for looking".replace(' ', '-');
    Files.writeString(CREDENTIALS.resolve("admin.token"), monitor + " read-only\n", APPEND);
    Call drain = Call.of("POST", "/v1/admin/nodes/a-node-1/drain");
    Call metrics = Call.of("GET", "/metrics");

    for (Call call :
        List.of(
            drain,
            metrics,
            Call.of("POST", "/v1/admin/vouch"),
            Call.of("GET", "/v1/admin/shards"))) {
      for (String token : List.of("", adminToken().substring(1), token("ann", EVERYTHING))) {
        assertRefused(edge.send(as(token, call)), 401, "unauthenticated");
      }
    }
    assertThat(edge.send(as("", Call.of("GET", "/readyz/edge"))).status()).isIn(200, 503);
    Patience.await("the new token taken up").until(() -> edge.send(as(monitor, metrics)).isOk());
    assertRefused(edge.send(as(monitor, drain)), 403, "forbidden");
  }

  @Test
  void theCommands_signATokenAndReachASecureNode() {
    String token =
        tenure(
                "token",
                "--secret-file=" + CREDENTIALS.resolve("jwt.secret"),
                "--subject=cron",
                "--scope=read:diary/*")
            .strip();
    String output =
        tenure(
            "vouch",
            "--url=" + edge.url(),
            "--ca=" + CREDENTIALS.resolve("ca/ca.crt"),
            "--admin-token-file=" + CREDENTIALS.resolve("admin.token"));

    assertThat(edge.insist(as(token, Name.fresh("diary").get("whoAmI"))).value().asString())
        .isEqualTo("cron");
    assertThat(output).contains("nothing has changed");
  }

  @Test
  void anEdgeUsesAProvidersKeys_followsTheirRotationAndChecksIssuerAndAudience() throws Exception {
    KeyPair first = Tokens.newKeys();
    KeyPair second = Tokens.newKeys();
    var published = new AtomicReference<>(Tokens.jwkOf(first, "1"));
    HttpServer provider = provider(published);
    Call read = Name.fresh("diary").get("whoAmI");
    ObjectNode claims = claims("ann", EVERYTHING, HOUR).put("iss", "idp").put("aud", "tenure");
    String old = Tokens.signed(first, "{'alg':'ES256','kid':'1'}", claims);
    String next = Tokens.signed(second, "{'alg':'ES256','kid':'2'}", claims);
    List<String> forged =
        List.of(
            Tokens.signed(first, "{'alg':'ES256'}", claims.deepCopy().put("aud", "other")),
            Tokens.signed(first, "{'alg':'ES256'}", claims.deepCopy().put("iss", "other")),
            Tokens.signed(second, "{'alg':'ES256','kid':'1'}", claims),
            Tokens.signed(
                second, "{'alg':'ES256','jwk':" + Tokens.jwkOf(second, "2") + "}", claims),
            Tokens.signed(first.getPublic().getEncoded(), claims));
    try (Newcomer node =
            newCertifiedEdge("with-provider")
                .without("--jwt-secret-file")
                .with("--jwt-keys", "http://127.0.0.1:" + provider.getAddress().getPort() + "/")
                .with("--jwt-issuer", "idp")
                .with("--jwt-audience", "tenure");
        Program _ = node.start()) {
      awaitReady(node);
      Client client = node.client();
      assertThat(client.insist(as(old, read)).value().asString()).isEqualTo("ann");
      forged.forEach(token -> assertRefused(client.send(as(token, read)), 401, "unauthenticated"));

      assertRefused(client.send(as(next, read)), 503, "unavailable");
      assertRefused(client.insist(as(next, read)), 401, "unauthenticated");

      published.set(Tokens.jwkOf(second, "2"));

      Patience.await("the new key fetched").until(() -> client.send(as(next, read)).isOk());
      assertRefused(client.send(as(old, read)), 401, "unauthenticated");
    } finally {
      provider.stop(0);
    }
  }

  private static HttpServer provider(AtomicReference<String> key) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body = ("{\"keys\":[" + key.get() + "]}").getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    return server;
  }

  private static JsonNode refresh(Socket socket, String token) {
    socket.send(Json.object().put("t", "auth").put("id", 1).put("token", token).toString());
    return socket.nextAnswer();
  }

  private Socket openAsBrowser(Name object, String token) {
    return Socket.open(
        anonymousSocket().subprotocols("tenure", "bearer." + token), edge.socketUrl(object.path()));
  }

  private WebSocket.Builder anonymousSocket() {
    return Credentials.at(edge.url()).orElseThrow().http().newWebSocketBuilder();
  }

  private void assertSocketRefused(Name object, String token, int status) {
    assertThatThrownBy(() -> openAsBrowser(object, token))
        .cause()
        .isInstanceOfSatisfying(
            WebSocketHandshakeException.class,
            refusal -> assertThat(refusal.getResponse().statusCode()).isEqualTo(status));
  }

  private static void assertRefused(Reply reply, int status, String code) {
    assertThat(reply.status()).as(reply.toString()).isEqualTo(status);
    assertThat(reply.json().get("code").asString()).isEqualTo(code);
    assertThat(reply.json().get("applied").asString()).isEqualTo("no");
    assertThat(reply.header("WWW-Authenticate").isPresent()).isEqualTo(status == 401);
  }

  static Call as(String token, Call call) {
    return call.withHeader("Authorization", token.isEmpty() ? "" : "Bearer " + token);
  }

  static String token(String subject, String scope) throws Exception {
    return signed(claims(subject, scope, HOUR));
  }

  static String signed(ObjectNode claims) throws Exception {
    return Tokens.signed(firstLine("jwt.secret").getBytes(UTF_8), claims);
  }

  private static String adminToken() throws Exception {
    return firstLine("admin.token");
  }

  private static String firstLine(String file) throws Exception {
    return Files.readAllLines(CREDENTIALS.resolve(file)).getFirst();
  }
}
