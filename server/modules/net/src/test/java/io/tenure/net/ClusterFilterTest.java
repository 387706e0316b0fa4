package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.wire.Address;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Peers say hello to a node that has no cluster yet. */
class ClusterFilterTest {
  private static final String SEED = "127.0.0.1:2";

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final Transport transport = new Transport(node("self"), loop.eventLoop(), _ -> 0);
  private final Inbox inbox = new Inbox();

  /** The far end of one connection, which always has the id a. */
  private final class Peer {
    final EmbeddedChannel channel = new EmbeddedChannel(new Connection(transport, null));
    final long process;

    Peer(long process) {
      this.process = process;
    }

    Peer atSeedAddress() {
      channel.attr(Transport.DIALLED_ADDRESS).set(SEED);
      return this;
    }

    Peer names(String cluster) {
      say(
          Hello.newBuilder()
              .setStartedMillis(1)
              .setNode(node("a"))
              .setProcess(process)
              .setCluster(cluster)
              .build());
      return this;
    }

    boolean isHeard() {
      int before = inbox.messages.size();
      if (channel.isOpen()) {
        say(Ping.getDefaultInstance());
      }
      return inbox.messages.size() > before;
    }

    List<Message> received() {
      List<Message> messages = new ArrayList<>();
      for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
        messages.add(Frame.readFrom(bytes, Frame.MAX_BODY_BYTES).message());
        bytes.release();
      }
      return messages;
    }

    private void say(Message message) {
      channel.writeInbound(new Frame(Address.host("self").mailbox(), 0, message));
    }
  }

  @BeforeEach
  void listen() {
    transport.register(Address.host("self"), inbox);
    transport.clusters.addSeed(SEED);
  }

  @Test
  void oldNodeCallsFirst_itIsNotedButNotHeard_andItsNamesakeIs() {
    assertThat(new Peer(1).names("old").isHeard()).isFalse();

    assertThat(new Peer(2).names("").isHeard()).isTrue();
    assertThat(transport.clusters.callers()).extracting(Hello::getCluster).containsExactly("old");
  }

  @Test
  void seedNamesACluster_itIsHeard_whoeverDials() {
    assertThat(new Peer(1).atSeedAddress().names("ours").isHeard()).isTrue();

    assertThat(new Peer(1).names("ours").isHeard()).isTrue();
    assertThat(transport.clusters.callers()).isEmpty();
  }

  @Test
  void oneClusterIsInvited_onlyItsCallersAreHeard() {
    transport.clusters.invite("ours");

    assertThat(new Peer(1).names("old").isHeard()).isFalse();
    assertThat(new Peer(2).names("ours").isHeard()).isTrue();
  }

  @Test
  void bothEndsHadNoCluster_andComeToHaveDifferentOnes_thePeerIsHeardNoLonger() {
    Peer peer = new Peer(1).atSeedAddress().names("");
    transport.belongTo("ours");

    assertThat(peer.names("old").isHeard()).isFalse();
  }

  @Test
  void nodeHasLostItsMapButNotItsReplicas_itHearsOnlyTheirCluster() {
    transport.clusters.expect("ours");

    assertThat(new Peer(1).atSeedAddress().names("other").isHeard()).isFalse();
    assertThat(new Peer(2).names("other").isHeard()).isFalse();
    assertThat(transport.clusters.callers()).isEmpty();
    assertThat(new Peer(3).atSeedAddress().names("ours").isHeard()).isTrue();
  }

  @Test
  void secondHelloIsHuge_itIsNotKept() {
    Peer peer = new Peer(1).names("").names("x".repeat(1 << 20));

    assertThat(transport.clusters.callers().size()).isZero();
    assertThat(peer.isHeard()).isFalse();
  }

  @Test
  void nodeJoinsACluster_itSaysSoBeforeItsNextMessage() {
    Peer peer = new Peer(1).names("");
    peer.received();

    transport.belongTo("ours");
    transport.outbox(Address.host("self")).send(Address.host("a"), Ping.getDefaultInstance());
    loop.runPendingTasks();

    assertThat(peer.received()).containsExactly(transport.hello(), Ping.getDefaultInstance());
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion("a").setAddress("127.0.0.1:1").build();
  }
}
