package io.tenure.system.security;

import static io.tenure.system.Problems.assertRefused;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Newcomer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An operator reads an object's state, and ends its quarantine. Nobody else can do either. */
class StoredStateTest extends OnSecureCluster {
  private final Client edge = CLUSTER.edge("a");
  private final Name chat = Name.fresh("chat");
  private final Call state = Call.of("GET", chat.adminPath() + "/state");
  private final Call endQuarantine = Call.of("DELETE", chat.adminPath() + "/quarantine");

  @Test
  void stateIsReadInPages_everyEntryComesOnce() {
    assertThat(edge.insist(state).value().get("entries")).isEmpty();
    for (int i = 0; i < 5; i++) {
      edge.insist(chat.post("post", "{\"text\":\"line " + i + "\"}").withKey(Keys.timed())).value();
    }
    List<JsonNode> whole = edge.insist(state).value().get("entries").valueStream().toList();

    for (int limit = 1; limit <= 3; limit++) {
      List<JsonNode> paged = new ArrayList<>();
      for (String from = ""; from != null; ) {
        String query = "?limit=" + limit + "&from=" + from;
        JsonNode page = edge.insist(Call.of("GET", state.path() + query)).value();
        assertThat(page.get("entries")).hasSizeLessThanOrEqualTo(limit);
        page.get("entries").forEach(paged::add);
        from = page.get("next").stringValueOpt().orElse(null);
      }
      assertThat(paged).isEqualTo(whole);
    }
    assertThat(whole).hasSize(6);
    assertThat(whole.getLast().get("key").asString()).isEqualTo("4");
    assertThat(whole.getLast().get("value").asString()).contains("\"text\": \"line 4\"");
    assertRefused(edge.get(state.path() + "?from=zz"), 400, "bad_request");
  }

  @Test
  void clientsReadOnlyOperatorsAndForeignPages_areRefused() throws IOException {
    String clients = Credentials.at(edge.url()).orElseThrow().authorizationFor(chat.path());
    String monitor = UUID.randomUUID().toString();
    Files.writeString(CREDENTIALS.resolve("admin.token"), monitor + " read-only\n", APPEND);
    Call status = Call.of("GET", "/v1/admin/status");
    Patience.await("the new token").until(() -> edge.send(as("Bearer " + monitor, status)).isOk());

    for (Call call : List.of(state, endQuarantine)) {
      assertRefused(edge.send(as("", call)), 401, "unauthenticated");
      assertRefused(edge.send(as(clients, call)), 401, "unauthenticated");
      assertRefused(edge.send(as("Bearer " + monitor, call)), 403, "forbidden");
      assertRefused(edge.send(call.withHeader("Origin", "https://evil.example")), 403, "forbidden");
    }
    // That origin is one of the listed ones, which may call objects.
    String listed = CLUSTER.edge("b").url().toString();
    assertRefused(edge.send(endQuarantine.withHeader("Origin", listed)), 403, "forbidden");
    assertRefused(edge.send(chat.post("endQuarantine()", "")), 404, "unknown_method");
  }

  @Test
  void nodeIsOnlyAnEdge_saysToAskAHost() {
    try (Newcomer onlyEdge = newCertifiedEdge("only-an-edge");
        Program _ = onlyEdge.start()) {
      awaitReady(onlyEdge);

      assertRefused(onlyEdge.client().send(state), 403, "forbidden");
    }
  }

  private static Call as(String authorization, Call call) {
    return call.withHeader("Authorization", authorization);
  }
}
