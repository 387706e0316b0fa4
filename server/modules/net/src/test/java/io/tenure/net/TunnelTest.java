package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Relayed;
import io.tenure.wire.TunnelSegment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test plays a relay, and hands over the segments of a tunnel from a node behind it. */
class TunnelTest {
  private static final int MAILBOX = Address.host("self").mailbox();

  private final EmbeddedChannel home = new EmbeddedChannel();
  private final Transport transport = new Transport(node("self"), home.eventLoop(), _ -> 0);
  private final EmbeddedChannel relay = new EmbeddedChannel(new Connection(transport, null));
  private final Inbox inbox = new Inbox();
  private long offset;

  @BeforeEach
  void open() {
    transport.register(Address.host("self"), inbox);
    relay.writeInbound(
        Frame.of(Hello.newBuilder().setStartedMillis(1).setNode(node("relay")).build()));
    pass(next(ByteString.copyFromUtf8(Preface.ofThisBuild("far", false).line() + "\n")));
    pass(
        next(
            encoded(
                Frame.of(Hello.newBuilder().setStartedMillis(1).setNode(node("far")).build()))));
    pass(next(encoded(new Frame(MAILBOX, 0, echo(1)))));
    // Every tunnel begins with the news of a loss.
    inbox.lostLinks.clear();
  }

  @Test
  void aSegmentIsMissing_nothingAfterItIsDeliveredAndTheLinkIsLost() {
    next(encoded(new Frame(MAILBOX, 0, echo(2))));
    pass(next(encoded(new Frame(MAILBOX, 0, echo(3)))));

    assertThat(inbox.messages).containsExactly(echo(1));
    assertThat(inbox.lostLinks).containsOnly("far");
  }

  @Test
  void aSegmentComesTwice_itIsDeliveredOnce() {
    TunnelSegment segment = next(encoded(new Frame(MAILBOX, 0, echo(2))));
    pass(segment);
    pass(segment);

    assertThat(inbox.messages).containsExactly(echo(1), echo(2));
  }

  @Test
  void theLinkToTheRelayIsLost_soIsTheOneThroughIt() {
    relay.close();
    home.runPendingTasks();

    assertThat(inbox.lostLinks).contains("relay", "far");
  }

  @Test
  void somethingIsToBePassedOnToANodeBehindATunnel_itIsDropped() {
    relay.writeInbound(Frame.of(Relayed.newBuilder().setTo("far").build()));

    assertThat(transport.tally.relayedBytes).hasValue(0);
  }

  @Test
  void aNodeSendsMoreThanCanBePassedOn_theRestIsDroppedAndTheLinkKept() {
    var stalled = new EmbeddedChannel(new Connection(transport, null));
    stalled.writeInbound(
        Frame.of(Hello.newBuilder().setStartedMillis(1).setNode(node("stalled")).build()));
    stalled.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    var segment = TunnelSegment.newBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));
    Frame mebibyte = Frame.of(Relayed.newBuilder().setTo("stalled").setSegment(segment).build());

    for (long bytes = 0; bytes < 2 * Link.MAX_RELAYED_BYTES; bytes += mebibyte.size()) {
      relay.writeInbound(mebibyte);
    }

    assertThat(transport.linkTo("stalled", TrafficClass.GENERAL).queuedBytes())
        .isBetween(Link.MAX_RELAYED_BYTES / 2, Link.MAX_RELAYED_BYTES);
    assertThat(inbox.lostLinks).isEmpty();
  }

  private TunnelSegment next(ByteString data) {
    var segment = TunnelSegment.newBuilder().setOpens(offset == 0).setOffset(offset).setData(data);
    offset += data.size();
    return segment.build();
  }

  private void pass(TunnelSegment segment) {
    relay.writeInbound(Frame.of(Relayed.newBuilder().setFrom("far").setSegment(segment).build()));
    home.runPendingTasks();
  }

  private static ByteString encoded(Frame frame) {
    ByteBuf out = Unpooled.buffer();
    frame.writeTo(out);
    return ByteString.copyFrom(ByteBufUtil.getBytes(out));
  }

  private static Echo echo(int number) {
    return Echo.newBuilder().setSentNanos(number).build();
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion("a").setAddress("127.0.0.1:1").build();
  }
}
