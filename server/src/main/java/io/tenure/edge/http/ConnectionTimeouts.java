package io.tenure.edge.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Closes connections that are idle, and those that send a request or a frame too slowly. Either
 * kind would otherwise hold its place among the node's connections for ever.
 *
 * <p>Connections move between loops, so they have no timers of their own. Each has a deadline,
 * which one sweep a second compares with the count of sweeps. So a request reads no clock, and a
 * process that was frozen does not wake up and blame its clients.
 *
 * <p>A WebSocket that only listens is not idle. {@link SocketHeartbeat} finds those whose client
 * has gone.
 */
final class ConnectionTimeouts {
  static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);

  /** A large request gets one more second for each so many bytes that have arrived. */
  private static final int SLOWEST_BYTES_PER_SECOND = 8 << 10;

  /** No request or frame may be larger, so more bytes earn no more time. */
  private static final int MOST_CREDITED_BYTES = 4 << 20;

  /** A connection that has never been used has earned less patience than one in a pool. */
  private static final int SWEEPS_FOR_FIRST_REQUEST = 60;

  private static final long NEVER = Long.MAX_VALUE;

  final AtomicLong closedIdle = new AtomicLong();
  final AtomicLong closedSlow = new AtomicLong();

  private final long idleSweeps;
  private final long requestSweeps;
  private final Set<Guard> guards = ConcurrentHashMap.newKeySet();
  private final AtomicLong sweeps = new AtomicLong();

  ConnectionTimeouts(ClientLimits limits) {
    idleSweeps = Math.ceilDiv(limits.idleTimeout().toMillis(), SWEEP_INTERVAL.toMillis());
    requestSweeps = Math.ceilDiv(limits.requestTimeout().toMillis(), SWEEP_INTERVAL.toMillis());
  }

  /** Watches a connection, or one stream of HTTP/2, whose pipeline has its {@link Holding}. */
  void watch(Channel channel) {
    ChannelHandlerContext holding = channel.pipeline().context(Holding.class);
    var guard = new RequestGuard((Holding) holding.handler());
    channel.pipeline().addBefore(holding.name(), null, guard);
    channel.pipeline().get(HttpConnection.class).reportUseTo(guard);
  }

  void sweep() {
    long now = sweeps.incrementAndGet();
    for (Guard guard : guards) {
      if (now > guard.deadline) {
        EventLoop loop = guard.channel.eventLoop();
        loop.execute(() -> guard.expireIfStillOn(loop));
      }
    }
  }

  /** Closes its channel when it has not been used for the idle timeout. */
  class Guard extends ChannelInboundHandlerAdapter {
    volatile long deadline;
    Channel channel;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      channel = context.channel();
      deadline = sweeps.get() + Math.min(idleSweeps, SWEEPS_FOR_FIRST_REQUEST);
      guards.add(this);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      guards.remove(this);
    }

    void used() {
      setDeadline(sweeps.get() + idleSweeps);
    }

    /** Most calls change nothing, and then spare the cost of a volatile write. */
    final void setDeadline(long next) {
      if (deadline != next) {
        deadline = next;
      }
    }

    /** One that is changing loops is looked at again in the next sweep. */
    private void expireIfStillOn(EventLoop loop) {
      if (channel.eventLoop().equals(loop) && channel.isRegistered() && sweeps.get() > deadline) {
        expire();
      }
    }

    void expire() {
      close(closedIdle);
    }

    final void close(AtomicLong count) {
      deadline = NEVER;
      count.incrementAndGet();
      channel.close();
    }
  }

  private final class RequestGuard extends Guard {
    private final Holding holding;
    private boolean isPartlyRead;
    private long partBeganAt;
    private long partBytes;

    RequestGuard(Holding holding) {
      this.holding = holding;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      int bytes = Holding.sizeOf(message);
      context.fireChannelRead(message);
      if (!holding.isReading()) {
        used();
        return;
      }
      if (!isPartlyRead) {
        beginPart();
      }
      partBytes = Math.min(partBytes + bytes, MOST_CREDITED_BYTES);
      setDeadline(partBeganAt + requestSweeps + partBytes / SLOWEST_BYTES_PER_SECOND);
    }

    private void beginPart() {
      isPartlyRead = true;
      partBeganAt = sweeps.get();
      partBytes = 0;
    }

    @Override
    void used() {
      isPartlyRead = false;
      super.used();
    }

    @Override
    void expire() {
      HttpConnection connection = channel.pipeline().get(HttpConnection.class);
      boolean isWebSocket = connection == null;
      boolean isOurDelay = isWebSocket ? !channel.config().isAutoRead() : connection.awaitsAnswer();
      if (isOurDelay || (isPartlyRead && !holding.isReading())) {
        used();
      } else if (isPartlyRead) {
        close(closedSlow);
      } else if (isWebSocket) {
        deadline = NEVER;
      } else {
        close(closedIdle);
      }
    }
  }
}
