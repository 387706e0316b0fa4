package io.tenure.edge.metering;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;

/**
 * Counts what TLS holds where the connection's {@link Holding} cannot see it: the buffer of records
 * that are half read or held back, and the messages that TLS sends by itself.
 */
public final class TlsMeter extends ChannelDuplexHandler {
  private final Holding holding;
  private final DecoderMeter decoderMeter = new DecoderMeter();
  private int keptBytes;

  private TlsMeter(Holding holding) {
    this.holding = holding;
  }

  /** Puts TLS in front of the channel's other handlers. */
  public static void install(Channel channel, SslHandler tls, CryptoQueue handshakes) {
    var meter = new TlsMeter(channel.pipeline().get(Holding.class));
    var gate = new TlsRecordGate(tls, handshakes, meter.holding.throttle);
    gate.setCumulator(meter.decoderMeter);
    channel.pipeline().addFirst(meter, gate, tls);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().closeFuture().addListener(_ -> decoderMeter.connectionClosed(context));
  }

  /** TLS asks for more whenever a read has yielded nothing, though reading has been stopped. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!holding.throttle.hasDeferredRecords()) {
      context.read();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    int changeBytes = decoderMeter.read(context, bytes) - keptBytes;
    keptBytes += changeBytes;
    holding.keep(changeBytes);
    holding.report();
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    context.write(bytes, holding.countWrite(bytes, promise));
  }
}
