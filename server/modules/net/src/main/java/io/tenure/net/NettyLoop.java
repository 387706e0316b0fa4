package io.tenure.net;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.tenure.loop.CarriedLoop;
import io.tenure.loop.LoopPool;
import io.tenure.loop.Senders;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A loop with sockets, which protocol logic shares with the Netty handlers that serve them. */
public final class NettyLoop extends CarriedLoop {
  private final CarriedEventLoop events;

  NettyLoop(LoopPool pool, IoEventLoopGroup group) {
    super(pool);
    events = new CarriedEventLoop(this, group);
    start(events.sockets);
  }

  /** For an event loop that {@link Sockets} has made. */
  public static NettyLoop of(EventLoop events) {
    return ((CarriedEventLoop) events).loop;
  }

  /** The same loop, as Netty knows it. */
  public EventLoop events() {
    return events;
  }

  /** Any thread may call this. The suppliers are asked on the loop. See {@link #pace}. */
  public void allowPauses(LongSupplier patienceNanos, int sharers, Supplier<Senders> senders) {
    execute(() -> pace(patienceNanos, sharers, senders));
  }
}
