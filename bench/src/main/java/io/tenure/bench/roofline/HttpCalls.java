package io.tenure.bench.roofline;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** Serves a counter's {@code add} and {@code get}. Any other request ends the connection. */
final class HttpCalls extends SimpleChannelInboundHandler<FullHttpRequest> {
  private final Replica replica;
  private final byte[] head;

  HttpCalls(Replica replica, String nodeId) {
    this.replica = replica;
    this.head =
        ("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nTenure-Owner: %s\r\n"
                + "Tenure-Epoch: 1\r\nContent-Length: ")
            .formatted(nodeId)
            .getBytes(US_ASCII);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    String path = request.uri();
    boolean adds = path.endsWith("/add");
    if (!adds && !path.endsWith("/get")) {
      context.close();
      return;
    }
    // A read is served as a write of nothing, so that it shows only what is saved.
    replica.add(
        path.substring(0, path.lastIndexOf('/')),
        adds ? amountIn(request.content()) : 0,
        request.headers().get("Idempotency-Key", ""),
        value -> answer(context, Long.toString(value)));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private static long amountIn(ByteBuf body) {
    try (JsonParser json = JsonMapper.shared().createParser(ByteBufUtil.getBytes(body))) {
      json.nextToken();
      json.nextValue();
      return json.getLongValue();
    }
  }

  private void answer(ChannelHandlerContext context, String body) {
    String rest = body.length() + "\r\n\r\n" + body;
    ByteBuf out = context.alloc().ioBuffer(head.length + rest.length());
    out.writeBytes(head).writeCharSequence(rest, US_ASCII);
    context.writeAndFlush(out, context.voidPromise());
  }
}
