package io.tenure.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.TestJars;
import io.tenure.testkit.Name;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecureDeployTest extends OnSecureCluster {
  private static final String ADMIN = "--admin-token-file=" + CREDENTIALS.resolve("admin.token");

  /**
   * The jar lacks a type that has an object, so even the right key changes nothing for other tests.
   */
  @Test
  void onlyTheHostsDeployKey_getsCodeStoredAndLoaded() throws IOException {
    CLUSTER.edge("a").insist(Name.fresh("counter").post("add", "{\"by\": 1}").withKey("k")).value();
    String jar =
        TestJars.write(CLUSTER.folder().resolve("next.jar"), Map.of(), Diary.class).toString();
    Path stranger = CLUSTER.folder().resolve("stranger.key");
    tenure("deploy", "--new-key=" + stranger);

    assertThat(refusalOf(jar, ADMIN)).contains("only signed deploys").doesNotContain("Stored");
    assertThat(refusalOf(jar, ADMIN, "--key=" + stranger))
        .contains("no key in the host's")
        .doesNotContain("Stored");
    assertThat(refusalOf(jar, ADMIN, "--key=" + CREDENTIALS.resolve("deploy.key")))
        .contains("Loaded on", "lacks the types");
  }

  private static String refusalOf(String... arguments) {
    List<String> all =
        new ArrayList<>(
            List.of(
                "deploy",
                "--url=" + CLUSTER.edge("a").url(),
                "--ca=" + CREDENTIALS.resolve("ca/ca.crt")));
    all.addAll(List.of(arguments));
    try (Program program = Program.tenure(CLUSTER.folder().resolve("commands.log"), all)) {
      assertThat(program.awaitExit()).as(program.output()).isOne();
      return program.output();
    }
  }
}
