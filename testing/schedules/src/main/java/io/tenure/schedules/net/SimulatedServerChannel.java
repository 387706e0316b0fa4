package io.tenure.schedules.net;

import io.netty.channel.AbstractServerChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/** A Netty channel that listens on a port of the simulated {@link Network}. */
public final class SimulatedServerChannel extends AbstractServerChannel {
  private final ChannelConfig config = new DefaultChannelConfig(this);
  private SocketAddress address;
  private boolean isOpen = true;

  @Override
  protected void doBind(SocketAddress local) {
    address = local;
    Network.instance.listen(
        ((InetSocketAddress) local).getPort(), socket -> eventLoop().execute(() -> accept(socket)));
  }

  private void accept(Socket socket) {
    if (isOpen) {
      pipeline().fireChannelRead(new SimulatedChannel(this, socket)).fireChannelReadComplete();
    } else {
      socket.close();
    }
  }

  @Override
  protected void doBeginRead() {}

  @Override
  protected void doClose() {
    isOpen = false;
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return address;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isActive() {
    return isOpen && address != null;
  }
}
