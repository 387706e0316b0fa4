package io.tenure.system.apps;

import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.textArguments;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Presence;
import io.tenure.client.RefusedException;
import io.tenure.client.Subscriber;
import io.tenure.client.TenureClient;
import io.tenure.client.Viewer;
import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** What an object's code can know of its sockets, and do with them. The tests share a cluster. */
@Order(2)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PresenceTest {
  @AutoClose private final Cluster cluster;
  private final Client edge;

  PresenceTest() throws IOException {
    Path folder = Clusters.emptyFolder("presence");
    Path jar = TestJars.write(folder.resolve("lounge.jar"), Map.of(), Lounge.class, Salon.class);
    cluster = Clusters.startIn(folder, "--app=" + jar, "--node-option=--idle-release=2s");
    edge = cluster.edge("b");
  }

  @Test
  void socketDidNotAskForPresence_seesNoneOfItAndMaySendNone() {
    Name lounge = Name.fresh("lounge");
    try (Socket plain = edge.open(lounge);
        Socket viewer = edge.openWithPresence(lounge)) {
      assertHello(plain, 0);
      awaitView(viewer, 1, "{\"%s\": null}".formatted(idOf(viewer)));

      plain.send("{\"t\": \"presence\", \"data\": 1}");
      viewer.send("{\"t\": \"presence\", \"data\": \"%s\"}".formatted("x".repeat(1023)));
      say(lounge);

      assertJson(plain.nextAnswer().at("/error/code"), "\"bad_request\"");
      assertJson(viewer.nextAnswer().at("/error/code"), "\"too_large\"");
      assertEvent(plain, 1);
    }
  }

  @Test
  void objectRejectsWithACodeAndData_theyReachCallersAndRepeatsAndSockets() {
    Name lounge = Name.fresh("lounge");
    String expected = "{\"code\": \"taken\", \"data\": {\"free\": 8}}";
    for (int attempt = 0; attempt < 2; attempt++) {
      JsonNode problem = edge.insist(lounge.post("book", "{\"seat\": 7}").withKey("k")).json();
      assertJson(problem.path("code"), "\"rejected\"");
      assertJson(problem.path("detail"), "\"that seat is taken\"");
      assertJson(problem.path("rejection"), expected);
    }
    try (Socket socket = edge.open(lounge)) {
      socket.call(1, "book", "{\"seat\": 7}");
      assertJson(socket.nextAnswer().at("/error/rejection"), expected);
    }
  }

  @Test
  void objectRefusesASocket_itGetsTheReasonInsteadOfAHello() {
    try (Socket socket = edge.open(Name.fresh("salon"))) {
      assertJson(socket.nextInFeed().at("/error/rejection/code"), "\"no_name\"");
      assertThat(socket.awaitCloseCode()).isEqualTo(4409);
    }
    String hook = "onConnect(Connection)";
    assertThat(edge.send(Name.fresh("salon").post(hook, "")).status()).isEqualTo(404);
  }

  @Test
  void socketsOnTwoEdges_areToldApartAndSentToAndClosed() {
    Name salon = Name.fresh("salon");
    try (Socket ada = edge.openAt(salon.path() + "?name=ada&after=0");
        Socket bob = cluster.edge("c").openAt(salon.path() + "?name=bob")) {
      assertHello(ada, 0);
      assertHello(bob, 0);
      JsonNode welcome = ada.nextInFeed();
      assertJson(welcome.at("/data/given"), "{\"name\": \"ada\"}");
      JsonNode bobsId = bob.nextInFeed().at("/data/id");

      ada.call(1, "whisper", "{\"to\": %s}".formatted(bobsId));
      assertJson(
          bob.nextInFeed(), "{\"t\": \"message\", \"data\": %s}".formatted(welcome.at("/data/id")));
      bob.call(1, "kick", "{\"socket\": %s}".formatted(bobsId));

      assertJson(bob.nextAnswer().path("value"), "\"done\"");
      assertJson(bob.nextInFeed().at("/error/rejection/code"), "\"kicked\"");
      assertThat(bob.awaitCloseCode()).isEqualTo(4409);
      assertThat(ada.isOpen()).isTrue();
    }
  }

  @Test
  void javaClient_givesParametersAndHearsMessagesAndRefusals() {
    Name salon = Name.fresh("salon");
    var welcome = new CompletableFuture<Map<?, ?>>();
    try (var client = TenureClient.of(edge.url().toString())) {
      var object = client.object(salon.type(), salon.name());
      var subscription =
          object.subscribe(
              String.class,
              new Subscriber<String>() {
                @Override
                public void onEvent(String data, long seq) {}

                @Override
                public Map<String, String> parameters() {
                  return Map.of("name", "a&b");
                }

                @Override
                public void onMessage(io.tenure.api.Json data) {
                  welcome.complete(data.as(Map.class));
                }
              });
      Map<?, ?> told = welcome.orTimeout(90, SECONDS).join();
      assertThat(told.get("given")).isEqualTo(Map.of("name", "a&b"));

      edge.insist(
          salon.post("kick", "{\"socket\": \"%s\"}".formatted(told.get("id"))).withKey("k"));

      assertThat(subscription.closed())
          .failsWithin(Patience.LIMIT)
          .withThrowableThat()
          .withCauseInstanceOf(RefusedException.class)
          .withMessageContaining("goodbye");
    }
  }

  @Test
  void javaViewers_seeEachOtherComeAndChangeAndGo() {
    class Watcher implements Viewer<String> {
      volatile List<String> seen = List.of();

      @Override
      public void onEvent(String data, long seq) {}

      @Override
      public void onPresence(Presence presence) {
        seen = presence.peers().values().stream().map(String::valueOf).sorted().toList();
      }
    }
    Name lounge = Name.fresh("lounge");
    var ann = new Watcher();
    try (var client = TenureClient.of(edge.url().toString())) {
      var object = client.object(lounge.type(), lounge.name());
      object.subscribe(String.class, ann).setPresence(0);
      try (var bob = object.subscribe(String.class, new Watcher())) {
        Patience.await("both").until(() -> ann.seen, List.of("0", "null")::equals);
        IntStream.rangeClosed(1, 500).forEach(bob::setPresence);
        Patience.await("the last change").until(() -> ann.seen, List.of("0", "500")::equals);
      }
      Patience.await("only one").until(() -> ann.seen, List.of("0")::equals);
    }
  }

  @Test
  @Order(1)
  void roomIsQuiet_itsInstanceGoesButItsLeaseAndSocketsStay() {
    Name lounge = Name.fresh("lounge");
    assertJson(say(lounge).value(), "1");
    try (Socket socket = edge.open(lounge)) {
      assertHello(socket, 1);
      long epoch = cluster.admin().placementOf(lounge).epoch();
      Node owner = cluster.ownerOf(lounge);
      Patience.await("hibernation").until(() -> owner.metric("tenure_host_hibernations_total") > 0);

      Reply after = say(lounge);

      assertJson(after.value(), "1");
      assertThat(after.epoch()).isEqualTo(epoch);
      assertEvent(socket, 2);
      assertThat(edge.send(lounge.get("who")).value().size()).isOne();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void ownerIsKilled_viewersAndTheObjectLearnAgainWhoIsHere() {
    Name lounge = Name.fresh("lounge");
    try (Socket lost = cluster.edge("a").openWithPresence(lounge);
        Socket ann = edge.openWithPresence(lounge)) {
      String lostId = idOf(lost);
      String annId = idOf(ann);
      try (Socket bob = cluster.edge("c").openWithPresence(lounge)) {
        String bobId = idOf(bob);
        ann.send("{\"t\": \"presence\", \"data\": {\"x\": 1}}");
        awaitView(
            bob,
            3,
            "{\"%s\": null, \"%s\": {\"x\": 1}, \"%s\": null}".formatted(lostId, annId, bobId));
        awaitHere(lounge, lostId, annId, bobId);
        Node owner = cluster.ownerOf(lounge);
        assertThat(owner.region()).isEqualTo("a");

        owner.kill();
        bob.send("{\"t\": \"presence\", \"data\": \"hi\"}");

        awaitView(ann, 2, "{\"%s\": {\"x\": 1}, \"%s\": \"hi\"}".formatted(annId, bobId));
        awaitHere(lounge, annId, bobId);
      }
      awaitView(ann, 1, "{\"%s\": {\"x\": 1}}".formatted(annId));
      awaitHere(lounge, annId);
    }
  }

  private Reply say(Name lounge) {
    return edge.send(lounge.post("say", textArguments("hello")));
  }

  private static String idOf(Socket socket) {
    return socket.nextInFeed().required("id").stringValue();
  }

  private static void awaitView(Socket socket, int count, String peers) {
    JsonNode expected =
        Json.object().put("t", "presence").put("count", count).set("peers", Json.parse(peers));
    Patience.await("the view " + expected).until(() -> socket.nextInFeed().equals(expected));
  }

  private void awaitHere(Name lounge, String... ids) {
    Patience.await("the object's list")
        .until(
            () ->
                edge.insist(lounge.get("who"))
                    .value()
                    .valueStream()
                    .map(JsonNode::stringValue)
                    .collect(Collectors.toSet()),
            Set.of(ids)::equals);
  }
}
