package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Peers that are connected, and read nothing. */
class StalledLinkTest {
  private static final Frame MEBIBYTE =
      Frame.of(Call.newBuilder().setArguments(ByteString.copyFrom(new byte[1 << 20])).build());

  private final EmbeddedChannel home = new EmbeddedChannel();
  private final Transport transport = new Transport(node("self"), home.eventLoop(), _ -> 0);
  private final Inbox inbox = new Inbox();

  private record Peer(Link link, EmbeddedChannel channel) {}

  @BeforeEach
  void listen() {
    transport.register(Address.host("self"), inbox);
  }

  @Test
  void sendersOutrunTheLinksThread_theQueueStopsAtItsBoundAndTheLinkIsReset() {
    Peer peer = stalled("peer");

    for (long bytes = 0; bytes < 2 * Link.MAX_QUEUED_BYTES; bytes += MEBIBYTE.size()) {
      peer.link().send(MEBIBYTE);
    }
    assertThat(peer.link().queuedBytes())
        .isBetween(Link.MAX_QUEUED_BYTES, Link.MAX_QUEUED_BYTES + MEBIBYTE.size());
    home.runPendingTasks();

    assertThat(peer.link().queuedBytes()).isZero();
    assertThat(peer.channel().isOpen()).isFalse();
    assertThat(inbox.lostLinks).containsOnly("peer");
  }

  @Test
  void linksWithinTheirBoundsAreTooMuchTogether_onlyTheLongestIsReset() {
    List<Peer> peers = new ArrayList<>();
    while (inbox.lostLinks.isEmpty() && peers.size() <= Transport.MAX_QUEUED_BYTES >> 26) {
      Peer peer = stalled("peer-" + peers.size());
      peers.add(peer);
      for (int left = peers.size() == 1 ? 100 : 64; left > 0; left--) {
        peer.link().send(MEBIBYTE);
        home.runPendingTasks();
      }
    }

    assertThat(inbox.lostLinks).containsOnly("peer-0");
    assertThat(peers.stream().mapToLong(peer -> peer.link().queuedBytes()).sum())
        .isLessThanOrEqualTo(Transport.MAX_QUEUED_BYTES);
  }

  private Peer stalled(String id) {
    var channel = new EmbeddedChannel(new Connection(transport, null));
    Hello hello = Hello.newBuilder().setStartedMillis(1).setNode(node(id)).build();
    channel.writeInbound(Frame.of(hello));
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    return new Peer(transport.admit(hello, TrafficClass.GENERAL), channel);
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion("a").setAddress("127.0.0.1:1").build();
  }
}
