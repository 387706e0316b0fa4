package io.tenure.net;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.local.LocalAddress;
import io.tenure.wire.Relayed;
import io.tenure.wire.TunnelSegment;
import java.net.SocketAddress;

/**
 * One end of a stream of bytes through a relay. To Netty it is a channel like a socket, so it gets
 * the same pipeline: the preface, TLS and the hellos all run from end to end, and the relay can
 * neither read the messages nor speak for either node.
 *
 * <p>The bytes travel as segments on the links to and from the relay. Those links may lose some.
 * Nothing is sent again: a gap closes the tunnel, which its users see as a lost link. A window
 * bounds the bytes that are on their way, so a slow second leg holds the sender back and does not
 * fill the relay's memory.
 */
final class Tunnel extends AbstractChannel {
  static final int WINDOW_BYTES = 4 << 20;

  private static final int SEGMENT_BYTES = 128 << 10;
  private static final ChannelMetadata METADATA = new ChannelMetadata(/* hasDisconnect= */ false);

  /** The leg is this node's link to the relay. */
  record Key(Link leg, String peer, long number) {}

  final Key key;

  private final ChannelConfig config = new DefaultChannelConfig(this);
  private boolean isOpen = true;
  private boolean isStarted;
  private boolean isKnownToPeer;
  private long sentBytes;
  private long acknowledgedBytes;
  private long receivedBytes;
  private long reportedBytes;

  Tunnel(Key key, boolean isOpenedByPeer) {
    super(/* parent= */ null);
    this.key = key;
    this.isKnownToPeer = isOpenedByPeer;
  }

  /**
   * Like a socket that is dialled, it becomes active only once its pipeline is complete. Otherwise
   * TLS would begin before the preface.
   */
  void start(EventLoop loop) {
    loop.register(this);
    isStarted = true;
    pipeline().fireChannelActive();
  }

  void receive(TunnelSegment segment) {
    if (segment.getCloses() || segment.getOffset() != receivedBytes) {
      close();
      return;
    }
    acknowledgedBytes = Math.min(segment.getAcknowledged(), sentBytes);
    ByteString data = segment.getData();
    if (!data.isEmpty()) {
      receivedBytes += data.size();
      ByteBuf bytes = alloc().heapBuffer(data.size()).writeBytes(data.asReadOnlyByteBuffer());
      pipeline().fireChannelRead(bytes).fireChannelReadComplete();
    }
    if (isOpen) {
      // The window may have room now for what was written earlier.
      unsafe().flush();
    }
    if (isOpen && receivedBytes - reportedBytes >= WINDOW_BYTES / 8) {
      send(TunnelSegment.newBuilder());
    }
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer waiting) {
    while (waiting.current() instanceof ByteBuf bytes) {
      long roomBytes = Math.min(WINDOW_BYTES - (sentBytes - acknowledgedBytes), SEGMENT_BYTES);
      if (roomBytes == 0) {
        return;
      }
      int length = (int) Math.min(bytes.readableBytes(), roomBytes);
      ByteString data = ByteString.copyFrom(bytes.nioBuffer(bytes.readerIndex(), length));
      send(TunnelSegment.newBuilder().setData(data));
      bytes.skipBytes(length);
      if (!bytes.isReadable()) {
        waiting.remove();
      }
    }
  }

  private void send(TunnelSegment.Builder segment) {
    segment
        .setTunnel(key.number())
        .setOpens(!isKnownToPeer)
        .setOffset(sentBytes)
        .setAcknowledged(receivedBytes);
    isKnownToPeer = true;
    sentBytes += segment.getData().size();
    reportedBytes = receivedBytes;
    if (!key.leg().relay(Relayed.newBuilder().setTo(key.peer()).setSegment(segment).build())) {
      eventLoop().execute(this::close);
    }
  }

  @Override
  protected void doClose() {
    if (isOpen) {
      isOpen = false;
      send(TunnelSegment.newBuilder().setCloses(true));
    }
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isActive() {
    return isStarted && isOpen;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return new LocalAddress("a tunnel through " + key.leg().peer);
  }

  @Override
  protected SocketAddress localAddress0() {
    return LocalAddress.ANY;
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  /** Segments are passed on as they come. */
  @Override
  protected void doBeginRead() {}

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException("a tunnel has no address of its own");
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        promise.setFailure(new UnsupportedOperationException("a tunnel is connected when made"));
      }
    };
  }
}
