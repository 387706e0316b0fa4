package io.tenure.system.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Json;
import io.tenure.client.RefusedException;
import io.tenure.client.RemoteObject;
import io.tenure.client.Subscriber;
import io.tenure.client.TenureClient;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The clients, the commands and y-websocket, over TLS and with tokens. */
class SecureClientsTest extends OnSecureCluster {
  private final URI edge = CLUSTER.edge("a").url();
  private final JsonNode security;

  SecureClientsTest() throws IOException {
    String description = Files.readString(CLUSTER.folder().resolve("cluster.json"));
    security = io.tenure.testkit.Json.parse(description).get("security");
  }

  @Test
  void javaClientsTokensKeepExpiring_itsSubscriptionResumesAndMissesNothing() {
    var connections = new AtomicInteger();
    List<Long> heard = new CopyOnWriteArrayList<>();
    var subscriber =
        new Subscriber<Json>() {
          @Override
          public void onEvent(Json data, long seq) {
            heard.add(seq);
          }

          @Override
          public void onConnected(URI url, long seq) {
            connections.incrementAndGet();
          }
        };
    try (TenureClient client =
        TenureClient.builder(List.of(edge))
            .tls(Credentials.at(edge).orElseThrow().tls())
            .token(() -> briefToken("write:chat/*"))
            .build()) {
      RemoteObject chat = client.object("chat", Name.fresh("chat").name());
      chat.subscribeAfter(0, Json.class, subscriber);
      var posted = new ArrayList<Long>();
      Patience.await("a second connection")
          .until(
              () -> {
                chat.call("post", Map.of("text", "x"), Json.class);
                posted.add(posted.size() + 1L);
                return connections.get() >= 2;
              });

      Patience.await("every post").until(() -> heard.equals(posted));
      assertThatThrownBy(() -> client.object("counter", "x").read("get", Map.of(), long.class))
          .isInstanceOf(RefusedException.class)
          .hasMessageStartingWith("forbidden");
    }
  }

  @Test
  void commandHasATokenAndTheAuthority_itsCallSucceeds() {
    String output =
        tenure(
            "call",
            "counter/" + Name.fresh("counter").name(),
            "add",
            "by=41",
            "--edge=" + edge,
            "--ca=" + security.get("ca").stringValue(),
            "--token=" + security.get("token").stringValue());

    assertThat(output).isEqualToIgnoringWhitespace("41");
  }

  @Test
  void javaScriptClientsHaveTokensOrNone_eachMayDoWhatItsScopeAllows() {
    NodeJs.prepare("clients/typescript");
    Path script = NodeJs.prepare("testing/system-tests/javascript").resolve("secure.test.js");
    List<String> command =
        List.of(
            "env",
            "EDGE=" + edge,
            "NODE_EXTRA_CA_CERTS=" + security.get("ca").stringValue(),
            "SECRET_FILE=" + CREDENTIALS.resolve("jwt.secret"),
            "node",
            script.toString());

    try (Program node = Program.start(CLUSTER.folder().resolve("javascript.log"), command)) {
      assertThat(node.awaitExit()).as(node.output()).isZero();
      assertThat(node.output()).contains("pass 3");
    }
  }

  @Test
  void nameIsGenerated_onlyForAClientWithAValidToken() {
    var builder = TenureClient.builder(List.of(edge)).tls(Credentials.at(edge).orElseThrow().tls());
    try (TenureClient stranger = builder.token(() -> "forged").build();
        TenureClient reader = builder.token(() -> briefToken("read:chat/x")).build()) {
      assertThatThrownBy(stranger::newName).hasMessageContaining("unauthenticated");
      assertThat(reader.newName()).startsWith("~");
    }
  }

  private static String briefToken(String scope) {
    try {
      return TokensTest.signed(Tokens.claims("ada", scope, 4));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
