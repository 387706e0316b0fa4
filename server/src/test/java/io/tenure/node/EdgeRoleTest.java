package io.tenure.node;

import static io.tenure.gateway.Bundles.carried;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.tenure.cluster.Layout;
import io.tenure.loop.Cadence;
import io.tenure.loop.Senders;
import io.tenure.net.NettyLoop;
import io.tenure.net.Sockets;
import io.tenure.net.Transport;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Address;
import io.tenure.wire.Carried;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Ping;
import io.tenure.wire.Role;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A gateway shares packets only by the pauses of its links. See journal/one-wait-for-company.md.
 */
class EdgeRoleTest {
  /** The map calls it a host too, so that what it passes on needs no connection. */
  private static final NodeInfo GATEWAY = node("a").addRoles(Role.HOST).build();

  private static final NodeInfo SITE = node("lisbon").build();

  private final EventLoopGroup loops = Sockets.newLoops("links", 1);
  private final NettyLoop links = NettyLoop.of(loops.next());

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 10, SECONDS);
  }

  @Test
  void aGatewayIsOnlyAnEdge_itsLinksPauseOnceItIsBusy() {
    Outbox site = start(GATEWAY, /* isOnlyAnEdge= */ true).outbox(Address.edgeLane("lisbon", 0));
    Carried ping =
        carried(Carried.Leg.FROM_SITE, Address.host(GATEWAY.getId()), Ping.getDefaultInstance());

    assertThat(onLinks(links::senders)).isEqualTo(Senders.PEERS);
    assertThat(onLinks(links::patienceNanos)).isZero();
    await()
        .atMost(120, SECONDS)
        .until(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                site.send(Address.gateway(GATEWAY.getId()), ping);
              }
              return onLinks(links::patienceNanos) >= Cadence.SHORT_PERIOD_NANOS;
            });
  }

  @Test
  void commitsPassTheLinksToo_theyWaitForNoClientsBeat() {
    start(GATEWAY, /* isOnlyAnEdge= */ false);

    assertThat(onLinks(links::senders)).isEqualTo(Senders.GATHERERS);
  }

  @Test
  void theEdgeIsAtASite_itsGatewaysBundlesWaitForNoClientsBeat() {
    start(SITE, /* isOnlyAnEdge= */ true);

    assertThat(onLinks(links::senders)).isEqualTo(Senders.GATHERERS);
  }

  private Transport start(NodeInfo self, boolean isOnlyAnEdge) {
    var transport = new Transport(self, links.events(), _ -> 0);
    var wiring = new Wiring(self, transport, new SimpleMeterRegistry(), Tracing.OFF);
    wiring.publish(
        new Layout(
            ClusterMap.newBuilder()
                .setFormat(Formats.NEWEST)
                .addNodes(GATEWAY)
                .addNodes(SITE)
                .build()));
    EdgeRole.startGateway(wiring, links, isOnlyAnEdge);
    return transport;
  }

  private <T> T onLinks(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, links).join();
  }

  private static NodeInfo.Builder node(String place) {
    return NodeInfo.newBuilder().setId(place).setRegion(place).addRoles(Role.EDGE);
  }
}
