package io.tenure.system.security;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Json;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who may take a copy of every object. */
class SecureBackupTest extends OnSecureCluster {
  private final Path work = Clusters.emptyFolder("secure-backup");
  private final Path place = work.resolve("backup");

  @Test
  void onlyAFullAdminTokenAtAStoreOrACoordinator_getsABackup() throws IOException {
    Path adminTokens = CREDENTIALS.resolve("admin.token");
    String admin = Files.readAllLines(adminTokens).getFirst();
    String client =
        Json.parse(Files.readString(CLUSTER.folder().resolve("cluster.json")))
            .at("/security/token")
            .asString();
    String readOnly = "a-read-only-token-that-wants-a-backup";
    Files.writeString(adminTokens, readOnly + " read-only\n", APPEND);
    Call look = Call.of("GET", "/metrics").withHeader("Authorization", "Bearer " + readOnly);
    Patience.await("the new token").until(() -> MODEL.client().send(look).isOk());

    assertThat(refusalOf(MODEL.client(), "a-guess")).contains("needs a token");
    assertThat(refusalOf(MODEL.client(), client)).contains("needs a token");
    assertThat(refusalOf(MODEL.client(), readOnly)).contains("read-only");
    try (Newcomer edge = newCertifiedEdge("a-edge-backup");
        Program _ = edge.start()) {
      awaitReady(edge);
      assertThat(refusalOf(edge.client(), admin)).contains("a store or a coordinator");
    }

    try (Program backup = backup(MODEL.client(), admin)) {
      assertThat(backup.awaitExit()).as(backup.output()).isZero();
    }
    assertThat(tenure("restore", "--verify-only", place.toString())).contains("is sound");
  }

  private String refusalOf(Client node, String token) throws IOException {
    try (Program backup = backup(node, token)) {
      assertThat(backup.awaitExit()).as(backup.output()).isOne();
      assertThat(place).doesNotExist();
      return backup.output();
    }
  }

  private Program backup(Client node, String token) throws IOException {
    return Program.tenure(
        work.resolve("commands.log"),
        List.of(
            "backup",
            place.toString(),
            "--url=" + node.url(),
            "--ca=" + CREDENTIALS.resolve("ca/ca.crt"),
            "--admin-token-file=" + Files.writeString(work.resolve("token"), token)));
  }
}
