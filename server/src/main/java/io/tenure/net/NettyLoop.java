package io.tenure.net;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.tenure.loop.CarriedLoop;
import io.tenure.loop.LoopPool;
import java.util.function.LongSupplier;

/** A loop with sockets, which protocol logic shares with the Netty handlers that serve them. */
public final class NettyLoop extends CarriedLoop {
  private final CarriedEventLoop events;
  private final SocketPoller sockets;

  NettyLoop(LoopPool pool, IoEventLoopGroup group) {
    super(pool);
    events = new CarriedEventLoop(this, group);
    sockets = events.sockets;
    start(sockets);
  }

  /** For an event loop that {@link Sockets} has made. */
  public static NettyLoop of(EventLoop events) {
    return ((CarriedEventLoop) events).loop;
  }

  /** The same loop, as Netty knows it. */
  public EventLoop events() {
    return events;
  }

  /**
   * Says how long the loop, when it is busy, may leave its sockets unread. That is asked on the
   * loop.
   *
   * @param servesClients if so, its thread's timers and tasks may wait for a poll that is under a
   *     millisecond away. Answers then go out in the same pass in which it reads.
   */
  public void allowPauses(LongSupplier patienceNanos, boolean servesClients) {
    execute(() -> sockets.allowPauses(patienceNanos, servesClients));
  }
}
