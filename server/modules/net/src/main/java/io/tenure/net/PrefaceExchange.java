package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.AttributeKey;
import io.tenure.wire.Formats;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sends this node's {@link Preface}, checks the peer's, and then leaves the pipeline. Neither end
 * waits for the other's line before it goes on, so the exchange costs no round trip.
 */
final class PrefaceExchange extends ByteToMessageDecoder {
  /** The line that the peer sent. */
  static final AttributeKey<String> PEER_LINE = AttributeKey.valueOf("tenure.preface");

  /** The line that this node sends. A later connection's differs if the format has risen. */
  static final AttributeKey<String> OWN_LINE = AttributeKey.valueOf("tenure.preface.own");

  private static final int MAX_LINE_BYTES = 256;

  private final Preface own;
  private final Consumer<String> onOlderPeer;

  /** The listener gets the id of a peer that is refused for being too old. */
  PrefaceExchange(Preface own, Consumer<String> onOlderPeer) {
    this.own = own;
    this.onOlderPeer = onOlderPeer;
  }

  static int newestFormatOfPeer(Channel channel) {
    return Optional.ofNullable(channel.attr(PEER_LINE).get())
        .flatMap(Preface::parse)
        .map(Preface::newestFormat)
        .orElse(Formats.FIRST);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().attr(OWN_LINE).set(own.line());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(
        ByteBufUtil.writeAscii(context.alloc(), own.line() + "\n"), context.voidPromise());
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    int length = in.bytesBefore(Math.min(in.readableBytes(), MAX_LINE_BYTES), (byte) '\n');
    if (length < 0 && in.readableBytes() < MAX_LINE_BYTES) {
      return;
    }
    String line = length < 0 ? "" : in.toString(in.readerIndex(), length, US_ASCII);
    Optional<Preface> peer = Preface.parse(line);
    peer.filter(it -> it.isTooOldFor(own)).map(Preface::node).ifPresent(onOlderPeer);
    String objection =
        peer.map(it -> own.objectionTo(it).orElse(""))
            .orElse("it does not speak Tenure's protocol");
    if (!objection.isEmpty()) {
      in.skipBytes(in.readableBytes());
      throw new PeerRefusedException(objection);
    }
    in.skipBytes(length + 1);
    context.channel().attr(PEER_LINE).set(line);
    context.pipeline().remove(this);
  }
}
