package io.tenure.bench.roofline;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.bench.workload.Geography;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A replica for each region, all in this process, joined by TCP on free loopback ports. */
final class MinimalCluster implements AutoCloseable {
  private static final int MOST_BODY_BYTES = 1 << 16;

  private final Geography geography;
  private final EventLoopGroup loops;
  private final List<Replica> replicas = new ArrayList<>();

  /** Once it serves, it writes a cluster.json into the folder, as {@code ./tenure dev} does. */
  MinimalCluster(Path folder, Geography geography, long beatNanos) throws IOException {
    this.geography = geography;
    this.loops =
        new MultiThreadIoEventLoopGroup(
            geography.size(), new DefaultThreadFactory("http"), EpollIoHandler.newFactory());
    Files.createDirectories(folder);
    ObjectNode description = JsonMapper.shared().createObjectNode();
    ObjectNode roundTrips = description.putObject("rtt");
    ArrayNode nodes = description.putArray("nodes");
    for (int region = 0; region < geography.size(); region++) {
      Path log = folder.resolve(geography.name(region) + ".log");
      replicas.add(new Replica(region, loops.next(), log, beatNanos, nearestNanos(region)));
      for (int other = 0; other < region; other++) {
        connect(region, other);
        roundTrips.put(
            geography.name(other) + "-" + geography.name(region),
            geography.readFloorNanos(region, other) / 1_000_000);
      }
      serve(region, nodes.addObject());
    }
    Path unfinished = Files.writeString(folder.resolve("cluster.new"), description.toString());
    Files.move(unfinished, folder.resolve("cluster.json"), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() {
    replicas.forEach(Replica::close);
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void serve(int region, ObjectNode description) {
    // With one id for all regions, the generator counts this process's CPU once.
    String id = "roofline";
    Replica replica = replicas.get(region);
    InetSocketAddress address =
        listen(
            replica,
            channel ->
                channel
                    .pipeline()
                    .addLast(
                        new HttpRequestDecoder(),
                        new HttpObjectAggregator(MOST_BODY_BYTES),
                        new HttpCalls(replica, id)));
    description
        .put("id", id)
        .put("region", geography.name(region))
        .put("pid", ProcessHandle.current().pid())
        .put("url", "http://127.0.0.1:" + address.getPort())
        .putArray("roles")
        .add("edge");
  }

  private void connect(int one, int other) {
    new Bootstrap()
        .group(replicas.get(one).loop)
        .channel(EpollSocketChannel.class)
        .handler(initializer(introduction(one, other)))
        .connect(listen(replicas.get(other), introduction(other, one)))
        .syncUninterruptibly();
  }

  private Consumer<Channel> introduction(int own, int peer) {
    Replica replica = replicas.get(own);
    long roundTripNanos = geography.readFloorNanos(own, peer);
    return channel ->
        replica.meet(peer, new Peer(replica, channel, roundTripNanos, nearestNanos(own)));
  }

  private long nearestNanos(int region) {
    return IntStream.range(0, geography.size())
        .filter(other -> other != region)
        .mapToLong(other -> geography.readFloorNanos(region, other))
        .min()
        .orElseThrow();
  }

  private static InetSocketAddress listen(Replica replica, Consumer<Channel> setUp) {
    return (InetSocketAddress)
        new ServerBootstrap()
            .group(replica.loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(initializer(setUp))
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
