package io.tenure.edge.metering;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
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
 * Their addresses take turns within it, because an honest client's token can be bad too.
 */
public final class CryptoQueue {
  /** About a second of work. HTTP/2 lets a few connections ask for far more than fits in memory. */
  public static final int SHARED_JOBS = 1024;

  private static final AttributeKey<Boolean> SHOWED_BAD_TOKEN = AttributeKey.valueOf("bad token");

  private final EventExecutor loop;

  /** The jobs by their turn, and then by their address. No inner map or set is empty. */
  private final SequencedMap<Object, SequencedMap<Object, SequencedSet<Job>>> waiting =
      new LinkedHashMap<>();

  private boolean isScheduled;

  public CryptoQueue(EventExecutor loop) {
    this.loop = loop;
  }

  public static void noteBadToken(Channel channel) {
    connectionOf(channel).attr(SHOWED_BAD_TOKEN).set(true);
  }

  private static Channel connectionOf(Channel channel) {
    return channel instanceof Http2StreamChannel ? channel.parent() : channel;
  }

  /** Whether the caller may do one such piece of work now. If not, it is to {@link #add} it. */
  public boolean tryNow() {
    boolean isFree = !isScheduled;
    scheduleSlice();
    return isFree;
  }

  /** Whether the channel's address has used up its share of the queue. Each may have one job. */
  public boolean isFullFor(Channel channel) {
    var sharers = waiting.get(turnOf(channel));
    SequencedSet<Job> jobs = sharers == null ? null : sharers.get(addressOf(channel));
    return jobs != null && jobs.size() >= SHARED_JOBS / waiting.size() / sharers.size();
  }

  private static Object turnOf(Channel channel) {
    return connectionOf(channel).hasAttr(SHOWED_BAD_TOKEN) ? SHOWED_BAD_TOKEN : addressOf(channel);
  }

  /** Runs the work in its turn, unless the channel has closed by then. */
  public void add(Channel channel, Runnable work) {
    var job = new Job(channel, work);
    waiting
        .computeIfAbsent(job.turn, _ -> new LinkedHashMap<>())
        .computeIfAbsent(job.address, _ -> new LinkedHashSet<>())
        .add(job);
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
    long untilNanos = nowNanos + Slices.nanosAfter(nowNanos - scheduledNanos);
    try {
      while (!waiting.isEmpty() && untilNanos - loop.ticker().nanoTime() > 0) {
        rotate(rotate(waiting)).getFirst().run();
      }
    } finally {
      isScheduled = false;
      if (!waiting.isEmpty()) {
        scheduleSlice();
      }
    }
  }

  /** Moves the first entry to the end, and returns its value. */
  private static <V> V rotate(SequencedMap<Object, V> map) {
    var first = map.firstEntry();
    map.putLast(first.getKey(), first.getValue());
    return first.getValue();
  }

  private final class Job implements ChannelFutureListener {
    private final Channel channel;
    private final Object turn;
    private final Object address;
    private final Runnable work;

    Job(Channel channel, Runnable work) {
      this.channel = channel;
      this.turn = turnOf(channel);
      this.address = addressOf(channel);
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
      var sharers = waiting.get(turn);
      SequencedSet<Job> jobs = sharers == null ? null : sharers.get(address);
      if (jobs != null && jobs.remove(this) && jobs.isEmpty()) {
        sharers.remove(address);
        if (sharers.isEmpty()) {
          waiting.remove(turn);
        }
      }
    }
  }

  /** Whose share a connection counts toward, here and in the other limits for each address. */
  public static Object addressOf(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress inet ? inet.getAddress() : "";
  }
}
