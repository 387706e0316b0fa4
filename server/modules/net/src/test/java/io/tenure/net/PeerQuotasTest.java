package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import io.tenure.wire.Hello;
import io.tenure.wire.KeepAlive;
import io.tenure.wire.NodeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a peer that has been let in can make a node hold. */
class PeerQuotasTest {
  private final Transport transport =
      new Transport(node("self"), new EmbeddedChannel().eventLoop(), _ -> 0);

  @Test
  void aPeerLeavesLargeFramesUnfinished_onlyItsOwnFurtherConnectionsAreClosed() {
    List<EmbeddedChannel> flood = Stream.generate(() -> from("forger")).limit(5).toList();
    EmbeddedChannel honest = from("honest");

    flood.forEach(PeerQuotasTest::beginLargestFrame);
    beginLargestFrame(honest);

    assertThat(flood).filteredOn(EmbeddedChannel::isOpen).isEqualTo(flood.subList(0, 3));
    assertThat(honest.isOpen()).isTrue();
    flood.getFirst().close();
    EmbeddedChannel later = from("forger");
    beginLargestFrame(later);
    assertThat(later.isOpen()).as("once there is room again").isTrue();
  }

  @Test
  void aPeerOpensEverMoreConnections_itsOldestAreClosed() {
    EmbeddedChannel honest = from("honest");
    int count = PeerQuotas.MOST_CONNECTIONS + 2;

    List<EmbeddedChannel> flood = Stream.generate(() -> from("forger")).limit(count).toList();

    assertThat(flood).filteredOn(EmbeddedChannel::isOpen).isEqualTo(flood.subList(2, count));
    assertThat(honest.isOpen()).isTrue();
  }

  @Test
  void aPeerAsksForSignsOfLifeAndReadsNone_itsConnectionIsClosed() {
    EmbeddedChannel reading = from("honest");
    EmbeddedChannel deaf = from("forger");
    deaf.pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise never) {
                ReferenceCountUtil.release(bytes);
              }
            });

    for (int i = 0; i <= Connection.MOST_UNSENT_OWN_FRAMES; i++) {
      send(reading, KeepAlive.getDefaultInstance());
      send(deaf, KeepAlive.getDefaultInstance());
    }

    assertThat(deaf.isOpen()).isFalse();
    assertThat(reading.isOpen()).isTrue();
    reading.finishAndReleaseAll();
  }

  private EmbeddedChannel from(String peer) {
    var channel = new EmbeddedChannel(new FrameDecoder(), new Connection(transport, null));
    channel.freezeTime();
    send(channel, Hello.newBuilder().setStartedMillis(1).setNode(node(peer)).build());
    return channel;
  }

  private static void send(EmbeddedChannel channel, Message message) {
    var bytes = Unpooled.buffer();
    Frame.of(message).writeTo(bytes);
    channel.writeInbound(bytes);
  }

  private static void beginLargestFrame(EmbeddedChannel channel) {
    int bytes = Frame.MAX_BODY_BYTES;
    channel.writeInbound(Unpooled.buffer(bytes).writeInt(bytes).writerIndex(bytes));
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion("a").setAddress("127.0.0.1:1").build();
  }
}
