package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.tenure.wire.Address;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import io.tenure.wire.Role;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A new process says hello to a node that knows its id at another address, and has no link. */
class SecondAddressTest {
  private static final String ID = "x";

  private final EventLoopGroup loops = Sockets.newLoops("test", 1);
  private final Transport peer = listening(nodeAt("peer", FreePorts.next()));
  private final Transport newcomer = listening(nodeAt(ID, FreePorts.next()));
  private final CompletableFuture<Address> heard = new CompletableFuture<>();

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void aProcessRunsAtTheOldAddress_itStaysAndTheNewcomerIsDismissedUnheard() {
    Transport running = listening(nodeAt(ID, FreePorts.next()));

    callUntilHeardOrDismissed(running.self);

    assertThat(heard).isNotDone();
    assertThat(running.dismissal()).isNotDone();
  }

  @Test
  void nothingListensAtTheOldAddress_theNewcomerIsHeard() {
    callUntilHeardOrDismissed(nodeAt(ID, FreePorts.next()));

    assertThat(heard).isDone();
  }

  @Test
  void theProcessAtTheOldAddressIsFrozen_theNewcomerIsHeard() throws Exception {
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      callUntilHeardOrDismissed(nodeAt(ID, frozen.getLocalPort()));
    }

    assertThat(heard).isDone();
  }

  @Test
  void theMapObjectsToAProcessThatHasNone_itIsToldWhyAndReplacesNobody() {
    var misplaced =
        new Transport(
            nodeAt(ID, FreePorts.next()).toBuilder().setRegion("b").build(), loops.next(), _ -> 0);
    peer.screenNewcomers(node -> Optional.of("wrong").filter(_ -> node.getRegion().equals("b")));

    misplaced.meet(peer.self.getAddress()).join();

    assertThat(misplaced.dismissal())
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo("wrong, says peer");
    callUntilHeardOrDismissed(newcomer.self);
    assertThat(heard).isDone();
  }

  private void callUntilHeardOrDismissed(NodeInfo inTheMap) {
    Address mailbox = Address.host("peer");
    peer.register(mailbox, (from, _) -> heard.complete(from));
    peer.locate(inTheMap);
    newcomer.locate(peer.self);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              newcomer.outbox(Address.host(ID)).send(mailbox, Ping.getDefaultInstance());
              return heard.isDone() || newcomer.dismissal().isDone();
            });
  }

  private Transport listening(NodeInfo node) {
    var transport = new Transport(node, loops.next(), _ -> 0);
    transport.belongTo("cluster");
    transport.listen(Sockets.parse(node.getAddress()));
    return transport;
  }

  private static NodeInfo nodeAt(String id, int port) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion("a")
        .setAddress("127.0.0.1:" + port)
        .addRoles(Role.STORE)
        .build();
  }
}
