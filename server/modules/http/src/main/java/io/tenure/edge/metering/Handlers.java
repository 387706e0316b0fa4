package io.tenure.edge.metering;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;

/** The kinds of handler that the meters look for in a connection's pipeline. */
public final class Handlers {
  private Handlers() {}

  /** Has to see a connection's first bytes, and then removes itself. */
  public interface AtStart extends ChannelHandler {}

  /** Gathers the body of a request. */
  public interface OfBody extends ChannelHandler {
    /** Frees the part of a body that has come. Its request is never passed on. */
    void drop();
  }

  /** Serves a connection's requests, one at a time. */
  public interface OfRequests extends ChannelHandler {
    ChannelHandlerContext context();

    /** Whether a request has been taken, and its response is not yet known. */
    boolean awaitsAnswer();

    /** Whether that request's token is still unchecked, so that it may be anybody's. */
    boolean awaitsTokenCheck();

    /**
     * Returns whether any request is unanswered. If so, the task is run later, when that may have
     * changed. It replaces any earlier task.
     */
    boolean notifyWhenAllAnswered(Runnable task);
  }

  /** Serves a WebSocket, and closes it when it hears {@link Holding.Shed}. */
  public interface OfWebSocket extends ChannelHandler {}
}
