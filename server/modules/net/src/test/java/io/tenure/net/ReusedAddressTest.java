package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node dials a dead peer, at whose address a successor with another id now listens. */
class ReusedAddressTest {
  private final EventLoop loop = Sockets.newLoops("test", 1).next();
  private final Transport caller = listening("caller");
  private final Transport successor = listening("successor");

  @BeforeEach
  void knowTheDeadPeer() {
    caller.belongTo("cluster");
    caller.locate(successor.self.toBuilder().setId("dead").build());
  }

  @AfterEach
  void stop() {
    loop.parent().shutdownGracefully();
  }

  @Test
  void theSuccessorIsOfTheCluster_neitherEndTakesTheConnectionForItsLinkWithTheOther() {
    successor.belongTo("cluster");

    CompletableFuture<NodeInfo> attempt = dialToTheEnd("dead");

    assertThat(attempt).isCompletedExceptionally();
    assertThat(caller.linksTo("successor")).isEmpty();
    assertThat(successor.linksTo("caller")).isEmpty();
  }

  @Test
  void theSuccessorIsDialledUnderItsOwnId_itAnswers() {
    successor.belongTo("cluster");
    caller.locate(successor.self);

    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !dialToTheEnd("successor").isCompletedExceptionally());
  }

  @Test
  void theSuccessorHasNoMap_itNotesTheCallerAndSoFoundsNoSecondCluster() {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              var _ = dialToTheEnd("dead");
              return !successor.clusters.callers().isEmpty();
            });
  }

  private CompletableFuture<NodeInfo> dialToTheEnd(String peer) {
    CompletableFuture<NodeInfo> attempt =
        CompletableFuture.supplyAsync(() -> caller.dial(peer, TrafficClass.GENERAL), loop).join();
    await().atMost(Duration.ofSeconds(60)).until(attempt::isDone);
    return attempt;
  }

  private Transport listening(String id) {
    String address = "127.0.0.1:" + FreePorts.next();
    NodeInfo self = NodeInfo.newBuilder().setId(id).setRegion("a").setAddress(address).build();
    var transport = new Transport(self, loop, _ -> 0);
    transport.listen(Sockets.parse(address));
    return transport;
  }
}
