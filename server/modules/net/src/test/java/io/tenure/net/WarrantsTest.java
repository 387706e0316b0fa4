package io.tenure.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.netty.channel.EventLoopGroup;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.peers.Warrants;
import io.tenure.security.tokens.AdminTokens;
import io.tenure.security.tokens.Scopes.Access;
import io.tenure.security.tokens.TokenKey;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Hello;
import io.tenure.wire.Methods;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import io.tenure.wire.Role;
import io.tenure.wire.Warrant;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An edge sends an operator's messages, over real sockets, to a host that has no admin token. */
@Timeout(90)
class WarrantsTest {
  private static final String FULL = "f".repeat(32);
  private static final String NEXT = "n".repeat(32);
  private static final String READER = "r".repeat(32);
  private static final Call END = Call.newBuilder().setObject("a/b").setMethod("end").build();
  private static final Call ERASE =
      Call.newBuilder().setObject("a/b").setMethod(Methods.ERASE).build();
  private static final Question STATUS =
      Question.newBuilder().setOverview(Question.Plain.getDefaultInstance()).build();

  @TempDir Path folder;

  private final EventLoopGroup loops = Sockets.newLoops("test", 2);
  private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
  private NodeInfo hostInfo;
  private NodeInfo edgeInfo;
  private Transport host;
  private Transport edge;
  private volatile AdminTokens edgesTokens = AdminTokens.NONE;

  @BeforeEach
  void start() throws Exception {
    var authority = CertificateAuthority.create(folder.resolve("ca"), Duration.ofDays(1));
    hostInfo = MutualTlsTest.node("host", Role.HOST);
    edgeInfo = MutualTlsTest.node("edge", Role.EDGE);
    host = transportOf(hostInfo, authority);
    edge = transportOf(edgeInfo, authority);
    host.warrants.enforceWith(() -> AdminTokens.NONE);
    edge.warrants.enforceWith(() -> edgesTokens);
    host.register(Address.host("host"), (_, message) -> received.add(message));
    host.listen(Sockets.parse(hostInfo.getAddress()));
    edge.locate(hostInfo);
    publish(Formats.SIXTH, FULL, READER + " read-only");
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void theEdgesTokensChange_eachAllowsWhatTheCoordinatorsSayOfIt() throws Exception {
    assertThat(whatArrives()).isEmpty();

    edgesTokens = tokens("t".repeat(32));
    assertThat(whatArrives()).isEmpty();
    assertThat(edge.warrants.ownAccess()).isEqualTo(Access.NONE);

    edgesTokens = tokens(READER);
    assertThat(whatArrives()).containsExactly(STATUS);
    assertThat(edge.warrants.ownAccess()).isEqualTo(Access.READ);

    edgesTokens = tokens("t".repeat(32), READER, FULL);
    assertThat(whatArrives()).containsExactlyInAnyOrder(ERASE, STATUS);
    assertThat(edge.warrants.ownAccess()).isEqualTo(Access.WRITE);
  }

  @Test
  void theCoordinatorsWithdrawAToken_anOpenLinkLosesItsRightUntilTheEdgeHasTheNext()
      throws Exception {
    edgesTokens = tokens(FULL);
    assertThat(whatArrives()).containsExactlyInAnyOrder(ERASE, STATUS);

    host.warrants.follow(mapWith(Formats.SIXTH, NEXT));
    assertThat(whatArrives()).isEmpty();

    publish(Formats.SIXTH, NEXT);
    edgesTokens = tokens(FULL, NEXT);
    assertThat(whatArrives()).containsExactlyInAnyOrder(ERASE, STATUS);
  }

  @Test
  void nodesOfTheFifthFormatMayStillRun_noWarrantIsAskedFor() throws Exception {
    publish(Formats.OLDEST_SERVED);

    assertThat(whatArrives()).containsExactlyInAnyOrder(ERASE, STATUS);
  }

  @Test
  void aThiefOfTheEdgesKeyShowsWhatItCouldOverhear_isRefused() throws Exception {
    TokenKey key = tokens(FULL).keys().keySet().iterator().next();
    Warrant genuine = key.warrant("edge", "host");
    String preface = Preface.ofThisBuild("peer", true).line();
    Hello.Builder again = Hello.newBuilder().setNode(edgeInfo);

    try (RawPeer thief =
        new RawPeer(hostInfo, preface).startTls(folder.resolve("edge"), folder.resolve("ca"))) {
      thief.greetAs(edgeInfo);
      for (Warrant shown :
          List.of(
              key.warrant("edge", "edge"),
              key.warrant("gateway", "edge"),
              key.warrant("gateway", "host"),
              genuine.toBuilder().clearSignature().build())) {
        thief.send(again.setWarrant(shown).build()).send(ERASE).send(END);
        assertThat(untilTheEnd()).isEmpty();
      }
      thief.send(again.setWarrant(genuine).build()).send(ERASE).send(END);
      assertThat(untilTheEnd()).containsExactly(ERASE);
    }
  }

  private List<Message> whatArrives() throws InterruptedException {
    List.of(ERASE, STATUS, END)
        .forEach(it -> edge.outbox(Address.admin("edge")).send(Address.host("host"), it));
    return untilTheEnd();
  }

  private List<Message> untilTheEnd() throws InterruptedException {
    List<Message> arrived = new ArrayList<>();
    for (Message next = received.take(); !next.equals(END); next = received.take()) {
      arrived.add(next);
    }
    return arrived;
  }

  private void publish(int format, String... lines) throws Exception {
    host.warrants.follow(mapWith(format, lines));
    edge.warrants.follow(mapWith(format, lines));
  }

  private ClusterMap mapWith(int format, String... lines) throws Exception {
    AdminTokens known = lines.length == 0 ? AdminTokens.NONE : tokens(lines);
    var coordinator = new Warrants(MutualTlsTest.node("coordinator", Role.COORDINATOR));
    coordinator.enforceWith(() -> known);
    return ClusterMap.newBuilder()
        .setFormat(format)
        .addGroups(Group.newBuilder().setKind(Group.Kind.MAP))
        .addGroups(Group.newBuilder().setId(1).setKind(Group.Kind.SHARD))
        .addAllOperatorKeys(coordinator.keysToPublish())
        .build();
  }

  private AdminTokens tokens(String... lines) throws Exception {
    return AdminTokens.in(Files.write(folder.resolve("admin.token"), List.of(lines)));
  }

  private Transport transportOf(NodeInfo node, CertificateAuthority authority) throws Exception {
    Path own = folder.resolve(node.getId());
    authority.issue(NodeIdentity.of(node), List.of(), Duration.ofDays(1), own);
    var transport = new Transport(node, loops.next(), _ -> 0);
    transport.requireTls(NodeCredentials.in(own, node));
    return transport;
  }
}
