package io.tenure.node;

import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.tenure.net.FreePorts;
import io.tenure.net.Sockets;
import io.tenure.net.Transport;
import io.tenure.wire.Address;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import io.tenure.wire.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two nodes restart at new addresses. Their seeds name the new ones, and their maps the old. */
class MovedSeedsTest {
  /** On one thread, each node reads the other's call before it reads the answer to its own. */
  private final EventLoop loop = Sockets.newLoops("test", 1).next();

  private final NodeInfo a = nodeAt("a", FreePorts.next());
  private final NodeInfo b = nodeAt("b", FreePorts.next());
  private final Set<String> heard = ConcurrentHashMap.newKeySet();

  @AfterEach
  void stop() {
    loop.parent().shutdownGracefully();
  }

  @Test
  void theyDialEachOtherAtOnce_eachIsHeard() throws IOException {
    // An old address that never answers makes the search for a rival outlast the greetings.
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Transport ofA = listening(a, nodeAt("b", silent.getLocalPort()));
      Transport ofB = listening(b, nodeAt("a", silent.getLocalPort()));
      List<String> seeds = List.of(a.getAddress(), b.getAddress());

      loop.submit(
              () -> {
                new Seeds(seeds, ofA, loop).start(a);
                new Seeds(seeds, ofB, loop).start(b);
              })
          .syncUninterruptibly();

      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () -> {
                ofA.outbox(Address.host("a")).send(Address.host("b"), Ping.getDefaultInstance());
                ofB.outbox(Address.host("b")).send(Address.host("a"), Ping.getDefaultInstance());
                return heard.equals(Set.of("a", "b"));
              });
    }
  }

  private Transport listening(NodeInfo self, NodeInfo peerInTheMap) {
    var transport = new Transport(self, loop, _ -> 0);
    transport.belongTo("cluster");
    transport.locate(peerInTheMap);
    transport.register(Address.host(self.getId()), (from, _) -> heard.add(from.node()));
    transport.listen(Sockets.parse(self.getAddress()));
    return transport;
  }

  private static NodeInfo nodeAt(String id, int port) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(id)
        .setAddress("127.0.0.1:" + port)
        .addRoles(Role.STORE)
        .build();
  }
}
