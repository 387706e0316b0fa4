package io.tenure.system.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Real nodes that try to join a cluster which requires certificates, and their rotation. */
@Order(2)
class SecureLinksTest {
  private static final String RELOADED = "Reloaded the certificates";

  @AutoClose private final Cluster cluster = Clusters.start("secure-links", "--secure");
  private final Path credentials = cluster.folder().resolve("security");
  private final Node model = cluster.node("a-node-1");
  private Path authority = credentials.resolve("ca");

  @Test
  void aNodeHasNoCertificate_cannotJoinAndBothSidesSayWhy() {
    try (Newcomer stranger = newcomer("no-certificate").without("--tls-dir")) {
      assertKeptOut(stranger, "no-certificate", "requires a certificate");
    }
    assertThat(model.log()).content().contains("no-certificate has no certificate");
  }

  @Test
  void aNodeHasACertificateOfAnotherAuthority_cannotJoin() {
    Path other = credentials.resolve("foreign-ca");
    cert("init", "--ca=" + other);
    Path own = issue(other, "foreign", "a", "edge");

    try (Newcomer stranger = newcomer("foreign").with("--tls-dir", own.toString())) {
      assertKeptOut(stranger, "foreign", "TLS failed");
    }
  }

  @Test
  void aNodeHasAnEdgesCertificate_joinsAsAnEdgeButCannotStartAsAStore() {
    Path own = issue(authority, "extra", "a", "edge");

    try (Newcomer extra = newcomer("extra").with("--tls-dir", own.toString())) {
      try (Program _ = extra.start()) {
        Patience.await("the edge ready")
            .ignoreException(UncheckedIOException.class)
            .until(() -> extra.client().get("/readyz").isOk());
      }
      assertThat(refusal(extra.with("--roles", "store")))
          .contains("the certificate is for extra (region a; edge)");
    }
  }

  @Test
  void aNodeWouldListenBeyondLoopbackUnprotected_refusesToStart() {
    try (Newcomer exposed = newcomer("exposed").without("--tls-dir")) {
      exposed.with("--listen", "0.0.0.0:1").with("--advertise", "127.0.0.1:1");

      assertThat(refusal(exposed)).contains("--tls-dir", "--insecure").hasLineCount(1);
    }
  }

  @Test
  void theAuthorityIsReplacedUnderLoad_noNodeRestartsAndNothingIsLost() throws IOException {
    Path old = authority;
    Path next = credentials.resolve("next-ca");
    cert("init", "--ca=" + next);
    Path shutOut = issue(old, "shut-out", "a", "edge");
    String both =
        Files.readString(old.resolve("ca.crt")) + Files.readString(next.resolve("ca.crt"));
    Files.writeString(shutOut.resolve("ca.crt"), both);

    try (var increments = new Increments("a", cluster.edges(), 2)) {
      onEveryNode(increments, node -> Files.writeString(trustOf(node), both));
      onEveryNode(
          increments,
          node -> issue(next, node.id(), node.region(), String.join(",", node.roles())));
      onEveryNode(
          increments, node -> Files.copy(next.resolve("ca.crt"), trustOf(node), REPLACE_EXISTING));
      increments.finishAndAssertEachAppliedOnce();
    }
    authority = next;

    assertThat(cluster.nodes())
        .allMatch(Node::isAlive)
        .allMatch(node -> node.metric("tenure_net_refused_messages_total") == 0);
    try (Newcomer stranger = newcomer("shut-out").with("--tls-dir", shutOut.toString())) {
      assertKeptOut(stranger, "shut-out", "TLS failed");
    }
  }

  private interface Change {
    void apply(Node node) throws IOException;
  }

  private void onEveryNode(Increments increments, Change change) throws IOException {
    for (Node node : cluster.nodes()) {
      int seen = Files.readString(node.log()).length();
      change.apply(node);
      Patience.await(node + " to reload")
          .until(() -> Files.readString(node.log()).indexOf(RELOADED, seen) >= 0);
    }
    increments.awaitMore(100);
  }

  private Path trustOf(Node node) {
    return credentials.resolve(node.id()).resolve("ca.crt");
  }

  private Newcomer newcomer(String id) {
    return new Newcomer("secure-" + id, model).with("--id", id).with("--roles", "edge");
  }

  private void assertKeptOut(Newcomer stranger, String id, String reason) {
    try (Program _ = stranger.start()) {
      Patience.await("the reason on /readyz")
          .ignoreException(UncheckedIOException.class)
          .until(() -> stranger.client().get("/readyz").body(), body -> body.contains(reason));
    }
    assertThat(model.client().get("/v1/admin/status").value().toString()).doesNotContain(id);
  }

  private static String refusal(Newcomer node) {
    try (Program program = node.start()) {
      assertThat(program.awaitExit()).isNotZero();
      return program.output();
    }
  }

  private Path issue(Path issuer, String id, String region, String roles) {
    Path out = credentials.resolve(id);
    cert(
        "issue",
        "--ca=" + issuer,
        "--id=" + id,
        "--region=" + region,
        "--roles=" + roles,
        "--out=" + out);
    return out;
  }

  private void cert(String... arguments) {
    var all = new ArrayList<>(List.of("cert"));
    all.addAll(List.of(arguments));
    try (Program program = Program.tenure(cluster.folder().resolve("cert.log"), all)) {
      assertThat(program.awaitExit()).as(program.output()).isZero();
    }
  }
}
