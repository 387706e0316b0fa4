package io.tenure.edge.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.tenure.edge.metering.Holding;
import java.time.Duration;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Closes connections that are idle, and those that send a request or a frame too slowly. Either
 * kind would otherwise hold its place among the node's connections for ever.
 *
 * <p>Connections have no timers of their own. Each has a deadline, which one sweep a second
 * compares with the count of sweeps. So a request reads no clock, and a process that was frozen
 * does not wake up and blame its clients.
 *
 * <p>A sweep looks only at the connections that are filed as due. A deadline that is put off is not
 * filed again until its old time has come, so a busy connection is looked at once in an idle
 * timeout.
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

  /** By the sweep after which each is looked at. Guarded by this object's lock. */
  private final NavigableMap<Long, Set<Guard>> guards = new TreeMap<>();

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

  synchronized void sweep() {
    long now = sweeps.incrementAndGet();
    while (!guards.isEmpty() && guards.firstKey() < now) {
      for (Guard guard : guards.pollFirstEntry().getValue()) {
        // This comes first, so that a loop which sets a deadline meanwhile files it by itself.
        guard.filedUnder = NEVER;
        long deadline = guard.deadline;
        file(guard, Math.max(deadline, now));
        if (now > deadline) {
          guard.channel.eventLoop().execute(guard::expireIfStillDue);
        }
      }
    }
  }

  private synchronized void file(Guard guard, long sweep) {
    if (guard.filedUnder != NEVER) {
      guards.get(guard.filedUnder).remove(guard);
    }
    guard.filedUnder = guard.isRemoved ? NEVER : sweep;
    if (guard.filedUnder != NEVER) {
      guards.computeIfAbsent(sweep, _ -> new HashSet<>()).add(guard);
    }
  }

  private synchronized void remove(Guard guard) {
    guard.isRemoved = true;
    file(guard, NEVER);
  }

  /** Closes its channel when it has not been used for the idle timeout. */
  class Guard extends ChannelInboundHandlerAdapter {
    private volatile long deadline = NEVER;
    private volatile long filedUnder = NEVER;
    private boolean isRemoved;
    Channel channel;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      channel = context.channel();
      setDeadline(sweeps.get() + Math.min(idleSweeps, SWEEPS_FOR_FIRST_REQUEST));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      remove(this);
    }

    void used() {
      setDeadline(sweeps.get() + idleSweeps);
    }

    /** Most calls change nothing, and then spare the cost of a volatile write. */
    final void setDeadline(long next) {
      if (deadline != next) {
        deadline = next;
        if (next < filedUnder) {
          file(this, next);
        }
      }
    }

    private void expireIfStillDue() {
      if (channel.isRegistered() && sweeps.get() > deadline) {
        expire();
      }
    }

    void expire() {
      close(closedIdle);
    }

    final void close(AtomicLong count) {
      setDeadline(NEVER);
      count.incrementAndGet();
      channel.close();
    }
  }

  private final class RequestGuard extends Guard {
    private final Holding holding;
    private boolean isPartlyRead;
    private long partBeganAt;
    private long partBytes;
    private long unsentAtLastExpiry;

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
        setDeadline(NEVER);
      } else if (hasSentMore()) {
        super.used();
      } else {
        close(closedIdle);
      }
    }

    /** Whether a response has begun, advanced or ended since the deadline last passed. */
    private boolean hasSentMore() {
      long before = unsentAtLastExpiry;
      ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
      unsentAtLastExpiry =
          buffer == null ? 0 : buffer.totalPendingWriteBytes() - Uptake.markOf(channel);
      return unsentAtLastExpiry != before;
    }
  }
}
