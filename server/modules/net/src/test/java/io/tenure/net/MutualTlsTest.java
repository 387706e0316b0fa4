package io.tenure.net;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Message;
import io.netty.channel.EventLoopGroup;
import io.tenure.security.Reloading;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.CertifiedKey;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.Echo;
import io.tenure.wire.Events;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Reply;
import io.tenure.wire.ReporterOrders;
import io.tenure.wire.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Attacks a store's port over real sockets. */
@Timeout(90)
class MutualTlsTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Echo HARMLESS = Echo.newBuilder().setSentNanos(7).build();
  private static final String PREFACE = Preface.ofThisBuild("peer", true).line();

  @TempDir Path folder;

  private final EventLoopGroup loops = Sockets.newLoops("test", 2);
  private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
  private CertificateAuthority authority;
  private NodeInfo store;
  private NodeInfo edge;
  private Reloading<NodeCredentials> storeCredentials;
  private Transport target;

  @BeforeEach
  void startStore() throws Exception {
    authority = CertificateAuthority.create(folder.resolve("ca"), DAY);
    store = node("store", Role.STORE);
    edge = node("edge", Role.EDGE);
    storeCredentials = NodeCredentials.in(issue(authority, store, DAY), store);
    target = new Transport(store, loops.next(), _ -> 0);
    target.requireTls(storeCredentials);
    target.register(Address.host("store"), (_, message) -> received.add(message));
    target.listen(Sockets.parse(store.getAddress()));
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void anEdgesCertificate_carriesAnEdgesMessagesButNoCommitAndNoRaft() throws Exception {
    try (RawPeer peer = connect(issue(authority, edge, DAY))) {
      peer.greetAs(edge).send(Batch.getDefaultInstance()).send(RaftMessage.getDefaultInstance());
      peer.send(HARMLESS);

      assertThat(received.take()).isEqualTo(HARMLESS);
      assertThat(target.tally.refusedMessages).hasValue(2);
    }
  }

  @Test
  void anEdgeHidesAHostsMessagesAmongItsCalls_onlyItsOwnArrive() throws Exception {
    Call own = Call.newBuilder().setId(1).build();
    Call ofObject = own.toBuilder().setMethod("m").setOrigin(ObjectOrigin.newBuilder()).build();
    try (RawPeer peer = connect(issue(authority, edge, DAY))) {
      peer.greetAs(edge)
          .send(own, ofObject, Reply.getDefaultInstance(), Events.getDefaultInstance(), own);
      peer.send(HARMLESS);

      assertThat(List.of(received.take(), received.take(), received.take()))
          .containsExactly(own, own, HARMLESS);
      assertThat(target.tally.refusedMessages).hasValue(3);
    }
  }

  @Test
  void aPeerSkipsTls_isRefusedWhateverItsPrefaceSays() throws Exception {
    assertRefused(new RawPeer(store, Preface.ofThisBuild("edge", false).line()), edge);
    assertRefused(new RawPeer(store, PREFACE), edge);
  }

  @Test
  void aPeerShowsNoCertificate_isRefused() throws Exception {
    assertRefused(connect(null), edge);
  }

  @Test
  void aCertificateIsFromAnotherAuthority_isRefused() throws Exception {
    var other = CertificateAuthority.create(folder.resolve("other"), DAY);
    assertRefused(connect(issue(other, edge, DAY)), edge);
  }

  @Test
  void aCertificateHasExpired_isRefused() throws Exception {
    assertRefused(connect(issue(authority, edge, Duration.ofMinutes(-1))), edge);
  }

  @Test
  void aPeerGreetsAsMoreThanItsCertificateSays_isRefused() throws Exception {
    Path own = issue(authority, edge, DAY);

    assertRefused(connect(own), edge.toBuilder().addRoles(Role.STORE).build());
    assertRefused(connect(own), edge.toBuilder().setId("other-edge").build());
    assertRefused(connect(own), edge.toBuilder().setRegion("b").build());
  }

  @Test
  void thePrefaceWasChangedOnItsWay_thePeerIsRefused() throws Exception {
    RawPeer peer = connect(issue(authority, edge, DAY));

    assertRefused(peer.claimingToHaveSent("TENURE/99+TLS peer"), edge);
  }

  @Test
  void aCertificateIsRevoked_itsOpenLinkClosesAndItCannotReturn() throws Exception {
    Path own = issue(authority, edge, DAY);
    try (RawPeer peer = connect(own)) {
      peer.greetAs(edge).send(HARMLESS);
      received.take();

      Files.copy(authority.revoke(own.resolve("tls.crt")), folder.resolve("store/ca.crl"));
      storeCredentials.reloadIfChanged();

      await().atMost(30, SECONDS).until(() -> target.tally.refusedConnections.get() == 1);
      peer.awaitHangUp();
    }
    assertRefused(connect(own), edge);
  }

  @Test
  void anotherAuthoritysListTakesThePlaceOfOne_itsRevocationsHoldEvenAfterARestart()
      throws Exception {
    Path own = issue(authority, edge, DAY);
    Path list = folder.resolve("store/ca.crl");
    storeCredentials.get().revocations.keepIn(folder);
    Files.copy(authority.revoke(own.resolve("tls.crt")), list);
    storeCredentials.reloadIfChanged();
    var next = CertificateAuthority.create(folder.resolve("next"), DAY);
    Path other = issue(next, node("other", Role.EDGE), DAY);

    Files.copy(next.revoke(other.resolve("tls.crt")), list, REPLACE_EXISTING);
    storeCredentials.reloadIfChanged();

    assertRefused(connect(own), edge);
    NodeCredentials restarted = NodeCredentials.in(folder.resolve("store"), store).get();
    restarted.revocations.keepIn(folder);
    assertThat(restarted.authorities.hasRevoked(CertifiedKey.readFrom(own).chain())).isTrue();
  }

  @Test
  void aRevocationCannotBeSaved_aRenewedCertificateIsStillLoaded_andItIsSavedLater()
      throws Exception {
    Path data = folder.resolve("unwritable");
    storeCredentials.get().revocations.keepIn(data);
    Path own = issue(authority, edge, DAY);
    Files.copy(authority.revoke(own.resolve("tls.crt")), folder.resolve("store/ca.crl"));
    storeCredentials.reloadIfChanged();

    Path renewed = issue(authority, store, Duration.ofHours(2));
    storeCredentials.reloadIfChanged();

    assertThat(storeCredentials.get().certificate)
        .isEqualTo(CertifiedKey.readFrom(renewed).certificate());
    assertRefused(connect(own), edge);
    Files.createDirectory(data);
    await().atMost(30, SECONDS).until(() -> Files.exists(data.resolve("revoked.crl")));
  }

  @Test
  void theSavedRevocationsAreDamaged_theKnownOnesAreSavedAgainAndTheLossIsReported()
      throws Exception {
    Path saved = Files.createFile(folder.resolve("revoked.crl"));
    Path own = issue(authority, edge, DAY);
    Files.copy(authority.revoke(own.resolve("tls.crt")), folder.resolve("store/ca.crl"));
    storeCredentials.reloadIfChanged();
    var revocations = storeCredentials.get().revocations;

    revocations.keepIn(folder);

    assertThat(saved).hasSameTextualContentAs(folder.resolve("store/ca.crl"));
    assertThat(revocations.trouble().orElseThrow()).endsWith("revoked.crl.damaged");
    Files.delete(folder.resolve("revoked.crl.damaged"));
    assertThat(revocations.trouble()).isEmpty();
  }

  @Test
  void aNodesOwnKeyCannotBeUsed_aRevocationStillClosesTheLink() throws Exception {
    Path own = issue(authority, edge, DAY);
    try (RawPeer peer = connect(own)) {
      peer.greetAs(edge).send(HARMLESS);
      received.take();

      Files.delete(folder.resolve("store/tls.key"));
      Files.copy(authority.revoke(own.resolve("tls.crt")), folder.resolve("store/ca.crl"));
      storeCredentials.reloadIfChanged();

      await().atMost(30, SECONDS).until(() -> target.tally.refusedConnections.get() == 1);
      peer.awaitHangUp();
    }
  }

  @Test
  void aCertificateExpiresWhileItsLinkIsOpen_theLinkCloses() throws Exception {
    try (RawPeer peer = connect(issue(authority, edge, Duration.ofSeconds(5)))) {
      peer.greetAs(edge).send(HARMLESS);

      await().atMost(30, SECONDS).until(() -> target.tally.refusedConnections.get() == 1);
      peer.awaitHangUp();
    }
  }

  @Test
  void aNodeRenewsItsCertificate_itsLinkIsReplacedAndOutlivesTheOldOne() throws Exception {
    Path own = issue(authority, edge, DAY);
    Path first = Files.copy(own.resolve("tls.crt"), folder.resolve("first.crt"));
    Reloading<NodeCredentials> credentials = NodeCredentials.in(own, edge);
    var sender = new Transport(edge, loops.next(), _ -> 0);
    sender.requireTls(credentials);
    sender.meet(store.getAddress()).get();
    long framesBefore = sender.tally.frames.get();

    issue(authority, edge, DAY);
    credentials.reloadIfChanged();
    // A new hello, a farewell and the answer to the store's.
    await()
        .atMost(30, SECONDS)
        .until(
            () ->
                sender.tally.frames.get() >= framesBefore + 3
                    && target.tally.connections.get() == 1);
    Files.copy(authority.revoke(first), folder.resolve("store/ca.crl"));
    storeCredentials.reloadIfChanged();
    Thread.sleep(Duration.ofMillis(2500));

    assertThat(target.tally.refusedConnections).hasValue(0);
    assertThat(target.tally.connections).hasValue(1);
  }

  @Test
  void aNewKeyComesBeforeItsCertificate_theOldPairStaysInUse() throws Exception {
    NodeCredentials before = storeCredentials.get();
    Path next = folder.resolve("next");
    authority.issue(NodeIdentity.of(store), List.of(), DAY, next);

    Files.copy(next.resolve("tls.key"), folder.resolve("store/tls.key"), REPLACE_EXISTING);
    storeCredentials.reloadIfChanged();
    assertThat(storeCredentials.get()).isSameAs(before);

    Files.copy(next.resolve("tls.crt"), folder.resolve("store/tls.crt"), REPLACE_EXISTING);
    storeCredentials.reloadIfChanged();
    assertThat(storeCredentials.get()).isNotSameAs(before);
  }

  @Test
  void aNodeDialsOneOfAnotherAuthority_learnsThatTlsFailed() throws Exception {
    var other = CertificateAuthority.create(folder.resolve("other"), DAY);
    var stranger = new Transport(edge, loops.next(), _ -> 0);
    stranger.requireTls(NodeCredentials.in(issue(other, edge, DAY), edge));

    assertThatThrownBy(stranger.meet(store.getAddress())::get).hasMessageContaining("TLS failed");
  }

  @Test
  void aNodeIsGivenACertificateForOtherRoles_cannotStart() throws Exception {
    Path own = issue(authority, edge, DAY);

    assertThatThrownBy(() -> NodeCredentials.in(own, edge.toBuilder().addRoles(Role.STORE).build()))
        .hasMessageContaining("is for edge (region a; edge), but this node is");
  }

  @Test
  void aCrashReporterReportsADeath_isHeardOnlyWithAHostsCertificateAndOfThisCluster()
      throws Exception {
    target.register(Address.deathNews("store"), (_, message) -> received.add(message));
    NodeInfo host = node("host", Role.HOST);
    String hosts = issue(authority, host, DAY).toString();
    String edges = issue(authority, edge, DAY).toString();

    report(1, host, "", /* tlsFolder= */ "");
    report(2, edge, "", edges);
    report(3, host, "", edges);
    report(4, host, "another cluster", hosts);
    report(5, host, "", hosts);

    assertThat(((Deaths) received.take()).getDeaths(0).getProcess()).isEqualTo(5);
  }

  private void report(long process, NodeInfo dead, String cluster, String tlsFolder)
      throws InterruptedException {
    var orders = ReporterOrders.newBuilder().setTlsFolder(tlsFolder);
    new ReporterLink(tlsFolder)
        .tell(
            ReporterLink.address(orders, dead, cluster, List.of(store.getAddress())).build(),
            Death.newBuilder().setProcess(process).build());
  }

  private void assertRefused(RawPeer peer, NodeInfo claimed) throws IOException {
    try (peer) {
      peer.greetAs(claimed).send(HARMLESS).awaitHangUp();
    }
    assertThat(received).isEmpty();
    await().atMost(30, SECONDS).until(() -> target.tally.refusedConnections.get() > 0);
  }

  private RawPeer connect(Path ownFolder) throws Exception {
    return new RawPeer(store, PREFACE).startTls(ownFolder, folder.resolve("ca"));
  }

  private Path issue(CertificateAuthority issuer, NodeInfo node, Duration lifetime)
      throws Exception {
    Path own = folder.resolve(node.getId());
    issuer.issue(NodeIdentity.of(node), List.of(), lifetime, own);
    return own;
  }

  static NodeInfo node(String id, Role role) throws IOException {
    String address = "127.0.0.1:" + FreePorts.next();
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion("a")
        .addRoles(role)
        .setAddress(address)
        .build();
  }
}
