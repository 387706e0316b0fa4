package io.tenure.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;

/**
 * Closes and logs a connection that either end has refused. Tells whoever dialled why it failed.
 */
final class RefusalReporter extends ChannelInboundHandlerAdapter {
  private static final String NO_PREFACE =
      "it sent no greeting, so it is frozen, going down, or runs a release that is too old to send one";

  private final RefusalLog refusals;
  private final CompletableFuture<?> dialling;

  /** The future is null if the peer dialled. */
  RefusalReporter(RefusalLog refusals, CompletableFuture<?> dialling) {
    this.refusals = refusals;
    this.dialling = dialling;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable inner = cause.getCause() == null ? cause : cause.getCause();
    if (cause instanceof PeerRefusedException) {
      refuse(context, cause.getMessage());
    } else if (cause instanceof SSLException || inner instanceof SSLException) {
      refuse(context, "TLS failed; check both nodes' certificates and ca.crt: " + rootOf(cause));
    } else {
      context.fireExceptionCaught(cause);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (dialling != null && !dialling.isDone()) {
      dialling.completeExceptionally(new IOException(whyEnded(context.channel())));
    }
    context.fireChannelInactive();
  }

  private static String whyEnded(Channel channel) {
    return channel.hasAttr(PrefaceExchange.PEER_LINE)
        ? "it did not let this node in, and its log may say why"
        : NO_PREFACE;
  }

  private void refuse(ChannelHandlerContext context, String reason) {
    refusals.connectionRefused(context.channel().remoteAddress(), reason);
    if (dialling != null) {
      dialling.completeExceptionally(new IOException(reason));
    }
    context.close();
  }

  private static String rootOf(Throwable cause) {
    return cause.getCause() == null ? cause.getMessage() : rootOf(cause.getCause());
  }
}
