package io.tenure.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshakerFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The public interface over objects in memory, for the generator to find right or wrong. */
final class FakeEdge implements AutoCloseable {
  enum Flaw {
    NONE,
    /** Applies some calls and then refuses them or hangs up, which is within its rights. */
    LOSES_ANSWERS,
    /** Loses answers, and applies their retries again. */
    FORGETS_KEYS,
    READS_STALE,
    STOPS_DELIVERING,
    SKIPS_AN_EVENT,
    GARBLES_AN_EVENT_FOR_ONE,
    /** Says of some calls over sockets that they were not applied, though they were. */
    APPLIES_REFUSALS
  }

  private static final JsonMapper JSON = JsonMapper.shared();

  private final Flaw flaw;
  private final Map<String, FakeObject> objects = new ConcurrentHashMap<>();
  private final AtomicLong calls = new AtomicLong();
  private final AtomicLong scrapes = new AtomicLong();
  private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(NioIoHandler.newFactory());
  private final String url = listen(() -> false);
  private volatile BooleanSupplier countersAreDown = () -> false;

  FakeEdge(Flaw flaw) {
    this.flaw = flaw;
  }

  String url() {
    return url;
  }

  /** Opens another port to the same objects, which answers nothing while it is silent. */
  String listen(BooleanSupplier silent) {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new HttpServerCodec());
                    channel
                        .pipeline()
                        .addLast(new HttpObjectAggregator(1 << 20), new Client(silent));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    return "http://localhost:" + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Every object is gone, as if it had never been written. */
  void loseEverything() {
    objects.clear();
  }

  /** An object's owner is named after its type. */
  void refuseCountersOverHttpWhile(BooleanSupplier down) {
    countersAreDown = down;
  }

  private final class Client extends SimpleChannelInboundHandler<Object> {
    private final BooleanSupplier silent;
    private FakeObject object;

    Client(BooleanSupplier silent) {
      this.silent = silent;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (silent.getAsBoolean()) {
        return;
      }
      long number = calls.incrementAndGet();
      boolean lossy = flaw == Flaw.LOSES_ANSWERS || flaw == Flaw.FORGETS_KEYS;
      boolean refuse = lossy && number % 50 == 0;
      Object answer =
          message instanceof FullHttpRequest request
              ? serve(context.channel(), request, refuse)
              : serve(JSON.readTree(((TextWebSocketFrame) message).text()), refuse);
      if (lossy && number % 50 == 25) {
        context.close();
      } else if (answer != null) {
        context.writeAndFlush(answer);
      }
    }

    private FullHttpResponse serve(Channel channel, FullHttpRequest request, boolean refuse) {
      QueryStringDecoder uri = new QueryStringDecoder(request.uri());
      String[] path = uri.path().split("/", -1);
      if (path[1].equals("metrics")) {
        String lost =
            "tenure_host_tenancies_lost_total{node=\"a b\"} " + scrapes.addAndGet(3) + ".0";
        return response(HttpResponseStatus.OK, "# TYPE tenure_store_terms gauge\n" + lost);
      }
      if (path[2].equals("admin")) {
        return response(HttpResponseStatus.OK, "{\"owner\":null}");
      }
      object = objects.computeIfAbsent(path[3] + "/" + path[4], _ -> new FakeObject(flaw));
      if (path.length == 5) {
        int after = Integer.parseInt(uri.parameters().getOrDefault("after", List.of("-1")).get(0));
        new WebSocketServerHandshakerFactory("", null, false, 1 << 20)
            .newHandshaker(request)
            .handshake(channel, request)
            .addListener(_ -> object.subscribe(channel, after));
        return null;
      }
      JsonNode arguments =
          uri.parameters().containsKey("limit")
              ? JSON.createObjectNode().put("limit", uri.parameters().get("limit").getFirst())
              : JSON.readTree(request.content().toString(UTF_8));
      String result = object.call(path[5], arguments, request.headers().get("Idempotency-Key"));
      FullHttpResponse response =
          refuse || (path[3].equals("counter") && countersAreDown.getAsBoolean())
              ? response(
                  HttpResponseStatus.SERVICE_UNAVAILABLE, unavailable(path[3] + "/" + path[4]))
              : response(HttpResponseStatus.OK, result);
      response.headers().set("Tenure-Owner", path[3] + "-host");
      return response;
    }

    private TextWebSocketFrame serve(JsonNode call, boolean refuse) {
      String key = call.path("key").asString(null);
      String value = object.call(call.required("method").asString(), call.required("args"), key);
      int id = call.required("id").intValue();
      if (flaw == Flaw.APPLIES_REFUSALS && id == 5) {
        String error = "{\"code\":\"overloaded\",\"retryable\":true,\"applied\":\"no\"}";
        return new TextWebSocketFrame("{\"t\":\"error\",\"id\":5,\"error\":" + error + "}");
      }
      if (refuse) {
        return new TextWebSocketFrame(
            "{\"t\":\"error\",\"id\":" + id + ",\"error\":{\"retryable\":true}}");
      }
      return new TextWebSocketFrame(
          id % 10 == 0
              ? "{\"value\":" + value + ",\"id\":" + id + ",\"t\":\"result\"}"
              : "{\"t\":\"result\",\"id\":" + id + ",\"value\":" + value + "}");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private String unavailable(String object) {
    return """
        {"detail":"%s has no host in shard %d","code":"unavailable","retryable":true}"""
        .formatted(object, calls.get());
  }

  private static FullHttpResponse response(HttpResponseStatus status, String body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
    HttpUtil.setContentLength(response, response.content().readableBytes());
    response.headers().set("Tenure-Epoch", 7);
    return response;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
