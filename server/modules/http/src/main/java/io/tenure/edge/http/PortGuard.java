package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tenure.edge.metering.ConnectionPermit;
import io.tenure.edge.metering.CryptoQueue;
import io.tenure.edge.metering.TlsMeter;
import io.tenure.net.Sockets;
import io.tenure.security.Quota;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether the HTTP port takes a new connection, and gives each one that it takes its
 * timeouts, its TLS and the choice of HTTP/2. Any loop may call it.
 */
final class PortGuard {
  /** Left for links and storage, which must not fail because clients have taken every one. */
  private static final int SPARE_DESCRIPTORS = 1000;

  /** The part of the heap for what connections take merely by being open. Budgets have the rest. */
  private static final int HEAP_PERCENT = 50;

  /** Measured: a socket with a room of its own. Connections bound rooms and seats too. */
  private static final int CONNECTION_KIB = 10;

  /**
   * Beyond that: the codec, the client's table of headers, and the stream that it may always have.
   */
  private static final int HTTP2_KIB = 30;

  /** For the channels that connections of HTTP/2 keep for their next streams. */
  private static final int SPARE_CHANNELS_PERCENT = 2;

  final ConnectionTimeouts timeouts;

  private final HttpSecurity security;
  private final Semaphore room;
  private final Semaphore heapKib;
  private final Semaphore spareChannels;
  private final Quota perAddress;
  private final AtomicLong refused = new AtomicLong();

  PortGuard(HttpSecurity security) {
    this(security, Runtime.getRuntime().maxMemory());
  }

  PortGuard(HttpSecurity security, long heapBytes) {
    this.heapKib =
        new Semaphore(Math.clamp(heapBytes / 1024 * HEAP_PERCENT / 100, 0, Integer.MAX_VALUE));
    this.spareChannels =
        new Semaphore((int) (heapBytes / 100 * SPARE_CHANNELS_PERCENT / StreamChannel.BYTES));
    this.security = security;
    this.timeouts = new ConnectionTimeouts(security.limits());
    this.room = new Semaphore(Math.min(security.limits().connections(), mostByDescriptors()));
    this.perAddress = new Quota(security.limits().connectionsPerAddress());
  }

  void start(EventLoop loop, MeterRegistry meters) {
    long millis = ConnectionTimeouts.SWEEP_INTERVAL.toMillis();
    loop.scheduleWithFixedDelay(timeouts::sweep, millis, millis, MILLISECONDS);
    count(meters, "limit", refused);
    count(meters, "idle", timeouts.closedIdle);
    count(meters, "slow", timeouts.closedSlow);
  }

  /** If so, the connection counts against the limits until it closes. */
  boolean admits(Channel channel) {
    Object address = CryptoQueue.addressOf(channel);
    if (take(room, 1, channel) && perAddress.tryAcquire(address)) {
      channel.closeFuture().addListener(_ -> perAddress.release(address));
      if (heapKib.tryAcquire(CONNECTION_KIB)) {
        ConnectionPermit.grant(channel, () -> heapKib.release(CONNECTION_KIB));
        return true;
      }
    }
    refused.incrementAndGet();
    return false;
  }

  private static boolean take(Semaphore limit, int permits, Channel untilClosed) {
    boolean isTaken = limit.tryAcquire(permits);
    if (isTaken) {
      untilClosed.closeFuture().addListener(_ -> limit.release(permits));
    }
    return isTaken;
  }

  private void beginHttp2(Channel channel, Routes routes) {
    Http2Connection.install(channel, routes, timeouts, spareChannels);
    if (!take(heapKib, HTTP2_KIB, channel)) {
      refused.incrementAndGet();
      channel.close();
    }
  }

  /** The channel has its handlers for HTTP/1.1 already, and these go in front of them. */
  void protect(Channel channel, Routes routes) {
    Sockets.probeWhenSilent(channel);
    timeouts.watch(channel);
    channel.pipeline().addFirst(new Http2Detector(() -> beginHttp2(channel, routes)));
    security
        .certificate()
        .ifPresent(
            current ->
                TlsMeter.install(
                    channel, current.get().newHandler(channel.alloc()), routes.crypto));
  }

  private static void count(MeterRegistry meters, String reason, AtomicLong count) {
    FunctionCounter.builder("tenure.edge.connections.closed", count, AtomicLong::get)
        .tag("reason", reason)
        .register(meters);
  }

  private static int mostByDescriptors() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    long byDescriptors = limit - Math.min(SPARE_DESCRIPTORS, limit / 2);
    return Math.clamp(byDescriptors, 1, Integer.MAX_VALUE);
  }
}
