package io.tenure.system.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.WebRequest;
import io.tenure.client.RemoteObject;
import io.tenure.client.TenureClient;
import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Json;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** A {@link Kiosk} on a cluster with TLS and tokens, whose regions are 80 ms apart. */
@Execution(ExecutionMode.SAME_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NoSecondServiceTest {
  private static Cluster cluster;
  private static JsonNode security;

  @BeforeAll
  static void start() throws IOException {
    Path folder = Clusters.emptyFolder("no-second-service");
    Path app = TestJars.write(folder.resolve("kiosk.jar"), Map.of(), Kiosk.class);
    cluster = Clusters.startIn(folder, "--secure", "--rtt=80,80,80", "--app=" + app);
    security =
        Json.parse(Files.readString(cluster.folder().resolve("cluster.json"))).get("security");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void javaClientsHaveATokenOrNone_eachGetsWhatTheHandlerOpensToIt() {
    try (TenureClient owner = client(security.get("token").stringValue());
        TenureClient stranger = client(null)) {
      RemoteObject own = owner.object("kiosk", "a/../é");
      RemoteObject strangers = stranger.object("kiosk", "a/../é");
      WebRequest webhook =
          WebRequest.of("POST", "/webhook")
              .withHeader("Signature", "!")
              .withBody(new byte[] {-1, 0, ' '});
      byte[] file = new byte[1 << 20];
      new Random(1).nextBytes(file);
      assertThatThrownBy(() -> strangers.request(webhook)).hasMessageContaining("not_found");

      assertThat(own.call("put", Map.of("name", "1", "data", file), byte[].class)).isEqualTo(file);
      for (int i = 0; i < 2; i++) {
        assertThat(strangers.withKey("delivery-1").request(webhook).status()).isEqualTo(204);
      }

      assertThat(own.read("notes", Map.of(), String.class)).isEqualTo("ff0020!");
      assertThat(own.request(WebRequest.of("GET", "/private/1")).body()).isEqualTo(file);
      assertThat(own.request(WebRequest.of("GET", "/private/2")).status()).isEqualTo(503);
      assertThatThrownBy(() -> strangers.request(WebRequest.of("GET", "/private/1")))
          .hasMessageContaining("unauthenticated");
      assertThatThrownBy(() -> own.call("note", Map.of("text", "x"), void.class))
          .hasMessageContaining("unknown_method");
    }
  }

  @Test
  void javaScriptClientAndABrowser_getBytesAndCompression_andAServedPageIsSandboxed() {
    NodeJs.requireTool("Chromium", "command -v chromium || command -v chromium-browser");
    NodeJs.prepare("clients/typescript");
    Path script = NodeJs.prepare("examples/quillroom/web-tests").resolve("handler.test.js");
    List<String> command =
        List.of(
            "env",
            "EDGE=" + cluster.edge("a").url(),
            "NODE_EXTRA_CA_CERTS=" + security.get("ca").stringValue(),
            "TOKEN=" + security.get("token").stringValue(),
            "ADMIN_TOKEN=" + security.get("adminToken").stringValue(),
            "node",
            script.toString());

    try (Program node = Program.start(cluster.folder().resolve("handler.log"), command)) {
      assertThat(node.awaitExit()).as(node.output()).isZero();
      assertThat(node.output()).contains("pass 3");
    }
  }

  @Test
  void typeIsDescribed_withItsHandler_andWithoutItsInternalMethod() {
    JsonNode paths =
        cluster.edge("a").insist(Call.of("GET", "/v1/openapi.json")).json().get("paths");

    assertThat(paths.propertyNames())
        .contains("/v1/http/kiosk/{object}/{path}", "/v1/objects/kiosk/{object}/notes")
        .doesNotContain("/v1/objects/kiosk/{object}/note");
  }

  @Test
  void alarmIsSetTwentyTimesASecond_itKeepsUp() {
    Name game = Name.fresh("kiosk");
    try (Socket player = cluster.edge("a").open(game)) {
      player.nextInFeed();
      player.call(1, "tick", "{\"count\":100}");

      long[] lateMillis =
          LongStream.range(0, 100).map(_ -> player.nextInFeed().get("data").asLong()).toArray();

      // A tick that waited for the commit before it would fall 30 ms further behind each time.
      assertThat(LongStream.of(lateMillis).skip(20).min().orElseThrow()).isLessThan(50);
      assertThat(LongStream.of(lateMillis).min().orElseThrow()).isNotNegative();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void ownerIsKilled_aTurnKeepsItsId_andTheStreamThatBeganAgainCanBeCancelled() throws Exception {
    Client edge = cluster.edge("b");
    Name agent = Name.fresh("kiosk");
    Name buyer = Name.fresh("kiosk");
    Name keeper = Name.fresh("kiosk");
    Name gate = Name.fresh("kiosk");
    edge.insist(gate.post("say", "{\"text\":\"far from a\"}").withKey("home"));
    try (var model = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      model.setSoTimeout((int) Patience.LIMIT.toMillis());
      String url = "{\"url\":\"http://127.0.0.1:%d\"}".formatted(model.getLocalPort());
      String key = edge.insist(agent.post("relay", url).withHome("a").withKey("relay")).body();
      Call reserve =
          buyer
              .post(
                  "reserve",
                  "{\"keeper\":\"%s\",\"gate\":\"%s\"}".formatted(keeper.name(), gate.name()))
              .withHome("a")
              .withKey("reserve");
      try (var _ = model.accept()) {
        var _ = edge.sendAsync(reserve);
        Patience.await("the id kept").until(() -> !notesOf(keeper).isEmpty());
        cluster.kill(cluster.region("a"));
      }
      edge.insist(gate.post("open", "").withKey("open"));

      Reply reserved = edge.insist(reserve);
      assertThat(reserved.value().stringValue()).isEqualTo(notesOf(keeper));

      try (var stream = model.accept();
          Socket listener = edge.openAfter(agent, 0)) {
        stream.setSoTimeout((int) Patience.LIMIT.toMillis());
        stream.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\nword\n".getBytes(UTF_8));
        listener.nextInFeed();
        assertThat(listener.nextInFeed().get("data").stringValue()).isEqualTo("word");

        edge.insist(agent.post("cancel", "{\"key\":%s}".formatted(key)).withKey("cancel"));

        assertThat(stream.getInputStream().readAllBytes())
            .as("the effect has hung up")
            .isNotEmpty();
        Patience.await("the hook").until(() -> notesOf(agent).equals("cancelled after 1"));
      }
    }
  }

  private static String notesOf(Name kiosk) {
    return cluster.edge("b").insist(kiosk.get("notes")).value().stringValue();
  }

  private static TenureClient client(String token) {
    URI edge = cluster.edge("a").url();
    return TenureClient.builder(List.of(edge))
        .tls(Credentials.at(edge).orElseThrow().tls())
        .token(() -> token)
        .build();
  }
}
