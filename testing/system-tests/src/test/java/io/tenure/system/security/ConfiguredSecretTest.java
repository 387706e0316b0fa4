package io.tenure.system.security;

import static io.tenure.system.Problems.assertRefused;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A configured value stays in its file, and no client can pass for an object. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConfiguredSecretTest {
  private static final String SECRET = "hush-7c1f09e4b6a2d835";

  @AutoClose private final Cluster cluster;
  private final Client edge;
  private final Name vault = Name.fresh("vault");

  ConfiguredSecretTest() throws IOException {
    Path folder = Clusters.emptyFolder("configured-secret");
    Path jar = TestJars.write(folder.resolve("vault.jar"), Map.of(), Vault.class);
    Path config = Files.writeString(folder.resolve("config"), "secret=" + SECRET + "\n");
    cluster = Clusters.startIn(folder, "--app=" + jar, "--config-file=" + config);
    edge = cluster.edge("a");
  }

  @Test
  @Order(1)
  void aClientNamesAnObjectInItsHeaders_itIsStillAClient() {
    Call call = vault.post("whoCalls", "{}").withKey(Keys.opaque());
    for (String header : List.of("Origin", "Caller", "Calling-Object", "Object")) {
      call = call.withHeader("Tenure-" + header, "vault/other");
    }

    assertThat(edge.insist(call).value().asString()).isEqualTo("a client");
  }

  @Test
  @Order(2)
  void anObjectUsesTheSecret_itIsInNoAnswerLogOrStoredFile() throws IOException {
    Reply opened = edge.insist(vault.post("open", "{}").withKey(Keys.opaque()));
    Reply failed = edge.insist(vault.post("askForAMissingValue", "{}").withKey(Keys.opaque()));

    assertThat(opened.value().intValue()).isEqualTo(SECRET.length());
    assertRefused(failed, 500, "object_failed");
    assertThat(failed.body()).doesNotContain(SECRET);
    for (String path :
        List.of(
            "/metrics",
            "/v1/admin/status",
            "/v1/openapi.json",
            vault.adminPath() + "/state",
            vault.adminPath() + "/log")) {
      Reply page = Patience.await(path).until(() -> edge.get(path), Reply::isOk);
      assertThat(page.body()).as(path).doesNotContain(SECRET);
    }
    cluster.kill(cluster.nodes());
    for (Node node : cluster.nodes()) {
      assertLacksTheSecret(node.log());
      try (Stream<Path> stored = Files.walk(node.data())) {
        for (Path file : stored.filter(Files::isRegularFile).toList()) {
          assertLacksTheSecret(file);
        }
      }
    }
  }

  private static void assertLacksTheSecret(Path file) throws IOException {
    assertThat(Files.readString(file, ISO_8859_1).contains(SECRET))
        .as("whether the secret is in %s", file)
        .isFalse();
  }
}
