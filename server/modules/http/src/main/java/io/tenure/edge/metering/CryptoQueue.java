package io.tenure.edge.metering;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ServerChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import io.tenure.flow.FairQueue;
import io.tenure.flow.SlicedWork;
import java.net.InetSocketAddress;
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
 */
public final class CryptoQueue {
  /** About a second of work. HTTP/2 lets a few connections ask for far more than fits in memory. */
  public static final int SHARED_JOBS = 1024;

  private static final AttributeKey<Boolean> SHOWED_BAD_TOKEN = AttributeKey.valueOf("bad token");

  /** An address within a turn. */
  private record Sender(Object turn, Object address) {}

  /** Those who have jobs, in a line for each turn. */
  private final FairQueue<Object, Sender> senders = new FairQueue<>();

  /** No set is empty. */
  private final Map<Sender, SequencedSet<Job>> jobs = new HashMap<>();

  private final SlicedWork slices;

  public CryptoQueue(EventExecutor loop) {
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
    var job = new Job(channel, work);
    jobs.computeIfAbsent(job.sender, _ -> new LinkedHashSet<>()).add(job);
    senders.add(job.sender.turn(), job.sender);
    channel.closeFuture().addListener(job);
    slices.schedule();
  }

  /** The sender goes to the end of its line, and leaves that with its last job. */
  private void takeTurn(Sender sender) {
    senders.add(sender.turn(), sender);
    jobs.get(sender).getFirst().run();
  }

  private final class Job implements ChannelFutureListener {
    private final Channel channel;
    private final Sender sender;
    private final Runnable work;

    Job(Channel channel, Runnable work) {
      this.channel = channel;
      this.sender = senderOf(channel);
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
