package io.tenure.bench.drive;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.URI;

/** A link with TLS, or on a system without epoll. */
final class NettyLink extends Link {
  private final Channel channel;

  NettyLink(Lane lane, URI edge, Listener listener) {
    super(lane, listener);
    ChannelFuture connecting = Transport.connect(lane.loop(), edge, new Receiver());
    channel = connecting.channel();
    connecting.addListener(
        outcome -> {
          if (!outcome.isSuccess()) {
            end(outcome.cause());
          }
        });
  }

  @Override
  void write(ByteBuf bytes) {
    if (!isClosed()) {
      int length = bytes.readableBytes();
      channel.writeAndFlush(
          channel.alloc().ioBuffer(length).writeBytes(bytes, bytes.readerIndex(), length));
    }
  }

  @Override
  void keepPathOpen() {
    Transport.keepPathOpen(channel);
  }

  @Override
  void release() {
    channel.close();
  }

  private final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      lane.loop().execute(this::announce);
    }

    private void announce() {
      if (!isClosed()) {
        listener.connected();
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      byte[] copy = lane.scratch().heap;
      while (bytes.isReadable() && !isClosed()) {
        int length = Math.min(bytes.readableBytes(), copy.length);
        bytes.readBytes(copy, 0, length);
        arrived(copy, length);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        lane.troubled(cause.toString());
      }
      close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      close();
    }
  }
}
