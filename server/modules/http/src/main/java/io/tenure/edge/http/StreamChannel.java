package io.tenure.edge.http;

import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.tenure.edge.Client;
import io.tenure.edge.metering.Holding;
import java.net.SocketAddress;

/**
 * What the streams of HTTP/2 are to the handlers for HTTP/1.1: a connection that is kept alive, and
 * carries one of them after the other. So the two protocols cannot differ in their routes, checks
 * or limits. Closing it resets its present stream.
 */
final class StreamChannel extends AbstractChannel {
  /** The channel, its handlers and a stream's records. */
  static final int BYTES = 6 << 10;

  private static final ChannelMetadata METADATA = new ChannelMetadata(false);

  final HttpConnection requests;

  private final Http2Streams streams;
  private final ChannelConfig config = new DefaultChannelConfig(this);
  private volatile boolean isOpen = true;

  /** Null between two streams. */
  private Http2Stream stream;

  StreamChannel(Channel connection, Http2Streams streams, Routes routes, Client share) {
    super(connection);
    this.streams = streams;
    config.setAllocator(connection.alloc());
    var holding = new Holding(routes.holdings, BYTES);
    requests = new HttpConnection(routes, holding, share);
    connection.eventLoop().register(this);
    pipeline().addLast(holding, new Http2Requests(), new BodyAggregator(), requests);
    holding.keep(-BYTES);
  }

  /** It counts toward the edge's memory only while it has a stream. */
  void carry(Http2Stream next) {
    stream = next;
    requests.holding.keep(next == null ? -BYTES : BYTES);
  }

  /** Whether nothing of its last stream is left in it, or can still be written to it. */
  boolean isClean() {
    return isOpen && !requests.awaitsAnswer() && requests.holding.isIdle();
  }

  /** Whether the client allows its stream to send more. */
  boolean hasWindow() {
    return stream != null && stream.window.bytes() > 0 && streams.window.bytes() > 0;
  }

  /** The client has made room. */
  void resume() {
    ((StreamUnsafe) unsafe()).resume();
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer writes) {
    Http2Stream present = stream;
    if (present != null) {
      streams.sent(present, present.send(writes));
    } else {
      while (writes.remove()) {
        // Such as the body of a response to HEAD.
      }
    }
  }

  @Override
  protected void doClose() {
    if (isOpen) {
      isOpen = false;
      Http2Stream present = stream;
      stream = null;
      streams.closed(this, present);
    }
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new StreamUnsafe();
  }

  private final class StreamUnsafe extends AbstractUnsafe {
    void resume() {
      flush0();
    }

    @Override
    public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
      promise.setFailure(new UnsupportedOperationException());
    }
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return parent().localAddress();
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return parent().remoteAddress();
  }

  @Override
  protected void doBind(SocketAddress local) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBeginRead() {
    // A stream has only one request, and all of that is passed on as it comes.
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
    return isOpen;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }
}
