package io.tenure.edge.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tenure.edge.Lane;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.Holdings;
import io.tenure.net.Sockets;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** A node's HTTP port. */
public final class HttpServer {
  static final int MAX_LINE_BYTES = 64 << 10;
  static final int MAX_HEADER_BYTES = 32 << 10;

  /** Thousands of empty headers fit in those bytes, and would take milliseconds to parse. */
  static final int MAX_HEADERS = 256;

  private HttpServer() {}

  /** An edge has a lane for each of the loops, and any other node has none. */
  public static ConnectionDrainer start(
      InetSocketAddress address,
      EventLoopGroup loops,
      Map<Executor, Lane> lanes,
      Budgets budgets,
      SocketProtocol.Factory otherProtocol,
      NodeControls node,
      MeterRegistry meters) {
    List<EventLoop> all = new ArrayList<>();
    loops.forEach(loop -> all.add((EventLoop) loop));
    List<Routes> routes =
        all.stream()
            .map(loop -> new Routes(node, lanes.get(loop), loop, budgets, otherProtocol))
            .toList();
    measure(routes.stream().map(each -> each.holdings).toList(), meters);
    var drainer = new ConnectionDrainer();
    var guard = new PortGuard(node.httpSecurity());
    guard.start(all.getLast(), meters);
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (guard.admits(channel)) {
              drainer.watch(channel);
              Routes own = routes.get(all.indexOf(channel.eventLoop()));
              install(channel, own);
              guard.protect(channel, own);
            } else {
              channel.close();
            }
          }
        };
    drainer.watchListener(
        Sockets.bind(
            new ServerBootstrap()
                .group(loops)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(initializer),
            address));
    return drainer;
  }

  private static void measure(List<Holdings> all, MeterRegistry meters) {
    Gauge.builder("tenure.edge.buffered.bytes", () -> all.stream().mapToLong(Holdings::bytes).sum())
        .register(meters);
    Gauge.builder(
            "tenure.edge.connections.shed", () -> all.stream().mapToLong(Holdings::shedCount).sum())
        .register(meters);
  }

  static void install(Channel channel, Routes routes) {
    var holding = new Holding(routes.holdings);
    channel
        .pipeline()
        .addLast(
            holding,
            holding.metered(new RequestDecoder(holding)),
            new BodyAggregator(),
            new HttpConnection(routes, holding));
  }
}
