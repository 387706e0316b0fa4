package io.tenure.edge.metering;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ServerChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Ticker;
import io.tenure.flow.FairQueue;
import io.tenure.flow.SlicedWork;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The TLS handshakes and the checks of new tokens that wait for one loop. Anybody can ask for them,
 * and each costs up to milliseconds. So the loop does them in slices, and serves the clients that
 * it already knows in between.
 *
 * <p>Addresses take turns, round robin. All connections that have shown a bad token share one turn.
 * Their addresses take turns within it, because an honest client's token can be bad too.
 *
 * <p>A handshake is wasted unless it ends before its client gives up. So one that has begun goes
 * first in its address's turn. Those that have waited long to begin share one turn, the newest
 * first, and so the line stays short for the rest.
 */
public final class CryptoQueue {
  /** About a second of work. HTTP/2 lets a few connections ask for far more than fits in memory. */
  public static final int SHARED_JOBS = 1024;

  private static final AttributeKey<Boolean> SHOWED_BAD_TOKEN = AttributeKey.valueOf("bad token");

  /** Two such waits leave time for a round trip, within the five seconds that clients may give. */
  private static final long LONG_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** An address within a turn. */
  private record Sender(Object turn, Object address) {}

  private static final Sender LATE = new Sender("late handshakes", "");

  private enum Kind {
    TOKEN,
    NEW_HANDSHAKE,
    BEGUN_HANDSHAKE
  }

  /** Those who have jobs, in a line for each turn. */
  private final FairQueue<Object, Sender> senders = new FairQueue<>();

  /** No set is empty. */
  private final Map<Sender, SequencedSet<Job>> jobs = new HashMap<>();

  private final SlicedWork slices;
  private final Ticker clock;

  public CryptoQueue(EventExecutor loop) {
    clock = loop.ticker();
    slices = BacklogQueue.slicesOn(loop, senders, this::takeTurn);
  }

  public static void noteBadToken(Channel channel) {
    connectionOf(channel).attr(SHOWED_BAD_TOKEN).set(true);
  }

  /** The parent of a stream of HTTP/2 is its connection. */
  private static Channel connectionOf(Channel channel) {
    Channel parent = channel.parent();
    return parent == null || parent instanceof ServerChannel ? channel : parent;
  }

  /** Whether the caller may do one such piece of work now. If not, it is to {@link #add} it. */
  public boolean tryNow() {
    boolean isFree = !slices.isScheduled();
    slices.schedule();
    return isFree;
  }

  /** Whether the channel's address has used up its share of the queue. Each may have one job. */
  public boolean isFullFor(Channel channel) {
    Sender sender = senderOf(channel);
    SequencedSet<Job> own = jobs.get(sender);
    return own != null
        && own.size() >= SHARED_JOBS / senders.lineCount() / senders.lengthOf(sender.turn());
  }

  private static Sender senderOf(Channel channel) {
    Object address = addressOf(channel);
    return new Sender(
        connectionOf(channel).hasAttr(SHOWED_BAD_TOKEN) ? SHOWED_BAD_TOKEN : address, address);
  }

  /** Runs the work in its turn, unless the channel has closed by then. */
  public void add(Channel channel, Runnable work) {
    add(new Job(channel, work, Kind.TOKEN));
  }

  /** The same for one flight of a handshake. */
  void addFlight(Channel channel, Runnable work, boolean hasBegun) {
    add(new Job(channel, work, hasBegun ? Kind.BEGUN_HANDSHAKE : Kind.NEW_HANDSHAKE));
  }

  private void add(Job job) {
    job.joinQueue(senderOf(job.channel));
    job.channel.closeFuture().addListener(job);
    slices.schedule();
  }

  /** The sender goes to the end of its line, and leaves that with its last job. */
  private void takeTurn(Sender sender) {
    senders.add(sender.turn(), sender);
    SequencedSet<Job> own = jobs.get(sender);
    while (!sender.equals(LATE) && !own.isEmpty() && own.getFirst().isLate()) {
      Job late = own.getFirst();
      late.leaveQueue();
      late.joinQueue(LATE);
    }
    if (!own.isEmpty()) {
      own.getFirst().run();
    }
  }

  private final class Job implements ChannelFutureListener {
    private final Channel channel;
    private final Runnable work;
    private final Kind kind;
    private final long addedNanos = clock.nanoTime();
    private Sender sender;

    Job(Channel channel, Runnable work, Kind kind) {
      this.channel = channel;
      this.work = work;
      this.kind = kind;
    }

    boolean isLate() {
      return kind == Kind.NEW_HANDSHAKE && clock.nanoTime() - addedNanos > LONG_WAIT_NANOS;
    }

    void joinQueue(Sender line) {
      sender = line;
      SequencedSet<Job> own = jobs.computeIfAbsent(sender, _ -> new LinkedHashSet<>());
      if (kind == Kind.BEGUN_HANDSHAKE || sender.equals(LATE)) {
        own.addFirst(this);
      } else {
        own.addLast(this);
      }
      senders.add(sender.turn(), sender);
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
      SequencedSet<Job> own = jobs.get(sender);
      if (own != null && own.remove(this) && own.isEmpty()) {
        jobs.remove(sender);
        senders.remove(sender.turn(), sender);
      }
    }
  }

  /** Whose share a connection counts toward, here and in the other limits for each address. */
  public static Object addressOf(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress inet ? inet.getAddress() : "";
  }
}
