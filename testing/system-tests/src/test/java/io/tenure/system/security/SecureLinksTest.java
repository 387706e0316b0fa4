package io.tenure.system.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Increments;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real nodes that try to join a cluster which requires certificates, and their rotation. */
class SecureLinksTest extends OnSecureCluster {
  private static final String RELOADED = "Reloaded the certificates";

  @Test
  void aNodeHasNoCertificate_cannotJoinAndBothSidesSayWhy() {
    try (Newcomer stranger = newEdge("no-certificate").without("--tls-dir")) {
      assertKeptOut(stranger, "no-certificate", "requires a certificate");
    }
    assertThat(MODEL.log()).content().contains("no-certificate has no certificate");
  }

  @Test
  void aNodeHasACertificateOfAnotherAuthority_cannotJoin() {
    Path other = CREDENTIALS.resolve("foreign-ca");
    tenure("cert", "init", "--ca=" + other);
    Path own = issue(other, "foreign", "a", "edge");

    try (Newcomer stranger = newEdge("foreign").with("--tls-dir", own.toString())) {
      assertKeptOut(stranger, "foreign", "TLS failed");
    }
  }

  @Test
  void aNodeHasAnEdgesCertificate_joinsAsAnEdgeButCannotStartAsAStore() {
    Path own = issue(authority, "extra", "a", "edge");

    try (Newcomer extra = newEdge("extra").with("--tls-dir", own.toString())) {
      try (Program _ = extra.start()) {
        awaitReady(extra);
      }
      assertThat(refusal(extra.with("--roles", "store")))
          .contains("the certificate is for extra (region a; edge)");
    }
  }

  @Test
  void aNodeWouldListenBeyondLoopbackUnprotected_refusesToStart() {
    try (Newcomer exposed = newEdge("exposed").without("--tls-dir")) {
      exposed.with("--listen", "0.0.0.0:1").with("--advertise", "127.0.0.1:1");

      assertThat(refusal(exposed)).contains("--tls-dir", "--insecure").hasLineCount(1);
    }
    for (String flag : List.of("--https-dir", "--admin-token-file", "--jwt-secret-file")) {
      try (Newcomer exposed = newEdge("exposed").without(flag).with("--http", "0.0.0.0:1")) {
        assertThat(refusal(exposed)).contains(flag, "--insecure").hasLineCount(1);
      }
    }
  }

  @Test
  void aBalancerEndsTls_onlyHttpsIsWaived() {
    for (String flag : List.of("--admin-token-file", "--jwt-secret-file")) {
      try (Newcomer exposed = newEdge("balanced").without(flag).without("--https-dir")) {
        exposed.with("--http", "0.0.0.0:1").withSwitch("--https-at-balancer");

        assertThat(refusal(exposed)).contains("unprotected", flag).doesNotContain("--https-");
      }
    }
  }

  @Test
  void theAuthorityIsReplacedUnderLoad_noNodeRestartsAndNothingIsLost() throws IOException {
    Path old = authority;
    Path next = CREDENTIALS.resolve("next-ca");
    tenure("cert", "init", "--ca=" + next);
    Path shutOut = issue(old, "shut-out", "a", "edge");
    String both =
        Files.readString(old.resolve("ca.crt")) + Files.readString(next.resolve("ca.crt"));
    Files.writeString(shutOut.resolve("ca.crt"), both);

    try (var increments = new Increments("a", CLUSTER.edges(), 2)) {
      onEveryNode(increments, node -> Files.writeString(trustOf(node), both));
      onEveryNode(
          increments,
          node -> issue(next, node.id(), node.region(), String.join(",", node.roles())));
      onEveryNode(
          increments, node -> Files.copy(next.resolve("ca.crt"), trustOf(node), REPLACE_EXISTING));
      increments.finishAndAssertEachAppliedOnce();
    }
    authority = next;

    assertThat(CLUSTER.nodes())
        .allMatch(Node::isAlive)
        .allMatch(node -> node.metric("tenure_net_refused_messages_total") == 0);
    try (Newcomer stranger = newEdge("shut-out").with("--tls-dir", shutOut.toString())) {
      assertKeptOut(stranger, "shut-out", "TLS failed");
    }
  }

  private interface Change {
    void apply(Node node) throws IOException;
  }

  private void onEveryNode(Increments increments, Change change) throws IOException {
    for (Node node : CLUSTER.nodes()) {
      int seen = Files.readString(node.log()).length();
      change.apply(node);
      Patience.await(node + " to reload")
          .until(() -> Files.readString(node.log()).indexOf(RELOADED, seen) >= 0);
    }
    increments.awaitMore(100);
  }

  private Path trustOf(Node node) {
    return CREDENTIALS.resolve(node.id()).resolve("ca.crt");
  }

  private void assertKeptOut(Newcomer stranger, String id, String reason) {
    try (Program _ = stranger.start()) {
      Patience.await("the reason on /readyz")
          .ignoreException(UncheckedIOException.class)
          .until(() -> stranger.client().get("/readyz").body(), body -> body.contains(reason));
    }
    assertThat(MODEL.client().get("/v1/admin/status").value().toString()).doesNotContain(id);
  }
}
