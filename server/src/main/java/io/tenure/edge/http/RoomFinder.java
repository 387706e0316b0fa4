package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.tenure.wire.Shares;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Hands a connection whose first bytes open a WebSocket to the loop that has its object. */
final class RoomFinder extends ChannelInboundHandlerAdapter {
  private static final Pattern UPGRADE = Pattern.compile("GET /v1/objects/([^/ ?]+/[^/ ?]+)[ ?]");
  private static final int LONGEST_PATH_BYTES = 1024;

  private final List<EventLoop> loops;
  private final Runnable install;

  RoomFinder(List<EventLoop> loops, Runnable install) {
    this.loops = loops;
    this.install = install;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    int length = Math.min(bytes.readableBytes(), LONGEST_PATH_BYTES);
    Matcher upgrade = UPGRADE.matcher(bytes.toString(bytes.readerIndex(), length, ISO_8859_1));
    Channel channel = context.channel();
    channel.pipeline().remove(this);
    Runnable serve =
        () -> {
          install.run();
          channel.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
        };
    if (upgrade.lookingAt()) {
      EventLoop wanted = loops.get(Shares.loopOf(Shares.of(upgrade.group(1)), loops.size()));
      channel.deregister().addListener(_ -> wanted.register(channel).addListener(_ -> serve.run()));
    } else {
      serve.run();
    }
  }
}
