package io.tenure.edge.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.tenure.admin.ClusterControls;
import io.tenure.edge.Lane;
import io.tenure.edge.admission.Budgets;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** An edge that belongs to no node: it serves calls and sockets, and has nothing to administer. */
public final class BareEdge implements NodeControls {
  private final OriginPolicy origins = new OriginPolicy(List.of(), HostNames.LOOPBACK);

  private BareEdge() {}

  /** Sets up each accepted connection as {@link HttpServer} does, but asks for no credentials. */
  public static ChannelHandler handler(
      EventLoop loop, Lane lane, Budgets budgets, SocketProtocol.Factory otherProtocol) {
    var routes = new Routes(new BareEdge(), lane, loop, budgets, otherProtocol);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        HttpServer.install(channel, routes);
      }
    };
  }

  @Override
  public List<String> obstacles() {
    return List.of();
  }

  @Override
  public OriginPolicy originPolicy() {
    return origins;
  }

  @Override
  public Optional<ClusterControls> cluster() {
    return Optional.empty();
  }

  @Override
  public String metrics() {
    return "";
  }

  @Override
  public List<Integer> vouch(Set<String> givenUp) {
    return List.of();
  }
}
