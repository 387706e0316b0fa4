package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.loop.LoopPool;
import io.tenure.net.detour.PacketCounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Netty's set-up: epoll where there is one, and NIO elsewhere. */
public final class Sockets {
  private static final int BACKLOG = 4096;
  private static final int ACCEPTS_PER_PASS = 512;
  private static final int PROBE_INTERVAL_SECONDS = 15;
  private static final int PROBES = 4;
  private static final int SILENCE_BEFORE_PROBES_SECONDS = 60;
  private static final int LONGEST_UNACKNOWLEDGED_MILLIS = 105_000;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final IntegerUnixChannelOption TCP_MAXSEG =
      new IntegerUnixChannelOption("TCP_MAXSEG", IPPROTO_TCP, 2);

  /** Linux's {@code struct tcp_info}, of which Netty knows only the older fields. */
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, 224);

  private static final int TCPI_TOTAL_RETRANS = 100;
  private static final int TCPI_DELIVERED = 192;
  private static final int TCPI_DSACK_DUPS = 216;

  private Sockets() {}

  /** Each of these loops has a thread to itself. */
  public static EventLoopGroup newLoops(String name, int count) {
    return newLoops(count, () -> new LoopPool(name, 1, (it, work) -> newThread(it, work).start()));
  }

  /** {@code pools} is asked once for each loop. See {@link NettyLoop#of}. */
  public static EventLoopGroup newLoops(int count, Supplier<LoopPool> pools) {
    return new MultiThreadIoEventLoopGroup(count, (Executor) Runnable::run, _ -> null) {
      @Override
      protected IoEventLoop newChild(Executor unused, IoHandlerFactory none, Object... more) {
        return (IoEventLoop) new NettyLoop(pools.get(), this).events();
      }
    };
  }

  /** Netty's buffers and thread-local variables are quicker on its own class of thread. */
  private static Thread newThread(String name, Runnable work) {
    Thread thread = new DefaultThreadFactory(name, /* daemon= */ true).newThread(work);
    thread.setName(name);
    return thread;
  }

  static Channel newChannel() {
    Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    avoidBbr(channel);
    return limitPackets(channel);
  }

  /** Listens for links, which get the options that {@link #newChannel} gives to dialled ones. */
  static Channel bindForLinks(ServerBootstrap server, InetSocketAddress address) {
    var options =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel listener) {
            avoidBbr(listener);
            limitPackets(listener);
          }
        };
    return bind(server.handler(options), address);
  }

  /**
   * Neither end of the channel then sends a packet that is larger than the {@link Padding}, even
   * where jumbo frames are allowed. So a route that passes a hello passes everything. A listener
   * hands the limit on to the connections that it accepts. Without epoll this does nothing.
   */
  static Channel limitPackets(Channel channel) {
    try {
      channel.config().setOption(TCP_MAXSEG, Padding.BYTES.size());
    } catch (ChannelException _) {
      // Some sandboxes lack the option, and the link works without it.
    }
    return channel;
  }

  /**
   * Where BBR is the kernel's default, it holds a connection to four packets in flight every ten
   * seconds, to measure the path. Over a distance, small messages then wait for a round trip.
   *
   * <p>This has to come before the connection does. One that has begun under BBR stays paced for
   * good, which spreads each burst over a part of the round trip.
   */
  private static void avoidBbr(Channel channel) {
    if (channel instanceof UnixChannel && !setCongestionControl(channel, "cubic")) {
      setCongestionControl(channel, "reno"); // Anybody may choose this one.
    }
  }

  private static boolean setCongestionControl(Channel channel, String name) {
    var option =
        new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.length());
    try {
      return channel.config().setOption(option, US_ASCII.encode(name));
    } catch (ChannelException _) {
      return false;
    }
  }

  /**
   * Has the kernel close the connection once its other end has vanished, at no cost to the node.
   */
  public static void probeWhenSilent(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (channel instanceof EpollSocketChannel epoll) {
      epoll
          .config()
          .setTcpKeepIdle(SILENCE_BEFORE_PROBES_SECONDS)
          .setTcpKeepIntvl(PROBE_INTERVAL_SECONDS)
          .setTcpKeepCnt(PROBES);
      limitUnacknowledgedTime(epoll);
    }
  }

  /** Linux sends no probes while data is unacknowledged, and would resend it for 15 minutes. */
  private static void limitUnacknowledgedTime(EpollSocketChannel channel) {
    try {
      channel.config().setTcpUserTimeout(LONGEST_UNACKNOWLEDGED_MILLIS);
    } catch (ChannelException _) {
      // Some sandboxes lack the option, and the node's own timeouts then close the connection.
    }
  }

  static long roundTripNanos(Channel channel) {
    return channel instanceof EpollSocketChannel epoll
        ? MICROSECONDS.toNanos(epoll.tcpInfo().rtt())
        : 0;
  }

  /** Since the connection began. All are 0 where the kernel does not tell. */
  public static PacketCounts packetCounts(Channel channel) {
    if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
      return PacketCounts.NONE;
    }
    try {
      ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
      // A packet that the peer reports twice was sent again needlessly, and was not lost.
      int lost = info.getInt(TCPI_TOTAL_RETRANS) - info.getInt(TCPI_DSACK_DUPS);
      return new PacketCounts(info.getInt(TCPI_DELIVERED), lost);
    } catch (ChannelException _) {
      return PacketCounts.NONE;
    }
  }

  public static Channel bind(ServerBootstrap server, InetSocketAddress address) {
    ChannelFuture bound =
        server
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childOption(ChannelOption.ALLOCATOR, ScratchAllocator.INSTANCE)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            // With Netty's 16 a pass, a busy loop would leave new clients to time out. With
            // epoll it would even stop after one, guessing as for bytes that no more have come.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(ACCEPTS_PER_PASS))
            .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String where = address.getHostString() + ":" + address.getPort();
      throw new UncheckedIOException(
          "cannot listen on %s; is the port in use? (%s)".formatted(where, bound.cause()),
          new IOException(bound.cause()));
    }
    return bound.channel();
  }

  /** Reads HOST:PORT, without looking the host up. */
  public static InetSocketAddress parse(String address) {
    int colon = address.lastIndexOf(':');
    if (colon < 1 || !address.substring(colon + 1).matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("'" + address + "' is not HOST:PORT");
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }
}
