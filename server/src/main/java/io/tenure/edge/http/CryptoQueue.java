package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The TLS handshakes and the checks of new tokens that wait for one loop. Anybody can ask for them,
 * and each costs up to milliseconds. So the loop does them in slices, and serves the clients that
 * it already knows in between.
 *
 * <p>Addresses take turns, round robin. All connections that have shown a bad token share one turn.
 */
final class CryptoQueue {
  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(20).toNanos();

  /** About a second of work. HTTP/2 lets a few connections ask for far more than fits in memory. */
  static final int SHARED_JOBS = 1024;

  private static final AttributeKey<Boolean> SHOWED_BAD_TOKEN = AttributeKey.valueOf("bad token");

  private final EventExecutor loop;
  private final SequencedMap<Object, SequencedSet<Job>> waiting = new LinkedHashMap<>();
  private boolean isScheduled;

  CryptoQueue(EventExecutor loop) {
    this.loop = loop;
  }

  static void noteBadToken(Channel channel) {
    connectionOf(channel).attr(SHOWED_BAD_TOKEN).set(true);
  }

  private static Channel connectionOf(Channel channel) {
    return channel instanceof Http2StreamChannel ? channel.parent() : channel;
  }

  /** Whether the caller may do one such piece of work now. If not, it is to {@link #add} it. */
  boolean tryNow() {
    boolean isFree = !isScheduled;
    scheduleSlice();
    return isFree;
  }

  /** Whether the channel's source has used up its share of the queue. Each may have one job. */
  boolean isFullFor(Channel channel) {
    SequencedSet<Job> jobs = waiting.get(sourceOf(channel));
    return jobs != null && jobs.size() >= SHARED_JOBS / waiting.size();
  }

  private static Object sourceOf(Channel channel) {
    return connectionOf(channel).hasAttr(SHOWED_BAD_TOKEN)
        ? SHOWED_BAD_TOKEN
        : AccessControl.addressOf(channel);
  }

  /** Runs the work in its turn, unless the channel has closed by then. */
  void add(Channel channel, Runnable work) {
    Object source = sourceOf(channel);
    var job = new Job(channel, source, work);
    waiting.computeIfAbsent(source, _ -> new LinkedHashSet<>()).add(job);
    channel.closeFuture().addListener(job);
    scheduleSlice();
  }

  /** Netty runs all plain tasks before it polls again, but polls before a scheduled one. */
  private void scheduleSlice() {
    if (!isScheduled) {
      isScheduled = true;
      long scheduledNanos = loop.ticker().nanoTime();
      loop.schedule(() -> runSlice(scheduledNanos), 0, NANOSECONDS);
    }
  }

  private void runSlice(long scheduledNanos) {
    long nowNanos = loop.ticker().nanoTime();
    // As much time as the loop has just spent on all else, within those limits.
    long untilNanos =
        nowNanos + Math.clamp(nowNanos - scheduledNanos, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    try {
      while (!waiting.isEmpty() && untilNanos - loop.ticker().nanoTime() > 0) {
        var first = waiting.firstEntry();
        waiting.putLast(first.getKey(), first.getValue());
        first.getValue().getFirst().run();
      }
    } finally {
      isScheduled = false;
      if (!waiting.isEmpty()) {
        scheduleSlice();
      }
    }
  }

  private final class Job implements ChannelFutureListener {
    private final Channel channel;
    private final Object source;
    private final Runnable work;

    Job(Channel channel, Object source, Runnable work) {
      this.channel = channel;
      this.source = source;
      this.work = work;
    }

    void run() {
      channel.closeFuture().removeListener(this);
      leaveQueue();
      work.run();
    }

    /** The channel has closed. */
    @Override
    public void operationComplete(ChannelFuture closed) {
      leaveQueue();
    }

    private void leaveQueue() {
      SequencedSet<Job> jobs = waiting.get(source);
      if (jobs != null && jobs.remove(this) && jobs.isEmpty()) {
        waiting.remove(source);
      }
    }
  }
}
