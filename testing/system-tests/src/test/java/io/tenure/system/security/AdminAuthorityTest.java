package io.tenure.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Newcomer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What a site's edge can do for an operator, with each kind of admin token in its own file. */
class AdminAuthorityTest extends OnSecureCluster {
  private static final String OWN_TOKEN = "o".repeat(40);
  private static final String COUNTER = "/objects/counter/guarded";
  private static final Pattern PATH = Pattern.compile(" {2}(/\\S+):");
  private static final Pattern VERB = Pattern.compile(" {4}(get|post|put|delete):");

  /** These concern only the node itself, and every other admin path needs the other nodes. */
  private static final List<String> LOCAL = List.of("/v1/admin/init", "/v1/admin/cluster");

  @Test
  void aSiteHasATokenOfItsOwn_noAdminPathWorksUntilItHasTheClusters() throws IOException {
    Path tokens = Files.writeString(CREDENTIALS.resolve("site.token"), OWN_TOKEN);
    Path certificate = issue(authority, "site", "lisbon", "edge");
    MODEL.client().insist(add().withKey("first"));

    try (Newcomer site =
            newEdge("site")
                .with("--region", "lisbon")
                .with("--tls-dir", certificate.toString())
                .with("--admin-token-file", tokens.toString());
        Program _ = site.start()) {
      awaitReady(site);
      Client client = site.client();
      assertThat(client.insist(add().withKey("second")).body()).isEqualTo("2");

      assertThat(adminCalls())
          .hasSizeGreaterThan(20)
          .allSatisfy(
              call -> {
                Reply reply = client.send(byOwnToken(call));
                assertThat(reply.status()).as("%s: %s", call, reply).isEqualTo(403);
                assertThat(reply.body()).contains("the coordinators' --admin-token-file");
              });
      assertThat(client.send(byOwnToken(Call.of("GET", "/metrics"))).status()).isEqualTo(200);

      Files.writeString(tokens, Files.readString(CREDENTIALS.resolve("admin.token")));
      Patience.await("the cluster's token").until(() -> client.get("/v1/admin/status").isOk());
      client.insist(Call.of("DELETE", "/v1/admin" + COUNTER).withKey("deletion"));

      assertThat(client.insist(add().withKey("third")).body()).isEqualTo("1");
      assertThat(client.get("/v1/admin/objects/counter").body()).contains("guarded");
    }
  }

  private static Call add() {
    return Call.of("POST", "/v1" + COUNTER + "/add").withBody("{\"by\":1}");
  }

  private static Call byOwnToken(Call call) {
    return call.withHeader("Authorization", "Bearer " + OWN_TOKEN);
  }

  /** All that the manual lists, and those that only commands use. */
  private static List<Call> adminCalls() throws IOException {
    List<Call> calls = new ArrayList<>();
    String path = "";
    for (String line : Files.readAllLines(Program.repository().resolve("docs/openapi.yaml"))) {
      Matcher named = PATH.matcher(line);
      Matcher verb = VERB.matcher(line);
      if (named.matches()) {
        path = named.group(1).replaceAll("\\{\\w+}", "1");
      } else if (verb.matches() && path.startsWith("/v1/admin/") && !LOCAL.contains(path)) {
        calls.add(Call.of(verb.group(1).toUpperCase(Locale.ROOT), path));
      }
    }
    calls.add(Call.of("POST", "/v1/admin/deploy/activate"));
    calls.add(Call.of("POST", "/v1/admin" + COUNTER + "/restore"));
    calls.add(Call.of("GET", "/v1/openapi.json"));
    return calls;
  }
}
