package io.tenure.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import io.tenure.bench.check.Json;
import io.tenure.bench.check.Ledgers;
import io.tenure.bench.check.WrongAnswer;
import java.io.IOException;
import java.net.URI;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** One HTTP/1.1 connection, with at most one call on it. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final AsciiString EPOCH = AsciiString.cached("tenure-epoch");
  private static final AsciiString OWNER = AsciiString.cached("tenure-owner");

  final URI edge;

  private final Lane lane;
  private final HttpPool pool;
  private Channel channel;
  private Call call;

  HttpConnection(Lane lane, HttpPool pool) {
    this.lane = lane;
    this.pool = pool;
    this.edge = pool.edge();
  }

  void open(Call first, boolean keepsPathOpen) {
    call = first;
    HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(1 << 20);
    ChannelFuture connecting =
        Transport.connect(
            lane.loop(),
            edge,
            new HttpResponseDecoder(config),
            new HttpObjectAggregator(Transport.LARGEST_ANSWER_BYTES),
            this);
    channel = connecting.channel();
    connecting.addListener(
        connected -> {
          if (keepsPathOpen) {
            Transport.keepPathOpen(channel);
          }
          if (!connected.isSuccess()) {
            lane.troubled(edge + ": " + connected.cause());
            lane.pools().balancer.refusedBy(edge);
            // Later, or a dead edge with a long queue would be tried in one deep recursion.
            lane.loop().execute(this::closed);
          } else if (first.done) {
            call = null;
            pool.free(this);
          } else {
            send(first);
          }
        });
  }

  void close() {
    channel.close();
  }

  void send(Call next) {
    call = next;
    call.connection = channel;
    ByteBuf request = channel.alloc().ioBuffer(512);
    channel.writeAndFlush(lane.encoder().httpRequest(call, edge.getAuthority(), request));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (call == null || response.decoderResult().isFailure()) {
      context.close();
      return;
    }
    Call answered = call;
    answered.connection = null;
    call = null;
    if (HttpUtil.isKeepAlive(response)) {
      pool.free(this);
    } else {
      context.close();
    }
    try {
      settle(answered, response);
    } catch (WrongAnswer | JacksonException | NumberFormatException e) {
      lane.wrong(answered, e.getMessage());
    }
  }

  private void settle(Call answered, FullHttpResponse response) {
    ByteBuf body = response.content();
    int status = response.status().code();
    switch (status) {
      case 200 -> {
        for (Outage outage : lane.plan().outages()) {
          answered.answeredBy = response.headers().get(OWNER, "");
          outage.noteOwner(answered.request.object(), answered.answeredBy, lane.nowNanos());
        }
        String epoch = response.headers().get(EPOCH);
        try (JsonParser json = Json.open(lane.copyOf(body), body.readableBytes())) {
          lane.answered(answered, json, epoch == null ? Ledgers.NO_EPOCH : Long.parseLong(epoch));
        }
      }
      case 429, 502, 503, 504 -> {
        lane.troubled(status + " " + body.toString(UTF_8));
        lane.retry(answered, response.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0) * 1000L);
      }
      default -> throw new WrongAnswer(status + " " + body.toString(UTF_8));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      lane.troubled(cause.toString());
    }
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closed();
  }

  private void closed() {
    if (lane.loop().isShuttingDown()) {
      return;
    }
    pool.closed(this);
    if (call != null) {
      call.connection = null;
      lane.retry(call, 0);
    }
  }
}
