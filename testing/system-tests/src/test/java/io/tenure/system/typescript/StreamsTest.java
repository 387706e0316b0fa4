package io.tenure.system.typescript;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Call;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Streamed responses reach a client at edge b, from the Feed of typescript/test/zoo. */
@Timeout(300)
class StreamsTest {
  private static final String ENDLESS = "/print?lines=1000000&width=10&pause=20";

  private final String zoo = TypeScriptProjects.build(TypeScriptProjects.ZOO, "streams-build");
  @AutoClose private final Cluster cluster = Clusters.start("streams", "--app=" + zoo);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private Name feed;

  @AfterAll
  void closeOpenStreams() {
    http.shutdownNow();
  }

  @BeforeEach
  void createFeedInRegionA() {
    cluster.restartTheDead();
    feed = Name.fresh("feed");
    post("first");
  }

  @Test
  void theClientStopsReading_theEffectWaits_andTheBodyIsWholeAndEndsAfterTheHook()
      throws Exception {
    BufferedReader body = linesOf(send("POST", "/print?lines=10000&width=10000"));
    Thread.sleep(1500);
    assertThat(read("events").asInt()).as("tens of MB that were written").isLessThanOrEqualTo(3);

    for (int line = 0; line < 10_000; line++) {
      assertThat(body.readLine().startsWith(line + ".")).isTrue();
    }
    assertThat(body.readLine()).isNull();
    assertThat(read("outcome").asString()).isEqualTo("printed");
  }

  @Test
  void theClientHangsUp_theEffectIsTold() throws Exception {
    try (BufferedReader body = linesOf(send("POST", ENDLESS))) {
      assertThat(body.readLine()).startsWith("0.");
    }

    Patience.await("the effect's end").until(() -> read("outcome").asString().equals("unread"));
  }

  @Test
  void theEffectFails_theResponseIsBrokenOff() throws Exception {
    InputStream body = send("POST", "/print?lines=3&width=10&fails=1").body();

    assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
  }

  @Test
  void aRequestIsRepeatedUnderItsKey_itIsToldThatTheFirstWasApplied() {
    Call print = Call.of("POST", pathOf("/print?lines=1&width=3")).withKey(Keys.timed());

    assertThat(cluster.edge("b").send(print).body()).isEqualTo("0.\n");
    assertThat(cluster.edge("b").send(print).body()).contains("key_expired", "was applied");
  }

  @Test
  void theClientSpeaksHttp10_itGetsTheBodyWithoutChunks() throws IOException {
    URI edge = cluster.edge("b").url();
    try (var socket = new Socket(edge.getHost(), edge.getPort())) {
      String request =
          "POST %s HTTP/1.0\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
              .formatted(pathOf("/print?lines=2&width=3"));
      socket.getOutputStream().write(request.getBytes(US_ASCII));

      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .endsWith("\r\n\r\n0.\n1.\n");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEdgeStopsOrIsKilled_aClientOfHttp10OrNodesHttp2GetsAnError(boolean isKilled) {
    Path script = NodeJs.prepare("testing/system-tests/javascript").resolve("lost-edge.js");
    String url = cluster.edge("b").url().resolve(pathOf(ENDLESS)).toString();
    Path log = cluster.folder().resolve("lost-edge-" + isKilled + ".log");
    try (Program client = Program.start(log, List.of("node", script.toString(), url))) {
      Patience.await("both bodies").until(() -> client.output().contains("reading"));
      Node edge = cluster.node("b-node-1");

      if (isKilled) {
        edge.kill();
      } else {
        edge.terminate();
      }

      assertThat(client.awaitExit()).as(client::output).isZero();
      edge.awaitEnd();
    }
  }

  @Test
  void aDeployAMoveAndAFailover_breakAnEffectsResponseOff_butEventsGoOnWithoutAGap()
      throws Exception {
    BufferedReader events = linesOf(send("GET", "/events?after=0"));
    assertThat(nextData(events)).isEqualTo("data: \"first\"");
    List<Runnable> faults =
        List.of(
            () -> TypeScriptProjects.deployChanged(cluster, zoo),
            () -> TypeScriptProjects.move(cluster, feed, "c"),
            () -> cluster.node("c-node-1").kill());
    for (int round = 0; round < faults.size(); round++) {
      BufferedReader body = linesOf(send("POST", ENDLESS));
      assertThat(body.readLine()).startsWith("0.");

      faults.get(round).run();
      post("round " + round);

      assertThat(nextData(events)).isEqualTo("data: \"round " + round + "\"");
      assertThatThrownBy(
              () -> {
                String text;
                for (int line = 1; (text = body.readLine()) != null; line++) {
                  assertThat(text).startsWith(line + ".");
                }
              })
          .isInstanceOf(IOException.class);
    }
    BufferedReader resumed = linesOf(send("GET", "/events?after=4", "Last-Event-ID", "3"));
    assertThat(nextData(resumed)).isEqualTo("data: \"round 2\"");
  }

  private static String nextData(BufferedReader events) {
    return events.lines().filter(line -> line.startsWith("data:")).findFirst().orElseThrow();
  }

  private void post(String text) {
    Call call = feed.post("post", "{\"text\": \"" + text + "\"}").withKey(Keys.timed());
    cluster.edge("a").insist(call).value();
  }

  private JsonNode read(String method) {
    return cluster.edge("a").insist(feed.get(method)).value();
  }

  private String pathOf(String target) {
    return "/v1/http/feed/" + feed.name() + target;
  }

  private HttpResponse<InputStream> send(String method, String target, String... header)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.edge("b").url().resolve(pathOf(target)))
            .method(method, HttpRequest.BodyPublishers.noBody());
    HttpResponse<InputStream> response =
        http.send(
            (header.length > 0 ? request.headers(header) : request).build(),
            HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);
    return response;
  }

  private static BufferedReader linesOf(HttpResponse<InputStream> response) {
    return new BufferedReader(new InputStreamReader(response.body(), US_ASCII));
  }
}
