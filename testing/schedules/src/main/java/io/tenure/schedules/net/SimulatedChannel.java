package io.tenure.schedules.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.tenure.schedules.jvm.Scheduler;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Optional;

/** A Netty channel over a simulated {@link Socket}. */
public final class SimulatedChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);
  private static final SocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final ChannelConfig config = new DefaultChannelConfig(this);
  private Socket socket;
  private boolean isOpen = true;
  private boolean wantsToRead;
  private boolean isPollDue;

  /** For the end that dials. */
  public SimulatedChannel() {
    super(null);
  }

  SimulatedChannel(Channel listener, Socket accepted) {
    super(listener);
    use(accepted);
  }

  private void use(Socket connected) {
    socket = connected;
    socket.onReady(this::pollSoon);
  }

  private void pollSoon() {
    if (isRegistered() && eventLoop().isShutdown()) {
      // A loop closes its real sockets as it ends, such as a rehearsal's, but knows none of these.
      doClose();
    } else if (!isPollDue && isRegistered()) {
      isPollDue = true;
      eventLoop().execute(this::poll);
    }
  }

  private void poll() {
    if (wantsToRead) {
      readAll();
    }
    isPollDue = false;
    if (socket.hasEnded()) {
      unsafe().close(voidPromise());
    } else {
      ((Operations) unsafe()).writeFlushed();
    }
  }

  private void readAll() {
    boolean hasRead = false;
    for (byte[] segment; isOpen && wantsToRead && (segment = socket.read()) != null; ) {
      pipeline().fireChannelRead(Unpooled.wrappedBuffer(segment));
      wantsToRead = config.isAutoRead();
      hasRead = true;
    }
    if (hasRead) {
      pipeline().fireChannelReadComplete();
    }
  }

  @Override
  protected void doBeginRead() {
    if (!wantsToRead) {
      wantsToRead = true;
      eventLoop().execute(this::pollSoon);
    }
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer flushed) {
    while (flushed.current() instanceof ByteBuf bytes && socket.hasRoom()) {
      byte[] segment = new byte[Math.min(bytes.readableBytes(), Socket.SEGMENT_BYTES)];
      bytes.getBytes(bytes.readerIndex(), segment);
      if (segment.length > 0) {
        socket.write(segment);
      }
      flushed.removeBytes(segment.length);
    }
  }

  @Override
  protected void doClose() {
    isOpen = false;
    if (socket != null) {
      socket.close();
    }
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress address) {}

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return LOOPBACK;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return LOOPBACK;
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
    return isOpen && socket != null;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new Operations();
  }

  private final class Operations extends AbstractUnsafe {
    @Override
    public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
      eventLoop()
          .schedule(
              () -> dialled(Optional.empty(), promise),
              config.getConnectTimeoutMillis(),
              MILLISECONDS);
      Network.instance.connect(
          Scheduler.currentProcess().name(),
          ((InetSocketAddress) remote).getPort(),
          result -> eventLoop().execute(() -> dialled(result, promise)));
    }

    private void dialled(Optional<Socket> result, ChannelPromise promise) {
      if (promise.isDone() || !isOpen) {
        result.ifPresent(Socket::close);
      } else if (result.isEmpty()) {
        promise.tryFailure(new ConnectException("refused, or out of reach"));
        close(voidPromise());
      } else {
        use(result.get());
        promise.trySuccess();
        pipeline().fireChannelActive();
      }
    }

    void writeFlushed() {
      flush0();
    }
  }
}
