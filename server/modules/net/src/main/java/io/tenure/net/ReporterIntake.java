package io.tenure.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tenure.wire.Address;
import io.tenure.wire.Deaths;
import io.tenure.wire.Hello;

/**
 * Takes the one message of a {@link ReporterLink}, after the checks that any peer has to pass. Such
 * a caller gets no link, and makes no claim to its host's id. For others, this leaves the pipeline.
 */
final class ReporterIntake extends ChannelInboundHandlerAdapter {
  private final Transport transport;

  /** Null until the caller has said that it is a crash reporter. */
  private Hello reporter;

  ReporterIntake(Transport transport) {
    this.transport = transport;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var frame = (Frame) message;
    if (reporter != null) {
      if (frame.message() instanceof Deaths deaths
          && reporter.getCluster().equals(transport.hello().getCluster())) {
        Address from = Address.deathNews(reporter.getNode().getId());
        transport.deliver(from, new Frame(from.mailbox(), from.mailbox(), deaths));
      }
      context.close();
    } else if (frame.message() instanceof Hello hello && hello.getIsCrashReporter()) {
      reporter = hello;
    } else {
      context.pipeline().remove(this);
      context.fireChannelRead(frame);
    }
  }
}
